package io.kestrel.consensus;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.agrona.concurrent.NanoClock;

/**
 * One node's view of the log's clock, which counts elapsed time and never reads a wall clock. The leader {@linkplain LeaderClock
 * runs it} and writes its readings in the log. While the hosts' boot clocks are sound, the difference of two readings does not exceed
 * the real time between them, and a change of leader either loses at most {@link #TOLERANCE_NS} or marks a gap. There are two
 * exceptions, which docs/internals/clocks.md bounds: a boot clock that leaps, and the records of a leader that never committed anything.
 *
 * <p>Every node keeps the clock running as an offset from its own boot clock, so that no time is lost when the leader changes or a
 * process restarts. A reboot voids the offset. If too few nodes still have one, the next leader starts a new <i>timeline</i> from
 * the last known reading, and marks a gap. An offset from one timeline says nothing about another.
 *
 * <p>It belongs to the consensus thread, except where a method says otherwise.
 */
public final class LogClock {
    public static final long UNKNOWN = Long.MIN_VALUE;

    /** Clocks that differ by no more than this agree. A correction by more is marked as a gap. */
    public static final long TOLERANCE_NS = TimeUnit.MILLISECONDS.toNanos(100);

    /**
     * What a node keeps for its next process.
     *
     * @param epoch of the last leader that the node has heard, or been
     * @param offsetNs {@link #nowNs} less the boot clock, or {@link #UNKNOWN}
     * @param ownOffsetNs {@link #ownCountNs} less the boot clock, or {@link #UNKNOWN}
     * @param minOffsetNs a lower bound of that leader's offset, from its own heartbeats alone; or {@link #UNKNOWN}
     * @param maxOffsetNs an upper bound of it, or {@link #UNKNOWN}
     */
    public record State(
            int epoch,
            long timeline,
            long gapNs,
            long confirmedNs,
            long offsetNs,
            long ownOffsetNs,
            long minOffsetNs,
            long maxOffsetNs) {
        public static final State NONE = new State(0, 0, 0, 0, UNKNOWN, UNKNOWN, UNKNOWN, UNKNOWN);

        public State afterReboot() {
            return new State(epoch, timeline, gapNs, confirmedNs, UNKNOWN, UNKNOWN, UNKNOWN, UNKNOWN);
        }
    }

    /**
     * What a voter says of the clock of that epoch's leader: its present reading lies between two bounds. Either may be {@link #UNKNOWN}.
     *
     * @param bootNs the voter's boot clock
     */
    public record View(
            int epoch,
            long timeline,
            long gapNs,
            long confirmedNs,
            long minReadingNs,
            long maxReadingNs,
            long bootNs) {}

    private final NanoClock bootClock;
    private final Runnable onGap;

    /** Of a seqlock, so that the consensus thread never waits for {@link #state}: odd while the fields below are being set. */
    private final AtomicInteger version = new AtomicInteger();

    private volatile int epoch;
    private volatile long timeline;
    private volatile long gapNs;
    private volatile long offsetNs;
    private volatile long ownOffsetNs;
    private volatile long minOffsetNs;
    private volatile long maxOffsetNs;
    private volatile long confirmedNs;

    /** The upper bound of the offset in the last heartbeat, or {@link #UNKNOWN}. */
    private long lastAllowedNs = UNKNOWN;

    /** The epoch whose leader gave {@link #confirmedNs}, or 0 if it comes from an earlier process. It is written last. */
    private volatile int confirmedEpoch;

    /** @param onGap asks for the {@link #state} to be saved soon */
    public LogClock(NanoClock bootClock, State saved, Runnable onGap) {
        this.onGap = onGap;
        this.timeline = saved.timeline;
        this.gapNs = saved.gapNs;
        this.bootClock = bootClock;
        this.epoch = saved.epoch;
        this.confirmedNs = saved.confirmedNs;
        this.offsetNs = saved.offsetNs;
        this.ownOffsetNs = saved.ownOffsetNs;
        this.minOffsetNs = saved.minOffsetNs;
        this.maxOffsetNs = saved.maxOffsetNs;
    }

    public long bootNs() {
        return bootClock.nanoTime();
    }

    public long timeline() {
        return timeline;
    }

    /** The present reading, less at most the delay of the quickest heartbeat; or {@link #UNKNOWN}. */
    public long nowNs() {
        return readingAt(bootNs());
    }

    /** As {@link #nowNs}, at that time by the boot clock. */
    public long readingAt(long bootNs) {
        return plus(offsetNs, bootNs);
    }

    /**
     * An upper bound of the present leader's reading at that time, or {@link #UNKNOWN}. It is too high by the delay of
     * the last report that the leader has answered, and is only {@link #readingAt} until there has been one. It dates
     * commits for readers, and must not be used for expiry.
     */
    public long maxReadingAt(long bootNs) {
        return plus(atLeast(offsetNs, lastAllowedNs), bootNs);
    }

    /** As {@link LoggedTime#gapNs} of the latest leader's log, which this node's may not have reached; 0 until it has had a leader. */
    public long gapNs() {
        return gapNs;
    }

