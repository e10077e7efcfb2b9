package io.kestrel.server.audit;

import io.kestrel.archive.cold.ColdReader;
import io.kestrel.archive.cold.ColdSource;
import io.kestrel.archive.cold.HistoryStore;
import io.kestrel.archive.cold.Index;
import io.kestrel.archive.cold.MirroredStore;
import io.kestrel.archive.cold.OwnObjectsStore;
import io.kestrel.archive.cold.Store;
import io.kestrel.archive.cold.StoreIdentity;
import io.kestrel.archive.cold.StoredHistories;
import io.kestrel.archive.cold.StoredTail;
import io.kestrel.client.Cluster;
import io.kestrel.client.KestrelException;
import io.kestrel.log.Geometry;
import io.kestrel.log.History;
import io.kestrel.server.integrity.DiskRereads;
import io.kestrel.server.retention.ArchiveStatus;
import io.kestrel.transport.Host;
import io.kestrel.transport.Key;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/** Checks that every node of a running cluster and its cold tier hold the same, sealed stream. */
public final class ClusterAudit implements AutoCloseable {
    private static final long PATIENCE_NS = TimeUnit.SECONDS.toNanos(5);
    private static final long REREAD_PATIENCE_NS = TimeUnit.MINUTES.toNanos(2);

    /** Opens one store for an audit, which reads it in order up to that end. */
    @FunctionalInterface
    public interface ColdSources {
        ColdSource open(Store store, long end);
    }

    private final Host host;
    private final Cluster cluster;
    private final Key key;
    private final ColdSources coldSources;
    private final Inquiry inquiry;
    private final List<NodeCopy> nodeCopies = new ArrayList<>();

    /** From here on, what a node recycles during the audit is read through it until it expires, as the cold copy ends here. */
    private long coldEnd = Long.MAX_VALUE;

    /** An audit that does everything on the caller's thread. */
    public ClusterAudit(Host host, Cluster cluster, Key key) {
        this(
                host,
                cluster,
                key,
                (store, _) -> new ColdReader(store, cluster.settings().geometry(), host.memory()));
    }

    public ClusterAudit(Host host, Cluster cluster, Key key, ColdSources coldSources) {
        if (!key.grant().mayReadEverything()) {
            throw new KestrelException("This key may not read the stream; make one that may with `kestrel key add`.");
        }
        this.host = host;
        this.coldSources = coldSources;
        this.cluster = cluster;
        this.key = key.asClient();
        this.inquiry = new Inquiry(host, cluster, key, PATIENCE_NS);
    }

    /**
     * @param store null if there is no cold tier
     * @param kept may be null
     * @throws Finding if anything is wrong
     */
    public Audit.Result verify(Store store, long from, Head kept, Audit.Progress progress) {
        Geometry geometry = cluster.settings().geometry();
        List<ArchiveStatus> nodes = accounts(-1);
        if (store == null && nodes.stream().anyMatch(node -> node.storeGeneration() > 0)) {
            throw new KestrelException(
                    "The nodes have a cold tier, which this cluster file lacks; give it their cold_store, so that it is checked too.");
        }
        List<Copy> copies = new ArrayList<>();
        if (store != null) {
            StoreIdentity identity = StoreIdentity.readFrom(store, host.memory());
            store.copies().forEach(copy -> requireNotGivenUp(copy, nodes));
            long onDisks = furthest(nodes, ArchiveStatus::oldest);
            long end = furthest(nodes, ArchiveStatus::storedEnd);
            long latest = furthest(nodes, ArchiveStatus::history);
            StoredHistories histories = new StoredHistories(store, geometry, host.memory());
            History history = Objects.requireNonNullElseGet(histories.find(latest), () -> historyOf(nodes));
            long owner = histories.owner(identity, history);
            ColdReader reader = new ColdReader(viewOf(store, history, owner, nodes), geometry, host.memory());
            requireLogReaches(reader, Objects.requireNonNullElse(histories.find(owner), history), nodes);
            coldEnd = Math.max(end, onDisks);
            long tailEnd = furthest(nodes, ArchiveStatus::tailEnd);
            List<Store> stores = reader.store().copies();
            for (Store each : stores) {
                String name = "the cold tier" + (stores.size() > 1 ? " at " + each.location() : "");
                copies.add(new ColdCopy(
                                name,
                                new ColdReader(each, geometry, host.memory()),
                                reader,
                                coldSources.open(each, coldEnd),
                                geometry.segmentBytes(),
                                onDisks,
                                coldEnd,
                                this::owedByStoreFrom,
                                this::hasExpired)
                        .withTail(
                                new StoredTail(each, StoredTail.FOLDER, geometry, host.memory(), null).list(history),
                                tailEnd));
            }
        }
        nodes.forEach(node -> nodeCopies.add(new NodeCopy(this, node, host, cluster, key)));
        copies.addAll(nodeCopies);
        // Each node answers this once it has read from its disk what its feed would supply from memory.
        accounts(DiskRereads.newTicket(host.random()));
        // The cold copy starts at the record of expiry itself.
        long owedFrom = store == null ? recordedExpiry(freshAccounts(-1)) : Long.MAX_VALUE;
        boolean areOffsets =
                from == 0 && (kept == null || nodes.stream().anyMatch(node -> node.commit() >= kept.position()));
        return new Audit(geometry, host.memory(), copies, kept)
                .run(from, areOffsets ? History.ORIGINAL : historyOf(nodes), owedFrom, progress);
    }

    @Override
    public void close() {
        nodeCopies.forEach(NodeCopy::close);
        inquiry.close();
    }

