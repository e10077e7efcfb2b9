package io.kestrel.server.tiering;

import io.kestrel.archive.SegmentDates;
import io.kestrel.archive.Segments;
import io.kestrel.archive.StreamReader;
import io.kestrel.archive.cold.ColdReader;
import io.kestrel.archive.cold.Index;
import io.kestrel.archive.cold.Store;
import io.kestrel.consensus.MajorityClock;
import io.kestrel.log.Batch;
import io.kestrel.server.Context;
import java.io.UncheckedIOException;
import org.agrona.concurrent.UnsafeBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Works out where the cold tier starts, so that a reader is told of what has expired. It belongs to the thread of {@link ColdExpiry}. */
final class ColdStart {
    private static final Logger LOG = LoggerFactory.getLogger(ColdStart.class);
    private static final String START = "start";

    private final Context node;
    private final Tiering parts;
    private final Store store;
    private final Segments segments;
    private final ColdReader cold;
    private final StreamReader reader;
    private final SegmentDates dates;
    private final UnsafeBuffer stride;

    /** All before this is too old to keep, though the store may still have some of it. */
    private long agedEnd;

    /** What the store's object said; negative until it has been read. */
    private long storedStart = -1;

    private boolean hasSharedStart;

    ColdStart(Context node, Tiering parts, ColdReader cold, StreamReader reader, SegmentDates dates) {
        this.node = node;
        this.parts = parts;
        this.store = cold.store();
        this.segments = parts.segments();
        this.cold = cold;
        this.reader = reader;
        this.dates = dates;
        this.stride = node.host().memory().allocate(node.geometry().strideBytes());
    }

    /**
     * @param first the store's oldest segment, or {@link Long#MAX_VALUE}
     * @param oldest where the disk started before the store was listed
     */
    void review(long first, long oldest) {
        if (startsLate(first) && storedStart < 0) {
            readStart(first);
        }
        passGap(parts.tier().takeMissed(), first, oldest);
        if (segments.expiry().end() < Math.min(first, oldest)) {
            // The record may have been lost with every disk, and the age of what is left then stands in for it.
            passGap(segments.expiry().end(), first, oldest);
        }
        parts.tier().setStart(start(first, oldest));
    }

    /**
     * A store that was set up after {@code expire_by_size} had let something go starts later than age explains. So the store keeps
     * that much of the record of expiry, for when every disk is lost.
     */
    void shareStart(long first) {
        if (!startsLate(first) || hasSharedStart) {
            return;
        }
        long known = Math.min(segments.expiry().end(), first);
        try {
            if (storedStart < known) {
                stride.putLong(0, known);
                stride.putLong(Long.BYTES, ~known);
                store.put(START, stride, 2 * Long.BYTES);
            }
            hasSharedStart = known > 0;
        } catch (UncheckedIOException e) {
            // A store that is full must still be read and expired.
            LOG.debug("The object {} will be written later: {}", START, e.getMessage());
        }
    }

    private static boolean startsLate(long first) {
        return first > 0 && first != Long.MAX_VALUE;
    }

    private void readStart(long first) {
        boolean isThere = store.get(START, 0, stride, 2 * Long.BYTES) == 2 * Long.BYTES;
        storedStart = isThere && stride.getLong(0) == ~stride.getLong(Long.BYTES) ? stride.getLong(0) : 0;
        segments.expiry().extendTo(Math.min(storedStart, first));
    }

    /** That the store lacks something does not show that it has expired, so the start never passes the record of expiry. */
    private long start(long first, long oldest) {
        return Math.min(Math.min(oldest, segments.expiry().end()), Math.max(first, agedEnd));
    }

    /**
     * What grows too old before its upload leaves a gap in the store. A peer can hold up the deletion of what precedes
     * the gap for any time, and a reader in the gap must not wait for that to be told.
     */
    private void passGap(long missed, long first, long oldest) {
        if (missed < start(first, oldest) || missed >= oldest) {
            return;
        }
        long segment = node.geometry().segmentStart(missed);
        if (segment > first && cold.index(segment) != null) {
            // Deletion goes in order, so this is damage, and all before it can still be served.
            return;
        }
        long next = Math.max(segment + node.geometry().segmentBytes(), Math.min(first, oldest));
        while (next < oldest && !cold.read(next, stride)) {
            next += node.geometry().segmentBytes();
        }
        if (missed < segments.expiry().end() && followsOldSegment(segment, first)) {
            agedEnd = Math.min(next, segments.expiry().end());
            return;
        }
        // To pass what the store still has takes the same proof as to delete it.
        long timeNs = segment < first
                ? parts.peers().timeForRecordOfExpiryNs()
                : parts.peers().majorityTimeNs();
        if (dates.beganBefore(next, timeNs - node.settings().retentionNs())) {
            agedEnd = next;
            segments.expiry().extendTo(next);
        }
    }

    /**
     * The record of expiry does not show that, as {@code expire_by_size} extends it too. The clocks may have gone back since the
     * gap was made, but the log's timestamps have not.
     */
    private boolean followsOldSegment(long gap, long first) {
        Index before = null;
        for (long segment = gap;
                before == null && segment >= first;
                segment -= node.geometry().segmentBytes()) {
            before = cold.index(segment);
        }
        long timeNs = parts.peers().majorityTimeByKnownRetentionsNs();
        int bytes = reader.read(node.geometry().strideStart(Math.max(0, reader.commit() - 1)), stride);
        Batch batch = new Batch();
        for (int offset = 0; offset < bytes; offset += batch.length()) {
            timeNs = Math.max(
                    timeNs,
                    batch.wrap(stride, offset).timeNs()
                            + MajorityClock.TOLERANCE_NS
                            - parts.peers().knownGraceNs());
        }
        return before == null || timeNs - before.endTimeNs() > node.settings().retentionNs();
    }
}
