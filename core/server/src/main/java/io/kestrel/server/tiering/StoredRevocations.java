package io.kestrel.server.tiering;

import io.kestrel.archive.Checksum;
import io.kestrel.archive.cold.Store;
import io.kestrel.archive.cold.StoreIdentity;
import io.kestrel.consensus.Membership;
import io.kestrel.consensus.RevokedKeys;
import io.kestrel.server.ownership.StoreGuard;
import io.kestrel.server.replica.NodeStorage;
import io.kestrel.server.runtime.NodeContext;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the revoked keys in the cold tier, which would otherwise learn of one only when its segment is full, perhaps days later.
 * Each node writes an object of its own, and only after it has read that, so no write loses what was stored.
 */
public final class StoredRevocations {
    private static final Logger LOG = LoggerFactory.getLogger(StoredRevocations.class);
    private static final long RETRY_NS = TimeUnit.SECONDS.toNanos(1);

    private final NodeContext node;
    private final Store store;
    private final StoreGuard guard;
    private final RevokedKeys revoked;
    private final UnsafeBuffer buffer;

    /** That of the store from which all objects have been read, and this node's own; null until they have. */
    private StoreIdentity readFrom;

    private StoreIdentity ownReadFrom;

    private long[] stored = {};
    private long dueNs = Long.MIN_VALUE;

    /** Before a loss is accepted, it waits for the store. */
    StoredRevocations(NodeContext node, NodeStorage storage, Store store) {
        this.node = node;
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
        long[] keyIds = revoked.forGood();
        StoreIdentity present = guard.identity();
        boolean mustWrite = Objects.equals(ownReadFrom, present) && !Arrays.equals(keyIds, stored);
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

    /** Waits for the store. An object that cannot be read hides no other, but this throws in the end. */
    private void read() {
        StoreIdentity before = guard.identity();
        UncheckedIOException failure = null;
        for (int writer = 0; writer < Membership.SLOTS; writer++) {
            try {
                long[] keyIds = read(store, name(writer), buffer);
                revoked.remember(keyIds);
                if (writer == node.slot()) {
                    stored = keyIds;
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

    /** For a tool: the keys that any node has recorded in that store. */
    public static long[] readAll(Store store, UnsafeBuffer buffer) {
        return IntStream.range(0, Membership.SLOTS)
                .mapToObj(writer -> read(store, name(writer), buffer))
                .flatMapToLong(Arrays::stream)
                .distinct()
                .toArray();
    }

    private static long[] read(Store store, String name, UnsafeBuffer buffer) {
        int length = store.get(name, 0, buffer, buffer.capacity());
        int listBytes = new Checksum().checkedBytes(buffer, 0, length);
        if (listBytes < 0 || listBytes % Long.BYTES != 0) {
            if (length != Store.MISSING) {
                LOG.warn("The cold tier's object named {} is damaged, and is ignored until its node restarts", name);
            }
            return new long[0];
        }
        long[] keyIds = new long[listBytes / Long.BYTES];
        Arrays.setAll(keyIds, i -> buffer.getLong(i * Long.BYTES));
        return keyIds;
    }

    private void write(long[] keyIds) {
        int listBytes = Math.min(keyIds.length, buffer.capacity() / Long.BYTES - 1) * Long.BYTES;
        for (int at = 0; at < listBytes; at += Long.BYTES) {
            buffer.putLong(at, keyIds[at / Long.BYTES]);
        }
        store.put(name(node.slot()), buffer, new Checksum().append(buffer, 0, listBytes));
        stored = keyIds;
    }

    private static String name(int writer) {
        return "revoked-" + writer;
    }
}
