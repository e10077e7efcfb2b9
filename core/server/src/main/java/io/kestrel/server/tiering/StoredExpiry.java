package io.kestrel.server.tiering;

import io.kestrel.archive.Expiry;
import io.kestrel.archive.SegmentAges;
import io.kestrel.archive.SegmentStart;
import io.kestrel.archive.cold.Store;
import io.kestrel.archive.cold.StoreIdentity;
import io.kestrel.server.runtime.NodeContext;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import org.agrona.concurrent.UnsafeBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One cold store's copy of the record of {@link Expiry}, in the object {@code start}. When every disk is lost, only that tells what has
 * expired from what is missing. It belongs to one thread.
 */
public final class StoredExpiry {
    private static final Logger LOG = LoggerFactory.getLogger(StoredExpiry.class);
    private static final String NAME = "start";
    private static final int BYTES = 2 * Long.BYTES;

    private final TieringContext parts;
    private final Store store;
    private final Expiry record;
    private final SegmentAges ages;
    private final UnsafeBuffer buffer;

    /** What the object was last known to say; negative until it has been read or written. */
    private long storedEnd = -1;

    private StoreIdentity identity;
    private long history;

    /** The operator has undone an order, which the object may still state. */
    private boolean isOutdated;

    private StoredExpiry(NodeContext node, TieringContext parts, Store store, SegmentAges ages) {
        this.parts = parts;
        this.store = store;
        this.record = parts.segments().expiry();
        this.ages = ages;
        this.buffer = node.host().memory().allocate(BYTES);
    }

    /** What the store's object says; 0 if it is missing or damaged. */
    public static long readFrom(Store store, UnsafeBuffer buffer) {
        boolean isThere = store.get(NAME, 0, buffer, BYTES) == BYTES;
        return isThere && buffer.getLong(0) == ~buffer.getLong(Long.BYTES) ? buffer.getLong(0) : 0;
    }

    static List<StoredExpiry> ofEachStore(NodeContext node, TieringContext parts, SegmentAges ages) {
        return parts.store().copies().stream()
                .map(copy -> new StoredExpiry(node, parts, copy, ages))
                .toList();
    }

    /**
     * Extends the node's record over what the store lacks at its start, as far as that is known to have expired.
     *
     * @param first the store's oldest segment, or {@link Long#MAX_VALUE}
     */
    void explainStart(long first) {
        StoreIdentity present = parts.guard().identity();
        if (!Objects.equals(identity, present)
                || history != parts.guard().history().id()) {
            // The store that has been claimed may be an empty one, and each history has its own object.
            history = parts.guard().history().id();
            identity = present;
            storedEnd = -1;
            isOutdated = parts.expiryRule().orders().choice().keeps();
        }
        if (isOutdated) {
            parts.start().followLog();
            isOutdated = !write(parts.expiryRule().orders().choice().position());
        }
        if (isOutdated || (first == 0 && history == 0) || first == Long.MAX_VALUE) {
            return;
        }
        if (storedEnd < first) {
            storedEnd = readFrom(store, buffer);
        }
        record.extendTo(Math.min(storedEnd, first));
        if (record.end() < first && parts.peers().hasSeenLoss()) {
            // Releases of format 1 did not keep the object up to date, and left only timestamps to go by.
            SegmentStart start = ages.startOf(first);
            if (start != null && start.isFormat1() && parts.expiryRule().looksTooOld(start.timestampNs())) {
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
            buffer.putLong(0, end);
            buffer.putLong(Long.BYTES, ~end);
            store.put(NAME, buffer, BYTES);
            storedEnd = end;
            return true;
        } catch (UncheckedIOException e) {
            LOG.debug("The object {} will be written later: {}", NAME, e.getMessage());
            return false;
        }
    }
}
