package io.kestrel.server.tiering;

import io.kestrel.log.Counter;
import io.kestrel.server.ownership.StoreGuard;
import io.kestrel.server.retention.ArchiveStatus;
import io.kestrel.server.retention.PeerArchives;
import io.kestrel.server.runtime.NodeContext;
import io.kestrel.transport.Network;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/**
 * Decides when this node uploads the unfinished segment, and knows how far the cold tier has it.
 *
 * <p>The holder of the upload lease does so every 20 s. The lease goes by whole segments, so a node may keep it although it no longer
 * gets the stream. Therefore any voter uploads once it has had committed bytes for half a minute that no node reports as stored.
 * Each store of a list has its own schedule, so one that is down or hangs holds up no other.
 */
final class TailSchedule {
    private static final long HOLDERS_GAP_NS = TimeUnit.SECONDS.toNanos(20);
    private static final long OTHERS_PATIENCE_NS = TimeUnit.SECONDS.toNanos(30);
    /** The other nodes step in one after another, this far apart. */
    private static final long TURN_NS = TimeUnit.SECONDS.toNanos(1);

    private static final long REQUEST_LIFE_NS = TimeUnit.SECONDS.toNanos(1);

    /** An offset in one history, and when it was noted. */
    private record Mark(long history, long end, long atNs) {}

    private final NodeContext node;
    private final PeerArchives peers;
    private final LongSupplier history;

    private final List<OfStore> stores;
    /** The oldest commit position that is not known to be stored. */
    private volatile Mark unstored;
    /** What an operator waits for. */
    private volatile Mark requested;

    /** An operator repeats the request until it is met, so one that has not come again by then has been given up. */
    private volatile long requestLapsesNs = Long.MIN_VALUE;
    /** What this node wants stored before it stops. */
    private volatile Mark flushed;

    private volatile Mark listConfirmed;

    TailSchedule(NodeContext node, PeerArchives peers, LongSupplier history, int storeCount) {
        this.node = node;
        this.peers = peers;
        this.history = history;
        this.unstored = mark(0);
        this.requested = unstored;
        this.flushed = unstored;
        this.listConfirmed = unstored;
        this.stores = IntStream.range(0, storeCount).mapToObj(OfStore::new).toList();
    }

    OfStore of(int storeNumber) {
        return stores.get(storeNumber);
    }

    /** For any thread: this node has seen that every store has the stream up to here, within a segment; or 0. */
    long storedEnd() {
        long end = Long.MAX_VALUE;
        for (int i = 0; i < stores.size(); i++) {
            end = Math.min(end, endOf(stores.get(i).stored));
        }
        return end;
    }

    /** For the digest worker's thread: an operator waits until the cold tier has all before that offset. */
    void request(long end) {
        if (end > endOf(requested) || stores.stream().noneMatch(OfStore::isRequested)) {
            requested = mark(end);
        }
        requestLapsesNs = node.nowNs() + REQUEST_LIFE_NS;
    }

    /**
     * For one thread: this node is about to stop, so it uploads at once what no peer has. Returns whether every store is known to have
     * the stream up to a commit position that covers all that this node has acknowledged.
     *
     * @param acknowledgedEnd negative if this node follows nobody; the stores must then have its latest commit position
     */
    boolean flush(long acknowledgedEnd, long commit, long segmentsEnd) {
        if (acknowledgedEnd < 0 || endOf(flushed) < acknowledgedEnd) {
            flushed = mark(commit);
        }
        return endOf(flushed) >= acknowledgedEnd && isFlushed(segmentsEnd);
    }

    private boolean isFlushed(long segmentsEnd) {
        return endOf(flushed) <= knownEnd(segmentsEnd);
    }

    /** For any thread. */
    ArchiveStatus.Confirmation confirmation() {
        Mark latest = stores.size() == 1 ? stores.getFirst().confirmed : listConfirmed;
        return new ArchiveStatus.Confirmation(endOf(latest), node.nowNs() - latest.atNs);
    }

    /**
     * Confirms the stores of a list together: once after a start, so that a wrong list is soon reported, and whenever each store by itself has
     * been confirmed for a {@code seal}. That takes a thread of its own, so that no store's uploads wait for another store.
     */
    ColdJob newListConfirmation(ColdServices services, Network network) {
        return new ColdJob(services, network) {
            private boolean hasConfirmed;

            @Override
            boolean step() {
                if (!hasConfirmed && guard.identity() != null && guard.mayWrite()) {
                    guard.confirm();
                    hasConfirmed = true;
                }
                confirmList(guard);
                return false;
            }
        };
    }

