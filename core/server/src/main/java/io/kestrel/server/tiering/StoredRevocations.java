package io.kestrel.server.tiering;

import io.kestrel.archive.Checksum;
import io.kestrel.archive.cold.Store;
import io.kestrel.archive.cold.StoreIdentity;
import io.kestrel.consensus.LoggedVersion;
import io.kestrel.consensus.Membership;
import io.kestrel.consensus.RevokedKeys;
import io.kestrel.log.ClusterVersion;
import io.kestrel.server.ownership.StoreGuard;
import io.kestrel.server.replica.NodeStorage;
import io.kestrel.server.replica.StartMode;
import io.kestrel.server.runtime.NodeContext;
import io.kestrel.transport.Secret;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the revoked keys in the cold tier, which would otherwise learn of one only when its segment is full, perhaps days later.
 * Each node writes an object of its own, and only after it has read that, so no write loses what was stored.
 *
 * <p>Whoever can write to the store must not be able to revoke keys, so a list counts only if the nodes' key has signed it. Lists are
 * unsigned below version 10, as release 0.3.0 must read them. Such a list counts only when a loss is accepted.
 */
public final class StoredRevocations {
    private static final Logger LOG = LoggerFactory.getLogger(StoredRevocations.class);
    private static final long RETRY_NS = TimeUnit.SECONDS.toNanos(1);

    /** A signed list ends with a MAC and this version, and so is no whole number of IDs. */
    private static final int SIGNATURE_BYTES = Long.BYTES + Integer.BYTES;

    /** @param mac 0 if it is unsigned */
    private record Listed(long[] keyIds, long mac) {}

    private final NodeContext node;
    private final StartMode mode;
    private final LoggedVersion version;
    /** A log that has just been restored does not know yet how much of it is committed. */
    private final boolean heldRaiseAtStart;

    private final Store store;
    private final StoreGuard guard;
    private final RevokedKeys revoked;
    private final UnsafeBuffer buffer;

    /** That of the store from which all objects have been read, and this node's own; null until they have. */
    private StoreIdentity readFrom;

    private StoreIdentity ownReadFrom;

    private long[] stored = {};

    private boolean isStoredSigned;
    private long dueNs = Long.MIN_VALUE;

    /** Before a loss is accepted, it waits for the store. */
    StoredRevocations(NodeContext node, NodeStorage storage, Store store) {
        this.node = node;
        this.mode = storage.mode;
        this.version = storage.replicatedState.version();
        this.heldRaiseAtStart = version.latest() != null && version.latest() >= ClusterVersion.RELEASE_0_4;
        this.store = store;
        this.guard = storage.guard;
        this.revoked = storage.replicatedState.revokedKeys();
        // Over twice what a checkpoint can hold.
        this.buffer = node.host().memory().allocate(node.geometry().strideBytes() / 4);
        if (storage.mode.acceptsLoss()) {
            read();
        }
    }

    /** Takes a step, and returns whether there was one. Failures are left to the cold tier's upkeep to report. */
    boolean advance() {
        StoreIdentity present = guard.identity();
        long[] keyIds = toStore();
        boolean mustWrite = Objects.equals(ownReadFrom, present)
                && (!Arrays.equals(keyIds, stored) || (keyIds.length > 0 && signs() && !isStoredSigned));
        if (node.nowNs() < dueNs || present == null || (!mustWrite && present.equals(readFrom))) {
            return false;
        }
        try {
            if (mustWrite) {
                write(keyIds);
            } else {
                read();
            }
            return true;
        } catch (UncheckedIOException _) {
            dueNs = node.nowNs() + RETRY_NS;
            return false;
        }
    }

    /** A node whose disk is new does not know the version yet, and must not replace a signed list by an unsigned one. */
    private boolean signs() {
        return isStoredSigned || isRaised();
    }

    private boolean isRaised() {
        return version.inForce() >= ClusterVersion.RELEASE_0_4;
    }

    /** An unsigned list keeps what it has, unbelieved, for a loss that may yet be accepted. */
    private long[] toStore() {
        long[] known = revoked.forGood();
        return signs() || Arrays.equals(known, stored)
                ? known
                : LongStream.concat(Arrays.stream(known), Arrays.stream(stored))
                        .distinct()
                        .sorted()
                        .toArray();
    }

