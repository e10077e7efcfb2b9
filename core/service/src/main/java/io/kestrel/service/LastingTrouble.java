package io.kestrel.service;

import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.NanoClock;

/** Calls for one alert each time that some trouble has lasted for longer than a fail-over or a restart takes. */
final class LastingTrouble {
    private static final long PATIENCE_NS = TimeUnit.SECONDS.toNanos(10);
    private static final long NEVER = Long.MAX_VALUE;

    private final NanoClock clock;
    private long dueNs = NEVER;
    private boolean hasAlerted;

    LastingTrouble(NanoClock clock) {
        this.clock = clock;
    }

    boolean needsAlert(boolean isPresent) {
        if (!isPresent) {
            dueNs = NEVER;
            hasAlerted = false;
        } else if (dueNs == NEVER) {
            dueNs = clock.nanoTime() + PATIENCE_NS;
        } else if (!hasAlerted && clock.nanoTime() >= dueNs) {
            hasAlerted = true;
            return true;
        }
        return false;
    }
}
