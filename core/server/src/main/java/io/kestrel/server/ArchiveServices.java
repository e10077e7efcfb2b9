package io.kestrel.server;

import io.kestrel.archive.DiskWriter;
import io.kestrel.archive.HashAhead;
import io.kestrel.archive.Retention;
import io.kestrel.archive.SegmentDigester;
import io.kestrel.archive.StreamReader;
import io.kestrel.consensus.LogClock;
import io.kestrel.log.Memory;
import io.kestrel.server.disk.ReadClass;
import io.kestrel.server.integrity.DigestQuorum;
import io.kestrel.server.integrity.DigestWorker;
import io.kestrel.server.integrity.DiskRereads;
import io.kestrel.server.integrity.ExpiryExchange;
import io.kestrel.server.peer.PeerChallenges;
import io.kestrel.server.replica.NodeStorage;
import io.kestrel.server.retention.ClusterExpiryRule;
import io.kestrel.server.retention.ExpiryProposer;
import io.kestrel.server.retention.MajorityRetention;
import io.kestrel.server.retention.PeerArchives;
import io.kestrel.server.retention.StreamStart;
import io.kestrel.server.runtime.BackgroundWorker;
import io.kestrel.server.runtime.NodeContext;
import io.kestrel.server.runtime.Resources;
import io.kestrel.server.tiering.ColdServices;
import io.kestrel.transport.Network;
import io.kestrel.transport.Worker;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/** Puts together what looks after full segments: the seals on every node, and the cold tier if there is one. */
final class ArchiveServices {
    final SegmentDigester digester;
    final ClusterExpiryRule expiryRule;
    final StreamStart start;
    final ExpiryProposer proposer;
    final ColdServices cold;
    final DiskRereads rereads = new DiskRereads();

    private final NodeContext node;
    private final Resources resources;
    private final NodeStorage storage;
    private final PeerArchives peers;
    private final BooleanSupplier leads;
    private final Network digestNetwork;

    ArchiveServices(
            NodeContext node,
            Resources resources,
            NodeStorage storage,
            PeerArchives peers,
            LogClock clock,
            BooleanSupplier leads) {
        this.expiryRule =
                new ClusterExpiryRule(node, clock, new MajorityRetention(node, peers), storage.expiryOrders, false);
        this.start = new StreamStart(
                node, peers, storage.replicatedState, storage.expiryOrders, storage.segments, storage::knownCommit);
        this.proposer = new ExpiryProposer(node, storage.replicatedState, storage.expiryOrders, peers, start, leads);
        this.node = node;
        this.resources = resources;
        this.storage = storage;
        this.peers = peers;
        this.leads = leads;
        this.digestNetwork = resources.network();
        StreamReader reader = storage.ownReader(storage.scheduler.gate(ReadClass.RECLAIM, digestNetwork));
        this.digester = new SegmentDigester(
                storage.segments, reader, node.host().memory(), node.counters(), digestNetwork::giveWay);
        this.cold = new ColdServices(node, storage, peers, digester, expiryRule, start);
    }

    List<Worker> workers(DiskWriter writer, Retention retention, PeerChallenges challenges) {
        DigestQuorum digestQuorum = new DigestQuorum(digester, node.slot(), node.members(), leads, writer::durable);
        BooleanSupplier isFull = () -> retention.isFull(writer.durable());
        ExpiryExchange expiry = new ExpiryExchange(
                node, storage, digester, expiryRule.retention(), start, proposer, cold::oldestInAnyTier, isFull);
        DigestWorker.Parts parts = new DigestWorker.Parts(
                storage, writer, digester, digestQuorum, peers, expiry, challenges, leads, cold, rereads);
        List<Worker> workers = new ArrayList<>(List.of(new DigestWorker(node, digestNetwork, parts)));
        Memory memory = node.host().memory();
        workers.add(worker(
                "hash-ahead",
                network -> new HashAhead(
                                digester,
                                storage.terms,
                                storage::knownCommit,
                                node.geometry(),
                                memory,
                                network::giveWay)::advance));
        cold.addThreads(retention, parts::agreedEnd, (name, steps) -> workers.add(worker(name, steps)));
        return workers;
    }

    private BackgroundWorker worker(String name, Function<Network, BooleanSupplier> steps) {
        Network network = resources.network();
        return new BackgroundWorker(name, network, ColdServices.tickNs(node), true, steps.apply(network));
    }
}
