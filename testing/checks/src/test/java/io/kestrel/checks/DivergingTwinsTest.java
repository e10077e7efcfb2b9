package io.kestrel.checks;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Outcome;
import io.kestrel.client.PlainClient.Caller;
import io.kestrel.client.Subscriber;
import io.kestrel.log.From;
import io.kestrel.sim.world.Drive;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Three twins publish through random faults, and from some number on one of them differs. All times are virtual. */
class DivergingTwinsTest {
    private static final int MESSAGES = 600;
    private static final int STEPS = 600;

    /** It never retries while the faults last. */
    private final class Engine {
        final Desk desk = new Desk(rig, 200 * MS);
        final Caller twin = desk.client.twin(1);
        final char version;
        int next = 1;

        Engine(char version) {
            this.version = version;
        }

        void publish(int count) {
            for (int i = 0; i < count && next <= MESSAGES && !twin.isHeld(); i++, next++) {
                twin.publish(next, Desk.message(textOf(next)));
            }
        }

        String textOf(int seq) {
            return seq < firstDifference ? "=" : String.valueOf(version);
        }
    }

    private final Rig rig = new Rig();
    private final List<Engine> engines = List.of(new Engine('a'), new Engine('a'), new Engine('b'));
    private int firstDifference;

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("twins.seeds", 8));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void streamKeepsToOneVersionAndItsTwinsCarryOn(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        firstDifference = random.nextInt(1, MESSAGES / 2);
        for (int step = 0; step < STEPS; step++) {
            if (random.nextInt(20) == 0) {
                disturb(random);
            }
            engines.forEach(engine -> engine.publish(random.nextInt(100) == 0 ? 50 : random.nextInt(2)));
            rig.world.runFor(random.nextLong(1, 10 * MS));
        }
        rig.world.runFor(3 * SECOND);
        for (Engine engine : engines) {
            for (int seq = 1; seq <= MESSAGES && engine.twin.endedBy().isEmpty(); seq++) {
                engine.desk.publish(engine.twin, seq, engine.textOf(seq));
            }
        }

        List<Character> stream = new ArrayList<>();
        rig.subscribe(
                rig.outside.start("reader"),
                From.START,
                Subscriber.Options.DEFAULTS,
                message -> stream.add((char) message.bytes()[0]));
        rig.await("the stream has every number", () -> stream.size() == MESSAGES);
        char winner = stream.getLast();
        assertThat(stream.subList(firstDifference - 1, MESSAGES)).containsOnly(winner);
        for (Engine engine : engines) {
            boolean hasWon = engine.version == winner;
            assertThat(engine.twin.endedBy().isEmpty()).isEqualTo(hasWon);
            assertThat(
                            engine.desk.publish(engine.twin, MESSAGES + 1, engine.textOf(MESSAGES + 1))
                                    instanceof Outcome.Sequenced)
                    .isEqualTo(hasWon);
        }
    }

    private void disturb(SplittableRandom random) {
        Desk desk = engines.get(random.nextInt(engines.size())).desk;
        long durationNs = random.nextLong(SECOND);
        int leader = rig.leader();
        switch (leader < 0 ? 0 : random.nextInt(5)) {
            case 0 -> rig.world.after(durationNs, desk.cutOff()::mend);
            case 1 -> {
                desk.deafenTo(leader);
                rig.world.after(durationNs, () -> desk.hear(leader));
            }
            case 2 -> {
                rig.programs[leader].kill();
                rig.world.runFor(durationNs / 10);
                rig.drives.get(leader).makeRoom();
                rig.start(leader);
            }
            case 3 -> {
                rig.drives.forEach(drive -> drive.fill(8 * Rig.SEGMENT_BYTES));
                rig.world.after(durationNs, () -> rig.drives.forEach(Drive::makeRoom));
            }
            default -> rig.holdAtLeader("disk-reader", durationNs);
        }
    }
}
