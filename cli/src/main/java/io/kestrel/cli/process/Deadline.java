package io.kestrel.cli.process;

import java.time.Duration;

/** A limit on a wait, which starts when this is made. */
public final class Deadline {
    private final long startNs = System.nanoTime();
    private final long limitNs;

    public Deadline(Duration limit) {
        this.limitNs = limit.toNanos();
    }

    public boolean hasPassed() {
        return System.nanoTime() - startNs >= limitNs;
    }
}
