package io.kestrel.checks;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Subscriber;
import io.kestrel.client.Via;
import io.kestrel.log.Counter;
import io.kestrel.log.From;
import io.kestrel.server.relay.Relay;
import io.kestrel.sim.world.Machine;
import io.kestrel.sim.world.Program;
import io.kestrel.transport.Grant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Relays that were frozen for longer than a node's memory lasts. The peak is scaled down to 1 MB/s: a feed's thread sends seven times that, and
 * a node reads 4.4 times that for replays, as real ones do. All times are virtual.
 */
class FrozenRelaysTest {
    private static final long STREAM_BYTES_PER_SECOND = 1_000_000;
    private static final long FROZEN_NS = 8 * SECOND;

    private final List<Program> programs = new ArrayList<>();
    private final List<Relay> relays = new ArrayList<>();
    private Rig rig;
    private int follower;

    @Test
    void fourRelaysOfOneFollowerReadAtThreeTimesTheStreamsRate() {
        start(4, 4);

        freezeRelays();

        assertThat(timeUntilLevelNs()).isLessThan(FROZEN_NS / 2);
        assertThat(rig.nodes[follower].counters().get(Counter.SUBSCRIBERS))
                .as("none has left the follower")
                .isEqualTo(relays.size());
    }

    @Test
    void replaysStayWithANodeThatIsSlowToAnswerSoThatOnlyOneDiskIsRead() {
        start(4, 4);

        freezeRelays();

        assertThat(timeUntilLevelNs()).isLessThan(FROZEN_NS);
        assertThat(IntStream.range(0, Rig.NODES)
                        .filter(node -> rig.nodes[node].counters().get(Counter.REPLAY_BYTES_SENT) > 0))
                .containsExactly(follower);
    }

    @Test
    void relayGainsOnTheStreamThoughItsReadersHaveCrowdedOntoItsFeed() {
        start(1, 1);
        rig.hosts.stream()
                .filter(host -> host != rig.hosts.get(follower))
                .forEach(host -> rig.fabric.cut(programs.getFirst().machine(), host));
        Subscriber.Options options = new Subscriber.Options(Via.UDP, List.of(rig.cluster.feedAddress(follower)));
        for (int i = 0; i < 12; i++) {
            rig.subscribe(rig.outside.start("subscriber"), From.LIVE, options, _ -> {});
        }

        freezeRelays();

        assertThat(timeUntilLevelNs()).isLessThan(FROZEN_NS);
    }

    private void start(int lanes, int relayCount) {
        rig = new Rig(Rig.realisticSettings(Map.of()).toBuilder()
                .lanes(lanes)
                .segmentBytes(512 << 10)
                .replayBytesPerSecond(STREAM_BYTES_PER_SECOND * 44 / 10)
                .build());
        follower = rig.follower();
        for (int node = 0; node < Rig.NODES; node++) {
            FeedCost.charge(rig, node, 7 * STREAM_BYTES_PER_SECOND);
        }
        new Flow.Socket(rig, rig.key(Grant.Role.PUBLISH, 1)).steady(1, 4000, 4 * MS);
        for (int i = 0; i < relayCount; i++) {
            Machine host = rig.fabric.addMachine();
            Program program = host.start("relay");
            List<Long> upstream = List.of(rig.cluster.feedAddress(follower));
            Relay relay =
                    new Relay(program.host(), rig.cluster, rig.key(Grant.Role.RELAY, 0), host.address(8000), upstream);
            relay.workers().forEach(program::run);
            rig.await("the relay is current", relay::isCurrent);
            programs.add(program);
            relays.add(relay);
        }
    }

    private void freezeRelays() {
        rig.world.runFor(SECOND);
        programs.forEach(Program::pause);
        rig.world.runFor(FROZEN_NS);
        programs.forEach(Program::resume);
    }

    private long timeUntilLevelNs() {
        long startNs = rig.world.nowNs();
        rig.world.runUntil(() -> relays.stream().allMatch(this::isLevel), 2 * FROZEN_NS);
        return rig.world.nowNs() - startNs;
    }

    private boolean isLevel(Relay relay) {
        return rig.nodes[follower].state().commit() - relay.commit() < STREAM_BYTES_PER_SECOND / 5;
    }
}
