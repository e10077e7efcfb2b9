package io.kestrel.checks;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Cluster;
import io.kestrel.client.Event;
import io.kestrel.server.forwarding.Forwarder;
import io.kestrel.sim.world.Program;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Key;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A gateway that moves to its host's relay, or leaves it, begins a new session with the same leader. */
class MovingGatewayTest {
    private static final int GATEWAYS = 80;

    private final Rig rig = new Rig(Rig.realisticSettings(Map.of()));
    private final long relayAddress = rig.outside.address(8000);
    private final Cluster cluster = rig.cluster.publishingThrough(relayAddress);
    private final Key key = rig.key(Grant.Role.PUBLISH, 0, GATEWAYS - 1);

    @Test
    void gatewayIsReportedAsClosedAtEveryMomentOfItsMove() {
        startRelay();
        rig.moveAway(rig.outside, 10 * MS);
        List<Event> events = StreamEventsTest.listen(rig);
        boolean hasMoved = false;
        int opened = 0;

        while (!hasMoved) {
            Flow.Socket socket = new Flow.Socket(rig, cluster, key);
            Flow flow = socket.steady(opened, 100, 60 * SECOND);
            rig.await("a message", () -> flow.bytes() > 0);
            rig.world.runFor(7 * MS * opened++);
            hasMoved = socket.isRelayed();
            socket.close();
        }
        rig.world.runFor(5 * SECOND);

        assertThat(opened).isGreaterThan(1);
        assertThat(events).map(Event::kind).doesNotContain(Event.Kind.SILENT);
        assertThat(events)
                .filteredOn(event -> event.kind() == Event.Kind.CLOSED)
                .hasSize(opened);
    }

    @Test
    @Tag("slow")
    void restartOfTheRelayInAnOverloadTimesNobodyOut() {
        Program relay = startRelay();
        rig.moveAway(rig.outside, 40 * MS);
        rig.hosts.forEach(host -> rig.fabric.throttle(host, 5 << 20, 256 << 10));
        List<Flow.Socket> sockets = new ArrayList<>();
        List<Flow> flows = new ArrayList<>();
        for (int client = 0; client < GATEWAYS; client++) {
            rig.world.runFor(100 * MS);
            sockets.add(new Flow.Socket(rig, cluster, key));
            flows.add(sockets.getLast().runaway(client, 1_000));
        }
        rig.world.runFor(10 * SECOND);
        flows.forEach(flow -> flow.failures.clear());
        assertThat(sockets).allMatch(Flow.Socket::isRelayed);

        relay.kill();
        rig.world.runFor(7 * SECOND);
        startRelay();
        rig.world.runFor(10 * SECOND);

        assertThat(sockets).allMatch(Flow.Socket::isRelayed);
        assertThat(flows.stream().mapToInt(flow -> flow.failures.size()).sum()).isZero();
    }

    private Program startRelay() {
        Program relay = rig.outside.start("relay");
        Key relayKey = rig.key(Grant.Role.FORWARD, 0);
        relay.run(
                new Forwarder(relay.host(), relay.host().networks().get(), () -> rig.cluster, relayKey, relayAddress));
        return relay;
    }
}
