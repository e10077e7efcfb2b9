package io.kestrel.checks;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Cluster;
import io.kestrel.client.Subscriber;
import io.kestrel.client.Via;
import io.kestrel.log.Counter;
import io.kestrel.log.From;
import io.kestrel.server.relay.Relay;
import io.kestrel.sim.world.Machine;
import io.kestrel.sim.world.Program;
import io.kestrel.sim.world.World;
import io.kestrel.transport.Grant;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;

/** Readers that want more than their links carry lose time, but none stands still. All times are virtual. */
@Order(0)
class OverloadTest {
    private static final int CROWD = 100;

    private final Rig rig = new Rig(Long.MAX_VALUE, 2 * CROWD);
    private final Sender sender = new Sender(rig, rig.hosts.getFirst(), 1).awaitOpen();

    @Test
    void moreReplaysThanAFeedHasSlotsAllGetTheirShare() {
        sender.publish(8_000);
        rig.fabric.throttle(rig.hosts.get(rig.follower()), rig.outside, 4 << 20, 64 << 10);
        List<Subscriber> crowd = IntStream.range(0, CROWD)
                .mapToObj(i -> subscribe(
                        rig.outside,
                        rig.cluster,
                        From.position(sender.positions.get(1 + 64L * i)),
                        new Subscriber.Options(Via.UDP, List.of(rig.cluster.feedAddress(rig.follower())))))
                .toList();
        rig.await("all have found their places", () -> crowd.stream().allMatch(Subscriber::isLocated));

        List<Long> starts = crowd.stream().map(Subscriber::position).toList();
        Supplier<LongSummaryStatistics> read = () -> IntStream.range(0, CROWD)
                .mapToLong(i -> crowd.get(i).position() - starts.get(i))
                .summaryStatistics();

        rig.await("the fastest has read a good deal", () -> read.get().getMax() >= 256 << 10);

        assertThat(read.get().getMin()).isGreaterThan(read.get().getMax() / 4);
        long last = sender.positions.get(8_000L);
        while (crowd.stream().anyMatch(reader -> reader.position() <= last)) {
            List<Long> marks = crowd.stream().map(Subscriber::position).toList();
            rig.await(
                    "every unfinished replay advances",
                    () -> IntStream.range(0, CROWD)
                            .allMatch(i -> marks.get(i) > last || crowd.get(i).position() > marks.get(i)));
        }
    }

    @Test
    void subscribersWaitForTheRelayOnTheirHostWhileItLooksForASourceButNotOnceItIsDead() {
        Program relay = rig.outside.start("relay");
        start(relay);
        Cluster cluster = withRelayOn(rig.outside);
        Subscriber subscriber = subscribe(rig.outside, cluster, From.LIVE, Subscriber.Options.DEFAULTS);
        rig.await("it reads shared memory", () -> subscriber.via() == Via.SHM);

        rig.hosts.forEach(host -> rig.fabric.cut(host, rig.outside));
        assertThat(rig.world.runUntil(() -> subscriber.via() == Via.UDP, World.SECOND))
                .as("it left")
                .isFalse();
        rig.hosts.forEach(host -> rig.fabric.mend(host, rig.outside));
        relay.kill();

        sender.publish(1);
        rig.await("it reads from a node", () -> subscriber.position() > sender.positions.get(1L));
    }

    @Test
    void readersStayWithARelayThatTrailsInsteadOfFallingOnTheNodes() {
        Relay relay = start(rig.outside.start("relay"));
        Subscriber subscriber =
                subscribe(rig.fabric.addMachine(), withRelayOn(rig.outside), From.LIVE, Subscriber.Options.DEFAULTS);
        rig.await("it reads from the relay", () -> relay.counters().get(Counter.SUBSCRIBERS) == 1);
        rig.hosts.forEach(host -> rig.fabric.throttle(host, rig.outside, 256 << 10, 16 << 10));

        List<Boolean> current = new ArrayList<>();
        for (int i = 0; i < 100; i++) {
            sender.publish(10);
            rig.world.runFor(20 * World.MS);
            current.add(relay.isCurrent());
            assertThat(subscriber.position()).isLessThanOrEqualTo(relay.commit());
        }

        assertThat(current).contains(false);
        rig.await("it has everything", () -> subscriber.position() > sender.positions.get(1000L));
    }

    private Relay start(Program program) {
        Relay relay = new Relay(
                program.host(), rig.cluster, rig.key(Grant.Role.RELAY, 0), relayOn(program.machine()), List.of());
        relay.workers().forEach(program::run);
        rig.await("the relay is current", relay::isCurrent);
        return relay;
    }

    private Cluster withRelayOn(Machine host) {
        return new Cluster(rig.cluster.id(), rig.cluster.nodes(), List.of(relayOn(host)), rig.cluster.settings());
    }

    private static long relayOn(Machine host) {
        return host.address(8000);
    }

    private Subscriber subscribe(Machine host, Cluster cluster, From from, Subscriber.Options options) {
        return Rig.subscribe(
                host.start("subscriber"), cluster, rig.key(Grant.Role.SUBSCRIBE, 0), from, options, _ -> {});
    }
}
