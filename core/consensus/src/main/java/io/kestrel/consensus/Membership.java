package io.kestrel.consensus;

import io.kestrel.log.MemberList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.IntPredicate;
import org.agrona.collections.Int2IntHashMap;

/**
 * Which nodes vote at present, and what a majority of them is. No other class works that out. Any two majorities share a node, so half
 * of an even number is no majority.
 *
 * <p>Throughout this package a node is named by its {@linkplain MemberList slot}, and a set of nodes is an {@code int} with a bit for
 * each slot. The consensus thread changes the membership, and any thread may read it. No query allocates.
 */
public final class Membership {
    /** The length of an array by node. */
    public static final int SLOTS = MemberList.SLOTS;

    /** @param ids by slot; -1 where there is no member */
    private record Sets(int voters, int electorate, int members, int leaving, List<Integer> ids, boolean isLogged) {
        int standbys() {
            return members & ~voters & ~leaving;
        }
    }

    /** By ID, as each peer last told. Only the consensus thread uses it. */
    private final Int2IntHashMap usableSlots = new Int2IntHashMap(Integer.MAX_VALUE);

    private volatile Sets sets;

    /** That of a cluster with so many founders, which has never changed. */
    public Membership(int founders) {
        this(MemberList.ofFounders(founders));
    }

    public Membership(MemberList list) {
        if (list.members().isEmpty() || list.members().size() > SLOTS) {
            throw new IllegalArgumentException(
                    "a cluster cannot have " + list.members().size() + " nodes");
        }
        set(list, list, true);
    }

    /**
     * @param latest the list by which majorities are counted, committed or not
     * @param settled the latest list that is known to be committed
     * @param isLogged false if this node has only heard of {@code latest}, and so has a log that must not lead
     */
    public void set(MemberList latest, MemberList settled, boolean isLogged) {
        List<Integer> ids = new ArrayList<>(Collections.nCopies(SLOTS, -1));
        int members = 0;
        int leaving = 0;
        for (MemberList list : List.of(settled, latest)) {
            for (MemberList.Member member : list.members()) {
                ids.set(member.slot(), member.id());
                members |= setOf(member.slot());
                leaving |= latest.contains(member.id()) ? 0 : setOf(member.slot());
            }
        }
        sets = new Sets(votersOf(latest), votersOf(latest) | votersOf(settled), members, leaving, ids, isLogged);
    }

    /** That member has ports for peers in only so many slots, and would stop at a list that has more. */
    public void onUsableSlots(int node, int slots) {
        usableSlots.put(idAt(node), slots);
    }

    /** How many slots all the members that have been heard can use. */
    public int commonSlots() {
        int slots = SLOTS;
        for (int node = 0; node < SLOTS; node++) {
            slots = isMember(node) ? Math.min(slots, usableSlots.get(idAt(node))) : slots;
        }
        return slots;
    }

    /** The set that holds only that node. */
    public static int setOf(int node) {
        return 1 << node;
    }

    public static boolean contains(int nodeSet, int node) {
        return node >= 0 && node < SLOTS && (nodeSet & setOf(node)) != 0;
    }

    /** The ID of the member in that slot, or -1 if there is none. */
    public int idAt(int node) {
        return node < 0 ? -1 : sets.ids.get(node);
    }

    /** The slot of the member with that ID, or -1 if there is none. */
    public int slotOfId(int id) {
        int slot = MemberList.slotOf(id);
        return id >= 0 && idAt(slot) == id ? slot : -1;
    }

    /** Whether that is a voter, a standby, or a node whose removal is not known to be committed. */
    public boolean isMember(int node) {
        return contains(sets.members, node);
    }

    /** Whether the node's removal is in the log, and not known to be committed. */
    public boolean isLeaving(int node) {
        return contains(sets.leaving, node);
    }

    public boolean isStandby(int node) {
        return contains(sets.standbys(), node);
    }

    public boolean isVoter(int node) {
        return contains(sets.voters, node);
    }

    /** Whether that node, which must be this one, may stand for election as far as the members go. */
    public boolean mayLead(int node) {
        return isVoter(node) && sets.isLogged;
    }

    public int voters() {
        return sets.voters;
    }

    public int voterCount() {
        return Integer.bitCount(sets.voters);
    }

    /** The nodes that a unanimous election needs: the voters, and until a change is known to be committed, those before it too. */
    public int electorate() {
        return sets.electorate;
    }

    /** How many voters have a lower slot than that node. */
    public int rankOf(int node) {
        return Integer.bitCount(sets.voters & (setOf(node) - 1));
    }

    /** The fewest voters that are a majority. */
    public int majoritySize() {
        return majorityOf(sets.voters);
    }

    /** Whether the voters in that set are a majority. */
    public boolean hasMajorityIn(int nodeSet) {
        int voters = sets.voters;
        return Integer.bitCount(nodeSet & voters) >= majorityOf(voters);
    }

    /** Whether the voters that pass the test are a majority. */
    public boolean hasMajorityThat(IntPredicate test) {
        return hasMajorityIn(those(sets.voters, test));
    }

    public boolean allVoters(IntPredicate test) {
        return all(sets.voters, test);
    }

    public boolean allVotersAndStandbys(IntPredicate test) {
        Sets now = sets;
        return all(now.voters | now.standbys(), test);
    }

    static boolean all(int nodeSet, IntPredicate test) {
        return those(nodeSet, test) == nodeSet;
    }

    /** The greatest value such that a majority's values are at least that. */
    public long majorityAtLeast(long[] byNode) {
        int voters = sets.voters;
        return ranked(voters, byNode, majorityOf(voters));
    }

    /** The least value such that a majority's values are at most that. */
    public long majorityAtMost(long[] byNode) {
        int voters = sets.voters;
        return ranked(voters, byNode, Integer.bitCount(voters) + 1 - majorityOf(voters));
    }

    static int votersOf(MemberList list) {
        return list.voterIds().stream()
                .mapToInt(id -> setOf(MemberList.slotOf(id)))
                .sum();
    }

    static int majorityOf(int nodeSet) {
        return Integer.bitCount(nodeSet) / 2 + 1;
    }

    static int those(int nodeSet, IntPredicate test) {
        int passed = 0;
        for (int node = 0; node < SLOTS; node++) {
            passed |= contains(nodeSet, node) && test.test(node) ? setOf(node) : 0;
        }
        return passed;
    }

    /** Rank 1 is the greatest value. Counting, unlike sorting, needs no copy of the array. */
    private static long ranked(int voters, long[] byNode, int rank) {
        long best = Long.MIN_VALUE;
        for (int left = voters; left != 0; left &= left - 1) {
            long value = byNode[Integer.numberOfTrailingZeros(left)];
            if (value > best) {
                int reached = 0;
                for (int others = voters; others != 0; others &= others - 1) {
                    reached += byNode[Integer.numberOfTrailingZeros(others)] >= value ? 1 : 0;
                }
                best = reached >= rank ? value : best;
            }
        }
        return best;
    }
}
