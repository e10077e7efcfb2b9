package io.kestrel.checks;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.kestrel.client.Connection;
import io.kestrel.client.Subscriber;
import io.kestrel.client.Via;
import io.kestrel.log.From;
import io.kestrel.server.relay.Relay;
import io.kestrel.sim.Counterfeit;
import io.kestrel.sim.world.Datagram;
import io.kestrel.sim.world.Machine;
import io.kestrel.sim.world.Program;
import io.kestrel.sim.world.World;
import io.kestrel.transport.Address;
import io.kestrel.transport.Feeds;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Key;
import io.kestrel.transport.Network;
import io.kestrel.transport.Rejection;
import io.kestrel.transport.Secret;
import io.kestrel.transport.wire.DemandDecoder;
import io.kestrel.transport.wire.HelloDecoder;
import io.kestrel.transport.wire.OfferEncoder;
import io.kestrel.transport.wire.TicketDecoder;
import io.kestrel.transport.wire.TicketRequestDecoder;
import io.kestrel.transport.wire.TicketRequestEncoder;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A relay's key reveals no other, and readers believe a relay only while a node vouches for it. All times are virtual. */
class RelayKeyTest {
    private final Rig rig = new Rig();
    private final Forger forger = new Forger(rig);
    private final Sender sender = new Sender(rig, rig.outside, 1).awaitOpen().publish(1);
    private final Key relayKey = rig.key(Grant.Role.RELAY, 0);
    private final Key readerKey = rig.key(Grant.Role.SUBSCRIBE, 0);
    private final Machine relayHost = rig.fabric.addMachine();
    private final long relay = relayHost.address(8000);
    /** It can reach no node. */
    private final Machine edge = rig.fabric.addMachine();

    private final List<Long> read = new ArrayList<>();

    RelayKeyTest() {
        rig.hosts.forEach(node -> rig.fabric.cut(edge, node));
    }

    @Test
    void rootOfReadingInAnOlderRelaysKeyOpensNothing() {
        Secret oldRoot = rig.nodeKey.root().derive("read", rig.cluster.id());
        Grant madeUp = new Grant(0x1234, Grant.Role.SUBSCRIBE, 0, 0);

        assertThat(rig.nodeKey.issue(madeUp).read().toHex())
                .isNotEqualTo(Key.proof(oldRoot, madeUp).toHex());
    }

    @Test
    void readerThatReachesOnlyTheLastOfThreeRelaysKeepsOneSessionForMinutes() {
        startRelay(relayHost, relayKey, List.of());
        long last = relay;
        for (int i = 0; i < 2; i++) {
            Machine host = rig.fabric.addMachine();
            rig.hosts.forEach(node -> rig.fabric.cut(host, node));
            startRelay(host, rig.key(Grant.Role.RELAY, 0), List.of(last));
            last = host.address(8000);
        }
        subscribe(last);
        rig.await("it has read", () -> read.size() == 1);
        List<Long> hellos = new ArrayList<>();
        long leaf = last;
        forger.onEach(new HelloDecoder(), datagram -> hellos.add(datagram.to()));

        rig.world.runFor(100 * World.SECOND);
        sender.publish(1);

        rig.await("it reads on", () -> read.size() == 2);
        assertThat(hellos).doesNotContain(leaf);
    }

    @Test
    void readerComesBackToARelayThatHasBeenGivenANewKey() {
        Program old = startRelay(relayHost, relayKey, List.of());
        subscribe(relay);
        rig.await("it has read", () -> read.size() == 1);
        old.kill();
        revoke(relayKey);

        startRelay(relayHost, rig.key(Grant.Role.RELAY, 0), List.of());
        sender.publish(1);

        assertThat(rig.world.runUntil(() -> read.size() == 2, World.SECOND)).isTrue();
    }

