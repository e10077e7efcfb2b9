package io.kestrel.checks;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.server.Node;
import io.kestrel.server.relay.Relay;
import io.kestrel.sim.seeds.Seeds;
import io.kestrel.sim.world.Drive;
import io.kestrel.sim.world.Machine;
import io.kestrel.sim.world.Program;
import io.kestrel.sim.world.RandomStream;
import io.kestrel.sim.world.Weather;
import io.kestrel.transport.Grant;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/**
 * A standby or a relay, 80 ms away, is paused at the peak of 275 MB/s until it has fallen out of every node's memory. The windows have their
 * real sizes, so each test takes gigabytes, and they run one at a time.
 */
@Tag("slow")
@Execution(ExecutionMode.SAME_THREAD)
@Order(0)
class SecondSiteTest {
    private static final long ROUND_TRIP_NS = 80 * MS;
    private static final long ROUND_TRIP_BYTES = 22_000_000;
    private static final int GATEWAYS = 8;

    private final Rig rig = new Rig(Rig.realisticSettings(Map.of()).toBuilder()
            .segmentBytes(64 << 20)
            .mtu(9000)
            .diskBudgetBytes(1L << 30)
            .expireBySize(true)
            .build());
    private final Machine far = rig.fabric.addMachine();
    private final Program program = far.start("second site");
    private int measuredGateways = 1;

    @Test
    void standbyCatchesUpOverALossyLinkOnOtherSeeds() {
        for (long seed : List.of(2, 3)) {
            Seeds.runOn(seed, () -> new SecondSiteTest().standbyCatchesUpOverALinkThatLosesADatagramInEachMegabyte());
        }
    }

    @Test
    void standbyCatchesUpOverALinkThatLosesADatagramInEachMegabyte() {
        connect(1_250_000_000);
        catchUp(startStandby(), () -> rig.hosts.forEach(host -> rig.fabric.makeLossy(host, far, 0.01)), 3 * SECOND);
    }

    @Test
    void standbyCatchesUpAsSoonThoughEveryLinkLosesADatagramInEachMegabyte() {
        connect(1_250_000_000);
        // With so much loss on its own link, one gateway's p99 varies twofold by chance.
        measuredGateways = GATEWAYS;
        catchUp(startStandby(), 0.01, 3 * SECOND);
    }

    @Test
    void standbyCatchesUpAsSoonOnOtherSeeds() {
        for (long seed : List.of(4, 7, 9)) {
            Seeds.runOn(
                    seed,
                    () -> new SecondSiteTest().standbyCatchesUpAsSoonThoughEveryLinkLosesADatagramInEachMegabyte());
        }
    }

    @Test
    void standbyCatchesUpOverALinkThatIsNarrowerThanTheHighestPace() {
        connect(450_000_000);
        catchUp(startStandby(), 0, 5 * SECOND);
    }

    @Test
    void standbyCatchesUpThoughItsHostStallsOftenAndItsSocketOverflows() {
        connect(1_250_000_000);
        LongSupplier copied = startStandby();
        for (long ns = 2700 * MS; ns < 6 * SECOND; ns += 300 * MS) {
            rig.world.after(ns, () -> program.tasks().forEach(task -> task.hold(15 * MS)));
        }
        catchUp(copied, 0, 3 * SECOND);
    }

    @Test
    void relayCatchesUpOverALongLink() {
        connect(1_250_000_000);
        Relay relay =
                new Relay(program.host(), rig.cluster, rig.key(Grant.Role.RELAY, 0), far.address(8000), List.of());
        relay.workers().forEach(program::run);
        catchUp(relay::commit, 0.001, 3 * SECOND);
    }

    @Test
    void standbyCatchesUpThoughItsSourcesWritesStallForAnotherCause() {
        connect(1_250_000_000);
        rig.drives.forEach(drive -> drive.limitTo(1_500_000_000));
        RandomStream stalls = rig.world.stream("stalls");
        for (long ns = 0; ns < 8 * SECOND; ns += MS) {
            for (Drive drive : rig.drives) {
                long stallNs = stalls.chance(0.1) ? stalls.spread(4 * MS, 40 * MS) : 0;
                rig.world.after(ns, () -> drive.delayWritesBy(stallNs));
            }
        }
        catchUp(startStandby(), 0, 5 * SECOND);
    }

    private void connect(long bytesPerSecond) {
        for (Machine host : rig.hosts) {
            rig.fabric.lengthen(host, far, ROUND_TRIP_NS);
            rig.fabric.throttle(host, far, bytesPerSecond, 4 << 20);
        }
    }

    private LongSupplier startStandby() {
        Node standby = rig.addStandby(far, program);
        return () -> standby.state().durable();
    }

    private void catchUp(LongSupplier copied, double lossOnEveryLink, long limitNs) {
        catchUp(copied, () -> rig.fabric.setWeather(new Weather(lossOnEveryLink, 0, 0, 0, 0)), limitNs);
    }

    private void catchUp(LongSupplier copied, Runnable startLoss, long limitNs) {
        rig.world.runFor(SECOND);
        startLoss.run();
        List<Flow> flows = IntStream.rangeClosed(1, GATEWAYS)
                .mapToObj(id -> new Flow.Socket(rig, rig.key(Grant.Role.PUBLISH, id)).steady(id, 7000, 204_000))
                .toList();
        List<Flow> measured = flows.subList(0, measuredGateways);
        rig.world.runFor(500 * MS);

        measured.forEach(Flow::startMeasuring);
        program.tasks().forEach(task -> task.hold(SECOND));
        rig.world.runFor(SECOND);
        long undisturbedNs = Flow.p99Ns(measured);
        assertThat(behindBytes(copied)).isGreaterThan(256 << 20);

        measured.forEach(Flow::startMeasuring);
        for (long ns = 0; ns < limitNs && behindBytes(copied) >= 2 * ROUND_TRIP_BYTES; ns += 20 * MS) {
            rig.world.runFor(20 * MS);
        }
        assertThat(behindBytes(copied)).isLessThan(2 * ROUND_TRIP_BYTES);
        assertThat(Flow.p99Ns(measured)).isLessThan(undisturbedNs * 5 / 4);
        assertThat(flows).allMatch(flow -> flow.failures.isEmpty());
    }

    private long behindBytes(LongSupplier copied) {
        return rig.nodes[rig.leader()].state().commit() - copied.getAsLong();
    }
}