    /** For an election. The lower bound leaves out what the last leader had run ahead of this host's own clock. */
    public View view() {
        long bootNs = bootNs();
        long leastNs = atMost(minOffsetNs, plus(ownOffsetNs, TOLERANCE_NS));
        return new View(epoch, timeline, gapNs, confirmedNs, plus(leastNs, bootNs), plus(maxOffsetNs, bootNs), bootNs);
    }

    /** The latest reading that a majority's own clocks are known to have reached. */
    public long confirmedNs() {
        return confirmedNs;
    }

    /**
     * How far this host's own clock bears the leader's out at that time; or {@link #UNKNOWN}. Unlike {@link #nowNs}, this count does not
     * follow a leader that runs ahead.
     */
    public long ownCountNs(long bootNs) {
        return plus(ownOffsetNs, bootNs);
    }

    /**
     * Follows the leader, as in Cristian's algorithm. A heartbeat gives a lower bound of the offset, however long it was delayed.
     *
     * @param readingNs {@link #UNKNOWN} just after a leap of the leader's clock
     * @param allowedNs the upper bound, from {@link LeaderClock#maxOffsetNs}; or {@link #UNKNOWN}
     */
    public void onHeartbeat(
            int newEpoch, long newTimeline, long newGapNs, long readingNs, long newConfirmedNs, long allowedNs) {
        long bootNs = bootNs();
        long heardNs = plus(readingNs, -bootNs);
        version.incrementAndGet();
        if (newTimeline != timeline) {
            ownOffsetNs = UNKNOWN;
        }
        if (newTimeline != timeline || newGapNs != gapNs) {
            // Time that a leader has given up as a gap must not come back with an offset from before it.
            offsetNs = UNKNOWN;
            minOffsetNs = UNKNOWN;
            maxOffsetNs = UNKNOWN;
        }
        if (newEpoch != epoch) {
            // Nor may a vote bring back what a change of leader has lost.
            minOffsetNs = UNKNOWN;
        }
        // After a set-back, the leader's bound is of a clock that stands at the gap, but its dates are of one that
        // runs.
        lastAllowedNs = readingNs == UNKNOWN ? allowedNs : plus(allowedNs, Math.min(0, readingNs - newGapNs));
        offsetNs = Math.max(atMost(offsetNs, allowedNs), heardNs);
        minOffsetNs = Math.max(atMost(minOffsetNs, allowedNs), heardNs);
        maxOffsetNs = atLeast(maxOffsetNs == UNKNOWN ? allowedNs : atMost(maxOffsetNs, allowedNs), offsetNs);

        long firstOffsetNs = Math.max(offsetNs, newConfirmedNs - bootNs) + TOLERANCE_NS;
        if (newGapNs != gapNs) {
            ownOffsetNs = Math.min(ownOffsetNs, firstOffsetNs);
        }
        if (ownOffsetNs == UNKNOWN && allowedNs != UNKNOWN) {
            ownOffsetNs = firstOffsetNs;
        }
        ownOffsetNs = atLeast(atMost(ownOffsetNs, allowedNs), newConfirmedNs - bootNs);
        finishChange(newEpoch, newTimeline, newGapNs, newConfirmedNs);
    }

    /**
     * For any thread: the least age of a committed record of that epoch with that reading, by a majority's clocks. The result is
     * negative until this process has heard a leader of that epoch or a later one, as the record may be of a newer timeline.
     */
    public long provenAgeNs(int recordEpoch, long readingNs) {
        return recordEpoch <= confirmedEpoch ? confirmedNs - readingNs : -1;
    }

    /** For any thread. */
    public State state() {
        while (true) {
            int before = version.get();
            State state =
                    new State(epoch, timeline, gapNs, confirmedNs, offsetNs, ownOffsetNs, minOffsetNs, maxOffsetNs);
            if (before % 2 == 0 && version.get() == before) {
                return state;
            }
        }
    }

    /** For the leader, which knows its offset exactly. */
    void set(int newEpoch, long newTimeline, long newGapNs, long newConfirmedNs, long newOffsetNs) {
        version.incrementAndGet();
        lastAllowedNs = newOffsetNs;
        offsetNs = newOffsetNs;
        ownOffsetNs = newOffsetNs;
        minOffsetNs = newOffsetNs;
        maxOffsetNs = newOffsetNs;
        finishChange(newEpoch, newTimeline, newGapNs, newConfirmedNs);
    }

    /** In this and the next two, an {@link #UNKNOWN} value stays unknown, and an unknown limit limits nothing. */
    static long plus(long valueNs, long addedNs) {
        return valueNs == UNKNOWN ? UNKNOWN : valueNs + addedNs;
    }

    static long atMost(long valueNs, long limitNs) {
        return limitNs == UNKNOWN ? valueNs : Math.min(valueNs, limitNs);
    }

    private static long atLeast(long valueNs, long limitNs) {
        return valueNs == UNKNOWN ? UNKNOWN : Math.max(valueNs, limitNs);
    }

    private void finishChange(int newEpoch, long newTimeline, long newGapNs, long newConfirmedNs) {
        boolean followsGap = newTimeline != timeline || newGapNs != gapNs;
        epoch = newEpoch;
        timeline = newTimeline;
        gapNs = newGapNs;
        confirmedNs = newConfirmedNs;
        confirmedEpoch = newEpoch;
        version.incrementAndGet();
        if (followsGap) {
            onGap.run();
        }
    }
}
