package io.kestrel.checks;

import static io.kestrel.sim.seeds.Seeds.speed;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Subscriber;
import io.kestrel.client.Via;
import io.kestrel.log.Counter;
import io.kestrel.log.From;
import io.kestrel.server.relay.Relay;
import io.kestrel.sim.seeds.OnManySeeds;
import io.kestrel.sim.world.Machine;
import io.kestrel.sim.world.Mark;
import io.kestrel.sim.world.Program;
import io.kestrel.sim.world.World;
import io.kestrel.transport.Address;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Network;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Live readers of a follower whose link is busy. A message is 1 kB, and all times are virtual. */
@OnManySeeds
class CrowdedFollowerTest {
    private static final int CROWD = 40;

    private final Rig rig = new Rig(Long.MAX_VALUE, 256, 4 << 20);
    private final Sender sender = new Sender(rig, rig.outside, 1).awaitOpen().publish(1);
    private final Machine host = rig.fabric.addMachine();
    private final int first = rig.follower();
    private final int second = (first + 1) % Rig.NODES;
    private final List<Long> followers = List.of(rig.cluster.feedAddress(first), rig.cluster.feedAddress(second));

    private long queueNs;
    private long pausedUntilNs;
    private long handlingNs;
    private int moves;

    @Test
    void subscriberThatTrailsCatchesUpThoughOthersKeepAQueueOnTheLink() {
        queueOn(first);
        Subscriber tied = subscribe(followers.subList(0, 1));
        publishFor(500, 12);
        pausedUntilNs = rig.world.nowNs() + 300 * World.MS;

        for (int i = 0; i < 6; i++) {
            queueNs = 0;
            publishFor(20, 12);
            queueNs = 15 * World.MS;
            publishFor(480, 12);
        }

        assertIsWithinATenthOfASecond(tied.position(), 12);
    }

    @Test
    void replayDoesNotYieldToAQueueOnTheLinkWhileNobodyPublishes() {
        queueOn(first);
        publishFor(3000, 12);
        rig.world.runFor(3 * World.SECOND);
        Subscriber.Options options = new Subscriber.Options(Via.UDP, followers.subList(0, 1));
        Subscriber replay = rig.subscribe(host.start("subscriber"), From.START, options, _ -> {});
        rig.world.runFor(30 * World.MS);
        queueNs = 15 * World.MS;

        rig.world.runFor(2 * World.SECOND);

        assertIsWithinATenthOfASecond(replay.position(), 12);
    }

    @Test
    void aCrowdThatTrailsGetsNoSuchShareOfTheLinkThatPublishersWaitFor() {
        assertReplaysDoNotOverflowTheFollowersLinks(CROWD, 1000);
    }

    @Test
    void crowdThatIsFarBehindDoesNotOverflowTheFollowersLinks() {
        assertReplaysDoNotOverflowTheFollowersLinks(1, 2000);
    }

    private void assertReplaysDoNotOverflowTheFollowersLinks(int each, int behindMs) {
        Machine leader = rig.hosts.get(rig.leader());
        publishFor(behindMs, 12);
        for (int node : List.of(first, second)) {
            rig.fabric.throttle(rig.hosts.get(node), leader, 16 << 20, 512 << 10);
            Subscriber.Options options = new Subscriber.Options(Via.UDP, List.of(rig.cluster.feedAddress(node)));
            IntStream.range(0, each)
                    .forEach(_ -> rig.subscribe(leader.start("subscriber"), From.START, options, _ -> {}));
        }
        publishFor(500, 12);
        long overflowed = rig.world.count(Mark.LINK_QUEUE_OVERFLOWED);

        publishFor(2000, 12);

        speed(() -> assertThat(rig.world.count(Mark.LINK_QUEUE_OVERFLOWED)).isEqualTo(overflowed));
    }

    @Test
    void aSubscriberLeavesAFollowerThatCannotKeepItLive() {
        Subscriber subscriber = subscribe(followers);
        publishFor(300, 4);
        narrow(first, 2 << 20);

        publishFor(2000, 4);

        assertIsWithinATenthOfASecond(subscriber.position(), 4);
        speed(() -> assertThat(readers(second)).isOne());
    }

    @Test
    void relayLeavesAFollowerThatCannotKeepItLive() {
        Program program = host.start("relay");
        Relay relay =
                new Relay(program.host(), rig.cluster, rig.key(Grant.Role.RELAY, 0), host.address(8000), followers);
        relay.workers().forEach(program::run);
        publishFor(300, 4);
        narrow(first, 2 << 20);

        publishFor(1200, 4);

        assertIsWithinATenthOfASecond(relay.commit(), 4);
    }

    @Test
    void subscriberLosesNoTimeOnASessionThatTheOtherFollowerHasForgotten() {
        Subscriber subscriber =
                subscribe(List.of(rig.cluster.feedAddress(rig.leader()), followers.getFirst(), followers.getLast()));
        rig.world.runFor(12 * World.SECOND);
        rig.fabric.cut(rig.hosts.get(first), host);

        publishFor(200, 1);

        speed(() -> assertThat(subscriber.position()).isGreaterThan(sender.positions.get(150L)));
    }

