package io.kestrel.sim.check;

import io.kestrel.sim.world.Violation;
import java.util.HashMap;
import java.util.Map;

/** Checks what nodes say to each other: one leader an epoch, and one vote an epoch from each disk. */
public final class Elections {
    private final Map<Integer, Integer> leaders = new HashMap<>();
    private final Map<Ballot, Integer> votes = new HashMap<>();

    private record Ballot(int voter, int epoch) {}

    /** Returns whether this is the first sign of that epoch's leader. */
    public boolean onLeading(int node, int epoch) {
        Integer earlier = leaders.putIfAbsent(epoch, node);
        if (earlier != null && earlier != node) {
            throw new Violation("nodes %d and %d both lead epoch %d", earlier, node, epoch);
        }
        return earlier == null;
    }

    public void onVote(int voter, int epoch, int candidate) {
        Integer earlier = votes.putIfAbsent(new Ballot(voter, epoch), candidate);
        if (earlier != null && earlier != candidate) {
            throw new Violation("node %d voted for both %d and %d in epoch %d", voter, earlier, candidate, epoch);
        }
    }

    /** Its record of them has been destroyed. */
    public void forgetVotesOf(int voter) {
        votes.keySet().removeIf(ballot -> ballot.voter == voter);
    }

    /** How many epochs have had a leader. */
    public int count() {
        return leaders.size();
    }
}
