package io.kestrel.server;

import io.kestrel.archive.Disk;
import io.kestrel.archive.DiskWriter;
import io.kestrel.archive.Retention;
import io.kestrel.archive.Segments;
import io.kestrel.archive.SmallFiles;
import io.kestrel.archive.TailCopy;
import io.kestrel.archive.cold.Store;
import io.kestrel.client.Cluster;
import io.kestrel.client.KestrelException;
import io.kestrel.client.Settings;
import io.kestrel.client.status.NodeState;
import io.kestrel.consensus.HardState;
import io.kestrel.consensus.ReplicatedState;
import io.kestrel.consensus.RevokedKeys;
import io.kestrel.log.Chain;
import io.kestrel.log.Counters;
import io.kestrel.log.DiskState;
import io.kestrel.log.History;
import io.kestrel.log.Memory;
import io.kestrel.log.TermBuffers;
import io.kestrel.server.census.ClientCensus;
import io.kestrel.server.census.ReaderCensus;
import io.kestrel.server.dedup.LookupWorker;
import io.kestrel.server.dedup.RetryLookups;
import io.kestrel.server.disk.DiskScheduler;
import io.kestrel.server.feed.Feed;
import io.kestrel.server.feed.FeedGroup;
import io.kestrel.server.freshness.CommitDater;
import io.kestrel.server.ingress.Lane;
import io.kestrel.server.ingress.LaneDirectory;
import io.kestrel.server.ingress.PresenceWorker;
import io.kestrel.server.ingress.SequencerPipe;
import io.kestrel.server.integrity.SegmentProver;
import io.kestrel.server.ownership.StoreClaims;
import io.kestrel.server.ownership.StoreRecord;
import io.kestrel.server.peer.PeerChallenges;
import io.kestrel.server.peer.PeerChannel;
import io.kestrel.server.replay.ArchiveReader;
import io.kestrel.server.replay.ArchiveSupply;
import io.kestrel.server.replay.Sweeper;
import io.kestrel.server.replica.ClockFile;
import io.kestrel.server.replica.CommitRecorder;
import io.kestrel.server.replica.DiskWriterWorker;
import io.kestrel.server.replica.HardStateFile;
import io.kestrel.server.replica.NodeStorage;
import io.kestrel.server.replica.Replica;
import io.kestrel.server.replica.StartMode;
import io.kestrel.server.replication.ConsensusWorker;
import io.kestrel.server.replication.Replicator;
import io.kestrel.server.retention.PeerArchives;
import io.kestrel.server.runtime.BackgroundWorker;
import io.kestrel.server.runtime.NodeContext;
import io.kestrel.server.runtime.Resources;
import io.kestrel.server.sequencer.ShutOutReporter;
import io.kestrel.server.status.NodeStatus;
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
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * A member of a cluster, put together from its workers. The caller runs each on a thread of its own, and stops
 * the process if any of them throws anything but {@link io.kestrel.server.disaster.ImportNeededException}.
 */
public final class Node implements AutoCloseable {
    private final Counters counters = new Counters();
    private final List<Worker> workers = new ArrayList<>();
    private final Resources resources;
    private final NodeContext context;

    private ConsensusWorker consensusWorker;
    private NodeStatus nodeStatus;
    private ArchiveServices archiveServices;
    private Chain chain;
    private ReplicatedState replicatedState;
    private CommitDater dater;
    private RevokedKeys revoked;
    private ClientCensus clients;
    private ReaderCensus readers;
    private boolean startedInMidLoss;
    private boolean startedUnfounded;
    private Runnable completeStart;

    /**
     * Binds the node's ports and recovers its log. It stays recovering unless the disk can be shown to be current.
     *
     * @param store the cold tier, or null if there is none; unless a loss is to be accepted, it is not touched until the workers run
     */
    public Node(Host host, Cluster cluster, Key nodeKey, int id, Disk disk, Store store, StartMode mode) {
        if (nodeKey.grant().role() != Grant.Role.NODE || nodeKey.clusterId() != cluster.id()) {
            throw new KestrelException("A node needs this cluster's node key; copy it beside the cluster file.");
        }
        this.context = new NodeContext(host, cluster, nodeKey, id, counters);
        this.resources = new Resources(host);
        try {
            assemble(context, disk, store, mode);
        } catch (RuntimeException e) {
            resources.close();
            throw e;
        }
    }

