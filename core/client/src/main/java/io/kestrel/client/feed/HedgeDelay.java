package io.kestrel.client.feed;

import java.util.concurrent.TimeUnit;

/**
 * How long a reader waits for an overdue node before it also tries the other sources. The delay doubles each time that it runs out, and
 * halves again over time. A dead node thus costs its readers milliseconds, while a node that often stalls sends no crowd to the others.
 * See journal/leaving-a-dead-source.md.
 */
final class HedgeDelay {
    static final long SHORTEST_NS = TimeUnit.MILLISECONDS.toNanos(3);

    /** The longest delay is about the time after which a silent source is given up anyway. */
    private static final int MAX_DOUBLINGS = 5;

    private static final long HALVING_NS = TimeUnit.SECONDS.toNanos(10);

    private int doublings;
    private long ranOutNs;

    long atNs(long nowNs) {
        return SHORTEST_NS << doublingsAt(nowNs);
    }

    void onRanOut(long nowNs) {
        doublings = Math.min(MAX_DOUBLINGS, doublingsAt(nowNs) + 1);
        ranOutNs = nowNs;
    }

    private int doublingsAt(long nowNs) {
        return doublings == 0 ? 0 : (int) Math.max(0, doublings - (nowNs - ranOutNs) / HALVING_NS);
    }
}
