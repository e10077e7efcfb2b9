package io.kestrel.server.retention;

import io.kestrel.consensus.Membership;
import io.kestrel.server.runtime.NodeContext;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;

/** What the peers last said of their archives. For any thread. */
public final class PeerArchives {
    /** Peers are asked at least this often, however long the election timeout is. */
    public static final long MAX_QUERY_GAP_NS = TimeUnit.MILLISECONDS.toNanos(300);

    /** Well within the time for which clients and retries wait before they believe that something is missing. */
    private static final long OVERDUE_NS = 3 * MAX_QUERY_GAP_NS;

    private static final int TICKS_UNTIL_SILENT = 20;

    private final NodeContext node;
    private final ArchiveStatus[] statuses = new ArchiveStatus[Membership.SLOTS];
    private final long[] heardNs = new long[Membership.SLOTS];
    private final long startedNs;
    private volatile boolean hasSeenLoss;

    public PeerArchives(NodeContext node) {
        this.node = node;
        this.startedNs = node.nowNs();
    }

    public synchronized void onAccount(ArchiveStatus status) {
        statuses[status.slot()] = status;
        heardNs[status.slot()] = node.nowNs();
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

    /** Whether a peer that answers has that segment on its disk. */
    public boolean anyHas(long segment) {
        long end = segment + node.geometry().segmentBytes();
        return furthest(peer -> peer.oldest() <= segment && peer.commit() >= end ? 1 : 0) > 0;
    }

    public boolean anyHasLatelyRead(long segment) {
        return furthest(peer -> peer.latelyRead().contains(segment) ? 1 : 0) > 0;
    }

    /**
     * Where a copy of the log should start so as to miss nothing: the first position, up to {@code latest}, that a peer
     * has and has not found in the store. Only a peer whose log reaches {@code leaderOldest} can lead a copy there.
     */
    public long firstUnstored(long leaderOldest, long latest) {
        long first = latest;
        for (int id = 0; id < statuses.length; id++) {
            ArchiveStatus peer = live(id);
            if (peer != null && peer.commit() >= leaderOldest) {
                first = Math.min(first, Math.max(peer.oldest(), peer.storedEnd()));
            }
        }
        return first;
    }

    /** Whether a majority answers, and the others have had time to. */
    boolean hasHeardEnough() {
        return majorityAnswers() && (allAnswer() || node.nowNs() - startedNs >= silenceNs());
    }

    /** Where the members that answer, standbys too, keep the stream from, given the oldest position that this node has in any tier. */
    public synchronized long keptFrom(long oldest) {
        long from = Long.MAX_VALUE;
        for (int id = 0; id < statuses.length; id++) {
            from = answers(id) ? Math.min(from, statuses[id].keptFrom(oldest)) : from;
        }
        return from;
    }

    /** As {@link #keptFrom}, but a silent member counts too. */
    public synchronized long mayBeKeptFrom(long oldest) {
        long from = keptFrom(oldest);
        for (int id = 0; id < statuses.length; id++) {
            from = isSilentMember(id) ? Math.min(from, lastKnownOldest(id)) : from;
        }
        return from;
    }

    private boolean isSilentMember(int id) {
        return id != node.slot() && node.members().isMember(id) && !answers(id);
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

    /** No peer that answers has anything before this on its disk; {@link Long#MAX_VALUE} if none answers. */
    public long oldest() {
        long oldest = Long.MAX_VALUE;
        for (int id = 0; id < statuses.length; id++) {
            ArchiveStatus peer = live(id);
            oldest = peer == null ? oldest : Math.min(oldest, peer.oldest());
        }
        return oldest;
    }

    /** The greatest value of any peer that answers, or -1. */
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
        return statuses[id] != null && node.nowNs() - heardNs[id] < silenceNs();
    }

    private long silenceNs() {
        return TICKS_UNTIL_SILENT * node.settings().backgroundTickNs();
    }
}
