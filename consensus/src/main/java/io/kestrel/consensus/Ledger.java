package io.kestrel.consensus;

import io.kestrel.log.Appender;
import io.kestrel.log.Batch;
import io.kestrel.log.Checkpoint;
import io.kestrel.log.Frame;
import io.kestrel.log.Geometry;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.LongArrayList;

/**
 * All that is derived from the log: the client table, the epochs and the revoked keys. Every node applies every batch,
 * committed or not, so that any can lead at once. Numbers are dense and a fence names the one before it, so a truncated
 * batch holds what is needed to undo it.
 */
public final class Ledger implements Appender.Checkpoints {
    /**
     * A fence's payload: the new token, the one that it replaces, and then {@link Client#beganNs} for each, which the first
     * releases did not write. Its generation stands in for the number.
     */
    public static final int FENCE_BYTES = 32;

    private static final int NEW_HOLDER = 0;
    private static final int OLD_HOLDER = 8;
    private static final int BEGAN = 16;

    private static final int COUNTS_BYTES = 12;
    private static final int CLIENT_BYTES = 24;
    private static final int MAX_EPOCHS = 1024;
    private static final int MAX_RECENT = 8192;
    private static final long MAX_RECENT_IN_ALL = 6 << 20;

    private final long clusterId;
    private final Geometry geometry;
    private final Epochs epochs;
    private final int maxClients;
    private final int maxRevoked;
    private final Int2ObjectHashMap<Client> byId = new Int2ObjectHashMap<>();
    private final List<Client> clients = new ArrayList<>();
    private final LongArrayList revoked = new LongArrayList();

    /** By key, the positions of the revocations that a new leader might yet cut from the log. */
    private final Long2LongHashMap uncommittedRevocations = new Long2LongHashMap(-1);

    private final RevokedKeys revokedKeys = new RevokedKeys();

    /** No position in {@link #uncommittedRevocations} is lower. */
    private long firstUncommittedRevocation = Long.MAX_VALUE;

    private Client lastFound;
    private long recentInAll;
    private long commit;
    private boolean loaded;

    /** The limits keep a checkpoint within one stride. */
    public Ledger(long clusterId, Geometry geometry) {
        int strideBytes = geometry.strideBytes();
        this.clusterId = clusterId;
        this.geometry = geometry;
        this.maxClients = strideBytes * 3 / 4 / CLIENT_BYTES;
        this.maxRevoked = strideBytes / 16 / Long.BYTES;
        this.epochs = new Epochs(Math.min(MAX_EPOCHS, strideBytes / 8 / Epochs.ENTRY_BYTES));
    }

    public Epochs epochs() {
        return epochs;
    }

    /** Null for an ID that has never been opened. */
    public Client client(int id) {
        if (lastFound == null || lastFound.id != id) {
            lastFound = byId.get(id);
        }
        return lastFound == null ? null : lastFound.requireIntact();
    }

    public boolean hasRoomForClient() {
        return clients.size() < maxClients;
    }

    /** An admin key can fill the table with made-up IDs, so the holder of the nodes' key has a reserve of half as many again. */
    public boolean hasRoomForRevocation(boolean mayUseReserve) {
        return revoked.size() < maxRevoked + (mayUseReserve ? maxRevoked / 2 : 0);
    }

    public RevokedKeys revokedKeys() {
        return revokedKeys;
    }

    /** For any thread. */
    public boolean isRevoked(long keyId) {
        return revokedKeys.contains(keyId);
    }

    /** For any thread: whether the key's revocation is known to be committed, so that its holder may be told. */
    public boolean isRevokedForGood(long keyId) {
        return revokedKeys.containsForGood(keyId);
    }

    /** How far this log is known to be committed. */
    public long commit() {
        return commit;
    }

    public void onCommit(long position) {
        commit = Math.max(commit, position);
        if (commit > firstUncommittedRevocation) {
            commitRevocations();
        }
    }

    /** Forgets everything but the keys that are revoked for good. The next batch must start a segment, and its checkpoint is then believed. */
    public void clear(long start) {
        byId.clear();
        clients.clear();
        revokedKeys.onDropped(revoked.toLongArray());
        revoked.clear();
        uncommittedRevocations.clear();
        epochs.clear();
        lastFound = null;
        recentInAll = 0;
        commit = start;
        loaded = false;
    }

