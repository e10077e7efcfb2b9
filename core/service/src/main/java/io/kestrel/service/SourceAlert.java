package io.kestrel.service;

import io.kestrel.client.Subscriber;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.agrona.concurrent.NanoClock;

/** Alerts once each time that a copy has had no current source for longer than a fail-over or a restart takes. */
final class SourceAlert {
    private static final long PATIENCE_NS = TimeUnit.SECONDS.toNanos(10);
    private static final long NEVER = Long.MAX_VALUE;

    private final NanoClock clock;
    private final Consumer<String> alerts;
    private long dueNs = NEVER;
    private boolean hasAlerted;

    SourceAlert(NanoClock clock, Consumer<String> alerts) {
        this.clock = clock;
        this.alerts = alerts;
    }

    void check(Subscriber subscriber) {
        if (!subscriber.lacksSource()) {
            dueNs = NEVER;
            hasAlerted = false;
        } else if (dueNs == NEVER) {
            dueNs = clock.nanoTime() + PATIENCE_NS;
        } else if (!hasAlerted && clock.nanoTime() >= dueNs) {
            hasAlerted = true;
            alerts.accept(subscriber.whyNoSource());
        }
    }
}
