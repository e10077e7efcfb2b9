package io.kestrel.server.tiering;

import io.kestrel.archive.Catalog;
import io.kestrel.archive.Imprint;
import io.kestrel.archive.StreamReader;
import io.kestrel.archive.cold.ColdReader;
import io.kestrel.archive.cold.ColdTier;
import io.kestrel.archive.cold.Index;
import io.kestrel.archive.cold.Packer;
import io.kestrel.log.Counter;
import io.kestrel.log.Memory;
import io.kestrel.server.Context;
import io.kestrel.transport.Network;
import java.io.UncheckedIOException;
import java.util.function.LongPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One of the threads that see to it that sealed segments are in the cold tier, each taking one segment at a time. Every
 * node looks for what its peers have stored, and uploads it if it is missing after all. So it does
 * with what the {@link ColdScrub} finds damaged. The rest needs the lease.
 */
public final class Uploader {
    private static final Logger LOG = LoggerFactory.getLogger(Uploader.class);
    private static final int TIMEOUTS_BEFORE_RETRY = 10;
    private static final int TIMEOUTS_FOR_PEERS_ANCHOR = 20;

    private final Context node;
    private final Tiering parts;
    private final UploadWindow window;
    private final ColdTier tier;
    private final ColdReader cold;
    private final StreamReader reader;
    private final Packer packer;
    private final Catalog catalog;
    private final LongPredicate isWanted;

    private long storedByPeers;
    private boolean hasJustRead;
    private boolean isWriting;
    private boolean isAlone;
    private long startedNs;
    private long dueNs = Long.MIN_VALUE;
    private long anchorDueNs = Long.MAX_VALUE;

    public Uploader(Context node, Network network, Tiering parts, UploadWindow window) {
        Memory memory = node.host().memory();
        this.node = node;
        this.parts = parts;
        this.window = window;
        this.tier = parts.tier();
        this.cold = parts.newColdReader(node);
        this.reader = parts.readers().apply(network);
        this.packer = parts.newPacker(node, network);
        this.catalog = parts.segments().catalog(memory);
        this.isWanted =
                segment -> segment < storedByPeers || (parts.lease().mayUpload() && window.mayStart(node.nowNs()));
    }

    /** Reading and uploading take turns, as room waits for both. */
    public boolean advance() {
        seekAnchor();
        if (hasJustRead && storeNext()) {
            hasJustRead = false;
            return true;
        }
        hasJustRead = readNext();
        return hasJustRead || storeNext();
    }

    private boolean readNext() {
        int resets = parts.segments().resets();
        long from = Math.max(parts.segments().oldest(), tier.heldEnd(resets));
        long end = Math.min(parts.retention().dueEnd(), tier.checkedEnd(resets));
        long segment = parts.scrub().take(from, end, parts.isRoomWanting());
        if (segment >= 0) {
            parts.scrub().giveBack(segment, scrub(segment));
        }
        return segment >= 0;
    }

    /** A node that hears no majority still looks for what its peers have stored, or it could never recycle. */
    private boolean storeNext() {
        storedByPeers = Math.min(parts.sealer().sealedEnd(), parts.peers().storedEnd());
        long limit = Math.max(parts.agreedEnd().getAsLong(), storedByPeers);
        long segment = node.nowNs() < dueNs ? -1 : tier.take(preferredFrom(), limit, isWanted);
        if (segment < 0) {
            return false;
        }
        startedNs = node.nowNs();
        isWriting = segment >= storedByPeers;
        isAlone = isWriting && window.onStarted(startedNs);
        boolean stored = false;

        try {
            boolean isHere = segment >= parts.segments().oldest();
            Index existing = isHere ? cold.index(segment) : null;
            stored = !isHere || cold.hasObject(existing) || upload(segment, existing);
        } catch (UncheckedIOException e) {
            tier.onFailure(e.getMessage());
            parts.lease().onUpload(false);
            window.onFailed();
        }
        tier.giveBack(segment, stored);
        if (isWriting) {
            window.onEnded(false, isAlone, 0);
        }
        dueNs = stored
                ? Long.MIN_VALUE
                : node.nowNs() + TIMEOUTS_BEFORE_RETRY * node.settings().electionTimeoutNs();
        return stored;
    }

    /** Returns whether the store now has a sound copy of the segment. */
    private boolean scrub(long segment) {
        startedNs = node.nowNs();
        try {
            Index existing = cold.index(segment);
            Imprint ours = catalog.get(segment);
            if (existing != null && ours != null && !ours.equals(existing.imprint())) {
                parts.sealer().doubt(segment);
                tier.onFailure(RecyclingCheck.otherHash(segment));
                return false;
            }
            if (existing == null || !packer.isIntact(existing)) {
                parts.scrub().onSuspect(segment);
                if (!upload(segment, existing)) {
                    return false;
                }
                LOG.warn(
                        "The cold tier could not supply the segment at position {}, which has been uploaded again",
                        segment);
            }
            parts.guard().confirm();
            return true;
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
        long segment = parts.terms().commit() > 0 ? parts.sealer().missingAnchor() : -1;
        long laterNs =
                node.nowNs() + TIMEOUTS_FOR_PEERS_ANCHOR * node.settings().electionTimeoutNs();
        anchorDueNs = segment < 0 ? Long.MAX_VALUE : Math.min(anchorDueNs, laterNs);
        if (node.nowNs() >= anchorDueNs) {
            anchorDueNs = laterNs;
            try {
                Index index = cold.index(segment);
                if (index != null) {
                    parts.sealer().offerAnchor(index.imprint());
                }
            } catch (UncheckedIOException e) {
                tier.onFailure(e.getMessage());
            }
        }
    }

    /** The window counts only writes, so that the next one goes out while this one is read back. */
    private void endWrite() {
        if (isWriting) {
            isWriting = false;
            parts.lease().onWritten();
            window.onEnded(true, isAlone, node.nowNs() - startedNs);
        }
    }

    /** What is in memory, less the term that is about to be overwritten; but once room runs short, the oldest. */
    private long preferredFrom() {
        return parts.retention().isShort()
                ? 0
                : parts.terms().floor() + node.geometry().segmentBytes();
    }

    /** The store has expired all that this node has, and more, while the node was down. Its log is about to be set aside. */
    private boolean isBeforeAGap(long segment) {
        long first = segment < parts.segments().expiry().end() ? cold.first() : Long.MAX_VALUE;
        return first != Long.MAX_VALUE && first > parts.agreedEnd().getAsLong();
    }

    /** Only what a majority has sealed alike goes out, so one node's forgery never becomes the cluster's copy. */
    private boolean upload(long segment, Index existing) {
        if (segment >= parts.agreedEnd().getAsLong() || isBeforeAGap(segment)) {
            return false;
        }
        Imprint imprint = catalog.get(segment);
        if (imprint == null) {
            parts.sealer().doubt(segment);
            return false;
        }
        if (!isWriting) {
            // It was in the store, so this may be another store.
            parts.guard().confirm();
        }
        Index index = packer.pack(imprint, existing, reader);
        packer.store(index, this::endWrite);
        window.onStored(node.nowNs() - startedNs);
        parts.lease().onUpload(true);
        node.counters().increment(Counter.SEGMENTS_OFFLOADED);
        node.counters().add(Counter.COLD_BYTES_WRITTEN, index.objectBytes());
        return true;
    }
}
