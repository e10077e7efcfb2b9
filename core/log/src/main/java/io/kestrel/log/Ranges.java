package io.kestrel.log;

import java.util.Arrays;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** An immutable set of numbers from 0 up, such as topics or client IDs, kept as a few ranges. */
public final class Ranges {
    public static final Ranges NONE = new Ranges(new long[0]);

    /** The first and last number of each range. The ranges are in order, and no two touch. */
    private final long[] bounds;

    private Ranges(long[] bounds) {
        this.bounds = bounds;
    }

    /** Adds the numbers from {@code first} to {@code last}, inclusive. */
    public Ranges with(long first, long last) {
        if (first < 0 || last < first) {
            throw new IllegalArgumentException(first + " to " + last + " is no range of numbers from 0 up.");
        }
        LongStream.Builder merged = LongStream.builder();
        int range = 0;
        for (; range < count() && last(range) < first - 1; range++) {
            merged.add(first(range)).add(last(range));
        }
        long low = first;
        long high = last;
        for (; range < count() && first(range) - 1 <= last; range++) {
            low = Math.min(low, first(range));
            high = Math.max(high, last(range));
        }
        merged.add(low).add(high);
        Arrays.stream(bounds, 2 * range, bounds.length).forEach(merged);
        return new Ranges(merged.build().toArray());
    }

    /** How many ranges there are. */
    public int count() {
        return bounds.length / 2;
    }

    public long first(int range) {
        return bounds[2 * range];
    }

    public long last(int range) {
        return bounds[2 * range + 1];
    }

    public boolean contains(long number) {
        return containsRange(number, number);
    }

    public boolean containsAll(Ranges other) {
        return IntStream.range(0, other.count())
                .allMatch(range -> containsRange(other.first(range), other.last(range)));
    }

    private boolean containsRange(long first, long last) {
        for (int i = 0; i < bounds.length && bounds[i] <= first; i += 2) {
            if (last <= bounds[i + 1]) {
                return true;
            }
        }
        return false;
    }

    /** As in {@code 3,10-19}. */
    @Override
    public String toString() {
        return IntStream.range(0, count())
                .mapToObj(range -> first(range) + (first(range) == last(range) ? "" : "-" + last(range)))
                .collect(Collectors.joining(","));
    }
}
