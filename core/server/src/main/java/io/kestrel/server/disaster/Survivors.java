package io.kestrel.server.disaster;

import io.kestrel.consensus.LogEnd;
import io.kestrel.consensus.Membership;
import io.kestrel.log.DiskState;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What the nodes that are present have left of the stream. Each node judges this for itself, and those that hear each
 * other come to the same answer.
 *
 * @param present this node and the voters, in the order of their slots, and all of one history
 * @param others the rest of that history's nodes that answer, such as standbys. The next history cannot start from their logs
 */
record Survivors(List<Announcement> present, List<Announcement> others, Membership members) {
    /** Of the voters among those that answer, only the ones that pass the test are counted. */
    static Survivors of(List<Announcement> answering, int ownId, Membership members, Predicate<Announcement> counts) {
        Map<Boolean, List<Announcement>> parts = answering.stream()
                .collect(Collectors.partitioningBy(
                        it -> it.node() == ownId || (members.isVoter(it.slot()) && counts.test(it))));
        return new Survivors(parts.get(true), parts.get(false), members);
    }

    /** A node that is not counted, and holds bytes that no counted one does, which are committed or may be. */
    Optional<Announcement> uncountedWithMore() {
        LogEnd longest = longest().log();
        return others.stream()
                .filter(it -> it.committedEnd() > longest.position()
                        || (longest.isBehind(it.log()) && it.log().position() > committedEnd()))
                .findFirst();
    }

    /** How far a counted node knows its own log to be committed. */
    long committedEnd() {
        return present.stream().mapToLong(Announcement::committedEnd).max().orElseThrow();
    }

    /** Whether the node with that ID is one of the next voters, or has announced its log. */
    boolean accountsFor(int id) {
        return members.isVoter(members.slotOfId(id)) || others.stream().anyMatch(it -> it.node() == id);
    }

    boolean areAMajority() {
        return hasMajorityThat(_ -> true);
    }

    private boolean hasMajorityThat(Predicate<Announcement> test) {
        return members.hasMajorityThat(node -> count(test.and(it -> it.slot() == node)) > 0);
    }

    boolean areEveryone() {
        return members.allVoters(node -> count(it -> it.slot() == node) > 0);
    }

    /** Empty folders are in the first history, whichever the cluster is in, or in one that only the cold tier has told of. */
    boolean knowTheirHistory() {
        return count(it -> it.disk() == DiskState.INTACT || !it.log().equals(LogEnd.EMPTY)) > 0;
    }

    /** Whether a node has seen more in the cold tier than the longest log holds. */
    boolean areBehindTheStore() {
        return count(this::seesMoreInStore) > 0;
    }

    /** A log that goes as far as the store's, but is that node's own, has parted from it. */
    boolean seesMoreInStore(Announcement one) {
        Announcement longest = longest();
        return !one.stored().equals(LogEnd.EMPTY)
                && (longest.node() == one.node()
                        || longest.log().isBehind(one.stored())
                        || longest.log().position() < one.stored().position());
    }

    /** Whether the history would be founded on the cold tier's copy, before every other node has compared its log with that. */
    boolean awaitForkChecks() {
        Announcement longest = longest();
        return longest.disk() == DiskState.RESTORED
                && count(it -> it.owesForkCheck() && it.node() != longest.node()) > 0;
    }

    /** The highest ID of any history that one of them has a record of. */
    long highestHistory() {
        return present.stream().mapToLong(Announcement::highestHistory).max().orElseThrow();
    }

    boolean anyAcceptsLoss() {
        return count(Announcement::acceptsLoss) > 0;
    }

