package io.kestrel.server;

import io.kestrel.archive.Bookmark;
import io.kestrel.archive.Disk;
import io.kestrel.archive.DiskWriter;
import io.kestrel.archive.Inspector;
import io.kestrel.archive.ReadGate;
import io.kestrel.archive.Retention;
import io.kestrel.archive.Segments;
import io.kestrel.archive.SmallFiles;
import io.kestrel.archive.Spares;
import io.kestrel.archive.StreamReader;
import io.kestrel.archive.TailCopy;
import io.kestrel.archive.cold.Store;
import io.kestrel.client.Cluster;
import io.kestrel.client.KestrelException;
import io.kestrel.client.NodeState;
import io.kestrel.client.Settings;
import io.kestrel.client.Upstream;
import io.kestrel.consensus.HardState;
import io.kestrel.consensus.Ledger;
import io.kestrel.consensus.RevokedKeys;
import io.kestrel.log.Chain;
import io.kestrel.log.Counters;
import io.kestrel.log.DiskState;
import io.kestrel.log.History;
import io.kestrel.log.Memory;
import io.kestrel.log.TermBuffers;
import io.kestrel.server.replay.ArchiveReader;
import io.kestrel.server.storage.Backfill;
import io.kestrel.server.storage.DiskScheduler;
import io.kestrel.server.storage.ReadClass;
import io.kestrel.server.storage.Scrubber;
import io.kestrel.server.tiering.ExpiryDelay;
import io.kestrel.server.tiering.PeerArchives;
import io.kestrel.server.tiering.RetentionGrace;
import io.kestrel.server.tiering.SizeLimits;
import io.kestrel.server.tiering.StoreClaims;
import io.kestrel.server.tiering.StoreRecord;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Host;
import io.kestrel.transport.Key;
import io.kestrel.transport.Network;
import io.kestrel.transport.Secret;
import io.kestrel.transport.Socket;
import io.kestrel.transport.Worker;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * A voting member of a cluster, put together from its workers. The caller runs each on a thread of its own, and stops
 * the process if any of them throws anything but {@link ImportNeeded}.
 */
public final class Node implements AutoCloseable {
    private final Counters counters = new Counters();
    private final List<Worker> workers = new ArrayList<>();
    private final Resources resources;

    private Core core;
    private Vitals vitals;
    private Chain chain;
    private Ledger ledger;
    private CommitDater dater;
    private RevokedKeys revoked;

    /**
     * Binds the node's ports and recovers its log. It stays recovering unless the disk can be shown to be current.
     *
     * @param store the cold tier, or null if there is none; unless a loss is to be accepted, it is not touched until the workers run
     */
    public Node(Host host, Cluster cluster, Key nodeKey, int id, Disk disk, Store store, StartMode mode) {
        if (nodeKey.grant().role() != Grant.Role.NODE || nodeKey.clusterId() != cluster.id()) {
            throw new KestrelException("A node needs this cluster's node key; copy it beside the cluster file.");
        }
        this.resources = new Resources(host);
        try {
            assemble(new Context(host, cluster, nodeKey, id, counters), disk, store, mode);
        } catch (RuntimeException e) {
            resources.close();
            throw e;
        }
    }

    /** Makes an empty folder a founding member's. */
    public static void format(Cluster cluster, int id, Disk disk, Memory memory) {
        requireEmpty(disk);
        new Identity(cluster, new SmallFiles(disk, memory, cluster.id(), id))
                .save(HardState.blank(DiskState.FORMATTED));
    }

    /** As the other {@link #format}, and leaves a probe in the cold tier, unless that is null or has an identity. */
    public static void format(Cluster cluster, int id, Disk disk, Store store, Host host) {
        requireEmpty(disk);
        if (store != null) {
            new StoreClaims(cluster, store, host).leaveProbes();
        }
        format(cluster, id, disk, host.memory());
        if (store != null) {
            StoreRecord.expectProbe(new SmallFiles(disk, host.memory(), cluster.id(), id));
        }
    }

    public List<Worker> workers() {
        return List.copyOf(workers);
    }

    public Counters counters() {
        return counters;
    }

    /** For any thread; at most a few milliseconds old. */
    public NodeState state() {
        return vitals.state(false);
    }

    /** For any thread: the node's history, once something has been committed in it; until then null. */
    public History begunHistory() {
        return vitals.begunHistory();
    }

    /** For the core's thread: how far the log goes, synced or not. */
    public long logEnd() {
        return chain.position();
    }

    /** For the core's thread: how far the log is known to be committed. */
    public long logCommit() {
        return ledger.commit();
    }

    /** For the core's thread: the end of what has counted as stale because of a gap in the log's clock. */
    public long unknownAgeEnd() {
        return dater.gapEnd();
    }