    @Test
    void subscriberDoesNotGoStraightBackToAFollowerThatFellSilent() {
        queueOn(first);
        subscribe(followers);
        publishFor(500, 1);
        pausedUntilNs = rig.world.nowNs() + 160 * World.MS;

        publishFor(1000, 1);

        speed(() -> assertThat(readers(second)).isOne());
    }

    @Test
    void subscriberWouldRatherTrailThanReadFromTheLeader() {
        subscribe(List.of(followers.getFirst(), rig.cluster.feedAddress(rig.leader())));
        publishFor(300, 4);
        narrow(first, 2 << 20);

        publishFor(1500, 4);

        assertThat(rig.nodes[rig.leader()].counters().get(Counter.FEED_BYTES_SENT))
                .isZero();
    }

    @Test
    void subscriberThatIsItselfSlowStaysWithItsFollower() {
        Program program = host.start("subscriber");
        Network network = program.host().networks().get();
        Subscriber.Options options = new Subscriber.Options(Via.UDP, followers);
        Subscriber subscriber = new Subscriber(
                program.host(), network, rig.cluster, rig.key(Grant.Role.SUBSCRIBE, 0), From.LIVE, options);
        Rig.run(program, network, () -> {
            if (subscriber.poll(_ -> {}) > 0) {
                program.tasks().forEach(task -> task.hold(handlingNs));
            }
        });
        publishFor(300, 4);
        handlingNs = 40 * World.MS;

        publishFor(6000, 4);

        speed(() -> assertThat(sender.positions.get(sender.positions.size() - 1600L))
                .isGreaterThan(subscriber.position()));
        speed(() -> assertThat(rig.nodes[second].counters().get(Counter.FEED_BYTES_SENT))
                .isZero());
    }

    @Test
    void aReplayThatWasNeverLiveStays() {
        publishFor(500, 4);
        narrow(first, 2 << 20);
        rig.subscribe(host.start("subscriber"), From.START, new Subscriber.Options(Via.UDP, followers), _ -> {});

        publishFor(1500, 4);

        speed(() -> assertThat(rig.nodes[second].counters().get(Counter.FEED_BYTES_SENT))
                .isZero());
    }

    @Test
    void aCrowdThatNoFollowerCanServeMovesEverMoreRarely() {
        List<Subscriber> crowd =
                IntStream.range(0, CROWD).mapToObj(_ -> subscribe(followers)).toList();
        publishFor(300, 1);
        narrow(first, 1 << 20);
        narrow(second, 1 << 20);
        countMoves();

        publishFor(20_000, 1);

        speed(() -> assertThat(moves).isLessThan(7 * CROWD));
        speed(() -> assertThat(crowd.getFirst().position()).isGreaterThan(sender.positions.get(600L)));
        assertThat(crowd).as("nobody starves").allMatch(it -> it.position() > sender.positions.get(300L));
        assertThat(sender.failures).isEmpty();
    }

    @Test
    void subscribersThatLookForAFollowerDoNotAllTakeTheFirstToAnswer() {
        queueOn(second);
        queueNs = 15 * World.MS;
        IntStream.range(0, CROWD).forEach(_ -> subscribe(List.of()));

        rig.world.runFor(World.SECOND);

        speed(() -> assertThat(List.of(readers(first), readers(second))).allMatch(count -> count >= CROWD / 4));
    }

    /** A reader has moved when the stream comes to it from another host. */
    private void countMoves() {
        Map<Long, Integer> sources = new HashMap<>();
        rig.tap(datagram -> {
            if (isOn(host, datagram.to()) && datagram.bytes().length > Sender.PAYLOAD_BYTES) {
                Integer last = sources.put(datagram.to(), Address.ip(datagram.from()));
                moves += last != null && last != Address.ip(datagram.from()) ? 1 : 0;
            }
        });
    }

    /** What that node sends to the readers waits for {@link #queueNs}, however little it is. */
    private void queueOn(int node) {
        rig.fabric.cut(rig.hosts.get(node), host);
        rig.tap(datagram -> {
            boolean isOnLink = isOn(rig.hosts.get(node), datagram.from()) && isOn(host, datagram.to());
            if (isOnLink && rig.world.nowNs() >= pausedUntilNs) {
                rig.fabric.deliver(datagram, queueNs);
            }
        });
    }

    private static boolean isOn(Machine machine, long address) {
        return Address.ip(address) == Address.ip(machine.address(0));
    }

    private void narrow(int node, long bytesPerSecond) {
        rig.fabric.throttle(rig.hosts.get(node), host, bytesPerSecond, 32 << 10);
    }

    private long readers(int node) {
        return rig.nodes[node].counters().get(Counter.SUBSCRIBERS);
    }

    private void publishFor(int millis, int perMs) {
        for (int i = 0; i < millis; i++) {
            for (int k = 0; k < perMs; k++) {
                sender.offer();
            }
            rig.world.runFor(World.MS);
        }
    }

    private void assertIsWithinATenthOfASecond(long position, int perMs) {
        speed(() -> assertThat(sender.positions).hasSizeGreaterThan(1000 * perMs));
        speed(() -> assertThat(sender.positions.values().stream()
                        .filter(it -> it > position)
                        .count())
                .as("messages behind")
                .isLessThan(100L * perMs));
    }

    private Subscriber subscribe(List<Long> feeds) {
        return rig.subscribe(host.start("subscriber"), From.LIVE, new Subscriber.Options(Via.UDP, feeds), _ -> {});
    }
}