    /** What each store has confirmed counts only if they then prove to be different places. */
    private void confirmList(StoreGuard guard) {
        long inHistory = history.getAsLong();
        long end = Long.MAX_VALUE;
        long beganNs = Long.MAX_VALUE;
        for (OfStore store : stores) {
            Mark latest = store.confirmed;
            end = Math.min(end, endOf(latest));
            beganNs = Math.min(beganNs, latest.atNs);
        }
        if (end > 0 && (end != listConfirmed.end || beganNs != listConfirmed.atNs)) {
            guard.confirm();
            listConfirmed = new Mark(inHistory, end, beganNs);
        }
    }

    /** For the digest worker's thread, which never waits for the store. {@code segmentsEnd} is as {@link io.kestrel.archive.cold.ColdTier#storedEnd}. */
    void review(long commit, long segmentsEnd) {
        long known = knownEnd(segmentsEnd);
        if (endOf(unstored) <= known && commit > known) {
            unstored = mark(commit);
        }
        node.counters().set(Counter.COLD_TAIL_END, known);
        node.counters().set(Counter.COLD_WAIT_NS, waitNs(unstored, known));
    }

    /** One store's part of the schedule. */
    final class OfStore {
        /** Which store of the list. */
        final int number;
        /** What this node last found in the store. */
        private volatile Mark stored = unstored;
        /** What this node last checked afresh for an operator, and when it began to. */
        private volatile Mark confirmed = unstored;
        /** How far {@link UploadAhead} has found whole segments here. */
        private volatile Mark ahead = unstored;

        private OfStore(int number) {
            this.number = number;
        }

        /** While another store is down, no node reports anything as stored, so every voter then keeps to the holder's gap. */
        boolean isDue(boolean holdsLease, long segmentsEnd) {
            if (endOf(flushed) > endOf(stored) && !isFlushed(segmentsEnd)) {
                return true;
            }
            boolean hasRested = node.nowNs() - stored.atNs >= HOLDERS_GAP_NS;
            if (holdsLease) {
                return isRequested() || hasRested;
            }
            long turnNs = (node.slot() + 1) * TURN_NS;
            return (isRequested() && node.nowNs() - requested.atNs >= turnNs)
                    || (hasRested && waitNs(unstored, knownEnd(segmentsEnd)) >= OTHERS_PATIENCE_NS + turnNs);
        }

        /** Whether an operator waits, and for nothing beyond that offset. */
        boolean isRequestedWithin(long end) {
            return isRequested() && endOf(requested) <= end;
        }

        void onConfirmed(long inHistory, long end, long beganNs) {
            confirmed = new Mark(inHistory, end, beganNs);
        }

        /** @param beganNs when the commit position {@code end} was read */
        void onStored(long inHistory, long end, long beganNs) {
            stored = new Mark(inHistory, end, beganNs);
        }

        long aheadEnd() {
            return endOf(ahead);
        }

        void setAheadEnd(long end) {
            ahead = end == aheadEnd() ? ahead : mark(end);
        }

        /** The store is another than before, so the holder fills it at once. */
        void forget() {
            if (endOf(stored) > 0) {
                stored = new Mark(0, 0, node.nowNs() - HOLDERS_GAP_NS);
            }
        }

        /** What was stored before a request does not meet it, as the store may have been emptied or unmounted since. */
        private boolean isRequested() {
            return node.nowNs() < requestLapsesNs && requested.atNs >= confirmed.atNs;
        }
    }

    private long knownEnd(long segmentsEnd) {
        return Math.max(Math.max(segmentsEnd, storedEnd()), peers.furthest(ArchiveStatus::coldEnd));
    }

    private long waitNs(Mark mark, long known) {
        return endOf(mark) > known ? node.nowNs() - mark.atNs : 0;
    }

    private long endOf(Mark mark) {
        return mark.history == history.getAsLong() ? mark.end : 0;
    }

    private Mark mark(long end) {
        return new Mark(history.getAsLong(), end, node.nowNs());
    }
}
