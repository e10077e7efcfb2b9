package io.kestrel.consensus;

import io.kestrel.log.Appender;
import io.kestrel.log.Batch;
import io.kestrel.log.ClusterVersion;
import io.kestrel.log.Frame;
import io.kestrel.log.Geometry;
import io.kestrel.log.Invariant;
import io.kestrel.log.Section;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.UnsafeApi;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Who holds each client ID, and its last number. Numbers are dense and a fence names the holder before it, so a truncated
 * batch holds what is needed to undo it.
 */
public final class ClientTable implements LogState {
    /** A client's line in a checkpoint: ID, generation, token and last number. */
    static final int LINE_BYTES = 24;

    /** In a revocation's client field. A revocation with 0 there frees nothing. */
    static final int FREES_IDS = 1;

    private static final int GENERATION = 4;
    private static final int TOKEN = 8;
    private static final int LAST_SEQ = 16;

    /** The top bit of a line's generation: the client has had no message, and its opener stands in the last number's place. */
    private static final int UNUSED = Integer.MIN_VALUE;

    /** One part in this many of the table is kept for keys with few client IDs. */
    private static final int RESERVE_DIVISOR = 8;

    /** The cluster's version from which a first fence may skip generations. An earlier release could not undo that. */
    private static final int SKIPPING_VERSION = 9;

    /** One key could otherwise use up the generations of every ID that is yet to be opened. */
    private static final int MAX_SKIPPED = Integer.MAX_VALUE / 2;

    private static final int CACHE_SLOTS = 4096;
    private static final int MAX_RECENT = 8192;
    private static final long MAX_RECENT_IN_ALL = 6 << 20;

    /** Takes a client ID and its last number. */
    @FunctionalInterface
    public interface LastSeqConsumer {
        void accept(int client, long lastSeq);
    }

    private final Geometry geometry;
    private final CheckpointLimits limits;
    private final LoggedTime time;
    private final LoggedVersion version;
    private final Int2ObjectHashMap<ClientRecord> byId = new Int2ObjectHashMap<>();
    private final List<ClientRecord> clients = new ArrayList<>();
    /** Taken out of the table by revocations that a new leader might yet cut from the log. */
    private final Deque<ClientRecord> freed = new ArrayDeque<>();

    /** A direct-mapped cache in front of {@link #byId}, whose probing the processor cannot predict. */
    private final ClientRecord[] cache = new ClientRecord[CACHE_SLOTS];

    /** The highest generation of any ID that a committed revocation has freed. */
    int freedGeneration;

    private long recentInAll;
    private boolean hasForgottenTwins;
    private Consumer<ClientRecord> fenceListener = _ -> {};

    ClientTable(Geometry geometry, CheckpointLimits limits, LoggedTime time, LoggedVersion version) {
        this.geometry = geometry;
        this.limits = limits;
        this.time = time;
        this.version = version;
    }

    /** Null for an ID that has never been opened. */
    public ClientRecord get(int id) {
        ClientRecord client = cache[id & CACHE_SLOTS - 1];
        return client != null && client.id == id ? client.requireIntact() : getUncached(id);
    }

    /** The rare cases of a message's path are methods of their own, so that the rest is small enough to be inlined. */
    private ClientRecord getUncached(int id) {
        ClientRecord client = byId.get(id);
        cache[id & CACHE_SLOTS - 1] = client;
        return client == null ? null : client.requireIntact();
    }

    /** No ID that has had a message can ever be freed, so a key with a wide range must leave a reserve for the others. */
    public boolean hasRoom(boolean mayUseReserve) {
        return mayUseReserve ? clients.size() < limits.clients() : idsLeft() > 0;
    }

    /** How many more IDs a key with a wide range could open. */
    public int idsLeft() {
        return Math.max(0, limits.clients() * (RESERVE_DIVISOR - 1) / RESERVE_DIVISOR - clients.size());
    }

    /** Whether a revocation that is not yet committed has freed that ID. Until then it must not be opened again. */
    public boolean isBeingFreed(int id) {
        return freed.stream().anyMatch(client -> client.id == id);
    }

