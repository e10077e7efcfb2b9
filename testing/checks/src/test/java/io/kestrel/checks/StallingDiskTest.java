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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Gateways have a backlog, and some of each disk's writes stall, whatever their size. All times are virtual. */
@Tag("slow")
class StallingDiskTest {
    private static final int BYTES_PER_MS = 20_000;
    private static final int WARM_UP_MS = 2000;
    private static final int MEASURED_MS = 5000;

    private final Rig rig = new Rig(Rig.realisticSettings(Map.of()).toBuilder()
            .diskBudgetBytes(32 << 20)
            .expireBySize(true)
            .build());

    /** With no commit window at all, payload takes about half of such a disk's time. */
    @ParameterizedTest
    @CsvSource({"10, 1", "10, 20", "30, 20"})
    void backlogDrainsAtNearlyTheDisksRate(int stallingPercent, int gateways) {
        Key key = rig.key(Grant.Role.PUBLISH, 0, gateways);
        rig.drives.forEach(drive -> drive.limitTo(BYTES_PER_MS * 1000L));
        List<Flow> flows = IntStream.range(0, gateways)
                .mapToObj(client -> new Flow.Socket(rig, key).runaway(client, 2_000))
                .toList();
        runWithStalls(WARM_UP_MS, stallingPercent);

        flows.forEach(Flow::startMeasuring);
        runWithStalls(MEASURED_MS, stallingPercent);

        assertThat(flows).allSatisfy(flow -> assertThat(flow.failures).isEmpty());
        assertThat(flows.stream().mapToLong(Flow::bytes).sum() / MEASURED_MS).isGreaterThan(BYTES_PER_MS * 45 / 100);
    }

    private void runWithStalls(int durationMs, int stallingPercent) {
        RandomGenerator random = rig.world.random();
        for (int ms = 0; ms < durationMs; ms++) {
            rig.drives.forEach(
                    drive -> drive.delayWritesBy(random.nextInt(100) < stallingPercent ? random.nextLong(60 * MS) : 0));
            rig.world.runFor(MS);
        }
    }
}
