package io.kestrel.archive.cold;

import java.util.concurrent.TimeUnit;

/**
 * Spreads out the starts of slow uploads. Those that start together share the store's bandwidth and end together, so
 * publishers that wait for room would get none for long, and then much at once. Every stream is still used, as the limit
 * may as well be each connection's.
 */
final class Stagger {
    private static final long SLOW_NS = TimeUnit.SECONDS.toNanos(1);
    private static final long JITTER_NS = TimeUnit.MILLISECONDS.toNanos(100);

    private final int streams;

    private long tookNs;
    private long newestBeganNs;

    Stagger(int streams) {
        this.streams = streams;
    }

    void onBegin(long nowNs) {
        newestBeganNs = nowNs;
    }

    void onUploaded(long durationNs) {
        tookNs = durationNs;
    }

    boolean isSlow() {
        return tookNs >= SLOW_NS;
    }

    /** Whether one may start beside those under way. If the newest is overdue, the store may have just slowed. */
    boolean allows(long nowNs) {
        long ageNs = nowNs - newestBeganNs;
        return isSlow() ? ageNs >= tookNs / (streams + 1) : ageNs <= 2 * tookNs + JITTER_NS || ageNs >= SLOW_NS;
    }
}
