package io.kestrel.checks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.client.Cluster;
import io.kestrel.client.Message;
import io.kestrel.client.Publisher;
import io.kestrel.client.Subscriber;
import io.kestrel.client.Via;
import io.kestrel.log.Counter;
import io.kestrel.log.From;
import io.kestrel.server.relay.Relay;
import io.kestrel.sim.world.Datagram;
import io.kestrel.sim.world.Machine;
import io.kestrel.sim.world.Program;
import io.kestrel.sim.world.World;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Key;
import io.kestrel.transport.Wire;
import io.kestrel.transport.wire.SupplyDecoder;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

/** Relays with several threads, and enough readers to share digests. Every subscriber hashes the positions and bytes that it gets. */
class BusyRelayTest {
    private static final int READERS = 24;
    private static final int THREADS = 4;

    private final Rig rig = new Rig(Long.MAX_VALUE, 256, 1 << 20);
    private final Sender sender = new Sender(rig, rig.hosts.getFirst(), 1).awaitOpen();
    private final Machine relayHost = rig.fabric.addMachine();
    private final SplittableRandom random = new SplittableRandom(1);
    private final List<Integer> payloadHashes = new ArrayList<>();
    private final Wire wire = new Wire(rig.cluster.settings().datagramBytes());
    private final SupplyDecoder supply = new SupplyDecoder();

    private long publishedBytes;
    private long digestTaggedBytes;

    private final class Reader implements Subscriber.Handler {
        final Key key = rig.key(Grant.Role.SUBSCRIBE, 0);
        final Program program = rig.outside.start("subscriber");
        final Subscriber subscriber;
        long hash;
        int count;

        Reader(Cluster cluster, Subscriber.Options options) {
            subscriber = Rig.subscribe(program, cluster, key, From.LIVE, options, this);
        }

        @Override
        public void onMessage(Message message) {
            hash = extend(hash, message.position(), Arrays.hashCode(message.bytes()));
            count++;
        }
    }

    BusyRelayTest() {
        rig.tap(datagram -> digestTaggedBytes += hasDigestTag(datagram) ? wire.restBytes() : 0);
    }

    @Test
    void manyReadersGetMostOfABusyStreamUnderSharedDigestsWithNoRepair() {
        Relay relay = startRelay(relayHost.start("relay"));
        List<Reader> readers = startReaders(READERS, Subscriber.Options.DEFAULTS, relayHost);

        publishBursts(100);

        assertAllHaveTheStream(readers);
        assertThat(digestTaggedBytes).isGreaterThan(READERS * publishedBytes / 2);
        assertThat(relay.counters().get(Counter.NAKS_RECEIVED)).isZero();
    }

    @Test
    void fewReadersAreSparedTheHash() {
        startRelay(relayHost.start("relay"));
        List<Reader> readers = startReaders(3, Subscriber.Options.DEFAULTS, relayHost);

        publishBursts(10);

        assertAllHaveTheStream(readers);
        assertThat(digestTaggedBytes).isZero();
    }

    /** A reader that took such a copy would find its checksum wrong, and turn to a node. */
    @Test
    void alteredCopyThatArrivesFirstIsDroppedForItsTag() {
        startRelay(relayHost.start("relay"));
        List<Reader> readers = startReaders(READERS, Subscriber.Options.DEFAULTS, relayHost);
        long sentByNodes = bytesSentByNodes();
        rig.tap(datagram -> {
            if (hasDigestTag(datagram)) {
                byte[] altered = datagram.bytes().clone();
                altered[random.nextInt(altered.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
                rig.fabric.deliver(new Datagram(datagram.from(), datagram.to(), altered), 0);
            }
        });

        publishBursts(30);

        assertAllHaveTheStream(readers);
        assertThat(digestTaggedBytes).isPositive();
        assertThat(bytesSentByNodes() - sentByNodes).isLessThan(publishedBytes * 5 / 4);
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
        digestTaggedBytes = 0;
        publishBursts(30);

        assertAllHaveTheStream(readers);
        assertThat(digestTaggedBytes).isPositive();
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

    private void killRelayOfSubscribersHost(Subscriber.Options options) {
        Program ownRelay = rig.outside.start("relay");
        startRelay(ownRelay);
        // The nodes then answer a subscriber long before the other relay does.
        rig.moveAway(relayHost, 4 * World.MS);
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

    private Relay startRelay(Program program) {
        Key key = rig.key(Grant.Role.RELAY, 0);
        Relay relay = new Relay(
                program.host(), rig.cluster, key, addressOn(program.machine()), List.of(), new Relay.Options(THREADS));
        relay.workers().forEach(program::run);
        rig.await("the relay is current", relay::isCurrent);
        return relay;
    }

    private List<Reader> startReaders(int count, Subscriber.Options options, Machine... relayHosts) {
        List<Long> relays = Stream.of(relayHosts).map(BusyRelayTest::addressOn).toList();
        Cluster cluster = new Cluster(rig.cluster.id(), rig.cluster.nodes(), relays, rig.cluster.settings());
        List<Reader> readers =
                Stream.generate(() -> new Reader(cluster, options)).limit(count).toList();
        rig.await("all have found the stream", () -> readers.stream().allMatch(it -> it.subscriber.isLocated()));
        rig.world.runFor(World.SECOND);
        return readers;
    }

    /** About 7 MB a second, of uneven sizes. */
    private void publishBursts(int bursts) {
        for (int burst = 0; burst < bursts; burst++) {
            for (int left = random.nextInt(1, 150); left > 0; left--) {
                byte[] payload = new byte[random.nextInt(1, 1000)];
                random.nextBytes(payload);
                rig.await(
                        "a message is accepted",
                        () -> sender.publisher.offer(new UnsafeBuffer(payload), 0, payload.length)
                                == Publisher.Offer.ACCEPTED);
                payloadHashes.add(Arrays.hashCode(payload));
                publishedBytes += payload.length;
            }
            rig.world.runFor(5 * World.MS);
        }
    }

    private void assertAllHaveTheStream(List<Reader> readers) {
        int count = payloadHashes.size();
        rig.await(
                "all are delivered",
                () -> sender.positions.size() == count && readers.stream().allMatch(it -> it.count >= count));
        long expected = 0;
        for (int i = 0; i < count; i++) {
            expected = extend(expected, sender.positions.get(i + 1L), payloadHashes.get(i));
        }
        assertThat(readers).extracting(reader -> reader.hash).containsOnly(expected);
    }

    private boolean hasDigestTag(Datagram datagram) {
        return isSupply(datagram) && supply.hasDigestTag() != 0;
    }

    private boolean isSupply(Datagram datagram) {
        return wire.open(new UnsafeBuffer(datagram.bytes()), 0, datagram.bytes().length) == SupplyDecoder.TEMPLATE_ID
                && wire.read(supply);
    }

    private long bytesSentByNodes() {
        return Stream.of(rig.nodes)
                .mapToLong(node -> node.counters().get(Counter.FEED_BYTES_SENT))
                .sum();
    }

    private static long addressOn(Machine host) {
        return host.address(8000);
    }

    private static long extend(long hash, long position, int payloadHash) {
        return (hash * 31 + position) * 31 + payloadHash;
    }
}
