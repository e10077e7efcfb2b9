package io.kestrel.server.retention;

import io.kestrel.consensus.Membership;
import io.kestrel.server.runtime.NodeContext;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.function.IntToLongFunction;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/** What the peers last said of their archives. For any thread. */
public final class PeerArchives {
    /** Peers are asked at least this often, however long the election timeout is. */
    public static final long MAX_QUERY_GAP_NS = TimeUnit.MILLISECONDS.toNanos(300);

    /** Well within the time for which clients and retries wait before they believe that something is missing. */
    private static final long OVERDUE_NS = 3 * MAX_QUERY_GAP_NS;

    private static final int TICKS_UNTIL_SILENT = 20;
    private static final long NEVER = Long.MAX_VALUE;

    private final NodeContext node;
    private final ArchiveStatus[] statuses = new ArchiveStatus[Membership.SLOTS];
    private final long[] heardNs = new long[Membership.SLOTS];
    /** By slot, since when that member has reported one commit although this node had more; or {@link #NEVER}. */
    private final long[] stalledSinceNs = new long[Membership.SLOTS];

    private final Holdings holdings = new Holdings();
    private final long startedNs;
    private volatile boolean hasSeenLoss;

    public PeerArchives(NodeContext node) {
        this.node = node;
        this.startedNs = node.nowNs();
        Arrays.fill(stalledSinceNs, NEVER);
    }

    /** @param commit how far this node knows the log to be committed */
    public synchronized void onAccount(ArchiveStatus status, long commit) {
        int slot = status.slot();
        ArchiveStatus last = last(slot);
        long sinceNs = last != null && last.commit() == status.commit() ? stalledSinceNs[slot] : NEVER;
        statuses[slot] = status;
        heardNs[slot] = node.nowNs();
        stalledSinceNs[slot] = status.commit() < commit ? Math.min(sinceNs, heardNs[slot]) : NEVER;
    }

    /** Some peer has found all before this in the store; negative if none has said so. */
    public long storedEnd() {
        return furthest(ArchiveStatus::storedEnd);
    }

    public boolean anyHoldsLease() {
        return furthest(ArchiveStatus::uploadLease) > 0;
    }

    /** The log has gone on in a new history since this node started with it, so the latest record of expiry may be lost. */
    public void onLossAccepted() {
        hasSeenLoss = true;
    }

    public boolean hasSeenLoss() {
        return hasSeenLoss;
    }

    public boolean allAnswer() {
        return node.members().allVoters(id -> id == node.slot() || live(id) != null);
    }

    /** This node counts too. */
    public boolean majorityAnswers() {
        return node.members().hasMajorityThat(id -> id == node.slot() || live(id) != null);
    }

    /** Standbys count too. */
    public synchronized boolean allMembersAnswer() {
        return IntStream.range(0, statuses.length)
                .allMatch(id -> id == node.slot() || !node.members().isMember(id) || answers(id));
    }

    /** Whether a member that answers has that segment on its disk. */
    public synchronized boolean anyHas(long segment) {
        return IntStream.range(0, statuses.length).anyMatch(id -> answers(id) && has(statuses[id], segment));
    }

    public boolean anyVoterHas(long segment) {
        return furthest(peer -> has(peer, segment) ? 1 : 0) > 0;
    }

    private boolean has(ArchiveStatus peer, long segment) {
        return peer.oldest() <= segment
                && peer.commit() >= segment + node.geometry().segmentBytes();
    }

    public boolean anyHasLatelyRead(long segment) {
        return furthest(peer -> peer.latelyRead().contains(segment) ? 1 : 0) > 0;
    }

    /**
     * Where a copy of the log should start so as to miss nothing: the first position that the members hold, have not found in the store,
     * and can lead up to the leader's log from. A standby may be far away, so it is not asked for what the copy would not keep.
     */
    public synchronized long copyStart(long leaderOldest, long wouldKeepFrom) {
        long leastOfStandby = Math.max(wouldKeepFrom, storedEnd());
        holdings.clear();
        for (int id = 0; id < statuses.length; id++) {
            if (answers(id)) {
                long from = Math.max(statuses[id].oldest(), statuses[id].storedEnd());
                holdings.add(node.members().isVoter(id) ? from : Math.max(from, leastOfStandby), statuses[id].commit());
            }
        }
        return holdings.start(leaderOldest);
    }

