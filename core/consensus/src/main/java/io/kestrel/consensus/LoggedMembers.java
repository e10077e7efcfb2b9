package io.kestrel.consensus;

import io.kestrel.log.Appender;
import io.kestrel.log.Batch;
import io.kestrel.log.Frame;
import io.kestrel.log.MemberList;
import io.kestrel.log.Section;
import java.util.Objects;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/**
 * The lists of members in this log. A list applies from the moment that it is appended, and a truncation undoes it. A leader appends
 * a list only once the one before is committed, so at most one is ever in doubt. Until the first, there is none: the founders' list is in no log.
 */
public final class LoggedMembers implements LogState {
    private static final long NONE_PENDING = Long.MAX_VALUE;

    private MemberList latest;
    private MemberList committed;
    private long pendingPosition = NONE_PENDING;
    private long commit;

    /** Null if the log has none. */
    public MemberList latest() {
        return latest;
    }

    /** Null if none is known to be committed. */
    public MemberList committed() {
        return committed;
    }

    /** For a leader. */
    public void append(Appender appender, MemberList list) {
        long position = appender.claim(Frame.MEMBERS, 0, 0, list.bytes());
        list.write(appender.buffer(), appender.payloadOffset(position));
        onList(list, position);
    }

    @Override
    public Section section() {
        return Section.MEMBERS;
    }

    @Override
    public void apply(Batch record) {
        if (record.type() == Frame.MEMBERS) {
            onList(read(record.buffer(), record.payloadOffset(), record.payloadBytes()), record.framePosition());
        }
    }

    @Override
    public void truncate(long position) {
        if (position <= pendingPosition) {
            latest = committed;
            pendingPosition = NONE_PENDING;
        }
    }

    @Override
    public void onCommit(long position) {
        commit = position;
        if (commit > pendingPosition) {
            committed = latest;
            pendingPosition = NONE_PENDING;
        }
    }

    @Override
    public void clear() {
        latest = null;
        committed = null;
        pendingPosition = NONE_PENDING;
    }

    @Override
    public boolean hasSection() {
        return latest != null;
    }

    @Override
    public int sectionBytes() {
        return latest.bytes();
    }

    @Override
    public void writeSection(MutableDirectBuffer buffer, int offset) {
        latest.write(buffer, offset);
    }

    @Override
    public void readSection(DirectBuffer buffer, int offset, int bytes) {
        latest = read(buffer, offset, bytes);
        committed = latest;
    }

    private void onList(MemberList list, long position) {
        committed = latest;
        latest = list;
        pendingPosition = position;
        onCommit(commit);
    }

    private static MemberList read(DirectBuffer buffer, int offset, int bytes) {
        return Objects.requireNonNull(
                MemberList.read(buffer, offset, bytes), "the log has a malformed list of members");
    }
}
