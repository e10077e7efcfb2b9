package io.kestrel.server.replica;

import io.kestrel.client.KestrelException;
import io.kestrel.consensus.LoggedMembers;
import io.kestrel.log.Counter;
import io.kestrel.log.DiskState;
import io.kestrel.log.History;
import io.kestrel.log.MemberList;
import io.kestrel.server.runtime.NodeContext;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a node's {@link io.kestrel.consensus.Membership} and directory up to date. For the consensus thread only.
 *
 * <p>Majorities are counted by the latest list in the node's own log. A peer may tell of a later, committed list. The node then talks
 * to those members, but cannot lead until its log has that list too. After an accepted loss, the voters that the operator named hold
 * until the new history's log has a list of its own.
 *
 * <p>A restored log names the hosts of the cluster that it came from, which may still run. So clients are told of no list from before the
 * present history, and of none at all by a node that may have been restored, until it has had a leader.
 */
public final class MemberTracker {
    private static final Logger LOG = LoggerFactory.getLogger(MemberTracker.class);

    private final NodeContext node;
    private final NodeStorage storage;
    private final LoggedMembers logged;
    private final MemberList founders;
    private final MemberList atStart;

    /** The latest list that is known to be committed and final, from the log or from a peer. */
    private MemberList committed;

    /** How the present history began. */
    private Founding founding;

    private boolean mayBeRestored;

    /** {@link #latest}, but without the named voters, each of which may have taken another member's slot. */
    private MemberList known;

    /** The voters that the operator has named, for as long as the loss is neither accepted nor found needless. */
    private List<Integer> namedVoters;

    private MemberList latest;
    private MemberList seenLatest;
    private MemberList seenCommitted;
    private MemberList seenFinal;
    private long seenHistory;

    MemberTracker(NodeContext node, NodeStorage storage) {
        this.node = node;
        this.storage = storage;
        this.logged = storage.replicatedState.members();
        this.founders = MemberList.ofFounders(node.cluster().size());
        this.atStart = node.cluster().memberList();
        this.committed = atStart;
        this.latest = atStart;
        this.founding = Founding.of(storage.founders.read(), storage.history());
        this.mayBeRestored = storage.mode.acceptsLoss() || storage.state().disk() != DiskState.INTACT;
        this.namedVoters = storage.mode.namedVoters();
        update();
    }

    /** The list by which majorities are counted. */
    public MemberList latest() {
        return latest;
    }

    /** The list that peers are told of. */
    public MemberList committed() {
        return committed;
    }

    /** Every node that the log, a peer or the cluster file names, unless it is known to be removed. An ID may come with two addresses. */
    public List<MemberList.Member> everyKnownMember() {
        Stream<MemberList.Member> listed = atStart.members().stream().filter(member -> !known.hasRemoved(member.id()));
        return Stream.concat(known.members().stream(), listed).toList();
    }

    /** Whether the peers know of that member too, whatever their cluster files list. */
    public boolean isKnownToPeers(int id) {
        return latest.contains(id) && (latest.version() > 0 || founders.contains(id));
    }

    /** Whether the cluster file has that member under {@code added}, with that address. */
    public boolean isAddedInClusterFile(MemberList.Member member) {
        return !founders.contains(member.id())
                && atStart.find(member.id())
                        .filter(listed -> listed.endpoint().equals(member.endpoint()))
                        .isPresent();
    }

    /** Whether that member has an address in {@link #latest} that the cluster file does not give it. */
    public boolean isOnlyInLog(int id) {
        return !founders.contains(id)
                && latest.find(id)
                        .filter(member -> !isAddedInClusterFile(member))
                        .isPresent();
    }

    /**
     * The list with which a new history's log begins. A standby that was absent when the loss was accepted is left out, as it may
     * still serve the history that was given up.
     */
    public MemberList firstOfHistory() {
        MemberList list = latest;
        for (int id : list.standbyIds()) {
            list = founding.founder(MemberList.slotOf(id)) == 0 ? list.without(id) : list;
        }
        return list;
    }

    /** The node leads or follows, so its cluster has gone on with this log. */
    public void onLeader() {
        if (mayBeRestored) {
            mayBeRestored = false;
            update();
        }
    }

    /** Whether {@link #latest} is in the log of the present history, or is the founders' own in the first. */
    public boolean isRecorded() {
        return !isImposed() && isOfThisHistory(latest);
    }

    /** Whether the log holds a list that is not {@linkplain LoggedMembers final} yet. */
    @SuppressWarnings("ReferenceEquality")
    public boolean isChanging() {
        return logged.latest() != logged.lastFinal();
    }

    /** Whether a committed list lacks this node. A list from before an accepted loss may be about to be overruled. */
    public boolean isRemoved() {
        return node.members().slotOfId(node.id()) < 0
                && committed.hasRemoved(node.id())
                && committed.isMadeSince(storage.history().id());
    }

