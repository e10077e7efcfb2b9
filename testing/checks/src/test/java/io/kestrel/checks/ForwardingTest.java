package io.kestrel.checks;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;
import static io.kestrel.sim.world.World.US;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.kestrel.client.Cluster;
import io.kestrel.client.Connection;
import io.kestrel.client.Event;
import io.kestrel.client.Failure;
import io.kestrel.client.Message;
import io.kestrel.client.Subscriber;
import io.kestrel.client.Via;
import io.kestrel.log.Counter;
import io.kestrel.log.Filter;
import io.kestrel.log.From;
import io.kestrel.server.forwarding.Forwarder;
import io.kestrel.sim.world.Datagram;
import io.kestrel.sim.world.Program;
import io.kestrel.sim.world.Weather;
import io.kestrel.transport.Address;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Host;
import io.kestrel.transport.Key;
import io.kestrel.transport.MemoryPipe;
import io.kestrel.transport.Network;
import io.kestrel.transport.Request;
import io.kestrel.transport.TunnelRegion;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

/** Gateways that publish through their host's relay. */
class ForwardingTest {
    private static final long LANES_SWEEP_NS = 100 * MS;
    private static final long CAPPED_KEY_ID = 77;
    private static final long CAP_BYTES_PER_SECOND = 1_000_000;

    private final Rig rig = new Rig(Rig.realisticSettings(Map.of(CAPPED_KEY_ID, CAP_BYTES_PER_SECOND)));
    private final long relayAddress = rig.outside.address(8000);
    private final Cluster cluster = rig.cluster.publishingThrough(relayAddress);
    private final Key relayKey = rig.key(Grant.Role.FORWARD, 0);
    private Program relay = startRelay();

    @Test
    void gatewaysThatPublishTogetherFillTheRelaysDatagrams() {
        List<Sender> senders = IntStream.rangeClosed(1, 40)
                .mapToObj(client ->
                        new Sender(rig, cluster, rig.outside, rig.key(Grant.Role.PUBLISH, client), client, false))
                .toList();
        rig.world.runFor(400 * MS);
        long leader = Address.ip(rig.cluster.peerAddress(rig.leader()));
        AtomicLong datagrams = new AtomicLong();
        rig.tap(datagram -> datagrams.addAndGet(
                relay.listensOn(datagram.from()) && Address.ip(datagram.to()) == leader && datagram.bytes().length > 120
                        ? 1
                        : 0));
        for (Sender sender : senders) {
            assertThat(sender.connection.isRelayed()).isTrue();
            sender.publisher.offer(new UnsafeBuffer(new byte[120]), 0, 120);
            sender.connection.poll();
        }
        rig.await("all are acknowledged", () -> senders.stream().allMatch(sender -> sender.positions.size() == 1));

        // Nine fit a datagram, and each of the two lanes gets one that is not full.
        assertThat(datagrams.get()).isBetween(5L, 6L);
    }

    @Test
    void gatewayThatInsistsOnUdpUsesNoRelaysMemory() {
        Program program = rig.outside.start("gateway");
        Network network = program.host().networks().get();
        Connection connection = new Connection(
                program.host(),
                network,
                cluster,
                rig.key(Grant.Role.PUBLISH, 1),
                new Connection.Options(Via.UDP, 5000 * MS, 128 << 10));
        connection.publisher(1, sender(2, false));
        Rig.run(program, network, connection::poll);
        rig.world.runFor(400 * MS);

        assertThat(connection.via()).isEqualTo(Via.UDP);
    }

    @Test
    void gatewaysGoDirectWhileTheirRelayIsDeadAndReturnWithIt() {
        assertOutlives(() -> relay.kill(), () -> relay = startRelay());
    }

    @Test
    void relayThatWakesFromAStallDoublesNothing() {
        assertOutlives(() -> relay.pause(), () -> relay.resume());
    }

    /** A lane sends each change of credit unasked. Here a duplicate of its last datagram stands for that. */
    @Test
    void gatewaysLeaveARelayThatHearsTheLeaderButCannotReachIt() {
        Sender sender = sender(1, false);
        List<Datagram> heard = new ArrayList<>();
        int leader = Address.ip(rig.cluster.peerAddress(rig.leader()));
        rig.tap(datagram -> {
            if (relay.listensOn(datagram.to()) && Address.ip(datagram.from()) == leader) {
                heard.add(datagram);
            }
        });
        sender.publish(1);
        Datagram unasked = heard.getLast();
        rig.hosts.forEach(node -> rig.fabric.cut(rig.outside, node));
        rig.tap(datagram -> {
            if (sender.program.listensOn(datagram.from())) {
                rig.fabric.deliver(datagram, 50 * US);
            }
        });
        IntStream.range(0, 10).forEach(i -> rig.fabric.deliver(unasked, i * 100L * MS));

        assertThat(sender.offer()).isTrue();
        rig.world.runFor(800 * MS);

        assertThat(sender.positions).hasSize(2);
    }

