package io.kestrel.server.tiering;

import io.kestrel.archive.SegmentAges;
import io.kestrel.archive.Segments;
import io.kestrel.archive.cold.ColdReader;
import io.kestrel.server.runtime.NodeContext;
import org.agrona.concurrent.UnsafeBuffer;

/** Works out where the cold tier starts, so that a reader is told of what has expired. It belongs to the thread of {@link ColdExpiry}. */
final class ColdStart {

    private final NodeContext node;
    private final TieringContext parts;

    private final Segments segments;
    private final ColdReader cold;
    private final SegmentAges ages;
    private final UnsafeBuffer stride;

    /** All before this is too old to keep, though the store may still have some of it. */
    private long agedEnd;

    ColdStart(NodeContext node, TieringContext parts, ColdReader cold, SegmentAges ages) {
        this.node = node;
        this.parts = parts;

        this.segments = parts.segments();
        this.cold = cold;
        this.ages = ages;
        this.stride = node.host().memory().allocate(node.geometry().strideBytes());
    }

    /**
     * @param first the store's oldest segment, or {@link Long#MAX_VALUE}
     * @param oldest where the disk started before the store was listed
     */
    void review(long first, long oldest) {

        passGap(parts.tier().takeMissed(), first, oldest);
        if (segments.expiry().end() < Math.min(first, oldest)) {
            // The record may have been lost with every disk, and the age of what is left then stands in for it.
            passGap(segments.expiry().end(), first, oldest);
        }
        parts.tier().setStart(start(first, oldest));
    }

    /** It may have undone an order. */
    void onNewHistory() {
        agedEnd = 0;
    }

    /**
     * A history that was never handed the store has expired its own segments, but left those that it inherited. So the next history
     * finds a gap behind them, which is no loss if the store's record of expiry covers it.
     */
    void passInherited(long first, long expiredEnd) {
        if (first < parts.guard().history().start()
                && expiredEnd > Math.max(first, agedEnd)
                && cold.index(expiredEnd - node.geometry().segmentBytes()) == null
                && cold.index(expiredEnd) != null) {
            agedEnd = expiredEnd;
            segments.expiry().extendTo(expiredEnd);
        }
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
            long listed = cold.nextListed(next + 1);
            next = listed < 0 ? oldest : Math.min(listed, oldest);
        }

        // To pass what the store still has takes the same proof as to delete it.
        if (ages.mayExpireBefore(next)) {
            agedEnd = next;
            segments.expiry().extendTo(next);
        }
    }
}
