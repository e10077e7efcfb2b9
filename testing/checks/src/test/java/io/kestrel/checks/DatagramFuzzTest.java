package io.kestrel.checks;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.api.FuzzedDataProvider;
import com.code_intelligence.jazzer.junit.FuzzTest;
import io.kestrel.client.KestrelException;
import io.kestrel.client.status.NodeState;
import io.kestrel.client.status.StatusClient;
import io.kestrel.log.Counter;
import io.kestrel.log.Invariant;
import io.kestrel.sim.world.Program;
import io.kestrel.sim.world.World;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Key;
import io.kestrel.transport.MemoryPipe;
import io.kestrel.transport.Network;
import io.kestrel.transport.Open;
import io.kestrel.transport.Request;
import io.kestrel.transport.Secret;
import io.kestrel.transport.Wire;
import io.kestrel.transport.wire.ByeEncoder;
import io.kestrel.transport.wire.CanvassEncoder;
import io.kestrel.transport.wire.ChallengeEncoder;
import io.kestrel.transport.wire.DemandEncoder;
import io.kestrel.transport.wire.FoundEncoder;
import io.kestrel.transport.wire.HeartbeatEncoder;
import io.kestrel.transport.wire.HelloEncoder;
import io.kestrel.transport.wire.InquiryDecoder;
import io.kestrel.transport.wire.InquiryEncoder;
import io.kestrel.transport.wire.MatchEncoder;
import io.kestrel.transport.wire.OfferEncoder;
import io.kestrel.transport.wire.PieceEncoder;
import io.kestrel.transport.wire.ProbeEncoder;
import io.kestrel.transport.wire.RejectEncoder;
import io.kestrel.transport.wire.ReplicateEncoder;
import io.kestrel.transport.wire.ReportEncoder;
import io.kestrel.transport.wire.SeekDecoder;
import io.kestrel.transport.wire.SeekEncoder;
import io.kestrel.transport.wire.StateEncoder;
import io.kestrel.transport.wire.SupplyDecoder;
import io.kestrel.transport.wire.SupplyEncoder;
import io.kestrel.transport.wire.TakeOverEncoder;
import io.kestrel.transport.wire.VoteEncoder;
import io.kestrel.transport.wire.WantEncoder;
import io.kestrel.transport.wire.WelcomeEncoder;
import java.util.Arrays;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

/**
 * Datagrams and requests with valid seals and hostile contents, amid real traffic. Each input gets a fresh simulated
 * cluster, so a finding repeats. verification/promises.md has the command that fuzzes for real.
 */
class DatagramFuzzTest {
    private static final int HONEST = 1;
    private static final int HOSTILE = 2;

    private Rig rig;
    private Sender honest;

    @FuzzTest(maxDuration = "2m")
    void publisherKeyHarmsNobodyThroughALane(FuzzedDataProvider data) {
        Mischief mischief = serve(data);
        Sender hostile = new Sender(rig, rig.outside, HOSTILE);
        hostile.onThrown = _ -> {};
        Forger forger = new Forger(rig).overhear(hostile.key.write());
        hostile.awaitOpen();
        while (mischief.goesOn()) {
            hostile.offer();
            Forger.Overheard session = data.pickValue(forger.sessions);
            mischief.compose(forger.wire, session.id(), rarely(data) ? new ByeEncoder() : new PieceEncoder());
            forger.send(session.client(), session.server(), session);
            mischief.maybeSendRaw(session.client(), session.server());
            maybeGreet(data, mischief, forger, hostile.key, hostile.key.write(), session.server());
        }
        requireService();
    }

    @FuzzTest(maxDuration = "2m")
    void publisherKeyHarmsNobodyThroughSharedMemory(FuzzedDataProvider data) {
        Mischief mischief = serve(data);
        Sender hostile = new Sender(rig, rig.hosts.get(rig.leader()), HOSTILE).awaitOpen();
        hostile.program.pause();
        UnsafeBuffer region = hostile.program.regions().getFirst();
        MemoryPipe pipe = MemoryPipe.asking(region, Rig.SEGMENT_BYTES);
        long token = Request.token(pipe.out(), Request.HEADER_BYTES);
        pipe.write((int) region.getLong(0));
        int epoch = rig.nodes[rig.leader()].state().epoch();
        while (mischief.goesOn()) {
            int type = data.consumeInt(0, Request.REVOKE + 1);
            int client = data.pickValue(
                    new int[] {type == Request.BEGIN ? epoch : HOSTILE, HONEST, (int) mischief.number()});
            int bytes =
                    data.consumeBoolean() ? data.consumeInt(0, 2100) : type == Request.OPEN ? Open.PAYLOAD_BYTES : 0;
            Request.putHeader(
                    pipe.out(),
                    pipe.written(),
                    type,
                    client,
                    mischief.number(),
                    data.consumeBoolean() ? mischief.number() : token,
                    bytes);
            pipe.write(Request.bytes(bytes));
            pipe.flush(0);
            if (data.consumeInt(0, 7) == 7) {
                mischief.fill(region, data.consumeInt(0, 127) * Long.BYTES, Long.BYTES);
            }
        }
        requireService();
        assertThat(rig.nodes[rig.leader()].state().epoch()).isEqualTo(epoch);
    }

