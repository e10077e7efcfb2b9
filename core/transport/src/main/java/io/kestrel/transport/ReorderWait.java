package io.kestrel.transport;

import java.util.concurrent.TimeUnit;

/**
 * How long a {@link ReceiveWindow} leaves a new gap to fill by itself, as RACK's reordering window (RFC 8985). A sender takes every
 * request for a loss, so asking for datagrams that are only late would make it cut its rate for nothing.
 *
 * <p>One missing byte is watched at a time. If it comes more often than it was asked for, it was never lost, and the wait grows.
 * The wait starts at zero and decays, so a path that keeps the order pays nothing.
 */
final class ReorderWait {
    private static final long MAX_NS = TimeUnit.MILLISECONDS.toNanos(25);
    /** Beyond this the wait at most doubles, as a pause of the receiver makes a datagram seem very late. */
    private static final long FIRST_STEP_NS = TimeUnit.MILLISECONDS.toNanos(4);

    private static final int MARGIN = 2;
    /** Longer than a round trip, so that every repair of the watched byte has come. */
    private static final long WATCH_NS = TimeUnit.MILLISECONDS.toNanos(500);

    private static final long DECAY_NS = TimeUnit.SECONDS.toNanos(8);
    private static final long NEVER = Long.MAX_VALUE;

    private long peakNs;
    private long zeroAtNs = Long.MIN_VALUE;

    private long position = -1;
    private long watchUntilNs = Long.MIN_VALUE;
    private long askedNs;
    private long firstCameNs;
    private int copiesOwed;

    long ns(long nowNs) {
        return nowNs < zeroAtNs ? peakNs * (zeroAtNs - nowNs) / DECAY_NS : 0;
    }

    /** The stream starts again, so bytes may come twice for another reason. */
    void onRestart() {
        watchUntilNs = Long.MIN_VALUE;
    }

    void onAsked(long from, long to, boolean isFirstAsk, long nowNs) {
        if (isFirstAsk && nowNs >= watchUntilNs) {
            position = from;
            watchUntilNs = nowNs + WATCH_NS;
            askedNs = nowNs;
            firstCameNs = NEVER;
            copiesOwed = 0;
        }
        copiesOwed += watches(from, to, nowNs) ? 1 : 0;
    }

    /** @param roundTripNs 0 if it is not known */
    void onArrival(long from, long to, long roundTripNs, long nowNs) {
        if (!watches(from, to, nowNs)) {
            return;
        }
        firstCameNs = Math.min(firstCameNs, nowNs);
        long lateNs = Math.max(0, firstCameNs - askedNs);
        if (LongPath.isLong(roundTripNs) && lateNs > roundTripNs / 2) {
            // This may be a repair, and those are sent twice on such a path.
            watchUntilNs = Long.MIN_VALUE;
        } else if (copiesOwed-- == 0) {
            long waitNs = ns(nowNs);
            peakNs = Math.min(MAX_NS, waitNs + Math.min(MARGIN * lateNs, Math.max(FIRST_STEP_NS, waitNs)));
            zeroAtNs = nowNs + DECAY_NS;
            watchUntilNs = Long.MIN_VALUE;
        }
    }

    private boolean watches(long from, long to, long nowNs) {
        return nowNs < watchUntilNs && from <= position && position < to;
    }
}
