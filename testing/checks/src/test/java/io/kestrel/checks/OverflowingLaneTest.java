package io.kestrel.checks;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Event;
import io.kestrel.sim.world.Datagram;
import io.kestrel.sim.world.Machine;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Key;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The leader's lanes wait for a core after each cycle, so their sockets fill up. All times are virtual. */
class OverflowingLaneTest {
    private static final int BUSY_GATEWAYS = 60;
    private static final int IDLE_GATEWAYS = 60;
    private static final int DEAD_CLIENT = 999;

    private final Rig rig = new Rig(Rig.realisticSettings(Map.of(), 100 * MS));
    private final List<Event> events = StreamEventsTest.listen(rig);

    @Test
    void onlyTheDeadGatewayIsReportedAsSilent() {
        Sender dead = overflowBesideIdleGateways();

        dead.program.kill();
        rig.world.runFor(100 * SECOND);

        assertThat(silentIn(events)).containsExactly(DEAD_CLIENT);
    }

    /** So it is for every gateway of release 0.3.0. */
    @Test
    @Tag("slow")
    void onlyTheDeadGatewayIsReportedIfAllReportsMustPassTheLanes() {
        blockPresencePorts(rig, rig.outside);
        Sender dead = overflowBesideIdleGateways();

        dead.program.kill();
        rig.world.runFor(100 * SECOND);

        assertThat(silentIn(events)).containsExactly(DEAD_CLIENT);
    }

    @Test
    void deadGatewayIsReportedAsSoonAsWithoutAnOverflow() {
        Sender dead = overflowBesideIdleGateways();
        rig.world.runFor(6 * SECOND);

        dead.program.kill();
        rig.world.runFor(3400 * MS);

        assertThat(silentIn(events)).containsExactly(DEAD_CLIENT);
    }

    @Test
    void gatewayThatDiedBeforeAnElectionIsReportedAsSoonAsWithoutAnOverflow() {
        Sender dead = overflowBesideIdleGateways();
        rig.world.runFor(SECOND);
        for (int node = 0; node < Rig.NODES; node++) {
            starveLanes(rig, node, 20 * MS);
        }

        dead.program.kill();
        rig.programs[rig.leader()].kill();
        rig.world.runFor(5 * SECOND);

        assertThat(silentIn(events)).containsExactly(DEAD_CLIENT);
    }

    @Test
    void twinThatDependsOnTheLanesIsNotJudgedByOneThatReachesThePresencePort() {
        Machine behindFirewall = rig.fabric.addMachine();
        blockPresencePorts(rig, behindFirewall);
        Key key = rig.key(Grant.Role.PUBLISH, 1, 2);
        new Sender(rig, behindFirewall, key, 1, true).awaitOpen();
        List<Sender> doomed = List.of(
                new Sender(rig, rig.outside, key, 1, true).awaitOpen(),
                new Sender(rig, rig.outside, key, 2, true).awaitOpen());
        rig.world.runFor(15 * SECOND);

        rig.holdAtLeader("lane", 6 * SECOND);
        doomed.forEach(twin -> twin.program.kill());
        rig.world.runFor(3400 * MS);
        assertThat(silentIn(events)).containsExactly(2);

        rig.world.runFor(10 * SECOND);
        assertThat(silentIn(events)).containsExactly(2);
    }

    @Test
    void timeDoesNotCountWhileReportsWaitUnreadBehindABacklog() {
        Rig hasty = new Rig(
                rig.cluster.settings().toBuilder().gatewayTimeoutNs(SECOND).build());
        List<Event> heard = StreamEventsTest.listen(hasty);
        blockPresencePorts(hasty, hasty.outside);
        new Sender(hasty, hasty.outside, 1).awaitOpen();
        Sender dead = new Sender(hasty, hasty.outside, DEAD_CLIENT).awaitOpen();
        hasty.world.runFor(10 * SECOND);
        starveLanes(hasty, hasty.leader(), 190 * MS);

        // The lanes take over two seconds to read these, and their sockets have room for all.
        for (int i = 0; i < 400; i++) {
            long lane = hasty.cluster.laneAddress(hasty.leader(), i % 2);
            hasty.fabric.deliver(new Datagram(hasty.outside.address(1), lane, new byte[100]), MS);
        }
        dead.program.kill();
        hasty.world.runFor(10 * SECOND);

        assertThat(silentIn(heard)).containsExactly(DEAD_CLIENT);
    }

    /** Returns a further idle gateway. */
    private Sender overflowBesideIdleGateways() {
        Sender further = new Sender(rig, rig.outside, DEAD_CLIENT).awaitOpen();
        Key key = rig.key(Grant.Role.PUBLISH, 0, BUSY_GATEWAYS + IDLE_GATEWAYS);
        for (int client = 0; client < IDLE_GATEWAYS; client++) {
            new Flow.Socket(rig, key).publisher(BUSY_GATEWAYS + client);
            rig.world.runFor(7 * MS);
        }
        starveLanes(rig, rig.leader(), 20 * MS);
        for (int client = 0; client < BUSY_GATEWAYS; client++) {
            new Flow.Socket(rig, key).steady(client, 1000, 2 * MS);
        }
        return further;
    }

    private static void starveLanes(Rig rig, int node, long waitNs) {
        rig.programs[node].tasks().stream()
                .filter(task -> task.name().startsWith("lane"))
                .forEach(lane -> lane.afterEachCycle(() -> lane.hold(waitNs)));
    }

    private static void blockPresencePorts(Rig rig, Machine from) {
        for (int node = 0; node < Rig.NODES; node++) {
            rig.fabric.setBlocked(from, rig.cluster.presenceAddress(node), true);
        }
    }

    private static List<Integer> silentIn(List<Event> events) {
        return events.stream()
                .filter(event -> event.kind() == Event.Kind.SILENT)
                .map(Event::client)
                .toList();
    }
}
