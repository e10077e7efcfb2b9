package io.kestrel.log;

import java.util.concurrent.atomic.AtomicLongArray;

/** One value for each {@link Counter}, on its own cache line, for any thread. */
public final class Counters {
    private static final int SPACING = 16;

    private final AtomicLongArray values = new AtomicLongArray(Counter.values().length * SPACING);

    public void increment(Counter counter) {
        add(counter, 1);
    }

    public void add(Counter counter, long amount) {
        values.getAndAdd(counter.ordinal() * SPACING, amount);
    }

    public void set(Counter counter, long value) {
        values.setRelease(counter.ordinal() * SPACING, value);
    }

    public long get(Counter counter) {
        return values.get(counter.ordinal() * SPACING);
    }
}
