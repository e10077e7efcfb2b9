package io.kestrel.log;

import java.util.Arrays;
import java.util.function.IntConsumer;

/**
 * Names the readers that may have a number in one of their ranges, with one probe for each size of range that is in use. It takes at most
 * eight bytes for a range, however wide that is.
 *
 * <p>It is a hierarchical grid. At each level the numbers are divided into aligned blocks, four times as wide as those of the level before.
 * A range is entered in the one or two blocks that it touches at the first level whose blocks are no narrower than it. Blocks are hashed
 * into buckets, and only a few bits tell those of one bucket apart. So the caller must check each candidate, and may be given one twice.
 */
final class RangeIndex {
    private static final int LEVEL_BITS = 2;
    /** An entry has a reader's number in its high bits, and these bits of its block's hash below that. */
    private static final int CHECK_BITS = 10;

    private static final int CHECK_MASK = (1 << CHECK_BITS) - 1;
    private static final long GOLDEN_RATIO = 0x9E37_79B9_7F4A_7C15L;

    private final int bucketCount;
    /** How many entries there are at each level, by the bits that its blocks span. */
    private final int[] entriesByShift = new int[Long.SIZE];

    /** Null while it is empty. */
    private int[][] buckets;
    /** Has a bit for each shift that has entries. */
    private long shifts;

    /** @param bucketCount a power of two */
    RangeIndex(int bucketCount) {
        this.bucketCount = bucketCount;
    }

    boolean isEmpty() {
        return shifts == 0;
    }

    void add(int reader, Ranges ranges) {
        change(reader, ranges, 1);
    }

    void remove(int reader, Ranges ranges) {
        change(reader, ranges, -1);
    }

    void forEachCandidate(long number, IntConsumer action) {
        for (long left = shifts; left != 0; left &= left - 1) {
            int shift = Long.numberOfTrailingZeros(left);
            int hash = hash(number >>> shift, shift);
            for (int entry : buckets[bucketOf(hash)]) {
                if (((entry ^ hash) & CHECK_MASK) == 0) {
                    action.accept(entry >>> CHECK_BITS);
                }
            }
        }
    }

    private void change(int reader, Ranges ranges, int sign) {
        if (buckets == null && ranges.count() > 0) {
            buckets = new int[bucketCount][];
            Arrays.fill(buckets, new int[0]);
        }
        for (int range = 0; range < ranges.count(); range++) {
            int widthBits = Long.SIZE - Long.numberOfLeadingZeros(ranges.last(range) - ranges.first(range));
            int shift = Math.min(Long.SIZE - 1, Math.ceilDiv(widthBits, LEVEL_BITS) * LEVEL_BITS);
            change(reader, ranges.first(range) >>> shift, shift, sign);
            if (ranges.last(range) >>> shift != ranges.first(range) >>> shift) {
                change(reader, ranges.last(range) >>> shift, shift, sign);
            }
        }
        buckets = isEmpty() ? null : buckets;
    }

    private void change(int reader, long block, int shift, int sign) {
        int hash = hash(block, shift);
        int bucket = bucketOf(hash);
        int entry = reader << CHECK_BITS | (hash & CHECK_MASK);
        buckets[bucket] = sign > 0 ? with(buckets[bucket], entry) : without(buckets[bucket], entry);
        entriesByShift[shift] += sign;
        shifts = entriesByShift[shift] > 0 ? shifts | 1L << shift : shifts & ~(1L << shift);
    }

    private int bucketOf(int hash) {
        return hash >>> Integer.numberOfLeadingZeros(bucketCount - 1);
    }

    private static int hash(long block, int shift) {
        return (int) (Long.rotateRight(block * GOLDEN_RATIO + shift, Integer.SIZE) * GOLDEN_RATIO >>> Integer.SIZE);
    }

    /** A copy of the list, with that value at its end. */
    static int[] with(int[] list, int value) {
        int[] longer = Arrays.copyOf(list, list.length + 1);
        longer[list.length] = value;
        return longer;
    }

    /** A copy of the list, with one fewer of that value, which it must have. The others keep their order. */
    static int[] without(int[] list, int value) {
        int at = list.length - 1;
        while (list[at] != value) {
            at--;
        }
        int[] shorter = Arrays.copyOf(list, list.length - 1);
        System.arraycopy(list, at + 1, shorter, at, shorter.length - at);
        return shorter;
    }
}
