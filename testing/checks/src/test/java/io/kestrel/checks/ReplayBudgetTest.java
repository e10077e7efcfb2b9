package io.kestrel.checks;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Subscriber;
import io.kestrel.client.Via;
import io.kestrel.log.Counter;
import io.kestrel.log.From;
import io.kestrel.sim.world.Machine;
import io.kestrel.sim.world.World;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** More readers replay from one node than its setting lets it serve. All times are virtual. */
class ReplayBudgetTest {
    private final Rig rig = new Rig(Rig.settings(Long.MAX_VALUE, 16, Rig.SEGMENT_BYTES, 256 << 10));

    @Test
    void nearAndFarReadersAllGetAShareWhileTheStreamGoesOn() {
        Sender sender = new Sender(rig, rig.hosts.getFirst(), 1).awaitOpen();
        // Less than the term buffers at a time, or a follower may be overtaken, and catch up only at the budget's pace.
        for (int i = 0; i < 200; i++) {
            sender.publish(200);
            long commit = rig.nodes[rig.leader()].state().commit();
            rig.await(
                    "all are level",
                    () -> Stream.of(rig.nodes).allMatch(node -> node.state().commit() >= commit));
        }
        Machine near = rig.hosts.get(rig.follower());
        subscribe(near, From.LIVE);
        List<Subscriber> readers = Stream.of(near, rig.outside, rig.outside, rig.outside)
                .map(host -> subscribe(host, From.START))
                .toList();
        rig.await(
                "the budget's first burst is spent",
                () -> rig.nodes[rig.follower()].counters().get(Counter.REPLAY_BYTES_SENT) > 1200 << 10);
        List<Long> starts = readers.stream().map(Subscriber::position).toList();

        for (int i = 0; i < 500; i++) {
            sender.publish(1);
            rig.world.runFor(2 * World.MS);
        }

        LongSummaryStatistics read = IntStream.range(0, readers.size())
                .mapToLong(i -> readers.get(i).position() - starts.get(i))
                .summaryStatistics();
        assertThat(read.getMin()).isGreaterThan(read.getMax() / 8);
    }

    private Subscriber subscribe(Machine host, From from) {
        Subscriber.Options options = new Subscriber.Options(Via.UDP, List.of(rig.cluster.feedAddress(rig.follower())));
        return rig.subscribe(host.start("subscriber"), from, options, _ -> {});
    }
}