    @Test
    void noNodeIssuesATicketForARevokedRelayNotEvenOneThatMissedTheRevocation() {
        int cutOff = rig.follower();
        rig.hosts.stream()
                .filter(host -> host != rig.hosts.get(cutOff))
                .forEach(other -> rig.fabric.cut(other, rig.hosts.get(cutOff)));
        List<Long> issuers = new ArrayList<>();
        forger.onEach(new TicketDecoder(), datagram -> issuers.add(datagram.from()));
        rig.world.runFor(3 * World.SECOND);
        askEveryNode();
        assertThat(issuers).hasSize(Rig.NODES - 1).doesNotContain(rig.cluster.feedAddress(cutOff));
        issuers.clear();

        revoke(relayKey);
        askEveryNode();

        assertThat(issuers).isEmpty();
    }

    /** The holder has the session's secret, goes on answering in it, and replays the tickets that it has seen. */
    @Test
    void readerStopsBelievingARevokedRelayThatKeepsItsSessionAlive() {
        Program honest = startRelay(relayHost, relayKey, List.of());
        forger.overhear(readerKey.readAt(relayKey.grant()));
        List<Datagram> tickets = new ArrayList<>();
        forger.onEach(new TicketDecoder(), datagram -> {
            if (datagram.from() == relay) {
                tickets.add(datagram);
            }
        });
        subscribe(relay);
        rig.await("it has read", () -> read.size() == 1);
        revoke(relayKey);
        honest.kill();
        long revokedNs = rig.world.nowNs();
        long[] lastDemandNs = {0};
        Forger.Overheard session = forger.sessions.getLast();
        DemandDecoder demand = new DemandDecoder();
        forger.onEach(demand, datagram -> {
            if (datagram.to() == relay) {
                lastDemandNs[0] = rig.world.nowNs();
                forger.wire
                        .begin(new OfferEncoder())
                        .session(session.id())
                        .serial(rig.world.nowNs())
                        .echoNs(demand.timeNs());
                forger.send(relay, session.client(), session);
                rig.fabric.deliver(tickets.getLast(), 0);
            }
        });

        rig.world.runFor(30 * World.SECOND);

        assertThat(lastDemandNs[0] - revokedNs).isBetween(5 * World.SECOND, 15 * World.SECOND);
    }

