package io.kestrel.server.tiering;

import io.kestrel.archive.DigestCatalog;
import io.kestrel.archive.SegmentAges;
import io.kestrel.archive.SegmentDigest;
import io.kestrel.archive.Segments;
import io.kestrel.archive.StreamReader;
import io.kestrel.archive.cold.ColdReader;
import io.kestrel.archive.cold.ColdTier;
import io.kestrel.archive.cold.Packer;
import io.kestrel.archive.cold.StoredTail;
import io.kestrel.server.ownership.StoreGuard;
import io.kestrel.server.retention.PeerArchives;
import io.kestrel.server.runtime.NodeContext;
import io.kestrel.transport.Network;
import java.io.UncheckedIOException;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.UnsafeBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One part of the cold tier's upkeep, with the readers and buffers that its thread has to itself. Every step may be
 * taken again, or by several nodes at once. A job backs off when the store fails, and so holds up no other job on its
 * thread.
 */
abstract class ColdJob {
    private static final int TICKS_BEFORE_RETRY = 10;
    private static final long WARNING_GAP_NS = TimeUnit.MINUTES.toNanos(1);
    private static final Logger LOG = LoggerFactory.getLogger(ColdJob.class);

    final ColdServices parts;
    final NodeContext node;
    final Segments segments;
    final ColdTier tier;
    final StoreGuard guard;
    final PeerArchives peers;
    final int segmentBytes;
    final ColdReader cold;
    final DigestCatalog catalog;
    final Packer packer;
    /** The disk's scheduler counts its reads as freeing room. */
    final StreamReader disk;

    private long dueNs = Long.MIN_VALUE;
    private long warningDueNs = Long.MIN_VALUE;

    ColdJob(ColdServices parts, Network network) {
        this.parts = parts;
        this.node = parts.node;
        this.segments = parts.storage.segments;
        this.tier = parts.tier;
        this.guard = parts.storage.guard;
        this.peers = parts.peers;
        this.segmentBytes = node.geometry().segmentBytes();
        this.cold = parts.access.newReader(parts.storage.store);
        this.catalog = segments.catalog(node.host().memory());
        this.packer = parts.access.newPacker(network::giveWay);
        this.disk = parts.storage.reclaimReader(network);
    }

    /** How long any call that has failed waits before it is made again. */
    static long retryNs(NodeContext node) {
        return TICKS_BEFORE_RETRY * ColdServices.tickNs(node);
    }

    /** Returns whether another step may follow at once. It throws what the store does. */
    abstract boolean step();

    final boolean advance() {
        try {
            return node.nowNs() >= dueNs && step();
        } catch (UncheckedIOException e) {
            tier.onFailure(e.getMessage());
            tier.doubtStart();
            backOff();
            return false;
        }
    }

    final void backOff() {
        dueNs = node.nowNs() + retryNs(node);
    }

    /** Whether the piece is shown to be of this log. Any other may be all that is left of the true stream, so this warns. */
    final boolean mayGo(StoredTail tail, StoredTail.Piece piece, ColdReader stored) {
        boolean isOurs = tail.isOf(piece, (at, into) -> {
            if (at >= segments.oldest()) {
                return disk.read(at, into);
            }
            boolean isRead = stored.stored(node.geometry().segmentStart(at)) != null && stored.read(at, into);
            return isRead ? into.capacity() : 0;
        });
        if (!isOurs) {
            warnOfHold(piece.name(), "it cannot be shown to be of this log; delete it, unless the nodes are a fork");
        }
        return isOurs;
    }

    final void warnOfHold(String name, String why) {
        if (node.nowNs() >= warningDueNs) {
            warningDueNs = node.nowNs() + WARNING_GAP_NS;
            LOG.warn("{} is due to go, but stays in the cold tier: {}", name, why);
        }
    }

    final UnsafeBuffer newStride() {
        return node.host().memory().allocate(node.geometry().strideBytes());
    }

    /** Tells the ages of the segments on the disk, and of those before it that the reader supplies. */
    final SegmentAges newAges(ColdReader reader) {
        UnsafeBuffer stride = newStride();
        return new SegmentAges(
                node.geometry(),
                stride,
                at -> at < segments.oldest() ? reader.read(at, stride) : disk.read(at, stride) > 0,
                disk::commit,
                parts.expiryRule);
    }

    /** This node's own seal of that segment. If it has none, this returns null, and the peers are asked for theirs. */
    final SegmentDigest ownSeal(long segment) {
        SegmentDigest seal = catalog.get(segment);
        if (seal == null) {
            parts.digester.doubt(segment);
        }
        return seal;
    }
}
