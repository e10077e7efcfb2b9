package io.kestrel.checks;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.checks.Disaster.Reader;
import io.kestrel.checks.Disaster.Site;
import io.kestrel.checks.Disaster.Writer;
import io.kestrel.client.status.NodeState;
import io.kestrel.log.From;
import io.kestrel.server.replica.StartMode;
import io.kestrel.sim.world.World;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** A loss is accepted twice, with survivors that keep running, and one node is killed in the middle of it. */
class AcceptLossCrashTest {
    static Stream<Arguments> seeds() {
        return LongStream.rangeClosed(1, Long.getLong("loss.seeds", 40))
                .boxed()
                .flatMap(seed -> Stream.of(Arguments.of(seed, true), Arguments.of(seed, false)));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void survivorsWithUncommittedTailsGoOnThoughANodeIsKilledInTheMiddle(long seed, boolean kills) {
        Disaster cluster = new Disaster(seed, seed % 3 == 0 ? 5 : 3, seed % 2 == 0);
        World world = cluster.world;
        List<Reader> readers = new ArrayList<>();
        for (int round = 0; round < 2; round++) {
            readers.addAll(cluster.readersOnEveryPath(From.START));
            cluster.sites.forEach(site -> readers.add(cluster.new Reader(site.host, From.START, List.of())));
            Writer writer = cluster.writer(1 + round).publish(world.random().nextInt(1, 600));
            world.runFor(100 * World.MS);
            TreeMap<Long, String> kept = new TreeMap<>(writer.acknowledged);
            List<Site> order = new ArrayList<>(cluster.sites);
            Collections.shuffle(order, world.random());
            List<Site> lost = order.subList(0, order.size() / 2 + 1);
            List<Site> rest = order.subList(lost.size(), order.size());
            rest.forEach(a -> lost.forEach(b -> {
                cluster.fabric.cut(a.host, b.host);
                cluster.fabric.cut(b.host, a.host);
            }));

            writer.publish((int) world.spread(1, 800));
            lost.forEach(Site::wipe);
            List<Reader> dead = readers.stream()
                    .filter(r -> !r.program.isAlive() && r.error == null)
                    .toList();
            readers.removeAll(dead);
            rest.forEach(a -> lost.forEach(b -> {
                cluster.fabric.mend(a.host, b.host);
                cluster.fabric.mend(b.host, a.host);
            }));
            world.runFor(World.SECOND);
            long before = rest.getFirst().state().history();
            lost.subList(1, lost.size()).forEach(Site::start);
            lost.getFirst().start(cluster.cluster, StartMode.ACCEPT_LOSS);
            String what = "nobody";
            if (kills) {
                Site victim = world.oneOf(order);
                if (world.chance(0.5)) {
                    victim.drive.crashAfter(world.random().nextInt(1, 12), victim::kill);
                    world.runFor(300 * World.MS);
                    victim.drive.crashAfter(Integer.MAX_VALUE, () -> {});
                } else {
                    world.runFor(world.random().nextLong(200 * World.MS));
                }
                what = "node " + victim.id + (lost.contains(victim) ? " (empty)" : " (survivor)");
                victim.start(cluster.cluster, victim == lost.getFirst() ? StartMode.ACCEPT_LOSS : StartMode.NORMAL);
            }
            world.runFor(13 * World.SECOND);
            String state = "round " + round + ", killed " + what;
            for (Site site : cluster.sites) {
                NodeState s = site.state();
                state += " | " + site.id + (rest.contains(site) ? "S " : " ") + (site.runs() ? s.role() : "STOPPED")
                        + " " + s.disk() + (s.history() > before ? " new" : " old");
            }
            assertThat(cluster.hasLeader() && cluster.sites.stream().allMatch(s -> !s.is(NodeState.Role.RECOVERING)))
                    .as(state)
                    .isTrue();
            cluster.sites.stream().filter(site -> !site.runs()).forEach(site -> {
                site.wipe();
                site.start();
            });
            cluster.awaitHealthy();
            readers.removeIf(r -> !r.program.isAlive() && r.error == null);
            Writer later = cluster.writer(100 + round).publish(400);
            assertThat(later.failures).as(state).isEmpty();
            long end = later.acknowledged.lastKey();
            TreeMap<Long, String> stream = cluster.reader(From.START).awaitOrError(end).delivered;
            assertThat(stream.entrySet().containsAll(kept.entrySet()))
                    .as("kept; " + state)
                    .isTrue();
            for (Reader reader : readers) {
                if (reader.awaitOrError(end).error == null) {
                    assertThat(reader.delivered.equals(stream))
                            .as("same stream; " + state)
                            .isTrue();
                } else {
                    assertThat(reader.error).contains("was lost");
                }
            }
        }
    }
}
