package io.kestrel.sim;

import static io.kestrel.sim.seeds.Seeds.speed;
import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Via;
import io.kestrel.log.Counter;
import io.kestrel.log.From;
import io.kestrel.sim.check.Entry;
import io.kestrel.sim.seeds.OnManySeeds;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Those who replay from one node take turns, when together they want more than {@code replay_per_second}. */
@Tag("slow")
class ReplayShareTest {
    private static final long BYTES_PER_SECOND = 2 << 20;
    private static final int READERS = 14;

    private final Stage stage = new Stage(Plan.plain(3)
            .with(Plan.plain(3).settings().toBuilder()
                    .replayBytesPerSecond(BYTES_PER_SECOND)
                    .build()));

    ReplayShareTest() {
        Gateway.Load heavy = new Gateway.Load(2, 1, false, MS, 60, 0, 5 * SECOND);
        Gateway busy = Gateway.start(stage.venue, stage.venue.clientHosts.getFirst(), heavy, Via.UDP);
        stage.venue.await("the stream is long", 60 * SECOND, () -> stage.venue.chronicle.end() > 14 << 20);
        busy.stop(true);
        stage.gateway.stop(true);
        stage.venue.await("nobody replays", 60 * SECOND, () -> stage.reader.position() >= stage.venue.chronicle.end());
        // That reader may have used up the node's burst, which covers the parts of their first strides that new readers
        // skip.
        stage.world.runFor(SECOND);
    }

    @Test
    void eachOfManyReplaysGetsAtLeastHalfItsShare() {
        assertThat(gainsInASecond(startManyReplays())).allMatch(bytes -> bytes >= BYTES_PER_SECOND / READERS / 2);
    }

    @Test
    @OnManySeeds(seeds = 4, fastOn = 4)
    void nodeReplaysNearlyAllThatItMayInEveryHalfSecond() {
        startManyReplays();
        Member node = stage.followers().getFirst();
        for (int i = 0; i < 16; i++) {
            long before = node.count(Counter.REPLAY_BYTES_SENT);
            stage.world.runFor(SECOND / 2);
            assertThat(node.count(Counter.REPLAY_BYTES_SENT) - before).isGreaterThan(BYTES_PER_SECOND / 2 * 95 / 100);
        }
    }

    @Test
    @OnManySeeds(seeds = 6, fastOn = 6)
    void newStandbyGetsAsMuchAsTheReplayBesideIt() {
        stage.venue.members.forEach(member -> stage.read(member, From.START));
        MemberChanges changes = new MemberChanges(stage.venue);
        MemberChanges.Request request = changes.ask(changes.addition());
        stage.await("the standby is added", () -> !request.isAlive());
        Member standby = stage.venue.members.getLast();

        speed(() -> assertThat(gainsInASecond(List.of(() -> standby.state().durable())))
                .allMatch(bytes -> bytes >= BYTES_PER_SECOND * 45 / 100));
    }

    private List<LongSupplier> startManyReplays() {
        List<Entry> entries = stage.venue.chronicle.entries();
        return IntStream.range(0, READERS)
                .mapToObj(index -> From.position(
                        entries.get(index * entries.size() / (READERS + 1)).position()))
                .<LongSupplier>map(from -> stage.read(stage.followers().getFirst(), from)::position)
                .toList();
    }

    private List<Long> gainsInASecond(List<LongSupplier> positions) {
        stage.world.runFor(SECOND);
        List<Long> before = positions.stream().map(LongSupplier::getAsLong).toList();
        stage.world.runFor(SECOND);
        return IntStream.range(0, before.size())
                .mapToObj(index -> positions.get(index).getAsLong() - before.get(index))
                .toList();
    }
}
