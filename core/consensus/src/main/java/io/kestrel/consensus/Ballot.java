package io.kestrel.consensus;

/**
 * The epoch that a node has reached, and its vote in it. A vote is for one incarnation of a candidate, so that a node
 * restored from an old disk cannot win the same epoch twice.
 */
public record Ballot(int epoch, int votedFor, long votedIncarnation) {
    public static final int NOBODY = -1;

    public static Ballot blank(int epoch) {
        return new Ballot(epoch, NOBODY, 0);
    }

    /** Whether this keeps every promise that the other made. */
    public boolean covers(Ballot other) {
        return epoch > other.epoch || equals(other) || (epoch == other.epoch && other.votedFor == NOBODY);
    }
}
