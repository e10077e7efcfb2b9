package io.kestrel.checks;

import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.checks.Disaster.Site;
import io.kestrel.log.Counter;
import io.kestrel.log.From;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Nobody forges anything here, so the keyed hashes must neither condemn nor withhold a segment. */
class SoundSegmentsTest extends LossScenario {
    static IntStream seeds() {
        return IntStream.rangeClosed(1, Integer.getInteger("sound.seeds", 6));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyNodeServesTheWholeStreamAfterPowerLossesNewKeysAndFullDisksUnderLoad(int seed) {
        SplittableRandom random = new SplittableRandom(seed);
        begin(seed, false);
        var acknowledged = new TreeMap<>(writer.acknowledged);

        for (int client = 2; client < 8; client++) {
            writer.send(random.nextInt(1, 300), 300);
            cluster.world.runFor(random.nextLong(SECOND / 25));
            cluster.sites.forEach(site -> site.host.losePower());
            writer.program.kill();
            acknowledged.putAll(writer.acknowledged);
            Site any = site(random.nextInt(3));
            switch (random.nextInt(5)) {
                case 0 -> cluster.replaceNodeKey();
                case 1 -> cluster.sites.forEach(site -> new FolderForger(site).removeHashes());
                case 2 -> {
                    new FolderForger(any).removeHashes();
                    any.drive.fill(0);
                }
                case 3 -> any.wipe();
                default -> {}
            }
            cluster.sites.forEach(Site::start);
            cluster.world.runFor(random.nextLong(2 * SECOND));
            any.drive.fill(1L << 40);
            cluster.awaitHealthy();

            for (Site site : cluster.sites) {
                List<Long> feed = List.of(cluster.cluster.feedAddress(site.id));
                Disaster.Reader reader = cluster.new Reader(cluster.outside, From.START, feed);
                reader.awaitOrError(acknowledged.lastKey());
                assertThat(reader.error).isNull();
                assertThat(reader.delivered).containsAllEntriesOf(acknowledged);
                assertThat(site.counter(Counter.FORGED_SEGMENTS)).isZero();
                reader.program.kill();
            }
            writer = cluster.writer(client).publish(1);
        }
    }
}
