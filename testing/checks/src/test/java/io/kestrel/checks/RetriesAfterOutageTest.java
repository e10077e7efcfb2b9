package io.kestrel.checks;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.sim.world.Machine;
import io.kestrel.transport.Grant;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * An outage outlasts the timeout, and the gateways retry their unknown outcomes. As at the peak, memory holds under a second of the
 * stream, and a disk carries a few times its rate. All times are virtual.
 */
@Tag("slow")
class RetriesAfterOutageTest {
    private static final int GATEWAYS = 60;
    private static final int PAYLOAD_BYTES = 2000;
    private static final long BYTES_PER_SECOND = 8 << 20;
    private static final long WATCHED_NS = 12 * SECOND;
    /** A gateway waits this long before it retries. */
    private static final long RETRY_PAUSE_NS = 100 * MS;

    enum Outage {
        FOLLOWERS_PAUSED,
        FOLLOWERS_PAUSED_WITH_FAST_DISKS,
        HALF_THE_GATEWAYS_CUT_OFF,
        DISKS_STALLED
    }

    @ParameterizedTest
    @EnumSource
    void serviceIsNormalAgainAsSoonAsWithoutRetries(Outage outage) {
        long withoutNs = recoveryNs(outage, false);
        long withNs = recoveryNs(outage, true);

        assertThat(withNs).isLessThan(withoutNs + RETRY_PAUSE_NS);
    }

    private static long recoveryNs(Outage outage, boolean retries) {
        Rig rig = new Rig(Rig.realisticSettings(Map.of()).toBuilder()
                .segmentBytes(1 << 20)
                .build());
        if (outage != Outage.FOLLOWERS_PAUSED_WITH_FAST_DISKS) {
            rig.drives.forEach(drive -> drive.limitTo(5 * BYTES_PER_SECOND));
        }
        Machine rack = rig.fabric.addMachine();
        List<Flow> flows = IntStream.range(0, GATEWAYS)
                .mapToObj(id -> new Flow.Socket(
                                rig, id % 2 == 0 ? rack : rig.outside, rig.cluster, rig.key(Grant.Role.PUBLISH, id))
                        .steady(id, PAYLOAD_BYTES, gapNs(id)))
                .toList();
        if (retries) {
            flows.forEach(Flow::retryUnknownOutcomes);
        }
        rig.world.runFor(SECOND);

        suffer(rig, rack, outage);
        long endedNs = rig.world.nowNs();
        rig.world.runFor(WATCHED_NS);

        assertThat(flows).anyMatch(flow -> !flow.failures.isEmpty());
        return flows.stream().mapToLong(Flow::lastSlowNs).max().orElseThrow() - endedNs;
    }

    /** The gateways' rates follow Zipf's law. */
    private static long gapNs(int id) {
        double all = IntStream.rangeClosed(1, GATEWAYS)
                .mapToDouble(rank -> 1.0 / rank)
                .sum();
        return (long) ((double) SECOND * PAYLOAD_BYTES / BYTES_PER_SECOND * all * (id + 1));
    }

    private static void suffer(Rig rig, Machine rack, Outage outage) {
        switch (outage) {
            case FOLLOWERS_PAUSED, FOLLOWERS_PAUSED_WITH_FAST_DISKS -> {
                int leader = rig.leader();
                List.of(1, 2).forEach(step -> rig.programs[(leader + step) % Rig.NODES].pause());
                rig.world.runFor(6 * SECOND);
                List.of(1, 2).forEach(step -> rig.programs[(leader + step) % Rig.NODES].resume());
            }
            case HALF_THE_GATEWAYS_CUT_OFF -> {
                rig.hosts.forEach(host -> rig.fabric.cut(host, rack));
                rig.hosts.forEach(host -> rig.fabric.cut(rack, host));
                rig.world.runFor(6 * SECOND);
                rig.hosts.forEach(host -> rig.fabric.mend(host, rack));
                rig.hosts.forEach(host -> rig.fabric.mend(rack, host));
            }
            case DISKS_STALLED -> {
                IntStream.range(0, Rig.NODES)
                        .boxed()
                        .flatMap(id -> rig.programs[id].tasks().stream())
                        .filter(task -> task.name().startsWith("disk"))
                        .forEach(task -> task.hold(8 * SECOND));
                rig.world.runFor(8 * SECOND);
            }
        }
    }
}