    /** For any thread: the operator's word that those keys were revoked, whatever the log says. */
    public void rememberRevoked(long[] keyIds) {
        revoked.remember(keyIds);
    }

    /** For any thread: hands over if this node leads, and keeps it from standing again. */
    public void retire() {
        core.retire();
    }

    /** After the workers have stopped. The witness stays behind. */
    @Override
    public void close() {
        resources.close();
    }

    private static void requireEmpty(Disk disk) {
        if (disk.list().stream().anyMatch(name -> !name.equals("lost+found"))) {
            throw new KestrelException("The data folder is not empty; format a new one, or just start the node.");
        }
    }

    private void assemble(Context node, Disk disk, Store store, StartMode mode) {
        Host host = node.host();
        Settings settings = node.settings();
        // The ports come first: they keep a second process for this node away from its shared memory.
        Network coreNetwork = resources.network();
        Peers peers = new Peers(node, coreNetwork);
        List<Long> feedAddresses = node.cluster().feedAddresses(node.id());
        Map<Network, Socket> feedSockets = new LinkedHashMap<>();
        for (long address : feedAddresses) {
            Network network = resources.network();
            feedSockets.put(network, node.open(network, address));
        }

        if (store != null) {
            store.paceUploads(bytes -> node.link().acquireForUpload(bytes, node.nowNs()));
        }
        Storage storage = new Storage(node, disk, store, mode);
        peers.enter(storage.history());
        chain = storage.chain;
        this.ledger = storage.ledger;
        revoked = storage.ledger.revokedKeys();
        resources.add(storage::close);
        Segments segments = storage.segments;
        TermBuffers terms = storage.terms;
        vitals = new Vitals(node, segments);
        PeerArchives archives = new PeerArchives(node);
        ClockFile clockFile = new ClockFile(node, segments, resources.network());
        workers.add(clockFile.worker());
        Keeping keeping = new Keeping(node, resources, storage, archives, clockFile.clock, vitals::leads);
        ArchiveReader archive = new ArchiveReader(
                host, terms, segments, node.geometry(), storage.scheduler, keeping.coldReaders, keeping::expiredEnd);
        for (int i = 0; i < DiskScheduler.MAX_READS; i++) {
            workers.add(archive.addThread(resources.network()));
        }
        Feed.Station station = new Feed.Station(
                node.key(),
                List.of(),
                new Switchboard(host, settings, feedAddresses),
                terms,
                segments,
                storage.ledger,
                vitals::leads,
                node.link());
        Feed[] feeds = feedSockets.entrySet().stream()
                .map(bound -> new Feed(host, settings, bound.getKey(), bound.getValue(), station, archive, counters))
                .toArray(Feed[]::new);
        Arrays.stream(feeds).forEach(feed -> resources.add(feed::close));

        Network writerNetwork = resources.network();
        Network tailNetwork = resources.network();
        TailCopy tail = segments.tailCopy(host.memory(), tailNetwork::wake, writerNetwork::wake);
        resources.add(tail::close);
        DiskWriter writer = new DiskWriter(
                segments,
                terms.ring(),
                tail,
                storage.chain.position(),
                host.memory(),
                host.clock(),
                counters,
                storage.scheduler,
                coreNetwork::wake);
        resources.add(writer::close);

        Replica replica = new Replica(
                clockFile.clock,
                node.settings().behindAfterNs(),
                storage,
                writer,
                counters,
                writerNetwork::wake,
                () -> {
                    for (Feed feed : feeds) {
                        feed.onPublished();
                    }
                });
        dater = replica.dater;
        replica.ledger
                .shutOutTwins()
                .setCommitListener(new ShutOutReporter(replica, counters, node::nowNs)::onCommitted);
        RecallBuffers pool = new RecallBuffers(node.geometry(), host.memory());
        PeerRecalls peerRecalls = new PeerRecalls(node, pool, resources.network(), terms, archives);
        resources.add(peerRecalls::close);
        workers.add(peerRecalls);
        Retention retention = addHousekeeping(node, disk, storage, writer, keeping, archives);
        workers.addAll(keeping.workers(writer, retention));
        Handoff[] handoffs = addLanes(node, coreNetwork, storage.ledger);
        Core.Parts parts = new Core.Parts(
                replica,
                handoffs,
                addReplicators(node, storage, peers.challenges),
                archive,
                new Recalls(archive, peerRecalls, pool, host.memory(), counters),
                retention,
                keeping,
                keeping.coldTierCheck,
                vitals);
        core = new Core(node, coreNetwork, peers, parts, storage, archives, mode);
        workers.addAll(List.of(new Scribe(writer, storage.witness, writerNetwork), core));
        workers.add(new TailCopier(tail, tailNetwork));
        workers.add(new CommitRecorder(host.clock(), resources.network(), storage, writer));
        Collections.addAll(workers, feeds);
        SegmentProver prover = new SegmentProver(node, resources.network(), storage, keeping.sealer);
        resources.add(prover::close);
        workers.add(prover);
    }

