package io.kestrel.consensus;

import io.kestrel.log.Appender;
import io.kestrel.log.Batch;
import io.kestrel.log.Checkpoint;
import io.kestrel.log.Frame;
import io.kestrel.log.Geometry;
import io.kestrel.log.MarkerMac;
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
     * A fence's payload: the new token, the one that it replaces, and then {@link Client#beganNs} and {@link Client#opener} for
     * each, which earlier releases did not write. Its generation stands in for the number.
     */
    public static final int FENCE_BYTES = 48;

    private static final int NEW_HOLDER = 0;
    private static final int OLD_HOLDER = 8;
    private static final int BEGAN = 16;
    private static final int OPENER = 32;

    /** In a revocation's client. One with 0 there, as all of earlier releases have, frees nothing. */
    private static final int FREES_IDS = 1;

    /** One part in this many of the client table is kept for keys with few client IDs. */
    private static final int RESERVE_DIVISOR = 8;

    private static final int COUNTS_BYTES = 12;
    private static final int CLIENT_BYTES = 24;
    /** Each client's {@link Client#beganNs} ends a checkpoint, as the low 31 bits of a count of 2^28 ns, or 0 if unknown. */
    private static final int BEGAN_BYTES = 4;

    private static final int BEGAN_SHIFT = 28;
    /** Not 0, which marks an earlier release's holder. */
    private static final long LONG_AGO_NS = 1;
    /** The same in a checkpoint. */
    private static final int LONG_AGO = -2;
    /** In the bit below those: its {@link Client#opener} follows. */
    private static final int HAS_OPENER = 1;

    private static final int MAX_EPOCHS = 1024;
    private static final int MAX_RECENT = 8192;
    private static final long MAX_RECENT_IN_ALL = 6 << 20;

    private final long clusterId;
    private final Geometry geometry;
    private final Epochs epochs;
    private final int maxClients;
    private final int maxRevoked;
    private final int maxCheckpointBytes;
    /** What is left of a checkpoint for the clients, when it has all the epochs and revoked keys that it may. */
    private final int maxClientsBytes;

    private final Int2ObjectHashMap<Client> byId = new Int2ObjectHashMap<>();
    private final List<Client> clients = new ArrayList<>();
    /** Taken out of the table by revocations that a new leader might yet cut from the log. */
    private final List<Client> freed = new ArrayList<>();

    private final LongArrayList revoked = new LongArrayList();

    /** Of {@link #revoked}, which goes into every checkpoint, and from there to other nodes. */
    private long revokedParity;

    /** By key, the positions of the revocations that a new leader might yet cut from the log. */
    private final Long2LongHashMap uncommittedRevocations = new Long2LongHashMap(-1);

    private final RevokedKeys revokedKeys = new RevokedKeys();

    /** No position in {@link #uncommittedRevocations} is lower. */
    private long firstUncommittedRevocation = Long.MAX_VALUE;

    private Client lastFound;
    /** How many clients are {@link Client#isFreeable}. */
    private int freeable;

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
        int maxEpochs = Math.min(MAX_EPOCHS, strideBytes / 8 / Epochs.ENTRY_BYTES);
        this.epochs = new Epochs(maxEpochs);
        this.maxCheckpointBytes = strideBytes - Batch.HEADER_BYTES - Frame.HEADER_BYTES - Frame.ALIGNMENT;
        this.maxClientsBytes = maxCheckpointBytes
                - Checkpoint.HEAD_BYTES
                - COUNTS_BYTES
                - maxEpochs * Epochs.ENTRY_BYTES
                - (maxRevoked + maxRevoked / 2) * Long.BYTES;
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

    /** No ID that has had a message can ever be freed, so a key with a wide range must leave a reserve for the others. */
    public boolean hasRoomForClient(boolean mayUseReserve) {
        int parts = mayUseReserve ? RESERVE_DIVISOR : RESERVE_DIVISOR - 1;
        return clients.size() < maxClients * parts / RESERVE_DIVISOR
                && clientsBytes() + CLIENT_BYTES + BEGAN_BYTES + Long.BYTES
                        <= maxClientsBytes * parts / RESERVE_DIVISOR;
    }

    /**
     * An opener takes room in a checkpoint, so that of a key with few client IDs is noted only until the table is crowded.
     * Otherwise a crowd of gateways that open at once could be refused.
     */
    public boolean isCrowded() {
        return clients.size() >= maxClients / RESERVE_DIVISOR;
    }

    /** Whether a revocation that is not yet committed has freed that ID. Until then it must not be opened again. */
    public boolean isBeingFreed(int id) {
        for (int i = 0; i < freed.size(); i++) {
            if (freed.get(i).id == id) {
                return true;
            }
        }
        return false;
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
        if (!freed.isEmpty() && freed.getFirst().freedAt < commit) {
            freed.removeIf(client -> client.freedAt < commit);
        }
        if (commit > firstUncommittedRevocation) {
            commitRevocations();
        }
    }

    /** Forgets everything but the keys that are revoked for good. The next batch must start a segment, and its checkpoint is then believed. */
    public void clear(long start) {
        byId.clear();
        clients.clear();
        revokedKeys.onDropped(revoked.toLongArray());
        freed.clear();
        freeable = 0;
        revoked.clear();
        revokedParity = 0;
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
                case Frame.FENCE -> setHolder(batch, (int) batch.seq(), NEW_HOLDER);
                case Frame.TWIN -> onTwin(client(batch.client()), batch.seq(), batch.epoch(), batch.position());
                case Frame.REVOCATION -> {
                    if (batch.client() == FREES_IDS) {
                        freeIds(batch.seq(), batch.framePosition());
                    }
                    onRevocation(batch.seq(), batch.framePosition());
                }
                case Frame.MARKER -> onCommit(Math.min(batch.seq(), batch.position()));
                case Frame.CHECKPOINT -> onCheckpoint(batch);
                default -> {}
            }
        }
        onBatch(batch.epoch(), batch.position());
    }

    /** The epoch is noted first: if the marker spills into a new segment, that segment's checkpoint must know of it. */
    public void appendMarker(Appender appender, int epoch, MarkerMac mac) {
        onBatch(epoch, appender.position());
        appender.claim(Frame.MARKER, mac.of(epoch, commit), commit, 0);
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
        freeable -= client.isFreeable() ? 1 : 0;
        client.remember(seq, position);
        client.lastSeq = seq;
        client.onChanged();
    }

    /**
     * Before a twin's message: says whose copies follow, unless that has just been said. Each epoch says it afresh, so a
     * truncated tail leaves nothing to undo; and the message's own segment does, for whoever reads from its checkpoint.
     */
    public void appendTwin(Appender appender, Client client, long token, int epoch, int payloadBytes) {
        appender.reserve(Frame.bytes(payloadBytes));
        if (client.twin != token
                || client.twinEpoch != epoch
                || client.twinSegment != geometry.segmentStart(appender.position())) {
            appender.reserve(Frame.bytes(0) + Frame.bytes(payloadBytes));
            onTwin(client, token, epoch, appender.claim(Frame.TWIN, client.id, token, 0));
        }
    }

    public Client appendFence(Appender appender, int id, long token, long beganNs, long keyId) {
        Client old = client(id);
        int generation = old == null ? 1 : old.generation + 1;
        long notedNs = Math.max(LONG_AGO_NS, beganNs);
        long opener = old == null || old.opener == keyId ? keyId : 0;
        int payload = appender.payloadOffset(appender.claim(Frame.FENCE, id, generation, FENCE_BYTES));
        MutableDirectBuffer buffer = appender.buffer();
        buffer.putLong(payload + NEW_HOLDER, token);
        buffer.putLong(payload + OLD_HOLDER, old == null ? 0 : old.token);
        buffer.putLong(payload + BEGAN + NEW_HOLDER, notedNs);
        buffer.putLong(payload + BEGAN + OLD_HOLDER, old == null ? 0 : old.beganNs);
        buffer.putLong(payload + OPENER + NEW_HOLDER, opener);
        buffer.putLong(payload + OPENER + OLD_HOLDER, old == null ? 0 : old.opener);
        Client client = setHolder(id, generation, token, notedNs, opener);
        client.beganIsByOwnClock = true;
        client.fenceIsOwn = true;
        return client;
    }

    /** A fence for the same publisher, which stays exactly as old as it was. */
    public void appendResumption(Appender appender, Client client, long token, long keyId) {
        boolean isByOwnClock = client.beganIsByOwnClock;
        appendFence(appender, client.id, token, client.beganNs, keyId).beganIsByOwnClock = isByOwnClock;
    }

    Client setHolder(int id, int generation, long token, long beganNs, long opener) {
        Client client = client(id) == null ? add(new Client(id)) : client(id);
        client.generation = generation;
        client.token = token;
        client.onChanged();
        client.beganNs = beganNs;
        client.beganIsByOwnClock = false;
        setOpener(client, opener);
        client.fenceIsOwn = false;
        client.twin = 0;
        return client;
    }

    /**
     * Frees the client IDs that have had no message, so that no number is forgotten, if only this key has opened them. Those
     * that an earlier release opened go too: it did not note the key, and none of its publishers can talk to this release.
     * To free an ID forgets who holds it, which a publisher needs that resumes with a new key, so only a crowded table does it.
     */
    public void appendRevocation(Appender appender, long keyId) {
        boolean freesIds = isCrowded();
        long position = appender.claim(Frame.REVOCATION, freesIds ? FREES_IDS : 0, keyId, 0);
        if (freesIds) {
            freeIds(keyId, position);
        }
        onRevocation(keyId, position);
    }

    public void onRevocation(long keyId, long position) {
        revoked.addLong(keyId);
        revokedParity ^= keyId;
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
        while (!freed.isEmpty() && freed.getLast().freedAt >= batch.position()) {
            add(freed.removeLast());
        }
        while (batch.nextFrame()) {
            Client client = client(batch.client());
            if (batch.type() == Frame.MESSAGE && client != null) {
                freeable += client.lastSeq > 0 && batch.seq() == 1 && client.opener != 0 ? 1 : 0;
                client.lastSeq = Math.min(client.lastSeq, batch.seq() - 1);
                client.onChanged();
                client.firstRecent = Math.min(client.firstRecent, client.lastSeq + 1);
            } else if (batch.type() == Frame.FENCE && client != null && batch.seq() <= client.generation) {
                undoFence(batch);
            } else if (batch.type() == Frame.REVOCATION) {
                revokedParity ^= revoked.removeLong(batch.seq()) ? batch.seq() : 0;
                uncommittedRevocations.remove(batch.seq());
                revokedKeys.onDropped(batch.seq());
            }
        }
    }

    /** A table that an earlier release has filled may leave no room for its last clients' times. */
    @Override
    public int checkpointBytes() {
        int bytes = Checkpoint.HEAD_BYTES
                + COUNTS_BYTES
                + clientsBytes()
                + epochs.checkpointEntries() * Epochs.ENTRY_BYTES
                + revoked.size() * Long.BYTES;
        return Math.min(bytes, maxCheckpointBytes);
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
        long parity = 0;
        for (int i = 0; i < revoked.size(); i++, at += Long.BYTES) {
            buffer.putLong(at, revoked.getLong(i));
            parity ^= revoked.getLong(i);
        }
        if (parity != revokedParity) {
            throw changedInMemory("The list of revoked keys");
        }
        int end = offset + checkpointBytes();
        buffer.setMemory(at, end - at, (byte) 0);
        for (int i = 0;
                i < clients.size() && at + tailBytes(clients.get(i)) <= end;
                at += tailBytes(clients.get(i++))) {
            Client client = clients.get(i);
            int began = (int) (client.beganNs >> BEGAN_SHIFT) << 1;
            began = began == 0 && client.beganNs != 0 ? LONG_AGO : began;
            buffer.putInt(at, began | (client.isFreeable() ? HAS_OPENER : 0));
            if (client.isFreeable()) {
                buffer.putLong(at + BEGAN_BYTES, client.opener);
            }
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

    private void onCheckpoint(Batch batch) {
        DirectBuffer buffer = batch.buffer();
        int offset = batch.payloadOffset();
        onCommit(Checkpoint.commit(buffer, offset));
        if (loaded) {
            return;
        }
        int counts = offset + Checkpoint.HEAD_BYTES;
        int at = counts + COUNTS_BYTES;
        for (int left = buffer.getInt(counts); left > 0; left--, at += CLIENT_BYTES) {
            Client client = new Client(buffer.getInt(at));
            client.generation = buffer.getInt(at + 4);
            client.token = buffer.getLong(at + 8);
            client.lastSeq = buffer.getLong(at + 16);
            client.onChanged();
            client.firstRecent = client.lastSeq + 1;
            add(client);
        }
        at = epochs.read(buffer, at, buffer.getInt(counts + 4));
        for (int left = buffer.getInt(counts + 8); left > 0; left--, at += Long.BYTES) {
            revoked.addLong(buffer.getLong(at));
            revokedParity ^= buffer.getLong(at);
        }
        int end = offset + batch.payloadBytes();
        long now = batch.timeNs() >> BEGAN_SHIFT;
        if (at < end) {
            // A holder whose time found no room may still be alive.
            clients.forEach(client -> client.beganNs = LONG_AGO_NS);
        }
        for (int i = 0; i < clients.size() && at + BEGAN_BYTES <= end; at += tailBytes(clients.get(i++))) {
            Client client = clients.get(i);
            int began = buffer.getInt(at) & ~HAS_OPENER;
            client.beganNs = began == 0
                    ? 0
                    : began == LONG_AGO ? LONG_AGO_NS : now - (((int) now << 1) - began >> 1) << BEGAN_SHIFT;
            setOpener(client, (buffer.getInt(at) & HAS_OPENER) == 0 ? 0 : buffer.getLong(at + BEGAN_BYTES));
        }
        revokedKeys.onLogged(revoked.toLongArray());
        revokedKeys.onCommitted(revoked.toLongArray());
    }

    static IllegalStateException changedInMemory(String what) {
        return new IllegalStateException(
                what
                        + " has changed in this node's memory; start the node again, and test the host's memory if that recurs.");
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

    private void freeIds(long keyId, long position) {
        for (int i = 0; i < clients.size(); i++) {
            Client client = clients.get(i);
            if (client.lastSeq == 0 && (client.opener == keyId || client.beganNs == 0)) {
                client.freedAt = position;
                freed.add(client);
                remove(i--);
            }
        }
    }

    private int clientsBytes() {
        return clients.size() * (CLIENT_BYTES + BEGAN_BYTES) + freeable * Long.BYTES;
    }

    /** What that client has at a checkpoint's end. Its opener matters only until it has had a message. */
    private static int tailBytes(Client client) {
        return BEGAN_BYTES + (client.isFreeable() ? Long.BYTES : 0);
    }

    private void setOpener(Client client, long opener) {
        freeable -= client.isFreeable() ? 1 : 0;
        client.opener = opener;
        freeable += client.isFreeable() ? 1 : 0;
    }

    private Client add(Client client) {
        byId.put(client.id, client);
        clients.add(client);
        freeable += client.isFreeable() ? 1 : 0;
        return client;
    }

    /** The last client takes its place. */
    private void remove(int index) {
        Client client = clients.set(index, clients.getLast());
        clients.removeLast();
        byId.remove(client.id);
        freeable -= client.isFreeable() ? 1 : 0;
        lastFound = null;
    }

    private void onTwin(Client client, long token, int epoch, long position) {
        client.twinSegment = geometry.segmentStart(position);
        client.twin = token;
        client.twinEpoch = epoch;
        if (client.recentTwins == null) {
            client.recentTwins = new int[client.recent.length];
        }
    }

    private Client setHolder(Batch fence, int generation, int holder) {
        return setHolder(
                fence.client(),
                generation,
                word(fence, holder),
                fence.payloadBytes() < FENCE_BYTES ? 0 : word(fence, BEGAN + holder),
                word(fence, OPENER + holder));
    }

    /** 0 if the release that wrote the fence did not have it. */
    private static long word(Batch fence, int offset) {
        return offset < fence.payloadBytes() ? fence.buffer().getLong(fence.payloadOffset() + offset) : 0;
    }

    private void undoFence(Batch fence) {
        Client client = setHolder(fence, (int) fence.seq() - 1, OLD_HOLDER);
        if (client.generation == 0) {
            remove(clients.lastIndexOf(client));
        }
    }
}