    /** The worst case: a relay keeps one node from hearing of its revocation, and has it vouch for as long as it will. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lastTicketOfANodeThatIsCutOffRunsOutWithinTheTimeThatIsStated(boolean ofTheLeader) {
        int cutOff = ofTheLeader ? rig.leader() : rig.follower();
        long[] lastTicketNs = {0};
        forger.onEach(new TicketDecoder(), datagram -> {
            if (datagram.from() == rig.cluster.feedAddress(cutOff)) {
                lastTicketNs[0] = rig.world.nowNs();
            }
        });
        rig.hosts.stream()
                .filter(host -> host != rig.hosts.get(cutOff))
                .forEach(other -> rig.fabric.cut(other, rig.hosts.get(cutOff)));
        long cutNs = rig.world.nowNs();

        while (rig.world.nowNs() < cutNs + 10 * World.SECOND) {
            askEveryNode();
        }

        assertThat(lastTicketNs[0] + Feeds.TICKET_LIFETIME_NS - cutNs)
                .isBetween(Feeds.TICKET_LIFETIME_NS + World.SECOND, Relay.believedForNs(rig.cluster.settings()));
    }

    @Test
    void wrongKeyIsToldSoThroughARelay() {
        startRelay(relayHost, relayKey, List.of());
        Key forged = new Key(rig.cluster.id(), readerKey.grant(), relayKey.write(), null);

        Subscriber reader = subscribe(relay, forged);

        rig.await("it has been turned away", () -> reader.rejection().orElse(null) == Rejection.BAD_KEY);
    }

    @Test
    void floodOfRequestsAtARelayIsNotPassedOnAndCostsNoReaderItsTicket() {
        startRelay(relayHost, relayKey, List.of());
        subscribe(relay);
        rig.await("it has read", () -> read.size() == 1);
        int[] forwarded = {0};
        forger.onEach(
                new TicketRequestDecoder(),
                datagram -> forwarded[0] += Address.ip(datagram.from()) == Address.ip(relay) ? 1 : 0);
        Secret rubbish = Secret.random(rig.world.random());

        for (int ms = 0; ms < 20_000; ms++) {
            for (int i = 0; i < 8; i++) {
                forger.wire
                        .begin(new TicketRequestEncoder())
                        .session(rig.world.random().nextLong())
                        .role(-1);
                forger.send(rig.outside.address(9), relay, rubbish);
            }
            rig.world.runFor(World.MS);
        }
        sender.publish(1);

        assertThat(rig.world.runUntil(() -> read.size() == 2, 10 * World.MS)).isTrue();
        assertThat(forwarded[0]).isLessThan(110_000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void renewalsOfThousandsOfKeysLeaveANodeLittleGarbage(boolean oneKeyNamesManyRelays) {
        Secret greedy = readerKey.read();
        for (int i = 0; oneKeyNamesManyRelays && i < 17_000; i++) {
            forger.wire
                    .begin(new TicketRequestEncoder())
                    .relayKeyId(i)
                    .clusterId(rig.cluster.id())
                    .keyId(readerKey.grant().keyId())
                    .role(Grant.Role.SUBSCRIBE.ordinal());
            forger.send(relay, rig.cluster.feedAddress(rig.follower()), greedy);
            rig.world.runFor(20 * World.US);
        }
        rig.world.runFor(10 * World.MS);
        List<Datagram> requests = new ArrayList<>();
        for (int i = 0; i < 5000; i++) {
            Key key = rig.key(Grant.Role.SUBSCRIBE, 0);
            forger.wire
                    .begin(new TicketRequestEncoder())
                    .relayKeyId(relayKey.grant().keyId())
                    .clusterId(rig.cluster.id())
                    .keyId(key.grant().keyId())
                    .role(Grant.Role.SUBSCRIBE.ordinal());
            byte[] bytes = Counterfeit.underSharedKey(Counterfeit.draftIn(forger.wire), key.read());
            requests.add(new Datagram(relay, rig.cluster.feedAddress(rig.follower()), bytes));
        }
        int[] tickets = {0};
        forger.onEach(new TicketDecoder(), _ -> tickets[0]++);
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long[] allocatedBytes = new long[2];

        for (int round = 0; round < allocatedBytes.length; round++) {
            long before = threads.getCurrentThreadAllocatedBytes();
            for (Datagram request : requests) {
                rig.fabric.deliver(request, 0);
                rig.world.runFor(20 * World.US);
            }
            rig.world.runFor(10 * World.MS);
            allocatedBytes[round] = threads.getCurrentThreadAllocatedBytes() - before;
        }

        assertThat(tickets[0]).isEqualTo(2 * requests.size());
        assertThat(allocatedBytes[1]).isLessThan(allocatedBytes[0] / 3);
    }

    private void askEveryNode() {
        for (int node = 0; node < Rig.NODES; node++) {
            forger.wire
                    .begin(new TicketRequestEncoder())
                    .relayKeyId(relayKey.grant().keyId())
                    .clusterId(rig.cluster.id())
                    .keyId(readerKey.grant().keyId())
                    .role(Grant.Role.SUBSCRIBE.ordinal());
            forger.send(relay, rig.cluster.feedAddress(node), readerKey.read());
        }
        rig.world.runFor(100 * World.MS);
    }

    private Program startRelay(Machine host, Key key, List<Long> upstreams) {
        Program program = host.start("relay");
        new Relay(program.host(), rig.cluster, key, host.address(8000), upstreams)
                .workers()
                .forEach(program::run);
        return program;
    }

    private void subscribe(long feed) {
        subscribe(feed, readerKey);
    }

    private Subscriber subscribe(long feed, Key key) {
        return Rig.subscribe(
                edge.start("subscriber"),
                rig.cluster,
                key,
                From.START,
                new Subscriber.Options(Via.UDP, List.of(feed)),
                message -> read.add(message.seq()));
    }

    private void revoke(Key key) {
        Program program = rig.outside.start("operator");
        Network network = program.host().networks().get();
        Connection operator = new Connection(
                program.host(), network, rig.cluster, rig.key(Grant.Role.ADMIN, 0), Connection.Options.DEFAULTS);
        Rig.run(program, network, operator::poll);
        rig.await("the operator knows the leader", () -> operator.via() != Via.AUTO);
        rig.await("it has returned", operator.revoke(key.grant().keyId())::isDone);
    }
}
