package io.kestrel.server.retention;

import io.kestrel.archive.Expiry;
import io.kestrel.archive.Fields;
import io.kestrel.archive.RecordType;
import io.kestrel.archive.Retention;
import io.kestrel.archive.Segments;
import io.kestrel.consensus.LoggedExpiry;
import io.kestrel.consensus.Membership;
import io.kestrel.consensus.ReplicatedState;
import io.kestrel.log.ClusterVersion;
import io.kestrel.server.runtime.NodeContext;
import io.kestrel.transport.ExpiredEnd;
import java.util.function.IntToLongFunction;
import java.util.function.LongSupplier;

/**
 * Where the stream starts. All before that has expired, and whatever else no member can supply is missing. The start is
 * in the log, and passes what some voter has let go on purpose and the members' {@link Holdings} do not reach. A silent member
 * is taken to keep as much as its size limit allows. None of this is a reason to delete anything. For any thread.
 */
public final class StreamStart {
    /** The size limit of a member that keeps everything. */
    public static final int NO_LIMIT = Integer.MAX_VALUE;

    /** By slot, the bytes that each member kept, or 0. Only the releases before 0.3.0 wrote this file. */
    public static final RecordType<long[]> RELEASED_LIMITS =
            new RecordType<>("size-limits", Fields::nextLongs, (limits, out) -> out.putLongs(limits));

    private final NodeContext node;
    private final PeerArchives peers;
    private final ReplicatedState state;
    private final LoggedExpiry log;
    private final Segments segments;
    private final ExpiryOrders orders;
    private final Expiry record;
    private final LongSupplier commit;
    private final long[] releasedLimits;
    /** Made once, as feeds ask too often to allocate. */
    private final IntToLongFunction limitStart;

    private volatile long ownLimitBytes;
    private volatile long unexpiredFrom = Holdings.NO_BOUND;
    private volatile long followedStart;
    private volatile long agedEnd;
    private volatile long coldAgedEnd;
    private volatile long keptAtListing = Long.MAX_VALUE;

    public StreamStart(
            NodeContext node,
            PeerArchives peers,
            ReplicatedState state,
            ExpiryOrders orders,
            Segments segments,
            LongSupplier commit) {
        this.node = node;
        this.peers = peers;
        this.state = state;
        this.log = state.expiry();
        this.segments = segments;
        this.orders = orders;
        this.record = segments.expiry();
        this.commit = commit;
        this.limitStart = slot -> startUnder(sizeLimitOf(slot));
        this.releasedLimits = segments.hintFile(RELEASED_LIMITS).get();
    }

    /** For the housekeeping thread. */
    public void onReview(Retention retention) {
        ownLimitBytes = retention.sizeLimitBytes();
        agedEnd = retention.agedEnd();
        unexpiredFrom = retention.unexpiredFrom();
    }

    /** As {@link Retention#unexpiredFrom}. If the log's start is after this, it was logged too far. */
    public long unexpiredFrom() {
        return unexpiredFrom;
    }

    /** No tier has anything before this, and all of that is too old, so no silent member is awaited for it. */
    public void setColdAgedEnd(long position) {
        coldAgedEnd = position;
    }

    /**
     * The cold tier's start has been taken from a listing. What a peer has let go since may be in the store by now.
     *
     * @param keptBefore {@link PeerArchives#keptFrom}, as of just before the listing
     */
    public void onStoreListed(long keptBefore) {
        keptAtListing = keptBefore;
    }

    /**
     * What readers are told, as an {@link ExpiredEnd}. They do not wait for a start that is due to be logged, or they
     * might never find one while segments keep expiring.
     *
     * @param oldest the oldest position that this node has in any tier
     */
    public long expiredEnd(long oldest) {
        long start = Math.min(oldest, Math.max(orders.loggedStart(), due(oldest)));
        long lackedEnd = Math.min(oldest, peers.keptFrom(oldest));
        long letGoEnd = Math.max(record.end(), peers.furthest(ArchiveStatus::expiredEnd));
        boolean mayTurnUp = !node.settings().cold().exists() && peers.mayBeKeptFrom(oldest, limitStart) < lackedEnd;
        boolean isOpen =
                (start < lackedEnd && (start < letGoEnd || mayTurnUp)) || (start < oldest && !peers.hasHeardEnough());
        return isOpen ? ExpiredEnd.atLeast(start) : start;
    }

    /** The start by what this node has itself let go or found too old. The leader logs the furthest of the voters'. */
    public long due(long oldest) {
        long letGoEnd = Math.min(record.end(), oldest);
        long keptFrom = Math.min(keptAtListing, peers.keptFrom(oldest));
        keptFrom = Math.min(keptFrom, Math.max(coldAgedEnd, peers.mayBeKeptFrom(oldest, limitStart)));
        // What is too old has expired whoever holds it: that node may be unable to read it, and so to let it go.
        return Math.min(letGoEnd, Math.max(keptFrom, agedEnd));
    }

