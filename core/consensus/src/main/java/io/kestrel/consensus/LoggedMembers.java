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
 * a list only once the one before is final, so at most one is ever in doubt. Until the first, there is none: the founders' list is in no log.
 *
 * <p>A committed list becomes <i>final</i> once a marker that says so is committed too. Until then a total power loss could make every
 * node forget the commit, and the election would need the old list's voters. So only a final list is made known to others.
 */
public final class LoggedMembers implements LogState {
    private static final long NONE_PENDING = Long.MAX_VALUE;

    private MemberList latest;
    private MemberList committed;
    private long pendingPosition = NONE_PENDING;
    private long commit;
    private MemberList lastFinal;

    /** The position of the committed list while that is not final, and of the first marker that says it is committed. */
    private long committedPosition = NONE_PENDING;

    private long markerPosition = NONE_PENDING;

    /** Null if the log has none. */
    public MemberList latest() {
        return latest;
    }

    /** Null if none is known to be committed. */
    public MemberList committed() {
        return committed;
    }

    /** Null if none is known to be final. */
    public MemberList lastFinal() {
        return lastFinal;
    }

    /** The marker at that position says that the log is committed up to {@code statedCommit}. */
    void onMarker(long position, long statedCommit) {
        if (statedCommit > Math.min(pendingPosition, committedPosition)) {
            markerPosition = Math.min(markerPosition, position);
        }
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
        } else if (record.type() == Frame.MARKER) {
            onMarker(record.framePosition(), record.seq());
            onCommit(commit);
        }
    }

    @Override
    public void truncate(long position) {
        markerPosition = position <= markerPosition ? NONE_PENDING : markerPosition;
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
            committedPosition = pendingPosition;
            pendingPosition = NONE_PENDING;
        }
        if (commit > markerPosition) {
            finalizeCommitted();
        }
    }

    @Override
    public void clear() {
        latest = null;
        committed = null;
        finalizeCommitted();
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
        finalizeCommitted();
    }

    private void onList(MemberList list, long position) {
        committed = latest;
        finalizeCommitted();
        latest = list;
        pendingPosition = position;
        onCommit(commit);
    }

    private void finalizeCommitted() {
        lastFinal = committed;
        committedPosition = NONE_PENDING;
        markerPosition = NONE_PENDING;
    }

    private static MemberList read(DirectBuffer buffer, int offset, int bytes) {
        return Objects.requireNonNull(
                MemberList.read(buffer, offset, bytes), "the log has a malformed list of members");
    }
}
