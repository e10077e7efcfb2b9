package io.kestrel.checks;

import static io.kestrel.sim.world.World.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.log.Counter;
import io.kestrel.sim.world.Machine;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Many gateways retry old numbers at once. All times are virtual. */
class FarRetryTest {
    private static final int GATEWAYS = 150;

    private final Rig rig = new Rig(Long.MAX_VALUE, 2 * GATEWAYS);
    private final Machine host = rig.fabric.addMachine();
    private final List<Sender> crowd = IntStream.range(0, GATEWAYS)
            .mapToObj(id -> new Sender(rig, host, id).awaitOpen().publish(60))
            .toList();
    private final Sender other =
            new Sender(rig, rig.outside, GATEWAYS).awaitOpen().publish(300);

    @Test
    void whatWasLookedUpForADistantPublisherIsKeptUntilItAsksAgain() {
        rig.moveAway(host, 200 * MS);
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

    @Test
    void retriesOfPublishersThatHaveDiedHoldNobodyUp() {
        rig.holdAtLeader("disk-reader", 50 * MS);
        crowd.forEach(sender -> assertThat(sender.offerAs(1)).isTrue());
        rig.world.runFor(20 * MS);
        crowd.forEach(sender -> sender.program.kill());
        long startedNs = rig.world.nowNs();

        other.publishAs(1);

        assertThat(rig.world.nowNs() - startedNs).isLessThan(500 * MS);
    }
}
