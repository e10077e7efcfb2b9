package io.kestrel.server.tiering;

import io.kestrel.log.Counter;
import io.kestrel.server.retention.ArchiveStatus;
import io.kestrel.server.retention.PeerArchives;
import io.kestrel.server.runtime.NodeContext;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Decides when this node uploads the unfinished segment, and knows how far the cold tier has it.
 *
 * <p>The holder of the upload lease does so every 20 s. The lease goes by whole segments, so a node may keep it although it no longer
 * gets the stream. Therefore any voter uploads once it has had committed bytes for half a minute that no node reports as stored.
 */
public final class TailSchedule {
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

    /** What this node last found in every store. */
    private volatile Mark stored;
    /** The oldest commit position that is not known to be stored. */
    private volatile Mark unstored;
    /** What an operator waits for. */
    private volatile Mark requested;

    /** An operator repeats the request until it is met, so one that has not come again by then has been given up. */
    private volatile long requestLapsesNs = Long.MIN_VALUE;

    /** What this node last checked afresh for an operator, and when it began to. */
    private volatile Mark confirmed;

    public TailSchedule(NodeContext node, PeerArchives peers, LongSupplier history) {
        this.node = node;
        this.peers = peers;
        this.history = history;
        this.stored = mark(0);
        this.unstored = stored;
        this.requested = stored;
        this.confirmed = stored;
    }

    /** For any thread: this node has seen that every store has the stream up to here, within a segment; or 0. */
    public long storedEnd() {
        return endOf(stored);
    }

    /** For the digest worker's thread: an operator waits until the cold tier has all before that offset. */
    public void request(long end) {
        if (end > endOf(requested) || !isRequested()) {
            requested = mark(end);
        }
        requestLapsesNs = node.nowNs() + REQUEST_LIFE_NS;
    }

    /** For any thread. */
    public ArchiveStatus.Confirmation confirmation() {
        Mark latest = confirmed;
        return new ArchiveStatus.Confirmation(endOf(latest), node.nowNs() - latest.atNs);
    }

    /** For the digest worker's thread, which never waits for the store. {@code segmentsEnd} is as {@link io.kestrel.archive.cold.ColdTier#storedEnd}. */
    public void review(long commit, long segmentsEnd) {
        long known = knownEnd(segmentsEnd);
        if (endOf(unstored) <= known && commit > known) {
            unstored = mark(commit);
        }
        node.counters().set(Counter.COLD_TAIL_END, known);
        node.counters().set(Counter.COLD_WAIT_NS, waitNs(unstored, known));
    }

    boolean isDue(boolean holdsLease, long segmentsEnd) {
        if (holdsLease) {
            return isRequested() || node.nowNs() - stored.atNs >= HOLDERS_GAP_NS;
        }
        long known = knownEnd(segmentsEnd);
        long turnNs = (node.slot() + 1) * TURN_NS;
        return (isRequested() && node.nowNs() - requested.atNs >= turnNs)
                || waitNs(unstored, known) >= OTHERS_PATIENCE_NS + turnNs;
    }

    /** What was stored before a request does not meet it, as the store may have been emptied or unmounted since. */
    boolean isRequested() {
        return node.nowNs() < requestLapsesNs && requested.atNs >= confirmed.atNs;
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

    /** The store is another than before, so the holder fills it at once. */
    void forget() {
        stored = new Mark(0, 0, node.nowNs() - HOLDERS_GAP_NS);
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
