package io.kestrel.server.retention;

import io.kestrel.archive.HintFile;
import io.kestrel.consensus.Membership;
import io.kestrel.server.runtime.NodeContext;
import io.kestrel.transport.ExpiredEnd;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;

/** What the peers last said of their archives. For any thread. */
public final class PeerArchives {
    /** Peers are asked at least this often, however long the election timeout is. */
    public static final long MAX_QUERY_GAP_NS = TimeUnit.MILLISECONDS.toNanos(300);

    /** Well within the time for which clients and retries wait before they believe that something is missing. */
    private static final long OVERDUE_NS = 3 * MAX_QUERY_GAP_NS;

    private static final int TICKS_UNTIL_SILENT = 20;
    private static final int NO_MEMBER = -1;

    private final NodeContext node;
    private final ArchiveStatus[] statuses;
    private final long[] heardNs;
    private final long[] retentionsNs;
    /** As {@link ArchiveStatus#sizeLimits}. */
    private final long[] sizeLimits;
    /** By slot, the member's ID at the last review. */
    private final int[] memberIds = new int[Membership.SLOTS];
    /** The set of slots whose member has been removed. What a file or another peer says of them may be of that member. */
    private int vacated;

    private final long startedNs;

    private volatile long agedEnd;
    private volatile long coldAgedEnd;
    private volatile long retentionInForceNs = Long.MAX_VALUE;

    private volatile boolean hasSeenLoss;
    private long keptAtListing = Long.MAX_VALUE;

    /** Null until the first {@link #reviewSizeLimits}. */
    private SizeLimits known;

    /** How far this process had let the log expire when its limit last rose; -1 if an earlier process reached that limit. */
    private long raisedAt;

    public PeerArchives(NodeContext node) {
        this.node = node;
        this.statuses = new ArchiveStatus[Membership.SLOTS];
        this.heardNs = new long[statuses.length];
        this.retentionsNs = new long[statuses.length];
        this.sizeLimits = new long[statuses.length];
        this.startedNs = node.nowNs();
        Arrays.fill(memberIds, NO_MEMBER);
    }

    public synchronized void onAccount(ArchiveStatus status) {
        statuses[status.slot()] = status;
        heardNs[status.slot()] = node.nowNs();
        for (int id = 0; id < status.sizeLimits().size(); id++) {
            // A node that was wiped may never hear from one that is down.
            sizeLimits[id] = id == status.slot() || takesHearsayOf(id)
                    ? status.sizeLimits().get(id)
                    : sizeLimits[id];
        }
    }

    public synchronized long sizeLimitBytes(int id) {
        return sizeLimits[id];
    }