    public void apply(Batch batch) {
        while (batch.nextFrame()) {
            switch (batch.type()) {
                case Frame.MESSAGE -> onMessage(client(batch.client()), batch.seq(), batch.framePosition());
                case Frame.FENCE -> onFence(batch.client(), token(batch, NEW_HOLDER), beganNs(batch, NEW_HOLDER));
                case Frame.TWIN -> onTwin(client(batch.client()), batch.seq(), batch.epoch(), batch.position());
                case Frame.REVOCATION -> onRevocation(batch.seq(), batch.framePosition());
                case Frame.MARKER -> onCommit(Math.min(batch.seq(), batch.position()));
                case Frame.CHECKPOINT -> onCheckpoint(batch.buffer(), batch.payloadOffset());
                default -> {}
            }
        }
        onBatch(batch.epoch(), batch.position());
    }

    /** The epoch is noted first: if the marker spills into a new segment, that segment's checkpoint must know of it. */
    public void appendMarker(Appender appender, int epoch) {
        onBatch(epoch, appender.position());
        appender.claim(Frame.MARKER, 0, commit, 0);
        appender.flush();
    }

    /** The leader says what it appends as it goes, because each request depends on those before. */
    public void onBatch(int epoch, long position) {
        loaded = true;
        epochs.onBatch(epoch, position, commit);
    }

    public void onMessage(Client client, long seq, long position) {
        if (client == null || seq != client.lastSeq + 1) {
            throw new IllegalStateException("the message at position " + position + " is out of its client's order");
        }
        if (client.isRecentFull()) {
            if (client.recent.length < MAX_RECENT && recentInAll < MAX_RECENT_IN_ALL) {
                client.growRecent();
                recentInAll += client.recent.length;
            } else {
                client.firstRecent++;
            }
        }
        client.remember(seq, position);
        client.lastSeq = seq;
        client.onChanged();
    }

    /**
     * Says whose copies follow, unless this epoch has just said so. Each epoch says it afresh, so a truncated tail leaves
     * nothing to undo; and each segment does, for a node that starts from its checkpoint.
     */
    public void appendTwin(Appender appender, Client client, long token, int epoch) {
        if (client.twin != token
                || client.twinEpoch != epoch
                || client.twinSegment != geometry.segmentStart(appender.position())) {
            onTwin(client, token, epoch, appender.claim(Frame.TWIN, client.id, token, 0));
        }
    }

    public Client appendFence(Appender appender, int id, long token, long beganNs) {
        Client old = client(id);
        long generation = old == null ? 1 : old.generation + 1L;
        int payload = appender.payloadOffset(appender.claim(Frame.FENCE, id, generation, FENCE_BYTES));
        MutableDirectBuffer buffer = appender.buffer();
        buffer.putLong(payload + NEW_HOLDER, token);
        buffer.putLong(payload + OLD_HOLDER, old == null ? 0 : old.token);
        buffer.putLong(payload + BEGAN + NEW_HOLDER, beganNs);
        buffer.putLong(payload + BEGAN + OLD_HOLDER, old == null ? 0 : old.beganNs);
        return onFence(id, token, beganNs);
    }

    Client onFence(int id, long token, long beganNs) {
        Client client = client(id) == null ? add(id) : client(id);
        client.generation++;
        client.token = token;
        client.onChanged();
        client.beganNs = beganNs;
        client.twin = 0;
        return client;
    }

    public void onRevocation(long keyId, long position) {
        revoked.addLong(keyId);
        revokedKeys.onLogged(keyId);
        if (position >= commit) {
            uncommittedRevocations.put(keyId, position);
            firstUncommittedRevocation = Math.min(firstUncommittedRevocation, position);
        } else {
            revokedKeys.onCommitted(keyId);
        }
    }

    /** Takes the batches of a truncated tail, oldest first. The first mention of a client says what it was before. */
    public void undo(Batch batch) {
        epochs.truncate(batch.position());
        while (batch.nextFrame()) {
            Client client = client(batch.client());
            if (batch.type() == Frame.MESSAGE && client != null) {
                client.lastSeq = Math.min(client.lastSeq, batch.seq() - 1);
                client.onChanged();
                client.firstRecent = Math.min(client.firstRecent, client.lastSeq + 1);
            } else if (batch.type() == Frame.FENCE && client != null && batch.seq() <= client.generation) {
                undoFence(client, batch);
            } else if (batch.type() == Frame.REVOCATION) {
                revoked.removeLong(batch.seq());
                uncommittedRevocations.remove(batch.seq());
                revokedKeys.onDropped(batch.seq());
            }
        }
    }

    @Override
    public int checkpointBytes() {
        return Checkpoint.HEAD_BYTES
                + COUNTS_BYTES
                + clients.size() * CLIENT_BYTES
                + epochs.checkpointEntries() * Epochs.ENTRY_BYTES
                + revoked.size() * Long.BYTES;
    }

