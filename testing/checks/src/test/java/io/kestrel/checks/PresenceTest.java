package io.kestrel.checks;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;
import static io.kestrel.sim.world.World.US;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Cluster;
import io.kestrel.client.Event;
import io.kestrel.client.Event.Kind;
import io.kestrel.client.Kestrel;
import io.kestrel.client.PlainClient;
import io.kestrel.client.PlainClient.Caller;
import io.kestrel.client.Publisher;
import io.kestrel.client.Settings;
import io.kestrel.client.Via;
import io.kestrel.server.forwarding.Forwarder;
import io.kestrel.sim.world.Program;
import io.kestrel.sim.world.Weather;
import io.kestrel.transport.Grant;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a gateway reports of itself must reach the leader: that it lives, and the time that it waits for. */
class PresenceTest {
    private static final Settings USUAL = Rig.realisticSettings(Map.of());

    @Test
    void gatewaysAreReportedAsClosedThoughTheNetworkReorders() {
        Rig rig = new Rig(USUAL);
        List<Event> events = StreamEventsTest.listen(rig);
        rig.fabric.setWeather(new Weather(0, 0, 0, 0, MS));
        int gateways = 16;

        for (int client = 1; client <= gateways; client++) {
            Sender gateway = new Sender(rig, rig.outside, client).awaitOpen();
            gateway.program.execute(gateway.connection::close);
            rig.world.runFor(10 * MS);
        }
        rig.world.runFor(5 * SECOND);

        assertThat(events).map(Event::kind).doesNotContain(Kind.SILENT);
        assertThat(events).filteredOn(event -> event.kind() == Kind.CLOSED).hasSize(gateways);
    }

    @Test
    void gatewayThatPollsSlowlyIsNotReportedAfterALongOutageOfTheNetwork() {
        Rig rig = new Rig(USUAL);
        List<Event> events = StreamEventsTest.listen(rig);
        Sender gateway = new Sender(rig, rig.outside, 1).awaitOpen();
        gateway.program.tasks().forEach(task -> task.hold(3600 * SECOND));

        for (int poll = 0; poll < 15; poll++) {
            rig.fabric.setWeather(new Weather(poll < 7 ? 1 : 0, 0, 0, 0, 0));
            gateway.connection.poll();
            rig.world.runFor(2 * SECOND);
        }

        assertThat(events).map(Event::kind).doesNotContain(Kind.SILENT);
    }

    @Test
    void idleGatewayThatInsistsOnSharedMemoryIsNotReportedWhenTheLeadLeavesItsHost() {
        Rig rig = new Rig(USUAL);
        List<Event> events = StreamEventsTest.listen(rig);
        Program program = rig.hosts.get(rig.leader()).start("gateway");
        Kestrel.Options options = new Kestrel.Options(Via.SHM, Duration.ofSeconds(5));
        PlainClient client =
                new PlainClient(program, program.host(), rig.cluster, rig.key(Grant.Role.PUBLISH, 1), options);
        rig.await("it is open", client.gateway(1)::hasOpened);

        rig.handLeadTo(rig.follower());
        rig.world.runFor(5 * SECOND);
        client.close();
        rig.world.runFor(SECOND);

        assertThat(events).map(Event::kind).containsExactly(Kind.OPENED, Kind.CLOSED);
    }

    @ParameterizedTest
    @ValueSource(ints = {1500, 2000, 2800})
    void gatewayThatPollsSlowlyIsNotReportedAfterTheNodesHaveRestarted(int gapMs) {
        Rig rig = new Rig(USUAL);
        List<Event> events = StreamEventsTest.listen(rig);
        Sender gateway = new Sender(rig, rig.outside, 1).awaitOpen();
        Sender dead = new Sender(rig, rig.outside, 2).awaitOpen();
        gateway.program.tasks().forEach(task -> task.hold(3600 * SECOND));
        dead.program.kill();

        rig.handOut(rig.nodeKey);
        for (int i = 0; i < 10; i++) {
            gateway.connection.poll();
            rig.world.runFor(gapMs * MS);
        }

        assertThat(events)
                .filteredOn(event -> event.kind() == Kind.SILENT)
                .map(Event::client)
                .containsExactly(2);
    }

