package io.kestrel.server;

import io.kestrel.archive.Catalog;
import io.kestrel.archive.Disk;
import io.kestrel.archive.Imprint;
import io.kestrel.archive.Retention;
import io.kestrel.archive.StreamReader;
import io.kestrel.archive.cold.ColdReader;
import io.kestrel.archive.cold.ColdTier;
import io.kestrel.archive.cold.Index;
import io.kestrel.archive.cold.Packer;
import io.kestrel.archive.cold.Store;
import io.kestrel.log.Counter;
import io.kestrel.log.Memory;
import io.kestrel.transport.Network;
import java.io.UncheckedIOException;
import java.util.function.LongPredicate;

/** One of the threads that see to it that sealed segments are in the cold tier, each taking one segment at a time. */
final class Porter {
    private static final int TIMEOUTS_BEFORE_RETRY = 10;

    private final Context node;

    private final Notary.Parts parts;
    private final Retention retention;
    private final ColdTier tier;
    private final ColdReader cold;
    private final Packer packer;
    private final Catalog catalog;
    private final LongPredicate isWanted;

    private long storedByPeers;
    private long dueNs = Long.MIN_VALUE;

    Porter(Context node, Network network, Notary.Parts parts, Retention retention, Store store, Disk disk) {
        Memory memory = node.host().memory();
        this.node = node;

        this.parts = parts;
        this.retention = retention;
        this.tier = parts.tier();
        this.cold = new ColdReader(store, node.geometry(), memory);
        StreamReader reader = parts.storage().reclaimReader(network);
        this.packer = new Packer(store, reader, memory, node.id(), network::giveWay);
        this.catalog = new Catalog(disk, memory, node.geometry());
        this.isWanted = segment -> segment < storedByPeers || !isLeftToPeer(segment);
    }

    /** A node that hears no majority still looks for what its peers have stored, or it could never recycle. */
    boolean advance() {
        storedByPeers = Math.min(parts.sealer().sealedEnd(), parts.roster().storedEndOnPeers());
        long segment = node.nowNs() < dueNs
                ? -1
                : tier.take(preferredFrom(), Math.max(parts.agreedEnd(), storedByPeers), isWanted);
        if (segment < 0) {
            return false;
        }
        boolean stored = false;
        try {
            stored = segment < parts.storage().segments.oldest() || cold.stored(segment) != null || upload(segment);
        } catch (UncheckedIOException e) {
            tier.onFailure(e.getMessage());
            parts.roster().onUpload(false);
        }
        tier.giveBack(segment, stored);
        dueNs = stored
                ? Long.MIN_VALUE
                : node.nowNs() + TIMEOUTS_BEFORE_RETRY * node.settings().electionTimeoutNs();
        return stored;
    }

    /** What is in memory, less the term that is about to be overwritten; but once room runs short, the oldest. */
    private long preferredFrom() {
        return retention.isShort()
                ? 0
                : parts.storage().terms.floor() + node.geometry().segmentBytes();
    }

    private boolean isLeftToPeer(long segment) {
        return parts.roster().isLeftToPeer(segment, tier.storedEnd());
    }

    /** Only what a majority has sealed alike goes out, so one node's forgery never becomes the cluster's copy. */
    private boolean upload(long segment) {
        if (segment >= parts.agreedEnd() || isLeftToPeer(segment)) {
            return false;
        }
        Imprint imprint = catalog.get(segment);
        if (imprint == null) {
            parts.sealer().doubt(segment);
            return false;
        }
        tier.onUploading(segment);
        Index index = packer.offload(imprint);
        parts.roster().onUpload(true);
        node.counters().increment(Counter.SEGMENTS_OFFLOADED);
        node.counters().add(Counter.COLD_BYTES_WRITTEN, index.objectBytes());
        return true;
    }
}
