package io.kestrel.checks;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Cluster;
import io.kestrel.client.Kestrel;
import io.kestrel.client.Outcome;
import io.kestrel.client.PlainClient;
import io.kestrel.client.Settings;
import io.kestrel.client.Subscriber;
import io.kestrel.client.Via;
import io.kestrel.log.From;
import io.kestrel.sim.world.Program;
import io.kestrel.sim.world.World;
import io.kestrel.transport.Grant;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The nodes are restarted one by one with a new setting, under clients that keep the old one. */
class RollingRestartTest {
    private final Rig rig = new Rig();

    @ParameterizedTest
    @ValueSource(ints = {576, 1400, 9000})
    void publishersReadersAndPeersGoOnAcrossANewMtu(int mtu) {
        Sender sender = new Sender(rig, rig.outside, 1).awaitOpen();
        Receiver receiver = new Receiver(rig);

        for (int id = 0; id < Rig.NODES; id++) {
            restart(id, mtu, rig.cluster.settings().sessionWindowBytes());
            sender.publish(40);
            long commit = rig.nodes[rig.leader()].state().commit();
            rig.await(
                    "every node has it",
                    () -> List.of(rig.nodes).stream().allMatch(it -> it.state().durable() >= commit));
            rig.await("it has been read", () -> receiver.positions.equals(sender.positions));
        }

        assertThat(sender.failures).isEmpty();
        rig.tap(datagram -> assertThat(datagram.bytes().length).isLessThanOrEqualTo(mtu - 28));
        assertThat(sender.publish(40).failures).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {Rig.SEGMENT_BYTES / 2, 2 * Rig.SEGMENT_BYTES})
    void publisherSharesMemoryWithANodeThatHasANewSessionWindow(int windowBytes) {
        for (int id = 0; id < Rig.NODES; id++) {
            restart(id, rig.cluster.settings().mtu(), windowBytes);
        }

        Sender sender =
                new Sender(rig, rig.hosts.get(rig.leader()), 1).awaitOpen().publish(100);

        assertThat(sender.failures).isEmpty();
        assertThat(sender.connection.via()).isEqualTo(Via.SHM);
    }

    @Test
    void leaderWithASmallMtuOutlivesAFollowersLongAbsence() {
        for (int id = 0; id < Rig.NODES; id++) {
            restart(id, 576, rig.cluster.settings().sessionWindowBytes());
        }
        rig.programs[rig.follower()].kill();
        Sender steady = new Sender(rig, rig.outside, 9).awaitOpen();

        for (int i = 0; i < 1500; i++) {
            steady.publish(1);
            rig.world.runFor(20 * World.MS);
        }

        assertThat(steady.failures).isEmpty();
    }

    @Test
    void publisherThatInsistsOnSharedMemoryGoesOnAcrossANewFolder() {
        int leader = rig.leader();
        Program program = rig.hosts.get(leader).start("publisher");
        Kestrel.Options options = new Kestrel.Options(Via.SHM, Duration.ofSeconds(5));
        PlainClient.Caller gateway = new PlainClient(
                        program, program.host(), rig.cluster, rig.key(Grant.Role.PUBLISH, 1), options)
                .gateway(1);
        rig.await("it is open", gateway::hasOpened);

        rig.programs[leader].kill();
        // A dead process's socket refuses offers, which a simulated inbox does not.
        program.host().memory().remove(Cluster.inboxName(rig.cluster.laneAddress(leader, 0)));
        startWithNewFolder(leader, program);
        for (int i = 0; rig.leader() != leader; i++) {
            Objects.checkIndex(i, 100);
            rig.world.runFor(World.SECOND);
            int other = rig.leader();
            if (other >= 0 && other != leader) {
                rig.programs[other].kill();
                rig.start(other);
            }
        }
        gateway.publish(Desk.message("after"));
        rig.await("it has its outcome", gateway.outcomes.getLast()::isDone);

        assertThat(gateway.outcomes.getLast().join()).isInstanceOf(Outcome.Sequenced.class);
    }

    @Test
    void subscriberThatInsistsOnSharedMemoryGoesOnOverUdpAfterANewFolderAndALiveStartSaysWhyItCannot() {
        int node = rig.follower();
        Program program = rig.hosts.get(node).start("subscriber");
        List<Long> seen = new ArrayList<>();
        Supplier<Subscriber> live = () -> rig.subscribe(
                program, From.LIVE, new Subscriber.Options(Via.SHM, List.of()), message -> seen.add(message.seq()));
        Subscriber running = live.get();
        rig.await("it has started", running::isLocated);
        Sender sender = new Sender(rig, rig.outside, 1).awaitOpen().publish(1);

        rig.programs[node].kill();
        sender.publish(1);
        startWithNewFolder(node, program);
        sender.publish(1);
        Subscriber late = live.get();
        rig.world.runFor(3 * World.SECOND);

        assertThat(seen).containsExactly(1L, 2L, 3L);
        assertThat(running.via()).isEqualTo(Via.UDP);
        assertThat(late.lacksSource()).isTrue();
        assertThat(late.whyNoSource()).contains("shared_memory folder");
    }

    private void startWithNewFolder(int id, Program neighbour) {
        Settings moved = rig.cluster.settings().toBuilder()
                .sharedMemory("/run/kestrel/memory")
                .build();
        rig.start(
                id,
                neighbour.host().memory().under(moved.sharedMemory()),
                new Cluster(rig.cluster.id(), rig.cluster.nodes(), List.of(), moved));
    }

    private void restart(int id, int mtu, int windowBytes) {
        Settings old = rig.cluster.settings();
        Settings changed =
                old.toBuilder().mtu(mtu).sessionWindowBytes(windowBytes).build();
        rig.programs[id].kill();
        rig.start(id, null, new Cluster(rig.cluster.id(), rig.cluster.nodes(), List.of(), changed));
        rig.await(
                "it follows or leads",
                () -> rig.leader() >= 0 && rig.nodes[id].state().leader() == rig.leader());
    }
}