    /**
     * The set of members without each of which the stream would start later. A member that is silent, or behind a gap, counts for what
     * the logged start has not passed. Only members that answer can stand in for it.
     *
     * @param oldest the oldest position that this node has in any tier
     * @param storedEnd how far the cold tier has the stream; negative if that is not known
     */
    public int soleHolders(long oldest, long storedEnd) {
        long onEveryVoter = Math.max(0, Retention.expirableEnd(node.geometry(), commit.getAsLong()));
        long expiredEnd = Math.max(Math.max(orders.end(), orders.withheldEnd()), Math.max(agedEnd, coldAgedEnd));
        long withAll = heldWithout(-1, oldest, storedEnd).start(onEveryVoter);
        int holders = 0;
        for (int slot = 0; slot < Membership.SLOTS; slot++) {
            if (node.members().isMember(slot)) {
                long without = Math.min(
                        onEveryVoter, heldWithout(slot, oldest, storedEnd).start(onEveryVoter));
                long with = Math.min(withAll, Math.max(orders.loggedStart(), mayHoldFrom(slot)));
                holders |= Math.max(expiredEnd, with) < without ? Membership.setOf(slot) : 0;
            }
        }
        return holders;
    }

    private Holdings heldWithout(int slot, long oldest, long storedEnd) {
        Holdings held = peers.addAnswers(new Holdings(), slot).add(oldest, storedEnd);
        return slot == node.slot() ? held : held.add(segments.oldest(), Holdings.NO_BOUND);
    }

    private long mayHoldFrom(int slot) {
        return slot == node.slot()
                ? segments.oldest()
                : Math.max(peers.lastKnownOldest(slot), peers.prompt(slot) == null ? limitStart.applyAsLong(slot) : 0);
    }

    /** How many segments that member keeps: as it last said, or else by the log, or else by an earlier release's file. */
    public int sizeLimitOf(int slot) {
        ArchiveStatus last = peers.last(slot);
        long bytes = slot == node.slot()
                ? inPresentTerms(ownLimitBytes, true)
                : last == null
                        ? 0
                        : inPresentTerms(
                                last.expiry().sizeLimitBytes(),
                                last.expiry().clusterVersion() < ClusterVersion.RELEASE_0_4);
        LoggedExpiry.State logged = log.committed();
        if (bytes == 0 && orders.wasGivenUp(slot)) {
            return 0;
        }
        if (bytes == 0 && logged != null) {
            return logged.sizeLimits().getOrDefault(node.members().idAt(slot), NO_LIMIT);
        }
        // A later member may have the slot of the one of which that file speaks.
        boolean isFirstInSlot = slot < releasedLimits.length && node.members().idAt(slot) == slot;
        bytes = bytes == 0 && isFirstInSlot ? releasedLimits[slot] : bytes;
        return bytes == 0
                ? NO_LIMIT
                : (int) Math.min(NO_LIMIT, bytes / node.geometry().segmentBytes());
    }

    /** A member that went silent before it had told of the raise is still known by a limit that counts its spare segments. */
    private long inPresentTerms(long limitBytes, boolean countsSpares) {
        long spareBytes = node.geometry().bytesOf(node.settings().spareSegments());
        boolean isAsWanted = !countsSpares || limitsCountSpares() || limitBytes == Long.MAX_VALUE;
        return isAsWanted || limitBytes <= spareBytes ? limitBytes : limitBytes - spareBytes;
    }

    /** Before version 10 a limit counts the spare segments, and so each node had to guess that a silent member has as many spare segments as it has itself. */
    private boolean limitsCountSpares() {
        return state.version().inForce() < ClusterVersion.RELEASE_0_4;
    }

    /** As {@link Retention.Custody#smallestCopyStart}. A member that has never run has no copy. */
    public long smallestCopyStart() {
        return log.inForce().sizeLimits().values().stream()
                .filter(segments -> segments > 0)
                .mapToLong(this::startUnder)
                .reduce(0, Math::max);
    }

    /** Before the first review: whether this node has run with a size limit before, or with an earlier release's. */
    public boolean hasRecordOfOwnLimit() {
        return log.inForce().sizeLimits().containsKey(node.id())
                || (node.slot() < releasedLimits.length && releasedLimits[node.slot()] > 0);
    }

    /** Brings the node's own record of expiry up to the log's start, or back to a start that was mended or that the operator has chosen. */
    public void followLog() {
        if (orders.choice().keeps() && orders.isChoiceDue()) {
            record.takeBackTo(orders.choice().position());
        } else if (log.committed() != null && log.inForce().history() == orders.history()) {
            long logged = orders.logged().start();
            if (logged < followedStart) {
                record.takeBackTo(Math.max(logged, segments.oldest()));
            }
            record.extendTo(logged);
            followedStart = logged;
        }
    }

    /** Where a copy that is level starts, if its files may fill that many segments. */
    private long startUnder(int limitSegments) {
        long fullSegments = (long) limitSegments
                - 1
                - (limitsCountSpares() ? node.settings().spareSegments() : 0);
        return node.geometry().segmentStart(commit.getAsLong())
                - fullSegments * node.geometry().segmentBytes();
    }
}
