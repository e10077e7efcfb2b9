package io.kestrel.checks;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Event;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Key;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The leader's lanes wait 20 ms for a core after each cycle, so their sockets overflow. All times are virtual. */
class OverflowingLaneTest {
    private static final int BUSY_GATEWAYS = 60;
    private static final int IDLE_GATEWAYS = 60;
    private static final int DEAD_CLIENT = 999;

    private final Rig rig = new Rig(Rig.realisticSettings(Map.of(), 100 * MS));

    @Test
    void onlyTheDeadGatewayIsReportedAsSilent() {
        List<Event> events = StreamEventsTest.listen(rig);
        Sender dead = new Sender(rig, rig.fabric.addMachine(), DEAD_CLIENT).awaitOpen();
        Key key = rig.key(Grant.Role.PUBLISH, 0, BUSY_GATEWAYS + IDLE_GATEWAYS);
        for (int client = 0; client < IDLE_GATEWAYS; client++) {
            new Flow.Socket(rig, key).publisher(BUSY_GATEWAYS + client);
            rig.world.runFor(7 * MS);
        }
        rig.programs[rig.leader()].tasks().stream()
                .filter(task -> task.name().startsWith("lane"))
                .forEach(lane -> lane.afterEachCycle(() -> lane.hold(20 * MS)));
        for (int client = 0; client < BUSY_GATEWAYS; client++) {
            new Flow.Socket(rig, key).steady(client, 1000, 2 * MS);
        }

        dead.program.kill();
        rig.world.runFor(100 * SECOND);

        assertThat(events)
                .filteredOn(event -> event.kind() == Event.Kind.SILENT)
                .map(Event::client)
                .containsExactly(DEAD_CLIENT);
    }
}
