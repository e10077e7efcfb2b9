package io.kestrel.sim.check;

import io.kestrel.sim.world.Violation;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Checks what nodes say to each other: one leader an epoch, one vote an epoch from each disk, and no leader without the
 * votes of a majority in good standing or of every node.
 */
public final class Elections {
    private final VoterLists lists;

    /** By epoch, the period of {@link #lists} in which its first vote was cast. */
    private final Map<Integer, Integer> periods = new HashMap<>();

    private final Map<Integer, Integer> leaders = new HashMap<>();
    private final Map<Ballot, Integer> votes = new HashMap<>();
    private final Map<Candidacy, Map<Integer, Boolean>> standingOfVoters = new HashMap<>();
    private final Map<Integer, Set<Integer>> reporters = new HashMap<>();

    private record Ballot(int voter, int epoch) {}

    private record Candidacy(int candidate, int epoch) {}

    public Elections(VoterLists lists) {
        this.lists = lists;
    }

    /** Returns whether this is the first sign of that epoch's leader. */
    public boolean onLeading(int node, int epoch) {
        Integer earlier = leaders.putIfAbsent(epoch, node);
        if (earlier != null && earlier != node) {
            throw new Violation("nodes %d and %d both lead epoch %d", earlier, node, epoch);
        }
        if (earlier == null
                && !wasUnanimous(node, epoch)
                && listsOf(node, epoch)
                        .noneMatch(list -> VoterLists.isMajority(
                                list, id -> id == node || voters(node, epoch).getOrDefault(id, false)))) {
            throw new Violation("node %d leads epoch %d without enough votes that count", node, epoch);
        }
        return earlier == null;
    }

    public void onVote(int voter, boolean standing, int epoch, int candidate) {
        periods.putIfAbsent(epoch, lists.period());
        Integer earlier = votes.putIfAbsent(new Ballot(voter, epoch), candidate);
        if (earlier != null && earlier != candidate) {
            throw new Violation("node %d voted for both %d and %d in epoch %d", voter, earlier, candidate, epoch);
        }
        Integer elected = leaders.get(epoch);
        if (standing
                && elected != null
                && elected != candidate
                && voters(elected, epoch).getOrDefault(voter, false)) {
            throw new Violation(
                    "node %d elected %d in epoch %d, and votes again in good standing", voter, elected, epoch);
        }
        voters(candidate, epoch).merge(voter, standing, Boolean::logicalOr);
    }

    public void onReport(int follower, int epoch) {
        reporters.computeIfAbsent(epoch, _ -> new HashSet<>()).add(follower);
    }

    /** A leader tells a node the position by syncing which it gains good standing. */
    public void onAdmission(int leader, int epoch, long position, long commit) {
        if (position > commit && !wasUnanimous(leader, epoch)) {
            throw new Violation("node %d admits a node at position %d, which is not committed", leader, position);
        }
        if (position > commit && !areAllOthers(reporters.getOrDefault(epoch, Set.of()), leader, epoch)) {
            throw new Violation("node %d admits a node in epoch %d before every voter has reported", leader, epoch);
        }
    }

    /** Its record of them has been destroyed. Even so, no vote that counts may go against a leader that it elected. */
    public void forgetVotesOf(int voter) {
        votes.keySet().removeIf(ballot -> ballot.voter == voter);
    }

    /** The latest epoch that has had a leader; 0 if none has. */
    public int latestEpoch() {
        return leaders.keySet().stream().mapToInt(epoch -> epoch).max().orElse(0);
    }

    /** How many epochs have had a leader. */
    public int count() {
        return leaders.size();
    }

    private boolean wasUnanimous(int candidate, int epoch) {
        return areAllOthers(voters(candidate, epoch).keySet(), candidate, epoch);
    }

    private boolean areAllOthers(Set<Integer> nodes, int candidate, int epoch) {
        return listsOf(candidate, epoch)
                .anyMatch(list -> list.stream().allMatch(id -> id == candidate || nodes.contains(id)));
    }

    /** The sets of voters by which that candidate may have counted. */
    private Stream<List<Integer>> listsOf(int candidate, int epoch) {
        return lists.since(periods.getOrDefault(epoch, lists.period())).filter(list -> list.contains(candidate));
    }

    private Map<Integer, Boolean> voters(int candidate, int epoch) {
        return standingOfVoters.computeIfAbsent(new Candidacy(candidate, epoch), absent -> new HashMap<>());
    }
}
