package io.kestrel.bench;

import java.time.Duration;

/** Time since the measured part began. Until {@link #start} it is so far before the warm-up that nothing is due. */
final class RunClock {
    private volatile long originNs = System.nanoTime() + Long.MAX_VALUE / 4;

    void start(long warmupNs) {
        originNs = System.nanoTime() + warmupNs;
    }

    long nowNs() {
        return of(System.nanoTime());
    }

    long of(long systemNs) {
        return systemNs - originNs;
    }

    void sleepUntil(long atNs) throws InterruptedException {
        for (long leftNs = atNs - nowNs(); leftNs > 0; leftNs = atNs - nowNs()) {
            Thread.sleep(Duration.ofNanos(leftNs));
        }
    }
}
