package io.kestrel.checks;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Settings;
import io.kestrel.server.Node;
import io.kestrel.sim.world.Machine;
import io.kestrel.transport.Grant;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A fresh copy of the log begins at the oldest segment, which is the next to expire. There is no cold tier. */
@Tag("slow")
class CopyAgainstExpiryTest {
    private static final int SEGMENT_BYTES = 1 << 20;

    private static final Settings PLAIN = Rig.realisticSettings(Map.of()).toBuilder()
            .segmentBytes(SEGMENT_BYTES)
            .build();
    private static final Settings BY_AGE =
            PLAIN.toBuilder().retentionNs(6 * SECOND).build();

    @Test
    void standbyThatIsSlowerThanTheStreamDelaysExpiryByTenSecondsAtMost() {
        Rig rig = new Rig(BY_AGE);
        new Flow.Socket(rig, rig.key(Grant.Role.PUBLISH, 1)).steady(1, 8000, 8 * MS);
        Machine slow = rig.fabric.addMachine();
        rig.hosts.forEach(host -> rig.fabric.throttle(host, slow, 50_000, 10_000));
        rig.addStandby(slow, slow.start("standby"));

        rig.world.runFor(19 * SECOND);

        assertThat(rig.nodes[rig.leader()].state().oldest()).isGreaterThan(8L * SEGMENT_BYTES);
    }

    @Test
    void distantStandbyCatchesUpThoughASegmentExpiresSoonerThanACopyGetsUpToSpeed() {
        requireDistantStandbyToCatchUp(new Rig(BY_AGE));
    }

    @Test
    @KnownIssue("hang-274")
    void distantStandbyCatchesUpThoughSegmentsExpireBySize() {
        requireDistantStandbyToCatchUp(new Rig(PLAIN.toBuilder()
                .diskBudgetBytes(48L * SEGMENT_BYTES)
                .expireBySize(true)
                .build()));
    }

    private static void requireDistantStandbyToCatchUp(Rig rig) {
        Flow flow = new Flow.Socket(rig, rig.key(Grant.Role.PUBLISH, 1)).steady(1, 8000, MS);
        rig.await("segments expire", () -> rig.nodes[rig.leader()].state().oldest() > 16L * SEGMENT_BYTES);
        Machine far = rig.fabric.addMachine();
        rig.hosts.forEach(host -> rig.fabric.lengthen(host, far, 80 * MS));

        Node standby = rig.addStandby(far, far.start("standby"));

        rig.await(
                "it is level",
                () -> rig.nodes[rig.leader()].state().commit() - standby.state().durable() < 2L * SEGMENT_BYTES);
        flow.stop();
        rig.world.runFor(2 * SECOND);
        assertThat(standby.state().oldest())
                .as("it has all that the leader keeps")
                .isLessThanOrEqualTo(rig.nodes[rig.leader()].state().oldest());
    }
}