    private Retention addHousekeeping(
            Context node, Disk disk, Storage storage, DiskWriter writer, Keeping keeping, PeerArchives archives) {
        Host host = node.host();
        Settings settings = node.settings();
        Retention.Policy policy = new Retention.Policy(
                settings.diskBudgetBytes(),
                settings.expireBySize() && keeping.coldReaders == null,
                settings.spareSegments());
        StreamReader reader = storage.ownReader(ReadGate.OPEN);
        Retention retention =
                new Retention(storage.segments, policy, keeping, reader, host.memory(), keeping.expiryRule, counters);
        Bookmark<SizeLimits> sizeLimits = storage.segments.bookmark(SizeLimits.TYPE);
        // The builds that had no limit without a budget recorded none.
        if (sizeLimits.get().of(node.id()) == 0 && retention.isOverImpliedLimit(writer.durable(), node.nowNs())) {
            throw new KestrelException("With expire_by_size and no disk_budget, this build would at once delete the"
                    + " oldest messages beyond two thirds of the disk, which earlier builds kept; set a disk_budget, or"
                    + " turn expire_by_size off.");
        }
        boolean isFounding = storage.state().disk() == DiskState.FORMATTED && writer.durable() == 0;
        ExpiryDelay delay = new ExpiryDelay(node, keeping.expiryRule);
        RetentionGrace grace = new RetentionGrace(node, archives, storage.segments, disk, isFounding);
        retention.review(writer.durable(), node.nowNs());
        boolean hadLog = chain.timeNs() > 0;
        long historyAtStart = storage.history().id();
        Runnable reviewRecords = () -> {
            if (hadLog && storage.history().id() != historyAtStart) {
                archives.onLossAccepted();
            }
            if (storage.guard != null) {
                storage.guard.record();
            }
            keeping.expiryRule.saveOrder();
            delay.review(() -> keeping.secondSegmentStart(retention));
            grace.review();
            archives.setAgedEnd(retention.agedEnd());
            archives.reviewSizeLimits(retention.sizeLimitBytes(), sizeLimits);
        };
        reviewRecords.run();
        Spares spares = new Spares(
                storage.segments,
                policy,
                storage.scheduler::hasTimeToSpare,
                host.memory(),
                writer.durable(),
                node.nowNs());
        resources.add(spares::close);
        if (isFounding) {
            spares.prepareFirst();
        }
        Network network = resources.network();
        Inspector inspector = new Inspector(storage.segments, keeping.sealer, host.memory(), network::giveWay);
        Scrubber scrubber = new Scrubber(
                host,
                settings.scrubBytesPerSecond(),
                counters,
                storage.scheduler.gate(ReadClass.SCRUB, network),
                () -> node.peerUpstream(network),
                storage.segments,
                storage.terms,
                reader,
                inspector,
                writer.durable(),
                writer::rewriteTail);
        Backfill backfill = null;
        if (storage.store == null) {
            Supplier<Upstream> peers = () -> {
                Upstream upstream = node.peerUpstream(network);
                upstream.keepTo(storage.terms.historyId());
                upstream.keepToStream(storage.terms.streamId());
                return upstream;
            };
            backfill = new Backfill(storage.segments, retention, reader, archives::anyHas, peers, host.memory());
            resources.add(backfill::close);
        }
        workers.add(new Housekeeping(
                host.clock(), network, writer, retention, reviewRecords, backfill, spares, scrubber, storage.witness));
        return retention;
    }

    private Replicator[] addReplicators(Context node, Storage storage, Challenges challenges) {
        Replicator[] replicators = IntStream.range(0, node.members().size())
                .filter(peer -> peer != node.id())
                .mapToObj(peer -> new Replicator(node, peer, storage, challenges, resources.network()))
                .toArray(Replicator[]::new);
        Collections.addAll(workers, replicators);
        return replicators;
    }

    private Handoff[] addLanes(Context node, Network coreNetwork, Ledger ledger) {
        Secret cookies = Secret.random(node.host().random());
        Handoff[] handoffs = new Handoff[node.settings().lanes()];
        for (int index = 0; index < handoffs.length; index++) {
            handoffs[index] = new Handoff(index, node.host().memory(), node.settings(), resources.network());
            Lane lane = new Lane(node, index, handoffs[index], coreNetwork, ledger, cookies);
            resources.add(lane::close);
            workers.add(lane);
        }
        return handoffs;
    }
}