    /** Whether that node has let go of the stride since the audit began, and need not be waited for. */
    boolean isExcused(int node, long stride) {
        long segment = segmentOf(stride);
        ArchiveStatus account = account(node, segment);
        return segment < Math.min(account.oldest(), Math.max(coldEnd, account.expiredEnd()));
    }

    long segmentOf(long stride) {
        return cluster.settings().geometry().segmentStart(stride);
    }

    ArchiveStatus account(int node, long segment) {
        accounts(segment);
        return inquiry.answers.get(node);
    }

    ArchiveStatus freshAccount(int node, long segment) {
        freshAccounts(segment);
        return inquiry.answers.get(node);
    }

    private List<ArchiveStatus> freshAccounts(long segment) {
        inquiry.answers.clear();
        inquiry.archives.forgetQueries();
        return accounts(segment);
    }

    /** Every member's, in the order of their IDs, which may have gaps. They are asked anew unless the last question was the same. */
    private List<ArchiveStatus> accounts(long segment) {
        boolean isReread = DiskRereads.isTicket(segment);
        Supplier<Optional<Integer>> silent = () -> cluster.ids().stream()
                .filter(id -> !inquiry.answers.containsKey(id)
                        || inquiry.answers.get(id).asked() != segment)
                .findFirst();
        inquiry.await(
                () -> silent.get().isEmpty(),
                () -> inquiry.archives.ask(segment, -1),
                isReread ? REREAD_PATIENCE_NS : PATIENCE_NS);
        silent.get().ifPresent(id -> {
            throw new KestrelException(
                    "Node " + id + (isReread ? " has not read its newest segments from its disk" : " does not answer")
                            + ", so it cannot be verified; see `kestrel status`, or check its folder with `kestrel verify --data`.");
        });
        return List.copyOf(inquiry.answers.values());
    }

    private History historyOf(List<ArchiveStatus> nodes) {
        History history = inquiry.history(furthest(nodes, ArchiveStatus::history));
        if (history == null) {
            throw new KestrelException(
                    "No node with a leader says where that position is; see `kestrel status`, or leave out --from.");
        }
        return history;
    }

    private static long furthest(List<ArchiveStatus> nodes, ToLongFunction<ArchiveStatus> field) {
        return nodes.stream().mapToLong(field).max().orElseThrow();
    }

    /** It takes both a node's record and an order or this host's clock, as a record is one node's word. */
    private boolean hasExpired(Index index) {
        long end = index.imprint().end();
        boolean looksOld = host.wallClock().nanoTime() - index.endTimeNs()
                > cluster.settings().retentionNs();
        return freshAccounts(-1).stream()
                .anyMatch(node -> node.expiredEnd() >= end
                        && (looksOld || node.expiryOrder().end() >= end));
    }

    /** What a member keeps, and has yet to upload, has not expired, though others have let it go. */
    private long owedByStoreFrom() {
        List<ArchiveStatus> nodes = freshAccounts(-1);
        long recorded = recordedExpiry(nodes);
        return nodes.stream()
                .filter(node -> node.commit() >= recorded)
                .mapToLong(node -> Math.max(
                        node.oldest(),
                        Math.max(node.storedEnd(), node.expiryOrder().end())))
                .reduce(recorded, Math::min);
    }

    /** As among the nodes, what a standby has let go has not expired for that. */
    private long recordedExpiry(List<ArchiveStatus> nodes) {
        return nodes.stream()
                .filter(node -> cluster.memberList().voterIds().contains(node.node()))
                .mapToLong(ArchiveStatus::expiredEnd)
                .max()
                .orElseThrow();
    }

    /** The store as the nodes see it: without what has expired, but waits for the hand-over to be deleted. */
    private Store viewOf(Store store, History history, long owner, List<ArchiveStatus> nodes) {
        Geometry geometry = cluster.settings().geometry();
        long expiredEnd = recordedExpiry(nodes);
        List<OwnObjectsStore> copies = store.copies().stream()
                .map(copy -> new OwnObjectsStore(
                        copy, geometry, host.memory(), () -> history, () -> owner, () -> expiredEnd))
                .toList();
        return new HistoryStore(MirroredStore.of(copies), geometry, host.memory(), () -> history);
    }

    /** This machine's cluster file or mount may still lead to the store that a move has left behind. */
    private void requireNotGivenUp(Store store, List<ArchiveStatus> nodes) {
        StoreIdentity identity = StoreIdentity.readFrom(store, host.memory());
        long generation = identity == null ? 0 : identity.generation();
        long present = furthest(nodes, ArchiveStatus::storeGeneration);
        if (present > Math.max(generation, StoreIdentity.FIRST_GENERATION)) {
            throw new KestrelException("The cold store " + store.location()
                    + " lacks the identity of the last `kestrel claim-store`, so it is not the one that the nodes use;"
                    + " give this cluster file their cold_store, or mount that.");
        }
    }

    /** The nodes are asked again after the store, as it may have been given more meanwhile. */
    private void requireLogReaches(ColdReader reader, History stored, List<ArchiveStatus> nodes) {
        long commit = furthest(nodes, ArchiveStatus::commit);
        if (nodes.stream().anyMatch(node -> node.history() < stored.id())) {
            throw new Finding(stored.start(), "the cold tier holds a later history than a node's");
        }
        Index next = reader.nextFrom(segmentOf(commit));
        List<ArchiveStatus> later = next == null ? List.of() : freshAccounts(-1);
        if (later.stream().anyMatch(ArchiveStatus::leads)
                && later.stream()
                        .allMatch(node -> node.commit() < next.imprint().end())) {
            throw new Finding(
                    commit, "the cold tier goes on beyond the end of the nodes' logs, so those are old copies");
        }
    }
}
