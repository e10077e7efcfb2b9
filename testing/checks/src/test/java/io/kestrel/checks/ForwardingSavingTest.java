package io.kestrel.checks;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.US;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.kestrel.client.Cluster;
import io.kestrel.log.Counter;
import io.kestrel.log.Counters;
import io.kestrel.server.forwarding.Forwarder;
import io.kestrel.sim.seeds.OnManySeeds;
import io.kestrel.sim.world.Program;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Key;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** How many datagrams a forwarding relay spares the leader while light gateways publish steadily. All times are virtual. */
class ForwardingSavingTest {
    private static final int GATEWAYS = 100;
    private static final int PAYLOAD_BYTES = 120;
    private static final long GAP_NS = 500 * US;
    private static final long MEASURED_NS = 400 * MS;
    private static final long BUSY_LANE_WORK_NS = 16 * US;

    @Test
    @OnManySeeds
    void relaySparesLanesThatHaveTimeFourDatagramsInFive() {
        assertThat(messagesPerDatagram(true, 0)).isGreaterThan(5 * messagesPerDatagram(false, 0));
    }

    /** Messages gather in the relay while a busy lane holds it back. Nine fit in a datagram. */
    @Test
    @OnManySeeds
    void busyLanesGetFullDatagramsFromARelayAndGatheredOnesFromGateways() {
        assertThat(messagesPerDatagram(true, BUSY_LANE_WORK_NS)).isGreaterThan(8);
        assertThat(messagesPerDatagram(false, BUSY_LANE_WORK_NS)).isGreaterThan(1.8);
    }

    /** Counts every datagram that the leader's lanes receive, also those that carry no message. */
    private static double messagesPerDatagram(boolean isRelayed, long laneWorkNs) {
        Rig rig = new Rig(Rig.realisticSettings(Map.of()));
        Cluster cluster = isRelayed ? startRelay(rig) : rig.cluster;
        List<Flow.Socket> sockets = IntStream.range(0, GATEWAYS)
                .mapToObj(i -> new Flow.Socket(rig, cluster, rig.key(Grant.Role.PUBLISH, i + 1)))
                .toList();
        rig.world.runFor(400 * MS);
        rig.programs[rig.leader()].tasks().stream()
                .filter(task -> task.name().startsWith("lane"))
                .forEach(lane -> lane.chargeForWork(laneWorkNs));
        Counters leader = rig.nodes[rig.leader()].counters();
        long datagramsBefore = leader.get(Counter.DATAGRAMS_IN);

        List<Flow> flows = IntStream.range(0, GATEWAYS)
                .mapToObj(i -> sockets.get(i).steady(i + 1, PAYLOAD_BYTES, GAP_NS))
                .toList();
        rig.world.runFor(MEASURED_NS);
        flows.forEach(Flow::stop);
        rig.world.runFor(50 * MS);

        long messages = flows.stream().mapToLong(Flow::bytes).sum() / PAYLOAD_BYTES;
        assertThat(sockets).allMatch(socket -> socket.isRelayed() == isRelayed);
        assertThat(messages).isCloseTo(GATEWAYS * MEASURED_NS / GAP_NS, withinPercentage(2));
        return (double) messages / (leader.get(Counter.DATAGRAMS_IN) - datagramsBefore);
    }

    private static Cluster startRelay(Rig rig) {
        long address = rig.outside.address(8000);
        Key key = rig.key(Grant.Role.FORWARD, 0);
        Program relay = rig.outside.start("relay");
        relay.run(new Forwarder(relay.host(), relay.host().networks().get(), () -> rig.cluster, key, address));
        return rig.cluster.publishingThrough(address);
    }
}
