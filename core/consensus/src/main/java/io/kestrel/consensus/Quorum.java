package io.kestrel.consensus;

import io.kestrel.consensus.FollowerProgress.State;
import io.kestrel.log.MemberList;
import java.util.function.IntPredicate;

/**
 * What a leader knows of its followers in one epoch: how far the log is committed, whether a majority still follows,
 * and when a recovering node may count again.
 *
 * <p>A recovering node is admitted at a marker that was appended after it was heard from, and committed without it. Any
 * later leader must then hold that marker, so it stood after the node's restart, and no vote that the node has
 * forgotten can have been for it. Once the node has synced that far it also has all that it ever acknowledged.
 * A majority in good standing must also have saved the admission's number, for the reason that {@link CrashVector} gives.
 *
 * <p>After a unanimous election there may be no majority to commit anything. A voter is then admitted at the epoch's
 * first marker, once every node, in the life that voted, has reported that it saved the number. Each was then still in
 * this epoch after the last vote was cast, which a winner that also had a majority has not yet confirmed.
 *
 * <p>A node that the operator has vouched for counts at once. It needs no marker, but is <i>unconfirmed</i> until every other node
 * has saved its number. Until then the host with the original of its folder must stay down, as that knows nothing of this one's votes,
 * or of what it saves. An admission that rests on either is <i>provisional</i>: the node counts, but is unconfirmed too. So it
 * cannot help to end the warning on which its own admission relies.
 */
public final class Quorum {
    /** No position yet. */
    public static final long UNSET = Long.MAX_VALUE;

    /** The number, a write of the log that was under way, the marker, and one to spare. */
    private static final int WRITES_PER_ADMISSION = 4;

    private final int id;
    private final Membership members;
    private final FollowerProgress[] peers;
    /** Scratch space: a value for each node, of which the majority's is taken. */
    private final long[] values;

    private final long[] unanimous;
    /** The nodes whose votes made the election unanimous, if it was. */
    private final int electors;

    private long markerEnd = UNSET;
    private long commit = -1;
    private boolean wasWonOnTrust;
    /** The time of the first heartbeat after every node, in its present life, had good standing and had saved every number. */
    private long allSavedNs = UNSET;

    /** @param unanimous each voter's incarnation, if every node voted for this leader; otherwise null */
    public Quorum(int id, Membership members, long[] unanimous, long firstDeadlineNs) {
        this.id = id;
        this.members = members;
        this.peers = new FollowerProgress[Membership.SLOTS];
        this.values = new long[Membership.SLOTS];
        this.unanimous = unanimous;
        this.electors = members.electorate();
        for (int node = 0; node < peers.length; node++) {
            peers[node] = new FollowerProgress(node == id ? State.RECOVERING : State.UNHEARD, firstDeadlineNs);
        }
    }

    public FollowerProgress progress(int node) {
        return peers[node];
    }

    /** An unconfirmed node voted for this leader. Its other host could give a rival the same epoch, with votes that are already cast. */
    public void onWonOnTrust() {
        wasWonOnTrust = true;
    }

    /**
     * Takes a report of this epoch, unless it comes from an earlier life of that node.
     *
     * @param durable 0 unless the node's log is known to match the leader's
     * @param echoNs the leader's time on the latest heartbeat that the node has seen
     */
    public void onReport(int node, long incarnation, boolean standing, long durable, long echoNs, long nowNs) {
        FollowerProgress peer = peers[node];
        if (incarnation != peer.incarnation()) {
            if (echoNs <= peer.echoNs) {
                return;
            }
            peer.restart(incarnation, nowNs);
            allSavedNs = UNSET;
        }
        peer.advance(standing, durable, echoNs, nowNs);
    }

    /** That life of the node has saved this leader's admission numbers up to that one. The leader's own life is 0. */
    public void onSaved(int node, long incarnation, long number) {
        FollowerProgress peer = peers[node];
        if (incarnation == peer.incarnation()) {
            peer.saved = Math.max(peer.saved, number);
            peer.savedAsVoter = votedUnanimously(node) ? peer.saved : peer.savedAsVoter;
        }
    }

    /** Whether the node is recovering, and its admission has yet to be numbered. */
    public boolean needsNumber(int node) {
        FollowerProgress peer = peers[node];
        return peer.state() == State.RECOVERING && peer.number == 0;
    }

    public void onNumbered(int node, long number) {
        peers[node].number = number;
        allSavedNs = UNSET;
    }

