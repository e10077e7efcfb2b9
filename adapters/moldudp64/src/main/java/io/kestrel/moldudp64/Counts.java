package io.kestrel.moldudp64;

import java.util.concurrent.atomic.AtomicLongArray;

/** The line's thread writes these, and any thread reads them. */
final class Counts {
    private final AtomicLongArray values = new AtomicLongArray(MoldCounter.values().length);

    void add(MoldCounter counter, long amount) {
        values.setRelease(counter.ordinal(), values.getPlain(counter.ordinal()) + amount);
    }

    long get(MoldCounter counter) {
        return values.get(counter.ordinal());
    }
}
