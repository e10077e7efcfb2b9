package io.kestrel.consensus;

import java.util.Arrays;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/**
 * For each node, the number of its latest admission that is known here: a crash vector, as in Michael and others,
 * "Recovering shared objects without stable storage".
 *
 * <p>A witness shows that a disk is as its host left it, but not that no other host has been that node since. So a
 * leader numbers each admission, and the node counts only once a majority without it has saved the number. Every later
 * majority then has a member that knows it, and ignores whoever claims good standing under an earlier one.
 */
public final class CrashVector {

    public static final CrashVector NONE = new CrashVector(new long[Membership.SLOTS]);

    private final long[] numbers;

    private CrashVector(long[] numbers) {
        this.numbers = numbers;
    }

    public static CrashVector from(IntToLongFunction numberOfNode) {
        return new CrashVector(
                IntStream.range(0, Membership.SLOTS).mapToLong(numberOfNode).toArray());
    }

    /** 0 if the node has never been admitted. */
    public long of(int node) {
        return numbers[node];
    }

    public long latest() {
        long latest = 0;
        for (long number : numbers) {
            latest = Math.max(latest, number);
        }
        return latest;
    }

    /** The epoch in which that node was last given a number. */
    int epochOf(int node) {
        return (int) (numbers[node] >>> Integer.SIZE);
    }

    /** Whether this knows of every admission that the other does. */
    public boolean covers(CrashVector other) {
        for (int node = 0; node < Membership.SLOTS; node++) {
            if (numbers[node] < other.numbers[node]) {
                return false;
            }
        }
        return true;
    }

    CrashVector merge(CrashVector other) {
        return from(node -> Math.max(numbers[node], other.numbers[node]));
    }

    /** A number has the leader's epoch in its upper half, so that a later leader's are always higher. */
    CrashVector withNext(int admitted, int epoch) {
        long next = Math.max(latest(), (long) epoch << Integer.SIZE) + 1;
        return from(node -> node == admitted ? next : numbers[node]);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof CrashVector that && Arrays.equals(numbers, that.numbers);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(numbers);
    }
}
