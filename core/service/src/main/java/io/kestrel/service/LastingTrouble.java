package io.kestrel.service;

import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.NanoClock;

/** Calls for one alert each time that some trouble has lasted for longer than a fail-over or a restart takes. */
final class LastingTrouble {
    private static final long PATIENCE_NS = TimeUnit.SECONDS.toNanos(10);
    private static final long NEVER = Long.MAX_VALUE;

    /** A longer gap between two checks is the copy's own pause, as in a slow handler, in which it could not notice that the trouble had passed. */
    private static final long MAX_GAP_NS = TimeUnit.SECONDS.toNanos(1);

    private final NanoClock clock;
    private long seenNs = NEVER;
    private long lastedNs;

    LastingTrouble(NanoClock clock) {
        this.clock = clock;
    }

    boolean needsAlert(boolean isPresent) {
        if (!isPresent) {
            seenNs = NEVER;
            lastedNs = 0;
            return false;
        }
        boolean hasAlerted = lastedNs >= PATIENCE_NS;
        long nowNs = clock.nanoTime();
        lastedNs += seenNs == NEVER ? 0 : Math.min(nowNs - seenNs, MAX_GAP_NS);
        seenNs = nowNs;
        return !hasAlerted && lastedNs >= PATIENCE_NS;
    }
}
