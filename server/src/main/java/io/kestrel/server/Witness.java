package io.kestrel.server;

import io.kestrel.client.Cluster;
import io.kestrel.consensus.Admissions;
import io.kestrel.consensus.Ballot;
import io.kestrel.consensus.HardState;
import io.kestrel.consensus.LogEnd;
import io.kestrel.log.Memory;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * What a node in good standing has promised, kept in the host's shared memory. It outlives the process but not the
 * host, and is not restored along with a disk. If the disk holds at least this much, only the process died.
 */
final class Witness implements AutoCloseable {
    private static final int BYTES = 256;
    private static final int VERSION = 2;
    private static final int SELECTOR = 0;
    private static final int FORMAT = 4;
    private static final int CLUSTER = 8;
    private static final int SLOTS = 64;
    private static final int SLOT_BYTES = 96;

    private static final int EPOCH = 0;
    private static final int VOTED_FOR = 4;
    private static final int VOTED_INCARNATION = 8;
    private static final int DURABLE = 16;
    private static final int DURABLE_EPOCH = 24;
    private static final int HISTORY = 32;
    private static final int ADMISSIONS = 40;

    /** {@code durable} is {@link LogEnd#EMPTY} if the node has nothing that anyone relies on. */
    record Testimony(Ballot ballot, Admissions admissions, long history, LogEnd durable) {}

    private final Memory memory;
    private final String name;
    private final long clusterId;

    private volatile Memory.Region region;
    private volatile boolean unlinked;
    private boolean diskHasFailed;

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
        if ((slot != 1 && slot != 2) || buffer.getInt(FORMAT) != VERSION || buffer.getLong(CLUSTER) != clusterId) {
            return null;
        }
        int at = offsetOf(slot);
        return new Testimony(
                new Ballot(
                        buffer.getInt(at + EPOCH),
                        buffer.getInt(at + VOTED_FOR),
                        buffer.getLong(at + VOTED_INCARNATION)),
                Admissions.from(node -> buffer.getLong(at + ADMISSIONS + node * Long.BYTES)),
                buffer.getLong(at + HISTORY),
                new LogEnd(buffer.getInt(at + DURABLE_EPOCH), buffer.getLong(at + DURABLE)));
    }

    /** Fills the idle slot and then switches to it, so that a kill leaves one or the other. */
    void record(HardState state, int durableEpoch, long durable) {
        if (region == null && !create()) {
            return;
        }
        UnsafeBuffer buffer = region.buffer();
        int slot = buffer.getInt(SELECTOR) == 1 ? 2 : 1;
        int at = offsetOf(slot);
        buffer.putInt(at + EPOCH, state.ballot().epoch());
        buffer.putInt(at + VOTED_FOR, state.ballot().votedFor());
        buffer.putLong(at + VOTED_INCARNATION, state.ballot().votedIncarnation());
        buffer.putLong(at + DURABLE, durable);
        buffer.putInt(at + DURABLE_EPOCH, durableEpoch);
        buffer.putLong(at + HISTORY, state.history().id());
        for (int node = 0; node < Admissions.MAX_NODES; node++) {
            buffer.putLong(
                    at + ADMISSIONS + node * Long.BYTES, state.admissions().of(node));
        }
        buffer.putIntRelease(SELECTOR, slot);
    }

    /** For a thread that may wait: notices if something, such as systemd's RemoveIPC, has removed the file. */
    void lookForFile() {
        Memory.Region mapped = region;
        if (mapped != null && !memory.exists(name) && region == mapped) {
            unlinked = true;
        }
    }

    /** If the file has been found missing, lets go of it and returns true. The next {@link #record} makes another. */
    boolean releaseIfUnlinked() {
        if (!unlinked) {
            return false;
        }
        unlinked = false;
        close();
        return true;
    }

    /** The next process will not be trusted, unless this one records something again. */
    void discard() {
        close();
        memory.remove(name);
    }

    /** For any thread: the next process will not be trusted, whatever this one goes on to record. */
    synchronized void onDiskFailure() {
        diskHasFailed = true;
        memory.remove(name);
    }

    @Override
    public void close() {
        Memory.Region mapped = region;
        region = null;
        if (mapped != null) {
            mapped.close();
        }
    }

    private synchronized boolean create() {
        if (!diskHasFailed) {
            Memory.Region created = memory.create(name, BYTES);
            created.buffer().putInt(FORMAT, VERSION);
            created.buffer().putLong(CLUSTER, clusterId);
            region = created;
        }
        return !diskHasFailed;
    }

    private static int offsetOf(int slot) {
        return SLOTS + (slot - 1) * SLOT_BYTES;
    }
}
