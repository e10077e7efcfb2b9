package io.kestrel.server.tiering;

import io.kestrel.archive.Hash;
import io.kestrel.archive.Hasher;
import io.kestrel.archive.cold.ColdReader;
import io.kestrel.archive.cold.Index;
import io.kestrel.archive.cold.StoredTail;
import io.kestrel.log.Batch;
import io.kestrel.log.Geometry;
import io.kestrel.server.replica.NodeStorage;
import io.kestrel.server.runtime.NodeContext;
import io.kestrel.transport.Network;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.UnsafeBuffer;

/** Hashes the cold tier's copy of a range, for a thread that must not wait for the store. A store that fails or hangs has no copy. */
public final class StoredRanges {
    private static final long PATIENCE_NS = TimeUnit.SECONDS.toNanos(3);

    /** Of as much of a range as the store has. The epoch is that of its first batch, or 0 for a whole segment. */
    public record Digest(long end, Hash hash, int firstEpoch) {}

    /** One question to the store. */
    public final class Lookup {
        private final long from;
        private final long end;
        private final long askedNs = node.nowNs();
        private volatile Digest digest;
        private volatile boolean isDone;

        private Lookup(long from, long end) {
            this.from = from;
            this.end = end;
        }

        public boolean isOver() {
            return isDone || hangs();
        }

        /** Null if the store has supplied none of the range. */
        public Digest digest() {
            return digest;
        }
    }

    private final NodeContext node;
    private final NodeStorage storage;
    private final Geometry geometry;

    /** The first stays here until the store has answered. */
    private final Queue<Lookup> open = new ConcurrentLinkedQueue<>();

    private volatile Runnable wake = () -> {};

    StoredRanges(NodeContext node, NodeStorage storage) {
        this.node = node;
        this.storage = storage;
        this.geometry = node.geometry();
    }

    /** For any thread. The range is a whole segment, or lies within one stride. */
    public Lookup lookUp(long from, long end) {
        Lookup lookup = new Lookup(from, end);
        lookup.isDone = storage.store == null || hangs();
        if (!lookup.isDone) {
            open.add(lookup);
            wake.run();
        }
        return lookup;
    }

    /** For a thread that may wait for the store, and that sleeps on that network. */
    ColdJob newFetcher(ColdServices parts, Network network) {
        wake = network::wake;
        return new Fetcher(parts, network);
    }

    private boolean hangs() {
        Lookup first = open.peek();
        return first != null && node.nowNs() - first.askedNs > PATIENCE_NS;
    }

    /** It goes by checksums alone, as this node's own seal is what is in doubt. */
    private final class Fetcher extends ColdJob {
        private final Hasher hasher = new Hasher();
        private final ColdReader unchecked =
                new ColdReader(storage.store, geometry, node.host().memory());
        private final StoredTail tail = new StoredTail(
                storage.store, StoredTail.FOLDER, geometry, node.host().memory(), null);
        private final UnsafeBuffer bytes = newStride();

        Fetcher(ColdServices parts, Network network) {
            super(parts, network);
        }

        @Override
        boolean step() {
            Lookup lookup = open.peek();
            if (lookup == null) {
                return false;
            }

            try {
                boolean isSegment = lookup.end - lookup.from == geometry.segmentBytes();
                lookup.digest = isSegment ? ofSegment(lookup.from) : withinStride(lookup.from, lookup.end);
            } catch (UncheckedIOException _) {
                // The rest of the cold tier's upkeep reports an outage.
            }
            lookup.isDone = true;
            open.remove();
            return true;
        }

        private Digest ofSegment(long segment) {
            Index index = unchecked.index(segment);
            return index == null
                    ? null
                    : new Digest(index.imprint().end(), index.imprint().digest(), 0);
        }

        private Digest withinStride(long from, long wantedEnd) {
            long stride = geometry.strideStart(from);
            long end = wantedEnd;
            if (!unchecked.read(stride, bytes)) {
                List<StoredTail.Piece> pieces = tail.list(storage.history()).piecesOf(stride);
                end = pieces.isEmpty() ? from : Math.min(end, pieces.getFirst().end());
                if (end <= from || !tail.read(stride, end, bytes, unchecked)) {
                    return null;
                }
            }
            int firstEpoch = new Batch().wrapHolding(bytes, from).epoch();
            return new Digest(end, hasher.hash(bytes, (int) (from - stride), (int) (end - from)), firstEpoch);
        }
    }
}
