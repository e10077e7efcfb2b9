package io.kestrel.checks;

import static io.kestrel.sim.seeds.Seeds.progress;
import static io.kestrel.sim.seeds.Seeds.speed;
import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Message;
import io.kestrel.client.Subscriber;
import io.kestrel.client.Via;
import io.kestrel.log.Counter;
import io.kestrel.log.From;
import io.kestrel.sim.seeds.OnManySeeds;
import io.kestrel.sim.world.Machine;
import io.kestrel.sim.world.Program;
import io.kestrel.transport.Address;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Network;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No node's link is full, so no delay that arises elsewhere may starve a reader. The stream is 1 MB/s, and all times are virtual. */
@OnManySeeds
@Order(0)
class IdleLinkTest implements Subscriber.Handler {
    private final Rig rig = new Rig(Rig.realisticSettings(Map.of()));
    private final Machine audience = rig.fabric.addMachine();
    private final Flow.Socket socket = new Flow.Socket(rig, rig.key(Grant.Role.PUBLISH, 1, 9));
    private final List<Subscriber> subscribers = new ArrayList<>();
    private final int leader = rig.leader();
    private final int follower = rig.follower();

    private int timesBehind;

    IdleLinkTest() {
        socket.steady(1, 1000, MS);
    }

    @ParameterizedTest(name = "{0} ms for each batch")
    @ValueSource(ints = {5, 20, 100})
    void subscribersThatWorkInBatchesAreNeverHeldBack(int workMs) {
        for (int i = 0; i < 4; i++) {
            subscribeInBatches(From.LIVE, workMs, 0.9);
        }

        requireAllKeepUp(8);

        speed(() -> assertThat(rig.nodes[follower].counters().get(Counter.LINK_BYTES_PER_SECOND))
                .isZero());
    }

    @Test
    void replayFromANodeThatHearsNoPeerIsNotHeldBack() {
        rig.world.runFor(20 * SECOND);
        long end = rig.nodes[follower].state().commit();
        rig.hosts.forEach(other -> rig.fabric.cut(other, rig.hosts.get(follower)));

        subscribeInBatches(From.START, 5, 1);

        assertThat(rig.world.runUntil(() -> subscribers.getFirst().position() >= end, 3 * SECOND))
                .isTrue();
    }

    @Test
    void liveSubscribersKeepUpThoughTheNodesJitter() {
        jitterBetweenNodes();
        subscribe(follower, 3);

        requireAllKeepUp(8);
    }

    @Test
    void leadersSubscribersKeepUpThoughTheNodesJitter() {
        jitterBetweenNodes();
        subscribe(leader, 3);

        requireAllKeepUp(8);
    }

    @Test
    void subscribersKeepUpWithALeaderThatHoldsPublishersBack() {
        rig.drives.forEach(drive -> drive.limitTo(2 << 20));
        socket.runaway(2, 1000);
        jitterBetweenNodes();
        rig.world.runFor(5 * SECOND);
        subscribe(leader, 6);

        rig.world.runFor(8 * SECOND);

        speed(() -> assertThat(timesBehind).isZero());
    }

    @Test
    void distantSubscribersKeepUpWithALeaderThatHoldsPublishersBack() {
        delay(audience, rig.hosts.get(leader), () -> 50 * MS);

        subscribersKeepUpWithALeaderThatHoldsPublishersBack();
    }

    @Test
    void subscribersKeepUpThoughTheirOwnNetworkJitters() {
        delay(audience, rig.hosts.get(follower), () -> rig.world.random().nextLong(25 * MS));
        subscribe(follower, 3);

        requireAllKeepUp(8);
    }

    @Test
    void subscribersKeepUpThoughManyDatagramsAreLostAtRandom() {
        requireAllKeepUpThroughLoss(0.15);
    }

    @Test
    void subscribersKeepUpThoughTwoDatagramsInFiveAreLost() {
        requireAllKeepUpThroughLoss(0.4);
    }

    @Test
    void subscribersKeepUpThoughEveryOtherDatagramIsLost() {
        requireAllKeepUpThroughLoss(0.5);
    }

    @ParameterizedTest(name = "{0} lost")
    @ValueSource(doubles = {0.15, 0.4})
    @OnManySeeds(seeds = 4, fastOn = 4, expectsSlow = true)
    @KnownIssue("hang-4")
    void subscribersTwoMillisecondsAwayKeepUpThroughHeavyLoss(double lostShare) {
        subscribeOverLossyPath(lostShare, 2 * MS);

        requireAllKeepUp(10);
    }

