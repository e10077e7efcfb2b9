package io.kestrel.server;

import io.kestrel.archive.Catalog;
import io.kestrel.archive.Imprint;
import io.kestrel.archive.cold.ColdReader;
import io.kestrel.archive.cold.Index;
import java.io.UncheckedIOException;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Looks, in the background, for signs that the cold tier has more of the stream than the cluster. That is what restoring
 * old copies on every node leaves, and nothing on the disks themselves shows it. It looks when the node starts and when
 * it comes to lead; no election waits for the store.
 */
final class ColdTierCheck {
    private static final int TIMEOUTS_BEFORE_RETRY = 10;
    private static final long NOT_WANTED = -1;

    /**
     * @param history the one in which this node looked
     * @param end how far the store reaches, at least; {@link Long#MAX_VALUE} if it has another stream or a later history
     * @param atNs when the store had answered
     */
    record Evidence(long history, long end, long atNs) {}

    private final Context node;
    private final Storage storage;
    private final ColdReader cold;
    private final Catalog catalog;
    private final AtomicLong wantedFrom;

    private volatile Evidence evidence = new Evidence(0, 0, 0);
    private long dueNs = Long.MIN_VALUE;
    private long claimedNs;

    ColdTierCheck(Context node, Storage storage) {
        this.node = node;
        this.storage = storage;
        this.cold = storage.store == null
                ? null
                : new ColdReader(storage.store, node.geometry(), node.host().memory());
        this.catalog = storage.segments.catalog(node.host().memory());
        this.wantedFrom = new AtomicLong(storage.chain.position());
    }

    /** For any thread: asks for another look, from that position on, unless one is still owed. */
    void lookFrom(long position) {
        wantedFrom.compareAndSet(NOT_WANTED, position);
    }

    /** For any thread: what the store was seen to hold beyond a log that ends there; null if nothing. */
    Evidence beyond(long logEnd) {
        Evidence seen = evidence;
        return seen.end > logEnd && seen.history == storage.history().id() ? seen : null;
    }

    /** Takes a step, and returns whether there was one. Failures are left to the cold tier's upkeep to report. */
    boolean advance() {
        long seenNs = claimedNs;
        claimedNs = storage.guard.claimedNs();
        if (seenNs != 0 && seenNs != claimedNs) {
            // This may be another store than the last look saw, as when the cluster was formatted before it was
            // mounted.
            lookFrom(storage.terms.commit());
        }
        long from = wantedFrom.get();
        if (node.nowNs() < dueNs) {
            return false;
        }
        try {
            storage.guard.record();
            if (storage.history().isBegunBy(storage.terms.commit())) {
                storage.store.recordHistory();
            }
            if (from != NOT_WANTED) {
                look(from);
                wantedFrom.set(NOT_WANTED);
            }
            return from != NOT_WANTED;
        } catch (UncheckedIOException e) {
            dueNs = node.nowNs() + TIMEOUTS_BEFORE_RETRY * node.settings().electionTimeoutNs();
            return false;
        }
    }

    private void look(long from) {
        long history = storage.history().id();
        Index index = cold.nextFrom(node.geometry().segmentStart(from));
        if (index != null) {
            // If the store was out until now, the log may have overtaken it with other messages.
            Imprint own = catalog.get(index.imprint().segment());
            note(
                    history,
                    own == null || own.equals(index.imprint()) ? index.imprint().end() : Long.MAX_VALUE);
        }
        if (storage.store.readHistory().id() > history) {
            note(history, Long.MAX_VALUE);
        }
    }

    private void note(long history, long end) {
        if (evidence.history != history || evidence.end < end) {
            evidence = new Evidence(history, end, node.nowNs());
        }
    }
}
