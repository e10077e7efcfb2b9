package io.kestrel.checks;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Connection;
import io.kestrel.client.Event;
import io.kestrel.client.Event.Kind;
import io.kestrel.client.Message;
import io.kestrel.client.Publisher;
import io.kestrel.client.Subscriber;
import io.kestrel.log.Filter;
import io.kestrel.log.From;
import io.kestrel.sim.world.Machine;
import io.kestrel.sim.world.Program;
import io.kestrel.transport.Address;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Network;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The events of gateways and of time. All times are virtual, and {@code gateway_timeout} is its default of 3 s. */
class StreamEventsTest {
    private final Rig rig = new Rig();
    private final List<Event> events = listen();
    private final Machine host = rig.fabric.addMachine();

    @Test
    void closingOvertakesNoMessageThatWaitsAtTheLeader() {
        Rig roomy = new Rig(Rig.realisticSettings(Map.of()));
        List<Event> heard = listen(roomy);
        Sender gateway = new Sender(roomy, roomy.outside, 1).awaitOpen().publish(1000);
        List<Long> positions = new ArrayList<>();
        roomy.subscribe(
                roomy.outside.start("reader"),
                From.START,
                Subscriber.Options.DEFAULTS,
                message -> positions.add(message.position()));
        roomy.holdAtLeader("core", 5 * MS);
        IntStream.range(0, 100).forEach(_ -> assertThat(gateway.offer()).isTrue());
        roomy.world.runFor(3 * MS);
        gateway.program.execute(gateway.connection::close);
        roomy.world.runFor(2 * SECOND);

        assertThat(heard).map(Event::kind).containsExactly(Kind.OPENED, Kind.CLOSED);
        assertThat(heard.getLast().position()).isGreaterThan(positions.getLast());
    }

    @Test
    void requestsForTheTimeLeaveAFullClusterRoomToReportADeadGateway() {
        Sender dead = new Sender(rig, host, 1).awaitOpen();
        Sender asker = new Sender(rig, rig.outside, 2).awaitOpen();
        rig.await("both are reported", () -> events.size() == 2);
        long offsetNs = events.getLast().timeNs() - rig.world.nowNs();
        rig.drives.forEach(drive -> drive.fill(0));
        rig.world.runFor(SECOND);
        for (int i = 0; i < 3000; i++) {
            long wantedNs = rig.world.nowNs() + offsetNs + MS;
            asker.program.execute(() -> asker.publisher.requestTime(wantedNs));
            rig.world.runFor(2 * MS);
        }

        dead.program.kill();
        rig.world.runFor(4 * SECOND);

        assertThat(kinds()).contains(Kind.TIME).endsWith(Kind.SILENT);
    }

    @Test
    void silentGatewayThatReturnsAndClosesIsReportedAsClosed() {
        Sender gateway = new Sender(rig, host, 1).awaitOpen();
        gateway.program.pause();
        rig.world.runFor(4 * SECOND);
        gateway.program.resume();
        rig.world.runFor(SECOND);

        gateway.program.execute(gateway.connection::close);
        rig.world.runFor(SECOND);
        rig.programs[rig.leader()].kill();
        rig.world.runFor(15 * SECOND);

        assertThat(kinds()).containsExactly(Kind.OPENED, Kind.SILENT, Kind.CLOSED);
    }

    @Test
    void gatewayThatClosesIsReportedAtOnceAndAfterItsMessages() {
        Sender gateway = new Sender(rig, host, 1).awaitOpen().publish(3);
        gateway.program.execute(gateway.connection::close);
        rig.world.runFor(20 * MS);

        assertThat(kinds()).containsExactly(Kind.OPENED, Kind.CLOSED);
        assertThat(events.getLast().client()).isEqualTo(1);
        assertThat(events.getLast().position()).isGreaterThan(gateway.positions.get(3L));
    }

    @Test
    void deadGatewayIsReportedOnceWhateverBecomesOfTheNodes() {
        new Sender(rig, host, 1).awaitOpen().publish(1).program.kill();
        long diedNs = rig.world.nowNs();
        rig.await("it is reported", () -> events.size() == 2);
        assertThat(rig.world.nowNs() - diedNs).isBetween(3 * SECOND, 3400 * MS);

        new Sender(rig, host, 2).awaitOpen().publish(10 * Rig.SEGMENT_BYTES / Sender.PAYLOAD_BYTES);
        for (int id = 0; id < Rig.NODES; id++) {
            rig.programs[id].kill();
            rig.start(id);
            rig.world.runFor(4 * SECOND);
        }
        List<Event> replayed = listen();
        rig.world.runFor(SECOND);

        assertThat(kinds()).containsExactly(Kind.OPENED, Kind.SILENT, Kind.OPENED);
        assertThat(replayed).isEqualTo(events);
    }

    @Test
    void gatewayThatDiesWithTheLeaderIsReportedByTheNext() {
        new Sender(rig, host, 1).awaitOpen().publish(1).program.kill();
        rig.programs[rig.leader()].kill();
        rig.world.runFor(3600 * MS);

        assertThat(kinds()).containsExactly(Kind.OPENED, Kind.SILENT);
    }

