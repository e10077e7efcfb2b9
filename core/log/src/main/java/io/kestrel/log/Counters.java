package io.kestrel.log;

import io.kestrel.log.trace.Traces;
import java.util.concurrent.atomic.AtomicLongArray;

/** One value for each {@link Counter}, on its own cache line, for any thread. */
public final class Counters {
    private static final int SPACING = 16;

    private final AtomicLongArray values = new AtomicLongArray(Counter.values().length * SPACING);

    private final Traces traces = new Traces();

    /** The times of sampled messages, which go wherever the counters go. */
    public Traces traces() {
        return traces;
    }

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
