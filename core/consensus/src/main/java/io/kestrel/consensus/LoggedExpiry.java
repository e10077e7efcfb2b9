package io.kestrel.consensus;

import io.kestrel.log.Appender;
import io.kestrel.log.Batch;
import io.kestrel.log.Frame;
import io.kestrel.log.Section;
import java.util.Collections;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/** What this log says of expiry. Each record, like the checkpoint's section, holds the whole {@link State}. */
public final class LoggedExpiry extends LoggedValue<LoggedExpiry.State> {
    private static final int ORDERED_END = Long.BYTES;
    private static final int START = ORDERED_END + Long.BYTES;
    private static final int COUNT = START + Long.BYTES;
    private static final int LIMITS = COUNT + Integer.BYTES;
    private static final int ENTRY_BYTES = 2 * Integer.BYTES;

    /**
     * Only {@code orderedEnd} is a reason to delete anything. The rest tells what has expired from what is missing.
     *
     * @param history the ID of the history that wrote this. Its order binds no other, as a restore may be meant to undo it
     * @param orderedEnd an operator has ordered that all before this offset expires
     * @param start all before this offset has expired. Within a history it falls only from version 10 on, to what a member still holds
     * @param sizeLimits by member's ID, how many segments that keeps. A member without an entry keeps everything
     */
    public record State(long history, long orderedEnd, long start, Map<Integer, Integer> sizeLimits) {
        /** That of a log without such a record. */
        public static final State NONE = new State(0, 0, 0, Map.of());

        public State {
            sizeLimits = Collections.unmodifiableMap(new TreeMap<>(sizeLimits));
        }

        public State withSizeLimit(int member, int segments) {
            Map<Integer, Integer> limits = new TreeMap<>(sizeLimits);
            limits.put(member, segments);
            return new State(history, orderedEnd, start, limits);
        }

        public State withoutSizeLimit(int member) {
            Map<Integer, Integer> limits = new TreeMap<>(sizeLimits);
            limits.remove(member);
            return new State(history, orderedEnd, start, limits);
        }

        public boolean keepsNothing(int member) {
            return sizeLimits.getOrDefault(member, -1) == 0;
        }

        private int bytes() {
            return LIMITS + sizeLimits.size() * ENTRY_BYTES;
        }

        private void write(MutableDirectBuffer buffer, int offset) {
            buffer.putLong(offset, history);
            buffer.putLong(offset + ORDERED_END, orderedEnd);
            buffer.putLong(offset + START, start);
            buffer.putInt(offset + COUNT, sizeLimits.size());
            int at = offset + LIMITS;
            for (Map.Entry<Integer, Integer> limit : sizeLimits.entrySet()) {
                buffer.putInt(at, limit.getKey());
                buffer.putInt(at + Integer.BYTES, limit.getValue());
                at += ENTRY_BYTES;
            }
        }
    }

    /** For any thread: the committed state. */
    public State inForce() {
        return Objects.requireNonNullElse(committed(), State.NONE);
    }

    /** For the leader that is about to write position 0, whose checkpoint then says that no member keeps anything. */
    public void found(Membership members) {
        State first = State.NONE;
        for (int slot = 0; slot < Membership.SLOTS; slot++) {
            first = members.isMember(slot) ? first.withSizeLimit(members.idAt(slot), 0) : first;
        }
        clear();
        onValue(first, 0);
    }

    /** For a leader, once the record before is committed. */
    public void append(Appender appender, State next) {
        State last = inForce();
        if (isChanging()
                || next.orderedEnd > next.start
                || (next.history == last.history && next.orderedEnd < last.orderedEnd)) {
            throw new IllegalStateException(next + " cannot follow " + latest());
        }
        long position = appender.claim(Frame.EXPIRY, 0, 0, next.bytes());
        next.write(appender.buffer(), appender.payloadOffset(position));
        onValue(next, position);
    }

    @Override
    public Section section() {
        return Section.EXPIRY;
    }

    @Override
    public void apply(Batch record) {
        if (record.type() == Frame.EXPIRY) {
            onValue(read(record.buffer(), record.payloadOffset(), record.payloadBytes()), record.framePosition());
        }
    }

    @Override
    public int sectionBytes() {
        return latest().bytes();
    }

    @Override
    public void writeSection(MutableDirectBuffer buffer, int offset) {
        latest().write(buffer, offset);
    }

    @Override
    State read(DirectBuffer buffer, int offset, int bytes) {
        Map<Integer, Integer> limits = new TreeMap<>();
        int count = Math.min(buffer.getInt(offset + COUNT), (bytes - LIMITS) / ENTRY_BYTES);
        for (int i = 0; i < count; i++) {
            int at = offset + LIMITS + i * ENTRY_BYTES;
            limits.put(buffer.getInt(at), buffer.getInt(at + Integer.BYTES));
        }
        return new State(
                buffer.getLong(offset), buffer.getLong(offset + ORDERED_END), buffer.getLong(offset + START), limits);
    }
}