    @Test
    void idleGatewayIsNotReportedThroughElectionsPausesAndOutages() {
        new Sender(rig, host, 1).awaitOpen().publish(1);
        rig.world.runFor(2900 * MS);
        int first = rig.leader();
        rig.programs[first].kill();
        rig.world.runFor(5 * SECOND);
        rig.start(first);
        rig.world.runFor(SECOND);

        // The blocks and cuts stand for the sockets of stalled threads, which overflow.
        rig.holdAtLeader("lane", 5 * SECOND);
        setLanesBlocked(true);
        rig.world.runFor(5200 * MS);
        setLanesBlocked(false);
        rig.world.runFor(4 * SECOND);
        rig.holdAtLeader("lane", 5 * SECOND);
        rig.holdAtLeader("presence", 5 * SECOND);
        rig.hosts.forEach(node -> rig.fabric.cut(host, node));
        rig.world.runFor(5200 * MS);
        rig.hosts.forEach(node -> rig.fabric.mend(host, node));
        rig.world.runFor(4 * SECOND);
        rig.hosts.forEach(node -> rig.fabric.cut(host, node));
        Arrays.stream(rig.programs).forEach(Program::pause);
        rig.world.runFor(20 * SECOND);
        rig.hosts.forEach(node -> rig.fabric.mend(host, node));
        Arrays.stream(rig.programs).forEach(Program::resume);
        rig.world.runFor(5 * SECOND);
        Arrays.stream(rig.programs).forEach(Program::kill);
        rig.world.runFor(20 * SECOND);
        IntStream.range(0, Rig.NODES).forEach(rig::start);
        rig.world.runFor(5 * SECOND);
        new Sender(rig, host, 2).awaitOpen();
        rig.world.runFor(SECOND);

        assertThat(kinds()).containsExactly(Kind.OPENED, Kind.OPENED);
    }

    @Test
    void idleGatewaysThatShareAConnectionOnANarrowPathAreNotReported() {
        rig.hosts.forEach(node -> rig.fabric.narrow(host, node, 1400));
        Program program = host.start("gateways");
        Network network = program.host().networks().get();
        Connection connection = new Connection(
                program.host(), network, rig.cluster, rig.key(Grant.Role.PUBLISH, 1, 80), Connection.Options.DEFAULTS);
        Sender listener = new Sender(rig, rig.outside, 81);
        IntStream.rangeClosed(1, 80).forEach(client -> connection.publisher(client, listener));
        Rig.run(program, network, connection::poll);
        rig.world.runFor(10 * SECOND);

        assertThat(kinds()).hasSize(81).containsOnly(Kind.OPENED);
    }

    @ParameterizedTest
    @ValueSource(ints = {400, 4000})
    void idleGatewaysThatShareAConnectionAreNotReportedThoughTheNetworkReorders(int gateways) {
        Rig large = new Rig(Rig.realisticSettings(Map.of()).toBuilder()
                .segmentBytes(32 << 20)
                .build());
        List<Event> heard = listen(large);
        Machine shared = large.fabric.addMachine();
        Program program = shared.start("gateways");
        Network network = program.host().networks().get();
        Connection connection = new Connection(
                program.host(),
                network,
                large.cluster,
                large.key(Grant.Role.PUBLISH, 1, gateways),
                Connection.Options.DEFAULTS);
        Sender listener = new Sender(large, large.outside, gateways + 1);
        IntStream.rangeClosed(1, gateways).forEach(client -> connection.publisher(client, listener));
        Rig.run(program, network, connection::poll);
        large.await("all have opened", () -> heard.size() == gateways + 1);

        large.hosts.forEach(node -> large.fabric.cut(shared, node));
        large.tap(datagram -> {
            if (Address.ip(datagram.from()) == Address.ip(shared.address(0))) {
                large.fabric.deliver(datagram, large.world.random().nextLong(MS));
            }
        });
        large.world.runFor(8 * SECOND);

        assertThat(heard.stream().filter(event -> event.kind() != Kind.OPENED).count())
                .isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {"killed", "paused", "cut off"})
    void idleGatewayThatMissesTheNewLeadersCallIsNotReported(String fate) {
        new Sender(rig, host, 1).awaitOpen().publish(1);
        rig.world.runFor(SECOND);
        int old = rig.leader();
        rig.hosts.forEach(node -> rig.fabric.cut(node, host));
        switch (fate) {
            case "killed" -> rig.programs[old].kill();
            case "paused" -> rig.programs[old].pause();
            default -> rig.hosts.forEach(node -> rig.fabric.cut(rig.hosts.get(old), node));
        }
        rig.world.runFor(SECOND);
        rig.hosts.forEach(node -> rig.fabric.mend(node, host));
        rig.world.runFor(10 * SECOND);

        assertThat(kinds()).containsExactly(Kind.OPENED);
    }

