package io.kestrel.consensus;

import io.kestrel.log.Batch;
import io.kestrel.log.Frame;
import io.kestrel.log.Section;
import io.kestrel.log.StreamId;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/** The log's {@link StreamId}. It has no record of its own: the checkpoint at position 0 is the first to state it. */
final class StreamIdState implements LogState {
    private long logged = StreamId.UNKNOWN;
    private boolean hasCommit;

    /** Until the first checkpoint is committed, another leader may replace it. */
    private volatile long committed = StreamId.UNKNOWN;

    private boolean isStated;
    private volatile boolean isSettled;

    /** Whether a committed checkpoint has stated the ID, even if only as unknown. */
    boolean isSettled() {
        return isSettled;
    }

    long committed() {
        return committed;
    }

    long logged() {
        return logged;
    }

    void set(long id) {
        logged = id;
        committed = hasCommit ? id : StreamId.UNKNOWN;
        isStated = true;
        isSettled = hasCommit;
    }

    @Override
    public Section section() {
        return Section.STREAM_ID;
    }

    @Override
    public void apply(Batch record) {
        if (record.type() == Frame.CHECKPOINT) {
            int body = Format1.wrote(record) ? -1 : section().find(record);
            set(body < 0 ? StreamId.OF_FORMAT_1 : record.buffer().getLong(body));
        }
    }

    @Override
    public void onCommit(long commit) {
        if (!hasCommit && commit > 0) {
            hasCommit = true;
            committed = logged;
            isSettled = isStated;
        }
    }

    @Override
    public void clear() {
        isSettled = false;
        hasCommit = false;
        set(StreamId.UNKNOWN);
        isStated = false;
    }

    @Override
    public int sectionBytes() {
        return Long.BYTES;
    }

    @Override
    public void writeSection(MutableDirectBuffer buffer, int offset) {
        buffer.putLong(offset, logged);
    }

    @Override
    public void readSection(DirectBuffer buffer, int offset, int bytes) {
        set(buffer.getLong(offset));
    }
}
