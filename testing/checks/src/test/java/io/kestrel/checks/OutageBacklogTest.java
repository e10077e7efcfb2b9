package io.kestrel.checks;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.transport.Grant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** What gateways accept in an outage must all be sequenced after it, before anything new. All times are virtual. */
class OutageBacklogTest {
    private static final long GAP_NS = 10 * MS;

    private final Rig rig = new Rig(Rig.realisticSettings(Map.of()));

    @Test
    void gatewayAcceptsNoMoreOnceItsMessagesTimeOutAndGoesOnWhenTheyAreIn() {
        // A busy cluster with slow commits grants megabytes to every connection.
        rig.drives.forEach(drive -> drive.slowBy(20 * MS));
        Flow busy = new Flow.Socket(rig, rig.key(Grant.Role.PUBLISH, 0)).steady(0, 10_000, MS / 2);
        Flow light = new Flow.Socket(rig, rig.key(Grant.Role.PUBLISH, 1)).steady(1, 1000, GAP_NS);
        rig.world.runFor(2 * SECOND);
        int leader = rig.leader();
        List<Integer> followers = List.of((leader + 1) % Rig.NODES, (leader + 2) % Rig.NODES);
        long firstSeq = light.publisher.nextSeq();

        followers.forEach(id -> rig.programs[id].pause());
        busy.stop();
        rig.world.runFor(20 * SECOND);

        assertThat((light.publisher.nextSeq() - firstSeq) * GAP_NS).isBetween(4900 * MS, 5100 * MS);

        followers.forEach(id -> rig.programs[id].resume());
        rig.world.runFor(2 * SECOND);

        assertThat((light.publisher.lastSequenced() - firstSeq) * GAP_NS).isGreaterThan(21_800 * MS);
    }
}
