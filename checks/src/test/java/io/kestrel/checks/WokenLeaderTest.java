package io.kestrel.checks;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Subscriber;
import io.kestrel.log.From;
import io.kestrel.sim.world.Program;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Every clock is right. All times are virtual. */
class WokenLeaderTest {
    private final Rig rig = new Rig();

    @Test
    void reportThatWaitedOutALeadersPauseDoesNotSetItsStampsBack() {
        Sender sender = new Sender(rig, rig.outside, 1).awaitOpen();
        int leader = rig.leader();
        rig.programs[rig.follower()].kill();
        Program reader = rig.outside.start("subscriber");
        List<Long> stampsNs = new ArrayList<>();
        rig.subscribe(reader, From.START, Subscriber.Options.DEFAULTS, message -> stampsNs.add(message.timeNs()));
        boolean[] isPaused = {false};
        rig.tap(datagram -> {
            if (!isPaused[0] && datagram.to() == rig.cluster.peerAddress(leader)) {
                isPaused[0] = true;
                rig.programs[leader].pause();
                rig.world.after(4 * SECOND, rig.programs[leader]::resume);
            }
        });
        rig.world.runFor(3500 * MS);

        long sentNs = reader.host().wallClock().nanoTime();
        sender.publish(1);
        rig.await("the message is delivered", () -> !stampsNs.isEmpty());

        assertThat(rig.leader()).isEqualTo(leader);
        assertThat(stampsNs.getFirst()).isGreaterThanOrEqualTo(sentNs);
    }
}
