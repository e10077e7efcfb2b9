package io.kestrel.service;

import io.kestrel.client.KestrelException;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.agrona.concurrent.NanoClock;

/** Stops a copy whose key has been retired. The nodes then share no secret with it, and cannot prove their word, so that must last. */
final class KeyWatch {
    /** The check allocates, and so is kept off a message's path. */
    private static final long GAP_NS = TimeUnit.SECONDS.toNanos(1);

    private final NanoClock clock;
    private final int client;
    private final BooleanSupplier isRejected;
    private final LastingTrouble rejection;
    private long dueNs = Long.MIN_VALUE;

    KeyWatch(NanoClock clock, int client, BooleanSupplier isRejected) {
        this.clock = clock;
        this.client = client;
        this.isRejected = isRejected;
        this.rejection = new LastingTrouble(clock);
    }

    void poll() {
        long nowNs = clock.nanoTime();
        if (nowNs >= dueNs) {
            dueNs = nowNs + GAP_NS;
            if (rejection.needsAlert(isRejected.getAsBoolean())) {
                throw new KestrelException(
                        "Service " + client
                                + " has stopped, as the nodes do not accept its key; if theirs has been changed, start it with a new one from `kestrel key add`.");
            }
        }
    }
}
