package io.kestrel.consensus;

import io.kestrel.log.Appender;
import io.kestrel.log.Batch;
import io.kestrel.log.Frame;
import io.kestrel.log.Section;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/** The caps on keys' rates that the operator has put in this log. */
public final class KeyCaps extends LoggedValue<KeyCaps.Table> {
    static final int ENTRY_BYTES = Long.BYTES + Integer.BYTES;

    private static final Table EMPTY = new Table(0, Map.of());

    private final int maxKeys;

    /** @param revision the position of the record that made this table, or 0 */
    public record Table(long revision, Map<Long, Integer> bytesPerSecondByKey) {
        /** 0 if the key has no cap. */
        public int of(long keyId) {
            return bytesPerSecondByKey.getOrDefault(keyId, 0);
        }
    }

    KeyCaps(int maxKeys) {
        this.maxKeys = maxKeys;
    }

    /** The committed caps. It is the same object until they change. */
    public Table inForce() {
        return Objects.requireNonNullElse(committed(), EMPTY);
    }

    public boolean isFull() {
        return inForce().bytesPerSecondByKey.size() >= maxKeys;
    }

    /** For a leader. A rate of 0 removes the cap. */
    public void append(Appender appender, long keyId, int bytesPerSecond) {
        onCap(keyId, bytesPerSecond, appender.claim(Frame.KEY_CAP, bytesPerSecond, keyId, 0));
    }

    @Override
    public Section section() {
        return Section.KEY_CAPS;
    }

    @Override
    public void apply(Batch record) {
        if (record.type() == Frame.KEY_CAP) {
            onCap(record.seq(), record.client(), record.framePosition());
        }
    }

    @Override
    public int sectionBytes() {
        return Long.BYTES + latest().bytesPerSecondByKey.size() * ENTRY_BYTES;
    }

    @Override
    public void writeSection(MutableDirectBuffer buffer, int offset) {
        buffer.putLong(offset, latest().revision);
        int at = offset + Long.BYTES;
        for (Map.Entry<Long, Integer> cap : latest().bytesPerSecondByKey.entrySet()) {
            buffer.putLong(at, cap.getKey());
            buffer.putInt(at + Long.BYTES, cap.getValue());
            at += ENTRY_BYTES;
        }
    }

    @Override
    Table read(DirectBuffer buffer, int offset, int bytes) {
        Map<Long, Integer> caps = new TreeMap<>();
        for (int at = offset + Long.BYTES; at + ENTRY_BYTES <= offset + bytes; at += ENTRY_BYTES) {
            caps.put(buffer.getLong(at), buffer.getInt(at + Long.BYTES));
        }
        return new Table(buffer.getLong(offset), caps);
    }

    private void onCap(long keyId, int bytesPerSecond, long position) {
        Map<Long, Integer> caps = new TreeMap<>(Objects.requireNonNullElse(latest(), EMPTY).bytesPerSecondByKey);
        caps.compute(keyId, (_, _) -> bytesPerSecond > 0 ? bytesPerSecond : null);
        onValue(new Table(position, caps), position);
    }
}
