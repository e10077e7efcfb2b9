package io.kestrel.checks;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.log.Counter;
import io.kestrel.server.relay.Relay;
import io.kestrel.sim.Counterfeit;
import io.kestrel.sim.world.Datagram;
import io.kestrel.sim.world.Folder;
import io.kestrel.sim.world.Machine;
import io.kestrel.sim.world.Program;
import io.kestrel.sim.world.Violation;
import io.kestrel.transport.Address;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Handshake;
import io.kestrel.transport.Impairment;
import io.kestrel.transport.Key;
import io.kestrel.transport.Rejection;
import io.kestrel.transport.Secret;
import io.kestrel.transport.SessionKey;
import io.kestrel.transport.Socket;
import io.kestrel.transport.VersionRange;
import io.kestrel.transport.Wire;
import io.kestrel.transport.wire.ByeEncoder;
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
import java.util.stream.Stream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cluster whose log is from before version 9 speaks only the encrypted versions, and makes nobody else refuse version 8. */
class EncryptedClusterTest {
    private static final int OLD = 8;

    private final Rig rig = new Rig(Rig.settings(Long.MAX_VALUE, 16, Rig.SEGMENT_BYTES, 1 << 30).toBuilder()
            .impairment(Impairment.foundingAt(OLD))
            .multicast(Address.of(0xEFC0_0001, 7500))
            .build());
    private final Machine relayHost = rig.fabric.addMachine();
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

    @ParameterizedTest
    @ValueSource(ints = {OLD, OLD + 1})
    void nodeAnswersAHelloOnlyFromVersionNine(int version) {
        Program program = rig.outside.start("older reader");
        Socket socket = program.host().networks().get().open(0);
        Wire wire = new Wire(program.host().encryption(), Wire.USUAL_DATAGRAM_BYTES, new VersionRange(OLD, version));
        Key key = rig.key(Grant.Role.ADMIN, 0);
        Handshake handshake = new Handshake(5, key, key.read(), rig.cluster.feedAddress(0), wire, socket);

        handshake.start(0);
        handshake.poll(false, 0);
        socket.flush();
        rig.world.runFor(SECOND);

        assertThat(recording.stream().anyMatch(it -> it.to() == socket.address()))
                .isEqualTo(version > OLD);
    }

    /** Release 0.3.0 takes a {@code minVersion} of 9 from a node or a relay for a raise, and cannot be told otherwise again. */
    @Test
    void headersOfNodesAndRelaysShowARaiseOnlyOnceItIsCommitted() {
        Relay relay = startRelay();
        int wiped = rig.follower();
        rig.hosts.get(wiped).losePower();
        rig.drives.get(wiped).replace(new Folder(rig.world));
        rig.start(wiped);
        multicastOfNextMessages(new Sender(rig, rig.outside, 1).awaitOpen(), relay);
        assertThat(recording)
                .filteredOn(this::isFromServer)
                .map(EncryptedClusterTest::minVersionOf)
                .containsOnly(OLD);

        rig.raiseVersion();
        rig.world.runFor(SECOND);
        recording.clear();
        rig.world.runFor(SECOND);

        assertThat(recording)
                .filteredOn(this::isFromServer)
                .map(EncryptedClusterTest::minVersionOf)
                .containsOnly(OLD + 1);
    }

    private boolean isFromServer(Datagram datagram) {
        return Stream.concat(rig.hosts.stream(), Stream.of(relayHost))
                .anyMatch(host -> Address.ip(host.address(0)) == Address.ip(datagram.from()));
    }

    private Relay startRelay() {
        Program program = relayHost.start("relay");
        Relay relay = new Relay(
                program.host(),
                rig.cluster,
                rig.key(Grant.Role.RELAY, 0),
                program.machine().address(7600),
                List.of());
        relay.workers().forEach(program::run);
        return relay;
    }

    @Test
    void multicastIsEncryptedEvenBeforeTheRaise() {
        Sender sender = new Sender(rig, rig.outside, 1).awaitOpen();

        assertThat(multicastOfNextMessages(sender, startRelay()))
                .isNotEmpty()
                .noneMatch(it -> hasOldTag(it) || Arrays.equals(it.bytes(), it.onWire()));
    }

    private List<Datagram> multicastOfNextMessages(Sender sender, Relay relay) {
        rig.world.runFor(SECOND);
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
        assertThat(recording).noneMatch(EncryptedClusterTest::hasOldTag);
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
                    program.host().networks().get().open(0), Address.of(1, 1), SessionKey.ofGroupSender(wire, secret));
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

    private static int minVersionOf(Datagram datagram) {
        return new MessageHeaderDecoder()
                .wrap(new UnsafeBuffer(datagram.onWire()), 0)
                .minVersion();
    }
}