    @ParameterizedTest(name = "{0} ms away, by up to {1} ms")
    @CsvSource({"40, 5", "10, 15"})
    @OnManySeeds(seeds = 4, fastOn = 4)
    void subscribersKeepUpThoughTheirPathReordersDatagrams(int roundTripMs, int reorderMs) {
        subscribeOverReorderingPath(roundTripMs, reorderMs);

        requireAllKeepUp(8);
    }

    @Test
    void nearSubscribersNeverFallBehindThoughTheirPathReordersDatagrams() {
        subscribeOverReorderingPath(0, 5);

        requireAllKeepUp(8);
    }

    /** The stream is 2 MB/s. */
    private void subscribeOverReorderingPath(int roundTripMs, int reorderMs) {
        socket.steady(2, 1000, MS);
        Machine host = rig.hosts.get(follower);
        rig.fabric.cut(host, audience);
        rig.tap(datagram -> {
            if (isOn(host, datagram.from()) && isOn(audience, datagram.to())) {
                rig.fabric.deliver(
                        datagram, roundTripMs * MS + rig.world.random().nextLong(reorderMs * MS));
            }
        });
        subscribe(follower, 3);

        requireAllKeepUp(8);
    }

    private void subscribeOverLossyPath(double lostShare, long delayNs) {
        Machine host = rig.hosts.get(follower);
        rig.fabric.cut(host, audience);
        rig.tap(datagram -> {
            if (isOn(host, datagram.from()) && isOn(audience, datagram.to()) && !rig.world.chance(lostShare)) {
                rig.fabric.deliver(datagram, delayNs);
            }
        });
        subscribe(follower, 6);
    }

    private void requireAllKeepUpThroughLoss(double lostShare) {
        subscribeOverLossyPath(lostShare, 50_000);

        rig.world.runFor(10 * SECOND);

        assertThat(subscribers).as("nobody starves").allMatch(subscriber -> subscriber.position() > end() / 2);
        speed(() -> assertThat(subscribers.stream().map(subscriber -> end() - subscriber.position()))
                .allMatch(bytes -> bytes < 1_000_000));
    }

    @Test
    void queueOnTheWayIntoTheLeaderStarvesNoReaderOfAFollower() {
        subscribe(follower, 1);
        rig.world.runFor(SECOND);
        delay(
                rig.hosts.get(follower),
                rig.hosts.get(leader),
                () -> rig.world.nowNs() % (3 * SECOND) < 50 * MS ? 0 : 40 * MS);

        requireAllKeepUp(40);
    }

    @ParameterizedTest(name = "every {0} ms")
    @ValueSource(ints = {100, 300, 700})
    void queueThatComesAndGoesStarvesNoReaderOfAFollower(int periodMs) {
        subscribe(follower, 3);
        delay(
                rig.hosts.get(follower),
                rig.hosts.get(leader),
                () -> rig.world.nowNs() % (periodMs * MS) < 50 * MS ? 20 * MS : 0);

        requireAllKeepUp(20);
    }

    @Test
    void subscribersKeepUpThoughTheirFollowersLinkStallsSeveralTimesASecond() {
        requireTwoFastSubscribersKeepUp(nowNs -> nowNs + Math.max(0, 30 * MS - nowNs % (200 * MS)), 50_000);
    }

    @ParameterizedTest(name = "for {0} ms in every {1}")
    @CsvSource({"8, 70", "15, 100", "80, 500"})
    void subscribersKeepUpThroughShorterAndLongerStalls(int stallMs, int periodMs) {
        requireTwoFastSubscribersKeepUp(nowNs -> nowNs + Math.max(0, stallMs * MS - nowNs % (periodMs * MS)), 50_000);
    }

    @Test
    void subscribersKeepUpThoughTheirFollowersPathGetsAMillisecondLonger() {
        requireTwoFastSubscribersKeepUp(nowNs -> nowNs, MS);
    }

    @Test
    void subscribersKeepUpOnASteadyLinkThatTheyHalfFill() {
        requireTwoFastSubscribersKeepUp(nowNs -> nowNs, 50_000);
    }

