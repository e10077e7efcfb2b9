package io.kestrel.checks;

import static io.kestrel.sim.seeds.Seeds.speed;
import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Cluster;
import io.kestrel.client.Subscriber;
import io.kestrel.client.Via;
import io.kestrel.log.From;
import io.kestrel.server.relay.Relay;
import io.kestrel.sim.seeds.OnManySeeds;
import io.kestrel.sim.world.Machine;
import io.kestrel.sim.world.Program;
import io.kestrel.transport.Grant;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * A host's only relay is down for two seconds, while 40 subscribers read its shared memory. The stream is 1 MB/s, and each node's
 * path to the host carries 3 MB/s, so one copy of what the host missed would cross it in about a second. All times are virtual.
 */
class RestartedRelayTest {
    private static final int SUBSCRIBERS = 40;
    private static final long PATH_BYTES_PER_SECOND = 3_000_000;
    private static final long QUEUE_BYTES = 150_000;

    private final Rig rig = new Rig(Rig.realisticSettings(Map.of()).toBuilder()
            .segmentBytes(1 << 20)
            .terms(8)
            .build());
    private final Machine host = rig.fabric.addMachine();
    private final long relayAddress = host.address(8000);

    @OnManySeeds(seeds = 4, fastOn = 4, expectsSlow = true)
    @KnownIssue("slow-18")
    @Test
    void subscribersReturnToTheirRestartedRelayOverANarrowLink() {
        rig.hosts.forEach(node -> rig.fabric.throttle(node, host, PATH_BYTES_PER_SECOND, QUEUE_BYTES));

        requireAllReturnAfterARestart();
    }

    @OnManySeeds(seeds = 4, fastOn = 4)
    @Test
    void subscribersReturnToTheirRestartedRelayOverAWideLink() {
        requireAllReturnAfterARestart();
    }

    private void requireAllReturnAfterARestart() {
        new Flow.Socket(rig, rig.key(Grant.Role.PUBLISH, 1)).steady(1, 4000, 4 * MS);
        Program relay = startRelay();
        rig.world.runFor(SECOND);
        Cluster cluster =
                new Cluster(rig.cluster.id(), rig.cluster.nodes(), List.of(relayAddress), rig.cluster.settings());
        List<Subscriber> subscribers = Stream.generate(() -> Rig.subscribe(
                        host.start("subscriber"),
                        cluster,
                        rig.key(Grant.Role.SUBSCRIBE, 0),
                        From.LIVE,
                        Subscriber.Options.DEFAULTS,
                        _ -> {}))
                .limit(SUBSCRIBERS)
                .toList();
        rig.world.runFor(500 * MS);
        assertThat(subscribers).allMatch(this::isLevelInSharedMemory);

        relay.kill();
        rig.world.runFor(2 * SECOND);
        startRelay();

        speed(() -> assertThat(rig.world.runUntil(
                        () -> subscribers.stream().allMatch(this::isLevelInSharedMemory), 5 * SECOND))
                .isTrue());
    }

    private boolean isLevelInSharedMemory(Subscriber subscriber) {
        return subscriber.via() == Via.SHM && rig.nodes[0].state().commit() - subscriber.position() < 200_000;
    }

    private Program startRelay() {
        Program program = host.start("relay");
        Relay relay = new Relay(program.host(), rig.cluster, rig.key(Grant.Role.RELAY, 0), relayAddress, List.of());
        relay.workers().forEach(program::run);
        return program;
    }
}
