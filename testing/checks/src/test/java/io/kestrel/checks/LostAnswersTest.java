package io.kestrel.checks;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Publisher;
import io.kestrel.sim.world.Machine;
import io.kestrel.transport.Grant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A connection with many gateways misses some answers, and those messages have left the leader's memory when it returns. */
@Tag("slow")
class LostAnswersTest {
    private static final int GATEWAYS = 100;
    private static final int DISTANT_GATEWAYS = 400;

    private final Rig rig = new Rig(
            Rig.realisticSettings(Map.of()).toBuilder().segmentBytes(1 << 20).build());
    private final Machine far = rig.fabric.addMachine();

    @ParameterizedTest
    @ValueSource(ints = {3, 8})
    void everyGatewayIsServedAgainSoonAfterTheCut(int cutSeconds) {
        List<Flow> flows = startFlows(GATEWAYS, false, 50 * MS);
        rig.fabric.throttle(far, 2_500_000, 64 << 10);
        rig.world.runFor(SECOND);

        cut(flows, cutSeconds, () -> {});

        assertServedSoon(flows);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 8})
    void distantGatewaysDoNotTakeARoundTripEach(int cutSeconds) {
        List<Flow> flows = startDistantFlows(false);

        cut(flows, cutSeconds, () -> {});

        assertServedSoon(flows);
    }

    @Test
    void gatewayThatWasFencedMeanwhileIsToldSoAndTakesNoneOfItsSuccessorsNumbers() {
        List<Flow> flows = startDistantFlows(false);
        List<Flow> fenced = flows.subList(DISTANT_GATEWAYS - 10, DISTANT_GATEWAYS);
        Map<Flow, Long> lastNumbers = new HashMap<>();

        cut(flows, 8, () -> {
            for (Flow flow : fenced) {
                flow.stop();
                lastNumbers.put(flow, flow.publisher.lastSequenced());
                new Sender(rig, rig.outside, flow.publisher.client())
                        .awaitOpen()
                        .publish(20);
            }
        });

        assertServedSoon(flows.subList(0, DISTANT_GATEWAYS - fenced.size()));
        for (Flow flow : fenced) {
            assertThat(flow.publisher.state()).isEqualTo(Publisher.State.FENCED);
            assertThat(flow.publisher.lastSequenced()).isEqualTo(lastNumbers.get(flow));
        }
    }

    @Test
    void distantTwinsDoNotTakeARoundTripEach() {
        List<Flow> flows = startDistantFlows(true);

        cut(flows, 8, () -> {});

        assertServedSoon(flows);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 8, 12})
    void distantTwinsAreServedWithinThreeSecondsOfTheCutsEnd(int cutSeconds) {
        List<Flow> flows = startDistantFlows(true);
        cut(flows, cutSeconds, () -> {});
        flows.forEach(Flow::startMeasuring);

        rig.world.runUntil(() -> flows.stream().allMatch(flow -> flow.bytes() > 0), 3 * SECOND);

        assertThat(flows).allMatch(flow -> flow.bytes() > 0);
    }

    private List<Flow> startDistantFlows(boolean twins) {
        rig.hosts.forEach(host -> rig.fabric.lengthen(host, far, 80 * MS));
        List<Flow> flows = startFlows(DISTANT_GATEWAYS, twins, 80 * MS);
        rig.world.runFor(3 * SECOND);
        return flows;
    }

    private List<Flow> startFlows(int count, boolean twins, long gapNs) {
        Flow.Socket shared = new Flow.Socket(rig, far, rig.cluster, rig.key(Grant.Role.PUBLISH, 0, count - 1));
        return IntStream.range(0, count)
                .mapToObj(client -> shared.steady(client, twins, 200, gapNs))
                .toList();
    }

    private void cut(List<Flow> flows, int seconds, Runnable meanwhile) {
        Flow other = new Flow.Socket(rig, rig.key(Grant.Role.PUBLISH, flows.size())).steady(flows.size(), 5_000, MS);
        rig.hosts.forEach(host -> rig.fabric.cut(host, far));
        rig.world.runFor(100 * MS);
        rig.hosts.forEach(host -> rig.fabric.cut(far, host));
        rig.programs[rig.leader()].kill();
        meanwhile.run();
        rig.world.runFor(seconds * SECOND);
        other.stop();
        rig.hosts.forEach(host -> rig.fabric.mend(host, far));
        rig.hosts.forEach(host -> rig.fabric.mend(far, host));
    }

    private void assertServedSoon(List<Flow> flows) {
        rig.world.runFor(4 * SECOND);
        flows.forEach(flow -> flow.failures.clear());
        flows.forEach(Flow::startMeasuring);
        rig.world.runFor(SECOND);

        assertThat(flows).allMatch(flow -> flow.bytes() > 0 && flow.failures.isEmpty());
    }
}
