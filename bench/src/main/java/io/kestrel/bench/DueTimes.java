package io.kestrel.bench;

import java.util.Arrays;

/**
 * When each of a loader's gateways is next due, as a tournament tree. Random arrivals make a heap's comparisons unpredictable,
 * whereas this tree has no branch that depends on the times.
 */
final class DueTimes {
    /** Node n is the earlier of nodes 2n and 2n + 1. The second half holds the leaves, one for each slot. */
    private long[] nodes = {Arrivals.NEVER, Arrivals.NEVER};

    /** The slot whose time each node has. */
    private int[] slots = {0, 0};

    long earliestNs() {
        return nodes[1];
    }

    int earliestSlot() {
        return slots[1];
    }

    void set(int slot, long dueNs) {
        while (slot >= nodes.length / 2) {
            grow();
        }
        long earliestNs = dueNs;
        int winner = slot;
        for (int node = nodes.length / 2 + slot; node > 1; node >>= 1) {
            nodes[node] = earliestNs;
            slots[node] = winner;
            long change = earliestNs;
            earliestNs = Math.min(earliestNs, nodes[node ^ 1]);
            change ^= earliestNs;
            winner ^= (winner ^ slots[node ^ 1]) & (int) ((change | -change) >> 63);
        }
        nodes[1] = earliestNs;
        slots[1] = winner;
    }

    private void grow() {
        long[] leaves = Arrays.copyOfRange(nodes, nodes.length / 2, nodes.length);
        nodes = new long[2 * nodes.length];
        slots = new int[nodes.length];
        Arrays.fill(nodes, Arrivals.NEVER);
        for (int slot = 0; slot < leaves.length; slot++) {
            set(slot, leaves[slot]);
        }
    }
}
