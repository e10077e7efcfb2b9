package io.kestrel.consensus;

import io.kestrel.log.Appender;
import io.kestrel.log.Batch;
import io.kestrel.log.Checkpoint;
import io.kestrel.log.Frame;
import io.kestrel.log.Geometry;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.collections.Hashing;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.LongArrayList;
import org.agrona.collections.LongHashSet;

/**
 * All that is derived from the log: the client table, the epochs and the revoked keys. Every node applies every batch,
 * committed or not, so that any can lead at once. Numbers are dense and a fence names the one before it, so a truncated
 * batch holds what is needed to undo it.
 */
public final class Ledger implements Appender.Checkpoints {
    /** A fence's payload: the new token, then the one that it replaces. Its generation stands in for the number. */
    public static final int FENCE_BYTES = 16;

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

    private volatile LongHashSet revokedKeys = new LongHashSet();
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
        return lastFound;
    }

    public boolean hasRoomForClient() {
        return clients.size() < maxClients;
    }

    /** An admin key can fill the table with made-up IDs, so the holder of the nodes' key has a reserve of half as many again. */
    public boolean hasRoomForRevocation(boolean mayUseReserve) {
        return revoked.size() < maxRevoked + (mayUseReserve ? maxRevoked / 2 : 0);
    }

    /** For any thread. */
    public boolean isRevoked(long keyId) {
        return revokedKeys.contains(keyId);
    }

    /** How far this log is known to be committed. */
    public long commit() {
        return commit;
    }

    public void onCommit(long position) {
        commit = Math.max(commit, position);
    }

    /** Forgets everything. The next batch must start a segment, and its checkpoint is then believed. */
    public void clear(long start) {
        byId.clear();
        clients.clear();
        revoked.clear();
        epochs.clear();
        publishRevoked();
        lastFound = null;
        recentInAll = 0;
        commit = start;
        loaded = false;
    }

    public void apply(Batch batch) {
        while (batch.nextFrame()) {
            switch (batch.type()) {
                case Frame.MESSAGE -> onMessage(client(batch.client()), batch.seq(), batch.framePosition());
                case Frame.FENCE -> onFence(batch.client(), batch.buffer().getLong(batch.payloadOffset()));
                case Frame.REVOCATION -> onRevocation(batch.seq());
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
        client.recent[(int) seq & client.recent.length - 1] = position;
        client.lastSeq = seq;
    }

    public Client onFence(int id, long token) {
        Client client = client(id) == null ? add(id) : client(id);
        client.generation++;
        client.token = token;
        return client;
    }

    public void onRevocation(long keyId) {
        revoked.addLong(keyId);
        publishRevoked();
    }

    /** Takes the batches of a truncated tail, oldest first. The first mention of a client says what it was before. */
    public void undo(Batch batch) {
        epochs.truncate(batch.position());
        while (batch.nextFrame()) {
            Client client = client(batch.client());
            if (batch.type() == Frame.MESSAGE && client != null) {
                client.lastSeq = Math.min(client.lastSeq, batch.seq() - 1);
                client.firstRecent = Math.min(client.firstRecent, client.lastSeq + 1);
            } else if (batch.type() == Frame.FENCE && client != null && batch.seq() <= client.generation) {
                undoFence(client, batch);
            } else if (batch.type() == Frame.REVOCATION) {
                revoked.removeLong(batch.seq());
                publishRevoked();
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
            Client client = clients.get(i);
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
            client.firstRecent = client.lastSeq + 1;
        }
        at = epochs.read(buffer, at, buffer.getInt(counts + 4));
        for (int left = buffer.getInt(counts + 8); left > 0; left--, at += Long.BYTES) {
            revoked.addLong(buffer.getLong(at));
        }
        publishRevoked();
    }

    /** Other threads read the set, so it is replaced and never changed. */
    private void publishRevoked() {
        LongHashSet keys = new LongHashSet(revoked.size(), Hashing.DEFAULT_LOAD_FACTOR, false);
        revoked.forEachOrderedLong(keys::add);
        revokedKeys = keys;
    }

    private Client add(int id) {
        Client client = new Client(id);
        byId.put(id, client);
        clients.add(client);
        return client;
    }

    private void undoFence(Client client, Batch fence) {
        client.generation = (int) fence.seq() - 1;
        client.token = fence.buffer().getLong(fence.payloadOffset() + Long.BYTES);
        if (client.generation == 0) {
            byId.remove(client.id);
            clients.remove(client);
            lastFound = null;
        }
    }
}