    /** Takes in what has happened to the log. It is cheap if that has not touched the members. */
    @SuppressWarnings("ReferenceEquality")
    public void poll() {
        if (logged.latest() != seenLatest
                || logged.committed() != seenCommitted
                || logged.lastFinal() != seenFinal
                || reachedHistory() != seenHistory) {
            update();
        }
    }

    /**
     * Takes a committed list from a peer, unless it changes no member. Such a list could only keep this node from leading, and may be
     * the first of a history that has been given up.
     */
    public void learn(MemberList list) {
        boolean isNews =
                !list.members().equals(committed.members()) || !list.members().equals(latest.members());
        if (isNews && list.version() > committed.version() && knowsThisNode(list)) {
            committed = list;
            update();
        }
    }

    /** The list with which a new history would begin; null unless the operator has named voters. The other voters are left out. */
    public MemberList proposed() {
        if (namedVoters.isEmpty()) {
            return null;
        }
        MemberList list = latest;
        for (MemberList.Member member : latest.members()) {
            if (namedVoters.contains(member.id())) {
                list = list.with(member.asVoter());
            } else if (member.isVoter()) {
                list = list.without(member.id());
            }
        }
        return list;
    }

    /** The named voters no longer matter, as the loss has been accepted or found needless. */
    public void withdrawProposal() {
        namedVoters = List.of();
        update();
    }

    /** The node enters a history that began so. */
    public void onFounding(Founding how) {
        founding = how;
        update();
    }

    private void update() {
        seenLatest = logged.latest();
        seenCommitted = logged.committed();
        seenFinal = logged.lastFinal();
        seenHistory = reachedHistory();
        MemberList inLog = Objects.requireNonNullElse(seenLatest, founders);
        MemberList committedInLog = Objects.requireNonNullElse(seenCommitted, founders);
        MemberList finalInLog = Objects.requireNonNullElse(seenFinal, founders);
        // A list that only a peer has told of may have been given up with the rest of the loss.
        boolean mayBeLost = seenHistory != 0 && committed.version() > 0 && !committed.isMadeSince(seenHistory);
        if (knowsThisNode(finalInLog) && (finalInLog.version() > committed.version() || mayBeLost)) {
            committed = finalInLog;
        }
        MemberList next = unlessOutdated(inLog);
        boolean isInLog = next.version() == inLog.version() && next.voterIds().equals(inLog.voterIds());
        known = isImposed() ? founding.members() : next;
        next = withNamedVoters(known);
        boolean isOverruled = isImposed() || !namedVoters.isEmpty();
        requirePortsFor(next);
        node.directory().replace(next, committed, !mayBeRestored && isOfThisHistory(committed) ? committed : founders);
        node.members().set(next, isOverruled ? next : unlessOutdated(committedInLog), isImposed() || isInLog);
        node.counters().set(Counter.VOTERS, next.voterIds().size());
        node.counters()
                .set(
                        Counter.VOTERS_LEAVING,
                        Integer.bitCount(
                                node.members().electorate() & ~node.members().voters()));
        node.counters().set(Counter.STANDBYS, next.standbyIds().size());
        if (!next.members().equals(latest.members())) {
            LOG.info("Node {} has the voters {} and the standbys {}", node.id(), next.voterIds(), next.standbyIds());
        }
        latest = next;
    }

    private MemberList unlessOutdated(MemberList inLog) {
        return inLog.version() > committed.version() && knowsThisNode(inLog) ? inLog : committed;
    }

    private boolean isImposed() {
        return founding.members() != null
                && committed.version() < founding.members().version();
    }

    private boolean isOfThisHistory(MemberList list) {
        return storage.history().id() == 0 || list.isMadeSince(storage.history().id());
    }

    /** A new member copies lists from before its time, in which another node may have its slot. */
    private boolean knowsThisNode(MemberList list) {
        return list.nextId() > node.id();
    }

    /** The ID of the present history, if the log has all that the history began with; otherwise 0. */
    private long reachedHistory() {
        History history = storage.history();
        return history.id() != 0 && storage.chain.position() >= history.end() ? history.id() : 0;
    }

    /** The named nodes must hear each other, even those that only the cluster file knows. */
    private MemberList withNamedVoters(MemberList known) {
        MemberList list = known;
        for (int id : namedVoters) {
            String endpoint = atStart.find(id)
                    .or(() -> known.find(id))
                    .orElseThrow(() -> new KestrelException("--voters names node " + id
                            + ", which is no member; list it under `added` in the cluster file, or leave it out."))
                    .endpoint();
            list = list.withListed(id, endpoint);
        }
        return list;
    }

    private void requirePortsFor(MemberList list) {
        int missing =
                list.members().stream().mapToInt(MemberList.Member::slot).max().orElseThrow()
                        + 1
                        - node.cluster().usableSlots();
        if (missing > 0) {
            throw new KestrelException(
                    "This node's lanes leave too few of its ports for the cluster's members; set lanes to "
                            + (node.settings().lanes() - missing) + " or fewer.");
        }
    }
}
