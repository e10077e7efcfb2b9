package io.kestrel.consensus;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.agrona.concurrent.NanoClock;

/**
 * One node's view of the log's clock, which counts elapsed time and never reads a wall clock. The leader {@linkplain LeaderClock
 * runs it} and writes its readings in the log. The difference of two readings does not exceed the real time between them, but for
 * what a change of leader or a correction has just lost and the next leader takes up again: a few network delays, and a second at worst.
 *
 * <p>Every node keeps the clock running as an offset from its own boot clock, so that no time is lost when the leader changes or a
 * process restarts. A reboot voids the offset. If too few nodes still have one, the next leader starts a new <i>timeline</i> from
 * the last known reading, and marks a gap. An offset from one timeline says nothing about another.
 *
 * <p>It belongs to the core's thread, except where a method says otherwise.
 */
public final class LogClock {
    public static final long UNKNOWN = Long.MIN_VALUE;

    /** Clocks that differ by no more than this agree. A correction by more is marked as a gap. */
    public static final long TOLERANCE_NS = TimeUnit.MILLISECONDS.toNanos(100);

    /**
     * What a node keeps for its next process.
     *
     * @param offsetNs {@link #nowNs} less the boot clock, or {@link #UNKNOWN}
     * @param ownOffsetNs {@link #ownCountNs} less the boot clock, or {@link #UNKNOWN}
     */
    public record State(long timeline, long gapNs, long confirmedNs, long offsetNs, long ownOffsetNs) {
        public static final State NONE = new State(0, 0, 0, UNKNOWN, UNKNOWN);

        public State afterReboot() {
            return new State(timeline, gapNs, confirmedNs, UNKNOWN, UNKNOWN);
        }
    }

    private final NanoClock bootClock;
    private final Runnable onGap;

    /** Of a seqlock, so that the core never waits for {@link #state}: odd while the fields below are being set. */
    private final AtomicInteger version = new AtomicInteger();

    private volatile long timeline;
    private volatile long gapNs;
    private volatile long offsetNs;
    private volatile long ownOffsetNs;
    private volatile long confirmedNs;

    /** The epoch whose leader gave {@link #confirmedNs}, or 0 if it comes from an earlier process. It is written last. */
    private volatile int confirmedEpoch;

    /** @param onGap asks for the {@link #state} to be saved soon */
    public LogClock(NanoClock bootClock, State saved, Runnable onGap) {
        this.onGap = onGap;
        this.timeline = saved.timeline;
        this.gapNs = saved.gapNs;
        this.bootClock = bootClock;
        set(0, saved.timeline, saved.gapNs, saved.confirmedNs, saved.offsetNs, saved.ownOffsetNs);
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
        return offsetNs == UNKNOWN ? UNKNOWN : bootNs + offsetNs;
    }

    /** As {@link LoggedTime#gapNs} of the latest leader's log, which this node's may not have reached; 0 until it has had a leader. */
    public long gapNs() {
        return gapNs;
    }

    /** For an election: {@link #nowNs}, without what the last leader had run ahead of this host's own clock. */
    public long readingForVoteNs() {
        long offset = ownOffsetNs == UNKNOWN ? offsetNs : Math.min(offsetNs, ownOffsetNs + TOLERANCE_NS);
        return offset == UNKNOWN ? UNKNOWN : bootNs() + offset;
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
        return ownOffsetNs == UNKNOWN ? UNKNOWN : bootNs + ownOffsetNs;
    }

    /**
     * Follows the leader, as in Cristian's algorithm. A heartbeat gives a lower bound of the offset, however long it was delayed.
     *
     * @param readingNs {@link #UNKNOWN} just after a leap of the leader's clock
     * @param maxOffsetNs the upper bound, from {@link LeaderClock#maxOffsetNs}; or {@link #UNKNOWN}
     */
    public void onHeartbeat(
            int epoch, long newTimeline, long newGapNs, long readingNs, long newConfirmedNs, long maxOffsetNs) {
        long bootNs = bootNs();
        // Time that a leader has given up as a gap must not come back with an offset from before it.
        long offset = newTimeline == timeline && newGapNs == gapNs ? offsetNs : UNKNOWN;
        long ownOffset = newTimeline == timeline ? ownOffsetNs : UNKNOWN;
        offset = maxOffsetNs == UNKNOWN ? offset : Math.min(offset, maxOffsetNs);
        offset = readingNs == UNKNOWN ? offset : Math.max(offset, readingNs - bootNs);
        long firstOffset = Math.max(offset, newConfirmedNs - bootNs) + TOLERANCE_NS;
        if (newGapNs != gapNs) {
            ownOffset = Math.min(ownOffset, firstOffset);
        }
        if (maxOffsetNs != UNKNOWN) {
            ownOffset = Math.min(maxOffsetNs, ownOffset == UNKNOWN ? firstOffset : ownOffset);
        }
        if (ownOffset != UNKNOWN) {
            ownOffset = Math.max(ownOffset, newConfirmedNs - bootNs);
        }
        set(epoch, newTimeline, newGapNs, newConfirmedNs, offset, ownOffset);
    }

    /**
     * For any thread: the least age of a committed record of that epoch with that reading, by a majority's clocks. The result is
     * negative until this process has heard a leader of that epoch or a later one, as the record may be of a newer timeline.
     */
    public long provenAgeNs(int epoch, long readingNs) {
        return epoch <= confirmedEpoch ? confirmedNs - readingNs : -1;
    }

    /** For any thread. */
    public State state() {
        while (true) {
            int before = version.get();
            State state = new State(timeline, gapNs, confirmedNs, offsetNs, ownOffsetNs);
            if (before % 2 == 0 && version.get() == before) {
                return state;
            }
        }
    }

    void set(int epoch, long newTimeline, long newGapNs, long newConfirmedNs, long newOffsetNs, long newOwnOffsetNs) {
        boolean followsGap = newTimeline != timeline || newGapNs != gapNs;
        version.incrementAndGet();
        timeline = newTimeline;
        gapNs = newGapNs;
        offsetNs = newOffsetNs;
        ownOffsetNs = newOwnOffsetNs;
        confirmedNs = newConfirmedNs;
        confirmedEpoch = epoch;
        version.incrementAndGet();
        if (followsGap) {
            onGap.run();
        }
    }
}
