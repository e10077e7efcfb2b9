package io.kestrel.checks;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Subscriber;
import io.kestrel.client.feed.Upstream;
import io.kestrel.log.Batch;
import io.kestrel.log.Chain;
import io.kestrel.log.Counter;
import io.kestrel.log.Ring;
import io.kestrel.sim.world.Datagram;
import io.kestrel.sim.world.Machine;
import io.kestrel.sim.world.Program;
import io.kestrel.sim.world.World;
import io.kestrel.transport.Address;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Key;
import io.kestrel.transport.Network;
import io.kestrel.transport.Worker;
import io.kestrel.transport.wire.GroupInvitationDecoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

/** A follower multicasts to relays. Most tests use only the relays' receiving ends, so that there can be thousands. */
class MulticastTest extends RelayFixture {
    private final List<Receiver> receivers = new ArrayList<>();

    /** All that the nodes' feeds have sent, with headers, offers and beacons. */
    private long wireBytes;

    MulticastTest() {
        super(Address.of(0xEFC0_0001, 7500));
        rig.tap(datagram -> wireBytes += feeds().contains(datagram.from()) ? datagram.bytes().length : 0);
    }

    /** It reads as a relay does, verifies the chain, and hashes the messages. */
    private final class Receiver implements Worker {
        final Key key = rig.key(Grant.Role.RELAY, 0);
        final Program program;
        final Network network;
        final Upstream upstream;
        final Ring ring;
        final Chain chain = new Chain(rig.cluster.settings().geometry());
        long hash;
        int count;

        Receiver(Machine host, int ringBytes) {
            program = host.start("receiver");
            network = program.host().networks().get();
            ring = new Ring(new UnsafeBuffer(new byte[ringBytes]));
            upstream = new Upstream(program.host(), network, rig.cluster.settings(), key, feeds(), false);
            upstream.keepToFirstFollower();
            upstream.follow(ring, 0, nowNs());
            program.run(this);
        }

        @Override
        public int doWork() {
            int work = upstream.poll(chain.position() + ring.capacity(), nowNs());
            Chain.Link link;
            while ((link = chain.extend(
                            ring.buffer(), ring.offset(chain.position()), upstream.received() - chain.position()))
                    == Chain.Link.JOINED) {
                for (Batch batch = chain.batch(); batch.skipToMessage(); count++) {
                    byte[] payload = new byte[batch.payloadBytes()];
                    batch.buffer().getBytes(batch.payloadOffset(), payload);
                    hash = extend(hash, batch.framePosition(), Arrays.hashCode(payload));
                }
            }
            if (link == Chain.Link.BROKEN) {
                throw new AssertionError("a receiver took wrong bytes");
            }
            return work;
        }

        @Override
        public long patienceNs() {
            return Math.clamp(upstream.dueNs(), nowNs(), nowNs() + World.SECOND) - nowNs();
        }

        @Override
        public String name() {
            return "main";
        }

        @Override
        public Network network() {
            return network;
        }

        private long nowNs() {
            return program.host().clock().nanoTime();
        }
    }

    @Test
    void twoRelaysCostOneCopy() {
        addReceivers(2);
        assertThat(copiesSentFor(100)).isLessThan(1.2);
    }

    @Test
    void recoveringNodeSendsNothingToItsGroup() {
        addReceivers(2);
        rig.hosts.forEach(Machine::losePower);
        rig.start(0);
        AtomicLong sent = new AtomicLong();
        rig.tap(datagram -> sent.addAndGet(isSupply(datagram) ? 1 : 0));

        rig.world.runFor(10 * World.SECOND);

        assertThat(sent).hasValue(0);
    }

    @Test
    void fortyRelaysCostOneCopy() {
        addReceivers(40);
        assertThat(copiesSentFor(100)).isLessThan(1.2);
    }