    /**
     * For one thread, which may wait for the disk: takes this node's size limit, and makes the peers' outlast a restart.
     *
     * @param letGoEnd where the last segment ends that this process has let expire, or 0
     * @param oldest the start of this node's disk
     */
    public void reviewSizeLimits(long ownBytes, long letGoEnd, long oldest, HintFile<SizeLimits> record) {
        SizeLimits saved = record.get();
        SizeLimits present;
        synchronized (this) {
            sizeLimits[node.slot()] = ownBytes;
            for (int id = 0; id < sizeLimits.length; id++) {
                forgetIfRemoved(id);
                sizeLimits[id] = takesHearsayOf(id) ? recordedLimit(id, saved) : sizeLimits[id];
            }
            if (node.geometry().segmentStart(ownBytes) > (known == null ? saved : known).ofSlot(node.slot())) {
                raisedAt = letGoEnd;
            } else if (known == null && saved.isOwnReached()) {
                raisedAt = -1;
            }
            boolean isUnreached = letGoEnd == raisedAt;
            long[] starts = new long[isUnreached ? statuses.length : 0];
            Arrays.setAll(
                    starts,
                    id -> statuses[id] == null ? saved.oldestOfSlot(id) : Math.min(oldest, statuses[id].oldest()));
            present = new SizeLimits(sizeLimits.clone(), !isUnreached, starts);
            known = present;
        }
        if (!present.isSameAs(saved)) {
            record.save(present);
        }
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

    /** From {@link io.kestrel.archive.Retention#agedEnd}. */
    public void setAgedEnd(long position) {
        agedEnd = position;
    }

    /** No tier has anything before this, and all of that is too old, so no silent member is awaited for it. */
    public void setColdAgedEnd(long position) {
        coldAgedEnd = position;
    }

    /** This node's {@code retention}, or its earlier one: see {@link RetentionGrace}. */
    public long retentionInForceNs() {
        return retentionInForceNs;
    }

    void setRetentionInForce(long retentionNs) {
        retentionInForceNs = retentionNs;
    }

    /** The shortest retention that a majority would act on. A silent peer counts as keeping everything. */
    synchronized long majorityRetentionNs() {
        for (int id = 0; id < retentionsNs.length; id++) {
            ArchiveStatus peer = live(id);
            retentionsNs[id] = peer == null ? Long.MAX_VALUE : peer.retentionNs();
        }
        retentionsNs[node.slot()] = retentionInForceNs;
        return node.members().majorityAtMost(retentionsNs);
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

    /**
     * Where the stream starts as clients see it: all before this is on record as expired, and no node keeps it. A silent
     * node is taken to have let go what the others have, unless it may keep more by size than any of them. It is negative while too few peers answer for this node to tell, or one that may keep more is silent, however long: only its removal shows that it is gone. See {@link ExpiredEnd}.
     *
     * @param recordedEnd as {@link io.kestrel.archive.Expiry#end}
     * @param oldest the oldest position that this node has in any tier
     */
    public synchronized long expiredEnd(long recordedEnd, long oldest) {
        long end = Math.min(recordedEnd, oldest);
        long doubtedFrom = keptAtListing;
        long awaitedFrom = Long.MAX_VALUE;
        long mostKeptBytes = mostKeptBytes(oldest);
        for (int id = 0; id < statuses.length; id++) {
            ArchiveStatus peer = live(id);
            long keptFrom = keptBy(id, oldest);
            if (isSilentMember(id) && node.geometry().segmentStart(sizeLimits[id]) > mostKeptBytes) {
                awaitedFrom = Math.min(awaitedFrom, lastKnownOldest(id));
            }
            if (node.nowNs() - heardNs[id] < OVERDUE_NS) {
                end = Math.min(end, keptFrom);
            } else {
                doubtedFrom = Math.min(doubtedFrom, keptFrom);
            }
            // A node that was given no cold tier cannot see how much its peers keep in theirs.
            end = peer != null
                            && peer.storedEnd() >= 0
                            && !node.settings().cold().exists()
                    ? 0
                    : end;
        }
        // What is too old has expired whoever still holds it: that node may be unable to read it, and so to let it go.
        long aged = Math.min(agedEnd, Math.min(recordedEnd, oldest));
        end = Math.max(end, aged);
        boolean isTooSoon = !allAnswer() && node.nowNs() - startedNs < silenceNs();
        // Age is judged by a majority's clocks and settings, but size by each node alone.
        boolean needsMajority = recordedEnd < oldest || node.settings().expireBySize();
        if (oldest > 0 && (isTooSoon || Math.max(doubtedFrom, aged) < end || (needsMajority && !majorityAnswers()))) {
            return ExpiredEnd.UNKNOWN;
        }
        awaitedFrom = Math.max(awaitedFrom, Math.max(aged, coldAgedEnd));
        return awaitedFrom < end ? ExpiredEnd.atLeast(awaitedFrom) : end;
    }

    /** Where the members that answer, standbys too, keep the stream from, given the oldest position that this node has in any tier. */
    public synchronized long keptFrom(long oldest) {
        long from = Long.MAX_VALUE;
        for (int id = 0; id < statuses.length; id++) {
            from = Math.min(from, keptBy(id, oldest));
        }
        return from;
    }

    /**
     * The cold tier's start has been taken from a listing. What a peer has let go since may be in the store by now.
     *
     * @param keptBefore {@link #keptFrom}, as of just before the listing
     */
    public synchronized void onStoreListed(long keptBefore) {
        keptAtListing = keptBefore;
    }

    /** As {@link #keptFrom}, but a silent member counts too. */
    public synchronized long mayBeKeptFrom(long oldest) {
        long from = keptFrom(oldest);
        for (int id = 0; id < statuses.length; id++) {
            from = isSilentMember(id) ? Math.min(from, lastKnownOldest(id)) : from;
        }
        return from;
    }

    /** The greatest limit of a voter that answers. One that may just have been raised counts only as far as it is filled. */
    private long mostKeptBytes(long oldest) {
        long least = known == null || !known.isOwnReached() ? 0 : sizeLimits[node.slot()];
        long most = filledBytes(node.slot(), oldest, furthest(ArchiveStatus::commit));
        for (int id = 0; id < statuses.length; id++) {
            ArchiveStatus peer = live(id);
            if (peer != null) {
                least = Math.min(least, sizeLimits[id]);
                most = Math.max(most, filledBytes(id, peer.oldest(), peer.commit()));
            }
        }
        return Math.max(least, most);
    }

    private long filledBytes(int id, long oldest, long commit) {
        long filesEnd = node.geometry().segmentStart(commit)
                + node.geometry().bytesOf(1 + node.settings().spareSegments());
        return Math.min(sizeLimits[id], filesEnd - oldest);
    }

    private void forgetIfRemoved(int slot) {
        int id = node.members().isMember(slot) ? node.members().idAt(slot) : NO_MEMBER;
        if (slot != node.slot() && memberIds[slot] != NO_MEMBER && memberIds[slot] != id) {
            statuses[slot] = null;
            sizeLimits[slot] = 0;
            vacated |= Membership.setOf(slot);
        }
        memberIds[slot] = id;
    }

    /** Earlier releases never asked a standby for its limit, so it may keep everything. */
    private long recordedLimit(int slot, SizeLimits saved) {
        return saved.isOfEarlierRelease() && node.members().isStandby(slot) ? Long.MAX_VALUE : saved.ofSlot(slot);
    }

    private boolean takesHearsayOf(int slot) {
        return sizeLimits[slot] == 0 && !Membership.contains(vacated, slot);
    }

    private boolean isSilentMember(int id) {
        return id != node.slot() && node.members().isMember(id) && !answers(id);
    }

    private long lastKnownOldest(int id) {
        return statuses[id] != null ? statuses[id].oldest() : known == null ? 0 : known.oldestOfSlot(id);
    }

    /** What a peer has from before a gap is no start of the stream. */
    private long keptBy(int id, long oldest) {
        return answers(id) && statuses[id].commit() >= oldest ? statuses[id].oldest() : Long.MAX_VALUE;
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
