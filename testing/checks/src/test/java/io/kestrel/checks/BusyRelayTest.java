package io.kestrel.checks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.client.Cluster;
import io.kestrel.client.Subscriber;
import io.kestrel.client.Via;
import io.kestrel.log.Counter;
import io.kestrel.server.feed.Feed;
import io.kestrel.server.relay.Relay;
import io.kestrel.sim.world.Datagram;
import io.kestrel.sim.world.Program;
import io.kestrel.sim.world.World;
import java.io.UncheckedIOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Relays with several threads, and many readers. */
class BusyRelayTest extends RelayFixture {
    BusyRelayTest() {
        super(0);
    }

    @Test
    void manyReadersGetMostOfABusyStreamFromTheRelayWithNoRepair() {
        Relay relay = startRelay(relayHost.start("relay"));
        List<Reader> readers = startReaders(READERS, Subscriber.Options.DEFAULTS, relayHost);

        publishBursts(100);

        assertAllHaveTheStream(readers);
        assertThat(relayedBytes).isGreaterThan(READERS * publishedBytes / 2);
        assertThat(relay.counters().get(Counter.NAKS_RECEIVED)).isZero();
    }

    /** The relay has time to spare throughout, or turns busy in the middle. */
    @ParameterizedTest
    @ValueSource(longs = {Long.MAX_VALUE, 10 << 20})
    void readersGetTheStreamWhetherOrNotTheRelayTurnsBusy(long busyBytesPerSecond) {
        startRelay(relayHost.start("relay"), new Relay.Options(THREADS, busyBytesPerSecond));
        List<Reader> readers = startReaders(READERS, Subscriber.Options.DEFAULTS, relayHost);

        publishBursts(1);
        publishBursts(60);

        assertAllHaveTheStream(readers);
        assertThat(relayedBytes).isPositive();
    }

    @Test
    void readersEndUpEvenlyOnTheThreadsAndNoneLeavesTheRelayForThat() {
        Relay relay = startRelay(relayHost.start("relay"), new Relay.Options(8));
        Set<Long> suppliedByNodes = watchWhomTheNodesSupply();
        Cluster cluster = rig.cluster.withRelays(List.of(addressOn(relayHost)));
        List<Reader> readers = Stream.generate(() -> new Reader(cluster, Subscriber.Options.DEFAULTS))
                .limit(20)
                .toList();
        rig.await("all have found the stream", () -> readers.stream().allMatch(it -> it.subscriber.isLocated()));

        publishBursts(200);

        assertAllHaveTheStream(readers);
        assertThat(relay.workers().stream().filter(Feed.class::isInstance).map(feed -> ((Feed) feed).readers()))
                .containsExactlyInAnyOrder(2, 2, 2, 2, 3, 3, 3, 3);
        assertThat(suppliedByNodes).hasSize(1);
        assertThat(relay.counters().get(Counter.MALFORMED_DATAGRAMS)).isZero();
    }

    /** A reader that took such a copy would find its checksum wrong, and turn to a node. */
    @Test
    void alteredCopyThatArrivesFirstIsDroppedForItsTag() {
        startRelay(relayHost.start("relay"));
        List<Reader> readers = startReaders(READERS, Subscriber.Options.DEFAULTS, relayHost);
        long sentByNodes = countedByNodes(Counter.FEED_BYTES_SENT);
        rig.tap(datagram -> {
            if (isRelayed(datagram)) {
                byte[] altered = datagram.onWire().clone();
                altered[random.nextInt(altered.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
                rig.fabric.deliver(new Datagram(datagram.from(), datagram.to(), altered), 0);
            }
        });

        publishBursts(30);

        assertAllHaveTheStream(readers);
        assertThat(relayedBytes).isPositive();
        assertThat(countedByNodes(Counter.FEED_BYTES_SENT) - sentByNodes).isLessThan(publishedBytes * 5 / 4);
    }

    @Test
    void readersGetTheSameStreamThroughLossPausesAndARestartOfTheRelay() {
        Program relay = relayHost.start("relay");
        startRelay(relay);
        List<Reader> readers = startReaders(READERS, Subscriber.Options.DEFAULTS, relayHost);
        rig.fabric.throttle(relayHost, rig.outside, 200 << 20, 64 << 10);
        readers.getFirst().program.pause();

        publishBursts(150);
        relay.kill();
        publishBursts(10);
        startRelay(relayHost.start("relay"));
        readers.getFirst().program.resume();
        rig.world.runFor(2 * World.SECOND);
        relayedBytes = 0;
        publishBursts(30);

        assertAllHaveTheStream(readers);
        assertThat(relayedBytes).isPositive();
    }

    @Test
    void revokedReaderGetsNothingThatFollowsItsRevocation() {
        startRelay(relayHost.start("relay"));
        List<Reader> readers = startReaders(READERS, Subscriber.Options.DEFAULTS, relayHost);
        publishBursts(5);
        int allowed = payloadHashes.size();

        rig.revoke(readers.getFirst().key);
        publishBursts(5);

        assertAllHaveTheStream(readers.subList(1, READERS));
        assertThat(readers.getFirst().count).isLessThanOrEqualTo(allowed);
    }

    @Test
    void secondRelayCannotTakeAShareOfThePort() {
        startRelay(relayHost.start("relay"));

        assertThatThrownBy(() -> startRelay(relayHost.start("second"))).isInstanceOf(UncheckedIOException.class);
    }

    @Test
    void subscribersWhoseHostsRelayDiesTurnToAnotherRelayAndTakeNothingFromTheNodes() {
        killRelayOfSubscribersHost(Subscriber.Options.DEFAULTS);
    }

    @Test
    void subscribersThatNameOnlyTheDeadRelayTakeNothingFromTheNodesEither() {
        killRelayOfSubscribersHost(new Subscriber.Options(Via.AUTO, List.of(addressOn(rig.outside))));
    }

    @Test
    void subscribersWaitForAnotherRelayThatHasBegunToLetThemIn() {
        killRelayOfSubscribersHost(Subscriber.Options.DEFAULTS, 20 * World.MS);
    }

    private void killRelayOfSubscribersHost(Subscriber.Options options) {
        killRelayOfSubscribersHost(options, 4 * World.MS);
    }

    private void killRelayOfSubscribersHost(Subscriber.Options options, long otherRelayAwayNs) {
        Program ownRelay = rig.outside.start("relay");
        startRelay(ownRelay);
        // The nodes then answer a subscriber long before the other relay does.
        rig.moveAway(relayHost, otherRelayAwayNs);
        startRelay(relayHost.start("relay"));
        List<Reader> readers = startReaders(READERS, options, rig.outside, relayHost);
        assertThat(readers).allMatch(reader -> reader.subscriber.via() == Via.SHM);
        Set<Long> suppliedByNodes = new HashSet<>();
        rig.tap(datagram -> {
            if (isSupply(datagram) && datagram.from() != addressOn(relayHost)) {
                suppliedByNodes.add(datagram.to());
            }
        });
        publishBursts(1);
        Set<Long> relays = Set.copyOf(suppliedByNodes);

        ownRelay.kill();
        publishBursts(80);

        assertAllHaveTheStream(readers);
        assertThat(suppliedByNodes).hasSize(2).isEqualTo(relays);
    }
}
