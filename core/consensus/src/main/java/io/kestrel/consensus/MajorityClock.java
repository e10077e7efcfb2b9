package io.kestrel.consensus;

import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.EpochNanoClock;
import org.agrona.concurrent.NanoClock;

/**
 * The time with which a leader stamps batches: its own wall clock, held within a second of the latest time that a
 * majority's clocks have reached. Timestamps never go back, so one clock that is far ahead would otherwise freeze all
 * later ones. A clock that is not known counts as the earliest, so while a node is down one slow clock holds the stamps back.
 *
 * <p>Such a clock does not stop them, though. While a known clock is later, they go on from the log's last stamp, and from
 * when this node first saw that, at the pace of the monotonic clock, which takes them to no time that a majority's clocks would not have reached.
 *
 * <p>If the majority's clocks themselves step, a {@link StampPace} keeps the timestamps going.
 *
 * <p>Votes carry the voters' clocks, so a majority's are known before the first batch. Reports keep them fresh.
 */
public final class MajorityClock implements EpochNanoClock {
    public static final long TOLERANCE_NS = TimeUnit.SECONDS.toNanos(1);

    private static final long UNKNOWN = Long.MIN_VALUE;

    private final int id;
    private final Membership members;
    private final EpochNanoClock own;
    private final NanoClock monotonic;
    private final NanoClock boot;
    private final StampPace pace = new StampPace();
    /** Each node's wall clock, less this node's monotonic clock. */
    private final long[] offsets;

    /** Scratch space for {@link #latestMajorityOffset}. */
    private final long[] assumed;

    /** Of the latest stamp. */
    private long latestStampOffset;

    /** Of the earliest stamp. The tolerance is not taken off the log's pace again, or each slow leader would trail further. */
    private long earliestOffset;
    /** The least that the majority's offset can have been when the log's stamps were made. */
    private long stampedOffset;

    private long seenStampNs = UNKNOWN;
    private long seenAtNs;

    public MajorityClock(int id, Membership members, EpochNanoClock own, NanoClock monotonic, NanoClock boot) {
        this.monotonic = monotonic;
        this.boot = boot;
        this.id = id;
        this.members = members;
        this.own = own;
        this.offsets = new long[Membership.SLOTS];
        this.assumed = new long[Membership.SLOTS];
        forget();
    }

    /** What was heard under an earlier leader may be long out of date. */
    public void forget() {
        Arrays.fill(offsets, UNKNOWN);
        stampedOffset = UNKNOWN;
        pace.forget();
    }

    /**
     * The peer read its clock at some moment between {@code notBeforeNs} and now. The estimate moves only as far as that
     * proves, so a datagram that waited in the socket during a pause does not make the peer's clock look slow.
     */
    public void onPeerTime(int node, long wallTimeNs, long notBeforeNs) {
        long nowNs = monotonic.nanoTime();
        long estimate = offsets[node] == UNKNOWN ? own.nanoTime() - nowNs : offsets[node];
        offsets[node] = Math.max(wallTimeNs - nowNs, Math.min(wallTimeNs - notBeforeNs, estimate));
    }

    /** The log's last stamp, as a follower has it. The sooner that is seen, the more it says of the time after a quiet spell. */
    public void onStamp(long lastStampNs) {
        if (lastStampNs != seenStampNs) {
            seenStampNs = lastStampNs;
            seenAtNs = monotonic.nanoTime();
            pace.onStamp(lastStampNs, seenAtNs);
        }
    }

    /**
     * For a new leader, which may have been restarted since it saw the last stamp.
     *
     * @param stampNs what {@link LoggedTime#stampAtNs} says of the present
     * @param maxGapNs how much time the log's clock may have missed since
     */
    public void onLoggedPace(long stampNs, long maxGapNs) {
        if (stampNs != LogClock.UNKNOWN) {
            stampedOffset = Math.max(stampedOffset, stampNs - TOLERANCE_NS - monotonic.nanoTime());
            if (maxGapNs <= TOLERANCE_NS) {
                pace.believe(stampNs, boot.nanoTime());
            }
        }
    }

    /** Takes the median afresh, and returns how far this node's own clock is ahead of it. */
    public long compare(long lastStampNs) {
        long nowNs = monotonic.nanoTime();
        offsets[id] = own.nanoTime() - nowNs;
        long reached = members.majorityAtLeast(offsets);
        long median = reached == UNKNOWN ? offsets[id] : reached;
        long latestOffset = latestMajorityOffset();
        onStamp(lastStampNs);
        stampedOffset = Math.max(stampedOffset, lastStampNs - TOLERANCE_NS - seenAtNs);
        long majorityOffset = Math.max(median, Math.min(stampedOffset, latestOffset));
        earliestOffset =
                Math.max(median - TOLERANCE_NS, Math.min(stampedOffset + TOLERANCE_NS, latestOffset - TOLERANCE_NS));
        latestStampOffset = majorityOffset + TOLERANCE_NS;
        long bootNs = boot.nanoTime();
        if (pace.holds(nowNs + majorityOffset, nowNs, bootNs)) {
            earliestOffset = pace.believedNs(bootNs) - nowNs;
            latestStampOffset = earliestOffset;
        } else if (isBorneOut(lastStampNs)) {
            pace.believe(nowNs + majorityOffset, bootNs);
        }
        return offsets[id] - median;
    }

    /** What a majority would have reached if each unknown clock were as late as the latest known one. */
    private long latestMajorityOffset() {
        long latest = UNKNOWN;
        for (int node = 0; node < offsets.length; node++) {
            latest = members.isVoter(node) ? Math.max(latest, offsets[node]) : latest;
        }
        for (int node = 0; node < offsets.length; node++) {
            assumed[node] = offsets[node] == UNKNOWN ? latest : offsets[node];
        }
        return members.majorityAtLeast(assumed);
    }

    /**
     * Whether a majority's clocks are close to the next timestamp. If they are not, nothing shows which clocks are right. A timestamp
     * may be one tolerance from the median, and a clock that agrees may be another.
     */
    public boolean isBorneOut(long lastStampNs) {
        long stampOffset = Math.max(lastStampNs, nanoTime()) - monotonic.nanoTime();
        for (int node = 0; node < offsets.length; node++) {
            assumed[node] = offsets[node] == UNKNOWN ? UNKNOWN : -Math.abs(offsets[node] - stampOffset);
        }
        return members.majorityAtLeast(assumed) >= -2 * TOLERANCE_NS;
    }

    /** Both clocks are read afresh, as the thread may have been paused since its cycle began. */
    @Override
    public long nanoTime() {
        long ownNs = own.nanoTime();
        long nowNs = monotonic.nanoTime();
        long earliestNs = Math.max(nowNs + earliestOffset, pace.earliestNs(nowNs));
        return Math.max(earliestNs, Math.min(nowNs + latestStampOffset, ownNs));
    }
}
