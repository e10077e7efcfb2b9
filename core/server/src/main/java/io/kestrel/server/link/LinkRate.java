package io.kestrel.server.link;

import java.util.concurrent.TimeUnit;

/**
 * How fast a node may send, learned from the queueing delay of its own datagrams. The rate grows while traffic is waiting and
 * no queue shows, and is cut when one does.
 *
 * <p>Every probe for more ends in a queue, which publishers feel. So, much as in CUBIC, the rate rests on a plateau just
 * under the point at which the link last filled, and the rest gets longer each time a probe finds that point again.
 */
final class LinkRate {

    /** A queue must last for two rounds, as a thread that stalls makes one look the same, unless it is this much too long. */
    private static final long LONG_EXCESS_NS = TimeUnit.MILLISECONDS.toNanos(4);

    private static final double MIN_BYTES_PER_NS = (128 << 10) / 1e9;
    private static final double FIRST_BYTES_PER_NS = (2 << 20) / 1e9;
    private static final double MILD_CUT = 0.85;
    private static final double SEVERE_CUT = 0.6;
    /** The part of the link's spare capacity that the plateau leaves unused. */
    private static final double HEADROOM = 0.13;

    private static final double MIN_GROWTH = 1.0 / 256;
    /** Until a second probe has found the same capacity. One queue may have had any cause. */
    private static final double FIRST_GROWTH = 1.0 / 64;

    private static final double MAX_GROWTH = 1.0 / 8;
    /** A queue that seems to grow faster than two rounds of growth can make it is a matter of noisy samples. */
    private static final double MAX_OVERSHOOT = 2 * MAX_GROWTH;

    /** If too high a rate makes a queue grow by this share of the time that passes, not even the deepest cut stops that growth. */
    private static final double STALL_GROWTH = 1 - SEVERE_CUT / (1 + MAX_OVERSHOOT);

    private static final double UNUSED_DECAY = 31.0 / 32;
    private static final double BEST_DECAY = 4095.0 / 4096;
    private static final double NEAR_BEST = 0.7;
    /** Two capacities that differ by less than this factor are the same finding. */
    private static final double SAME_CAPACITY = 1.15;

    private static final long MIN_REST_NS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final long MAX_REST_NS = TimeUnit.SECONDS.toNanos(16);
    private static final int REST_FACTOR = 8;
    private static final int MAX_CORRECTIONS = 2;
    /** If a queue comes back so often, each time at a lower rate and with no quiet between, then the rate is not its cause. */
    private static final int MAX_RELAPSES = 3;

    private static final long QUIET_NS = REST_FACTOR * MIN_REST_NS;
    /** How long the link counts as narrow after a queue that said nothing of its capacity, and after the rest of one that did. */
    private static final long DOUBTFUL_NS = TimeUnit.MILLISECONDS.toNanos(200);

    private static final long REMEMBERED_NS = TimeUnit.SECONDS.toNanos(4);

    /** Cuts that leave less than this share to the traffic that can wait, and still leave a queue, may be of no use. */
    private static final double DOUBTED_SHARE = 1.0 / 4;

    private final Jitter jitter;
    private double bytesPerNs = FIRST_BYTES_PER_NS;
    private double withheldBytesPerNs;
    private double firstBytesPerNs = FIRST_BYTES_PER_NS;
    private double capacityBytesPerNs;
    private double bestBytesPerNs;
    /** The most of what can wait that was carried when a queue showed, since the cuts were last put to the test. */
    private double uncutBytesPerNs;

    private boolean doubtsItsCuts;
    private long restNs;
    private int corrections;
    private int relapses;
    private long queuedNs;
    private long restUntilNs = Long.MIN_VALUE;
    private long narrowUntilNs;
    private boolean isNarrow;
    private boolean isQueued;
    private boolean hasJustCut;
    /** The rate has got back to the plateau since the last queue. */
    private boolean hasRegained;

    private boolean limitsLive;
    private boolean looksLikeStall;
    private long lastPeersQueueNs;
    private long lastQueueNs;
    private long lastLatestQueueNs;
    private long lastRoundNs;

    LinkRate(Jitter jitter) {
        this.jitter = jitter;
    }

    double bytesPerNs() {
        return bytesPerNs - withheldBytesPerNs;
    }

    /**
     * Whether live readers must keep to the rate too. That takes a long queue, twice in a row: a busy host shows short ones that are
     * not the link's, and readers that were level would fall behind for nothing.
     */
    boolean limitsLive() {
        return limitsLive;
    }

