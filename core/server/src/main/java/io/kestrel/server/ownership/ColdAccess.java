package io.kestrel.server.ownership;

import io.kestrel.archive.Hash;
import io.kestrel.archive.Segments;
import io.kestrel.archive.cold.ColdImport;
import io.kestrel.archive.cold.ColdReader;
import io.kestrel.archive.cold.IndexSigner;
import io.kestrel.archive.cold.Packer;
import io.kestrel.archive.cold.ProvenObjects;
import io.kestrel.archive.cold.SealCheck;
import io.kestrel.archive.cold.Store;
import io.kestrel.archive.cold.StoredTail;
import io.kestrel.log.History;
import io.kestrel.log.Memory;
import io.kestrel.server.runtime.NodeContext;
import io.kestrel.transport.Key;
import io.kestrel.transport.Network;
import io.kestrel.transport.Secret;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;

/** Makes each thread's reader and packer, which hold all that comes from the cold tier against this node's key and seals. */
public final class ColdAccess {
    private final NodeContext node;
    private final Segments segments;
    private final LongSupplier streamId;
    private final LongPredicate askPeers;
    private final LongConsumer onUnsound;
    private final ProvenObjects proven = new ProvenObjects();

    /** For a node that is not running yet, and so has no peers and no scrub. */
    public ColdAccess(NodeContext node, Segments segments, LongSupplier streamId) {
        this(node, segments, streamId, _ -> false, _ -> {});
    }

    /**
     * @param askPeers as for {@link SealCheck}
     * @param onUnsound is told each segment that some store has failed to supply
     */
    public ColdAccess(
            NodeContext node,
            Segments segments,
            LongSupplier streamId,
            LongPredicate askPeers,
            LongConsumer onUnsound) {
        this.node = node;
        this.segments = segments;
        this.streamId = streamId;
        this.askPeers = askPeers;
        this.onUnsound = onUnsound;
    }

    public ColdReader newReader(Store store) {
        return newReader(store, () -> {});
    }

    /** For one of several threads that serve a replay. It sleeps on that network while another thread checks the same object. */
    public ColdReader newReplayReader(Store store, Network network) {
        return newReader(store, () -> network.await(TimeUnit.MILLISECONDS.toNanos(1)));
    }

    private ColdReader newReader(Store store, Runnable pause) {
        Memory memory = node.host().memory();
        SealCheck seals = new SealCheck(
                newSigner(),
                proven,
                segments.catalog(memory)::get,
                askPeers,
                node.host().clock(),
                pause);
        return new ColdReader(store, node.geometry(), memory, seals, onUnsound);
    }

    /** Waits for the store, and compares it with a log of that history which is committed so far. */
    public ColdImport newImport(Store store, History history, long commit) {
        return new ColdImport(
                newReader(store),
                newTail(store, StoredTail.FOLDER).list(history),
                segments,
                node.host().memory(),
                commit);
    }

    /** It has yet to be listed. */
    public StoredTail newTail(Store store, String folder) {
        return new StoredTail(store, folder, node.geometry(), node.host().memory(), newSigner());
    }

    public Packer newPacker(Runnable giveWay) {
        return newPacker(node.slot(), giveWay);
    }

    /** @param uploader the number in the names of its objects */
    public Packer newPacker(int uploader, Runnable giveWay) {
        return new Packer(node.geometry(), node.host().memory(), uploader, newSigner(), giveWay);
    }

    public IndexSigner newSigner() {
        return signer(node.key().root(), streamId);
    }

    /** One signer for each secret in the nodes' key, which has two while it is being changed. */
    public static List<IndexSigner> signers(Key nodeKey, LongSupplier streamId) {
        return nodeKey.roots().accepted().stream()
                .map(root -> signer(root, streamId))
                .toList();
    }

    /** Signs the objects of that stream under that secret. */
    public static IndexSigner signer(Secret root, LongSupplier streamId) {
        return new IndexSigner(
                hash -> Hash.parse(root.derive("cold-index", hash.first(), hash.second(), hash.third(), hash.fourth())
                        .toHex()),
                streamId);
    }
}