    /** Heartbeats are about to leave with that time. */
    public void onHeartbeat(long nowNs) {
        for (int node = 0; node < peers.length; node++) {
            if (members.isVoter(node) && !(peers[node].hasStanding() && isSavedByEveryone(peers[node].number))) {
                return;
            }
        }
        allSavedNs = Math.min(allSavedNs, nowNs);
    }

    /**
     * Takes in whether that life of the node was vouched for and is unconfirmed. Returns whether this is the first that
     * the leader hears of it. The leader's own life is 0.
     */
    public boolean onVouching(int node, long incarnation, Vouching vouching) {
        FollowerProgress peer = peers[node];
        if (incarnation != peer.incarnation()) {
            return false;
        }
        peer.isUnconfirmed = vouching != Vouching.NONE;
        boolean isNews = peer.isUnconfirmed && !peer.isVouchedFor;
        peer.isVouchedFor |= isNews;
        return isNews;
    }

    public void onOwnProgress(boolean standing, long durable) {
        peers[id].set(standing, durable);
    }

    public boolean needsMarker() {
        boolean needed = markerEnd == UNSET;
        for (int node = 0; node < peers.length; node++) {
            needed |= awaitsMarker(node);
        }
        return needed;
    }

    public void onMarker(long end) {
        markerEnd = Math.min(markerEnd, end);
        for (int node = 0; node < peers.length; node++) {
            if (awaitsMarker(node)) {
                peers[node].rejoinAt = end;
            }
        }
    }

    /** Negative until a marker of this epoch is committed: an earlier epoch's entries are never committed by counting. */
    public long commit() {
        for (int node = 0; node < peers.length; node++) {
            values[node] = peers[node].hasStanding() ? peers[node].durable() : -1;
        }
        long synced = members.majorityAtLeast(values);
        if (synced >= markerEnd) {
            commit = Math.max(commit, synced);
        }
        return commit;
    }

    /** The position by syncing which that node, in its present incarnation, gains good standing; or {@link #UNSET}. */
    public long admitAt(int node) {
        FollowerProgress peer = peers[node];
        if (peer.number == 0) {
            return UNSET;
        }
        boolean confirmed = isSavedByEveryVoter(node);
        if (peer.isVouchedFor && peer.hasStanding()) {
            return confirmed || isSavedForGood(node) ? 0 : UNSET;
        }
        long marker = votedUnanimously(node) ? markerEnd : peer.rejoinAt;
        return confirmed || (commit >= marker && (isSavedForGood(node) || isProvisional(node))) ? marker : UNSET;
    }

    /** Whether {@link #admitAt} leaves that follower unconfirmed. With three nodes it never does. */
    public boolean isProvisional(int node) {
        return node != id
                && !peers[node].isVouchedFor
                && members.hasMajorityIn(savers(node, true))
                && !isSavedForGood(node)
                && !isSavedByEveryVoter(node);
    }

    /**
     * Whether a recovering node has waited in vain since before {@code longAgoNs}, though every node has been heard since
     * {@code justNowNs}. The majority that should admit it may need it, as when it has the only whole copy of something.
     * A slow disk is given longer, by how long the ballots took to write, as an election would need that disk too.
     */
    public boolean needsEveryone(long longAgoNs, long justNowNs) {
        boolean waits = false;
        for (int node = 0; node < peers.length; node++) {
            FollowerProgress peer = peers[node];
            if (node != id
                    && Membership.contains(members.electorate(), node)
                    && (peer.state() == State.UNHEARD || peer.heardNs < justNowNs)) {
                return false;
            }
            if (!isSavedByEveryone(peer.number)) {
                peer.savingNs = Math.max(0, justNowNs - peer.firstHeardNs);
            }
            boolean isOverdue = peer.firstHeardNs + WRITES_PER_ADMISSION * peer.savingNs < longAgoNs;
            waits |= members.isVoter(node) && !peer.hasStanding() && admitAt(node) == UNSET && isOverdue;
        }
        return waits;
    }

    /** A majority in good standing still followed this leader at or after the time returned. */
    public long confirmedNs(long nowNs) {
        for (int node = 0; node < peers.length; node++) {
            values[node] = !peers[node].hasStanding() ? Long.MIN_VALUE : node == id ? nowNs : peers[node].echoNs;
        }
        return members.majorityAtLeast(values);
    }