    @Test
    void failOverNeedsNoHandshakeThroughARelay() {
        Flow.Socket socket = relayed(socket(1));
        Flow flow = socket.steady(1, 120, 500 * US);
        rig.world.runFor(2 * SECOND);
        long opened = count(Counter.SESSIONS_OPENED);
        rig.programs[rig.leader()].kill();
        rig.world.runFor(SECOND);

        assertThat(flow.failures).isEmpty();
        assertThat(flow.bytes() / 120).isCloseTo(6000, withinPercentage(1));
        assertThat(flow.longestWaitNs()).isLessThan(60 * MS);
        assertThat(socket.isRelayed()).isTrue();
        assertThat(count(Counter.SESSIONS_OPENED)).isEqualTo(opened);
    }

    @Test
    void relayWithNoGatewaysUnseatsNoLeaderThatItHasNeverLinkedTo() {
        sender(1, false).program.kill();
        rig.world.runFor(SECOND);
        int restarted = rig.follower();
        rig.programs[restarted].kill();
        rig.start(restarted);
        rig.world.runFor(30 * SECOND);
        Sender operator = new Sender(rig, rig.cluster, rig.outside, rig.key(Grant.Role.ADMIN, 2), 2, false).awaitOpen();

        var _ = operator.connection.stepDown(rig.nodes[restarted].state().epoch(), restarted);
        rig.await("it leads", () -> rig.leader() == restarted);
        operator.program.kill();
        int epoch = rig.nodes[restarted].state().epoch();
        rig.world.runFor(8 * SECOND);

        assertThat(rig.nodes[rig.leader()].state().epoch()).isEqualTo(epoch);
    }

    @Test
    void relayRepairsLossesWithoutItsGatewaysLeaving() {
        Flow.Socket socket = relayed(socket(1));
        Flow flow = socket.steady(1, 3000, 20 * MS);
        long opened = count(Counter.SESSIONS_OPENED);
        rig.fabric.setWeather(new Weather(0.05, 0.02, 0, 0.02, 100 * US));
        rig.world.runFor(4 * SECOND);

        assertThat(flow.bytes() / 3000).isGreaterThan(195);
        assertThat(flow.p99Ns()).isLessThan(30 * MS);
        assertThat(count(Counter.SESSIONS_OPENED)).isEqualTo(opened);
    }

    @Test
    void largestMessagesPassThroughARelay() {
        Flow.Socket socket = relayed(socket(1));
        Flow flow = socket.runaway(1, 65_526);
        rig.await("a hundred are acknowledged", () -> flow.bytes() >= 100 * 65_526);

        assertThat(flow.failures).isEmpty();
        assertThat(socket.isRelayed()).isTrue();
    }

    @Test
    void cappedKeyIsHeldBackAndItsNeighbourIsNot() {
        Key capped = rig.nodeKey.issue(new Grant(CAPPED_KEY_ID, Grant.Role.PUBLISH, 1, 2));
        // One of the two shares the neighbour's lane, and so its trunk.
        Flow first = relayed(new Flow.Socket(rig, cluster, capped)).runaway(1, 1000);
        Flow second = relayed(new Flow.Socket(rig, cluster, capped)).runaway(2, 1000);
        Flow neighbour = relayed(socket(3)).steady(3, 1000, 200 * US);
        rig.world.runFor(SECOND);
        List.of(first, second, neighbour).forEach(Flow::startMeasuring);
        rig.world.runFor(SECOND);

        assertThat(first.bytes() + second.bytes()).isCloseTo(CAP_BYTES_PER_SECOND, withinPercentage(10));
        assertThat(neighbour.bytes()).isCloseTo(5_000_000, withinPercentage(1));
        assertThat(neighbour.p99Ns()).isLessThan(2 * MS);
    }