    /** Whether a majority answers, and the others have had time to. */
    boolean hasHeardEnough() {
        return majorityAnswers() && (allAnswer() || node.nowNs() - startedNs >= silenceNs());
    }

    /**
     * Where the other members are known to keep the stream from, by their latest answers.
     *
     * @param oldest the oldest position that this node has in any tier
     */
    public synchronized long keptFrom(long oldest) {
        return addAnswers(holdings.clear(), node.slot()).start(oldest);
    }

    /**
     * No other member can keep anything before this, so it is never after {@link #keptFrom}. An answer is out of date when it comes, so
     * a member's range is taken to end where it said only if the member has been seen to get no further. Nor can a silent one's be known.
     *
     * @param limitStart by slot, how much that member would let go as it caught up, whatever it holds
     */
    public synchronized long mayBeKeptFrom(long oldest, IntToLongFunction limitStart) {
        holdings.clear();
        for (int id = 0; id < statuses.length; id++) {
            ArchiveStatus peer = prompt(id);
            if (peer != null) {
                boolean isStalled = heardNs[id] - MAX_QUERY_GAP_NS >= stalledSinceNs[id];
                holdings.add(heldFrom(peer), isStalled ? peer.commit() : Holdings.NO_BOUND);
            } else if (id != node.slot() && node.members().isMember(id)) {
                holdings.add(Math.max(limitStart.applyAsLong(id), lastKnownOldest(id)), Holdings.NO_BOUND);
            }
        }
        return holdings.start(oldest);
    }

    /** Adds what each member says that it holds, unless its next answer is overdue, or it is in the slot that is left out. */
    synchronized Holdings addAnswers(Holdings to, int leftOut) {
        for (int id = 0; id < statuses.length; id++) {
            if (id != leftOut && prompt(id) != null) {
                to.add(heldFrom(statuses[id]), statuses[id].commit());
            }
        }
        return to;
    }

    /** A node that was given no cold tier cannot see how much its peers keep in theirs. */
    private long heldFrom(ArchiveStatus peer) {
        return peer.storedEnd() >= 0 && !node.settings().cold().exists() ? 0 : peer.oldest();
    }

    /** That member has nothing before this. */
    long lastKnownOldest(int id) {
        ArchiveStatus last = last(id);
        return last == null ? 0 : last.oldest();
    }

    /** What the slot's present member last said, however long ago; or null. */
    synchronized ArchiveStatus last(int id) {
        return statuses[id] != null && statuses[id].node() == node.members().idAt(id) ? statuses[id] : null;
    }

    /** As {@link #last}, but null if its next answer is overdue. */
    synchronized ArchiveStatus prompt(int id) {
        return answers(id) && node.nowNs() - heardNs[id] < OVERDUE_NS ? last(id) : null;
    }

    /** No voter that answers has anything before this on its disk; {@link Long#MAX_VALUE} if none answers. */
    public long oldestOnVoters() {
        long oldest = Long.MAX_VALUE;
        for (int id = 0; id < statuses.length; id++) {
            ArchiveStatus peer = live(id);
            oldest = peer == null ? oldest : Math.min(oldest, peer.oldest());
        }
        return oldest;
    }

    /** The greatest value of any voter that answers, or -1. */
    public long furthest(ToLongFunction<ArchiveStatus> field) {
        long furthest = -1;
        for (int id = 0; id < statuses.length; id++) {
            ArchiveStatus peer = live(id);
            furthest = peer == null ? furthest : Math.max(furthest, field.applyAsLong(peer));
        }
        return furthest;
    }

    /** Null for this node, for one that is no voter, and for a peer that has fallen silent. */
    public synchronized ArchiveStatus live(int id) {
        return node.members().isVoter(id) && answers(id) ? statuses[id] : null;
    }

    private boolean answers(int id) {
        return last(id) != null && node.nowNs() - heardNs[id] < silenceNs();
    }

    private long silenceNs() {
        return TICKS_UNTIL_SILENT * node.settings().backgroundTickNs();
    }
}