    @Test
    void winnerOfTwoResumptionsIsNotReportedAsClosedWhenTheLoserCloses() {
        Rig rig = new Rig(USUAL);
        List<Event> events = StreamEventsTest.listen(rig);
        Desk older = new Desk(rig, 5 * SECOND);
        Caller first = older.awaitOpen(older.client.gateway(1));
        rig.world.runFor(10 * SECOND);
        Desk younger = new Desk(rig, 5 * SECOND);
        rig.world.runFor(SECOND);

        Caller winner = younger.client.resume(first);
        rig.world.runFor(30 * US);
        Caller loser = older.client.resume(first);
        rig.await("the loser has its ticket", loser::mayFence);
        older.deafenTo(rig.leader());
        younger.awaitOpen(winner);
        older.client.close();
        rig.world.runFor(5 * SECOND);

        assertThat(events).map(Event::kind).containsOnly(Kind.OPENED);
    }

    @Test
    void gatewayWhoseFileHasALongerTimeoutThanTheNodesIsNotReported() {
        Rig rig = new Rig(USUAL.toBuilder().gatewayTimeoutNs(300 * MS).build());
        List<Event> events = StreamEventsTest.listen(rig);
        Cluster earlier = new Cluster(rig.cluster.id(), rig.cluster.nodes(), List.of(), USUAL);
        new Sender(rig, earlier, rig.outside, rig.key(Grant.Role.PUBLISH, 1), 1, false).awaitOpen();
        rig.world.runFor(3 * SECOND);
        rig.programs[rig.leader()].kill();
        rig.world.runFor(3 * SECOND);

        assertThat(events).map(Event::kind).containsExactly(Kind.OPENED);
    }

    @Test
    void gatewayThatSeldomRunsIsNotReportedWhenItsRelayStopsInGoodOrder() {
        Rig rig = new Rig(USUAL);
        List<Event> events = StreamEventsTest.listen(rig);
        long address = rig.outside.address(8000);
        Program relay = rig.outside.start("relay");
        Forwarder forwarder = new Forwarder(
                relay.host(),
                relay.host().networks().get(),
                () -> rig.cluster,
                rig.key(Grant.Role.FORWARD, 0),
                address);
        relay.run(forwarder);
        Sender sender = new Sender(
                rig, rig.cluster.publishingThrough(address), rig.outside, rig.key(Grant.Role.PUBLISH, 1), 1, false);
        rig.world.runFor(SECOND);
        assertThat(sender.connection.isRelayed()).isTrue();

        sender.program.tasks().forEach(task -> task.afterEachCycle(() -> task.hold(2 * SECOND)));
        rig.world.runFor(SECOND);
        relay.execute(forwarder::close);
        relay.kill();
        rig.world.runFor(12 * SECOND);

        assertThat(sender.connection.isRelayed()).isFalse();
        assertThat(events).map(Event::kind).containsExactly(Kind.OPENED);
    }

    /** Two resumptions that begin in one millisecond have the same token until the loser hears that it has lost. */
    @Test
    void winnerOfTwoResumptionsIsNotReportedThoughTheLosersConnectionWasOlder() {
        Rig rig = new Rig(USUAL);
        List<Event> events = StreamEventsTest.listen(rig);
        Desk older = new Desk(rig, 5 * SECOND);
        Caller first = older.awaitOpen(older.client.gateway(1));
        rig.world.runFor(10 * SECOND);
        Desk younger = new Desk(rig, 5 * SECOND);
        rig.world.runFor(SECOND);

        Caller winner = younger.client.resume(first);
        rig.world.runFor(30 * US);
        Caller loser = older.client.resume(first);
        rig.await("the loser has its ticket", loser::mayFence);
        older.deafenTo(rig.leader());
        younger.awaitOpen(winner);
        rig.world.runFor(SECOND);
        older.cutOff();
        rig.world.runFor(5 * SECOND);

        assertThat(events).map(Event::kind).containsOnly(Kind.OPENED);
    }

    @Test
    void requestForTheTimeOutlastsAnOutageInWhichItsGatewayStartsUnlessItIsWithdrawn() {
        Rig rig = new Rig(USUAL);
        List<Event> events = StreamEventsTest.listen(rig);
        Desk desk = new Desk(rig, SECOND).cutOff();
        Caller patient = desk.client.gateway(1);
        Caller fickle = desk.client.gateway(2);
        patient.requestTime(1);
        fickle.requestTime(1);
        rig.world.runFor(3 * SECOND);
        fickle.requestTime(Publisher.NO_TIME);
        rig.world.runFor(10 * MS);
        boolean warnsOfFence = patient.mayFence();
        desk.mend();
        rig.world.runFor(3 * SECOND);

        assertThat(events).map(Event::kind).containsExactly(Kind.OPENED, Kind.TIME);
        assertThat(warnsOfFence).isTrue();
        assertThat(fickle.mayFence()).isFalse();
    }
}