    @Test
    void silentGatewayThatPublishesAgainIsReportedAgain() {
        Sender gateway = new Sender(rig, host, 1).awaitOpen();
        gateway.program.pause();
        rig.world.runFor(4 * SECOND);
        gateway.program.resume();
        gateway.publish(1).program.kill();
        rig.world.runFor(10 * SECOND);

        assertThat(kinds()).containsExactly(Kind.OPENED, Kind.SILENT, Kind.SILENT);
        assertThat(gateway.positions.get(1L))
                .isBetween(events.get(1).position(), events.get(2).position());
    }

    @Test
    void fencedGatewayNeitherKeepsItsSuccessorAliveNorClosesIt() {
        Sender closing = new Sender(rig, host, 1).awaitOpen();
        new Sender(rig, host, 1).awaitOpen();
        Sender successor = new Sender(rig, host, 1).awaitOpen();
        closing.program.execute(closing.connection::close);
        successor.program.kill();
        rig.world.runFor(4 * SECOND);

        assertThat(kinds()).containsExactly(Kind.OPENED, Kind.OPENED, Kind.OPENED, Kind.SILENT);
    }

    @Test
    void twinsAreReportedOnlyWhenTheLastHasGone() {
        Sender first = Sender.twin(rig, 1).awaitOpen();
        Sender second = Sender.twin(rig, 1).awaitOpen();
        first.program.execute(first.connection::close);
        rig.world.runFor(5 * SECOND);
        assertThat(kinds()).containsOnly(Kind.OPENED);

        second.program.kill();
        rig.world.runFor(4 * SECOND);
        assertThat(kinds()).containsExactly(Kind.OPENED, Kind.OPENED, Kind.SILENT);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void eachRequestedTimeIsWrittenOnceAndPromptly(boolean leaderDies) {
        Sender early = new Sender(rig, host, 1).awaitOpen();
        Sender late = new Sender(rig, host, 2).awaitOpen();
        rig.await("both are reported", () -> events.size() == 2);
        long earlyNs = events.getLast().timeNs() + 2 * SECOND;
        long lateNs = earlyNs + 30 * MS;
        late.publisher.requestTime(lateNs);
        early.publisher.requestTime(earlyNs);
        rig.world.runFor(1800 * MS);
        if (leaderDies) {
            rig.programs[rig.leader()].kill();
        }
        rig.world.runFor(5 * SECOND);

        assertThat(kinds()).containsExactly(Kind.OPENED, Kind.OPENED, Kind.TIME, Kind.TIME);
        assertThat(events.get(2).timeNs()).isBetween(earlyNs, earlyNs + 2 * MS);
        assertThat(events.get(3).timeNs()).isBetween(lateNs, lateNs + 2 * MS);
    }

    @Test
    void timeThatWasReplacedOrWithdrawnIsWrittenOnlyIfAnotherGatewayWantsIt() {
        Sender fickle = Sender.twin(rig, 1).awaitOpen();
        Sender steady = Sender.twin(rig, 1).awaitOpen();
        rig.await("both are reported", () -> events.size() == 2);
        long sharedNs = events.getLast().timeNs() + 100 * MS;
        steady.publisher.requestTime(sharedNs);
        for (long timeNs : new long[] {sharedNs - 20 * MS, sharedNs, sharedNs + 20 * MS, Publisher.NO_TIME}) {
            fickle.publisher.requestTime(timeNs);
            rig.world.runFor(30 * MS);
        }
        rig.world.runFor(SECOND);

        assertThat(kinds()).containsExactly(Kind.OPENED, Kind.OPENED, Kind.TIME);
        assertThat(events.getLast().timeNs()).isBetween(sharedNs, sharedNs + 2 * MS);
    }

    @Test
    void idleStreamDoesNotGrowWhileATimeIsAwaited() {
        Sender gateway = new Sender(rig, host, 1).awaitOpen();
        rig.world.runFor(SECOND);
        gateway.publisher.requestTime(events.getLast().timeNs() + 3600 * SECOND);
        long commit = rig.nodes[rig.leader()].state().commit();
        rig.world.runFor(20 * SECOND);

        assertThat(rig.nodes[rig.leader()].state().commit()).isEqualTo(commit);
    }

    private void setLanesBlocked(boolean isBlocked) {
        for (int node = 0; node < Rig.NODES; node++) {
            for (int lane = 0; lane < rig.cluster.settings().lanes(); lane++) {
                rig.fabric.setBlocked(host, rig.cluster.laneAddress(node, lane), isBlocked);
            }
        }
    }

    private List<Kind> kinds() {
        return events.stream().map(Event::kind).toList();
    }

    private List<Event> listen() {
        return listen(rig);
    }

    static List<Event> listen(Rig rig) {
        List<Event> heard = new ArrayList<>();
        Subscriber.Options options = Subscriber.Options.DEFAULTS.with(Filter.NONE.withEvents());
        rig.subscribe(rig.outside.start("reader"), From.START, options, new Subscriber.Handler() {
            @Override
            public void onMessage(Message message) {
                throw new AssertionError("the filter passes no message");
            }

            @Override
            public void onEvent(Event event) {
                heard.add(event);
            }
        });
        return heard;
    }
}
