package io.kestrel.server.tiering;

import io.kestrel.archive.DigestCatalog;
import io.kestrel.archive.SegmentDigest;
import io.kestrel.archive.StreamReader;
import io.kestrel.archive.cold.Packer;
import io.kestrel.archive.cold.StoreReader;
import io.kestrel.log.Counter;
import io.kestrel.server.runtime.NodeContext;
import io.kestrel.transport.Network;
import java.util.concurrent.TimeUnit;

/**
 * Keeps one store of a list up to date while another store's outage holds the {@link Uploader}s up. Otherwise adding a store would
 * put more of the stream at risk, not less. It frees no room. Failed uploads keep the lease moving, so this is done by the node
 * with the lowest ID among those that answer. It belongs to one thread.
 */
public final class UploadAhead {
    /** Added to the node's ID in the object's name, as one of its uploaders may be writing the same segment. */
    private static final int OWN_NAMES = 200;

    private static final long STANDSTILL_NS = TimeUnit.SECONDS.toNanos(3);

    /** A mount that hangs fails no call, so a standstill of this length counts as an outage too. */
    private static final long HANG_NS = TimeUnit.SECONDS.toNanos(30);

    private final NodeContext node;
    private final TieringContext parts;
    private final StoreReader store;
    private final StreamReader disk;
    private final DigestCatalog catalog;
    private final Packer packer;
    private final ColdJob job;

    /** Where the uploaders stand, when they got there, and how many calls had failed by then. */
    private long storedEnd = -1;

    private long storedNs;
    private long failuresBefore;

    private long next;

    /** @param storeNumber which store of the list */
    public UploadAhead(NodeContext node, Network network, TieringContext parts, int storeNumber) {
        this.node = node;
        this.parts = parts;
        this.store = parts.newColdReader(node).copies().get(storeNumber);
        this.disk = parts.readers().apply(network);
        this.catalog = parts.segments().catalog(node.host().memory());
        this.packer = parts.access().newPacker(node.slot() + OWN_NAMES, network::giveWay);
        this.job = new ColdJob(node, parts.tier(), () -> isNeeded() && uploadNext());
    }

    /** Takes a step, and returns whether there was one. */
    public boolean advance() {
        return job.run();
    }

    private boolean isNeeded() {
        long end = Math.max(parts.tier().storedEnd(), parts.peers().storedEnd());
        long failures = node.counters().get(Counter.COLD_FAILURES);
        if (end != storedEnd || end >= parts.agreedEnd().getAsLong()) {
            storedEnd = end;
            storedNs = node.nowNs();
            failuresBefore = failures;
            next = end;
        }
        return node.nowNs() - storedNs >= (failures > failuresBefore ? STANDSTILL_NS : HANG_NS)
                && node.isVoter()
                && parts.guard().mayWrite()
                && parts.peers().furthest(peer -> node.id() - peer.node()) <= 0;
    }

    private boolean uploadNext() {
        long segment = Math.max(next, parts.segments().oldest());
        SegmentDigest seal = segment < parts.agreedEnd().getAsLong() ? catalog.get(segment) : null;
        if (seal == null) {
            return false;
        }
        if (segment >= parts.keptFrom() && store.index(segment) == null) {
            packer.pack(seal, disk);
            node.counters().add(Counter.COLD_BYTES_WRITTEN, packer.store(store.store(), null, () -> {}));
        }
        next = seal.end();
        return true;
    }
}
