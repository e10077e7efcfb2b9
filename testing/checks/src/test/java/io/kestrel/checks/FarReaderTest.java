package io.kestrel.checks;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Subscriber;
import io.kestrel.client.Via;
import io.kestrel.log.From;
import io.kestrel.sim.world.Machine;
import io.kestrel.sim.world.Program;
import io.kestrel.sim.world.World;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A distant subscriber trails a stream that goes on, over a link with room to spare, whoever else reads from its node. */
class FarReaderTest {
    private final Rig rig = new Rig(Long.MAX_VALUE, 256, 4 << 20);
    private final Sender sender = new Sender(rig, rig.outside, 1).awaitOpen();
    private final Machine near = rig.fabric.addMachine();
    private final Machine far = rig.fabric.addMachine();

    private int delivered;

    @Test
    void distantReaderKeepsUpInACrowdWhoseWindowsAreTooSmallForItsDistance() {
        for (int i = 0; i < 130; i++) {
            subscribe(near, From.LIVE, _ -> {});
        }
        rig.moveAway(far, 100 * World.MS);
        subscribe(far, From.START, _ -> delivered++);
        rig.world.runFor(World.SECOND);

        publishFor(4000, 1);

        assertIsWithinHalfASecond(1);
    }

    @Test
    void distantReaderCatchesUpThoughNearerOnesComeAndGo() {
        rig.moveAway(far, 40 * World.MS);
        publishFor(2000, 4);
        subscribe(far, From.START, _ -> delivered++);

        for (int i = 0; i < 8; i++) {
            Program visitor = subscribe(near, From.START, _ -> {});
            publishFor(20, 4);
            visitor.kill();
            publishFor(1500, 4);
        }

        assertIsWithinHalfASecond(4);
    }

    private void publishFor(int millis, int perMs) {
        for (int i = 0; i < millis; i++) {
            for (int k = 0; k < perMs; k++) {
                sender.offer();
            }
            rig.world.runFor(World.MS);
        }
    }

    private void assertIsWithinHalfASecond(int perMs) {
        assertThat(sender.positions).hasSizeGreaterThan(3000 * perMs);
        assertThat(sender.positions.size() - delivered).as("messages behind").isLessThan(500 * perMs);
    }

    private Program subscribe(Machine host, From from, Subscriber.Handler handler) {
        Program program = host.start("subscriber");
        List<Long> feeds = List.of(rig.cluster.feedAddress(rig.follower()));
        rig.subscribe(program, from, new Subscriber.Options(Via.UDP, feeds), handler);
        return program;
    }
}