    /** Waits for the store. An object that cannot be read hides no other, but this throws in the end. */
    private void read() {
        StoreIdentity before = guard.identity();
        UncheckedIOException failure = null;
        for (int writer = 0; writer < Membership.SLOTS; writer++) {
            try {
                Listed list = read(store, name(writer), buffer);
                boolean isSigned =
                        node.key().roots().accepted().stream().anyMatch(root -> macOf(root, list.keyIds) == list.mac);
                consider(list, isSigned, name(writer));
                if (writer == node.slot()) {
                    stored = list.keyIds;
                    isStoredSigned = isSigned && macOf(node.key().root(), list.keyIds) == list.mac;
                    ownReadFrom = before;
                }
            } catch (UncheckedIOException e) {
                failure = e;
            }
        }
        if (failure != null) {
            throw failure;
        }
        readFrom = before;
    }

    /** A log that holds the raise also holds every revocation from before it, and so needs no unsigned list. */
    private void consider(Listed list, boolean isSigned, String name) {
        List<String> news = Arrays.stream(list.keyIds)
                .filter(keyId -> !revoked.containsForGood(keyId))
                .mapToObj(HexFormat.of()::toHexDigits)
                .toList();
        if (isSigned
                || (mode.acceptsLoss()
                        && (!(heldRaiseAtStart || isRaised()) || mode.has(StartMode.Flag.TRUSTS_UNSIGNED)))) {
            revoked.remember(list.keyIds);
            if (!news.isEmpty()) {
                LOG.info(
                        "The keys {} are revoked, by the cold tier's {} object {}",
                        news,
                        isSigned ? "signed" : "unsigned",
                        name);
            }
        } else if (!news.isEmpty()) {
            LOG.warn(
                    "The cold tier's object {} lists the keys {} as revoked, but the nodes' key has not signed it, so it is ignored",
                    name,
                    news);
        }
    }

    private static long macOf(Secret root, long[] keyIds) {
        return root.derive("revoked keys", keyIds).firstWord() | 1;
    }

    /** For a tool that shows them to the operator: the keys that any node has recorded in that store, signed or not. */
    public static long[] readAll(Store store, UnsafeBuffer buffer) {
        return IntStream.range(0, Membership.SLOTS)
                .mapToObj(writer -> read(store, name(writer), buffer).keyIds)
                .flatMapToLong(Arrays::stream)
                .distinct()
                .toArray();
    }

    private static Listed read(Store store, String name, UnsafeBuffer buffer) {
        int length = store.get(name, 0, buffer, buffer.capacity());
        int listBytes = new Checksum().checkedBytes(buffer, 0, length);
        boolean hasMac = listBytes >= SIGNATURE_BYTES && listBytes % Long.BYTES == Integer.BYTES;
        listBytes -= hasMac ? SIGNATURE_BYTES : 0;
        if (listBytes < 0 || listBytes % Long.BYTES != 0) {
            if (length != Store.MISSING) {
                LOG.warn("The cold tier's object named {} is damaged, and is ignored until its node restarts", name);
            }
            return new Listed(new long[0], 0);
        }
        long[] keyIds = new long[listBytes / Long.BYTES];
        Arrays.setAll(keyIds, i -> buffer.getLong(i * Long.BYTES));
        return new Listed(keyIds, hasMac ? buffer.getLong(listBytes) : 0);
    }

    private void write(long[] keyIds) {
        long[] fitting =
                Arrays.copyOf(keyIds, Math.min(keyIds.length, (buffer.capacity() - SIGNATURE_BYTES) / Long.BYTES - 1));
        int bytes = 0;
        for (long keyId : fitting) {
            buffer.putLong(bytes, keyId);
            bytes += Long.BYTES;
        }
        boolean signs = signs();
        if (signs) {
            buffer.putLong(bytes, macOf(node.key().root(), fitting));
            buffer.putInt(bytes + Long.BYTES, ClusterVersion.RELEASE_0_4);
            bytes += SIGNATURE_BYTES;
        }
        store.put(name(node.slot()), buffer, new Checksum().append(buffer, 0, bytes));
        stored = keyIds;
        isStoredSigned = signs;
    }

    private static String name(int writer) {
        return "revoked-" + writer;
    }
}