    /** Whether they have a leader, or an ordinary election would give them one. */
    boolean canGoOn() {
        boolean hasCommitted = count(it -> it.log().position() > 0) > 0;
        LogEnd start = LogEnd.founding(present.getFirst().history());
        boolean byMajority = hasMajorityThat(Announcement::standing);
        boolean unanimously = isWholeElectorateAnswering()
                && hasMajorityThat(it -> it.disk().isCredible(hasCommitted))
                && count(this::showsALoss) == 0;
        return count(Announcement::hasLeader) > 0
                || ((byMajority || unanimously)
                        && !areBehindTheStore()
                        && !wouldElectAnOldCopy()
                        && cutBeyondEveryLog().findAny().isEmpty()
                        && count(it -> !it.log().isBehind(start)) > 0);
    }

    /** That may take a voter whose removal is not known to be committed. */
    private boolean isWholeElectorateAnswering() {
        int answering = Stream.concat(present.stream(), others.stream())
                .mapToInt(it -> Membership.setOf(it.slot()))
                .reduce(0, (some, more) -> some | more);
        return (members.electorate() & ~answering) == 0;
    }

    /** A node whose disk may hold, beyond a break in its log, committed bytes that no log reaches. */
    Optional<Announcement> damagedCopy() {
        return cutBeyondEveryLog().filter(it -> it.logBreak().hasRemains()).findFirst();
    }

    /**
     * The node with the most up-to-date log, by Raft's rule; or a longer one from the cold tier. That holds only what
     * was committed, so a shorter log with a later epoch can only have come from a leader that was itself behind. The same goes for
     * a log that ends before what another node knows to be committed.
     */
    Announcement longest() {
        long committedEnd = committedEnd();
        Announcement best = null;
        for (Announcement other : present) {
            boolean isBetter = best == null || best.log().isBehind(other.log());
            best = isBetter && other.log().position() >= committedEnd ? other : best;
        }
        for (Announcement other : present) {
            boolean isLonger = other.log().position() > best.log().position();
            best = other.disk() == DiskState.RESTORED && isLonger ? other : best;
        }
        return best;
    }

    /** How far each node that answers knows its own log, or the cold tier's, to be committed. */
    Stream<LogEnd> commits() {
        return Stream.concat(
                present.stream().flatMap(it -> Stream.of(it.commit(), it.stored())),
                others.stream().map(Announcement::commit));
    }

    /** How far any of them has evidence that the stream once reached. */
    long knownEnd() {
        return present.stream().mapToLong(Announcement::knownEnd).max().orElseThrow();
    }

    /** Of two in the middle, the earlier. */
    long medianTimeNs() {
        return present.stream().mapToLong(Announcement::wallTimeNs).sorted().toArray()[(present.size() - 1) / 2];
    }

    /** By node; 0 for one that is absent. */
    List<Long> nonces() {
        return IntStream.range(0, Membership.SLOTS)
                .mapToObj(id -> Stream.concat(
                                present.stream(), others.stream().filter(it -> members.isStandby(it.slot())))
                        .filter(it -> it.slot() == id)
                        .mapToLong(Announcement::nonce)
                        .sum())
                .toList();
    }

    /** One that accepts a loss has just looked in the cold tier, and says if that has more. So if a peer has as much as it, it was only behind. */
    private boolean showsALoss(Announcement one) {
        boolean wasOnlyBehind = one.acceptsLoss()
                && count(it -> it.disk() == DiskState.INTACT
                                && it.log().position() >= one.log().position())
                        > 0;
        return one.disk() == DiskState.RESTORED && !wasOnlyBehind;
    }

    /** Whether the log that would win an election ends before what another node knows to be committed. */
    private boolean wouldElectAnOldCopy() {
        LogEnd longest = longest().log();
        return longest().disk() != DiskState.RESTORED && count(it -> longest.isBehind(it.log())) > 0;
    }

    private Stream<Announcement> cutBeyondEveryLog() {
        long end = longest().log().position();
        return present.stream().filter(it -> it.logBreak().statedCommit() > end);
    }

    private long count(Predicate<Announcement> condition) {
        return present.stream().filter(condition).count();
    }
}
