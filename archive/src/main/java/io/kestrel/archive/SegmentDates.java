package io.kestrel.archive;

import io.kestrel.log.Batch;
import io.kestrel.log.Checkpoint;
import io.kestrel.log.Geometry;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Tells the age of the stream, for expiry. All that lies before a segment is at least as old as that segment's
 * {@linkplain Checkpoint#dateNs date} or timestamp, whichever is later, and as any later segment's. Later ones are tried by exponential search, which passes
 * over segments that cannot be read and over dates from a clock that was ahead. It belongs to one thread.
 */
public final class SegmentDates {
    private final Geometry geometry;
    private final UnsafeBuffer stride;
    private final LongPredicate read;
    private final LongSupplier commit;
    private final Retention retention;
    private final Batch batch = new Batch();

    private long searchedFrom = -1;
    private long aheadBytes;
    private long earliestDateNs;
    /** Of the last segment that was read. Timestamps never go back, so no later segment has an earlier date than this. */
    private long stampNs;

    private long earliestStampNs;
    /** Of the dates as they were written. {@link #earliestDateNs} takes none to be earlier than its timestamp. */
    private long earliestWrittenNs;

    /**
     * @param read fills {@code stride} from that position, and returns whether it could
     * @param retention up to its {@link Retention#outlastedEnd} the timestamps will do, as no later segment may come to correct a date.
     *     Up to its {@link Retention#provenOldEnd} so will the dates, as clocks that were ahead for a moment leave all later timestamps ahead.
     */
    public SegmentDates(
            Geometry geometry, UnsafeBuffer stride, LongPredicate read, LongSupplier commit, Retention retention) {
        this.retention = retention;
        this.geometry = geometry;
        this.stride = stride;
        this.read = read;
        this.commit = commit;
    }

    /** Whether that segment is known to have been begun before that time. */
    public boolean beganBefore(long segment, long timeNs) {
        if (segment != searchedFrom || earliestDateNs == Long.MAX_VALUE) {
            searchedFrom = segment;
            aheadBytes = 0;
            earliestDateNs = Long.MAX_VALUE;
            earliestStampNs = Long.MAX_VALUE;
            earliestWrittenNs = Long.MAX_VALUE;
            stampNs = Long.MIN_VALUE;
        }
        boolean isProvenOld = segment <= retention.provenOldEnd();
        while ((stampNs < timeNs || (isProvenOld && earliestWrittenNs >= timeNs))
                && earliestDateNs >= timeNs
                && segment + aheadBytes < commit.getAsLong()) {
            if (read.test(segment + aheadBytes)) {
                stampNs = batch.wrap(stride, 0).timeNs();
                long dateNs = Checkpoint.dateNs(batch);
                earliestStampNs = Math.min(earliestStampNs, stampNs);
                earliestWrittenNs = Math.min(earliestWrittenNs, dateNs);
                earliestDateNs = Math.min(earliestDateNs, Math.max(stampNs, dateNs));
            }
            aheadBytes = 2 * aheadBytes + geometry.segmentBytes();
        }
        return (isProvenOld && earliestWrittenNs < timeNs)
                || (segment <= retention.outlastedEnd() ? earliestStampNs : earliestDateNs) < timeNs;
    }
}
