package io.kestrel.checks;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Cluster;
import io.kestrel.client.Message;
import io.kestrel.client.Publisher;
import io.kestrel.client.Subscriber;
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
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.agrona.concurrent.UnsafeBuffer;

/** A publisher of uneven bursts, relays with several threads, and their subscribers. Every subscriber hashes the positions and bytes that it gets. */
abstract class RelayFixture {
    static final int READERS = 24;
    static final int THREADS = 4;

    final Rig rig;
    final Sender sender;
    final Machine relayHost;
    final SplittableRandom random = new SplittableRandom(1);
    final List<Integer> payloadHashes = new ArrayList<>();
    final Wire wire;
    final SupplyDecoder supply = new SupplyDecoder();

    long publishedBytes;
    long relayedBytes;

    final class Reader implements Subscriber.Handler {
        final Key key = rig.key(Grant.Role.SUBSCRIBE, 0);
        final Program program;
        final Subscriber subscriber;
        long hash;
        int count;

        Reader(Cluster cluster, Subscriber.Options options) {
            this(rig.outside, cluster, options);
        }

        Reader(Machine host, Cluster cluster, Subscriber.Options options) {
            program = host.start("subscriber");
            subscriber = Rig.subscribe(program, cluster, key, From.LIVE, options, this);
        }

        @Override
        public void onMessage(Message message) {
            hash = extend(hash, message.position(), Arrays.hashCode(message.bytes()));
            count++;
        }
    }

    RelayFixture(long multicast) {
        this(multicast, 1 << 20);
    }

    RelayFixture(long multicast, int segmentBytes) {
        rig = new Rig(Rig.settings(Long.MAX_VALUE, 4096, segmentBytes, 1 << 30).toBuilder()
                .multicast(multicast)
                .build());
        sender = new Sender(rig, rig.hosts.getFirst(), 1).awaitOpen();
        relayHost = rig.fabric.addMachine();
        wire = new Wire(rig.cluster.settings().datagramBytes());
        rig.tap(datagram -> relayedBytes += isRelayed(datagram) ? wire.restBytes() : 0);
    }

    /** It counts as busy at any rate. */
    Relay startRelay(Program program) {
        return startRelay(program, new Relay.Options(THREADS, -1));
    }

    Relay startRelay(Program program, Relay.Options options) {
        Key key = rig.key(Grant.Role.RELAY, 0);
        Relay relay = new Relay(program.host(), rig.cluster, key, addressOn(program.machine()), List.of(), options);
        relay.workers().forEach(program::run);
        rig.await("the relay is current", relay::isCurrent);
        return relay;
    }

    List<Reader> startReaders(int count, Subscriber.Options options, Machine... relayHosts) {
        List<Long> relays = Stream.of(relayHosts).map(RelayFixture::addressOn).toList();
        Cluster cluster = new Cluster(rig.cluster.id(), rig.cluster.nodes(), relays, rig.cluster.settings());
        List<Reader> readers =
                Stream.generate(() -> new Reader(cluster, options)).limit(count).toList();
        rig.await("all have found the stream", () -> readers.stream().allMatch(it -> it.subscriber.isLocated()));
        rig.world.runFor(World.SECOND);
        return readers;
    }

    /** About 7 MB a second, of uneven sizes. */
    void publishBursts(int bursts) {
        for (int burst = 0; burst < bursts; burst++) {
            for (int left = random.nextInt(1, 150); left > 0; left--) {
                publishOne();
            }
            rig.world.runFor(5 * World.MS);
        }
    }

    void publishOne() {
        byte[] payload = new byte[random.nextInt(1, 1000)];
        random.nextBytes(payload);
        rig.await(
                "a message is accepted",
                () -> sender.publisher.offer(new UnsafeBuffer(payload), 0, payload.length) == Publisher.Offer.ACCEPTED);
        payloadHashes.add(Arrays.hashCode(payload));
        publishedBytes += payload.length;
    }

    void assertAllHaveTheStream(List<Reader> readers) {
        rig.await("all are delivered", () -> readers.stream().allMatch(it -> it.count >= payloadHashes.size()));
        assertThat(readers).extracting(reader -> reader.hash).containsOnly(publishedHash());
    }

    long publishedHash() {
        rig.await("all are acknowledged", () -> sender.positions.size() == payloadHashes.size());
        long hash = 0;
        for (int i = 0; i < payloadHashes.size(); i++) {
            hash = extend(hash, sender.positions.get(i + 1L), payloadHashes.get(i));
        }
        return hash;
    }

    boolean isRelayed(Datagram datagram) {
        return isSupply(datagram) && datagram.from() == addressOn(relayHost);
    }

    boolean isSupply(Datagram datagram) {
        return wire.open(new UnsafeBuffer(datagram.bytes()), 0, datagram.bytes().length) == SupplyDecoder.TEMPLATE_ID
                && wire.read(supply);
    }

    Set<Long> watchWhomTheNodesSupply() {
        Set<Long> supplied = new HashSet<>();
        List<Long> nodeFeeds = rig.cluster.memberFeeds();
        rig.tap(datagram -> {
            if (nodeFeeds.contains(datagram.from()) && isSupply(datagram)) {
                supplied.add(datagram.to());
            }
        });
        return supplied;
    }

    long countedByNodes(Counter counter) {
        return Stream.of(rig.nodes)
                .mapToLong(node -> node.counters().get(counter))
                .sum();
    }

    static long addressOn(Machine host) {
        return host.address(8000);
    }

    static long extend(long hash, long position, int payloadHash) {
        return (hash * 31 + position) * 31 + payloadHash;
    }
}
