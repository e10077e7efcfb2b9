package io.kestrel.sim.check;

import io.kestrel.log.MemberList;
import io.kestrel.sim.world.Violation;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/** Every list of members that has been committed or asked for, by which the other checks count majorities. */
public final class VoterLists {
    /** For each committed list in turn: its voters, and then those of each change to it that was asked for. */
    private final List<List<List<Integer>>> periods = new ArrayList<>();

    private MemberList committed;
    private Consumer<MemberList> listener = _ -> {};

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

    /** A leader may count by that list from now on, until another is committed. */
    public void onAskedFor(MemberList next) {
        if (!inForce().contains(next.voterIds())) {
            periods.getLast().add(next.voterIds());
        }
    }

    /** The sets of voters by which a leader may be counting now. */
    public List<List<Integer>> inForce() {
        return periods.getLast();
    }

    /** Counts the committed lists, from 0. */
    int period() {
        return periods.size() - 1;
    }

    /** The sets of voters that have been in force in that period or since. */
    Stream<List<Integer>> since(int period) {
        return periods.stream().skip(period).flatMap(List::stream);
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
                && (!inForce().contains(next.voterIds()) || next.ids().stream().anyMatch(committed::hasRemoved))) {
            throw new Violation("%s follows %s, though nobody asked for that or it uses an ID again", next, committed);
        }
        committed = next;
        periods.add(new ArrayList<>(List.of(next.voterIds())));
        listener.accept(next);
    }
}
