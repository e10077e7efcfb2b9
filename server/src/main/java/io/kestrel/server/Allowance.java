package io.kestrel.server;

import java.util.concurrent.TimeUnit;

/**
 * How fast a node sends to all its subscribers that trail, together. It takes only what the node's link has to spare:
 * the rate falls as soon as a queue forms there, which is long before the flows that publishers wait for would yield.
 *
 * <p>It is a rate and not a window, so a reader that stalls or dies holds none of it. And it goes by the quickest answer
 * of each round: a queue on this node's link delays every reader, while a slow reader delays only itself.
 *
 * <p>Live readers and uploads make a queue too, and do not yield to it. So up to their {@link Share}, a few that are nearly live
 * may add as much to the queue as one live reader can.
 *
 * <p>All of a node's feeds share one.
 */
final class Allowance {
    private static final double MIN_BYTES_PER_NS = (512 << 10) / 1e9;
    private static final double FIRST_BYTES_PER_NS = (8 << 20) / 1e9;
    private static final int MIN_TURN_BYTES = 8 << 10;
    private static final long BURST_NS = TimeUnit.MILLISECONDS.toNanos(1);
    private static final long ROUND_NS = TimeUnit.MILLISECONDS.toNanos(10);
    /** More than a reader takes to answer. */
    private static final long TOLERATED_QUEUE_NS = TimeUnit.MILLISECONDS.toNanos(2);

    /** A delay in which so little is sent has another cause, such as a reader's scheduler, and no cut would help. */
    private static final int TOLERATED_QUEUE_BYTES = 64 << 10;

    /** One subscriber's window. */
    private static final int SHARE_QUEUE_BYTES = 1 << 20;

    /** More could not catch up on the share, so it would cost the publishers and help nobody. */
    private static final int FEW_STRAGGLERS = 4;

    /** The share keeps readers live. One that is further behind than it sends in this time must not cost the publishers. */
    private static final long NEARLY_LIVE_NS = TimeUnit.SECONDS.toNanos(1);

    private static final long IDLE_NS = TimeUnit.SECONDS.toNanos(1);
    private static final int ANSWERS_FOR_A_CUT = 4;

    /** The shortest round trip is forgotten after one or two of these, as those that are left may be further away. */
    private static final long ERA_NS = TimeUnit.SECONDS.toNanos(2);

    /** Loss is judged over this much, so that a few unlucky datagrams do not count as a full queue. */
    private static final int LOSS_SPAN_BYTES = 256 << 10;

    /** For so long, a reader that loses nothing shows that the node's own link is sound. */
    private static final long PROOF_NS = TimeUnit.SECONDS.toNanos(1);

    private static final double MIN_GROWTH = 1.0 / 64;
    private static final double MAX_GROWTH = 1.0 / 4;
    private static final double MILD_CUT = 0.8;
    private static final double SEVERE_CUT = 0.5;
    private static final long NONE = Long.MAX_VALUE;

    private double bytesPerNs = FIRST_BYTES_PER_NS;
    private double shareBytesPerNs;
    private long crowdUntilNs = Long.MIN_VALUE;
    private long nearUntilNs = Long.MIN_VALUE;
    private long farUntilNs = Long.MIN_VALUE;
    private long stillUntilNs = Long.MIN_VALUE;
    private double refusedBytesPerNs;
    private boolean hasGrown;
    private long cutNs = Long.MIN_VALUE;
    private long dueNs;

    private long roundStartNs;
    private long roundBytes;
    private int roundAnswers;
    private long roundLeastNs = NONE;
    private long roundFarQueueNs = NONE;
    private long lastQueueNs;
    private long eraEndNs;
    private long eraLeastNs = NONE;
    private long earlierLeastNs = NONE;
    private long soundUntilNs = Long.MIN_VALUE;
    private long spanBytes;
    private long spanLostBytes;

    Allowance(long nowNs) {
        this.dueNs = nowNs;
        this.roundStartNs = nowNs;
        this.eraEndNs = nowNs + ERA_NS;
    }

    /**
     * Each feed calls this in turn, for its own readers. An idle allowance starts afresh.
     *
     * @param leastBehindBytes how far behind the foremost straggler is
     */
    synchronized void setShare(double newBytesPerNs, int stragglers, long leastBehindBytes, long nowNs) {
        crowdUntilNs = stragglers > FEW_STRAGGLERS ? nowNs + IDLE_NS : crowdUntilNs;
        if (stragglers > 0 && leastBehindBytes < newBytesPerNs * NEARLY_LIVE_NS) {
            nearUntilNs = nowNs + IDLE_NS;
        } else if (stragglers > 0) {
            farUntilNs = nowNs + IDLE_NS;
        }
        boolean allAreFar = nowNs < farUntilNs && nowNs >= nearUntilNs;
        shareBytesPerNs = nowNs < crowdUntilNs || allAreFar ? 0 : newBytesPerNs;
        if (nowNs - dueNs >= IDLE_NS) {
            bytesPerNs = Math.max(FIRST_BYTES_PER_NS, shareBytesPerNs);
        }
    }

