package io.kestrel.checks;

import static io.kestrel.sim.world.World.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.sim.world.Machine;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Key;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Five voters stand in zones of two, two and one, 0.5 ms apart each way. Each flow between zones is capped, and the stream takes
 * three fifths of that. All times are virtual.
 */
@Tag("slow")
class LostZoneTest {
    /** A twentieth of 5 Gbit/s, which keeps the test short. {@code verification/audit/lost_zone.py} runs the full size. */
    private static final long FLOW_BYTES_PER_SECOND = 31_250_000;

    private static final long STREAM_BYTES_PER_SECOND = FLOW_BYTES_PER_SECOND * 3 / 5;
    private static final int VOTERS = 5;
    private static final int GATEWAYS = 10;
    private static final int PAYLOAD_BYTES = 2_000;
    private static final long OUTAGE_NS = 400 * MS;

    private final Rig rig = new Rig(
            Rig.realisticSettings(Map.of()).toBuilder()
                    .diskBudgetBytes(3 * FLOW_BYTES_PER_SECOND)
                    .expireBySize(true)
                    .build(),
            VOTERS);

    @Test
    void noPublishFailsWhileTheLeadersZoneIsCutOffAndItsNodesCatchUpAfterwards() {
        rig.handLeadTo(0);
        betweenZones(VOTERS, (from, to) -> {
            rig.fabric.lengthen(from, to, MS);
            rig.fabric.throttle(from, to, FLOW_BYTES_PER_SECOND, 1 << 20);
        });
        rig.hosts.subList(0, 4).forEach(host -> rig.fabric.lengthen(rig.outside, host, MS));
        Key key = rig.key(Grant.Role.PUBLISH, 0, GATEWAYS);
        long gapNs = 1000 * MS * GATEWAYS * PAYLOAD_BYTES / STREAM_BYTES_PER_SECOND;
        List<Flow> flows = IntStream.range(0, GATEWAYS)
                .mapToObj(client -> new Flow.Socket(rig, key).steady(client, PAYLOAD_BYTES, gapNs))
                .toList();
        rig.world.runFor(500 * MS);

        changeFirstZonesLinks(rig.fabric::cut);
        rig.world.runFor(OUTAGE_NS);
        int successor = rig.nodes[VOTERS - 1].state().leader();
        assertThat(successor).isGreaterThan(1);
        assertThat(flows).allSatisfy(flow -> assertThat(flow.longestWaitNs()).isLessThan(150 * MS));

        flows.forEach(Flow::startMeasuring);
        changeFirstZonesLinks(rig.fabric::mend);

        assertThat(rig.world.runUntil(() -> isLevel(0, successor) && isLevel(1, successor), 6 * OUTAGE_NS))
                .as("both are level; the room that their flows have left allows that after 1.5 outages")
                .isTrue();
        assertThat(rig.leader()).isEqualTo(successor);
        assertThat(flows).allSatisfy(flow -> {
            assertThat(flow.failures).isEmpty();
            assertThat(flow.longestWaitNs()).isLessThan(20 * MS);
        });
    }

    private void changeFirstZonesLinks(BiConsumer<Machine, Machine> change) {
        betweenZones(2, change);
        rig.hosts.subList(0, 2).forEach(host -> bothWays(host, rig.outside, change));
    }

    private boolean isLevel(int id, int leader) {
        return rig.nodes[leader].state().commit() - rig.nodes[id].state().commit() < STREAM_BYTES_PER_SECOND / 100;
    }

    /** For each way between a node below that ID and one in a later zone. */
    private void betweenZones(int endId, BiConsumer<Machine, Machine> action) {
        for (int one = 0; one < endId; one++) {
            for (int other = one / 2 * 2 + 2; other < VOTERS; other++) {
                bothWays(rig.hosts.get(one), rig.hosts.get(other), action);
            }
        }
    }

    private static void bothWays(Machine one, Machine other, BiConsumer<Machine, Machine> action) {
        action.accept(one, other);
        action.accept(other, one);
    }
}
