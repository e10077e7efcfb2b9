package io.kestrel.log;

import java.util.Arrays;
import java.util.Collection;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** An immutable set of numbers from 0 up, such as topics or client IDs, kept as sorted ranges. */
public final class Ranges {
    public static final Ranges NONE = new Ranges(new long[0]);

    /** How many bits a number's {@link #hash} has. */
    static final int HASH_BITS = 12;

    private static final int SIEVE_BITS = 1 << HASH_BITS;
    private static final long GOLDEN_RATIO = 0x9E37_79B9_7F4A_7C15L;

    /** The first and last number of each range. The ranges are in order, and no two touch. */
    private final long[] bounds;

    /** A Bloom filter with one hash. It spares the search for most numbers that a small set lacks, and passes all for a large set. */
    private final long[] sieve = new long[SIEVE_BITS / Long.SIZE];

    private Ranges(long[] bounds) {
        this.bounds = bounds;
        long room = SIEVE_BITS;
        for (int range = 0; range < count() && room > 0; range++) {
            for (long step = last(range) - first(range); step >= 0 && room > 0; step--, room--) {
                int hash = hash(first(range) + step);
                sieve[hash / Long.SIZE] |= 1L << hash;
            }
        }
        if (room == 0) {
            Arrays.fill(sieve, -1);
        }
    }

    /** Takes the first and last number of each range in turn. The ranges may overlap, and come in any order. */
    public static Ranges ofBounds(long... bounds) {
        long[] firsts = new long[bounds.length / 2];
        long[] lasts = new long[firsts.length];
        for (int range = 0; range < firsts.length; range++) {
            firsts[range] = bounds[2 * range];
            lasts[range] = bounds[2 * range + 1];
            if (firsts[range] < 0 || lasts[range] < firsts[range]) {
                throw new IllegalArgumentException(
                        firsts[range] + " to " + lasts[range] + " is no range of numbers from 0 up.");
            }
        }
        // A union does not depend on which first goes with which last, so each kind is sorted alone.
        Arrays.sort(firsts);
        Arrays.sort(lasts);
        long[] merged = new long[bounds.length];
        int length = 0;
        for (int range = 0; range < firsts.length; range++) {
            if (length == 0 || firsts[range] - 1 > merged[length - 1]) {
                merged[length] = firsts[range];
                length += 2;
            }
            merged[length - 1] = lasts[range];
        }
        return new Ranges(Arrays.copyOf(merged, length));
    }

    /** Reads what {@link #toString} writes, in any order. */
    public static Ranges parse(String text) {
        return ofBounds(Arrays.stream(text.split(",", -1))
                .map(range -> range.strip().split("-", 2))
                .flatMap(ends -> Stream.of(ends[0], ends[ends.length - 1]))
                .mapToLong(Long::parseLong)
                .toArray());
    }

    public static Ranges union(Collection<Ranges> sets) {
        return ofBounds(
                sets.stream().flatMapToLong(set -> Arrays.stream(set.bounds)).toArray());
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

    /** As {@link #ofBounds} takes them. */
    public long[] bounds() {
        return bounds.clone();
    }

    public boolean contains(long number) {
        return bounds.length > 0 && sift(hash(number)) != 0 && containsRange(number, number);
    }

    public boolean containsAll(Ranges other) {
        return IntStream.range(0, other.count())
                .allMatch(range -> containsRange(other.first(range), other.last(range)));
    }

    /** Fibonacci hashing, which spreads both consecutive numbers and names that are packed into one. Shared memory holds these. */
    static int hash(long number) {
        return (int) (number * GOLDEN_RATIO >>> Long.SIZE - HASH_BITS);
    }

    /** 1 if it may contain a number whose hash is in those low bits, and otherwise 0. */
    long sift(int bits) {
        return sieve[(bits & SIEVE_BITS - 1) / Long.SIZE] >>> bits & 1;
    }

    private boolean containsRange(long first, long last) {
        int range = 0;
        for (int left = count(); left > 1; left -= left / 2) {
            range += first(range + left / 2) <= first ? left / 2 : 0;
        }
        return bounds.length > 0 && first(range) <= first && last <= last(range);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Ranges ranges && Arrays.equals(bounds, ranges.bounds);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(bounds);
    }

    /** As in {@code 3,10-19}. */
    @Override
    public String toString() {
        return IntStream.range(0, count())
                .mapToObj(range -> first(range) + (first(range) == last(range) ? "" : "-" + last(range)))
                .collect(Collectors.joining(","));
    }
}