    /** The generation that the ID's next fence follows. An ID that is not in the table may have been freed, so it goes on from the highest that was. */
    public int generationOf(int id) {
        if (get(id) != null) {
            return get(id).generation;
        }
        return skipsFreedGenerations() ? Math.min(freedGeneration, MAX_SKIPPED) : 0;
    }

    /** Whether no later holder of an ID can have the generation of its present one. */
    public boolean skipsFreedGenerations() {
        return version.inForce() >= SKIPPING_VERSION;
    }

    /** As {@link #freedGeneration} will be once all that the log holds is committed. */
    int loggedFreedGeneration() {
        return freed.stream().mapToInt(ClientRecord::generation).reduce(freedGeneration, Math::max);
    }

    /** The leader calls this for each message as it appends it, because each request depends on those before. */
    public void onMessage(ClientRecord client, long seq, long position) {
        if (client == null || seq != client.lastSeq + 1) {
            throw outOfOrder(position);
        }
        if (seq - client.firstRecent == client.recentSlots) {
            growIfAllowed(client);
        }
        client.onMessage(seq, position);
    }

    private void growIfAllowed(ClientRecord client) {
        if (client.recentSlots < MAX_RECENT && recentInAll < MAX_RECENT_IN_ALL) {
            client.growRecent();
            recentInAll += client.recent.length;
        }
    }

    /**
     * Applies the batch's current message, and those right behind it that have the same type and length. The batch is left at the last
     * of them. Within such a run no address depends on a load, so the messages' cache misses overlap.
     */
    void applyMessages(Batch batch) {
        byte[] array = batch.buffer().byteArray();
        long position = batch.framePosition();
        long origin = batch.buffer().addressOffset() + batch.payloadOffset() - Frame.HEADER_BYTES - position;
        int frameBytes = Frame.bytes(batch.payloadBytes());
        long last = batch.end() - frameBytes;
        int word = Frame.word(batch.type(), batch.payloadBytes());
        int count = 0;
        // A verified batch lies within its buffer.
        do {
            int id = UnsafeApi.getInt(array, origin + position + Frame.CLIENT);
            long seq = UnsafeApi.getLong(array, origin + position + Frame.SEQ);
            onMessage(get(id), seq, position);
            position += frameBytes;
            count++;
        } while (position <= last && UnsafeApi.getInt(array, origin + position) == word);
        batch.skipEqualFrames(count - 1);
    }

    private static IllegalStateException outOfOrder(long position) {
        return new IllegalStateException("the message at position " + position + " is out of its client's order");
    }

    /**
     * Before a twin's message: says whose copies follow, unless that has just been said. Each epoch says it afresh, and
     * so does the message's own segment, for whoever reads from its checkpoint.
     */
    public void appendTwin(Appender appender, ClientRecord client, long token, int epoch, int payloadBytes) {
        appender.reserve(Frame.bytes(payloadBytes));
        if (client.twin != token
                || client.twinEpoch != epoch
                || client.twinSegment != geometry.segmentStart(appender.position())) {
            appender.reserve(Frame.bytes(0) + Frame.bytes(payloadBytes));
            onTwin(client, token, epoch, appender.claim(Frame.TWIN, client.id, token, 0));
        }
    }

    /** @param history the ID of the leader's history, the only one in which the new holder counts */
    public ClientRecord appendFence(Appender appender, int id, long token, long beganNs, long keyId, long history) {
        return appendFence(appender, id, token, beganNs, keyId, history, false);
    }

