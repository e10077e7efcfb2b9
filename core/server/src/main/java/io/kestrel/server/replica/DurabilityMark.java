package io.kestrel.server.replica;

import io.kestrel.client.Cluster;
import io.kestrel.consensus.Ballot;
import io.kestrel.consensus.CrashVector;
import io.kestrel.consensus.HardState;
import io.kestrel.consensus.LogEnd;
import io.kestrel.consensus.Membership;
import io.kestrel.consensus.Vouching;
import io.kestrel.log.Memory;
import org.agrona.concurrent.UnsafeBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a node in good standing has promised, kept in the host's shared memory. It outlives the process but not the
 * host, and is not restored along with a disk. If the disk holds at least this much, only the process died.
 *
 * <p>A witness is never removed, only withdrawn. It then gives no standing, but still shows up any older folder that the
 * node is started on, until the host reboots.
 */
public final class DurabilityMark implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(DurabilityMark.class);
    private static final int BYTES = 256;
    /** The two values of {@link #FORMAT}. A release that knows only the first ignores a witness that is withdrawn. */
    private static final int GIVES_STANDING = 2;

    private static final int WITHDRAWN = 3;

    private static final long UNKNOWN_BOOT = 0;

    private static final int SELECTOR = 0;
    private static final int FORMAT = 4;
    private static final int CLUSTER = 8;
    private static final int BOOT = 16;
    private static final int OWES_COMPARISON = 24;
    private static final int CLEARED_STORE = 28;
    private static final int MAY_BE_BACKUP = 32;
    /** These two are written position first, so that a kill between them leaves no more than the disk has. */
    private static final int DROPPED_EPOCH = 36;

    private static final int DROPPED_END = 56;

    /** Each slot has room for all admission numbers but the last, which is kept here. */
    private static final int LAST_ADMISSIONS = 40;

    private static final int SLOTS = 64;
    private static final int SLOT_BYTES = 96;

    private static final int EPOCH = 0;
    private static final int VOTED_FOR = 4;
    private static final int VOTED_INCARNATION = 8;
    private static final int DURABLE = 16;
    private static final int DURABLE_EPOCH = 24;
    private static final int UNCONFIRMED = 28;
    private static final int HISTORY = 32;
    private static final int ADMISSIONS = 40;

    /**
     * @param durable {@link LogEnd#EMPTY} if the node has nothing that anyone relies on
     * @param givesStanding to a disk that it bears out
     * @param mayBeBackup the folder came to this boot with a log, and nothing showed or said that it was old
     * @param droppedLog as {@link HardState#droppedLog}. While the log is empty, nothing else shows up a backup from before
     */
    record Testimony(
            Ballot ballot,
            CrashVector admissions,
            long history,
            LogEnd durable,
            Vouching vouching,
            boolean givesStanding,
            boolean mayBeBackup,
            LogEnd droppedLog) {}

    private final Memory memory;
    private final String name;
    private final long clusterId;
    private final long bootId;
    private final boolean isVolatile;

    private volatile Memory.Region region;
    private volatile boolean unlinked;
    private boolean diskHasFailed;
    private volatile boolean owesComparison = true;
    private boolean mayBeBackup;

    DurabilityMark(Memory memory, long clusterId, int id) {
        this.memory = memory;
        this.name = Cluster.witnessName(id);
        this.clusterId = clusterId;
        this.bootId = memory.bootId();
        this.isVolatile = memory.isVolatile();
        if (!isVolatile) {
            LOG.warn(
                    "shared_memory is no tmpfs in which this user may write, so each restart of this node counts as a reboot;"
                            + " set it to one, such as /dev/shm");
        }
    }

    /** Takes up the witness that an earlier process of this boot left; null if there is none. */
    Testimony resume() {
        region = memory.open(name, true);
        if (region == null || !isOurs(region.buffer())) {
            close();
            memory.remove(name);
            return null;
        }
        UnsafeBuffer buffer = region.buffer();
        boolean isOfThisBoot = bootId != UNKNOWN_BOOT || buffer.getLong(BOOT) == UNKNOWN_BOOT;
        if (bootId != UNKNOWN_BOOT) {
            buffer.putLong(BOOT, bootId);
        }
        owesComparison = buffer.getInt(OWES_COMPARISON) != 0;
        mayBeBackup = buffer.getInt(MAY_BE_BACKUP) != 0;
        int slot = buffer.getInt(SELECTOR);
        int at = offsetOf(slot);
        return new Testimony(
                new Ballot(
                        buffer.getInt(at + EPOCH),
                        buffer.getInt(at + VOTED_FOR),
                        buffer.getLong(at + VOTED_INCARNATION)),
                CrashVector.from(node -> buffer.getLong(admissionOffset(slot, node))),
                buffer.getLong(at + HISTORY),
                new LogEnd(buffer.getInt(at + DURABLE_EPOCH), buffer.getLong(at + DURABLE)),
                buffer.getInt(at + UNCONFIRMED) != 0 ? Vouching.UNCONFIRMED : Vouching.NONE,
                isVolatile && isOfThisBoot && buffer.getInt(FORMAT) == GIVES_STANDING,
                mayBeBackup,
                new LogEnd(buffer.getInt(DROPPED_EPOCH), buffer.getLong(DROPPED_END)));
    }

    /** See {@link ColdTierCheck}. */
    public boolean owesComparison() {
        return owesComparison;
    }

    void setOwesComparison(boolean owes) {
        owesComparison = owes;
        if (region != null) {
            region.buffer().putInt(OWES_COMPARISON, owes ? 1 : 0);
        }
    }

    void setMayBeBackup(boolean may) {
        mayBeBackup = may;
        if (region != null) {
            region.buffer().putInt(MAY_BE_BACKUP, may ? 1 : 0);
        }
    }

    /** A hash of the name of the store to which the node's last process was cleared to write; or 0. */
    int clearedStore() {
        return region == null ? 0 : region.buffer().getInt(CLEARED_STORE);
    }

    /** For any thread. */
    synchronized void setClearedStore(int hash) {
        if (region != null) {
            region.buffer().putInt(CLEARED_STORE, hash);
        }
    }

    boolean exists() {
        return region != null;
    }

    /** Fills the idle slot and then switches to it, so that a kill leaves one or the other. */
    void record(HardState state, Vouching vouching, int durableEpoch, long durable) {
        if (region == null) {
            create();
        }
        UnsafeBuffer buffer = region.buffer();
        int slot = buffer.getInt(SELECTOR) == 1 ? 2 : 1;
        int at = offsetOf(slot);
        buffer.putInt(at + EPOCH, state.ballot().epoch());
        buffer.putInt(at + VOTED_FOR, state.ballot().votedFor());
        buffer.putLong(at + VOTED_INCARNATION, state.ballot().votedIncarnation());
        buffer.putLong(at + DURABLE, durable);
        buffer.putInt(at + DURABLE_EPOCH, durableEpoch);
        buffer.putInt(at + UNCONFIRMED, vouching == Vouching.NONE ? 0 : 1);
        buffer.putLong(at + HISTORY, state.history().id());
        for (int node = 0; node < Membership.SLOTS; node++) {
            buffer.putLong(admissionOffset(slot, node), state.admissions().of(node));
        }
        buffer.putLong(DROPPED_END, state.droppedLog().position());
        buffer.putIntRelease(DROPPED_EPOCH, state.droppedLog().epoch());
        buffer.putIntRelease(SELECTOR, slot);
    }

    /** For a thread that may wait: notices if something, such as systemd's RemoveIPC, has removed the file. */
    public void lookForFile() {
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

    /** After {@link #record}: the next process has standing, if its disk holds what was last recorded. */
    synchronized void giveStanding() {
        if (region != null && !diskHasFailed) {
            region.buffer().putIntRelease(FORMAT, GIVES_STANDING);
        }
    }

    /** The next process will not be trusted, unless this one gives standing again. */
    synchronized void withdraw() {
        if (region != null) {
            region.buffer().putIntRelease(FORMAT, WITHDRAWN);
        }
    }

    /** For any thread: the next process will not be trusted, whatever this one goes on to record. */
    synchronized void onDiskFailure() {
        diskHasFailed = true;
        withdraw();
    }

    @Override
    public synchronized void close() {
        Memory.Region mapped = region;
        region = null;
        if (mapped != null) {
            mapped.close();
        }
    }

    private synchronized void create() {
        Memory.Region created = memory.create(name, BYTES);
        created.buffer().putInt(FORMAT, WITHDRAWN);
        created.buffer().putLong(CLUSTER, clusterId);
        created.buffer().putLong(BOOT, bootId);
        region = created;
        setOwesComparison(owesComparison);
        setMayBeBackup(mayBeBackup);
    }

    /**
     * A witness that names no boot is an earlier release's, and can be of this boot only if it is in memory. If this boot's
     * own ID could not be read, the witness is kept as evidence.
     */
    private boolean isOurs(UnsafeBuffer buffer) {
        return buffer.capacity() == BYTES
                && (buffer.getInt(SELECTOR) == 1 || buffer.getInt(SELECTOR) == 2)
                && (buffer.getInt(FORMAT) == GIVES_STANDING || buffer.getInt(FORMAT) == WITHDRAWN)
                && buffer.getLong(CLUSTER) == clusterId
                && (buffer.getLong(BOOT) == UNKNOWN_BOOT
                        ? isVolatile
                        : bootId == UNKNOWN_BOOT || buffer.getLong(BOOT) == bootId);
    }

    private static int admissionOffset(int slot, int node) {
        int within = ADMISSIONS + node * Long.BYTES;
        return within < SLOT_BYTES ? offsetOf(slot) + within : LAST_ADMISSIONS + (slot - 1) * Long.BYTES;
    }

    private static int offsetOf(int slot) {
        return SLOTS + (slot - 1) * SLOT_BYTES;
    }
}