    /** Near the best rate of late, a delay is likely to be this node's own queue, and must not be learned as jitter. So is one that a cut has yet to drain. */
    boolean isNearItsBest() {
        return bytesPerNs > (isQueued ? NEAR_BEST / 4 : NEAR_BEST) * bestBytesPerNs;
    }

    /** A rate that has been cut says too little of how fast the link sends a datagram. */
    double lineBytesPerNs() {
        return Math.max(bytesPerNs, FIRST_BYTES_PER_NS);
    }

    /** Whether the rate has been cut for a queue that has yet to drain. */
    boolean isQueued() {
        return isQueued;
    }

    void onStreamRate(double streamBytesPerNs) {
        firstBytesPerNs = Math.max(FIRST_BYTES_PER_NS, streamBytesPerNs);
    }

    /** Whether the link has lately been full. Only then is the rate for all traffic; otherwise it is a slow start, for what can wait. */
    boolean isNarrow() {
        return isNarrow;
    }

    /**
     * @param queueNs the least queueing delay seen in the round
     * @param latestQueueNs the last one seen, which is too noisy to cut by, but warns a round sooner
     * @param peersQueueNs the least that other nodes saw. Unlike readers, they report in every round.
     * @param sent all that the node sent in the round, in bytes a nanosecond
     * @param urgent the part of that which never waits
     * @param wasLimited whether any traffic had to wait
     */
    void onRound(
            long queueNs,
            long latestQueueNs,
            long peersQueueNs,
            double sent,
            double urgent,
            boolean wasLimited,
            long nowNs) {
        if (isNarrow && nowNs >= narrowUntilNs) {
            widen(bytesPerNs - urgent);
        }
        doubtsItsCuts = false;
        withheldBytesPerNs = 0;
        boolean wasStall = followStall(peersQueueNs, nowNs);
        if (queueNs <= jitter.toleratedNs()) {
            isQueued = false;
            if (relapses >= MAX_RELAPSES || wasStall) {
                undoCuts();
            } else if (wasLimited) {
                grow(sent, urgent, latestQueueNs > jitter.toleratedNs(), nowNs);
            } else if (!isNarrow) {
                bytesPerNs = Math.max(firstBytesPerNs, bytesPerNs * UNUSED_DECAY);
            }
        } else if ((wasLimited || sent > urgent) && (queueNs > longQueueNs() || lastQueueNs > jitter.toleratedNs())) {
            // What one round sent is noisy, so the rate stands for it when the two are close.
            double offered =
                    isNarrow && sent * SAME_CAPACITY > bytesPerNs ? Math.min(bytesPerNs, sent * SAME_CAPACITY) : sent;
            // While a queue stands, the link is busy all the time, so the queue's growth shows how much of that it
            // carried.
            long grownNs = latestQueueNs - lastLatestQueueNs;
            // A probe overshoots by little, and one late sample must not set the plateau too low for a whole rest.
            grownNs = isNarrow && queueNs <= longQueueNs() ? Math.min(grownNs, queueNs - lastQueueNs) : grownNs;
            double growth = Math.clamp((double) grownNs / (nowNs - lastRoundNs), 0, MAX_OVERSHOOT);
            backOff(queueNs, offered / (1 + growth), urgent, wasLimited, nowNs);
        } else if (wasLimited && !isNarrow) {
            // If this queue is real, the slow start has overshot, and must not go on so while it waits for a second
            // round.
            withheldBytesPerNs = bytesPerNs * MAX_OVERSHOOT / (1 + MAX_OVERSHOOT);
        }
        lastQueueNs = queueNs;
        lastLatestQueueNs = latestQueueNs;
        lastRoundNs = nowNs;
        bestBytesPerNs = Math.max(capacityBytesPerNs, bestBytesPerNs * BEST_DECAY);
    }

    /** Whether the last round ended in one more cut, though the earlier ones have left little to cut. */
    boolean doubtsItsCuts() {
        return doubtsItsCuts;
    }

    /** Whether a queue has lately come back, at a lower rate than before. */
    boolean hasRelapsed() {
        return relapses > 0;
    }

    /** The queue was this node's own. */
    void keepCuts() {
        uncutBytesPerNs = 0;
    }

    /** The delay had another cause, so nothing that it taught is true. */
    void undoCuts() {
        widen(uncutBytesPerNs);
        isQueued = false;
        lastQueueNs = 0;
        restUntilNs = Long.MIN_VALUE;
    }

