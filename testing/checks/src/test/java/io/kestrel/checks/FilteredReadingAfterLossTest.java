package io.kestrel.checks;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.KestrelException;
import io.kestrel.client.Subscriber;
import io.kestrel.log.From;
import io.kestrel.sim.world.Program;
import io.kestrel.sim.world.Weather;
import io.kestrel.transport.Grant;
import io.kestrel.transport.ReadLimit;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A limited key gets what a reader of everything finds of its client, through lost datagrams, fail-overs, the cold tier and an accepted loss. */
class FilteredReadingAfterLossTest extends LossScenario {
    private static final int OWN = 2;

    private final List<Throwable> errors = new ArrayList<>();

    private record Read(long position, long number, long seq, long timeNs) {}

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
    void limitedKeyIsToldOfTheLossAndThenReadsAcrossItWithoutAGap(int seed) {
        begin(seed, true);
        List<Read> whole = read(From.START, false);
        List<Read> limited = read(From.START, true);
        publishThroughFaults();
        assertThat(limited).hasSize(40).isEqualTo(whole);

        acceptTheLossOfEveryDisk();
        List<Read> across = read(From.START, true);
        publishThroughFaults();

        assertThat(errors)
                .hasSize(2)
                .allMatch(error ->
                        error instanceof KestrelException && error.getMessage().contains("lost"));
        assertThat(limited).hasSize(40);
        List<Read> kept = read(From.START, false);
        cluster.world.runFor(3 * SECOND);
        assertThat(across).hasSizeGreaterThan(60).isEqualTo(kept);
        for (int i = 1; i < kept.size(); i += 9) {
            List<Read> byNumber = read(From.number(kept.get(i).number), true);
            List<Read> byPosition = read(From.position(kept.get(i).position), true);
            cluster.await(
                    "both have the last",
                    () -> byNumber.contains(kept.getLast()) && byPosition.contains(kept.getLast()));
            assertThat(byNumber).isEqualTo(kept.subList(i, kept.size())).isEqualTo(byPosition);
        }
    }

    private void publishThroughFaults() {
        cluster.fabric.setWeather(new Weather(0.05, 0.02, 0, 0.01, MS));
        Disaster.Writer other = cluster.writer(3);
        Disaster.Writer own = cluster.writer(OWN);
        for (int round = 0; round < 20; round++) {
            other.publish(cluster.world.random().nextInt(100));
            own.publish(2);
            if (round % 8 == 3) {
                cluster.awaitHealthy();
                leader().start();
            }
        }
        cluster.fabric.setWeather(Weather.CALM);
        cluster.world.runFor(3 * SECOND);
    }

    private List<Read> read(From from, boolean isLimited) {
        List<Read> read = new ArrayList<>();
        Program program = cluster.outside.start("reader");
        program.mayDieOf(errors::add);
        Grant grant = new Grant(77, Grant.Role.SUBSCRIBE, OWN, OWN, new ReadLimit(0, 0, isLimited));
        Rig.subscribe(program, cluster.cluster, cluster.key(grant), from, Subscriber.Options.DEFAULTS, message -> {
            if (isLimited || message.client() == OWN) {
                read.add(new Read(message.position(), message.number(), message.seq(), message.timeNs()));
            }
        });
        return read;
    }
}
