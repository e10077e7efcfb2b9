package io.kestrel.checks;

import static io.kestrel.sim.world.World.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.log.Counter;
import io.kestrel.sim.world.Machine;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Many distant gateways retry old numbers at once. All times are virtual. */
class FarRetryTest {
    private static final int GATEWAYS = 150;

    @Test
    void whatWasLookedUpForOneIsKeptUntilItAsksAgain() {
        Rig rig = new Rig(Long.MAX_VALUE, 2 * GATEWAYS);
        Machine far = rig.fabric.addMachine();
        List<Sender> crowd = IntStream.range(0, GATEWAYS)
                .mapToObj(id -> new Sender(rig, far, id).awaitOpen().publish(60))
                .toList();
        new Sender(rig, rig.outside, GATEWAYS).awaitOpen().publish(300);
        rig.moveAway(far, 200 * MS);
        crowd.forEach(sender -> sender.positions.clear());

        for (Sender sender : crowd) {
            assertThat(sender.offerAs(1)).isTrue();
            rig.world.runFor(MS);
        }
        rig.world.runFor(4500 * MS);

        assertThat(crowd).allMatch(sender -> sender.positions.containsKey(1L));
        assertThat(rig.nodes[rig.leader()].counters().get(Counter.ARCHIVE_LOOKUPS))
                .isLessThan(GATEWAYS * 11L / 10);
    }
}
