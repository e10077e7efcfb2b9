package io.kestrel.checks;

import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** The leader's links to both followers carry its heartbeats, and little else. All times are virtual. */
class ThinLeaderLinkTest {
    private static final long BYTES_PER_SECOND = 100_000;
    private static final long QUEUE_BYTES = 2000;

    @Test
    @KnownIssue("hang-55")
    void leaderWhoseLinksToItsFollowersTrickleIsReplaced() {
        Rig rig = new Rig();
        Sender sender = new Sender(rig, rig.outside, 1).awaitOpen().publish(1);
        int leader = rig.leader();
        for (int other = 1; other < Rig.NODES; other++) {
            rig.fabric.throttle(
                    rig.hosts.get(leader), rig.hosts.get((leader + other) % Rig.NODES), BYTES_PER_SECOND, QUEUE_BYTES);
        }

        int offers = 2000;
        for (int i = 0; i < offers; i++) {
            sender.offer();
            rig.world.runFor(20 * SECOND / offers / 2);
        }

        assertThat(sender.positions).hasSizeGreaterThan(offers / 2);
    }
}
