package io.kestrel.consensus;

import io.kestrel.log.Appender;
import io.kestrel.log.Batch;
import io.kestrel.log.Checkpoint;
import io.kestrel.log.Frame;
import io.kestrel.log.Geometry;
import io.kestrel.log.Marker;
import io.kestrel.log.MarkerMac;
import io.kestrel.log.Section;
import io.kestrel.log.UnknownFormatException;
import org.agrona.MutableDirectBuffer;

/**
 * All that is derived from the log, as a list of {@link LogState}s. The replicated state hands them the log's records, and gathers their
 * sections into checkpoints. Every node applies every batch, committed or not, so that any can lead at once.
 */
public final class ReplicatedState implements Appender.Checkpoints {
    /** The length of a fence's payload. */
    public static final int FENCE_BYTES = Holder.FENCE_READING + Long.BYTES;

    private final long clusterId;
    private final Geometry geometry;
    private final CheckpointLimits limits;
    private final ClientTable clients;
    private final ShutOutTwins shutOutTwins;
    private final Epochs epochs;
    private final RevokedKeys revokedKeys = new RevokedKeys();
    private final StreamIdState streamId = new StreamIdState();
    private final Revocations revocations = new Revocations(revokedKeys);
    private final LoggedTime time = new LoggedTime();
    private final LoggedMembers members = new LoggedMembers();
    private final LoggedVersion version = new LoggedVersion();
    private final KeyCaps keyCaps;
    private final LoggedExpiry expiry = new LoggedExpiry();
    private final LoggedCommits commits = new LoggedCommits();

    /** In the order in which they get each record, and in which their sections are written and read. */
    private final LogState[] states;

    private long commit;
    private boolean loaded;

    public ReplicatedState(long clusterId, Geometry geometry) {
        this.clusterId = clusterId;
        this.geometry = geometry;
        this.limits = CheckpointLimits.of(geometry);
        this.clients = new ClientTable(geometry, limits, time, version);
        this.shutOutTwins = new ShutOutTwins(limits.shutOutTwins());
        this.epochs = new Epochs(limits.epochs());

        this.keyCaps = new KeyCaps(limits.keyCaps());
        this.states = new LogState[] {
            clients,
            new OpeningTimes(clients, limits),
            new HolderHistory(clients),
            new Departures(clients),
            shutOutTwins,
            epochs,
            revocations,
            streamId,
            members,
            version,
            keyCaps,
            expiry,
            time
        };
    }

    public ClientTable clients() {
        return clients;
    }

    public ShutOutTwins shutOutTwins() {
        return shutOutTwins;
    }

    public Epochs epochs() {
        return epochs;
    }

    public LoggedCommits commits() {
        return commits;
    }

    public LoggedMembers members() {
        return members;
    }

    public LoggedVersion version() {
        return version;
    }

    public KeyCaps keyCaps() {
        return keyCaps;
    }

    public LoggedExpiry expiry() {
        return expiry;
    }

    public LoggedTime time() {
        return time;
    }

    /** For any thread: which stream this log is of; unknown until something of it is committed. */
    public long streamId() {
        return streamId.committed();
    }

    /** For any thread: whether {@link #streamId} is the log's own word. A fresh copy has a commit position before it has any byte. */
    public boolean hasReadStreamId() {
        return streamId.isSettled();
    }

    /** As {@link #streamId}, but committed or not. */
    public long loggedStreamId() {
        return streamId.logged();
    }

    /** For the leader that is about to write position 0. */
    public void foundStream(long id) {
        streamId.set(id);
    }

    public RevokedKeys revokedKeys() {

        return revokedKeys;
    }

    /** An admin key can fill the table with made-up IDs, so the holder of the nodes' key has a reserve of half as many again. */
    public boolean hasRoomForRevocation(boolean mayUseReserve) {
        return revocations.size() < limits.revokedKeys() + (mayUseReserve ? limits.revokedKeys() / 2 : 0);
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
        for (LogState state : states) {
            state.onCommit(commit);
        }
    }

