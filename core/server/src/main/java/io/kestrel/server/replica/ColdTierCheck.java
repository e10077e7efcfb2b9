package io.kestrel.server.replica;

import io.kestrel.archive.DigestCatalog;
import io.kestrel.archive.SegmentDigest;
import io.kestrel.archive.cold.ColdReader;
import io.kestrel.archive.cold.Index;
import io.kestrel.archive.cold.StoreIdentity;
import io.kestrel.archive.cold.StoredHistories;
import io.kestrel.archive.cold.StoredTail;
import io.kestrel.client.KestrelException;
import io.kestrel.log.History;
import io.kestrel.log.StreamId;
import io.kestrel.server.ownership.ColdAccess;
import io.kestrel.server.ownership.HandOverWatch;
import io.kestrel.server.runtime.NodeContext;
import java.io.UncheckedIOException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Looks, in the background, for signs that the cold tier has more of the stream than the cluster. That is what restoring
 * old copies on every node leaves, and nothing on the disks themselves shows it. It looks when the node starts and when
 * it comes to lead; no election waits for the store.
 *
 * <p>Clients do wait. Until the leader or a follower has compared the log with the store, a cluster that no majority of witnesses vouched for
 * takes none of their requests. That duty is passed on in heartbeats and votes, and kept in the witness.
 */
public final class ColdTierCheck {
    private static final int TICKS_BEFORE_RETRY = 10;
    private static final long HISTORY_GAP_NS = TimeUnit.SECONDS.toNanos(5);
    private static final long NOT_WANTED = -1;

    /**
     * @param history the one in which this node looked
     * @param end how far the store reaches, at least; {@link Long#MAX_VALUE} if it has another stream or a later history
     * @param atNs when the store had answered
     */
    public record Evidence(long history, long end, long atNs) {}

    /** One request to have a log that ends there compared. Only its own answer counts. */
    static final class Comparison {
        private final long logEnd;
        private volatile boolean sawSegments;
        private volatile boolean isDone;

        private Comparison(long logEnd) {
            this.logEnd = logEnd;
        }
    }

    public final ForkCheck forkCheck;

    private final HandOverWatch handOver;
    private final NodeContext node;
    private final NodeStorage storage;
    private final ColdReader cold;
    private final StoredTail tail;
    private final DigestCatalog catalog;
    private final AtomicLong wantedFrom;

    private volatile Evidence evidence = new Evidence(0, 0, 0);
    private volatile Comparison comparison;
    private volatile Runnable wake = () -> {};
    private long dueNs = Long.MIN_VALUE;
    private StoreIdentity identity;
    private long historyDueNs = Long.MIN_VALUE;
    private long recordedHistory;

    /** The operator has said that the log need not be compared, and no leader has yet taken that up. */
    private boolean isWaived;

    public ColdTierCheck(NodeContext node, NodeStorage storage) {
        this.isWaived = storage.mode.has(StartMode.Flag.SKIPS_COLD_CHECK);
        this.forkCheck = new ForkCheck(node, storage);
        this.handOver = storage.store == null ? null : new HandOverWatch(node, storage.guard);
        this.node = node;
        this.storage = storage;
        ColdAccess access = new ColdAccess(node, storage.segments, storage.replicatedState::streamId);
        this.cold = storage.store == null ? null : access.newReader(storage.store);
        this.tail = storage.store == null ? null : access.newTail(storage.store, StoredTail.FOLDER);
        this.catalog = storage.segments.catalog(node.host().memory());
        this.wantedFrom = new AtomicLong(storage.chain.position());
    }

    /** Clients wait for a comparison, so asking for one wakes the thread that calls {@link #advance}. */
    public void wakeWith(Runnable wakeThread) {
        wake = wakeThread;
    }

    /** For any thread: asks for another look, from that position on, unless one is still owed. */
    public void lookFrom(long position) {
        wantedFrom.compareAndSet(NOT_WANTED, position);
    }

    /** For any thread: what the store was seen to hold beyond a log that ends there; null if nothing. */
    public Evidence beyond(long logEnd) {
        Evidence seen = evidence;
        return seen.end > logEnd && seen.history == storage.history().id() ? seen : null;
    }

    /** For the core's thread, as is all down to {@link #letsClientsIn}: whether the cluster has yet to compare its log with the store. */
    public boolean isOwed() {
        return cold != null && storage.witness.owesComparison();
    }

    /** As the leader says; or as this node, which leads, has found. */
    public void setOwed(boolean isOwed) {
        storage.witness.setOwesComparison(isOwed);
        isWaived &= isOwed;
    }

    /** For a node whose log ends there, and holds all that its leader's did at the election. */
    public void compare(long logEnd) {
        comparison = isOwed() ? new Comparison(logEnd) : null;
        if (comparison != null) {
            wake.run();
        }
    }

