package io.kestrel.consensus;

import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.EpochNanoClock;

/**
 * The time with which a leader stamps batches: its own wall clock, held within a second of the latest time that a
 * majority's clocks have reached. Timestamps never go back, so one clock that is far ahead would otherwise freeze all
 * later ones; and ages are counted from them, so one that is far behind would expire messages early.
 *
 * <p>Votes carry the voters' clocks, so a majority's are known before the first batch. Reports keep them fresh.
 */
public final class MajorityClock implements EpochNanoClock {
    public static final long TOLERANCE_NS = TimeUnit.SECONDS.toNanos(1);

    private static final long UNKNOWN = Long.MIN_VALUE;

    private final int id;
    private final EpochNanoClock own;
    /** Each node's wall clock, less this node's monotonic clock. */
    private final long[] offsets;

    private final long[] sorted;
    private long majorityOffset;
    private long nowNs;

    public MajorityClock(int id, int size, EpochNanoClock own) {
        this.id = id;
        this.own = own;
        this.offsets = new long[size];
        this.sorted = new long[size];
        forget();
    }

    /** What was heard under an earlier leader may be long out of date. */
    public void forget() {
        Arrays.fill(offsets, UNKNOWN);
    }

    public void onPeerTime(int node, long wallTimeNs, long atNs) {
        offsets[node] = wallTimeNs - atNs;
    }

    /** Takes the median afresh, and returns how far this node's own clock is ahead of it. */
    public long compare(long atNs) {
        nowNs = atNs;
        offsets[id] = own.nanoTime() - atNs;
        System.arraycopy(offsets, 0, sorted, 0, offsets.length);
        Arrays.sort(sorted);
        long median = sorted[sorted.length / 2];
        majorityOffset = median == UNKNOWN ? offsets[id] : median;
        return offsets[id] - majorityOffset;
    }

    public void advanceTo(long atNs) {
        nowNs = atNs;
    }

    @Override
    public long nanoTime() {
        long majorityNs = nowNs + majorityOffset;
        return Math.max(majorityNs - TOLERANCE_NS, Math.min(majorityNs + TOLERANCE_NS, own.nanoTime()));
    }
}
