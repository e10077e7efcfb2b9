package io.kestrel.consensus;

import io.kestrel.log.Appender;
import io.kestrel.log.Batch;
import io.kestrel.log.Frame;
import io.kestrel.log.Section;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/** The next release's feature: each leader records itself in the log, and every node counts those records. */
public final class LoggedLeaderships extends LoggedValue<LoggedLeaderships.Tally> {
    private static final int SINCE_VERSION = 8;

    private final LoggedVersion version;

    record Tally(int lastEpoch, int count) {}

    LoggedLeaderships(LoggedVersion version) {
        this.version = version;
    }

    public int count() {
        return latest() == null ? 0 : latest().count;
    }

    public boolean isDue(int epoch) {
        return version.inForce() >= SINCE_VERSION && !isChanging() && (latest() == null || latest().lastEpoch < epoch);
    }

    public void append(Appender appender, int epoch) {
        long position = appender.claim(Frame.LEADERSHIP, epoch, 0, 0);
        onValue(new Tally(epoch, count() + 1), position);
    }

    @Override
    public Section section() {
        return Section.LEADERSHIPS;
    }

    @Override
    public void apply(Batch record) {
        if (record.type() == Frame.LEADERSHIP) {
            onValue(new Tally(record.client(), count() + 1), record.framePosition());
        }
    }

    @Override
    public int sectionBytes() {
        return 2 * Integer.BYTES;
    }

    @Override
    public void writeSection(MutableDirectBuffer buffer, int offset) {
        buffer.putInt(offset, latest().lastEpoch);
        buffer.putInt(offset + Integer.BYTES, latest().count);
    }

    @Override
    Tally read(DirectBuffer buffer, int offset, int bytes) {
        return new Tally(buffer.getInt(offset), buffer.getInt(offset + Integer.BYTES));
    }
}
