package io.kestrel.server.disk;

import io.kestrel.archive.DiskWriter;

/**
 * How long the log's writes take with their syncs, and how long they would take if nothing were being read. The log's
 * writer records, and never waits for the threads that look.
 *
 * <p>The baseline is the mean of writes that overlapped no read, or took longer than usual without that overlap.
 * A minimum over recent time, as in LEDBAT, would creep
 * upward during a long replay. This one cannot, and yet it follows a disk that has become slower by itself, because reads
 * then back off until some writes are alone again.
 */
final class WriteLatency {
    private static final int BASELINE_WRITES = 16;
    private static final int MEAN_WRITES = 64;
    /** One stall of the host must not raise the baseline much. */
    private static final int OUTLIER_FACTOR = 8;

    /** A write that had the disk to itself for this many usual times was not waiting for a read. */
    private static final int STALL_FACTOR = 2;

    volatile long writes;

    /** A write that stalled by itself counts as a usual one here, since fewer reads would not have helped it. */
    volatile long totalNs;
    /** When the writer last had a backlog, whatever its cause. */
    volatile long backloggedNs = Long.MIN_VALUE;
    /** When it last had one that no stall explains, and when such a one filled its largest write. */
    volatile long limitedNs = Long.MIN_VALUE;

    volatile long overrunNs = Long.MIN_VALUE;

    volatile long lastBacklogStrides;
    volatile long baselineNs;
    volatile long meanNs;

    /** The last write stalled by itself, or worked off some of the backlog that such a write had left. */
    private boolean isStallsDoing;

    private boolean followsStall;

    /** @param aloneNs for how much of the write no read was at the disk */
    @SuppressWarnings("NonAtomicVolatileUpdate") // there is one writer
    void record(long latencyNs, long aloneNs, long backlogStrides, long nowNs) {
        long mean = writes == 0 ? latencyNs : meanNs + (latencyNs - meanNs) / MEAN_WRITES;
        long baseline = baselineNs == 0 ? latencyNs : baselineNs;
        boolean hasStalled = aloneNs > STALL_FACTOR * baseline;
        if (aloneNs >= Math.min(latencyNs, baseline)) {
            baseline += (Math.min(aloneNs, OUTLIER_FACTOR * baseline) - baseline) / BASELINE_WRITES;
        }
        meanNs = mean;
        baselineNs = Math.min(baseline, mean);
        isStallsDoing = hasStalled
                || (followsStall && lastBacklogStrides > 0)
                || (isStallsDoing && backlogStrides < lastBacklogStrides);
        followsStall = hasStalled;
        lastBacklogStrides = backlogStrides;
        totalNs += isStallsDoing ? baseline : latencyNs;
        backloggedNs = backlogStrides > 0 ? nowNs : backloggedNs;
        if (!isStallsDoing) {
            limitedNs = backlogStrides > 0 ? nowNs : limitedNs;
            overrunNs = backlogStrides >= DiskWriter.MAX_STRIDES_PER_WRITE ? nowNs : overrunNs;
        }
        writes++;
    }
}
