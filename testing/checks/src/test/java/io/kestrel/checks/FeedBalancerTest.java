package io.kestrel.checks;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Cluster;
import io.kestrel.client.Subscriber;
import io.kestrel.client.Via;
import io.kestrel.log.Counter;
import io.kestrel.log.Filter;
import io.kestrel.log.From;
import io.kestrel.server.feed.Feed;
import io.kestrel.server.relay.Relay;
import io.kestrel.sim.Counterfeit;
import io.kestrel.sim.seeds.OnManySeeds;
import io.kestrel.sim.world.Datagram;
import io.kestrel.sim.world.Program;
import io.kestrel.sim.world.Weather;
import io.kestrel.sim.world.World;
import io.kestrel.transport.Feeds;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Host;
import io.kestrel.transport.Network;
import io.kestrel.transport.Secret;
import io.kestrel.transport.wire.TicketRequestEncoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

/** A reader that a relay has moved to another of its threads must be no worse off than one that has stayed. */
class FeedBalancerTest extends RelayFixture {
    private final Program relayProgram = relayHost.start("relay");
    private final Relay relay = startRelay(relayProgram, new Relay.Options(8));
    private final long relayAddress = addressOn(relayHost);
    private final Cluster cluster = rig.cluster.withRelays(List.of(relayAddress));
    private Filter filter = Filter.ALL;

    /** A subscriber with a key of its own, which checks each message. Two with the same seed choose the same session IDs. */
    private final class Visitor {
        final Program program = rig.outside.start("visitor");
        final Subscriber subscriber;
        long lastSeq;

        Visitor(long seed) {
            Host own = program.host();
            Host host =
                    new Host(own.clock(), own.wallClock(), new SplittableRandom(seed), own.memory(), own.networks());
            Network network = host.networks().get();
            Subscriber.Options options = new Subscriber.Options(Via.UDP, List.of(relayAddress)).with(filter);
            subscriber = new Subscriber(host, network, cluster, rig.key(Grant.Role.SUBSCRIBE, 0), From.LIVE, options);
            Rig.run(
                    program,
                    network,
                    () -> subscriber.poll(message -> {
                        assertThat(lastSeq).isIn(0L, message.seq() - 1);
                        lastSeq = message.seq();
                        assertThat(Arrays.hashCode(message.bytes())).isEqualTo(payloadHashes.get((int) lastSeq - 1));
                    }));
        }
    }

    FeedBalancerTest() {
        super(0);
    }

    @Test
    void floodOfTicketRequestsDelaysNoMovedReadersRenewal() {
        List<Visitor> visitors = settle(20);
        long flooder = rig.outside.address(9);
        List<Long> renewers = new ArrayList<>();
        rig.tap(datagram -> {
            int type = wire.open(new UnsafeBuffer(datagram.bytes()), 0, datagram.bytes().length);
            if (type == TicketRequestEncoder.TEMPLATE_ID
                    && datagram.to() == relayAddress
                    && datagram.from() != flooder) {
                renewers.add(datagram.from());
            }
        });
        Secret rubbish = Secret.random(random);

        // Each reader renews once in this time, and asks again only if the relay drops its request.
        for (int ms = 0; ms < 5000; ms++) {
            for (int i = 0; i < 50; i++) {
                wire.begin(new TicketRequestEncoder())
                        .session(random.nextLong())
                        .role(-1);
                byte[] request = Counterfeit.underSharedKey(Counterfeit.draftIn(wire), rubbish);
                rig.fabric.deliver(new Datagram(flooder, relayAddress, request), i * 20L * World.US);
            }
            rig.world.runFor(World.MS);
        }

        assertAllGetTheNextBursts(visitors);
        assertThat(renewers).doesNotHaveDuplicates().hasSameSizeAs(visitors);
    }

    @Test
    void readerThatCopiesAnothersSessionIdDoesNotEvictItByBeingMoved() {
        List<Visitor> victims = settle(20);

        for (int wave = 0; wave < 60; wave++) {
            List<Visitor> copies =
                    LongStream.range(0, victims.size()).mapToObj(Visitor::new).toList();
            for (int step = 0; step < 30; step++) {
                publishOne();
                rig.world.runFor(15 * World.MS);
                assertThat(victims).allMatch(victim -> victim.lastSeq == payloadHashes.size());
            }
            for (Visitor copy : copies) {
                copy.subscriber.close();
                copy.program.kill();
            }
        }
    }

    @Test
    @OnManySeeds(seeds = 4, fastOn = 4)
    void readersThatComeAndGoMissNothingThroughBadWeatherAndStalledThreadsAndLeaveNoSessionBehind() {
        var chance = rig.world.stream("visitors");
        List<Visitor> visitors = new ArrayList<>();
        rig.fabric.setWeather(new Weather(0.03, 0.05, 0.01, 0.02, World.MS));
        for (int wave = 0; wave < 40; wave++) {
            for (int leaving = chance.nextInt(visitors.size() + 1); leaving > 0; leaving--) {
                Visitor visitor = visitors.remove(chance.nextInt(visitors.size()));
                if (chance.nextInt(4) > 0) {
                    visitor.subscriber.close();
                }
                visitor.program.kill();
            }
            while (visitors.size() < READERS) {
                visitors.add(new Visitor(chance.nextLong()));
            }
            for (int step = 0; step < 5; step++) {
                var threads = relayProgram.tasks();
                threads.get(chance.nextInt(threads.size())).hold(chance.nextLong(120 * World.MS));
                publishBursts(1);
                rig.world.runFor(chance.nextLong(150 * World.MS));
            }
        }
        rig.fabric.setWeather(Weather.CALM);

        assertAllGetTheNextBursts(visitors);
        // A dead reader's last datagram may straggle for two seconds, and its session ends at the first sweep after the
        // timeout.
        rig.world.runFor(2 * World.SECOND + Feeds.SESSION_TIMEOUT_NS + 200 * World.MS);
        assertThat(relay.counters().get(Counter.SUBSCRIBERS)).isEqualTo(READERS);
    }

    @Test
    void filteredReadersAreEvenedOutTooAndMissNothingOnALossyNetwork() {
        filter = Filter.ofTopics(LongStream.range(0, 100).map(half -> 2 * half).toArray())
                .orClient(1);
        rig.fabric.setWeather(new Weather(0.03, 0.05, 0.01, 0.02, World.MS));
        List<Visitor> visitors = LongStream.range(0, 24).mapToObj(Visitor::new).toList();
        for (int step = 0; step < 60; step++) {
            publishBursts(1);
            rig.world.runFor(30 * World.MS);
        }

        assertAllGetTheNextBursts(visitors);
        assertThat(relay.workers().stream().filter(Feed.class::isInstance).map(feed -> ((Feed) feed).readers()))
                .containsOnly(3);
    }

    private List<Visitor> settle(int count) {
        List<Visitor> visitors =
                LongStream.range(0, count).mapToObj(Visitor::new).toList();
        rig.world.runFor(2 * World.SECOND);
        return visitors;
    }

    private void assertAllGetTheNextBursts(List<Visitor> visitors) {
        rig.await("all have found the stream", () -> visitors.stream().allMatch(it -> it.subscriber.isLocated()));
        publishBursts(5);
        rig.await("all are delivered", () -> visitors.stream().allMatch(it -> it.lastSeq == payloadHashes.size()));
    }
}
