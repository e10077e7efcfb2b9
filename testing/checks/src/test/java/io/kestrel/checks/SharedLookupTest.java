package io.kestrel.checks;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.log.Bottleneck;
import io.kestrel.log.Counter;
import io.kestrel.transport.Grant;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** What old retries cost, with strides of the real size and a disk that reads a gigabyte a second. All times are virtual. */
@Tag("slow")
class SharedLookupTest {
    private static final int GATEWAYS = 400;
    private static final int SEGMENT_BYTES = 16 << 20;
    private static final int STRIDE_BYTES = 1 << 20;

    private final Rig rig = new Rig(Rig.realisticSettings(Map.of()).toBuilder()
            .segmentBytes(SEGMENT_BYTES)
            .maxSessions(2 * GATEWAYS)
            .build());

    @Test
    void oneOldRetryFromEachGatewayDelaysNoNewMessageByFiftyMilliseconds() {
        List<Flow> flows = startGateways(GATEWAYS);
        List<Long> old = numbersThatLeaveMemory(flows);
        flows.forEach(Flow::startMeasuring);

        IntStream.range(0, GATEWAYS).forEach(id -> flows.get(id).retry(old.get(id)));
        rig.world.runFor(SECOND);

        assertThat(atLeader(Counter.DUPLICATES)).isEqualTo(GATEWAYS);
        assertThat(flows).allMatch(flow -> flow.failures.isEmpty() && flow.longestWaitNs() < 50 * MS);
        assertThat(atLeader(Counter.REPLAY_BYTES_READ)).isBetween(1L, 3L * STRIDE_BYTES);
    }

    @Test
    void twinsOnTheConnectionOfOneThatWaitsForALookUpGoOnAndItsOwnLaterMessagesWait() {
        Flow.Socket shared = new Flow.Socket(rig, rig.key(Grant.Role.PUBLISH, 0, 9));
        List<Flow> twins = IntStream.range(0, 10)
                .mapToObj(id -> shared.steady(id, true, 120, MS))
                .toList();
        long old = numbersThatLeaveMemory(twins).getFirst();
        Flow waiting = twins.getFirst();
        rig.holdAtLeader("disk-reader", 2 * SECOND);
        twins.forEach(Flow::startMeasuring);

        waiting.retry(old);
        rig.world.runFor(20 * MS);
        long sequenced = waiting.publisher.lastSequenced();
        rig.world.runFor(SECOND);

        assertThat(waiting.publisher.lastSequenced()).isEqualTo(sequenced);
        rig.world.runFor(2 * SECOND);
        assertThat(twins).allMatch(twin -> twin.failures.isEmpty() && twin.bytes() > 2900L * twin.payloadBytes);
        assertThat(twins.subList(1, twins.size())).allMatch(twin -> twin.longestWaitNs() < 20 * MS);
    }

    @Test
    void newLeaderHasTheIndexToo() {
        List<Flow> flows = startGateways(1);
        long old = numbersThatLeaveMemory(flows).getFirst();
        rig.handLeadTo(rig.follower());

        flows.getFirst().retry(old);

        rig.await("it is answered", () -> atLeader(Counter.DUPLICATES) > 0 && atLeader(Counter.ARCHIVE_LOOKUPS) > 0);
        assertThat(atLeader(Counter.REPLAY_BYTES_READ)).isEqualTo(STRIDE_BYTES);
    }

    @Test
    void restartedNodeRebuildsOneSegmentsIndexOnceForAllRetries() {
        List<Flow> flows = startGateways(50);
        List<Long> old = numbersThatLeaveMemory(flows);
        flows.forEach(Flow::stop);
        int restarted = rig.follower();
        rig.programs[restarted].kill();
        rig.start(restarted);
        rig.world.runFor(SECOND);
        rig.handLeadTo(restarted);
        flows.forEach(Flow::startMeasuring);

        IntStream.range(0, flows.size()).forEach(id -> flows.get(id).retry(old.get(id)));

        rig.await("all are answered", () -> flows.stream().allMatch(flow -> flow.bytes() > 0));
        assertThat(atLeader(Counter.REPLAY_BYTES_READ)).isBetween(SEGMENT_BYTES / 2L, (long) SEGMENT_BYTES);
    }

    @Test
    void leaderNamesLookUpsAsItsBottleneckWhileRetriesWaitForThem() {
        List<Flow> flows = startGateways(1);
        long old = numbersThatLeaveMemory(flows).getFirst();
        rig.holdAtLeader("disk-reader", 2 * SECOND);

        flows.getFirst().retry(old);

        rig.world.runFor(SECOND);
        assertThat(atLeader(Counter.BOTTLENECK)).isEqualTo(Bottleneck.LOOKUPS.ordinal());
        rig.world.runFor(2 * SECOND);
        assertThat(atLeader(Counter.BOTTLENECK)).isEqualTo(Bottleneck.NONE.ordinal());
    }

    private List<Flow> startGateways(int count) {
        return IntStream.range(0, count)
                .mapToObj(id -> new Flow.Socket(rig, rig.key(Grant.Role.PUBLISH, id)).steady(id, 120, 20 * MS))
                .toList();
    }

    /** Each gateway's last number from the second half of the first segment, once other traffic has pushed that out of memory. */
    private List<Long> numbersThatLeaveMemory(List<Flow> flows) {
        Flow filler = new Flow.Socket(rig, rig.key(Grant.Role.PUBLISH, GATEWAYS)).steady(GATEWAYS, 60_000, MS);
        rig.await("the first segment is half full", () -> filler.bytes() > SEGMENT_BYTES * 3L / 4);
        List<Long> numbers =
                flows.stream().map(flow -> flow.publisher.lastSequenced()).toList();
        rig.await("it has left memory", () -> filler.bytes() > 5L * SEGMENT_BYTES);
        filler.stop();
        rig.world.runFor(500 * MS);
        rig.drives.forEach(drive -> drive.limitTo(1 << 30));
        return numbers;
    }

    private long atLeader(Counter counter) {
        return rig.nodes[rig.leader()].counters().get(counter);
    }
}