    /** Makes an empty folder a founding member's. */
    public static void format(Cluster cluster, int id, Disk disk, Memory memory) {
        requireEmpty(disk);
        new HardStateFile(cluster, new SmallFiles(disk, memory, cluster.id(), id))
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

    /** Completes the start, so the caller takes them only when nothing else of its own can fail. */
    public List<Worker> workers() {
        completeStart.run();
        return List.copyOf(workers);
    }

    /** For any thread: the cluster, with the members as they are now. */
    public Cluster cluster() {
        return context.cluster();
    }

    /** For any thread. */
    public boolean isRevoked(long keyId) {
        return replicatedState.isRevoked(keyId);
    }

    public ClientCensus clients() {
        return clients;
    }

    public ReaderCensus readers() {
        return readers;
    }

    public Counters counters() {
        return counters;
    }

    /** For any thread; at most a few milliseconds old. */
    public NodeState state() {
        return nodeStatus.state(false);
    }

    /** For any thread: the node's history, once something has been committed in it; until then null. */
    public History begunHistory() {
        return nodeStatus.begunHistory();
    }

    /** For any thread: the node's history, which may not have begun. */
    public History history() {
        return nodeStatus.history();
    }

    /** Whether the folder had entered a history, but had not yet seen that begin. */
    public boolean startedInMidLoss() {
        return startedInMidLoss;
    }

    /** For the consensus thread: how far the log goes, synced or not. */
    public long logEnd() {
        return chain.position();
    }

    /** For the consensus thread: how far the log is known to be committed. */
    public long logCommit() {
        return replicatedState.commit();
    }

    /** For the consensus thread: the end of what has counted as stale because of a gap in the log's clock. */
    public long unknownAgeEnd() {
        return dater.gapEnd();
    }

    /** Whether its folder had been formatted, and had yet to meet a leader, when it started. */
    public boolean startedUnfounded() {
        return startedUnfounded;
    }

    /** For any thread: the operator's word that those keys were revoked, whatever the log says. The nodes' own never is. */
    public void rememberRevoked(long[] keyIds) {
        revoked.remember(Arrays.stream(keyIds).filter(id -> !Key.isNodesId(id)).toArray());
    }

    /** For any thread: a hint that the process of that peer has died. It may be false, and unseats no leader that still answers. */
    public void onDeathNotice(int peer) {
        consensusWorker.onDeathNotice(peer);
    }

    /** For any thread: hands over if this node leads, and keeps it from standing again. */
    public void retire() {
        consensusWorker.retire();
    }

    /**
     * For one thread, before a stop, which calls it until it returns true. The node stops acknowledging, and gives the cold tier all that it
     * has helped to commit. The nodes that stay may be too few to agree on a full segment's seal, and could then not upload it.
     */
    public boolean flushToColdTier() {
        return archiveServices.cold.flush(consensusWorker.stopAcknowledging());
    }

    /** After the workers have stopped. The witness stays behind. */
    @Override
    public void close() {
        resources.close();
    }

    private static void requireEmpty(Disk disk) {
        if (!disk.isEmpty()) {
            throw new KestrelException("The data folder is not empty; format a new one, or just start the node.");
        }
    }

    private void assemble(NodeContext node, Disk disk, Store store, StartMode mode) {
        Host host = node.host();
        Settings settings = node.settings();
        // The ports come first: they keep a second process for this node away from its shared memory.
        Network coreNetwork = resources.network();
        PeerChannel peers = new PeerChannel(node, coreNetwork);
        List<Long> feedAddresses = node.cluster().feedAddresses(node.id());
        Map<Network, Socket> feedSockets = new LinkedHashMap<>();
        for (long address : feedAddresses) {
            Network network = resources.network();
            feedSockets.put(network, node.open(network, address));
        }

        if (store != null) {
            store.paceUploads(bytes -> node.link().acquireForUpload(bytes, node.nowNs()));
        }
        NodeStorage storage = new NodeStorage(node, disk, store, mode);
        peers.enter(storage.history());
        startedInMidLoss = !storage.history().isBegunBy(storage.replicatedState.commit());
        startedUnfounded = storage.state().disk() == DiskState.FORMATTED;
        chain = storage.chain;
        this.replicatedState = storage.replicatedState;
        revoked = storage.replicatedState.revokedKeys();
        resources.add(storage::close);
        completeStart = storage::onRunning;
        Segments segments = storage.segments;
        TermBuffers terms = storage.terms;
        nodeStatus = new NodeStatus(node, segments);
        PeerArchives archives = new PeerArchives(node);
        ClockFile clockFile = new ClockFile(node, segments, resources.network());
        workers.add(clockFile.worker());
        archiveServices = new ArchiveServices(node, resources, storage, archives, clockFile.clock, nodeStatus::leads);
        ArchiveReader archive = new ArchiveReader(
                host,
                terms,
                segments,
                node.geometry(),
                storage.scheduler,
                archiveServices.cold.readers,
                archiveServices.start::expiredEnd);
        archive.withholdBefore(storage.expiryOrders::unservedEnd);
        for (int i = 0; i < DiskScheduler.MAX_READS; i++) {
            workers.add(archive.addThread(resources.network()));
        }
        Network sweepNetwork = resources.network();
        Sweeper sweeper = new Sweeper(
                host,
                sweepNetwork,
                node.geometry(),
                feedAddresses.getFirst(),
                terms,
                counters,
                (ring, start) -> new ArchiveSupply(archive, sweepNetwork, terms, ring, start));
        resources.add(sweeper::close);
        archive.shareReplaysThrough(sweeper);
        readers = new ReaderCensus(host, storage.stream);
        Feed.Station station = new Feed.Station(
                node.key(),
                node.directory(),
                false,
                new FeedGroup(host, settings, feedAddresses, readers),
                terms,
                segments,
                storage.replicatedState,
                nodeStatus::leads,
                nodeStatus::hasMetMajority,
                node.link(),
                Long.MAX_VALUE,
                settings.multicastGroupOf(node.slot()),
                node.outdatedClients(),
                node.provenCommit());
        Feed[] feeds = feedSockets.entrySet().stream()
                .map(bound -> new Feed(host, settings, bound.getKey(), bound.getValue(), station, archive, counters))
                .toArray(Feed[]::new);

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
        replica.replicatedState
                .shutOutTwins()
                .setCommitListener(new ShutOutReporter(replica, counters, node::nowNs)::onCommitted);
        LookupWorker lookups = new LookupWorker(node, resources.network(), terms, archive, archives);
        resources.add(lookups::close);
        workers.add(lookups);
        archive.setSeqFinder(lookups::findForReader);
        Housekeeping housekeeping = new Housekeeping(node, resources, storage, writer, archives, archiveServices);
        Retention retention = housekeeping.retention;
        workers.add(housekeeping);
        workers.add(housekeeping.sparesHelper);
        workers.addAll(archiveServices.workers(writer, retention, peers.challenges));
        SequencerPipe[] sequencerPipes = addLanes(node, coreNetwork, storage);
        clients = new ClientCensus(() -> sequencerPipes[0].leadership, terms, replicatedState.keyCaps(), node);
        ConsensusWorker.Parts parts = new ConsensusWorker.Parts(
                replica,
                sequencerPipes,
                addReplicators(node, storage, peers.challenges),
                archive,
                new RetryLookups(lookups, counters),
                retention,
                archiveServices.cold,
                archiveServices.cold.check,
                nodeStatus,
                storage.members,
                archiveServices.proposer);
        consensusWorker = new ConsensusWorker(node, coreNetwork, peers, parts, storage, archives, mode);
        workers.addAll(List.of(new DiskWriterWorker(writer, storage.witness, writerNetwork), consensusWorker));
        workers.add(new BackgroundWorker(
                "disk-tail-copy", tailNetwork, TimeUnit.SECONDS.toNanos(1), false, () -> tail.doWork() > 0));
        workers.add(new CommitRecorder(host.clock(), resources.network(), storage, writer));
        Collections.addAll(workers, feeds);
        workers.add(new SegmentProver(
                node,
                resources.network(),
                storage,
                archiveServices.digester,
                archiveServices.cold.ranges,
                nodeStatus::leader));
        workers.add(sweeper);
    }

    private Replicator[] addReplicators(NodeContext node, NodeStorage storage, PeerChallenges challenges) {
        Replicator[] replicators = IntStream.range(0, node.cluster().usableSlots())
                .filter(peer -> peer != node.slot())
                .mapToObj(peer -> new Replicator(node, peer, storage, challenges, resources.network()))
                .toArray(Replicator[]::new);
        Collections.addAll(workers, replicators);
        return replicators;
    }

    private SequencerPipe[] addLanes(NodeContext node, Network coreNetwork, NodeStorage storage) {
        LaneDirectory directory =
                new LaneDirectory(node.settings(), Secret.random(node.host().random()));
        SequencerPipe[] sequencerPipes = new SequencerPipe[node.settings().lanes()];
        for (int index = 0; index < sequencerPipes.length; index++) {
            sequencerPipes[index] =
                    new SequencerPipe(index, node.host().memory(), node.settings(), resources.network(), directory);
            Lane lane =
                    new Lane(node, index, sequencerPipes[index], coreNetwork, storage.replicatedState, storage.terms);
            resources.add(lane::close);
            workers.add(lane);
        }
        workers.add(new PresenceWorker(node, resources.network(), sequencerPipes[0], storage.replicatedState));
        return sequencerPipes;
    }
}