    @Test
    void datagramThatTwoThousandLoseBringsFewNaksAndResends() {
        for (int i = 0; i < 2000; i++) {
            receivers.add(
                    new Receiver(rig.outside, rig.cluster.settings().geometry().strideBytes()));
            rig.world.runFor(200 * World.US);
        }
        rig.world.runFor(World.SECOND);
        AtomicLong lostPosition = new AtomicLong(-1);
        List<Datagram> copies = new ArrayList<>();
        rig.tap(datagram -> {
            if (isSupply(datagram) && supply.position() >= 0) {
                lostPosition.compareAndSet(-1, supply.position());
                if (supply.position() == lostPosition.get()) {
                    copies.add(datagram);
                }
            }
        });
        rig.fabric.filterMulticast(
                copy -> !(copies.size() == 1 && isSupply(copy) && supply.position() == lostPosition.get()));
        long earlierNaks = countedByNodes(Counter.NAKS_RECEIVED);

        publishBursts(1);

        assertReceiversHaveTheStream();
        assertThat(countedByNodes(Counter.NAKS_RECEIVED) - earlierNaks).isBetween(1L, 20L);
        assertThat(copies.size() - 1).as("resends").isBetween(1, 3);
    }

    @Test
    void otherFollowerTakesOverAtTheSamePositionAndHandsBack() {
        addReceivers(10);
        startRelay(relayHost.start("relay"));
        List<Reader> readers = startReaders(3, Subscriber.Options.DEFAULTS, relayHost);
        int first = feeds().indexOf(receivers.getFirst().upstream.sourceAddress());
        publishBursts(20);

        rig.programs[first].kill();
        publishBursts(200);
        assertThat(copiesSentFor(50)).isLessThan(1.2);
        rig.start(first);
        rig.world.runFor(3 * World.SECOND);

        assertThat(copiesSentFor(50)).isLessThan(1.2);
        assertThat(rig.nodes[first].counters().get(Counter.MULTICAST_BYTES_SENT))
                .isPositive();
        assertAllHaveTheStream(readers);
    }

    @Test
    void relaysGetUnicastWhileTheNetworkDropsFullMulticastDatagrams() {
        addReceivers(5);

        rig.fabric.filterMulticast(copy -> copy.bytes().length < 1000);
        publishBursts(200);
        long earlierRepairBytes = countedByNodes(Counter.REPAIR_BYTES_SENT);
        assertThat(copiesSentFor(50)).isBetween(5.0, 6.0);
        assertThat(countedByNodes(Counter.REPAIR_BYTES_SENT)).isEqualTo(earlierRepairBytes);
        rig.fabric.filterMulticast(_ -> true);
        publishBursts(60);

        assertThat(copiesSentFor(50)).isLessThan(1.2);
    }

    @Test
    void stalledRelayAndLossyRelaySlowNobody() {
        Receiver lossy = new Receiver(relayHost, 1 << 20);
        Receiver stalled = new Receiver(rig.outside, 1 << 20);
        addReceivers(5);
        rig.fabric.filterMulticast(
                copy -> Address.ip(copy.to()) != Address.ip(relayHost.address(0)) || random.nextInt(3) > 0);
        stalled.program.pause();

        for (int burst = 0; burst < 200; burst++) {
            publishBursts(1);
            assertThat(receivers).extracting(receiver -> receiver.count).containsOnly(payloadHashes.size());
        }

        stalled.program.resume();
        receivers.addAll(List.of(lossy, stalled));
        assertReceiversHaveTheStream();
        rig.fabric.filterMulticast(_ -> true);
        publishBursts(200);
        assertThat(copiesSentFor(50)).isLessThan(1.2);
    }

    @Test
    void onlyRelayIsServedFromTheArchiveAfterAStallThatLappedTheGroup() {
        addReceivers(1);
        Receiver only = receivers.getFirst();
        long source = only.upstream.sourceAddress();
        only.program.pause();
        publishBursts(200);

        only.program.resume();

        rig.await(
                "it has all, or has left",
                () -> only.count == payloadHashes.size() || only.upstream.sourceAddress() != source);
        assertThat(only.upstream.sourceAddress()).isEqualTo(source);
        assertReceiversHaveTheStream();
    }

    @Test
    void relaysThatAskForEverythingAgainAddLittleToWhatOthersTakeIn() {
        receivers.addAll(List.of(new Receiver(relayHost, 1 << 20), new Receiver(relayHost, 1 << 20)));
        addReceivers(2);
        rig.fabric.filterMulticast(copy ->
                Address.ip(copy.to()) != Address.ip(relayHost.address(0)) || (isSupply(copy) && supply.position() < 0));

        publishBursts(200);

        assertReceiversHaveTheStream();
        assertThat(countedByNodes(Counter.MULTICAST_BYTES_SENT)).isBetween(publishedBytes, publishedBytes * 6 / 5);
    }

