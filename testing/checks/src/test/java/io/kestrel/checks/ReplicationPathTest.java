package io.kestrel.checks;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;
import static io.kestrel.sim.world.World.US;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Settings;
import io.kestrel.log.Counter;
import io.kestrel.sim.world.Datagram;
import io.kestrel.sim.world.Task;
import io.kestrel.transport.Wire;
import io.kestrel.transport.wire.MessageHeaderDecoder;
import io.kestrel.transport.wire.ReplicateDecoder;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** In what datagrams, and to which of a follower's threads, the leader sends its log. */
class ReplicationPathTest {
    private static final int JUMBO_BYTES = 8972;

    private final List<Datagram> replicated = new ArrayList<>();
    private Rig rig;
    private Sender sender;
    private Receiver receiver;
    private int leader;
    private int follower;

    @AfterEach
    void everyMessageIsReadWhereItWasAcknowledged() {
        rig.await("all has been read", () -> receiver.positions.equals(sender.positions));
        assertThat(sender.failures).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {1500, 4000, 9001, 65_536})
    void datagramsGrowToTheRoutesMtuUpToJumboFrames(int routeMtu) {
        start(Settings.AUTO_MTU, routeMtu);

        sender.publish(500);

        assertThat(longestDatagram()).isEqualTo(Math.min(JUMBO_BYTES, routeMtu - Wire.IP_AND_UDP_HEADER_BYTES));
        assertThat(count(leader, Counter.REPAIR_BYTES_SENT)).isZero();
    }

    @Test
    void mtuThatIsSetIsNeverExceeded() {
        start(1500, 9000);

        sender.publish(500);

        assertThat(longestDatagram()).isEqualTo(Wire.USUAL_DATAGRAM_BYTES);
    }

    @Test
    void pathThatSilentlyDropsJumboFramesIsProbedEverMoreRarely() {
        start(Settings.AUTO_MTU, 9000);
        narrowTo(Wire.USUAL_DATAGRAM_BYTES);

        publishFor(2 * SECOND);

        long probes = replicated.stream()
                .filter(datagram -> datagram.bytes().length > Wire.USUAL_DATAGRAM_BYTES)
                .count();
        assertThat(probes).as("to two followers, after 0, 10, 30 ... 1,270 ms").isBetween(2L, 16L);
    }

    @Test
    void pathThatShrinksCostsMillisecondsAndIsUsedInFullOnceItIsMended() {
        start(Settings.AUTO_MTU, 9000);
        sender.publish(500);
        int epoch = rig.nodes[leader].state().epoch();

        narrowTo(Wire.USUAL_DATAGRAM_BYTES);
        long narrowedNs = rig.world.nowNs();
        sender.publish(50);

        assertThat(rig.world.nowNs() - narrowedNs).isLessThan(10 * MS);
        assertThat(count(leader, Counter.REPAIR_BYTES_SENT)).isPositive();
        narrowTo(Integer.MAX_VALUE);
        rig.world.runFor(100 * MS);
        replicated.clear();
        sender.publish(500);
        assertThat(replicated)
                .filteredOn(each -> each.bytes().length == JUMBO_BYTES)
                .hasSizeGreaterThan(10);
        assertThat(rig.nodes[leader].state().epoch()).isEqualTo(epoch);
    }

    @Test
    void followerThatIsShortOfTimeIsHelpedUntilTheLoadFalls() {
        overloadFollower();

        replicated.clear();
        sender.publish(200);
        assertThat(replicated).anyMatch(this::isToSecondReceiver).noneMatch(this::isToConsensusThread);

        rig.world.runFor(300 * MS);
        replicated.clear();
        sender.publish(1);
        assertThat(replicated).anyMatch(this::isToConsensusThread).noneMatch(this::isToSecondReceiver);
    }

    @Test
    void followerWhoseSecondReceiverCannotBeReachedGoesOnAlone() {
        overloadFollower();

        rig.fabric.setBlocked(rig.hosts.get(leader), secondReceiverAddress(), true);
        sender.publish(20);

        awaitFollowerLevel();
    }

