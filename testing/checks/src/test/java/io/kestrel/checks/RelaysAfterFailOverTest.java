package io.kestrel.checks;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Subscriber;
import io.kestrel.client.Via;
import io.kestrel.log.From;
import io.kestrel.server.relay.Relay;
import io.kestrel.sim.world.Machine;
import io.kestrel.sim.world.Program;
import io.kestrel.transport.Grant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * When the leader of three nodes dies, all relays read from the one follower that is left. The peak is scaled down to 1 MB/s, and
 * a feed's thread sends 2.6 times that, as a real one does on a full host. All times are virtual.
 */
class RelaysAfterFailOverTest {
    private static final long STREAM_BYTES_PER_SECOND = 1_000_000;

    private final Rig rig = new Rig(Rig.realisticSettings(Map.of()).toBuilder()
            .lanes(2)
            .segmentBytes(512 << 10)
            .build());

    @ParameterizedTest
    @ValueSource(ints = {0, 32})
    void fourRelaysKeepUpOnTwoThreadsHoweverManySubscribersHavePassedBy(int passersBy) {
        int leader = rig.leader();
        List<Integer> followers = List.of((leader + 1) % Rig.NODES, (leader + 2) % Rig.NODES);
        followers.forEach(node -> FeedCost.charge(rig, node, STREAM_BYTES_PER_SECOND * 26 / 10));
        List<Relay> relays = new ArrayList<>();
        for (int node : followers) {
            relays.add(startRelayOf(node));
            relays.add(startRelayOf(node));
            for (int i = 0; i < passersBy; i++) {
                passBy(node);
            }
        }
        new Flow.Socket(rig, rig.key(Grant.Role.PUBLISH, 1)).steady(1, 4000, 4 * MS);
        rig.world.runFor(SECOND);

        rig.programs[leader].kill();
        rig.world.runFor(8 * SECOND);

        long commit = rig.nodes[followers.getFirst()].state().commit();
        assertThat(commit).isGreaterThan(8 * STREAM_BYTES_PER_SECOND);
        assertThat(relays)
                .allSatisfy(relay -> assertThat(commit - relay.commit()).isLessThan(STREAM_BYTES_PER_SECOND / 10));
    }

    private Relay startRelayOf(int node) {
        Machine host = rig.fabric.addMachine();
        Program program = host.start("relay");
        List<Long> upstream = List.of(rig.cluster.feedAddress(node));
        Relay relay =
                new Relay(program.host(), rig.cluster, rig.key(Grant.Role.RELAY, 0), host.address(8000), upstream);
        relay.workers().forEach(program::run);
        rig.await("the relay is current", relay::isCurrent);
        return relay;
    }

    /** Every subscriber shakes hands with a node once, even one of shared memory. */
    private void passBy(int node) {
        Program program = rig.outside.start("subscriber");
        Subscriber.Options options = new Subscriber.Options(Via.UDP, List.of(rig.cluster.feedAddress(node)));
        Subscriber subscriber = rig.subscribe(program, From.LIVE, options, _ -> {});
        rig.await("the subscriber has its place", subscriber::isLocated);
        subscriber.close();
        program.kill();
    }
}
