package io.kestrel.consensus;

import java.util.function.IntPredicate;

/**
 * Which nodes vote, and what a majority of them is. No other class works that out.
 *
 * <p>The nodes have the IDs from 0 to {@code size - 1}, and all of them vote. Any two majorities share a node, so half of
 * an even number is no majority. No method allocates.
 *
 * @param size how many nodes there are, and so the length of an array by node ID
 */
public record Membership(int size) {
    public Membership {
        if (size < 1 || size >= Integer.SIZE) {
            throw new IllegalArgumentException("a cluster cannot have " + size + " nodes");
        }
    }

    public boolean isVoter(int node) {
        return node >= 0 && node < size;
    }

    /** The fewest voters that are a majority. */
    public int majoritySize() {
        return size / 2 + 1;
    }

    /** The set that holds only that node. A set of nodes is an {@code int} with a bit for each ID. */
    public static int setOf(int node) {
        return 1 << node;
    }

    /** Whether the voters in that {@linkplain #setOf set} are a majority. */
    public boolean hasMajorityIn(int nodeSet) {
        return Integer.bitCount(nodeSet & voters()) >= majoritySize();
    }

    /** Whether the voters whose IDs pass the test are a majority. */
    public boolean hasMajorityThat(IntPredicate test) {
        return hasMajorityIn(votersThat(test));
    }

    /** Whether every voter's ID passes the test. */
    public boolean allVoters(IntPredicate test) {
        return votersThat(test) == voters();
    }

    /** The greatest value such that a majority's values are at least that. */
    public long majorityAtLeast(long[] byNode) {
        return ranked(byNode, majoritySize());
    }

    /** The least value such that a majority's values are at most that. */
    public long majorityAtMost(long[] byNode) {
        return ranked(byNode, size + 1 - majoritySize());
    }

    private int voters() {
        return setOf(size) - 1;
    }

    private int votersThat(IntPredicate test) {
        int passed = 0;
        for (int node = 0; node < size; node++) {
            passed |= test.test(node) ? setOf(node) : 0;
        }
        return passed;
    }

    /** Rank 1 is the greatest value. Counting, unlike sorting, needs no copy of the array. */
    private long ranked(long[] byNode, int rank) {
        long best = Long.MIN_VALUE;
        for (int node = 0; node < size; node++) {
            long value = byNode[node];
            if (value > best) {
                int reached = 0;
                for (int other = 0; other < size; other++) {
                    reached += byNode[other] >= value ? 1 : 0;
                }
                best = reached >= rank ? value : best;
            }
        }
        return best;
    }
}