    @Test
    void secondReceiverThatWakesAfterAnElectionChangesNothing() {
        overloadFollower();
        taskOfFollower("core").chargeForWork(0);
        taskOfFollower("replicator-" + leader).hold(SECOND);
        rig.fabric.cut(rig.hosts.get(leader), rig.hosts.get(otherFollower()));
        rig.world.runFor(MS);
        Sender lost = new Sender(rig, rig.outside, 2);
        replicated.clear();
        rig.await(
                "the second receiver has a record that nobody else has",
                () -> replicated.stream()
                        .anyMatch(datagram -> isToSecondReceiver(datagram) && datagram.bytes().length > 150));
        rig.programs[leader].kill();
        lost.program.kill();

        rig.await("another node leads", () -> rig.leader() >= 0);
        sender.publish(20);
        rig.world.runFor(SECOND);
        Receiver fromItsMemory = new Receiver(rig, List.of(rig.cluster.feedAddress(follower)));
        rig.await("all has been read there", () -> fromItsMemory.positions.equals(sender.positions));

        assertThat(rig.programs[follower].isAlive()).isTrue();
        assertThat(count(follower, Counter.BATCHES_REJECTED)).isZero();
        assertThat(count(follower, Counter.MALFORMED_DATAGRAMS)).isZero();
    }

    private void start(int mtu, int routeMtu) {
        rig = new Rig(Rig.settings(Long.MAX_VALUE, 16, 64 << 10, 1 << 30).toBuilder()
                .mtu(mtu)
                .build());
        rig.fabric.setRouteMtu(routeMtu);
        leader = rig.leader();
        follower = rig.follower();
        rig.tap(datagram -> {
            UnsafeBuffer bytes = new UnsafeBuffer(datagram.bytes());
            if (new MessageHeaderDecoder().wrap(bytes, 0).templateId() == ReplicateDecoder.TEMPLATE_ID) {
                replicated.add(datagram);
            }
        });
        sender = new Sender(rig, rig.outside, 1).awaitOpen();
        receiver = new Receiver(rig);
        // A replicator that is slow to start has whole jumbo frames to send.
        rig.programs[leader].tasks().stream()
                .filter(task -> task.name().startsWith("replicator"))
                .forEach(task -> task.chargeForWork(10));
    }

    private void overloadFollower() {
        start(1500, 1500);
        taskOfFollower("core").chargeForWork(20 * US);
        for (int round = 0; round < 20 && count(follower, Counter.SECOND_RECEIVER_STARTS) == 0; round++) {
            sender.publish(100);
        }
        assertThat(count(follower, Counter.SECOND_RECEIVER_STARTS)).isPositive();
        awaitFollowerLevel();
    }

    private void awaitFollowerLevel() {
        long commit = rig.nodes[leader].logCommit();
        rig.await("the follower has it all", () -> rig.nodes[follower].logEnd() >= commit);
    }

    private void publishFor(long durationNs) {
        for (long endNs = rig.world.nowNs() + durationNs; rig.world.nowNs() < endNs; rig.world.runFor(20 * MS)) {
            sender.publish(20);
        }
    }

    private void narrowTo(int datagramBytes) {
        rig.hosts.forEach(host -> rig.fabric.narrow(rig.hosts.get(leader), host, datagramBytes));
    }

    private int longestDatagram() {
        return replicated.stream().mapToInt(each -> each.bytes().length).max().orElseThrow();
    }

    private int otherFollower() {
        return IntStream.range(0, Rig.NODES)
                .filter(id -> id != leader && id != follower)
                .findFirst()
                .orElseThrow();
    }

    private Task taskOfFollower(String name) {
        return rig.programs[follower].tasks().stream()
                .filter(task -> task.name().equals(name))
                .findFirst()
                .orElseThrow();
    }

    private long secondReceiverAddress() {
        return rig.cluster.replicatorAddress(/* leader= */ follower, /* follower= */ leader);
    }

    private boolean isToSecondReceiver(Datagram datagram) {
        return datagram.to() == secondReceiverAddress();
    }

    private boolean isToConsensusThread(Datagram datagram) {
        return datagram.to() == rig.cluster.peerAddress(follower);
    }

    private long count(int node, Counter counter) {
        return rig.nodes[node].counters().get(counter);
    }
}