    /** The stream is 5 MB/s, and the follower's link carries 25. {@code openAtNs} says when that link next works. */
    private void requireTwoFastSubscribersKeepUp(LongUnaryOperator openAtNs, long delayNs) {
        socket.steady(2, 4000, MS);
        Machine host = rig.hosts.get(follower);
        long nsPerByte = 40;
        AtomicLong freeNs = new AtomicLong();
        for (Machine to : List.of(audience, rig.hosts.get(leader), rig.hosts.get(3 - leader - follower))) {
            rig.fabric.cut(host, to);
            rig.tap(datagram -> {
                if (isOn(host, datagram.from()) && isOn(to, datagram.to())) {
                    long nowNs = rig.world.nowNs();
                    freeNs.set(
                            openAtNs.applyAsLong(Math.max(nowNs, freeNs.get())) + datagram.bytes().length * nsPerByte);
                    rig.fabric.deliver(datagram, freeNs.get() - nowNs + delayNs);
                }
            });
        }
        subscribe(follower, 2);

        requireAllKeepUp(4);
    }

    @Test
    void nodeCatchesUpThoughTheNodesJitter() {
        rig.programs[follower].kill();
        rig.world.runFor(20 * SECOND);
        jitterBetweenNodes();

        rig.start(follower);

        assertThat(rig.world.runUntil(() -> rig.nodes[follower].state().commit() > end() - 200_000, 15 * SECOND))
                .isTrue();
    }

    @Test
    void followerThatComesBackWithAnotherClockSeesNoQueue() {
        rig.world.runFor(SECOND);
        Machine host = rig.hosts.get(follower);
        rig.programs[follower].kill();
        host.resume(new Machine.Uptime(Map.of(), host.uptime().clockOffsetNs() - 200 * MS));

        rig.start(follower);

        assertThat(rig.world.runUntil(
                        () -> rig.nodes[follower].counters().get(Counter.LINK_QUEUE_MICROSECONDS) > 100_000, SECOND))
                .isFalse();
    }

    @Override
    public void onMessage(Message message) {}

    @Override
    public void onFellBehind(long position) {
        timesBehind++;
    }

    private void requireAllKeepUp(int seconds) {
        long before = end();
        rig.world.runFor(seconds * SECOND);

        progress(end() - before, seconds * 900_000L);
        speed(() -> assertThat(subscribers.stream().map(subscriber -> end() - subscriber.position()))
                .allMatch(bytes -> bytes < 1_000_000));
        speed(() -> assertThat(timesBehind).isZero());
    }

    private long end() {
        return rig.nodes[leader].state().commit();
    }

    private void subscribe(int node, int count) {
        for (int i = 0; i < count; i++) {
            subscribers.add(rig.subscribe(audience.start("subscriber"), From.LIVE, at(node), this));
        }
    }

    private void subscribeInBatches(From from, int workMs, double share) {
        Program program = audience.start("subscriber");
        Network network = program.host().networks().get();
        Subscriber subscriber = new Subscriber(
                program.host(), network, rig.cluster, rig.key(Grant.Role.SUBSCRIBE, 0), from, at(follower));
        subscribers.add(subscriber);
        Rig.run(program, network, () -> {
            boolean hasWork = false;
            while (subscriber.poll(this) > 0) {
                hasWork = true;
            }
            long workNs = hasWork && rig.world.chance(share) ? workMs * MS : 0;
            program.tasks().forEach(task -> task.hold(workNs));
        });
    }

    private Subscriber.Options at(int node) {
        return new Subscriber.Options(Via.UDP, List.of(rig.cluster.feedAddress(node)));
    }

    private void jitterBetweenNodes() {
        for (Machine from : rig.hosts) {
            rig.hosts.stream()
                    .filter(to -> to != from)
                    .forEach(to -> delay(from, to, () -> rig.world.random().nextLong(20 * MS)));
        }
    }

    private static boolean isOn(Machine host, long address) {
        return Address.ip(address) == Address.ip(host.address(0));
    }

    /** However little is sent. The datagrams from one socket keep their order. */
    private void delay(Machine from, Machine to, LongSupplier delayNs) {
        Map<Long, Long> arrivalsNs = new HashMap<>();
        rig.fabric.cut(from, to);
        rig.tap(datagram -> {
            if (isOn(from, datagram.from()) && isOn(to, datagram.to())) {
                long nowNs = rig.world.nowNs();
                rig.fabric.deliver(
                        datagram,
                        arrivalsNs.merge(datagram.from(), nowNs + 50_000 + delayNs.getAsLong(), Math::max) - nowNs);
            }
        });
    }
}
