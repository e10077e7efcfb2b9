package io.kestrel.checks;

import static io.kestrel.sim.seeds.Seeds.speed;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Subscriber;
import io.kestrel.client.Via;
import io.kestrel.log.Counter;
import io.kestrel.log.From;
import io.kestrel.sim.seeds.OnManySeeds;
import io.kestrel.sim.world.Machine;
import io.kestrel.sim.world.Mark;
import io.kestrel.sim.world.Program;
import io.kestrel.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A crowd replays from the leader, over the slow link that also carries a publisher's acknowledgments. */
@OnManySeeds
class CrowdTest {
    private static final int CROWD = 60;
    private static final int HISTORY = 600;
    private static final long LINK_BYTES_PER_SECOND = 16 << 20;

    private final Rig rig = new Rig(Long.MAX_VALUE, 2 * CROWD);
    private final Sender sender = new Sender(rig, rig.outside, 1).awaitOpen().publish(HISTORY);

    private record Replay(Program program, List<Long> positions) {}

    @Test
    void replaysOfACrowdNeverFillTheQueueThatAcknowledgmentsWaitIn() {
        List<Replay> crowd = gather(192 << 10);
        publishUntilAllHaveTheHistory(crowd);
        speed(() -> assertThat(rig.world.count(Mark.LINK_QUEUE_OVERFLOWED)).isZero());
    }

    @Test
    void replaysBackOffFromAQueueThatIsTooShortToDelayThem() {
        publishUntilAllHaveTheHistory(gather(24 << 10));
        speed(() -> assertThat(counted(Counter.REPAIR_BYTES_SENT)).isLessThan(counted(Counter.FEED_BYTES_SENT) / 8));
    }

    @Test
    void replaysThatDieInTheMiddleHoldNobodyBack() {
        List<Replay> crowd = gather(192 << 10);
        rig.await("all have begun", () -> crowd.stream().noneMatch(it -> it.positions.isEmpty()));
        List<Replay> dead = crowd.subList(1, CROWD);
        speed(() -> assertThat(crowd.getFirst().positions).hasSizeLessThan(HISTORY));
        dead.forEach(replay -> replay.program.kill());

        publishUntilAllHaveTheHistory(crowd.subList(0, 1));
        assertThat(counted(Counter.SUBSCRIBERS))
                .as("sessions not yet timed out")
                .isEqualTo(CROWD);
    }

    @Test
    void replaysOnBadLinksOfTheirOwnHoldNobodyBack() {
        for (int i = 0; i < 20; i++) {
            sender.publish(500);
        }
        for (int i = 0; i < 8; i++) {
            Machine far = rig.fabric.addMachine();
            rig.fabric.throttle(rig.hosts.get(rig.leader()), far, 256 << 10, 4 << 10);
            replay(far);
        }
        rig.world.runFor(World.SECOND);
        Replay healthy = replay(rig.outside);

        rig.world.runFor(8 * World.SECOND);

        assertThat(healthy.positions).hasSameSizeAs(sender.positions.values());
    }

    private List<Replay> gather(long queueBytes) {
        rig.fabric.throttle(rig.hosts.get(rig.leader()), rig.outside, LINK_BYTES_PER_SECOND, queueBytes);
        return IntStream.range(0, CROWD).mapToObj(_ -> replay(rig.outside)).toList();
    }

    private Replay replay(Machine host) {
        Replay replay = new Replay(host.start("subscriber"), new ArrayList<>());
        rig.subscribe(
                replay.program,
                From.START,
                new Subscriber.Options(Via.UDP, List.of(rig.cluster.feedAddress(rig.leader()))),
                message -> replay.positions.add(message.position()));
        return replay;
    }

    private void publishUntilAllHaveTheHistory(List<Replay> crowd) {
        List<Long> history = sender.positions.values().stream().limit(HISTORY).toList();
        for (int i = 0; i < 1000 && crowd.stream().anyMatch(it -> it.positions.size() < HISTORY); i++) {
            sender.publish(1);
            rig.world.runFor(20 * World.MS);
        }
        assertThat(crowd).allSatisfy(it -> assertThat(it.positions).startsWith(history.toArray(Long[]::new)));
        assertThat(sender.failures).isEmpty();
    }

    private long counted(Counter counter) {
        return rig.nodes[rig.leader()].counters().get(counter);
    }
}
