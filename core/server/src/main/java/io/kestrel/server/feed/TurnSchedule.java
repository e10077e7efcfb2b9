package io.kestrel.server.feed;

import java.util.Arrays;
import org.agrona.BitUtil;

/**
 * Finds a feed's next reader that is due a turn, without looking at those that are not. Readers are numbered from 0. Each is due once the
 * commit position or the time reaches what was last set for it. A segment tree keeps the minima of both, so each call takes logarithmic time.
 */
final class TurnSchedule {
    static final long AT_ONCE = Long.MIN_VALUE;
    static final long NEVER = Long.MAX_VALUE;
    /** Later than any time that is set, except {@link #NEVER}. */
    static final long ANY_TIME = NEVER - 1;

    static final int NONE = -1;

    private static final int ROOT = 1;

    private int leaves;
    private long[] dueCommits = {};
    private long[] dueTimesNs = {};

    TurnSchedule() {
        reset(0);
    }

    /** There are now that many readers, and all are due. */
    void reset(int readers) {
        leaves = BitUtil.findNextPositivePowerOfTwo(Math.max(1, readers));
        if (dueCommits.length < 2 * leaves) {
            dueCommits = new long[2 * leaves];
            dueTimesNs = new long[2 * leaves];
        }
        Arrays.fill(dueTimesNs, 0, 2 * leaves, NEVER);
        Arrays.fill(dueCommits, leaves, leaves + readers, AT_ONCE);
        Arrays.fill(dueCommits, leaves + readers, 2 * leaves, NEVER);
        for (int node = leaves - 1; node >= ROOT; node--) {
            takeMinima(node);
        }
    }

    /** The reader with the next number has come, and is due. If its number is a power of two, the tree grows and all are due. */
    void add(int reader) {
        if (reader < leaves) {
            set(reader, AT_ONCE, NEVER);
        } else {
            reset(reader + 1);
        }
    }

    void set(int reader, long dueCommit, long dueNs) {
        dueCommits[leaves + reader] = dueCommit;
        dueTimesNs[leaves + reader] = dueNs;
        for (int node = (leaves + reader) / 2; node >= ROOT; node /= 2) {
            takeMinima(node);
        }
    }

    /** The first due reader whose number is at least {@code from}, or {@link #NONE}. */
    int nextDue(int from, long commit, long nowNs) {
        if (from >= leaves || !isDue(ROOT, commit, nowNs)) {
            return NONE;
        }
        int node = leaves + from;
        while (!isDue(node, commit, nowNs)) {
            // Moves to the largest subtree that begins just after this one.
            node = (node + 1) >> Integer.numberOfTrailingZeros(node + 1);
            if (node == ROOT) {
                return NONE;
            }
        }
        while (node < leaves) {
            node = isDue(2 * node, commit, nowNs) ? 2 * node : 2 * node + 1;
        }
        return node - leaves;
    }

    /** The first due reader of a round that starts at that number, and wraps around. The number may lie beyond the last reader's. */
    int firstOfRound(int start, long commit, long nowNs) {
        int due = nextDue(start, commit, nowNs);
        return due != NONE ? due : nextDue(0, commit, nowNs);
    }

    /** The due reader that follows {@code reader} in the round that began at {@code start}. */
    int nextOfRound(int reader, int start, long commit, long nowNs) {
        int due = firstOfRound(reader + 1, commit, nowNs);
        return Integer.compareUnsigned(due - start, reader - start) > 0 ? due : NONE;
    }

    private boolean isDue(int node, long commit, long nowNs) {
        return dueCommits[node] <= commit || dueTimesNs[node] <= nowNs;
    }

    private void takeMinima(int node) {
        dueCommits[node] = Math.min(dueCommits[2 * node], dueCommits[2 * node + 1]);
        dueTimesNs[node] = Math.min(dueTimesNs[2 * node], dueTimesNs[2 * node + 1]);
    }
}
