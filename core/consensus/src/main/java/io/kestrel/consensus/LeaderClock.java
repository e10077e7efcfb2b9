package io.kestrel.consensus;

import static io.kestrel.consensus.LogClock.TOLERANCE_NS;
import static io.kestrel.consensus.LogClock.UNKNOWN;

import io.kestrel.log.Marker;
import java.util.Arrays;

/**
 * Runs the {@link LogClock} for one epoch. The leader counts by its own boot clock, and each follower reports how far its own has got.
 * A reading that a majority has reached is <i>confirmed</i>, and only confirmed readings expire anything.
 *
 * <p>A leader that runs ahead of the majority is set back to it. After a leap, which may be a sleep or a faulty clock, the leader gives
 * out no reading until the followers' answers show which it was.
 */
public final class LeaderClock {
    /** A leader may be twice the tolerance ahead of its followers, and two heartbeats pass before it knows their counts. */
    private static final long MIN_UNCONFIRMED_NS = 3 * TOLERANCE_NS;

    /** A leader that no majority has answered for this many election timeouts gives up anyway. */
    private static final int TIMEOUTS_UNCONFIRMED = 4;

    /** Leaders this many epochs apart may give their gaps the same reading. */
    private static final int DISTINCT_GAPS = 1000;

    /**
     * The clock runs from {@code readingNs}, but shows {@code floorNs} until it has passed that.
     *
     * @param maxGapNs as {@link #owedGapNs}
     */
    record Start(long timeline, long gapNs, long readingNs, long floorNs, long confirmedNs, long maxGapNs) {}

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
    private final long[] voterIncarnations;

    /** By follower, its count less its boot clock when that count last agreed with this clock; or {@link LogClock#UNKNOWN}. */
    private final long[] agreedOffsetsNs;

    /** As {@link #allowedOffsetsNs}, but a count that has never agreed with this clock sets no limit. */
    private final long[] driftLimitsNs;

    /** The reading less this host's boot clock. */
    private long offsetNs;

    private long confirmedNs;

    /** No later reading is lower, so the clock stands still for a while after it has been set back. */
    private long lastNs;

    private long gapNs;
    private long owedGapNs;

    LeaderClock(
            LogClock clock, int epoch, int id, Membership members, long maxUnconfirmedNs, Start start, long bootNs) {
        this.clock = clock;
        this.epoch = epoch;
        this.id = id;
        this.members = members;
        this.timeline = start.timeline;
        this.startNs = start.floorNs;
        this.maxUnconfirmedNs = maxUnconfirmedNs;
        this.countsNs = new long[Membership.SLOTS];
        Arrays.fill(countsNs, UNKNOWN);
        this.allowedOffsetsNs = countsNs.clone();
        this.maxOffsetsNs = countsNs.clone();
        this.voterIncarnations = new long[countsNs.length];
        this.agreedOffsetsNs = countsNs.clone();
        this.driftLimitsNs = countsNs.clone();
        this.offsetNs = start.readingNs - bootNs;
        this.confirmedNs = Math.max(start.confirmedNs, start.readingNs - maxUnconfirmedNs);
        this.lastNs = start.floorNs;
        this.gapNs = start.gapNs;
        if (start.maxGapNs != 0) {
            oweGap(start.maxGapNs);
        }
        publish();
    }

    /** How far one host's clock is believed beyond the last confirmed reading. */
    static long maxUnconfirmedNs(long electionTimeoutNs) {
        return Math.max(MIN_UNCONFIRMED_NS, TIMEOUTS_UNCONFIRMED * electionTimeoutNs);
    }

    /** The reading for a record, or {@link LogClock#UNKNOWN} for the moment after a leap, or until a gap has been marked. */
    public long readNs() {
        return owesGap() ? UNKNOWN : markerReadingNs();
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

    /** As {@link #markerReadingNs}, but this one does not stand still, as a follower counts on from it. */
    public long heartbeatReadingNs() {
        long runningNs = runningAt(clock.bootNs());
        return Math.min(runningNs, markerReadingNs());
    }

    /** What the clock, had it never stood still, showed at that time by this host's boot clock. */
    long runningAt(long bootNs) {
        return bootNs + offsetNs;
    }

    /**
     * As {@link #markerReadingNs}. A checkpoint just before a gap's marker has no reading, because the log may be cut between the two, and
     * the time that was given up would then count after all. The first of a stream has nothing before it.
     */
    public long checkpointReadingNs() {
        return confirmedNs == 0 ? markerReadingNs() : readNs();
    }

    /** Whether time may have gone uncounted, which the next marker must say. */
    public boolean owesGap() {
        return owedGapNs != 0;
    }

    /** What the next marker must give as its {@link Marker#maxGapNs}. */
    public long owedGapNs() {
        return owedGapNs;
    }

    /** From now on the gap is known by its marker's reading, as it is in the log. */
    public void onMarker(long readingNs) {
        if (owesGap()) {
            owedGapNs = 0;
            gapNs = readingNs;
            publish();
        }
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
            long countOffsetNs = countNs - followerBootNs;
            if (clock.bootNs() + offsetNs - countNs <= TOLERANCE_NS) {
                agreedOffsetsNs[follower] = countOffsetNs;
            }
            boolean hasAgreed = agreedOffsetsNs[follower] == countOffsetNs;
            driftLimitsNs[follower] = hasAgreed ? allowedOffsetsNs[follower] : Long.MAX_VALUE;
        }
    }

    /** The voter's boot clock had reached that when this clock started, which gives a first {@link #maxOffsetNs}. */
    void onVote(int voter, long incarnation, long voterBootNs) {
        maxOffsetsNs[voter] = startNs - voterBootNs;
        voterIncarnations[voter] = incarnation;
    }

    /** The incarnation for which {@link #maxOffsetNs} holds until that follower's first report, or 0. */
    public long voterIncarnation(int follower) {
        return voterIncarnations[follower];
    }

    /** Before each heartbeat: confirms what a majority has counted, and sets this clock back if it is ahead of theirs. */
    public void review() {
        if (reachedByMajority(countsNs) == UNKNOWN) {
            return;
        }
        keepToMajority();
        confirmedNs = Math.max(confirmedNs, Math.min(upperBoundNs(), takeMajority(countsNs)));
        lastNs = Math.max(lastNs, confirmedNs);
        publish();
    }

    /**
     * Drift is taken off as it arises, without a gap. Any other disagreement may be the followers' error, as after their reboot. It is
     * borne up to twice the tolerance, and beyond that it costs a gap, so that no later leader takes the time up again.
     */
    private void keepToMajority() {
        long leadNs = offsetNs - Math.min(offsetNs, takeMajority(allowedOffsetsNs));
        long driftNs = offsetNs - Math.min(offsetNs, takeMajority(driftLimitsNs));
        boolean isGap = leadNs > 2 * TOLERANCE_NS;
        long backNs = isGap ? leadNs : Math.max(0, driftNs - TOLERANCE_NS);
        // A follower that has rebooted may have counted less than a majority once confirmed.
        offsetNs = Math.max(offsetNs - backNs, Math.min(offsetNs, confirmedNs - clock.bootNs()));
        if (isGap) {
            oweGap(Marker.UNBOUNDED);
        }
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
    private void oweGap(long maxGapNs) {
        owedGapNs = maxGapNs;
        lastNs += 1 + (epoch - 1) % DISTINCT_GAPS;
        gapNs = lastNs;
    }

    private void publish() {
        clock.set(epoch, timeline, gapNs, confirmedNs, offsetNs);
    }
}
