package io.kestrel.checks;

import static io.kestrel.sim.world.World.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.transport.Grant;
import io.kestrel.transport.Key;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A gateway's backlog drains at the cluster's rate, although its round trip is far longer than a commit. All times are virtual. */
class BacklogTest {
    private static final int WINDOW_BYTES = 32 << 10;
    private static final int PAYLOAD_BYTES = 2_000;
    private static final long SLICE_NS = 8 * MS;

    @Test
    void gatewayBehindALongPathEarnsTheCreditToFillTheDisks() {
        Rig rig = rigWith(256 << 10);
        rig.drives.forEach(drive -> drive.limitTo(40_000_000));
        rig.moveAway(rig.outside, 30 * MS);
        Flow flow = new Flow.Socket(rig, rig.key(Grant.Role.PUBLISH, 1)).runaway(1, PAYLOAD_BYTES);
        rig.world.runFor(1000 * MS);

        flow.startMeasuring();
        rig.world.runFor(1000 * MS);

        assertThat(flow.failures).isEmpty();
        assertThat(flow.bytes()).as("of the 25 MB that payload can get").isGreaterThan(20_000_000);
    }

    @Test
    void gatewayMovesSeveralWindowsInEachSliceThatTheSequencerGets() {
        Rig rig = rigWith(WINDOW_BYTES);
        Flow flow = new Flow.Socket(rig, rig.key(Grant.Role.PUBLISH, 1)).runaway(1, PAYLOAD_BYTES);

        assertThat(bytesPerSlice(rig, flow)).isGreaterThan(4 * WINDOW_BYTES);
    }

    /** The first gateways have been offered wide windows, which they fill again once those have been taken back. */
    @Test
    void wideWindowsPassFromGatewaysThatRestToOneThatIsBusy() {
        Rig rig = rigWith(WINDOW_BYTES);
        Key key = rig.key(Grant.Role.PUBLISH, 0, 9);
        List<Flow> first = IntStream.range(0, 6)
                .mapToObj(client -> new Flow.Socket(rig, key).runaway(client, PAYLOAD_BYTES))
                .toList();
        runInSlices(rig, 40);
        first.forEach(Flow::stop);

        Flow late = new Flow.Socket(rig, key).runaway(9, PAYLOAD_BYTES);
        assertThat(bytesPerSlice(rig, late)).isGreaterThan(4 * WINDOW_BYTES);

        first.forEach(Flow::startMeasuring);
        first.forEach(Flow::resume);
        runInSlices(rig, 40);
        assertThat(first).allSatisfy(flow -> {
            assertThat(flow.failures).isEmpty();
            assertThat(flow.bytes()).isGreaterThan(8L * WINDOW_BYTES);
        });
    }

    @Test
    void gatewayThatTakesTheSlotOfAWideOneGetsAWideWindowToo() {
        Rig rig = rigWith(WINDOW_BYTES);
        Key key = rig.key(Grant.Role.PUBLISH, 0, 9);
        Flow.Socket first = new Flow.Socket(rig, key);
        Flow ended = first.runaway(1, PAYLOAD_BYTES);
        assertThat(bytesPerSlice(rig, ended)).isGreaterThan(4 * WINDOW_BYTES);
        ended.stop();
        runInSlices(rig, 10);
        first.close();
        rig.world.runFor(12_000 * MS);

        Flow next = new Flow.Socket(rig, key).runaway(2, PAYLOAD_BYTES);

        assertThat(bytesPerSlice(rig, next)).isGreaterThan(4 * WINDOW_BYTES);
    }

    private static Rig rigWith(int windowBytes) {
        return new Rig(Rig.realisticSettings(Map.of(), 500 * MS).toBuilder()
                .lanes(1)
                .sessionWindowBytes(windowBytes)
                .diskBudgetBytes(32 << 20)
                .expireBySize(true)
                .build());
    }

    private static long bytesPerSlice(Rig rig, Flow flow) {
        runInSlices(rig, 80);
        flow.startMeasuring();
        runInSlices(rig, 40);
        assertThat(flow.failures).isEmpty();
        return flow.bytes() / 40;
    }

    /** The sequencer and the lane take turns, as on one core. */
    private static void runInSlices(Rig rig, int slices) {
        for (int turn = 0; turn < 2 * slices; turn++) {
            String waits = turn % 2 == 0 ? "core" : "lane-0";
            rig.programs[rig.leader()].tasks().stream()
                    .filter(task -> task.name().equals(waits))
                    .forEach(task -> task.hold(SLICE_NS / 2));
            rig.world.runFor(SLICE_NS / 2);
        }
    }
}