    @Test
    void runawaysOnAFullLinkLeaveALightNeighbourItsShare() {
        List<Flow.Socket> sockets = IntStream.rangeClosed(1, 5)
                .mapToObj(client -> relayed(socket(client)))
                .toList();
        rig.fabric.throttle(rig.outside, 20_000_000, 256 << 10);
        List<Flow> runaways = IntStream.range(0, 4)
                .mapToObj(i -> sockets.get(i).runaway(i + 1, 1000))
                .toList();
        Flow light = sockets.getLast().steady(5, 120, MS);
        rig.world.runFor(500 * MS);
        runaways.forEach(Flow::startMeasuring);
        light.startMeasuring();
        rig.world.runFor(SECOND);

        assertThat(runaways).allSatisfy(flow -> assertThat(flow.bytes()).isBetween(2_500_000L, 7_000_000L));
        assertThat(light.bytes() / 120).isCloseTo(1000, withinPercentage(5));
        assertThat(light.p99Ns()).isLessThan(15 * MS);
    }

    @Test
    void gatewaysThatStallDieOrScribbleHarmNoNeighbour() {
        List<Sender> faulty = IntStream.rangeClosed(1, 6)
                .mapToObj(client -> sender(client, false))
                .toList();
        Flow.Socket socket = relayed(socket(7));
        Flow neighbour = socket.steady(7, 120, MS);
        rig.world.runFor(10 * MS);
        faulty.forEach(sender -> IntStream.range(0, 100).forEach(_ -> sender.offer()));
        rig.world.runFor(MS);
        faulty.forEach(sender -> sender.program.pause());
        faulty.subList(2, 4).forEach(sender -> sender.program.kill());
        for (int round = 0; round < 100; round++) {
            faulty.subList(4, 6)
                    .forEach(sender -> sender.program
                            .regions()
                            .forEach(region -> rig.world.random().nextBytes(region.byteArray())));
            rig.world.runFor(5 * MS);
            assertThat(socket.isRelayed()).isTrue();
        }

        assertThat(count(Counter.SESSIONS_EXPELLED)).isPositive();
        assertThat(neighbour.bytes() / 120).isGreaterThan(500);
        assertThat(neighbour.longestWaitNs()).isLessThan(10 * MS);
    }

    @Test
    void tunnelThatItsGatewayHasNotClaimedCarriesNothing() {
        Sender victim = sender(1, false);
        int windowBytes = cluster.settings().sessionWindowBytes();
        Host intruder = rig.outside.start("intruder").host();
        List<TunnelRegion> regions = new ArrayList<>();
        List<MemoryPipe> pipes = new ArrayList<>();
        victim.program.regions().forEach(known -> {
            TunnelRegion region = new TunnelRegion(
                    intruder.memory()
                            .offer(
                                    Cluster.inboxName(relayAddress),
                                    "x" + regions.size(),
                                    TunnelRegion.bytes(windowBytes)),
                    windowBytes);
            region.request(known.getLong(0), known.getInt(8), known.getInt(12));
            MemoryPipe pipe = region.gatewayEnd(known.getLong(0));
            // This would end the victim's session, whose key does not allow client 2.
            Request.putHeader(pipe.out(), 0, Request.MESSAGE, 2, 1, -1, 8);
            pipe.write(Request.bytes(8));
            pipe.flush(0);
            regions.add(region);
            pipes.add(pipe);
        });
        rig.world.runFor(SECOND);

        assertThat(regions).hasSize(Rig.NODES).allMatch(region -> region.name() > 0);
        assertThat(pipes).allMatch(pipe -> pipe.writable() < pipe.out().capacity());
        assertThat(count(Counter.SESSIONS_EXPELLED)).isZero();
        assertThat(victim.publish(1).failures).isEmpty();
    }

    @Test
    void revokingOneGatewaysKeyEndsThatGatewayAlone() {
        Sender revoked = sender(1, false);
        Sender other = sender(2, false);
        rig.revoke(revoked.key);

        assertThat(revoked.publish(1).positions).isEmpty();
        assertThat(revoked.publisher.endedBy()).contains(Failure.REVOKED);
        assertThat(other.publish(1).positions).hasSize(1);
        assertThat(other.connection.isRelayed()).isTrue();
    }

    @Test
    void revokingTheRelaysKeySendsItsGatewaysDirect() {
        Sender sender = sender(1, false);
        rig.revoke(relayKey);
        rig.world.runFor(LANES_SWEEP_NS);

        assertThat(sender.publish(10).positions).hasSize(10);
        assertThat(sender.connection.isRelayed()).isFalse();
        rig.world.runFor(SECOND);
        long opened = count(Counter.SESSIONS_OPENED);
        rig.world.runFor(5 * SECOND);
        assertThat(count(Counter.SESSIONS_OPENED)).isEqualTo(opened);
    }

    @Test
    void keyForForwardingCanNeitherPublishNorRead() {
        Grant grant = relayKey.grant();

        assertThat(List.of(grant.mayPublish(), grant.maySubscribe(), grant.mayAdminister(), grant.keepsCopy()))
                .containsOnly(false);
    }

