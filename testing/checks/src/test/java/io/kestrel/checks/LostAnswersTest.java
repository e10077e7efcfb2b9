package io.kestrel.checks;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.sim.world.Machine;
import io.kestrel.transport.Grant;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A connection with many gateways misses some answers, and those messages have left the leader's memory when it returns. */
@Tag("slow")
class LostAnswersTest {
    private static final int GATEWAYS = 100;

    private final Rig rig = new Rig(
            Rig.realisticSettings(Map.of()).toBuilder().segmentBytes(1 << 20).build());
    private final Machine far = rig.fabric.addMachine();

    @ParameterizedTest
    @ValueSource(ints = {3, 8})
    void everyGatewayIsServedAgainSoonAfterTheCut(int cutSeconds) {
        Flow.Socket shared = new Flow.Socket(rig, far, rig.cluster, rig.key(Grant.Role.PUBLISH, 0, GATEWAYS - 1));
        List<Flow> flows = IntStream.range(0, GATEWAYS)
                .mapToObj(client -> shared.steady(client, 200, 50 * MS))
                .toList();
        rig.fabric.throttle(far, 2_500_000, 64 << 10);
        rig.world.runFor(SECOND);
        Flow other = new Flow.Socket(rig, rig.key(Grant.Role.PUBLISH, GATEWAYS)).steady(GATEWAYS, 5_000, MS);

        rig.hosts.forEach(host -> rig.fabric.cut(host, far));
        rig.world.runFor(100 * MS);
        rig.hosts.forEach(host -> rig.fabric.cut(far, host));
        rig.programs[rig.leader()].kill();
        rig.world.runFor(cutSeconds * SECOND);
        other.stop();
        rig.hosts.forEach(host -> rig.fabric.mend(host, far));
        rig.hosts.forEach(host -> rig.fabric.mend(far, host));
        rig.world.runFor(4 * SECOND);
        flows.forEach(flow -> flow.failures.clear());
        flows.forEach(Flow::startMeasuring);
        rig.world.runFor(SECOND);

        assertThat(flows).allMatch(flow -> flow.bytes() > 0 && flow.failures.isEmpty());
    }
}