    @FuzzTest(maxDuration = "2m")
    void subscriberKeyHarmsNobodyThroughAFeed(FuzzedDataProvider data) {
        Mischief mischief = serve(data);
        // Enough to push the start of the stream out of memory.
        honest.publish(data.consumeInt(0, 7) == 7 ? 130 : 0);
        Key key = new Receiver(rig).key;
        Forger forger = new Forger(rig).overhear(key.read());
        SupplyDecoder supply = new SupplyDecoder();
        long beyondTheEnd = rig.nodes[rig.leader()].state().durable() + Rig.SEGMENT_BYTES;
        forger.onEach(supply, _ -> assertThat(supply.position()).isBetween(0L, beyondTheEnd));
        rig.await("it has a session", () -> !forger.sessions.isEmpty());
        while (mischief.goesOn()) {
            Forger.Overheard session = data.pickValue(forger.sessions);
            mischief.compose(
                    forger.wire,
                    session.id(),
                    new DemandEncoder(),
                    rarely(data) ? new ByeEncoder() : new SeekEncoder());
            forger.send(session.client(), session.server(), session);
            mischief.maybeSendRaw(session.client(), session.server());
            maybeGreet(data, mischief, forger, key, key.read(), session.server());
            maybeGreet(data, mischief, forger, key, key.write(), rig.cluster.peerAddress(rig.leader()));
        }
        requireService();
    }

    /**
     * The nodes' key is trusted, so a lie may stop a node; but only with a message, and never as if by a bug of its
     * own.
     */
    @FuzzTest(maxDuration = "2m")
    void lyingPeerStopsANodeOnlyByABrokenInvariant(FuzzedDataProvider data) {
        Mischief mischief = serve(data);
        Forger forger = new Forger(rig).overhearPeers();
        long staleBefore = staleDatagrams();
        Arrays.stream(rig.programs)
                .forEach(program -> program.mayDieOf(failure ->
                        failure instanceof IllegalStateException && !(failure instanceof Invariant.BrokenException)));
        while (mischief.goesOn()) {
            honest.offer();
            int to = data.consumeInt(0, Rig.NODES - 1);
            long sender = data.consumeInt(0, Rig.NODES);
            long epoch = (long) rig.nodes[to].state().epoch() + data.pickValue(new int[] {0, 0, 0, 0, 0, 0, -1, 1});
            mischief.compose(
                    forger.wire,
                    epoch << Integer.SIZE | sender,
                    new ReplicateEncoder(),
                    new HeartbeatEncoder(),
                    new ReportEncoder(),
                    new ProbeEncoder(),
                    new MatchEncoder(),
                    new CanvassEncoder(),
                    new VoteEncoder(),
                    new TakeOverEncoder(),
                    new WantEncoder());
            long port = data.consumeInt(0, 3) == 3
                    ? rig.cluster.replicatorAddress(to, (to + 1) % Rig.NODES)
                    : rig.cluster.peerAddress(to);
            forger.sendAsPeer(to, port);
            mischief.maybeSendRaw(rig.outside.address(1), port);
        }
        rig.world.runFor(10 * World.MS);
        assertThat(staleDatagrams())
                .as("lies that did not get past the guard against replays")
                .isEqualTo(staleBefore);
    }

    /** Otherwise the target above would pass with every lie dropped for its tag. */
    @Test
    void lyingPeersDatagramsAreBelieved() {
        Rig own = new Rig();
        Forger forger = new Forger(own).overhearPeers();
        int to = own.leader();
        int epoch = own.nodes[to].state().epoch() + 100;

        forger.wire.begin(new ReportEncoder()).sender(own.follower()).epoch(epoch);
        forger.sendAsPeer(to, own.cluster.peerAddress(to));

        own.await("it has taken the epoch", () -> own.nodes[to].state().epoch() >= epoch);
    }

    @Test
    void reportsOfMoreThanTheLeadersLogCommitNothing() {
        Rig own = new Rig();
        Forger forger = new Forger(own).overhearPeers();
        int to = own.leader();
        NodeState before = own.nodes[to].state();

        for (int sender : List.of((to + 1) % Rig.NODES, (to + 2) % Rig.NODES)) {
            forger.wire
                    .begin(new ReportEncoder())
                    .sender(sender)
                    .epoch(before.epoch())
                    .incarnation(1)
                    .admission(Long.MAX_VALUE)
                    .standing(Wire.flag(true))
                    .echoNs(Long.MAX_VALUE / 2)
                    .durable(before.durable() + Rig.SEGMENT_BYTES);
            forger.sendAsPeer(to, own.cluster.peerAddress(to));
        }
        own.world.runFor(10 * World.MS);

        assertThat(own.nodes[to].state().commit()).isEqualTo(before.commit());
    }