    /** Whether this node has found nothing in the store beyond that end, or the operator has said that it need not look. */
    boolean clears(long logEnd) {
        return isWaived || (comparison != null && comparison.isDone && beyond(logEnd) == null);
    }

    /** A bare mount point on one host of several must not speak for the store, so an empty one clears only a leader's own log. */
    public boolean clearsForLeader(long logEnd) {
        return clears(logEnd) && (isWaived || comparison.sawSegments);
    }

    /** A node that expects no identity in the store could take a bare mount for it, so it compares only its own log, as a leader. */
    public boolean mayCompareForLeader() {
        return isOwed() && storage.guard.generation() > 0;
    }

    /** What was compared under the last leader says nothing of the next one's log. */
    public void forgetComparison() {
        comparison = null;
    }

    /** For a leader: whether it may take clients' requests. */
    public boolean letsClientsIn(long logEnd) {
        if (isOwed() && clears(logEnd)) {
            setOwed(false);
        }
        return !isOwed();
    }

    /** Takes a step, and returns whether there was one. Failures are left to the cold tier's upkeep to report. */
    public boolean advance() {
        if (storage.guard.otherStream() != null) {
            throw new KestrelException("Node " + node.id() + " stops, as " + storage.guard.otherStream() + ".");
        }
        long present = storage.history().id();
        if (storage.guard.latestOwnerElsewhere() > present) {
            note(present, Long.MAX_VALUE);
        }
        StoreIdentity earlier = identity;
        identity = storage.guard.identity();
        if (earlier != null && !earlier.equals(identity)) {
            // This may be another store than the last look saw, as when the cluster was formatted before it was
            // mounted.
            lookFrom(storage.terms.commit());
            historyDueNs = Long.MIN_VALUE;
        }
        long from = wantedFrom.get();
        if (node.nowNs() < dueNs) {
            return false;
        }
        try {
            boolean knowsItsStream =
                    storage.knownCommit() > 0 || storage.replicatedState.streamId() != StreamId.UNKNOWN;
            storage.guard.review(storage.replicatedState.hasReadStreamId());
            forkCheck.advance();
            reviewHistoriesIfDue();
            Comparison asked = comparison;
            // A store without an identity may be a bare mount point, whose being empty shows nothing.
            if (asked != null && !asked.isDone && storage.guard.identity() != null && knowsItsStream) {
                look(asked.logEnd);
                if (handOver.mayHaveBeenGivenUp()) {
                    dueNs = retryNs();
                    return false;
                }
                asked.sawSegments = holdsSegments();
                asked.isDone = true;
            }
            if (from != NOT_WANTED) {
                look(from);
                wantedFrom.set(NOT_WANTED);
            }
            return from != NOT_WANTED;
        } catch (UncheckedIOException e) {
            dueNs = retryNs();
            return false;
        }
    }

    /** Where many objects have been deleted, a listing from the start may take minutes, so the newest recycled segment is tried first. */
    private boolean holdsSegments() {
        long recycled = storage.segments.oldest() - node.geometry().segmentBytes();
        return (recycled > 0 && cold.nextListed(recycled) >= 0) || cold.first() != Long.MAX_VALUE;
    }

    private long retryNs() {
        return node.nowNs() + TICKS_BEFORE_RETRY * node.settings().backgroundTickNs();
    }

    /**
     * Again and again, as the store may lose or damage the record, and without it nobody could find this history's segments. A
     * store that takes no writes must still be compared.
     */
    private void reviewHistoriesIfDue() {
        History history = storage.history();
        boolean isDue = history.id() != recordedHistory || node.nowNs() >= historyDueNs;
        if (isDue && history.isBegunBy(storage.terms.commit())) {
            recordedHistory = history.id();
            try {
                storage.store.histories().record(history);
                if (storage.guard.identity() != null && storage.terms.commit() > 0) {
                    handOver.review(storage.terms.isCurrent(node.nowNs()) && !storage.witness.owesComparison());
                }
                historyDueNs = node.nowNs() + HISTORY_GAP_NS;
            } catch (StoredHistories.OverlookedStream e) {
                throw new KestrelException(e.getMessage());
            } catch (UncheckedIOException _) {
                historyDueNs = retryNs();
            }
        }
    }

    private void look(long from) {
        History present = storage.history();
        long history = present.id();
        note(history, tail.list(present).end());
        Index index = cold.nextFrom(node.geometry().segmentStart(from));
        if (index != null) {
            // If the store was out until now, the log may have overtaken it with other messages.
            SegmentDigest own = catalog.get(index.imprint().segment());
            note(
                    history,
                    own == null || own.equals(index.imprint()) ? index.imprint().end() : Long.MAX_VALUE);
        }
        if (storage.store.histories().owner(storage.guard.identity(), storage.history()) > history) {
            note(history, Long.MAX_VALUE);
        }
    }

    private void note(long history, long end) {
        if (evidence.history != history || evidence.end < end) {
            evidence = new Evidence(history, end, node.nowNs());
        }
    }
}
