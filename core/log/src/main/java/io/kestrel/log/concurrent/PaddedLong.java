package io.kestrel.log.concurrent;

import java.util.concurrent.atomic.AtomicLongFieldUpdater;

/**
 * An atomic number on cache lines of its own, for a value that changes for every batch. A plain {@code AtomicLong} shares its line with
 * its neighbours in the heap, so each write would cost their readers a cache miss. Processors fetch lines in pairs, hence 120 bytes on each side.
 */
public final class PaddedLong {
    private static final AtomicLongFieldUpdater<PaddedLong> VALUE =
            AtomicLongFieldUpdater.newUpdater(PaddedLong.class, "value");

    @SuppressWarnings({"unused", "MultiVariableDeclaration"})
    private long a0, a1, a2, a3, a4, a5, a6, a7, a8, a9, a10, a11, a12;

    private volatile long value;

    @SuppressWarnings({"unused", "MultiVariableDeclaration"})
    private long b0, b1, b2, b3, b4, b5, b6, b7, b8, b9, b10, b11, b12, b13, b14;

    public PaddedLong(long value) {
        this.value = value;
    }

    public long get() {
        return value;
    }

    public void set(long newValue) {
        value = newValue;
    }

    public void setRelease(long newValue) {
        VALUE.lazySet(this, newValue);
    }

    public long getAndSet(long newValue) {
        return VALUE.getAndSet(this, newValue);
    }

    public boolean compareAndSet(long expected, long newValue) {
        return VALUE.compareAndSet(this, expected, newValue);
    }
}
