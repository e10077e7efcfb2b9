package io.kestrel.checks;

import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Outcome;
import io.kestrel.client.PlainClient;
import io.kestrel.client.Subscriber;
import io.kestrel.client.status.StatusClient;
import io.kestrel.log.Counter;
import io.kestrel.log.From;
import io.kestrel.sim.Counterfeit;
import io.kestrel.sim.world.Datagram;
import io.kestrel.sim.world.Program;
import io.kestrel.transport.Encryption;
import io.kestrel.transport.Grant;
import io.kestrel.transport.JdkAesGcm;
import io.kestrel.transport.Network;
import io.kestrel.transport.VersionRange;
import io.kestrel.transport.Wire;
import io.kestrel.transport.wire.VersionsDecoder;
import io.kestrel.transport.wire.VersionsEncoder;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Clients meet nodes with which they have no wire version in common. Those nodes are played by a function that answers datagrams. */
class OtherVersionTest {
    private static final VersionRange FUTURE =
            new VersionRange(VersionRange.CURRENT.newest() + 1, VersionRange.CURRENT.newest() + 2);

    private final Rig rig = new Rig();
    private Function<ByteBuffer, byte[]> otherNodes;

    @ParameterizedTest
    @ValueSource(ints = {2, 4, 5, 6})
    void everyKindOfClientNamesTheVersionOfAReleasedCluster(int version) {
        replaceNodes(request -> answerOfRelease(version, request, 0));

        assertThatClientsName("speaks wire version " + version);
    }

    @Test
    void everyKindOfClientNamesTheVersionsOfALaterCluster() {
        replaceNodes(this::answerOfFutureBuild);

        assertThatClientsName("speaks " + FUTURE);
    }

    @Test
    void answerWithoutTheProbesNonceIsNotBelieved() {
        replaceNodes(request -> answerOfRelease(6, request, 1L << 40));

        assertThat(reasonOfOnePublish()).startsWith("no majority");
    }

    @Test
    void versionIsForgottenOnceThatNodeHasStopped() {
        replaceNodes(request -> answerOfRelease(6, request, 0));
        StatusClient statusClient = statusClient();
        rig.await("the version is known", () -> statusClient.otherVersions(0).isPresent());

        otherNodes = _ -> null;

        rig.await(
                "the version is forgotten", () -> statusClient.otherVersions(0).isEmpty());
    }

    @Test
    void nodeAnswersAProbeWithoutCountingItAsMalformedAndIsNotCalledAnotherVersion() {
        List<Long> answerers = new ArrayList<>();
        new Forger(rig).onEach(new VersionsDecoder(), datagram -> answerers.add(datagram.from()));
        rig.fabric.setBlocked(rig.outside, rig.cluster.peerAddress(0), true);
        StatusClient statusClient = statusClient();

        rig.world.runFor(SECOND);

        assertThat(answerers).containsOnly(rig.cluster.laneAddress(0, 0));
        assertThat(statusClient.otherVersions(0)).isEmpty();
        assertThat(rig.nodes[0].counters().get(Counter.MALFORMED_DATAGRAMS)).isZero();
    }

    private void assertThatClientsName(String mismatch) {
        StatusClient statusClient = statusClient();
        Subscriber subscriber =
                rig.subscribe(rig.outside.start("subscriber"), From.START, Subscriber.Options.DEFAULTS, _ -> {});

        assertThat(reasonOfOnePublish()).contains("node 0 " + mismatch).doesNotContain("majority");
        assertThat(subscriber.versionMismatch().orElseThrow()).contains(mismatch);
        assertThat("speaks " + statusClient.otherVersions(2).orElseThrow()).isEqualTo(mismatch);
    }

    private String reasonOfOnePublish() {
        PlainClient.Caller gateway = new PlainClient(
                        rig.outside.start("gateway"), rig.cluster, rig.key(Grant.Role.PUBLISH, 1), 5 * SECOND)
                .gateway(1);
        gateway.publish(new byte[1]);
        rig.await("the message has an outcome", gateway.outcomes.getFirst()::isDone);
        return ((Outcome.Refused) gateway.outcomes.getFirst().join()).reason();
    }

    private StatusClient statusClient() {
        Program program = rig.outside.start("status");
        Network network = program.host().networks().get();
        StatusClient statusClient =
                new StatusClient(program.host(), network, rig.cluster, rig.key(Grant.Role.ADMIN, 0));
        Rig.run(program, network, statusClient::poll);
        return statusClient;
    }

    private void replaceNodes(Function<ByteBuffer, byte[]> answers) {
        otherNodes = answers;
        Arrays.stream(rig.programs).forEach(Program::kill);
        rig.tap(datagram -> {
            byte[] answer = otherNodes.apply(ByteBuffer.wrap(datagram.bytes()).order(ByteOrder.LITTLE_ENDIAN));
            if (answer != null) {
                rig.fabric.deliver(new Datagram(datagram.to(), datagram.from(), answer), 0);
            }
        });
    }

    /** The releases before version 7 have a header of 8 bytes, and reject a Hello of their own version that names another cluster. */
    private static byte[] answerOfRelease(int version, ByteBuffer request, long nonceError) {
        if (request.getShort(2) != 1 || request.getShort(6) != version || request.capacity() < 8 + 61 + 16) {
            return null;
        }
        return ByteBuffer.allocate(8 + 12 + 16)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putShort((short) 12)
                .putShort((short) 4)
                .putShort((short) 19283)
                .putShort((short) version)
                .putLong(request.getLong(16) + nonceError)
                .array();
    }

    private byte[] answerOfFutureBuild(ByteBuffer request) {
        Wire wire = new Wire(new Encryption(JdkAesGcm::new, null), Wire.USUAL_DATAGRAM_BYTES, FUTURE);
        wire.begin(new VersionsEncoder()).nonce(request.getLong(16));
        byte[] answer = Counterfeit.underSharedKey(Counterfeit.draftIn(wire), rig.nodeKey.root());
        return request.getShort(0) == 0 ? answer : null;
    }
}
