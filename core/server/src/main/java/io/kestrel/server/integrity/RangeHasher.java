package io.kestrel.server.integrity;

import io.kestrel.archive.Hash;
import io.kestrel.archive.Hasher;
import io.kestrel.archive.ReadGate;
import io.kestrel.archive.StreamReader;
import io.kestrel.log.Batch;
import io.kestrel.server.replica.NodeStorage;
import io.kestrel.server.runtime.NodeContext;
import io.kestrel.transport.Network;
import org.agrona.concurrent.UnsafeBuffer;

/** Hashes this node's copy of a committed range of the log, proven or not. It blocks on the disk, and belongs to one thread. */
final class RangeHasher {
    /** @param checksum that of the range's last batch, which is chained to those of all batches before it */
    record Digest(Hash hash, int checksum) {}

    private final StreamReader reader;
    private final Hasher hasher;
    private final UnsafeBuffer bytes;

    RangeHasher(NodeContext node, Network network, NodeStorage storage) {
        this.reader = storage.ownReader(ReadGate.OPEN);
        this.hasher = new Hasher(network::giveWay);
        this.bytes = node.host().memory().allocate(node.geometry().strideBytes());
    }

    /** Returns null if the range cannot be read. It must lie within one stride. */
    Digest digest(long from, long end) {
        long stride = reader.geometry().strideStart(from);
        if (reader.read(stride, bytes) < end - stride) {
            return null;
        }
        Batch last = new Batch().wrap(bytes, 0);
        while (last.end() < end) {
            last.wrap(bytes, (int) (last.end() - stride));
        }
        return new Digest(hasher.hash(bytes, (int) (from - stride), (int) (end - from)), last.crc());
    }
}