    /**
     * When the leader last heard from a majority that counts, or will count without a further commit. Voters that wait
     * for a unanimous election to be confirmed will count only as long as every node answers, and so
     * will a leader that is recovering itself.
     */
    public long heardNs(long nowNs) {
        long everyoneNs = nowNs;
        for (int node = 0; node < peers.length; node++) {
            everyoneNs = node == id || !Membership.contains(electors, node)
                    ? everyoneNs
                    : Math.min(everyoneNs, peers[node].heardNs);
        }
        for (int node = 0; node < peers.length; node++) {
            FollowerProgress peer = peers[node];
            boolean counts = peer.state() != State.RECOVERING || admitAt(node) != UNSET;
            long waitingNs = votedUnanimously(node) ? everyoneNs : Long.MIN_VALUE;
            values[node] = !counts ? waitingNs : node == id ? Long.MAX_VALUE : Math.min(peer.heardNs, nowNs);
        }
        return members.majorityAtLeast(values);
    }

    /** The voters have changed, or that slot has a new member, of which nothing is known yet. */
    public void onMembersChanged(int node, boolean isNew, long nowNs) {
        allSavedNs = UNSET;
        if (isNew) {
            peers[node] = new FollowerProgress(State.UNHEARD, nowNs);
        }
    }

    /** Whether the node is in good standing, and has saved every admission number up to that one. */
    public boolean isAdmittedAndHasSaved(int node, long number) {
        return peers[node].hasStanding() && peers[node].saved >= number;
    }

    /** Whether the disk of a voter, now or in that list, has only the operator's word for it. */
    public boolean anyIsUnconfirmed(MemberList next) {
        return Membership.those(members.voters() | Membership.votersOf(next), node -> peers[node].isUnconfirmed) != 0;
    }

    /**
     * Whether the voters may become those of that list. The ones that are not ready must be no majority, even with one more. That
     * one stands for a node's earlier host, which could otherwise win with voters that have never heard of its replacement.
     */
    public static boolean areEnoughReady(MemberList next, IntPredicate isReady) {
        int voters = Membership.votersOf(next);
        return Integer.bitCount(Membership.those(voters, isReady.negate())) + 1 < Membership.majorityOf(voters);
    }

    /** The leader was not listening for that long. */
    public void onStall(long stallNs) {
        for (FollowerProgress peer : peers) {
            peer.heardNs += stallNs;
        }
    }

    public long durable(int node) {
        return peers[node].durable();
    }

    public long incarnation(int node) {
        return peers[node].incarnation();
    }

    public boolean isHeardSince(int node, long sinceNs) {
        return peers[node].incarnation() != 0 && peers[node].heardNs >= sinceNs;
    }

    /** Whether that is another voter in good standing which has been heard since then. */
    public boolean isFit(int node, long heardSinceNs) {
        return node != id && members.isVoter(node) && peers[node].hasStanding() && peers[node].heardNs >= heardSinceNs;
    }

    private boolean isSavedForGood(int node) {
        boolean needsEveryone = wasWonOnTrust || peers[node].isVouchedFor;
        return (!needsEveryone && members.hasMajorityIn(savers(node, false)))
                || (savers(node, true) == (members.voters() & ~Membership.setOf(node))
                        && (members.voterCount() == 3 || allSavedAtOnce()));
    }

    /** Otherwise an early saver may since have gone back to its old host, and that may hold the vote of a late one. */
    private boolean allSavedAtOnce() {
        for (int node = 0; node < peers.length; node++) {
            if (node != id && members.isVoter(node) && peers[node].echoNs < allSavedNs) {
                return false;
            }
        }
        return true;
    }

    /** The set of other voters in good standing that have saved that node's number. */
    private int savers(int node, boolean countsUnconfirmed) {
        int savers = 0;
        for (int other = 0; other < peers.length; other++) {
            FollowerProgress saver = peers[other];
            boolean counts = other != node && saver.hasStanding() && (countsUnconfirmed || !saver.isUnconfirmed);
            savers |= counts && saver.saved >= peers[node].number ? Membership.setOf(other) : 0;
        }
        return savers & members.voters();
    }

    private boolean isSavedByEveryVoter(int node) {
        boolean isSaved = votedUnanimously(node);
        int needed = electors | members.voters();
        for (int voter = 0; voter < peers.length; voter++) {
            isSaved &= !Membership.contains(needed, voter) || peers[voter].savedAsVoter >= peers[node].number;
        }
        return isSaved;
    }

    private boolean isSavedByEveryone(long number) {
        for (int node = 0; node < peers.length; node++) {
            if (members.isVoter(node) && peers[node].saved < number) {
                return false;
            }
        }
        return true;
    }

    private boolean votedUnanimously(int node) {
        return unanimous != null && (node == id || unanimous[node] == peers[node].incarnation());
    }

    private boolean awaitsMarker(int node) {
        FollowerProgress peer = peers[node];
        return node != id && peer.state() == State.RECOVERING && peer.rejoinAt == UNSET && !votedUnanimously(node);
    }
}