    @Test
    void relayedGatewayIsFencedByItsSuccessor() {
        Sender old = sender(1, false).publish(3);
        Sender successor = sender(1, false);

        assertThat(old.publish(1).failures).containsExactly(Failure.FENCED);
        assertThat(successor.publish(1).positions).containsOnlyKeys(4L);
    }

    @Test
    void relayedTwinsAreToldTheSamePositions() {
        Sender one = sender(1, true);
        Sender other = sender(1, true);

        assertThat(one.publish(20).positions).hasSize(20).isEqualTo(other.publish(20).positions);
    }

    @Test
    void eventsFollowEachGatewayAndNotItsRelay() {
        List<String> events = new ArrayList<>();
        subscribe(new Subscriber.Handler() {
            @Override
            public void onMessage(Message message) {}

            @Override
            public void onEvent(Event event) {
                events.add(event.kind() + " " + event.client());
            }
        });
        List<Sender> senders = IntStream.rangeClosed(1, 3)
                .mapToObj(client -> sender(client, false))
                .toList();
        senders.get(0).connection.close();
        senders.get(1).program.kill();
        rig.world.runFor(5 * SECOND);
        relay.kill();
        rig.world.runFor(5 * SECOND);

        assertThat(events).containsExactly("OPENED 1", "OPENED 2", "OPENED 3", "CLOSED 1", "SILENT 2");
    }

    @Test
    void gatewayThatSeldomRunsIsNotCalledSilentForLeavingADeadRelay() {
        List<Event.Kind> events = new ArrayList<>();
        subscribe(new Subscriber.Handler() {
            @Override
            public void onMessage(Message message) {}

            @Override
            public void onEvent(Event event) {
                events.add(event.kind());
            }
        });
        Sender sender = sender(1, false);
        long gapNs = cluster.settings().gatewayTimeoutNs() * 2 / 3;
        sender.program.tasks().forEach(task -> task.afterEachCycle(() -> task.hold(gapNs)));
        relay.kill();
        rig.world.runFor(6 * gapNs);

        assertThat(sender.connection.isRelayed()).isFalse();
        assertThat(events).containsExactly(Event.Kind.OPENED);
    }

    private void assertOutlives(Runnable fault, Runnable repair) {
        List<Long> delivered = new ArrayList<>();
        subscribe(message -> delivered.add(message.seq()));
        Flow.Socket socket = relayed(socket(1));
        Flow flow = socket.steady(1, 120, 200 * US);
        rig.world.runFor(100 * MS);
        fault.run();
        rig.world.runFor(SECOND);
        assertThat(socket.isRelayed()).isFalse();
        repair.run();
        assertThat(rig.world.runUntil(socket::isRelayed, 3 * SECOND)).isTrue();
        rig.world.runFor(100 * MS);
        flow.stop();
        rig.world.runFor(100 * MS);

        assertThat(flow.failures).isEmpty();
        assertThat(flow.longestWaitNs()).isLessThan(120 * MS);
        assertThat(delivered)
                .hasSize((int) (flow.bytes() / 120))
                .isSorted()
                .doesNotHaveDuplicates()
                .endsWith((long) delivered.size());
    }

    private void subscribe(Subscriber.Handler handler) {
        Subscriber.Options options = new Subscriber.Options(Via.AUTO, List.of(), false, Filter.ALL.withEvents());
        Subscriber _ = rig.subscribe(rig.hosts.getFirst().start("subscriber"), From.START, options, handler);
    }

    private Program startRelay() {
        Program program = rig.outside.start("relay");
        program.run(new Forwarder(
                program.host(), program.host().networks().get(), () -> rig.cluster, relayKey, relayAddress));
        return program;
    }

    private Flow.Socket socket(int client) {
        return new Flow.Socket(rig, cluster, rig.key(Grant.Role.PUBLISH, client));
    }

    /** Waits until its sessions with all nodes have had time to move. */
    private Flow.Socket relayed(Flow.Socket socket) {
        rig.world.runFor(300 * MS);
        assertThat(socket.isRelayed()).isTrue();
        return socket;
    }

    private Sender sender(int client, boolean twin) {
        Sender sender = new Sender(rig, cluster, rig.outside, rig.key(Grant.Role.PUBLISH, client), client, twin);
        rig.world.runFor(300 * MS);
        assertThat(sender.connection.isRelayed()).isTrue();
        return sender.awaitOpen();
    }

    private long count(Counter counter) {
        return IntStream.range(0, Rig.NODES)
                .mapToLong(id -> rig.nodes[id].counters().get(counter))
                .sum();
    }
}
