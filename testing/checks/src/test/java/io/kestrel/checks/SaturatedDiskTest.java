package io.kestrel.checks;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.transport.Grant;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Three nodes share one disk, which has little more room than their logs take. All times are virtual. */
class SaturatedDiskTest {
    private final Rig rig = new Rig(Rig.realisticSettings(Map.of()));

    @KnownIssue("slow-3")
    @Test
    void nodeThatReturnsKeepsNoPublisherWaitingForASecond() {
        rig.drives.getFirst().limitTo(4_000_000);
        rig.drives.forEach(drive -> drive.shareDeviceOf(rig.drives.getFirst()));
        Flow steady = new Flow.Socket(rig, rig.key(Grant.Role.PUBLISH, 1)).steady(1, 1000, MS);
        int away = rig.follower();
        rig.programs[away].kill();
        rig.world.runFor(30 * SECOND);

        rig.start(away);
        steady.startMeasuring();
        rig.world.runFor(20 * SECOND);

        assertThat(steady.p99Ns()).isLessThan(SECOND);
    }
}