    /**
     * @param isSameProgram whether the present holder's program goes on under this fence. That is no event, unless the stream has
     *     reported the program as gone, or an earlier release, which would show it as one, may yet read the log.
     */
    public ClientRecord appendFence(
            Appender appender, int id, long token, long beganNs, long keyId, long history, boolean isSameProgram) {
        ClientRecord old = get(id);
        int generation = generationOf(id) + 1;
        Holder holder = new Holder(token, beganNs, old == null || old.opener == keyId ? keyId : 0, history);
        boolean isQuiet = isSameProgram && !old.hasDeparted() && knowsNonces();
        int bytes = isQuiet ? Frame.FENCE_FLAGS + Long.BYTES : ReplicatedState.FENCE_BYTES;
        int payload = appender.payloadOffset(appender.claim(Frame.FENCE, id, generation, bytes));
        if (isQuiet) {
            appender.buffer().putLong(payload + Frame.FENCE_FLAGS, Frame.QUIET_FENCE);
        }
        holder.write(appender.buffer(), payload);
        (old == null ? Holder.NOBODY : old.holder()).write(appender.buffer(), payload + Holder.BYTES);
        appender.buffer().putLong(payload + Holder.FENCE_READING, time.lastNs());
        long lastSeq = old == null ? 0 : old.lastSeq;
        ClientRecord client = setHolder(id, generation, holder);
        Invariant.requireEqual(client.lastSeq, lastSeq, "a new holder goes on from its client's last number");
        fenceListener.accept(client);
        return client;
    }

    /** The listener is told of each fence that this node appends as the leader. */
    public void setFenceListener(Consumer<ClientRecord> listener) {
        fenceListener = listener;
    }

    /** Whether every leader and relay from now on knows a resume by its nonce, and every reader a quiet fence. */
    public boolean knowsNonces() {
        return version.inForce() >= ClusterVersion.RELEASE_0_4;
    }

    public int size() {
        return clients.size();
    }

    public ClientRecord at(int index) {
        return clients.get(index);
    }

    long latestHistory() {
        long latest = 0;
        for (int i = 0; i < clients.size(); i++) {
            latest = Math.max(latest, clients.get(i).history);
        }
        return latest;
    }

    boolean isCrowded() {
        return clients.size() >= limits.crowdedClients();
    }

    ClientRecord setHolder(int id, int generation, Holder holder) {
        ClientRecord client = get(id) == null ? add(new ClientRecord(id)) : get(id);
        client.setHolder(generation, holder);
        return client;
    }

    /** Frees the IDs that only that key has opened, if they have had no message, so that no number is forgotten. */
    void freeIds(long keyId, long position) {
        for (int i = 0; i < clients.size(); i++) {
            ClientRecord client = clients.get(i);
            if (client.lastSeq == 0 && (client.opener == keyId || client.opener == Holder.ANY_KEY)) {
                client.freedAt = position;
                freed.add(client);
                remove(i--);
            }
        }
    }

    void undoMessage(Batch message) {
        ClientRecord client = get(message.client());
        if (client != null) {
            client.undoFrom(message.seq());
        }
    }

    @Override
    public Section section() {
        return Section.CLIENTS;
    }

    @Override
    public void apply(Batch record) {
        if (record.type() == Frame.FENCE) {
            setHolder(record.client(), (int) record.seq(), Holder.after(record));
        } else if (record.type() == Frame.TWIN) {
            onTwin(get(record.client()), record.seq(), record.epoch(), record.position());
        } else if (record.type() == Frame.REVOCATION && record.client() == FREES_IDS) {
            freeIds(record.seq(), record.framePosition());
        }
    }

    @Override
    public void truncate(long position) {
        while (!freed.isEmpty() && freed.getLast().freedAt >= position) {
            add(freed.removeLast());
        }
    }

    @Override
    public void undo(Batch record) {
        ClientRecord ofTwins = namesAuthor(record) ? get(record.client()) : null;
        if (ofTwins != null && ofTwins.recentTwins != null) {
            ofTwins.twin = 0;
            hasForgottenTwins = true;
        }
        ClientRecord client = record.type() == Frame.FENCE ? get(record.client()) : null;
        if (client != null && record.seq() <= client.generation) {
            client.setHolder((int) record.seq() - 1, Holder.before(record));
            if (client.generation == 0 || client.holder().equals(Holder.NOBODY)) {
                remove(clients.lastIndexOf(client));
            }
        }
    }

