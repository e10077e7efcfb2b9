package io.kestrel.checks;

import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.checks.Disaster.Site;
import io.kestrel.log.From;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Devices that leave garbage in every sector that they were writing when the power failed. */
class TornSectorTest extends LossScenario {
    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("torn.seeds", 10));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void nothingAcknowledgedIsLostWhenAllLosePowerWhileTheyWrite(long seed) {
        begin(seed, false);
        for (int round = 0; round < 10; round++) {
            writer.publish(1 + cluster.world.random().nextInt(20));
            // Slow writes make it likely that all are in the middle of one.
            long delayNs = round % 2 * SECOND / 1000;
            cluster.sites.forEach(site -> site.drive.delayWritesBy(delayNs));
            for (int left = cluster.world.random().nextInt(10, 100); left > 0; left--) {
                writer.send(1, cluster.world.random().nextInt(200));
                cluster.world.runFor(cluster.world.random().nextLong(SECOND / 5000));
            }

            cluster.sites.forEach(site -> site.host.losePower());
            cluster.sites.forEach(site -> site.drive.folder().losePowerAndGarbleSectors());
            cluster.sites.forEach(Site::start);
            cluster.awaitHealthy();
        }

        writer.publish(1);
        assertThat(writer.failures).isEmpty();
        assertThat(cluster.reader(From.START).awaitOrError(writer.acknowledged.lastKey()).delivered)
                .containsAllEntriesOf(writer.acknowledged);
    }
}
