package io.kestrel.consensus;

import static io.kestrel.consensus.LogClock.TOLERANCE_NS;
import static io.kestrel.consensus.LogClock.UNKNOWN;

import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/**
 * Runs the {@link LogClock} for one epoch. The leader counts by its own boot clock, and each follower reports how far its own has got.
 * A reading that a majority has reached is <i>confirmed</i>, and only confirmed readings expire anything.
 *
 * <p>A leader that runs ahead of the majority is set back to it. After a leap, which may be a sleep or a faulty clock, the leader gives
 * out no reading until the followers' answers show which it was.
 */
public final class LeaderClock {
    private static final long MIN_UNCONFIRMED_NS = TimeUnit.SECONDS.toNanos(1);

    /** A leader that no majority has answered for this many election timeouts gives up anyway. */
    private static final int TIMEOUTS_UNCONFIRMED = 4;

    record Start(long timeline, long gapNs, long readingNs, long confirmedNs, boolean followsGap) {}

    private final LogClock clock;
    private final int epoch;
    private final int id;
    private final Membership members;
    private final long timeline;
    private final long startNs;
    private final long maxUnconfirmedNs;

    /** By follower, the count that it has reported since the last review; otherwise {@link LogClock#UNKNOWN}. */
    private final long[] countsNs;

    /** Beside each count, the highest {@link #offsetNs} that agrees with it. */
    private final long[] allowedOffsetsNs;

    private final long[] maxOffsetsNs;

    /** The reading less this host's boot clock. */
    private long offsetNs;

    private long confirmedNs;

    /** No later reading is lower, so the clock stands still for a while after it has been set back. */
    private long lastNs;

    private long gapNs;
    private boolean owesGap;

    LeaderClock(
            LogClock clock, int epoch, int id, Membership members, long maxUnconfirmedNs, Start start, long bootNs) {
        this.clock = clock;
        this.epoch = epoch;
        this.id = id;
        this.members = members;
        this.timeline = start.timeline;
        this.startNs = start.readingNs;
        this.maxUnconfirmedNs = maxUnconfirmedNs;
        this.countsNs = new long[members.size()];
        Arrays.fill(countsNs, UNKNOWN);
        this.allowedOffsetsNs = countsNs.clone();
        this.maxOffsetsNs = countsNs.clone();
        this.offsetNs = start.readingNs - bootNs;
        this.confirmedNs = Math.max(start.confirmedNs, start.readingNs - maxUnconfirmedNs);
        this.lastNs = start.readingNs;
        this.gapNs = start.gapNs;
        if (start.followsGap) {
            oweGap();
        }
        publish();
    }

    /** How far one host's clock is believed beyond the last confirmed reading. */
    static long maxUnconfirmedNs(long electionTimeoutNs) {
        return Math.max(MIN_UNCONFIRMED_NS, TIMEOUTS_UNCONFIRMED * electionTimeoutNs);
    }

    /** The reading for a record, or {@link LogClock#UNKNOWN} for the moment after a leap, or until a gap has been marked. */
    public long readNs() {
        return owesGap ? UNKNOWN : markerReadingNs();
    }

    /** As {@link #readNs}, for a marker that says {@link #owesGap}. The caller then calls {@link #onMarker}. */
    public long markerReadingNs() {
        long readingNs = upperBoundNs();
        if (readingNs > Math.max(startNs, confirmedNs) + maxUnconfirmedNs) {
            return UNKNOWN;
        }
        lastNs = readingNs;
        return readingNs;
    }

    /** Whether time may have gone uncounted, which the next marker must say. */
    public boolean owesGap() {
        return owesGap;
    }

    public void onMarker() {
        owesGap = false;
    }

    public long timeline() {
        return timeline;
    }

    /** No less than the present reading, even after a leap. What is dated with it never looks older than it is. */
    public long upperBoundNs() {
        return Math.max(lastNs, clock.bootNs() + offsetNs);
    }

    /** The most that the reading can be ahead of that follower's boot clock, or {@link LogClock#UNKNOWN}. */
    public long maxOffsetNs(int follower) {
        return maxOffsetsNs[follower];
    }

    /**
     * @param countNs the follower's {@link LogClock#ownCountNs} when its boot clock showed {@code followerBootNs}
     * @param echoedBootNs this host's boot clock in a heartbeat that the follower had by then
     */
    public void onReport(int follower, long followerBootNs, long countNs, long echoedBootNs) {
        maxOffsetsNs[follower] = upperBoundNs() - followerBootNs;
        if (countNs != UNKNOWN) {
            countsNs[follower] = countNs;
            allowedOffsetsNs[follower] = countNs - echoedBootNs;
        }
    }

    /** Before each heartbeat: confirms what a majority has counted, and sets this clock back if it is ahead of theirs. */
    public void review() {
        if (reachedByMajority(countsNs) == UNKNOWN) {
            return;
        }
        long excessNs = offsetNs - Math.min(offsetNs, takeMajority(allowedOffsetsNs)) - TOLERANCE_NS;
        // A follower that has rebooted may have counted less than a majority once confirmed.
        offsetNs = Math.max(offsetNs - Math.max(0, excessNs), Math.min(offsetNs, confirmedNs - clock.bootNs()));
        if (excessNs > TOLERANCE_NS) {
            // This host's clock may have been the right one.
            oweGap();
        }
        confirmedNs = Math.max(confirmedNs, Math.min(upperBoundNs(), takeMajority(countsNs)));
        lastNs = Math.max(lastNs, confirmedNs);
        publish();
    }

    /** The highest value that enough followers have reached to make a majority with the leader. */
    private long reachedByMajority(long[] values) {
        values[id] = Long.MAX_VALUE;
        return members.majorityAtLeast(values);
    }

    /** As {@link #reachedByMajority}, and empties the array. */
    private long takeMajority(long[] values) {
        long value = reachedByMajority(values);
        Arrays.fill(values, UNKNOWN);
        return value;
    }

    /** The marker of a gap has a higher reading than anything before it, so a reading alone tells on which side it lies. The epoch keeps two
     * leaders that start from the same reading from giving their gaps the same one. */
    private void oweGap() {
        owesGap = true;
        lastNs += epoch;
        gapNs = lastNs;
    }

    private void publish() {
        clock.set(epoch, timeline, gapNs, confirmedNs, offsetNs, offsetNs);
    }
}
