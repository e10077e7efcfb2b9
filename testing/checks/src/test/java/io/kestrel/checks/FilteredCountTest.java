package io.kestrel.checks;

import static io.kestrel.sim.world.World.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.PlainClient;
import io.kestrel.client.Publisher;
import io.kestrel.client.Subscriber;
import io.kestrel.log.From;
import io.kestrel.sim.world.Program;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Key;
import io.kestrel.transport.Network;
import io.kestrel.transport.ReadLimit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A filter changes only which messages pass. The strides here are longer than what one poll reads, as they are by default. */
class FilteredCountTest {
    private static final long OWN = 7;
    private static final int MESSAGES = 3000;

    private record Count(long position, long messages) {}

    private final Rig rig = new Rig(Rig.realisticSettings(Map.of()));
    private final Sender sender = new Sender(rig, rig.outside, 1).awaitOpen();
    private final List<Count> counts = new ArrayList<>();

    @ParameterizedTest
    @CsvSource({"1, 2", "2, 50", "3, 400", "4, 400", "5, 100000"})
    void limitedReaderKnowsTheStreamsCountAfterEveryPoll(long seed, int ownOneIn) {
        SplittableRandom random = new SplittableRandom(seed);
        Subscriber live = read(random);
        UnsafeBuffer bytes = new UnsafeBuffer(new byte[2000]);
        for (int i = 1; i <= MESSAGES; i++) {
            long seq = i;
            long topic = random.nextInt(ownOneIn) == 0 ? OWN : OWN + 5;
            int length = random.nextInt(1, bytes.capacity());
            rig.await(
                    "it is accepted",
                    () -> sender.publisher.offer(seq, topic, bytes, 0, length) == Publisher.Offer.ACCEPTED);
        }
        rig.await("all are sequenced", () -> sender.positions.size() == MESSAGES);
        Subscriber replay = read(random);
        long last = sender.positions.get((long) MESSAGES);
        rig.await("both have read all", () -> live.position() > last && replay.position() > last);

        assertThat(counts).isNotEmpty();
        for (Count count : counts) {
            assertThat(count.messages)
                    .as("the count at position %d", count.position)
                    .isEqualTo(sender.positions.values().stream()
                            .filter(position -> position < count.position)
                            .count());
        }
    }

    private Subscriber read(SplittableRandom random) {
        Key limited = rig.nodeKey.issue(new Grant(77, Grant.Role.SUBSCRIBE, 2, 2, new ReadLimit(OWN, OWN + 1, true)));
        Program program = rig.outside.start("reader");
        Network network = program.host().networks().get();
        Subscriber reader =
                new Subscriber(program.host(), network, rig.cluster, limited, From.START, Subscriber.Options.DEFAULTS);
        Rig.run(program, network, () -> {
            if (reader.poll(_ -> {}) > 0) {
                counts.add(new Count(reader.position(), PlainClient.lastNumberOf(reader)));
            }
        });
        program.tasks().forEach(task -> task.afterEachCycle(() -> task.hold(random.nextLong(3 * MS))));
        return reader;
    }
}
