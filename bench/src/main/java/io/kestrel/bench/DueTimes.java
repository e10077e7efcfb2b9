package io.kestrel.bench;

import java.util.Arrays;

/**
 * When each of a loader's gateways is next due, as a tournament tree. Random arrivals make a heap's comparisons unpredictable,
 * whereas this tree has no branch that depends on the times.
 */
final class DueTimes {
    /** Node n is the earlier of nodes 2n and 2n + 1. The second half holds the leaves, one for each slot. */
    private long[] nodes = {Arrivals.NEVER, Arrivals.NEVER};

    long earliestNs() {
        return nodes[1];
    }

    int earliestSlot() {
        int leaves = nodes.length / 2;
        int node = 1;
        while (node < leaves) {
            long difference = nodes[2 * node] ^ nodes[1];
            node = 2 * node + (int) ((difference | -difference) >>> 63);
        }
        return node - leaves;
    }

    void set(int slot, long dueNs) {
        while (slot >= nodes.length / 2) {
            grow();
        }
        int node = nodes.length / 2 + slot;
        long earliestNs = dueNs;
        for (; node > 1; node >>= 1) {
            nodes[node] = earliestNs;
            earliestNs = Math.min(earliestNs, nodes[node ^ 1]);
        }
        nodes[1] = earliestNs;
    }

    private void grow() {
        long[] leaves = Arrays.copyOfRange(nodes, nodes.length / 2, nodes.length);
        nodes = new long[2 * nodes.length];
        Arrays.fill(nodes, Arrivals.NEVER);
        for (int slot = 0; slot < leaves.length; slot++) {
            set(slot, leaves[slot]);
        }
    }
}
