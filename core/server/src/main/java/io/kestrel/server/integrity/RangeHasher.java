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
    record Digest(long end, Hash hash, int checksum, int epoch, int firstEpoch) {}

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

    /** How far it can read. */
    long end() {
        return memoryReader.commit();
    }

    /**
     * Hashes as much of the range as this node has. Returns null if it can read none. The range must lie within one stride.
     *
     * @param isOneEpoch whether to stop where the epoch of the range's first batch ends
     */
    Digest digest(long from, long rangeEnd, boolean isOneEpoch) {
        long stride = memoryReader.geometry().strideStart(from);
        StreamReader reader = stride >= storage.terms.floor() ? memoryReader : committedReader;
        long end = Math.min(rangeEnd, stride + reader.read(stride, bytes));
        if (end <= from) {
            return null;
        }
        Batch last = new Batch().wrapHolding(bytes, from);
        int firstEpoch = last.epoch();
        while (last.end() < end) {
            Batch next = new Batch().wrap(bytes, (int) (last.end() - stride));
            if (isOneEpoch && next.epoch() != firstEpoch) {
                end = last.end();
            } else {
                last = next;
            }
        }
        Hash hash = hasher.hash(bytes, (int) (from - stride), (int) (end - from));
        return new Digest(end, hash, last.crc(), last.epoch(), firstEpoch);
    }
}
