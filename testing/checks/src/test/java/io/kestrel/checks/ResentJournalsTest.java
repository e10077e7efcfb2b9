package io.kestrel.checks;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.log.Counter;
import io.kestrel.server.Node;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Key;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Many gateways send a long run of acknowledged messages again, each from a place of its own, as after a restart from their journals. The
 * run is several times what the look-ups keep in memory, and the disk reads 200 strides a second. All times are virtual.
 */
@Tag("slow")
class ResentJournalsTest {
    private static final int GATEWAYS = 200;
    private static final int STRIDE_BYTES = 64 << 10;
    private static final int STRIDES = 300;

    private final Rig rig = new Rig(Rig.realisticSettings(Map.of()).toBuilder()
            .segmentBytes(4 * STRIDE_BYTES)
            .sessionWindowBytes(STRIDE_BYTES)
            .build());

    @ParameterizedTest
    @CsvSource({"true, 0", "false, 10"})
    void gatewaysShareASweepOfTheArchive(boolean shareAKey, int roundTripMs) {
        Key wide = rig.key(Grant.Role.PUBLISH, 0, GATEWAYS);
        List<Flow> flows = IntStream.range(0, GATEWAYS)
                .mapToObj(id -> new Flow.Socket(rig, shareAKey ? wide : rig.key(Grant.Role.PUBLISH, id))
                        .steady(id, 200, (5 + id / 10) * MS))
                .toList();
        rig.await("the archive is long", () -> leader().state().commit() > (long) STRIDES * STRIDE_BYTES);
        flows.forEach(Flow::stop);
        rig.world.runFor(SECOND);
        rig.drives.forEach(drive -> drive.limitTo(200L * STRIDE_BYTES));
        rig.hosts.forEach(host -> rig.fabric.lengthen(host, rig.outside, roundTripMs * MS));
        SplittableRandom random = new SplittableRandom(1);
        long resent = 0;

        for (Flow flow : flows) {
            long last = flow.publisher.lastSequenced();
            long first = 1 + random.nextLong(last / 2);
            LongStream.rangeClosed(first, last).forEach(flow::retry);
            resent += last - first + 1;
            flow.startMeasuring();
            rig.world.runFor(5 * MS);
        }
        long resentBytes = resent * 200;
        rig.world.runUntil(() -> flows.stream().mapToLong(Flow::bytes).sum() == resentBytes, 5 * SECOND);

        long read = leader().counters().get(Counter.REPLAY_BYTES_READ) / STRIDE_BYTES;
        assertThat(flows).allMatch(flow -> flow.failures.isEmpty());
        assertThat(flows.stream().mapToLong(Flow::bytes).sum()).isEqualTo(resentBytes);
        assertThat(read).isLessThan(3L * STRIDES);
    }

    private Node leader() {
        return rig.nodes[rig.leader()];
    }
}
