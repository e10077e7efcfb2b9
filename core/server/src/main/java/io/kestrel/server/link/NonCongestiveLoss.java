package io.kestrel.server.link;

import java.util.concurrent.TimeUnit;

/**
 * The share of datagrams that is lost however few are sent. A link that drops under two thirds of them for want of room drops none at
 * a third of that rate. So loss that is still there by then is not this node's doing, and is tolerated for a while.
 */
final class NonCongestiveLoss {
    /** Short of the two thirds that the argument allows, as a crowd's late repairs look like heavy loss. */
    private static final double MAX_SHARE = 0.5;

    /** Heavy loss ends a span after a few dozen datagrams, so chance takes its share far from the path's. */
    private static final int DEVIATIONS = 4;

    private static final double DATAGRAM_BYTES = 1500;
    private static final int MEAN_BYTES = 256 << 10;
    /** Loss that has fallen below this part of its peak has yielded to the cuts. */
    private static final double YIELDED = 3.0 / 4;

    private static final int CUT_FACTOR = 3;
    private static final double MARGIN = 1.5;
    /** What was lost before a cut is still being repaired for a while after it. */
    private static final long REPAIRED_NS = TimeUnit.MILLISECONDS.toNanos(300);

    /** So many spans must lose at the lower rate, as one may only be a probe that has overshot. */
    private static final int SPANS = 5;

    /** After a far greater loss, a crowd's repairs go on for seconds. */
    private static final long OVERRUN_NS = TimeUnit.SECONDS.toNanos(5);

    private static final long QUIET_NS = TimeUnit.SECONDS.toNanos(2);
    private static final long LIFETIME_NS = TimeUnit.SECONDS.toNanos(30);

    private boolean isOverrun;
    /** A moving average by bytes, and its peak in the present run of losses. */
    private double meanShare;

    private double peakShare;
    private double share;
    private long toleratedUntilNs = Long.MIN_VALUE;

    /** The highest rate in the present run of losses, or 0 if there is none. */
    private double topBytesPerNs;

    private long overrunUntilNs = Long.MIN_VALUE;
    private int spans;
    private long runStartNs;
    private long lastNs;

    double toleratedShare(long nowNs) {
        return nowNs < toleratedUntilNs ? MARGIN * share : 0;
    }

    void onSpan(long lostBytes, long sentBytes) {
        double deviationBytes = Math.sqrt(MAX_SHARE * (1 - MAX_SHARE) * sentBytes * DATAGRAM_BYTES);
        isOverrun = lostBytes > MAX_SHARE * sentBytes + DEVIATIONS * deviationBytes;
        meanShare = (meanShare * MEAN_BYTES + Math.min(lostBytes, sentBytes)) / (MEAN_BYTES + sentBytes);
    }

    /** A span has passed with next to no loss, so the cuts do help. */
    void onClearSpan() {
        topBytesPerNs = 0;
    }

    /** The last span lost too much at that rate. Returns true if this shows that the cuts have been of no use. */
    boolean onLoss(double bytesPerNs, long nowNs) {
        if (topBytesPerNs == 0 || nowNs - lastNs > QUIET_NS) {
            topBytesPerNs = 0;
            runStartNs = nowNs;
            spans = 0;
            peakShare = 0;
        }
        lastNs = nowNs;
        overrunUntilNs = isOverrun ? nowNs + OVERRUN_NS : overrunUntilNs;
        peakShare = Math.max(peakShare, meanShare);
        boolean mayBeForeign = nowNs >= overrunUntilNs && meanShare >= YIELDED * peakShare;
        topBytesPerNs = mayBeForeign ? Math.max(topBytesPerNs, bytesPerNs) : 0;
        if (CUT_FACTOR * bytesPerNs > topBytesPerNs || nowNs - runStartNs < REPAIRED_NS || ++spans < SPANS) {
            return false;
        }
        share = meanShare;
        toleratedUntilNs = nowNs + LIFETIME_NS;
        topBytesPerNs = 0;
        return true;
    }
}
