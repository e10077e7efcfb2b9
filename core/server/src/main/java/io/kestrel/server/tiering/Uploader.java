package io.kestrel.server.tiering;

import io.kestrel.archive.SegmentDigest;
import io.kestrel.transport.Network;
import java.io.UncheckedIOException;
import java.util.function.LongPredicate;

/**
 * One of the threads that see to it that sealed segments are in the cold tier, each taking one segment at a time. Every
 * node looks for what its peers have stored, and uploads it if it is missing after all. So it does
 * with what the {@link ColdScrub} finds damaged. The rest needs the lease.
 */
final class Uploader extends ColdJob {
    private static final int TICKS_FOR_PEERS_ANCHOR = 20;

    private final SegmentCopier copier;
    private final LongPredicate isWanted;

    /** What is missing before this needs no lease. */
    private long overdueEnd;

    private boolean hasJustRead;
    private boolean isTimingRead;
    private boolean wasReadSound;
    private boolean isWriting;
    private boolean isAlone;
    private long startedNs;
    private long uploadDueNs = Long.MIN_VALUE;
    private long anchorDueNs = Long.MAX_VALUE;

    Uploader(ColdServices parts, Network network) {
        super(parts, network);
        this.copier = new SegmentCopier(this, this::onStored);
        this.isWanted =
                segment -> segment < overdueEnd || (parts.lease.mayUpload() && parts.window.mayStart(node.nowNs()));
    }

    /** Reading and uploading take turns, as room waits for both. */
    @Override
    boolean step() {
        if (isTimingRead) {
            // A reading is timed until the thread is free for its next step, as a trial is.
            parts.scrub.timer().onEnded(startedNs, node.nowNs(), wasReadSound);
            isTimingRead = false;
        }
        seekAnchor();
        if (hasJustRead && storeNext()) {
            hasJustRead = false;
            return true;
        }
        hasJustRead = readNext();
        return hasJustRead || storeNext();
    }

    private boolean readNext() {
        int resets = segments.resets();
        long from = Math.max(segments.oldest(), tier.heldEnd(resets));
        long end = Math.min(parts.retention.dueEnd(), tier.checkedEnd(resets));
        long segment = parts.scrub.take(from, end, parts.isRoomWanting());
        if (segment >= 0) {
            startedNs = node.nowNs();
            parts.scrub.timer().onBegan(startedNs);
            isTimingRead = true;
            wasReadSound = scrub(segment);
            parts.scrub.giveBack(segment, wasReadSound);
        }
        return segment >= 0;
    }

    /** A node that hears no majority still looks for what its peers have stored, or it could never recycle. */
    private boolean storeNext() {
        overdueEnd = Math.min(parts.digester.sealedEnd(), parts.stopsAlone ? Long.MAX_VALUE : peers.storedEnd());
        long limit = Math.max(parts.agreedEnd(), overdueEnd);
        long segment = node.nowNs() < uploadDueNs ? -1 : tier.take(preferredFrom(), limit, isWanted);
        if (segment < 0) {
            return false;
        }
        startedNs = node.nowNs();
        isWriting = segment >= overdueEnd;
        isAlone = isWriting && parts.window.onStarted(startedNs);
        boolean stored = false;

        try {
            stored = segment < segments.oldest() || copier.upload(segment, !isWriting, this::endWrite);
        } catch (UncheckedIOException e) {
            tier.onFailure(e.getMessage());
            parts.lease.onUpload(false);
            parts.window.onFailed();
        }
        tier.giveBack(segment, stored);
        if (isWriting) {
            parts.window.onEnded(false, isAlone, 0);
        }
        uploadDueNs = stored ? Long.MIN_VALUE : node.nowNs() + retryNs(node);
        return stored;
    }

    /** Returns whether every store now has a sound copy of the segment. */
    private boolean scrub(long segment) {
        try {
            return copier.scrub(segment);
        } catch (UncheckedIOException e) {
            tier.onFailure("no sound copy of the segment at position " + segment
                    + " is known there, so it stays on this disk: " + e.getMessage());
            return false;
        }
    }

    /**
     * A node usually joins the chain of seals through a peer. After an accepted loss the only peer that has the chain may be lost
     * before it has passed it on, and without the chain nothing is ever uploaded.
     */
    private void seekAnchor() {
        // A node that is recovering publishes no commit position, and must have the chain from a peer before it has
        // standing.
        long segment = parts.storage.terms.commit() > 0 ? parts.digester.missingAnchor() : -1;
        long laterNs = node.nowNs() + TICKS_FOR_PEERS_ANCHOR * node.settings().backgroundTickNs();
        anchorDueNs = segment < 0 ? Long.MAX_VALUE : Math.min(anchorDueNs, laterNs);
        if (node.nowNs() >= anchorDueNs) {
            anchorDueNs = laterNs;
            SegmentDigest seal = cold.seal(segment);
            if (seal != null) {
                parts.digester.offerAnchor(seal);
            }
        }
    }

    /** The window counts only writes, so that the next one goes out while this one is read back. */
    private void endWrite() {
        if (isWriting) {
            isWriting = false;
            parts.lease.onWritten();
            parts.window.onEnded(true, isAlone, node.nowNs() - startedNs);
        }
    }

    /** What is in memory, less the term that is about to be overwritten; but once room runs short, the oldest. */
    private long preferredFrom() {
        return parts.retention.isShort() ? 0 : parts.storage.terms.floor() + segmentBytes;
    }

    private void onStored() {
        parts.window.onStored(node.nowNs() - startedNs);
        parts.lease.onUpload(true);
    }
}
