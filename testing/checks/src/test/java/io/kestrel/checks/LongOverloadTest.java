package io.kestrel.checks;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.transport.Grant;
import io.kestrel.transport.Key;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Many gateways want more than the cluster takes, for a long time. All times are virtual. */
@Tag("slow")
class LongOverloadTest {
    private final Rig rig = new Rig(Rig.realisticSettings(Map.of()));
    private final List<Flow> flows = new ArrayList<>();

    @Test
    void gatewaysThatJoinOneAfterAnotherTimeNobodyOut() {
        joinOneByOne();

        assertThat(failures()).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 5})
    void changeOfLeaderTimesNobodyOut(int syncMs) {
        joinOneByOne();
        rig.drives.forEach(drive -> drive.slowBy(syncMs * MS));
        rig.world.runFor(SECOND);
        flows.forEach(flow -> flow.failures.clear());
        int former = rig.leader();

        rig.programs[former].pause();
        rig.world.runFor(300 * MS);
        rig.programs[former].resume();
        flows.forEach(Flow::startMeasuring);
        rig.world.runFor(8 * SECOND);

        assertThat(rig.leader()).isNotEqualTo(former);
        assertThat(failures()).isZero();
        assertThat(flows).allMatch(flow -> flow.bytes() > 0);
    }

    @Test
    void gatewaysThatJoinTimeNobodyOutThoughCommitsAreSlow() {
        rig.drives.forEach(drive -> drive.slowBy(15 * MS));

        joinOneByOne();

        assertThat(failures()).isZero();
    }

    private void joinOneByOne() {
        Key key = rig.key(Grant.Role.PUBLISH, 0, 99);
        rig.hosts.forEach(host -> rig.fabric.throttle(host, 8 << 20, 256 << 10));
        for (int client = 0; client < 100; client++) {
            rig.world.runFor(100 * MS);
            flows.add(new Flow.Socket(rig, key).runaway(client, 1_000));
        }
        rig.world.runFor(6 * SECOND);
    }

    private int failures() {
        return flows.stream().mapToInt(flow -> flow.failures.size()).sum();
    }
}
