package io.kestrel.checks;

import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Cluster;
import io.kestrel.client.KestrelException;
import io.kestrel.client.Settings;
import io.kestrel.client.Subscriber;
import io.kestrel.client.Via;
import io.kestrel.log.From;
import io.kestrel.server.relay.Relay;
import io.kestrel.sim.world.Machine;
import io.kestrel.sim.world.Program;
import io.kestrel.sim.world.TraceLogging;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Key;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A subscriber's cluster file has another {@code segment} than the nodes'. */
class ReadersSegmentTest {
    private static final int SEGMENT_BYTES = 4 << 20;
    private static final long RETENTION_NS = 5 * SECOND;

    private final Rig rig = new Rig(Disaster.settings(false, RETENTION_NS, SEGMENT_BYTES));

    @Test
    void relayWithSmallerSegmentsKnowsOfAnEarlierRevocation() {
        Rig large = new Rig(Disaster.settings(false, Long.MAX_VALUE, 2 * SEGMENT_BYTES));
        Key revoked = large.key(Grant.Role.SUBSCRIBE, 0);
        large.revoke(revoked);
        new Sender(large, large.outside, 1).awaitOpen().publish(5 * SEGMENT_BYTES / 4 / Sender.PAYLOAD_BYTES);
        Machine host = large.fabric.addMachine();
        Program program = host.start("relay");
        Cluster wrong = new Cluster(large.cluster.id(), large.cluster.nodes(), List.of(), rig.cluster.settings());

        Relay relay = new Relay(program.host(), wrong, large.key(Grant.Role.RELAY, 0), host.address(7600), List.of());
        relay.workers().forEach(program::run);
        large.await("the relay is current", relay::isCurrent);

        assertThat(relay.isRevoked(revoked.grant().keyId())).isTrue();
    }

    @Test
    void readerWithAnotherSegmentSizeIsToldTheTrueOldestPosition() {
        Flow.Socket gateway = new Flow.Socket(rig, rig.key(Grant.Role.PUBLISH, 1));
        gateway.steady(1, 1000, 100_000);
        rig.await("the first segment is well behind", () -> rig.nodes[0].state().commit() > 5L * SEGMENT_BYTES);
        rig.outside.losePower();
        rig.world.runFor(3 * RETENTION_NS);

        assertThat(errorOfAReaderWith(2 * SEGMENT_BYTES))
                .contains("the oldest position kept is")
                .isEqualTo(errorOfAReaderWith(SEGMENT_BYTES));
    }

    @Test
    void relayWithLargerSegmentsStartsThoughTheStartOfItsOwnSegmentHasExpired() {
        new Flow.Socket(rig, rig.key(Grant.Role.PUBLISH, 1)).steady(1, 1000, 100_000);
        rig.await("the first segment is well behind", () -> rig.nodes[0].state().commit() > 5L * SEGMENT_BYTES);
        rig.outside.losePower();
        rig.world.runFor(3 * RETENTION_NS);
        Settings larger = Disaster.settings(false, RETENTION_NS, 8 * SEGMENT_BYTES);
        Cluster wrong = new Cluster(rig.cluster.id(), rig.cluster.nodes(), List.of(), larger);
        Program program = rig.outside.start("relay");

        Relay relay =
                new Relay(program.host(), wrong, rig.key(Grant.Role.RELAY, 0), rig.outside.address(7600), List.of());
        relay.workers().forEach(program::run);

        rig.await("the relay is current", relay::isCurrent);
    }

    @Test
    void readerIsToldToChangeTheSettingIfItsStridesDiffer() {
        assertThat(errorOfAReaderWith(SEGMENT_BYTES / 4)).contains("the nodes' setting of segment");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3000})
    void relayWhoseStridesDifferNamesTheSettingAndBlamesNoOldCopies(int messagesBefore) {
        Sender gateway = new Sender(rig, rig.outside, 1).awaitOpen().publish(messagesBefore);
        Settings smaller = Disaster.settings(false, RETENTION_NS, SEGMENT_BYTES / 4);
        Cluster wrong = new Cluster(rig.cluster.id(), rig.cluster.nodes(), List.of(), smaller);
        Program program = rig.outside.start("relay");
        List<String> warnings = TraceLogging.collectWarnings();

        new Relay(program.host(), wrong, rig.key(Grant.Role.RELAY, 0), rig.outside.address(7600), List.of())
                .workers()
                .forEach(program::run);
        gateway.publish(1000);
        rig.world.runFor(6 * SECOND);

        assertThat(warnings).isNotEmpty().allMatch(line -> line.contains("the nodes' setting of segment"));
    }

    @Test
    void readerIsNotFailedByARelayWhoseFileIsWrong() {
        Disaster cluster = new Disaster(1, 3, false);
        Cluster right = cluster.cluster;
        Cluster wrong = new Cluster(
                right.id(),
                right.nodes(),
                right.relays(),
                Disaster.settings(false, Long.MAX_VALUE, 2 * Disaster.SEGMENT_BYTES));
        cluster.relay.kill();
        Program relay = cluster.relayHost.start("relay");
        new Relay(
                        relay.host(),
                        wrong,
                        cluster.key(Grant.Role.RELAY, 0),
                        right.relays().getFirst(),
                        List.of())
                .workers()
                .forEach(relay::run);
        cluster.world.runFor(SECOND);
        Disaster.Reader reader = cluster.reader(From.START);

        long last = cluster.writer(1).publish(100).acknowledged.lastKey();

        assertThat(reader.awaitOrError(last).error).isNull();
    }

    private String errorOfAReaderWith(int segmentBytes) {
        Cluster file = new Cluster(
                rig.cluster.id(), rig.cluster.nodes(), List.of(), Disaster.settings(false, RETENTION_NS, segmentBytes));
        List<String> errors = new ArrayList<>();
        Program reader = rig.outside.start("subscriber");
        reader.mayDieOf(failure -> failure instanceof KestrelException && errors.add(failure.getMessage()));
        Subscriber.Options options = new Subscriber.Options(Via.UDP, List.of());
        Rig.subscribe(reader, file, rig.key(Grant.Role.SUBSCRIBE, 0), From.position(0), options, _ -> {});
        rig.await("it fails", () -> !errors.isEmpty());
        return errors.getFirst();
    }
}
