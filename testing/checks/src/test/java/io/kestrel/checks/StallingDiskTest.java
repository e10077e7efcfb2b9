package io.kestrel.checks;

import static io.kestrel.sim.world.World.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.transport.Grant;
import io.kestrel.transport.Key;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Gateways have a backlog, and a tenth of each disk's writes stall, whatever their size. All times are virtual. */
@Tag("slow")
class StallingDiskTest {
    private static final int GATEWAYS = 20;
    private static final int BYTES_PER_MS = 20_000;
    private static final int WARM_UP_MS = 2000;
    private static final int MEASURED_MS = 5000;

    private final Rig rig = new Rig(Rig.realisticSettings(Map.of()).toBuilder()
            .diskBudgetBytes(32 << 20)
            .expireBySize(true)
            .build());

    /** With no commit window at all, payload takes half of such a disk's time. */
    @Test
    void backlogDrainsNearlyAsFastAsWithNoCommitWindow() {
        Key key = rig.key(Grant.Role.PUBLISH, 0, GATEWAYS);
        rig.drives.forEach(drive -> drive.limitTo(BYTES_PER_MS * 1000L));
        List<Flow> flows = IntStream.range(0, GATEWAYS)
                .mapToObj(client -> new Flow.Socket(rig, key).runaway(client, 2_000))
                .toList();
        runWithStalls(WARM_UP_MS);

        flows.forEach(Flow::startMeasuring);
        runWithStalls(MEASURED_MS);

        assertThat(flows).allSatisfy(flow -> assertThat(flow.failures).isEmpty());
        assertThat(flows.stream().mapToLong(Flow::bytes).sum() / MEASURED_MS).isGreaterThan(BYTES_PER_MS * 4 / 10);
    }

    private void runWithStalls(int durationMs) {
        RandomGenerator random = rig.world.random();
        for (int ms = 0; ms < durationMs; ms++) {
            rig.drives.forEach(drive -> drive.delayWritesBy(random.nextInt(10) == 0 ? random.nextLong(60 * MS) : 0));
            rig.world.runFor(MS);
        }
    }
}
