package io.kestrel.server;

import io.kestrel.client.Cluster;
import io.kestrel.consensus.Ballot;
import io.kestrel.consensus.LogEnd;
import io.kestrel.log.Memory;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * What a node in good standing has promised, kept in the host's shared memory. It outlives the process but not the
 * host, and is not restored along with a disk. If the disk holds at least this much, only the process died.
 */
final class Witness implements AutoCloseable {
    private static final int BYTES = 256;
    private static final int SELECTOR = 0;
    private static final int CLUSTER = 8;
    private static final int SLOT_BYTES = 64;
    private static final int EPOCH = 0;
    private static final int VOTED_FOR = 4;
    private static final int VOTED_INCARNATION = 8;
    private static final int DURABLE = 16;
    private static final int DURABLE_EPOCH = 24;

    /** {@code durable} is {@link LogEnd#EMPTY} if the node has nothing that anyone relies on. */
    record Testimony(Ballot ballot, LogEnd durable) {}

    private final Memory memory;
    private final String name;
    private final long clusterId;

    private Memory.Region region;

    Witness(Memory memory, long clusterId, int id) {
        this.memory = memory;
        this.name = Cluster.witnessName(id);
        this.clusterId = clusterId;
    }

    /** Takes up the witness that an earlier process left; null if there is none. */
    Testimony resume() {
        region = memory.open(name, true);
        UnsafeBuffer buffer = region == null ? null : region.buffer();
        int slot = buffer == null || buffer.capacity() != BYTES ? 0 : buffer.getInt(SELECTOR);
        if ((slot != 1 && slot != 2) || buffer.getLong(CLUSTER) != clusterId) {
            return null;
        }
        int at = slot * SLOT_BYTES;
        return new Testimony(
                new Ballot(
                        buffer.getInt(at + EPOCH),
                        buffer.getInt(at + VOTED_FOR),
                        buffer.getLong(at + VOTED_INCARNATION)),
                new LogEnd(buffer.getInt(at + DURABLE_EPOCH), buffer.getLong(at + DURABLE)));
    }

    /** Fills the idle slot and then switches to it, so that a kill leaves one or the other. */
    void record(Ballot ballot, int durableEpoch, long durable) {
        if (region == null) {
            region = memory.create(name, BYTES);
            region.buffer().putLong(CLUSTER, clusterId);
        }
        UnsafeBuffer buffer = region.buffer();
        int slot = buffer.getInt(SELECTOR) == 1 ? 2 : 1;
        int at = slot * SLOT_BYTES;
        buffer.putInt(at + EPOCH, ballot.epoch());
        buffer.putInt(at + VOTED_FOR, ballot.votedFor());
        buffer.putLong(at + VOTED_INCARNATION, ballot.votedIncarnation());
        buffer.putLong(at + DURABLE, durable);
        buffer.putInt(at + DURABLE_EPOCH, durableEpoch);
        buffer.putIntRelease(SELECTOR, slot);
    }

    /** For any thread: the next process will not be trusted. */
    void withdraw() {
        memory.remove(name);
    }

    @Override
    public void close() {
        if (region != null) {
            region.close();
            region = null;
        }
    }
}
