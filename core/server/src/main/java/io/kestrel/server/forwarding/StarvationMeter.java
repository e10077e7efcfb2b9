package io.kestrel.server.forwarding;

import java.util.concurrent.TimeUnit;

/**
 * Notices a relay that runs often enough to keep its heartbeat going, but too seldom to carry its gateways' traffic. It is a leaky bucket of the
 * time for which the thread was kept off its core while gateways waited for it. A full link or a slow leader adds nothing, as the relay then keeps running.
 */
final class StarvationMeter {
    /** Longer than the relay ever naps of its own accord. */
    private static final long MIN_ABSENCE_NS = TimeUnit.MILLISECONDS.toNanos(4);
    /** A tenth of a message's default timeout. */
    private static final long MAX_LOST_NS = TimeUnit.MILLISECONDS.toNanos(500);
    /** The bucket fills only if the thread is absent over this many times as long as it runs. */
    private static final int LEAK_FACTOR = 3;

    private boolean hadBacklog;
    private long sweptNs;
    private long lostNs;

    boolean isStarved() {
        return lostNs > MAX_LOST_NS;
    }

    /** While there is a backlog, the relay sweeps in every cycle. */
    void onSweep(boolean hasBacklog, long nowNs) {
        long gapNs = nowNs - sweptNs;
        long changeNs = gapNs >= MIN_ABSENCE_NS ? gapNs : -LEAK_FACTOR * gapNs;
        lostNs = hadBacklog && hasBacklog ? Math.max(0, lostNs + changeNs) : 0;
        hadBacklog = hasBacklog;
        sweptNs = nowNs;
    }
}
