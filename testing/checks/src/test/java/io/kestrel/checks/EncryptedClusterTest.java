package io.kestrel.checks;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.log.ClusterVersion;
import io.kestrel.log.Counter;
import io.kestrel.server.relay.Relay;
import io.kestrel.sim.Counterfeit;
import io.kestrel.sim.world.Datagram;
import io.kestrel.sim.world.Folder;
import io.kestrel.sim.world.Program;
import io.kestrel.sim.world.Violation;
import io.kestrel.transport.Address;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Handshake;
import io.kestrel.transport.Impairment;
import io.kestrel.transport.Key;
import io.kestrel.transport.Network;
import io.kestrel.transport.Rejection;
import io.kestrel.transport.Secret;
import io.kestrel.transport.Session;
import io.kestrel.transport.SessionKey;
import io.kestrel.transport.Socket;
import io.kestrel.transport.VersionRange;
import io.kestrel.transport.Wire;
import io.kestrel.transport.wire.ByeEncoder;
import io.kestrel.transport.wire.DemandEncoder;
import io.kestrel.transport.wire.HeartbeatDecoder;
import io.kestrel.transport.wire.HelloDecoder;
import io.kestrel.transport.wire.MessageHeaderDecoder;
import io.kestrel.transport.wire.MessageHeaderEncoder;
import io.kestrel.transport.wire.RejectEncoder;
import io.kestrel.transport.wire.SupplyDecoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

/** Who may use the tag of version 8, before and after the raise. */
class EncryptedClusterTest {
    private static final int OLD = 8;

    private final Rig rig = new Rig(Rig.settings(Long.MAX_VALUE, 16, Rig.SEGMENT_BYTES, 1 << 30).toBuilder()
            .impairment(Impairment.foundingAt(OLD))
            .multicast(Address.of(0xEFC0_0001, 7500))
            .build());
    private final List<Datagram> recording = new ArrayList<>();

    EncryptedClusterTest() {
        rig.leader();
        rig.world.runFor(SECOND);
        rig.tap(recording::add);
    }

    @Test
    void programsOfThisReleaseEncryptAllOfTheStreamEvenBeforeTheRaise() {
        Receiver _ = new Receiver(rig);

        new Sender(rig, rig.outside, 1).awaitOpen().publish(20);
        rig.world.runFor(SECOND);

        assertThat(recording).map(EncryptedClusterTest::typeOf).contains(SupplyDecoder.TEMPLATE_ID);
        assertThat(recording).noneMatch(EncryptedClusterTest::hasOldTag);
        assertThat(recording)
                .filteredOn(it -> !Counterfeit.isReadable(it.onWire()))
                .noneMatch(it -> Arrays.equals(it.bytes(), it.onWire()));
    }

    @Test
    void olderReaderIsServedUntilTheRaiseAndIsSentNothingOnceItsNodeHasTheRecord() {
        Sender sender = new Sender(rig, rig.outside, 1).awaitOpen();
        OlderReader reader = new OlderReader(rig.follower(), Grant.Role.ADMIN);
        sender.publish(5);
        rig.world.runFor(100 * MS);
        long beforeRaise = rig.nodes[rig.leader()].state().commit();
        assertThat(reader.received).isEqualTo(beforeRaise);

        rig.raiseVersion();
        sender.publish(5);
        rig.world.runFor(SECOND);

        assertThat(reader.received).isEqualTo(beforeRaise);
    }

    @Test
    void afterTheRaiseAndARestartNoNodeAnswersAnOlderHello() {
        rig.raiseVersion();
        rig.world.runFor(100 * MS);
        for (int id = 0; id < Rig.NODES; id++) {
            rig.programs[id].kill();
        }
        rig.start(0);

        OlderReader reader = new OlderReader(0, Grant.Role.ADMIN);
        rig.world.runFor(SECOND);

        assertThat(reader.handshake.isChallenged() || reader.session != null).isFalse();
    }

    @Test
    void multicastIsEncryptedExceptWhileAnOlderRelayIsInTheGroupBeforeTheRaise() {
        Sender sender = new Sender(rig, rig.outside, 1).awaitOpen();
        Program program = rig.fabric.addMachine().start("relay");
        Relay relay = new Relay(
                program.host(),
                rig.cluster,
                rig.key(Grant.Role.RELAY, 0),
                program.machine().address(7600),
                List.of());
        relay.workers().forEach(program::run);
        assertThat(multicastOfNextMessages(sender, relay)).noneMatch(EncryptedClusterTest::hasOldTag);

        IntStream.range(0, Rig.NODES).forEach(node -> new OlderReader(node, Grant.Role.RELAY));
        assertThat(multicastOfNextMessages(sender, relay)).allMatch(EncryptedClusterTest::hasOldTag);

        rig.raiseVersion();
        assertThat(multicastOfNextMessages(sender, relay)).noneMatch(EncryptedClusterTest::hasOldTag);
        assertThat(program.host().encryption().isRequired()).isTrue();
    }

    private List<Datagram> multicastOfNextMessages(Sender sender, Relay relay) {
        rig.world.runFor(SECOND);
        recording.clear();
        long before = multicastBytes();
        sender.publish(5);
        rig.await("the relay has them", () -> relay.commit() > Collections.max(sender.positions.values()));
        assertThat(multicastBytes()).isGreaterThan(before);
        return recording.stream().filter(it -> Address.isMulticast(it.to())).toList();
    }

    private long multicastBytes() {
        return Arrays.stream(rig.nodes)
                .mapToLong(node -> node.counters().get(Counter.MULTICAST_BYTES_SENT))
                .sum();
    }