    @Test
    void revokingARelayChangesTheGroupsKeyEvenAfterItsSessionHasEnded() {
        addReceivers(3);
        Set<Long> keyIds = new HashSet<>();
        rig.tap(datagram -> {
            if (Address.isMulticast(datagram.to()) && isSupply(datagram) && supply.position() >= 0) {
                keyIds.add(supply.session());
            }
        });
        publishBursts(5);
        Receiver revoked = receivers.removeLast();
        revoked.program.kill();
        rig.world.runFor(12 * World.SECOND);
        Set<Long> knownToRevoked = Set.copyOf(keyIds);

        rig.revoke(revoked.key);
        publishBursts(100);
        keyIds.clear();

        assertThat(copiesSentFor(50)).isLessThan(1.2);
        assertThat(keyIds).isNotEmpty().doesNotContainAnyElementsOf(knownToRevoked);
    }

    @Test
    void nothingThatFollowsARelaysRevocationIsSentUnderAKeyThatItHas() {
        addReceivers(3);
        Map<Long, Long> endByKeyId = new LinkedHashMap<>();
        rig.tap(datagram -> {
            if (Address.isMulticast(datagram.to()) && isSupply(datagram) && supply.position() >= 0) {
                endByKeyId.merge(supply.session(), supply.position() + wire.restBytes(), Math::max);
            }
        });
        publishBursts(5);
        rig.world.runFor(10 * World.MS);
        Map<Long, Long> knownToRevoked = Map.copyOf(endByKeyId);

        rig.revoke(receivers.removeLast().key);
        publishBursts(100);

        assertThat(knownToRevoked).isNotEmpty();
        assertThat(endByKeyId).containsAllEntriesOf(knownToRevoked).hasSizeGreaterThan(knownToRevoked.size());
    }

    @Test
    void alteredAndReplayedMulticastChangesNothing() {
        addReceivers(3);
        rig.fabric.filterMulticast(copy -> {
            byte[] altered = copy.onWire().clone();
            altered[random.nextInt(altered.length)] ^= 1;
            rig.fabric.deliver(new Datagram(copy.from(), copy.to(), altered), 0);
            rig.fabric.deliver(copy, random.nextLong(200 * World.MS));
            return true;
        });

        assertThat(copiesSentFor(100)).isLessThan(1.2);
    }

    @Test
    void subscribersAreNeverInvited() {
        List<Reader> readers = startReaders(3, Subscriber.Options.DEFAULTS);
        List<Datagram> multicast = new ArrayList<>();
        rig.tap(datagram -> {
            if (Address.isMulticast(datagram.to())
                    || wire.open(new UnsafeBuffer(datagram.bytes()), 0, datagram.bytes().length)
                            == GroupInvitationDecoder.TEMPLATE_ID) {
                multicast.add(datagram);
            }
        });

        publishBursts(50);

        assertAllHaveTheStream(readers);
        assertThat(multicast).isEmpty();
    }

    private void addReceivers(int count) {
        IntStream.range(0, count).forEach(_ -> receivers.add(new Receiver(rig.outside, 1 << 20)));
        rig.world.runFor(World.SECOND);
    }

    /** Publishes that many bursts, and returns what the nodes' feeds sent as a multiple of the stream's growth. */
    private double copiesSentFor(int bursts) {
        assertReceiversHaveTheStream();
        long start = receivers.getFirst().chain.position();
        wireBytes = 0;
        publishBursts(bursts);
        assertReceiversHaveTheStream();
        return (double) wireBytes / (receivers.getFirst().chain.position() - start);
    }

    private void assertReceiversHaveTheStream() {
        for (Receiver receiver : receivers) {
            rig.await("a receiver has all", () -> receiver.count >= payloadHashes.size());
        }
        assertThat(receivers).extracting(receiver -> receiver.hash).containsOnly(publishedHash());
    }

    private List<Long> feeds() {
        return IntStream.range(0, Rig.NODES).mapToObj(rig.cluster::feedAddress).toList();
    }
}
