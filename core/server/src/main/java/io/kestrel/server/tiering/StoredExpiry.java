package io.kestrel.server.tiering;

import io.kestrel.archive.Expiry;
import io.kestrel.archive.SegmentAges;
import io.kestrel.archive.SegmentStart;
import io.kestrel.archive.cold.StoreIdentity;
import io.kestrel.archive.cold.StoreReader;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One cold store's copy of the record of {@link Expiry}, in the object {@code start}. When every disk is lost, only that tells what has
 * expired from what is missing. It belongs to one thread.
 */
final class StoredExpiry {
    private static final Logger LOG = LoggerFactory.getLogger(StoredExpiry.class);

    private final ColdJob job;
    private final StoreReader store;
    private final Expiry record;
    private final SegmentAges ages;

    /** What the object was last known to say; negative until it has been read or written. */
    private long storedEnd = -1;

    private StoreIdentity identity;
    private long history;

    /** The operator has undone an order, which the object may still state. */
    private boolean isOutdated;

    private StoredExpiry(ColdJob job, StoreReader store, SegmentAges ages) {
        this.job = job;
        this.store = store;
        this.record = job.segments.expiry();
        this.ages = ages;
    }

    static List<StoredExpiry> ofEachStore(ColdJob job, SegmentAges ages) {
        return job.cold.copies().stream()
                .map(copy -> new StoredExpiry(job, copy, ages))
                .toList();
    }

    /**
     * Extends the node's record over what the store lacks at its start, as far as that is known to have expired.
     *
     * @param first the store's oldest segment, or {@link Long#MAX_VALUE}
     */
    void explainStart(long first) {
        StoreIdentity present = job.guard.identity();
        if (!Objects.equals(identity, present) || history != job.guard.history().id()) {
            // The store that has been claimed may be an empty one, and each history has its own object.
            history = job.guard.history().id();
            identity = present;
            storedEnd = -1;
            isOutdated = job.parts.expiryRule.orders().choice().keeps();
        }
        if (isOutdated) {
            job.parts.start.followLog();
            isOutdated = !write(job.parts.expiryRule.orders().choice().position());
        }
        if (isOutdated || (first == 0 && history == 0) || first == Long.MAX_VALUE) {
            return;
        }
        if (storedEnd < first) {
            storedEnd = store.recordedExpiry();
        }
        record.extendTo(Math.min(storedEnd, first));
        if (record.end() < first && job.peers.hasSeenLoss()) {
            // Releases of format 1 did not keep the object up to date, and left only timestamps to go by.
            SegmentStart start = ages.startOf(first);
            if (start != null && start.isFormat1() && job.parts.expiryRule.looksTooOld(start.timestampNs())) {
                record.extendTo(first);
            }
        }
    }

    /** What the object was last known to say; not positive if it says nothing. */
    long end() {
        return storedEnd;
    }

    /** Has the object say that all before that position has expired. A store that is full must still expire, so this may fail. */
    void extendTo(long end) {
        if (end > Math.max(0, storedEnd)) {
            write(end);
        }
    }

    private boolean write(long end) {
        try {
            store.recordExpiry(end, ages.mayExpireBefore(end));
            storedEnd = end;
            return true;
        } catch (UncheckedIOException e) {
            LOG.debug("The store's record of expiry will be written later: {}", e.getMessage());
            return false;
        }
    }
}
