package io.kestrel.checks;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.sim.world.World;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DeadSessionsTest {
    private static final int MAX_SESSIONS = 16;

    /** A session that nobody needs the place of lasts for ten seconds. */
    @Test
    void gatewayIsNotLockedOutByTheSessionsOfThoseThatCrashed() {
        Rig rig = new Rig(Long.MAX_VALUE, MAX_SESSIONS);
        IntStream.range(0, MAX_SESSIONS).forEach(client -> new Sender(rig, rig.outside, client).awaitOpen());
        rig.outside.losePower();
        long crashedNs = rig.world.nowNs();

        new Sender(rig, rig.outside, 0).awaitOpen();

        assertThat(rig.world.nowNs() - crashedNs).isLessThan(4 * World.SECOND);
    }
}
