package io.kestrel.sim.check;

import io.kestrel.log.MemberList;
import io.kestrel.sim.world.Violation;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The lists of members by which the other checks count majorities. A change counts only if somebody has asked for it and a node has had
 * it in its log, so a request that the leader refuses loosens no check.
 */
public final class VoterLists {
    /** For each committed list in turn: its voters, and then those of each change to it that was asked for. */
    private final List<List<List<Integer>>> periods = new ArrayList<>();

    private final Set<Change> appended = new HashSet<>();
    private Runnable lookAtNodes = () -> {};
    private MemberList committed;
    private Consumer<MemberList> listener = _ -> {};

    private record Change(long fromPeriod, List<Integer> voters) {}

    public VoterLists(int founders) {
        onCommitted(MemberList.ofFounders(founders));
    }

    public MemberList committed() {
        return committed;
    }

    /** The listener is called from the middle of a worker's cycle. */
    public void setListener(Consumer<MemberList> newListener) {
        listener = newListener;
    }

    /** That action calls {@link #onHeld} for each node. A leader may act on a list in the very cycle in which it appends it. */
    public void setLookAtNodes(Runnable action) {
        lookAtNodes = action;
    }

    /** A node has that list as its latest. */
    public void onHeld(MemberList list) {
        appended.add(new Change(list.version() - 1, list.voterIds()));
    }

    /** A leader may append that list from now on, until another is committed. */
    public void onAskedFor(MemberList next) {
        if (!committedOrAskedFor().contains(next.voterIds())) {
            periods.getLast().add(next.voterIds());
        }
    }

    /** The sets of voters by which a leader may count now, or in a moment. */
    public List<List<Integer>> committedOrAskedFor() {
        return periods.getLast();
    }

    public boolean mayVote(int id) {
        return committedOrAskedFor().stream().anyMatch(voters -> voters.contains(id));
    }

    public boolean isMajorityOfEach(IntPredicate test) {
        return committedOrAskedFor().stream().allMatch(voters -> isMajority(voters, test));
    }

    /** Counts the committed lists, from 0. */
    int period() {
        return periods.size() - 1;
    }

    /** The sets of voters that have been in force in that period or since. */
    Stream<List<Integer>> since(int period) {
        return IntStream.range(period, periods.size())
                .boxed()
                .flatMap(each -> periods.get(each).stream().filter(voters -> wasInForce(voters, each)));
    }

    private boolean wasInForce(List<Integer> voters, int period) {
        if (voters.equals(periods.get(period).getFirst())) {
            return true;
        }
        lookAtNodes.run();
        return appended.contains(new Change(period, voters));
    }

    static boolean isMajority(List<Integer> voters, IntPredicate test) {
        int passed = 0;
        for (int id : voters) {
            passed += test.test(id) ? 1 : 0;
        }
        return 2 * passed > voters.size();
    }

    void onCommitted(MemberList next) {
        if (committed != null
                && (!committedOrAskedFor().contains(next.voterIds())
                        || next.ids().stream().anyMatch(committed::hasRemoved))) {
            throw new Violation("%s follows %s, though nobody asked for that or it uses an ID again", next, committed);
        }
        committed = next;
        periods.add(new ArrayList<>(List.of(next.voterIds())));
        listener.accept(next);
    }
}
