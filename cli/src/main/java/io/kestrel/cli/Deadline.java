package io.kestrel.cli;

import java.time.Duration;

/** A limit on a wait, which starts when this is made. */
final class Deadline {
    private final long startNs = System.nanoTime();
    private final long limitNs;

    Deadline(Duration limit) {
        this.limitNs = limit.toNanos();
    }

    boolean hasPassed() {
        return System.nanoTime() - startNs >= limitNs;
    }
}