    private void widen(double startBytesPerNs) {
        isNarrow = false;
        limitsLive = false;
        capacityBytesPerNs = 0;
        uncutBytesPerNs = 0;
        relapses = 0;
        bytesPerNs = Math.max(firstBytesPerNs, startBytesPerNs);
    }

    /**
     * Returns whether the queue that the rate has been cut for appeared at once, and has only shrunk since. A link that had become so narrow
     * would be overrun after the first cut too. So this one has stalled, which says nothing of its capacity.
     */
    private boolean followStall(long peersQueueNs, long nowNs) {
        long grownNs = peersQueueNs - lastPeersQueueNs;
        lastPeersQueueNs = peersQueueNs;
        looksLikeStall = isQueued
                ? looksLikeStall && (grownNs < -jitter.toleratedNs() / 2 || peersQueueNs <= jitter.toleratedNs())
                : grownNs > STALL_GROWTH * (nowNs - lastRoundNs);
        return isQueued && looksLikeStall;
    }

    private long longQueueNs() {
        return jitter.toleratedNs() + LONG_EXCESS_NS;
    }

    private void backOff(long queueNs, double carried, double urgent, boolean wasLimited, long nowNs) {
        relapses = nowNs - queuedNs > QUIET_NS ? 0 : relapses + (hasRegained && carried < capacityBytesPerNs ? 1 : 0);
        hasRegained = false;
        queuedNs = nowNs;
        // A cut takes a round to show, and a queue that is already draining needs no further one.
        hasJustCut = !isQueued || (!hasJustCut && queueNs > lastQueueNs - jitter.toleratedNs() / 2);
        if (hasJustCut) {
            uncutBytesPerNs = Math.max(uncutBytesPerNs, carried - urgent);
            doubtsItsCuts = wasLimited
                    && isNarrow
                    && bytesPerNs - urgent <= Math.max(MIN_BYTES_PER_NS, DOUBTED_SHARE * uncutBytesPerNs);
            double cut = queueNs > longQueueNs() ? SEVERE_CUT : MILD_CUT;
            bytesPerNs = Math.max(Math.max(MIN_BYTES_PER_NS, urgent / 2), carried * cut);
        }
        if (!isQueued) {
            // A queue that formed while nothing was waiting may be a host's stall, so it says nothing of the capacity.
            double found = wasLimited ? carried : 0;
            boolean isSame = found > capacityBytesPerNs / SAME_CAPACITY && found < capacityBytesPerNs * SAME_CAPACITY;
            // The token bucket of a shaper hides the first excess, so a probe overshoots and the plateau may need
            // correcting.
            if (!isSame || (nowNs < restUntilNs && ++corrections > MAX_CORRECTIONS)) {
                restNs = found > 0 ? MIN_REST_NS : 0;
                restUntilNs = nowNs + restNs;
                corrections = 0;
            } else if (nowNs >= restUntilNs) {
                restNs = Math.clamp(REST_FACTOR * restNs, MIN_REST_NS, MAX_REST_NS);
                restUntilNs = nowNs + restNs;
                corrections = 0;
            }
            capacityBytesPerNs = found;
        }
        isQueued = true;
        limitsLive |= queueNs > longQueueNs() && lastQueueNs > longQueueNs();
        isNarrow = true;
        narrowUntilNs = Math.max(nowNs, restUntilNs) + (capacityBytesPerNs > 0 ? REMEMBERED_NS : DOUBTFUL_NS);
    }

    private double plateau(double urgent) {
        return capacityBytesPerNs - HEADROOM * Math.max(0, capacityBytesPerNs - urgent);
    }

    private void grow(double sent, double urgent, boolean isWarned, long nowNs) {
        double plateau = plateau(urgent);
        hasRegained |= bytesPerNs >= plateau;
        if (bytesPerNs < plateau) {
            bytesPerNs = Math.min(plateau, bytesPerNs + Math.max(plateau - bytesPerNs, plateau / 16) / 4);
        } else if (nowNs >= restUntilNs && sent > bytesPerNs / 2) {
            double beyond = Math.max(0, 1 - capacityBytesPerNs / bytesPerNs);
            double growth = Math.clamp(beyond * beyond, restNs > MIN_REST_NS ? MIN_GROWTH : FIRST_GROWTH, MAX_GROWTH);
            bytesPerNs *= 1 + (isWarned ? MIN_GROWTH : isNarrow && capacityBytesPerNs == 0 ? MAX_GROWTH / 2 : growth);
        }
    }
}
