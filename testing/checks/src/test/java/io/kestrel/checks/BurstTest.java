package io.kestrel.checks;

import static io.kestrel.sim.seeds.Seeds.speed;
import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.US;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.log.Bottleneck;
import io.kestrel.log.Counter;
import io.kestrel.sim.seeds.OnManySeeds;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Key;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;

/** Gateways of very unequal rates use two thirds of what the leader's link can replicate. All times are virtual. */
@Order(0)
class BurstTest {
    private static final int PAYLOAD_BYTES = 1_000;
    private static final int GATEWAYS = 40;
    private static final long GAP_NS = 500 * US;
    private static final long BUSIEST_GAP_NS = 50 * US;
    private static final long LINK_BYTES_PER_SECOND = 330_000_000;
    private static final long STALL_NS = 40 * MS;

    private final Rig rig = new Rig(Rig.realisticSettings(Map.of(), 500 * MS));

    @Test
    @OnManySeeds
    void backlogOfAStallIsServedOldestFirstAndIsNotTakenForOverload() {
        rig.hosts.forEach(host -> rig.fabric.throttle(host, LINK_BYTES_PER_SECOND, 8 << 20));
        Key key = rig.key(Grant.Role.PUBLISH, 0, GATEWAYS);
        List<Flow> flows = IntStream.rangeClosed(0, GATEWAYS)
                .mapToObj(id -> new Flow.Socket(rig, key).steady(id, PAYLOAD_BYTES, id == 0 ? BUSIEST_GAP_NS : GAP_NS))
                .toList();
        rig.world.runFor(300 * MS);

        flows.forEach(Flow::startMeasuring);
        rig.programs[rig.leader()].tasks().stream()
                .filter(task -> task.name().equals("core"))
                .forEach(task -> task.hold(STALL_NS));
        for (int ms = 0; ms < 300; ms++) {
            rig.world.runFor(MS);
            long limit = rig.nodes[rig.leader()].counters().get(Counter.BOTTLENECK);
            speed(() -> assertThat(limit).isNotIn((long) Bottleneck.LINK.ordinal(), (long) Bottleneck.DISK.ordinal()));
        }

        speed(() -> assertThat(flows)
                .allSatisfy(flow -> assertThat(flow.longestWaitNs()).isLessThan(STALL_NS * 3 / 2)));
    }

    @Test
    void runawayThatPulsesDelaysALightGatewayLittleMoreThanASteadyRunawayDoes() {
        assertPulsesAreHeldBack(120 * MS, 80 * MS);
    }

    @Test
    void runawayWithShortPulsesDelaysALightGatewayLittleMoreThanASteadyRunawayDoes() {
        assertPulsesAreHeldBack(20 * MS, 30 * MS);
    }

    @Test
    void runawayThatRestsHalfTheTimeDelaysALightGatewayLittleMoreThanASteadyRunawayDoes() {
        assertPulsesAreHeldBack(50 * MS, 50 * MS);
    }

    /** Every 100 ms, all gateways send for 20 ms at twice what the link can replicate. On average they use 40% of it. */
    @Test
    void burstsThatAllGatewaysShareAndThatDrainInTimeCostNobodyCredit() {
        rig.hosts.forEach(host -> rig.fabric.throttle(host, 40_000_000, 1 << 20));
        List<Sender> senders = IntStream.rangeClosed(1, GATEWAYS)
                .mapToObj(client -> new Sender(rig, rig.outside, client).awaitOpen())
                .toList();
        rig.world.runFor(300 * MS);

        for (int burst = 0; burst < 100; burst++) {
            for (int ms = 0; ms < 20; ms++) {
                for (Sender sender : senders) {
                    assertThat(sender.offer()).as("an offer in burst %d", burst).isTrue();
                    sender.connection.poll();
                }
                rig.world.runFor(MS);
            }
            rig.world.runFor(80 * MS);
        }
    }

    private void assertPulsesAreHeldBack(long onNs, long offNs) {
        rig.hosts.forEach(host -> rig.fabric.throttle(host, 40_000_000, 1 << 20));
        Flow light = new Flow.Socket(rig, rig.key(Grant.Role.PUBLISH, 1, 1)).steady(1, 200, 5 * MS);
        Flow runaway = new Flow.Socket(rig, rig.key(Grant.Role.PUBLISH, 2, 2)).runaway(2, PAYLOAD_BYTES);
        pulse(runaway, onNs, offNs, 2000 * MS);
        light.startMeasuring();
        pulse(runaway, onNs, offNs, 1000 * MS);
        long besidePulsesNs = light.p99Ns();

        runaway.resume();
        rig.world.runFor(2000 * MS);
        light.startMeasuring();
        rig.world.runFor(1000 * MS);

        assertThat(besidePulsesNs).isLessThan(light.p99Ns() * 3 / 2);
    }

    private void pulse(Flow runaway, long onNs, long offNs, long durationNs) {
        for (long atNs = 0; atNs < durationNs; atNs += onNs + offNs) {
            runaway.resume();
            rig.world.runFor(onNs);
            runaway.stop();
            rig.world.runFor(offNs);
        }
    }
}
