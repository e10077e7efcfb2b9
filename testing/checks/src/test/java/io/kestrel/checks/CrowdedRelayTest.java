package io.kestrel.checks;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;
import static io.kestrel.sim.world.World.US;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Cluster;
import io.kestrel.log.Counter;
import io.kestrel.server.forwarding.Forwarder;
import io.kestrel.sim.seeds.OnManySeeds;
import io.kestrel.sim.seeds.Seeds;
import io.kestrel.sim.world.Program;
import io.kestrel.sim.world.Task;
import io.kestrel.transport.Grant;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Publishing through a relay while it, or the leader's lanes, keep waiting for a core. No single wait is long enough to stop the relay's heartbeat. */
class CrowdedRelayTest {
    private static final int PAYLOAD_BYTES = 4000;
    private static final long TIME_SLICE_NS = 200 * US;

    private final Rig rig =
            new Rig(Rig.realisticSettings(Map.of()).toBuilder().lanes(1).build());
    private final long relayAddress = rig.outside.address(8000);
    private final Cluster cluster = rig.cluster.publishingThrough(relayAddress);
    private final Program relay = rig.outside.start("relay");

    CrowdedRelayTest() {
        relay.run(new Forwarder(
                relay.host(),
                relay.host().networks().get(),
                () -> rig.cluster,
                rig.key(Grant.Role.FORWARD, 0),
                relayAddress));
    }

    @Test
    void gatewaysGoDirectBeforeTheirMessagesTimeOutInFrontOfAStarvedRelay() {
        List<Flow.Socket> sockets = relayedSockets(120);
        relay.tasks().forEach(task -> crowd(task, 55 * MS));
        List<Flow> flows = flows(sockets, 0);
        rig.world.runFor(300 * MS);
        flows.forEach(Flow::stop);
        rig.world.runFor(5 * SECOND);

        assertThat(flows.stream().mapToInt(flow -> flow.failures.size()).sum()).isZero();
        assertThat(flows).allMatch(flow -> flow.bytes() > 250_000);
        assertThat(sockets).as("back on the relay").allMatch(Flow.Socket::isRelayed);
    }

    @Test
    @OnManySeeds
    void gatewaysCatchUpThroughACrowdedRelay() {
        assertCatchUp(20, relay.tasks());
    }

    @Test
    @OnManySeeds
    void gatewaysCatchUpThroughARelayThoughTheLaneIsCrowded() {
        assertCatchUp(20, leadersLanes());
    }

    /** The gateways send 16 MB a second in all, and start a quarter of a second behind. */
    private void assertCatchUp(int gateways, List<Task> crowded) {
        List<Flow> flows = flows(relayedSockets(gateways), 250 * US * gateways);
        long opened = sessionsOpened();
        flows.forEach(Flow::stop);
        rig.world.runFor(250 * MS);
        crowded.forEach(task -> crowd(task, 10 * MS));
        flows.forEach(Flow::resume);
        rig.world.runFor(SECOND);
        flows.forEach(Flow::startMeasuring);
        rig.world.runFor(300 * MS);

        assertThat(flows).allMatch(flow -> flow.failures.isEmpty());
        assertThat(sessionsOpened()).as("nobody has left the relay").isEqualTo(opened);
        Seeds.speed(() -> assertThat(flows.getFirst().p99Ns()).isLessThan(40 * MS));
    }

    private List<Task> leadersLanes() {
        return rig.programs[rig.leader()].tasks().stream()
                .filter(task -> task.name().startsWith("lane"))
                .toList();
    }

    private long sessionsOpened() {
        return rig.nodes[rig.leader()].counters().get(Counter.SESSIONS_OPENED);
    }

    /** With a gap of 0, each gateway sends as fast as it may. */
    private static List<Flow> flows(List<Flow.Socket> sockets, long gapNs) {
        return IntStream.range(0, sockets.size())
                .mapToObj(i -> sockets.get(i).steady(i + 1, PAYLOAD_BYTES, gapNs))
                .toList();
    }

    /** From now on the thread waits that long after each time slice. */
    private void crowd(Task task, long waitNs) {
        task.hold(waitNs);
        rig.world.after(waitNs + TIME_SLICE_NS, () -> crowd(task, waitNs));
    }

    private List<Flow.Socket> relayedSockets(int count) {
        List<Flow.Socket> sockets = IntStream.rangeClosed(1, count)
                .mapToObj(client -> new Flow.Socket(rig, cluster, rig.key(Grant.Role.PUBLISH, client)))
                .toList();
        rig.world.runFor(400 * MS);
        assertThat(sockets).allMatch(Flow.Socket::isRelayed);
        return sockets;
    }
}