    /** Forgets everything but the keys that are revoked for good. The next batch must start a segment, and its checkpoint is then believed. */
    public void clear(long start) {
        for (LogState state : states) {
            state.clear();
        }
        commits.clear(start);
        loaded = false;
        commit = start;
        onCommit(start);
    }

    /** @throws UnknownFormatException if the batch has a mandatory record or section of a later release */
    public void apply(Batch batch) {
        while (batch.nextFrame()) {
            if (batch.isMessage()) {
                clients.applyMessages(batch);
            } else {
                applyRecord(batch);
            }
        }
        onBatch(batch.epoch(), batch.position());
    }

    /**
     * For a relay, in place of {@link #onCommit} and {@link #apply}. A relay takes only committed batches, and needs only the
     * revoked keys, the cluster's version and any later start of the stream, so all other state stays empty.
     *
     * @throws UnknownFormatException as {@link #apply} does
     */
    public void applyOnlyRevocations(Batch committed) {
        revocations.onCommit(committed.end());
        version.onCommit(committed.end());
        expiry.onCommit(committed.end());
        while (committed.nextFrame()) {
            if (!committed.isMessage()) {
                Frame.requireReadable(committed);
                if (committed.type() == Frame.CHECKPOINT && !loaded) {
                    load(revocations, committed);
                    load(version, committed);
                }
                revocations.apply(committed);
                version.apply(committed);
                expiry.apply(committed);
            }
        }
        loaded = true;
    }

    /** Takes the batches of a truncated tail, oldest first. */
    public void undo(Batch batch) {
        for (LogState state : states) {
            state.truncate(batch.position());
        }
        while (batch.nextFrame()) {
            if (batch.isMessage()) {
                clients.undoMessage(batch);
            } else {
                commits.undo(batch);
                for (LogState state : states) {
                    state.undo(batch);
                }
            }
        }
    }

    /** Appends a marker with no reading, as file format 1 has them. It is for writing a log without a cluster. */
    public void appendMarker(Appender appender, int epoch, MarkerMac mac) {
        claimMarker(appender, epoch, mac, 0);
        appender.flush();
    }

    /**
     * Returns false, having appended nothing, if the clock gives no reading just now.
     *
     * @param committedNs by this host's boot clock, when all before {@code datedEnd} was committed
     */
    public boolean appendMarker(
            Appender appender, int epoch, MarkerMac mac, LeaderClock clock, long datedEnd, long committedNs) {
        long readingNs = clock.markerReadingNs();
        if (readingNs == LogClock.UNKNOWN) {
            return false;
        }
        long commitAgeNs = readingNs - clock.runningAt(committedNs);
        long maxGapNs = clock.owedGapNs();
        long position = claimMarker(appender, epoch, mac, Marker.payloadBytes(maxGapNs));
        Marker.write(appender.buffer(), appender.payloadOffset(position), clock.timeline(), readingNs, maxGapNs);
        Marker.writeCommitAge(appender.buffer(), appender.payloadOffset(position), datedEnd, commitAgeNs);
        time.onMarker(position, clock.timeline(), readingNs, maxGapNs != 0);
        clock.onMarker(readingNs);
        appender.flush();
        commits.onMarker(epoch, appender.position(), readingNs, datedEnd, commitAgeNs, maxGapNs);
        return true;
    }

    /** The epoch is noted first: if the marker spills into a new segment, that segment's checkpoint must know of it. */
    private long claimMarker(Appender appender, int epoch, MarkerMac mac, int payloadBytes) {
        onBatch(epoch, appender.position());
        long position = appender.claim(Frame.MARKER, mac.of(epoch, commit), commit, payloadBytes);
        members.onMarker(position, commit);
        return position;
    }

    public void onBatch(int epoch, long position) {
        loaded = true;
        epochs.onBatch(epoch, position, commit);
    }

