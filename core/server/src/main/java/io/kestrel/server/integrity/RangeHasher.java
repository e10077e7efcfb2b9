package io.kestrel.server.integrity;

import io.kestrel.archive.Hash;
import io.kestrel.archive.Hasher;
import io.kestrel.archive.ReadGate;
import io.kestrel.archive.StreamReader;
import io.kestrel.log.Batch;
import io.kestrel.server.replica.NodeStorage;
import io.kestrel.server.runtime.NodeContext;
import io.kestrel.transport.Network;
import java.util.function.LongSupplier;
import org.agrona.concurrent.UnsafeBuffer;

/** Hashes this node's copy of a range of the log, proven or not. It blocks on the disk, and belongs to one thread. */
final class RangeHasher {
    /** The checksum and the epoch are those of the last batch before the end. That checksum is chained to all earlier ones. */
    record Digest(long end, Hash hash, int checksum, int epoch) {}

    private final NodeStorage storage;
    private final StreamReader committedReader;
    private final StreamReader memoryReader;
    private final Hasher hasher;
    private final UnsafeBuffer bytes;

    /** @param logEnd how far memory may be read beyond the commit position */
    RangeHasher(NodeContext node, Network network, NodeStorage storage, LongSupplier logEnd) {
        this.storage = storage;
        this.committedReader = storage.ownReader(ReadGate.OPEN);
        this.memoryReader = new StreamReader(
                storage.terms,
                storage.segments,
                node.geometry(),
                ReadGate.OPEN,
                () -> Math.max(storage.knownCommit(), logEnd.getAsLong()));
        this.hasher = new Hasher(network::giveWay);
        this.bytes = node.host().memory().allocate(node.geometry().strideBytes());
    }

    /** Hashes as much of the range as this node has. Returns null if it can read none. The range must lie within one stride. */
    Digest digest(long from, long rangeEnd) {
        long stride = memoryReader.geometry().strideStart(from);
        StreamReader reader = stride >= storage.terms.floor() ? memoryReader : committedReader;
        long end = Math.min(rangeEnd, stride + reader.read(stride, bytes));
        if (end <= from) {
            return null;
        }
        Batch last = new Batch().wrap(bytes, 0);
        while (last.end() < end) {
            last.wrap(bytes, (int) (last.end() - stride));
        }
        return new Digest(end, hasher.hash(bytes, (int) (from - stride), (int) (end - from)), last.crc(), last.epoch());
    }
}
