package io.kestrel.server.link;

import java.util.concurrent.TimeUnit;

/**
 * The part of a delay that is not this node's doing, such as a network's jitter or a queue on another host. It is found by
 * trial, as in BBR's ProbeRTT: what can wait is paused, and a queue of the node's own then gets shorter. Delay that does not is
 * ignored for a while.
 */
final class NonCongestiveDelay {
    enum Verdict {
        PENDING,
        OWN,
        FOREIGN
    }

    private static final long MIN_SPAN_NS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long MAX_SPAN_NS = TimeUnit.MILLISECONDS.toNanos(500);
    /** Jitter may be absent from one sample by chance, and heartbeats can be 50 ms apart. */
    private static final long CLEAR_NS = TimeUnit.MILLISECONDS.toNanos(70);
    /** Delay that has been coming and going is waited for. */
    private static final long CLEAR_AFTER_RELAPSE_NS = TimeUnit.MILLISECONDS.toNanos(350);
    /** A trial sees few samples, and so misses the longest. A steady delay gets no margin, as that would only hide the node's own queue. */
    private static final int MARGIN = 2;
    /** While it is ignored, so is a queue of the node's own that is no longer, so it must be shown again. */
    private static final long LIFETIME_NS = TimeUnit.SECONDS.toNanos(30);

    private static final long NOTICE_NS = TimeUnit.MILLISECONDS.toNanos(300);

    private long ignoredNs;
    private long ignoredUntilNs = Long.MIN_VALUE;

    private long clearNs;
    private long spanNs;
    private long spanEndNs;
    private long firstPeakNs;
    private long peakNs;
    private long earlierPeakNs;
    /** The least delay since the first span. A round that shows none may have had no sample, and does not count. */
    private long troughNs;

    /** The least delay of the whole trial, which is the part that does not vary. */
    private long steadyNs;

    private long delayedNs;

    /** What is left of that delay. */
    long ownNs(long delayNs, long nowNs) {
        return nowNs < ignoredUntilNs ? Math.max(0, delayNs - ignoredNs) : delayNs;
    }

    /** Replication may be filling the link, which a leader notices only after a moment. No pause of the rest would shorten that queue. */
    void forgetIfJustFound(long nowNs) {
        if (ignoredUntilNs > nowNs + LIFETIME_NS - NOTICE_NS) {
            ignoredUntilNs = Long.MIN_VALUE;
        }
    }

    /** A sample is as old as its delay, so the first span must be longer than that to see the queue at its longest. */
    void beginTrial(long delayNs, boolean hasRelapsed, long nowNs) {
        clearNs = hasRelapsed ? CLEAR_AFTER_RELAPSE_NS : CLEAR_NS;
        spanNs = Math.clamp(2 * delayNs, MIN_SPAN_NS, MAX_SPAN_NS);
        spanEndNs = nowNs + spanNs;
        steadyNs = delayNs;
        firstPeakNs = delayNs;
        peakNs = delayNs;
        earlierPeakNs = Long.MAX_VALUE;
        troughNs = Long.MAX_VALUE;
        delayedNs = nowNs;
    }

    /** The delay is foreign if it gets about as long in one span as it was in the span before, or comes back after it has fallen. */
    Verdict onTrialRound(long delayNs, long toleratedNs, long nowNs) {
        if (nowNs >= spanEndNs) {
            spanEndNs = nowNs + spanNs;
            earlierPeakNs = peakNs;
            peakNs = 0;
        }
        steadyNs = Math.min(steadyNs, delayNs);
        peakNs = Math.max(peakNs, delayNs);
        firstPeakNs = earlierPeakNs == Long.MAX_VALUE ? peakNs : firstPeakNs;
        troughNs = delayNs > 0 && earlierPeakNs != Long.MAX_VALUE ? Math.min(troughNs, delayNs) : troughNs;
        if (ownNs(delayNs, nowNs) <= toleratedNs) {
            return nowNs - delayedNs >= clearNs ? Verdict.OWN : Verdict.PENDING;
        }
        delayedNs = nowNs;
        boolean isBack = (delayNs - toleratedNs) / 2 > troughNs && MARGIN * delayNs >= firstPeakNs;
        if (isBack || delayNs >= earlierPeakNs - toleratedNs) {
            ignoredNs = steadyNs + MARGIN * (delayNs - steadyNs);
            ignoredUntilNs = nowNs + LIFETIME_NS;
            return Verdict.FOREIGN;
        }
        return Verdict.PENDING;
    }
}