    /** Data has a sender's address and numbers of its own. */
    @Test
    void lyingPeersDataIsBelieved() {
        Rig own = new Rig();
        Forger forger = new Forger(own).overhearPeers();
        int to = own.follower();
        int epoch = own.nodes[to].state().epoch() + 100;

        forger.wire.begin(new ReplicateEncoder()).sender(own.leader()).epoch(epoch);
        forger.sendAsPeer(to, own.cluster.peerAddress(to));

        own.await("it has taken the epoch", () -> own.nodes[to].state().epoch() >= epoch);
    }

    private long staleDatagrams() {
        return Arrays.stream(rig.nodes)
                .mapToLong(node -> node.counters().get(Counter.STALE_DATAGRAMS))
                .sum();
    }

    @FuzzTest(maxDuration = "2m")
    void lyingServerStopsAClientOnlyWithAMessage(FuzzedDataProvider data) {
        Mischief mischief = serve(data);
        Sender sender = new Sender(rig, rig.outside, HOSTILE);
        Receiver receiver = new Receiver(rig);
        Key operator = rig.key(Grant.Role.ADMIN, 0);
        Program status = rig.outside.start("status");
        Network network = status.host().networks().get();
        Rig.run(status, network, new StatusClient(status.host(), network, rig.cluster, operator)::poll);
        Forger lane = new Forger(rig).overhear(sender.key.write());
        Forger feed = new Forger(rig).overhear(receiver.key.read());
        Forger node = new Forger(rig);
        InquiryDecoder inquiry = new InquiryDecoder();

        node.onEach(
                inquiry,
                asked -> node.sessions.add(
                        new Forger.Overheard(inquiry.nonce(), operator.write(), false, asked.from(), asked.to())));
        sender.program.mayDieOf(IllegalStateException.class::isInstance);
        receiver.program.mayDieOf(KestrelException.class::isInstance);
        if (data.consumeBoolean()) {
            // The subscriber is left with its question open, for the forger to answer.
            feed.onEach(new SeekDecoder(), _ -> rig.hosts.forEach(host -> rig.fabric.cut(host, rig.outside)));
        }
        rig.await(
                "all have spoken",
                () -> !lane.sessions.isEmpty() && !feed.sessions.isEmpty() && !node.sessions.isEmpty());
        while (mischief.goesOn()) {
            sender.offer();
            Forger forger = data.pickValue(List.of(feed, feed, lane, node));
            Forger.Overheard session = data.pickValue(forger.sessions);
            if (rarely(data)) {
                mischief.compose(
                        forger.wire, session.id(), new ChallengeEncoder(), new WelcomeEncoder(), new RejectEncoder());
            } else if (forger == feed) {
                mischief.compose(
                        forger.wire, session.id(), new FoundEncoder(), new SupplyEncoder(), new OfferEncoder());
            } else {
                mischief.compose(forger.wire, session.id(), forger == lane ? new PieceEncoder() : new StateEncoder());
            }
            forger.send(session.server(), session.client(), session);
            mischief.maybeSendRaw(session.server(), session.client());
        }
        rig.world.runFor(10 * World.MS);
    }

    private Mischief serve(FuzzedDataProvider data) {
        rig = new Rig();
        honest = new Sender(rig, rig.outside, HONEST).awaitOpen().publish(1);
        return new Mischief(data, rig);
    }

    /** For acts that lead nowhere, or after which the rest of the input would find its session closed. */
    private static boolean rarely(FuzzedDataProvider data) {
        return data.consumeInt(0, 31) == 31;
    }

    private void requireService() {
        assertThat(honest.publish(1).failures).isEmpty();
        assertThat(honest.publisher.lastSequenced()).isEqualTo(honest.positions.size());
    }

    /** A Hello or an Inquiry that bears the key's own grant and seal. */
    private void maybeGreet(FuzzedDataProvider data, Mischief mischief, Forger forger, Key key, Secret proof, long to) {
        if (data.consumeInt(0, 3) < 3) {
            return;
        }
        Grant grant = key.grant();
        HelloEncoder hello = new HelloEncoder();
        InquiryEncoder inquiry = new InquiryEncoder();
        mischief.compose(forger.wire, key.clusterId(), hello, inquiry);
        int role =
                data.consumeBoolean() ? (int) mischief.number() : grant.role().ordinal();
        if (hello.buffer() != null) {
            hello.keyId(grant.keyId())
                    .role(role)
                    .firstClient(grant.firstClient())
                    .lastClient(grant.lastClient());
        } else {
            inquiry.keyId(grant.keyId())
                    .role(role)
                    .firstClient(grant.firstClient())
                    .lastClient(grant.lastClient());
        }
        forger.send(rig.outside.address(1), to, proof);
    }
}
