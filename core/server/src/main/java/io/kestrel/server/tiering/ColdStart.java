package io.kestrel.server.tiering;

import io.kestrel.archive.SegmentAges;
import io.kestrel.transport.Network;
import org.agrona.concurrent.UnsafeBuffer;

/** Works out where the cold tier starts, so that a reader is told of what has expired. {@link ColdExpiry} has one, and with a list of stores another stands in while that waits for a store that hangs. */
final class ColdStart extends ColdJob {

    private final SegmentAges ages;
    private final UnsafeBuffer stride;

    /** All before this is too old to keep, though the store may still have some of it. */
    private long agedEnd;

    private long standInDueNs = Long.MIN_VALUE;

    ColdStart(ColdServices parts, Network network) {
        super(parts, network);
        this.ages = newAges(cold);
        this.stride = newStride();
    }

    /**
     * @param first the store's oldest segment, or {@link Long#MAX_VALUE}
     * @param oldest where the disk started before the store was listed
     */
    void review(long first, long oldest) {

        passGap(tier.takeMissed(), first, oldest);
        if (segments.expiry().end() < Math.min(first, oldest)) {
            // The record may have been lost with every disk, and the age of what is left then stands in for it.
            passGap(segments.expiry().end(), first, oldest);
        }
        long lastExpired = Math.min(segments.expiry().end(), oldest) - segmentBytes;
        if (first < lastExpired) {
            // A locked segment stays with all that follows it, and can be replayed. What stays before a gap cannot, and
            // has expired.
            passGap(lastExpired, first, oldest);
        }
        tier.setStart(start(first, oldest));
    }

    @Override
    boolean step() {
        if (node.nowNs() >= standInDueNs && guard.stalledStores() > 0) {
            standInDueNs = node.nowNs() + ColdExpiry.MAX_REVIEW_GAP_NS;
            reviewWithinReach();
        }
        return false;
    }

    /** Nothing expires while a store of a list is down, but readers of the others must still learn what has expired before. */
    void reviewWithinReach() {
        long oldest = segments.oldest();
        long onPeers = peers.keptFrom(tier.start());
        long first = cold.copies().size() > 1 ? cold.firstWithinReach(guard::isStalled) : Long.MAX_VALUE;
        if (first != Long.MAX_VALUE) {
            long expiredEnd = Math.min(Math.min(first, oldest), parts.keptFrom());
            tier.setStart(Math.max(tier.start(), expiredEnd));
            parts.start.onStoreListed(Math.min(first, onPeers));
        }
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
        if (first < guard.history().start()
                && expiredEnd > Math.max(first, agedEnd)
                && cold.index(expiredEnd - segmentBytes) == null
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
        long next = Math.max(segment + segmentBytes, Math.min(first, oldest));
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