    @Override
    public void writeCheckpoint(MutableDirectBuffer buffer, int offset) {
        Checkpoint.writeHead(buffer, offset, geometry.segmentBytes(), clusterId, commit);
        int at = offset + Checkpoint.HEAD_BYTES;
        buffer.putInt(at, clients.size());
        buffer.putInt(at + 4, epochs.checkpointEntries());
        buffer.putInt(at + 8, revoked.size());
        at += COUNTS_BYTES;
        for (int i = 0; i < clients.size(); i++, at += CLIENT_BYTES) {
            Client client = clients.get(i).requireIntact();
            buffer.putInt(at, client.id);
            buffer.putInt(at + 4, client.generation);
            buffer.putLong(at + 8, client.token);
            buffer.putLong(at + 16, client.lastSeq);
        }
        at = epochs.write(buffer, at);
        for (int i = 0; i < revoked.size(); i++, at += Long.BYTES) {
            buffer.putLong(at, revoked.getLong(i));
        }
    }

    /** A client's last number before the segment whose checkpoint has that payload. */
    public static long lastSeqAt(DirectBuffer buffer, int offset, int id) {
        int at = offset + Checkpoint.HEAD_BYTES + COUNTS_BYTES;
        for (int left = buffer.getInt(offset + Checkpoint.HEAD_BYTES); left > 0; left--, at += CLIENT_BYTES) {
            if (buffer.getInt(at) == id) {
                return buffer.getLong(at + 16);
            }
        }
        return 0;
    }

    /** The epochs before the segment whose checkpoint has that payload. */
    public static EpochTable epochsAt(DirectBuffer buffer, int offset) {
        int counts = offset + Checkpoint.HEAD_BYTES;
        Epochs read = new Epochs(MAX_EPOCHS);
        read.read(buffer, counts + COUNTS_BYTES + buffer.getInt(counts) * CLIENT_BYTES, buffer.getInt(counts + 4));
        return read.table();
    }

    private void onCheckpoint(DirectBuffer buffer, int offset) {
        onCommit(Checkpoint.commit(buffer, offset));
        if (loaded) {
            return;
        }
        int counts = offset + Checkpoint.HEAD_BYTES;
        int at = counts + COUNTS_BYTES;
        for (int left = buffer.getInt(counts); left > 0; left--, at += CLIENT_BYTES) {
            Client client = add(buffer.getInt(at));
            client.generation = buffer.getInt(at + 4);
            client.token = buffer.getLong(at + 8);
            client.lastSeq = buffer.getLong(at + 16);
            client.onChanged();
            client.firstRecent = client.lastSeq + 1;
        }
        at = epochs.read(buffer, at, buffer.getInt(counts + 4));
        for (int left = buffer.getInt(counts + 8); left > 0; left--, at += Long.BYTES) {
            revoked.addLong(buffer.getLong(at));
        }
        revokedKeys.onLogged(revoked.toLongArray());
        revokedKeys.onCommitted(revoked.toLongArray());
    }

    private void commitRevocations() {
        long[] keys = uncommittedRevocations.keySet().stream()
                .mapToLong(Long::longValue)
                .filter(key -> uncommittedRevocations.get(key) < commit)
                .toArray();
        Arrays.stream(keys).forEach(uncommittedRevocations::remove);
        revokedKeys.onCommitted(keys);
        firstUncommittedRevocation =
                uncommittedRevocations.isEmpty() ? Long.MAX_VALUE : uncommittedRevocations.minValue();
    }

    private Client add(int id) {
        Client client = new Client(id);
        byId.put(id, client);
        clients.add(client);
        return client;
    }

    private void onTwin(Client client, long token, int epoch, long position) {
        client.twinSegment = geometry.segmentStart(position);
        client.twin = token;
        client.twinEpoch = epoch;
        if (client.recentTwins == null) {
            client.recentTwins = new char[client.recent.length];
        }
    }

    private static long token(Batch fence, int holder) {
        return fence.buffer().getLong(fence.payloadOffset() + holder);
    }

    /** The time is by another leader's clock, which may have been ahead of the majority's as this node's is behind it. */
    private static long beganNs(Batch fence, int holder) {
        return fence.payloadBytes() < FENCE_BYTES
                ? 0
                : Math.max(
                        0,
                        fence.buffer().getLong(fence.payloadOffset() + BEGAN + holder)
                                - 2 * MajorityClock.TOLERANCE_NS);
    }

    private void undoFence(Client client, Batch fence) {
        client.generation = (int) fence.seq() - 1;
        client.token = token(fence, OLD_HOLDER);
        client.onChanged();
        client.beganNs = beganNs(fence, OLD_HOLDER);
        if (client.generation == 0) {
            byId.remove(client.id);
            clients.remove(client);
            lastFound = null;
        }
    }
}
