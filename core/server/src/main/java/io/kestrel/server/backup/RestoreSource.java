package io.kestrel.server.backup;

import io.kestrel.archive.cold.ColdReader;
import io.kestrel.archive.cold.HistoryStore;
import io.kestrel.archive.cold.IndexSigner;
import io.kestrel.archive.cold.OwnObjectsStore;
import io.kestrel.archive.cold.ProvenObjects;
import io.kestrel.archive.cold.SealCheck;
import io.kestrel.archive.cold.Store;
import io.kestrel.archive.cold.StoreIdentity;
import io.kestrel.archive.cold.StoredEnd;
import io.kestrel.archive.cold.StoredTail;
import io.kestrel.archive.cold.UnsignedException;
import io.kestrel.client.Cluster;
import io.kestrel.client.KestrelException;
import io.kestrel.log.Geometry;
import io.kestrel.log.History;
import io.kestrel.log.Memory;
import io.kestrel.log.StreamId;
import io.kestrel.server.audit.Audit;
import io.kestrel.server.audit.Head;
import io.kestrel.server.audit.StoredStream;
import io.kestrel.server.ownership.ColdAccess;
import io.kestrel.server.ownership.HistoryToRestore;
import io.kestrel.server.tiering.StoredRevocations;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Host;
import io.kestrel.transport.Key;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * What a restore reads: a backup, or a cold store. Neither is changed.
 *
 * @param head what the stream must come to; null for a cold store, whose objects the nodes have signed
 * @param expiredEnd all before this offset is known to have expired
 * @param revokedKeys the IDs of keys whose revocation the stream itself may lack
 * @param author the key that signed a backup; null for a cold store
 * @param signatureCheck throws an {@link UnsignedException} unless the nodes' key vouches for the source's end
 */
public record RestoreSource(
        StoredStream stream,
        long streamId,
        Head head,
        long expiredEnd,
        List<Long> revokedKeys,
        Grant author,
        Runnable signatureCheck) {
    /**
     * Throws if the source may be a forgery. A kept head of its very end needs no signature, as {@link Restore} holds the source to it.
     *
     * @param kept may be null
     */
    public void requireProof(Head kept) {
        requireProof(kept, _ -> {});
    }

    /** @param authorCheck throws unless the key that has signed a backup is to be believed */
    public void requireProof(Head kept, Consumer<Grant> authorCheck) {
        if (kept == null || Audit.offsetOf(kept.position(), stream.history()) < stream.end()) {
            signatureCheck.run();
            if (author != null) {
                authorCheck.accept(author);
            }
        }
    }

    /**
     * @param isListed the cluster file names it as a cold store. Those of the first releases have no identity that would show that
     * @param nodeKeys any of them may vouch for the source. They are asked for only if the store is a cold store, or signatures are checked
     */
    public static RestoreSource open(
            Host host, Cluster cluster, Store store, boolean isListed, Supplier<List<Key>> nodeKeys) {
        StoreIdentity identity = StoreIdentity.readFrom(store, host.memory());
        if (identity != null || isListed) {
            return ofColdStore(host, cluster, store, identity, nodeKeys.get());
        }
        if (Manifest.readFrom(store, cluster, host.memory()) == null && StoreIdentity.holdsStream(store)) {
            throw new KestrelException(store.location()
                    + " has segments but no manifest, so nothing says where they should end; use a whole"
                    + " copy of the backup, or name it as cold_store to restore its full segments.");
        }
        BackupStore backup = new BackupStore(store, cluster, host.memory());
        Manifest manifest = backup.requireFinished();
        return new RestoreSource(
                backup.stream(manifest),
                manifest.cut().streamId(),
                manifest.head(),
                manifest.expiredEnd(),
                List.of(),
                manifest.author(),
                () -> manifest.requireSignature(nodeKeys.get()));
    }

    /** Goes by the same rules as a node that accepts a loss on that store. */
    private static RestoreSource ofColdStore(
            Host host, Cluster cluster, Store store, StoreIdentity identity, List<Key> nodeKeys) {
        if (identity != null && identity.clusterId() != cluster.id()) {
            throw new KestrelException(
                    "The cold store " + store.location()
                            + " has an identity that is damaged or another cluster's; if it is the right store, run `kestrel claim-store`.");
        }
        Geometry geometry = cluster.settings().geometry();
        Memory memory = host.memory();
        HistoryToRestore histories = new HistoryToRestore(store, identity, geometry, memory);
        History history = histories.choose(History.ORIGINAL, false);
        Store view = new HistoryStore(
                new OwnObjectsStore(store, geometry, memory, () -> history, history::id, () -> 0),
                geometry,
                memory,
                () -> history);

        long streamId = identity == null ? StreamId.UNKNOWN : identity.streamId();
        List<IndexSigner> signers = nodeKeys.stream()
                .flatMap(key -> ColdAccess.signers(key, () -> streamId).stream())
                .toList();
        IndexSigner signer = signers.getFirst();
        StoredTail tail = new StoredTail(store, StoredTail.FOLDER, geometry, memory, signer).list(streamId, history);
        SealCheck seals = new SealCheck(signer, new ProvenObjects(), _ -> null, _ -> false, host.clock(), () -> {});
        ColdReader segments = new ColdReader(view, geometry, memory, seals, _ -> {});
        StoredEnd stored = new StoredEnd(segments, tail, geometry, 0);
        long end = stored.end();
        if (end == 0) {
            throw new KestrelException(
                    "The cold store " + store.location() + " holds none of the stream; restore from a backup.");
        }
        histories.requireNoUnrecordedHistory(history, 0);

        UnsafeBuffer buffer = memory.allocate(geometry.strideBytes());
        long start = Math.min(segments.first(), geometry.segmentStart(end));
        stored.requireNoStrandedPieces();
        long expiredEnd = Math.min(start, segments.recordedExpiry());
        long[] revoked = StoredRevocations.readAll(view, buffer);
        return new RestoreSource(
                new StoredStream("the cold store", geometry, segments, tail, history, start, end),
                streamId,
                null,
                expiredEnd,
                Arrays.stream(revoked).boxed().toList(),
                null,
                () -> stored.requireSignatures(signers, memory));
    }
}
