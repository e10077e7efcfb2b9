package io.kestrel.archive;

import java.util.Iterator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;

/** A set of strides, kept as runs of neighbours, so that a hole of any length takes one entry. For any thread. */
public final class StrideSet implements Iterable<Long> {
    /** The strides from {@code start} up to {@code end}. */
    public record Run(long start, long end) {}

    private final int strideBytes;
    /** Each run's end, by its start. No two runs touch. */
    private final NavigableMap<Long, Long> runs = new TreeMap<>();

    StrideSet(int strideBytes) {
        this.strideBytes = strideBytes;
    }

    public synchronized boolean isEmpty() {
        return runs.isEmpty();
    }

    public boolean contains(long stride) {
        return hasAnyIn(stride, stride + 1);
    }

    public boolean hasAnyIn(long start, long end) {
        Long first = ceiling(start);
        return first != null && first < end;
    }

    /** The first that starts at or after that position, or null. */
    public synchronized Long ceiling(long position) {
        long stride = Math.ceilDiv(position, strideBytes) * strideBytes;
        return runAt(stride) != null ? Long.valueOf(stride) : runs.higherKey(stride);
    }

    /** Null if that stride is not in the set. */
    public synchronized Run runOf(long stride) {
        Map.Entry<Long, Long> run = runAt(stride);
        return run == null ? null : new Run(run.getKey(), run.getValue());
    }

    /** The first run that starts after that position, or else the first of all; null if there is none. */
    public synchronized Run runAfter(long position) {
        Map.Entry<Long, Long> run = runs.higherEntry(position);
        run = run != null ? run : runs.firstEntry();
        return run == null ? null : new Run(run.getKey(), run.getValue());
    }

    public synchronized void remove(long stride) {
        Map.Entry<Long, Long> run = runAt(stride);
        if (run != null) {
            runs.remove(run.getKey());
            keep(run.getKey(), stride);
            keep(stride + strideBytes, run.getValue());
        }
    }

    public synchronized void removeBefore(long stride) {
        Map.Entry<Long, Long> run = runAt(stride);
        runs.headMap(stride).clear();
        if (run != null) {
            keep(stride, run.getValue());
        }
    }

    @Override
    public Iterator<Long> iterator() {
        return Stream.iterate(ceiling(0), Objects::nonNull, stride -> ceiling(stride + 1))
                .iterator();
    }

    /** Returns whether it is new. */
    synchronized boolean add(long stride) {
        if (runAt(stride) != null) {
            return false;
        }
        Map.Entry<Long, Long> before = runAt(stride - strideBytes);
        Long end = runs.remove(stride + strideBytes);
        keep(before == null ? stride : before.getKey(), end == null ? stride + strideBytes : end);
        return true;
    }

    synchronized void clear() {
        runs.clear();
    }

    private Map.Entry<Long, Long> runAt(long stride) {
        Map.Entry<Long, Long> run = runs.floorEntry(stride);
        return run != null && stride < run.getValue() ? run : null;
    }

    private void keep(long start, long end) {
        if (start < end) {
            runs.put(start, end);
        }
    }
}