    /**
     * Whether a truncation has undone a record that says whose copies follow. If so, the caller must {@link #recallTwins} from what is left
     * of the last segment, because the log may go on with the rest of an earlier epoch, which does not say it again.
     */
    public boolean takeForgottenTwins() {
        boolean had = hasForgottenTwins;
        hasForgottenTwins = false;
        return had;
    }

    /** Takes batches that have been applied already, oldest first. */
    public void recallTwins(Batch batch) {
        while (batch.nextFrame()) {
            ClientRecord client = namesAuthor(batch) ? get(batch.client()) : null;
            if (client != null && client.recentTwins != null) {
                onTwin(client, batch.type() == Frame.TWIN ? batch.seq() : 0, batch.epoch(), batch.position());
            }
        }
    }

    private static boolean namesAuthor(Batch record) {
        return record.type() == Frame.TWIN || record.type() == Frame.FENCE;
    }

    @Override
    public void onCommit(long commit) {
        while (!freed.isEmpty() && freed.getFirst().freedAt < commit) {
            freedGeneration = Math.max(freedGeneration, freed.removeFirst().generation);
        }
    }

    @Override
    public void clear() {
        byId.clear();
        clients.clear();
        freed.clear();
        Arrays.fill(cache, null);
        recentInAll = 0;
        freedGeneration = 0;
    }

    @Override
    public int sectionBytes() {
        return clients.size() * LINE_BYTES;
    }

    @Override
    public void writeSection(MutableDirectBuffer buffer, int offset) {
        long history = latestHistory();
        for (int i = 0, at = offset; i < clients.size(); i++, at += LINE_BYTES) {
            ClientRecord client = clients.get(i).requireIntact();
            buffer.putInt(at, client.id);
            buffer.putInt(at + GENERATION, client.generation | (client.lastSeq == 0 ? UNUSED : 0));
            buffer.putLong(at + TOKEN, client.isEndedByLoss(history) ? 0 : client.token);
            buffer.putLong(at + LAST_SEQ, client.lastSeq == 0 ? client.opener : client.lastSeq);
        }
    }

    @Override
    public void readSection(DirectBuffer buffer, int offset, int bytes) {
        for (int at = offset; at < offset + bytes; at += LINE_BYTES) {
            ClientRecord client = add(new ClientRecord(buffer.getInt(at)));
            client.lastSeq = lastSeqOf(buffer, at);
            client.firstRecent = client.lastSeq + 1;
            long opener = client.lastSeq == 0 ? buffer.getLong(at + LAST_SEQ) : 0;
            client.setHolder(
                    buffer.getInt(at + GENERATION) & ~UNUSED,
                    new Holder(buffer.getLong(at + TOKEN), ClientRecord.LONG_AGO, opener, 0));
        }
    }

    /** Passes each client's last number by the section with that body. */
    static void forEachLastSeq(DirectBuffer buffer, int offset, int bytes, LastSeqConsumer consumer) {
        for (int at = offset; at < offset + bytes; at += LINE_BYTES) {
            consumer.accept(buffer.getInt(at), lastSeqOf(buffer, at));
        }
    }

    private static long lastSeqOf(DirectBuffer buffer, int line) {
        return (buffer.getInt(line + GENERATION) & UNUSED) != 0 ? 0 : buffer.getLong(line + LAST_SEQ);
    }

    private ClientRecord add(ClientRecord client) {
        byId.put(client.id, client);
        clients.add(client);
        return client;
    }

    /** The last client takes its place. */
    private void remove(int index) {
        ClientRecord client = clients.set(index, clients.getLast());
        clients.removeLast();
        byId.remove(client.id);
        cache[client.id & CACHE_SLOTS - 1] = null;
    }

    private void onTwin(ClientRecord client, long token, int epoch, long position) {
        client.twinSegment = geometry.segmentStart(position);
        client.twin = token;
        client.twinEpoch = epoch;
        if (client.recentTwins == null) {
            client.recentTwins = new int[client.recent.length];
        }
    }
}