    @Test
    void nodeWithAnEmptyDiskLearnsOfTheRaiseFromAGreeting() {
        rig.raiseVersion();
        int wiped = rig.follower();
        rig.hosts.get(wiped).losePower();
        rig.drives.get(wiped).replace(new Folder(rig.world));
        for (int id = 0; id < Rig.NODES; id++) {
            rig.fabric.setBlocked(
                    rig.hosts.get(wiped),
                    rig.cluster.replicatorAddress(id == wiped ? (id + 1) % Rig.NODES : id, wiped),
                    true);
            rig.fabric.setBlocked(rig.hosts.get(wiped), rig.cluster.feedAddress(id), true);
        }

        rig.start(wiped);
        rig.world.runFor(100 * MS);

        assertThat(rig.nodes[wiped].counters().get(Counter.CLUSTER_VERSION)).isLessThan(ClusterVersion.NEWEST);
        assertThat(rig.programs[wiped].host().encryption().isRequired()).isTrue();
    }

    @Test
    void strangerWhoPosesAsVersionEightTalksNoGatewayDown() {
        Forger forger = new Forger(rig);
        HelloDecoder hello = new HelloDecoder();
        forger.onEach(hello, datagram -> {
            forger.wire.begin(new RejectEncoder()).session(hello.session()).reason(Rejection.BAD_KEY.ordinal());
            new MessageHeaderEncoder().wrap(forger.wire.out(), 0).version(OLD);
            forger.send(datagram.to(), datagram.from(), Secret.random(rig.world.random()));
        });

        Sender sender = new Sender(rig, rig.outside, 1).awaitOpen().publish(5);

        assertThat(sender.failures).isEmpty();
        assertThat(recording)
                .filteredOn(EncryptedClusterTest::hasOldTag)
                .map(EncryptedClusterTest::typeOf)
                .containsOnly(HelloDecoder.TEMPLATE_ID);
    }

    /** The sender's ID is authenticated, and no node is its own peer. */
    @Test
    void leadersOwnHeartbeatsReflectedBackToItAreRefused() {
        int leader = rig.leader();
        rig.world.runFor(100 * MS);
        List<Datagram> heartbeats = recording.stream()
                .filter(it -> typeOf(it) == HeartbeatDecoder.TEMPLATE_ID)
                .toList();
        long before = rig.nodes[leader].counters().get(Counter.MALFORMED_DATAGRAMS);

        heartbeats.forEach(it -> rig.fabric.deliver(new Datagram(it.to(), it.from(), it.onWire()), 0));
        rig.world.runFor(100 * MS);

        assertThat(rig.nodes[leader].counters().get(Counter.MALFORMED_DATAGRAMS) - before)
                .isPositive()
                .isEqualTo(heartbeats.size());
        assertThat(rig.leader()).isEqualTo(leader);
    }

    @Test
    void simulatorFailsIfTwoProgramsUseOneKeyAndNonce() {
        Secret secret = Secret.random(rig.world.random());
        Runnable sendFirstDatagram = () -> {
            Program program = rig.outside.start("careless");
            Wire wire = new Wire(program.host(), Wire.USUAL_DATAGRAM_BYTES);
            wire.begin(new ByeEncoder());
            wire.send(
                    program.host().networks().get().open(0),
                    Address.of(1, 1),
                    SessionKey.ofGroupSender(wire, secret, OLD + 1));
        };
        sendFirstDatagram.run();

        assertThatThrownBy(sendFirstDatagram::run).isInstanceOf(Violation.class).hasMessageContaining("used twice");
    }

    private static boolean hasOldTag(Datagram datagram) {
        return datagram.onWire()[Wire.HEADER_BYTES - 1] >= 0;
    }

    private static int typeOf(Datagram datagram) {
        return new MessageHeaderDecoder()
                .wrap(new UnsafeBuffer(datagram.onWire()), 0)
                .templateId();
    }

    /** Asks one node for the whole stream, in version 8. */
    private final class OlderReader {
        final Handshake handshake;
        Session session;
        long received;

        OlderReader(int node, Grant.Role role) {
            Program program = rig.outside.start("older reader");
            Network network = program.host().networks().get();
            Socket socket = network.open(0);
            Wire wire = new Wire(program.host().encryption(), Wire.USUAL_DATAGRAM_BYTES, new VersionRange(OLD, OLD));
            Key key = rig.key(role, 0);
            SupplyDecoder supply = new SupplyDecoder();
            handshake = new Handshake(5, key, key.read(), rig.cluster.feedAddress(node), wire, socket);
            handshake.start(program.host().clock().nanoTime());
            Rig.run(program, network, () -> {
                long nowNs = program.host().clock().nanoTime();
                socket.receive((_, buffer, offset, length) -> {
                    int type = wire.open(buffer, offset, length);
                    if (session == null && Handshake.handles(type)) {
                        session = handshake.onDatagram(type, nowNs);
                    } else if (buffer.getShort(offset + 2) == SupplyDecoder.TEMPLATE_ID) {
                        assertThat(type != Wire.MALFORMED && wire.authenticate(session.key()) && wire.read(supply))
                                .isTrue();
                        received = Math.max(received, supply.position() + wire.restBytes());
                    }
                });
                handshake.poll(false, nowNs);
                if (session != null) {
                    wire.begin(new DemandEncoder())
                            .session(session.id())
                            .received(received)
                            .window(1 << 20)
                            .flow(1);
                    session.send(wire, socket);
                }
                socket.flush();
            });
        }
    }
}
