package io.kestrel.checks;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.checks.Disaster.Reader;
import io.kestrel.checks.Disaster.Site;
import io.kestrel.checks.Disaster.Writer;
import io.kestrel.log.From;
import io.kestrel.server.replica.StartMode;
import io.kestrel.sim.world.World;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Links flap under load until the moment of the loss; survivors may be rebooted; the flag is anywhere. */
class AcceptLossPartitionsTest {
    static LongStream seeds() {
        return LongStream.rangeClosed(1, 150);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void lossInTheMiddleOfPartitions(long seed) {
        Disaster cluster = new Disaster(seed, seed % 3 == 0 ? 5 : 3, seed % 2 == 0);
        World world = cluster.world;
        List<Reader> readers = new ArrayList<>();
        for (int round = 0; round < 3; round++) {
            readers.addAll(cluster.readersOnEveryPath(From.START));
            List<Writer> writers = List.of(
                    cluster.writer(10 * round + 1).publish(5),
                    cluster.writer(10 * round + 2).publish(5));
            List<Site[]> cuts = new ArrayList<>();
            for (int step = world.random().nextInt(5, 120); step > 0; step--) {
                writers.forEach(writer ->
                        writer.send(world.random().nextInt(8), world.random().nextInt(2) * 200));
                if (world.chance(0.5)) {
                    Site[] cut = {world.oneOf(cluster.sites), world.oneOf(cluster.sites)};
                    if (cut[0] != cut[1]) {
                        cluster.fabric.cut(cut[0].host, cut[1].host);
                        cuts.add(cut);
                    }
                }
                if (cuts.size() > cluster.sites.size() - 1) {
                    Site[] cut = cuts.remove(world.random().nextInt(cuts.size()));
                    cluster.fabric.mend(cut[0].host, cut[1].host);
                }
                world.runFor(world.spread(World.MS, 60 * World.MS));
            }
            List<Site> order = new ArrayList<>(cluster.sites);
            Collections.shuffle(order, world.random());
            order.subList(0, order.size() / 2 + 1).forEach(Site::wipe);
            order.stream()
                    .filter(site -> site.runs() && world.chance(0.4))
                    .forEach(site -> site.comeBackWith(site.backUp()));
            cuts.forEach(cut -> cluster.fabric.mend(cut[0].host, cut[1].host));
            writers.stream().filter(_ -> world.chance(0.5)).forEach(writer -> writer.program.kill());
            world.runFor(World.SECOND);
            Site flagged = world.oneOf(order);
            order.stream().filter(site -> !site.runs() && site != flagged).forEach(Site::start);
            flagged.start(cluster.cluster, StartMode.ACCEPT_LOSS);
            cluster.awaitHealthy();
            assertThat(cluster.sites)
                    .allSatisfy(site -> assertThat(site.lastWords).isNull());
            world.runFor(World.SECOND);
            writers.forEach(writer -> writer.program.kill());
            long end = cluster.writer(10 * round + 3).publish(60).acknowledged.lastKey();
            Reader all = cluster.reader(From.START).awaitOrError(end);
            assertThat(all.error).isNull();
            for (Reader reader : readers) {
                if (reader.awaitOrError(end).error == null) {
                    assertThat(reader.delivered.equals(all.delivered))
                            .as("same stream")
                            .isTrue();
                } else {
                    assertThat(reader.error).contains("was lost");
                }
            }
        }
    }
}
