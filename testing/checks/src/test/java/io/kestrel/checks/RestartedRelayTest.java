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
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/**
 * A host's only relay is down for two seconds, while 40 subscribers read its shared memory. The stream is 1 MB/s, and each node's
 * path to the host carries 3 MB/s, so one copy of what the host missed would cross it in about a second. Subscribers that the
 * relay has lapped are in the same plight. All times are virtual.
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
    private final List<Program> programs = new ArrayList<>();
    private final List<Subscriber> subscribers = new ArrayList<>();

    @OnManySeeds(seeds = 4, fastOn = 4)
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

    @OnManySeeds(seeds = 4, fastOn = 4)
    @Test
    void lappedSubscribersReturnToTheirRelayOverANarrowLink() {
        rig.hosts.forEach(node -> rig.fabric.throttle(node, host, PATH_BYTES_PER_SECOND, QUEUE_BYTES));

        requireAllReturnAfterAPause();
    }

    @OnManySeeds(seeds = 4, fastOn = 4)
    @Test
    void lappedSubscribersReturnToTheirRelayOverAWideLink() {
        requireAllReturnAfterAPause();
    }

    private void requireAllReturnAfterARestart() {
        Program relay = startReading();

        relay.kill();
        rig.world.runFor(2 * SECOND);
        startRelay();

        requireAllReturnWithin(5 * SECOND);
    }

    /** The relay's memory holds under 8 s of the stream. */
    private void requireAllReturnAfterAPause() {
        startReading();

        programs.forEach(Program::pause);
        rig.world.runFor(9 * SECOND);
        programs.forEach(Program::resume);

        requireAllReturnWithin(10 * SECOND);
    }

    /** Returns the relay. */
    private Program startReading() {
        new Flow.Socket(rig, rig.key(Grant.Role.PUBLISH, 1)).steady(1, 4000, 4 * MS);
        Program relay = startRelay();
        rig.world.runFor(SECOND);
        Cluster cluster =
                new Cluster(rig.cluster.id(), rig.cluster.nodes(), List.of(relayAddress), rig.cluster.settings());
        for (int i = 0; i < SUBSCRIBERS; i++) {
            programs.add(host.start("subscriber"));
            subscribers.add(Rig.subscribe(
                    programs.getLast(),
                    cluster,
                    rig.key(Grant.Role.SUBSCRIBE, 0),
                    From.LIVE,
                    Subscriber.Options.DEFAULTS,
                    _ -> {}));
        }
        rig.world.runFor(500 * MS);
        assertThat(subscribers).allMatch(this::isLevelInSharedMemory);
        return relay;
    }

    private void requireAllReturnWithin(long limitNs) {
        speed(() -> assertThat(
                        rig.world.runUntil(() -> subscribers.stream().allMatch(this::isLevelInSharedMemory), limitNs))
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
