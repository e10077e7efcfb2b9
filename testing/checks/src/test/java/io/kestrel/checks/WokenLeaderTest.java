package io.kestrel.checks;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Subscriber;
import io.kestrel.log.Counter;
import io.kestrel.log.From;
import io.kestrel.sim.world.Program;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Every clock is right. All times are virtual. */
class WokenLeaderTest {
    private final Rig rig = new Rig();

    private boolean pausesAtNextReport;
    private long skewMs;

    @Test
    void reportThatWaitedOutALeadersPauseDoesNotSetItsStampsBack() {
        // The next leader never hears the third clock, which would otherwise outvote the late report.
        rig.programs[rig.leader()].kill();
        rig.await("another leads", () -> rig.leader() >= 0);
        Sender sender = new Sender(rig, rig.outside, 1).awaitOpen();
        int leader = rig.leader();
        Program reader = rig.outside.start("subscriber");
        List<Long> stampsNs = new ArrayList<>();
        rig.subscribe(reader, From.START, Subscriber.Options.DEFAULTS, message -> stampsNs.add(message.timeNs()));
        rig.tap(datagram -> {
            if (pausesAtNextReport && datagram.to() == rig.cluster.peerAddress(leader)) {
                pausesAtNextReport = false;
                rig.programs[leader].pause();
            }
            skewMs = Math.max(skewMs, rig.nodes[leader].counters().get(Counter.CLOCK_SKEW_MILLISECONDS));
        });
        List<Long> sentNs = new ArrayList<>();

        for (int round = 0; round < 10; round++) {
            pausesAtNextReport = true;
            rig.world.runFor(3500 * MS);
            sentNs.add(reader.host().wallClock().nanoTime());
            assertThat(sender.offer()).isTrue();
            rig.world.runFor(500 * MS);
            rig.programs[leader].resume();
            rig.await("the message is delivered", () -> stampsNs.size() == sentNs.size());
            rig.world.runFor(SECOND);
        }

        assertThat(rig.leader()).isEqualTo(leader);
        for (int i = 0; i < sentNs.size(); i++) {
            assertThat(stampsNs.get(i)).isGreaterThanOrEqualTo(sentNs.get(i));
        }
        assertThat(skewMs).as("the skew that it reported").isLessThan(1000);
    }
}