    /** Until then there are no publishers to yield to, so a delay that others make need not hold anyone back. */
    synchronized void onStill(long untilNs) {
        stillUntilNs = untilNs;
    }

    /** How much the next reader may be sent, which is nothing until the last turn has been paid for. */
    synchronized int turnBytes(long nowNs) {
        return nowNs < dueNs ? 0 : Math.max(MIN_TURN_BYTES, (int) (bytesPerNs * BURST_NS / 2));
    }

    synchronized void onSent(int bytes, long nowNs) {
        dueNs = Math.max(dueNs, nowNs - BURST_NS) + (long) (bytes / bytesPerNs);
        roundBytes += bytes;
        spanBytes += bytes;
        if (spanBytes >= LOSS_SPAN_BYTES) {
            spanBytes = 0;
            spanLostBytes = 0;
        }
    }

    /** Some reader has gone a good while without loss. */
    synchronized void onLossless(long nowNs) {
        soundUntilNs = nowNs + PROOF_NS;
    }

    /** Whether a reader that keeps losing must have a bad link of its own, for which the others should not pay. */
    synchronized boolean isSound(long nowNs) {
        return nowNs < soundUntilNs;
    }

    /** A link with a short queue drops datagrams before it delays them. One excess is answered by one cut. */
    synchronized void onLost(int bytes, long sentNs, long nowNs) {
        spanLostBytes += sentNs > cutNs ? bytes : 0;
        if (spanLostBytes > LOSS_SPAN_BYTES / 16) {
            cut(SEVERE_CUT, nowNs);
        }
    }

    /**
     * A reader has what was sent then. Only what went late in a round shows what that round's rate does.
     *
     * @param distanceNs the shortest round trip of a reader that is known to be far away, or else 0
     */
    synchronized void onAnswer(long sentNs, long distanceNs, long nowNs) {
        if (sentNs < roundStartNs + ROUND_NS / 2) {
            return;
        }
        roundLeastNs = Math.min(roundLeastNs, nowNs - sentNs);
        if (distanceNs > 0) {
            roundFarQueueNs = Math.min(roundFarQueueNs, nowNs - sentNs - distanceNs);
        }
        roundAnswers++;
        if (nowNs - roundStartNs >= ROUND_NS) {
            judgeRound(Math.min(roundLeastNs - shortestRoundTripNs(nowNs), roundFarQueueNs), nowNs);
        }
    }

    private void judgeRound(long queueNs, long nowNs) {
        boolean isWithinShare = bytesPerNs < shareBytesPerNs;
        int toleratedBytes = isWithinShare || nowNs < stillUntilNs ? SHARE_QUEUE_BYTES : TOLERATED_QUEUE_BYTES;
        double toleratedNs = Math.max((double) TOLERATED_QUEUE_NS, toleratedBytes / bytesPerNs);
        if (queueNs <= toleratedNs) {
            if (roundBytes > bytesPerNs * (nowNs - roundStartNs) / 2) {
                grow(1 - queueNs / toleratedNs);
            }
        } else if (roundAnswers < ANSWERS_FOR_A_CUT) {
            return;
        } else if (queueNs > lastQueueNs - toleratedNs / 4) {
            // A queue that is already draining needs no further cut.
            double least = isWithinShare ? 0 : MILD_CUT * shareBytesPerNs / bytesPerNs;
            cut(Math.max(least, queueNs > 4 * toleratedNs ? SEVERE_CUT : MILD_CUT), nowNs);
        }
        lastQueueNs = queueNs;
        startRound(nowNs);
    }

    /** Warily near the rate that the link last refused, or once a queue begins to show. */
    private void grow(double headroom) {
        double distance = Math.abs(bytesPerNs - refusedBytesPerNs) / Math.max(bytesPerNs, refusedBytesPerNs);
        bytesPerNs += bytesPerNs * Math.max(MIN_GROWTH, MAX_GROWTH * distance * headroom * headroom);
        hasGrown = true;
    }

    private void cut(double factor, long nowNs) {
        refusedBytesPerNs = hasGrown ? bytesPerNs : refusedBytesPerNs;
        hasGrown = false;
        bytesPerNs = Math.max(MIN_BYTES_PER_NS, bytesPerNs * factor);
        cutNs = nowNs;
        spanLostBytes = 0;
        startRound(nowNs);
    }

    private long shortestRoundTripNs(long nowNs) {
        if (nowNs >= eraEndNs) {
            eraEndNs = nowNs + ERA_NS;
            earlierLeastNs = eraLeastNs;
            eraLeastNs = NONE;
        }
        eraLeastNs = Math.min(eraLeastNs, roundLeastNs);
        return Math.min(eraLeastNs, earlierLeastNs);
    }

    private void startRound(long nowNs) {
        roundStartNs = nowNs;
        roundBytes = 0;
        roundAnswers = 0;
        roundLeastNs = NONE;
        roundFarQueueNs = NONE;
    }
}