    /**
     * In a crowded table, a revocation also frees the key's unused client IDs. Otherwise it does not, because that forgets who
     * holds them, which a publisher needs that resumes with a new key.
     */
    public void appendRevocation(Appender appender, long keyId) {
        boolean freesIds = clients.isCrowded();
        long position = appender.claim(Frame.REVOCATION, freesIds ? ClientTable.FREES_IDS : 0, keyId, 0);
        if (freesIds) {
            clients.freeIds(keyId, position);
        }
        onRevocation(keyId, position);
    }

    public void onRevocation(long keyId, long position) {
        revocations.add(keyId, position);
    }

    @Override
    public int checkpointBytes() {
        int bytes = Checkpoint.HEAD_BYTES;
        for (LogState state : states) {
            bytes += state.hasSection() ? Section.HEADER_BYTES + state.sectionBytes() : 0;
        }
        if (bytes > CheckpointLimits.maxPayloadBytes(geometry)) {
            throw new IllegalStateException("a checkpoint of " + bytes + " bytes does not fit in a stride");
        }
        return bytes;
    }

    @Override
    public void writeCheckpoint(MutableDirectBuffer buffer, int offset) {
        Checkpoint.writeHead(buffer, offset, geometry.segmentBytes(), clusterId, commit);
        int at = offset + Checkpoint.HEAD_BYTES;
        for (LogState state : states) {
            if (state.hasSection()) {
                int body = state.section().putHeader(buffer, at, state.sectionBytes());
                state.writeSection(buffer, body);
                at = body + state.sectionBytes();
            }
        }
    }

    /** A client's last number before the segment whose checkpoint is the batch's current frame. */
    public static long lastSeqAt(Batch checkpoint, int id) {
        long[] found = {0};
        forEachLastSeq(checkpoint, (client, lastSeq) -> found[0] = client == id ? lastSeq : found[0]);
        return found[0];
    }

    /** As {@link #lastSeqAt}, for every client. */
    public static void forEachLastSeq(Batch checkpoint, ClientTable.LastSeqConsumer consumer) {
        int body = find(checkpoint, Section.CLIENTS);
        ClientTable.forEachLastSeq(checkpoint.buffer(), body, bodyBytes(checkpoint, Section.CLIENTS), consumer);
    }

    /** The epochs before the segment whose checkpoint is the batch's current frame. */
    public static EpochTable epochsAt(Batch checkpoint) {
        Epochs read = new Epochs(CheckpointLimits.MAX_EPOCHS);
        load(read, checkpoint);
        return read.table();
    }

    static IllegalStateException changedInMemory(String what) {
        return new IllegalStateException(
                what
                        + " has changed in this node's memory; start the node again, and test the host's memory if that recurs.");
    }

    private void applyRecord(Batch record) {
        Frame.requireReadable(record);
        if (record.type() == Frame.MARKER) {
            onCommit(Math.min(record.seq(), record.position()));
        } else if (record.type() == Frame.CHECKPOINT) {
            onCommit(Checkpoint.commit(record.buffer(), record.payloadOffset()));
            if (!loaded) {
                loadAll(record);
            }
        }
        for (LogState state : states) {
            state.apply(record);
        }
        commits.apply(record);
    }

    private void loadAll(Batch checkpoint) {
        for (LogState state : states) {
            load(state, checkpoint);
        }
        if (Format1.wrote(checkpoint)) {
            Format1.readTrailer(checkpoint, clients);
        }
    }

    private static void load(LogState state, Batch checkpoint) {
        int body = find(checkpoint, state.section());
        if (body >= 0) {
            state.readSection(checkpoint.buffer(), body, bodyBytes(checkpoint, state.section()));
        }
    }

    private static int find(Batch checkpoint, Section section) {
        return Format1.wrote(checkpoint) ? Format1.find(checkpoint, section) : section.find(checkpoint);
    }

    private static int bodyBytes(Batch checkpoint, Section section) {
        return Format1.wrote(checkpoint)
                ? Format1.bodyBytes(checkpoint, section)
                : Section.bodyBytes(checkpoint.buffer(), section.find(checkpoint));
    }
}
