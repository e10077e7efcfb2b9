package io.kestrel.checks;

import static io.kestrel.sim.seeds.Seeds.progress;
import static io.kestrel.sim.seeds.Seeds.speed;
import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;
import static io.kestrel.sim.world.World.US;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Outcome;
import io.kestrel.client.PlainClient;
import io.kestrel.client.PlainClient.Caller;
import io.kestrel.client.status.AdminChange;
import io.kestrel.client.status.AdminClient;
import io.kestrel.log.Bottleneck;
import io.kestrel.log.Counter;
import io.kestrel.log.Counters;
import io.kestrel.sim.seeds.OnManySeeds;
import io.kestrel.sim.world.Program;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Key;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Gateways offer far more than the leader's link can replicate. All times are virtual. */
class FairShareTest {
    private static final long LINK_BYTES_PER_SECOND = 4 << 20;
    private static final long CAPPED_KEY = 77;
    private static final long CAP_BYTES_PER_SECOND = 200_000;
    private static final int LARGE_BYTES = 20_000;
    private static final int SPAN_SECONDS = 4;

    private final Rig rig = new Rig(Rig.realisticSettings(Map.of(CAPPED_KEY, CAP_BYTES_PER_SECOND)));
    private final List<Flow> flows = new ArrayList<>();

    @Test
    void keysGetEqualBytesWhateverTheirMessageSizesAndSockets() {
        Key crowded = key();
        List<Flow> crowd = IntStream.range(10, 18)
                .mapToObj(client -> add(socket(crowded).runaway(client, 200)))
                .toList();
        Flow small = add(socket(key()).runaway(1, 200));
        Flow large = add(socket(key()).runaway(2, LARGE_BYTES));

        overload();

        assertAreEqual(LongStream.of(crowd.stream().mapToLong(Flow::bytes).sum(), small.bytes(), large.bytes()));
        assertAreEqual(crowd.stream().mapToLong(Flow::bytes));
    }

    @Test
    void gatewaysOfOneKeyGetEqualBytesWhetherOrNotTheyShareASocket() {
        Key key = key();
        Flow.Socket shared = socket(key);
        add(shared.runaway(1, 200));
        add(shared.runaway(2, 2_000));
        add(shared.runaway(3, LARGE_BYTES));
        add(socket(key).runaway(4, 200));
        add(socket(key).runaway(5, LARGE_BYTES));

        overload();

        assertAreEqual(flows.stream().mapToLong(Flow::bytes));
    }

    @Test
    void gatewaysOfAKestrelGetEqualBytesWhateverTheirThreads() {
        PlainClient client = new PlainClient(rig.outside.start("plain"), rig.cluster, key(), 5 * SECOND);
        List<Integer> sizes = List.of(200, 200, 2_000, LARGE_BYTES);
        List<List<Caller>> threads = IntStream.range(0, sizes.size())
                .mapToObj(id -> Stream.generate(client.gateway(id)::anotherThread)
                        .limit(id == 1 ? 8 : 1)
                        .toList())
                .toList();
        narrowLinks();

        for (long ms = 0; ms < (4 + SPAN_SECONDS) * 1000L; ms++) {
            for (int id = 0; id < sizes.size(); id++) {
                for (Caller thread : threads.get(id)) {
                    if (ms == 4000) {
                        thread.outcomes.clear();
                    }
                    while (!thread.isHeld()) {
                        thread.publish(new byte[sizes.get(id)]);
                    }
                }
            }
            rig.world.runFor(MS);
        }

        assertAreEqual(IntStream.range(0, sizes.size())
                .mapToLong(id -> sizes.get(id)
                        * threads.get(id).stream()
                                .mapToLong(it -> it.count(Outcome.Sequenced.class))
                                .sum()));
    }

    @Test
    @OnManySeeds
    void theLinkStaysFullAndGatewaysBelowTheirShareWaitForThreeCommitsAtMost() {
        assertLightGatewaysAreServedOnAFullLink(6, 75);
    }

    @KnownIssue("slow-2")
    @Test
    void aLightGatewayOnARunawaysSocketWaitsForThreeCommitsAtMost() {
        assertLightGatewaysAreServedOnAFullLink(3, 81);
    }

    private void assertLightGatewaysAreServedOnAFullLink(int commitsBehindARunaway, int payloadPercent) {
        Key key = key();
        Flow.Socket shared = socket(key);
        List<Flow> light = List.of(
                add(socket(key()).steady(1, 200, 5 * MS)), add(socket(key).steady(2, 200, 5 * MS)));
        Flow behindARunaway = add(shared.steady(3, 200, 5 * MS));
        add(shared.runaway(4, 1_000));
        add(socket(key).runaway(5, 1_000));
        add(socket(key()).runaway(6, 1_000));

        long commitNs = overload();

        assertThat(rig.nodes[rig.leader()].counters().get(Counter.BOTTLENECK)).isEqualTo(Bottleneck.LINK.ordinal());
        assertThat(commitNs)
                .as("a commit, which would take seconds if the leader accepted all")
                .isLessThan(20 * MS);
        speed(() ->
                assertThat(light).allSatisfy(flow -> assertThat(flow.p99Ns()).isLessThan(3 * commitNs)));
        // A connection's requests keep their order, so this one also waits for its neighbour's credit to drain.
        speed(() -> assertThat(behindARunaway.p99Ns()).isLessThan(commitsBehindARunaway * commitNs));
        // The link carries two copies. At so low a rate, a fifth of it goes to headers, heartbeats and answers.
        progress(
                flows.stream().mapToLong(Flow::bytes).sum(),
                SPAN_SECONDS * LINK_BYTES_PER_SECOND / 2 * payloadPercent / 100);
    }

    @Test
    void aFastLinkStaysFullWhileTheLeaderFindsItsLimit() {
        long bytesPerSecond = 10 * LINK_BYTES_PER_SECOND;
        rig.hosts.forEach(host -> rig.fabric.throttle(host, bytesPerSecond, 256 << 10));
        IntStream.range(0, 8).forEach(client -> add(socket(key()).runaway(client, 1_000)));

        rig.world.runFor(SECOND);

        assertThat(flows.stream().mapToLong(Flow::bytes).sum()).isGreaterThan(bytesPerSecond / 2 * 8 / 10);
    }

    @Test
    void aChangeOfLeaderTimesNothingOut() {
        IntStream.range(0, 10).forEach(client -> add(socket(key()).runaway(client, 1_000)));
        overload();

        rig.programs[rig.leader()].kill();
        rig.world.runFor(7 * SECOND);

        assertThat(flows).allSatisfy(flow -> assertThat(flow.failures).isEmpty());
    }

    @Test
    void aCappedKeyGetsItsRateOverAllItsSocketsAndSlowsNobodyElse() {
        Key capped = rig.nodeKey.issue(new Grant(CAPPED_KEY, Grant.Role.PUBLISH, 0, 99));
        List<Flow> held =
                List.of(add(socket(capped).runaway(1, 200)), add(socket(capped).runaway(2, 5_000)));
        Flow other = add(socket(key()).steady(3, 1_000, MS / 2));

        measureAfter(SECOND);

        assertThat(held.stream().mapToLong(Flow::bytes).sum() / SPAN_SECONDS)
                .isBetween(CAP_BYTES_PER_SECOND * 95 / 100, CAP_BYTES_PER_SECOND * 105 / 100);
        assertAreEqual(held.stream().mapToLong(Flow::bytes));
        assertThat(other.p99Ns()).isLessThan(2 * MS);
        assertThat(rig.nodes[rig.leader()].counters().get(Counter.BOTTLENECK)).isEqualTo(Bottleneck.NONE.ordinal());
    }

    @Test
    void capInTheLogHoldsARunningGatewayBackAtOnceAndItsRemovalRestoresTheWholeRate() {
        rig.drives.forEach(drive -> drive.slowBy(5 * MS));
        Key key = key();
        Flow flow = socket(key).steady(1, 1_000, MS / 10);
        rig.world.runFor(200 * MS);

        for (int cap : List.of(200_000, 1_000_000, 0)) {
            Program tool = rig.outside.start("key cap");
            AdminClient client = new AdminClient(
                    tool.host(),
                    tool.host().networks().get(),
                    rig.cluster,
                    rig.key(Grant.Role.ADMIN, 0),
                    AdminChange.cap(key.grant().keyId(), cap));
            rig.await("the cap is committed", () -> client.poll() >= 0 && client.isDone());
            rig.world.runFor(100 * MS);
            flow.startMeasuring();
            rig.world.runFor(SECOND);

            assertThat(flow.bytes())
                    .isBetween(cap == 0 ? 10_000_000 : cap * 95L / 100, cap == 0 ? Long.MAX_VALUE : cap * 105L / 100);
        }
        assertThat(flow.failures).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"2000, 1", "200, 1", "20000, 8", "200000, 8"})
    void gatewaysUnderASmallCapAreHeldBackAndLoseNothing(int cap, int programs) {
        Key key = key();
        rig.administer(rig.nodeKey, AdminChange.cap(key.grant().keyId(), cap));
        List<PlainClient.Caller> callers = IntStream.range(0, programs)
                .mapToObj(client ->
                        new PlainClient(rig.outside.start("gateway"), rig.cluster, key, 5 * SECOND).gateway(client))
                .toList();
        rig.await("they are open", () -> callers.stream().allMatch(PlainClient.Caller::hasOpened));

        for (int step = 0; step < 1500; step++) {
            for (PlainClient.Caller caller : callers) {
                for (int i = 0; i < 1000 && !caller.isHeld() && caller.outcomes.size() < 50_000; i++) {
                    caller.publish(new byte[120]);
                }
            }
            rig.world.runFor(10 * MS);
        }

        assertThat(callers)
                .allSatisfy(caller ->
                        assertThat(caller.count(Outcome.class)).isEqualTo(caller.count(Outcome.Sequenced.class)));
        assertThat(callers.stream()
                        .mapToLong(caller -> 120 * caller.count(Outcome.class))
                        .sum())
                .isGreaterThan(14L * cap);
    }

    @Test
    void gatewayThatBurstsBeforeItIsOpenLosesNothingUnderASmallCap() {
        Key key = key();
        rig.administer(rig.nodeKey, AdminChange.cap(key.grant().keyId(), 2000));
        PlainClient.Caller caller =
                new PlainClient(rig.outside.start("gateway"), rig.cluster, key, 5 * SECOND).gateway(1);

        while (!caller.isHeld()) {
            caller.publish(new byte[120]);
        }
        rig.world.runFor(6 * SECOND);

        assertThat(caller.count(Outcome.Sequenced.class)).isEqualTo(caller.outcomes.size());
    }

    @Test
    void gatewayWhoseProcessStartsSlowlyLosesNothingUnderASmallCap() {
        Key key = key();
        rig.administer(rig.nodeKey, AdminChange.cap(key.grant().keyId(), 2000));
        Program program = rig.outside.start("gateway");
        PlainClient.Caller caller = new PlainClient(program, rig.cluster, key, 5 * SECOND).gateway(1);
        program.tasks().forEach(task -> task.hold(2 * SECOND));
        rig.world.runFor(2 * SECOND);

        for (int i = 0; i < 1000; i++) {
            rig.world.runFor(20 * US);
            while (!caller.isHeld()) {
                caller.publish(new byte[120]);
            }
        }
        rig.world.runFor(6 * SECOND);

        assertThat(caller.count(Outcome.Sequenced.class)).isEqualTo(caller.outcomes.size());
    }

    @ParameterizedTest
    @CsvSource({"40, false", "40, true", "1, true"})
    void idleGatewaysThatBurstAtOnceLoseNothingUnderASmallCap(int programs, boolean leaderChanges) {
        Key key = key();
        rig.administer(rig.nodeKey, AdminChange.cap(key.grant().keyId(), 20_000));
        List<PlainClient.Caller> callers = IntStream.range(0, programs)
                .mapToObj(client ->
                        new PlainClient(rig.outside.start("gateway"), rig.cluster, key, 5 * SECOND).gateway(client))
                .toList();
        rig.await("they are open", () -> callers.stream().allMatch(PlainClient.Caller::hasOpened));
        if (leaderChanges) {
            rig.programs[rig.leader()].kill();
        }
        rig.world.runFor(2 * SECOND);

        for (PlainClient.Caller caller : callers) {
            while (!caller.isHeld()) {
                caller.publish(new byte[120]);
            }
        }
        rig.world.runFor(6 * SECOND);

        assertThat(callers)
                .allSatisfy(caller ->
                        assertThat(caller.count(Outcome.Sequenced.class)).isEqualTo(caller.outcomes.size()));
    }

    @Test
    void gatewaysThatStartTogetherLoseNothingUnderASmallCap() {
        requireNoLossInABurstOfManyGateways(0);
    }

    @Test
    void openGatewaysOfOneConnectionThatBurstInOneInstantLoseNothingUnderASmallCap() {
        requireNoLossInABurstOfManyGateways(SECOND);
    }

    @Test
    void gatewaysThatHaveEndedTakeNoShareOfTheirConnectionsRoom() {
        Key key = key();
        rig.administer(rig.nodeKey, AdminChange.cap(key.grant().keyId(), 10_000));
        PlainClient client = new PlainClient(rig.outside.start("gateway"), rig.cluster, key, 5 * SECOND);
        PlainClient.Caller latest = null;
        for (int i = 0; i < 100; i++) {
            latest = client.gateway(1);
            rig.await("it has fenced the one before", latest::hasOpened);
            rig.world.runFor(20 * MS);
        }

        latest.publish(new byte[1000]);

        assertThat(latest.isHeld()).isFalse();
    }

    @Test
    void gatewaysKeepTheirShareOfTheRoomThoughTheirClientFailsToTakeThemOver() {
        PlainClient client = cappedClient(10_000);
        List<Caller> callers = IntStream.range(0, 40).mapToObj(client::gateway).toList();
        rig.await("all are open", () -> callers.stream().allMatch(Caller::hasOpened));
        List<Caller> rivals =
                callers.stream().map(holder -> client.replace(holder, 0, false)).toList();
        rig.world.runFor(3 * SECOND);
        assertThat(rivals).allMatch(rival -> rival.endedBy().isPresent());

        requireNoLossInABurstOf(callers);
    }

    @Test
    void messagesThatTimeOutBehindOneTooLargeForTheCapAreToldOfTheCap() {
        Caller caller = cappedClient(2_000).gateway(1);
        rig.await("it is open", caller::hasOpened);
        rig.world.runFor(SECOND);

        for (int i = 0; i < 8; i++) {
            caller.publish(new byte[60_000]);
        }
        rig.world.runFor(6 * SECOND);

        assertThat(caller.outcomes.stream().map(CompletableFuture::join))
                .filteredOn(outcome -> !(outcome instanceof Outcome.Sequenced))
                .hasAtLeastOneElementOfType(Outcome.Unknown.class)
                .hasAtLeastOneElementOfType(Outcome.Refused.class)
                .allSatisfy(outcome -> assertThat(outcome).asString().contains("key's cap"));
    }

    private PlainClient cappedClient(int bytesPerSecond) {
        Key key = key();
        rig.administer(rig.nodeKey, AdminChange.cap(key.grant().keyId(), bytesPerSecond));
        return new PlainClient(rig.outside.start("gateway"), rig.cluster, key, 5 * SECOND);
    }

    private void requireNoLossInABurstOfManyGateways(long afterNs) {
        List<Caller> callers =
                IntStream.range(0, 40).mapToObj(cappedClient(10_000)::gateway).toList();
        rig.world.runFor(afterNs);

        requireNoLossInABurstOf(callers);
    }

    private void requireNoLossInABurstOf(List<Caller> callers) {
        for (PlainClient.Caller caller : callers) {
            while (!caller.isHeld()) {
                caller.publish(new byte[120]);
            }
        }
        rig.world.runFor(6 * SECOND);

        assertThat(callers).allMatch(caller -> caller.count(Outcome.Sequenced.class) == caller.outcomes.size());
    }

    @Test
    void theNextTenantOfACappedKeysSlotIsNotHeldToItsCap() {
        rig.drives.forEach(drive -> drive.slowBy(5 * MS));
        Key capped = rig.nodeKey.issue(new Grant(CAPPED_KEY, Grant.Role.PUBLISH, 0, 99));
        List<Flow.Socket> earlier = List.of(socket(capped), socket(capped));
        IntStream.range(0, earlier.size()).forEach(client -> earlier.get(client).runaway(client, 1_000));
        rig.world.runFor(300 * MS);
        earlier.forEach(Flow.Socket::close);
        rig.world.runFor(10 * MS);
        Flow.Socket socket = socket(key());
        rig.world.runFor(3 * SECOND);

        Flow next = socket.steady(9, 1_000, MS / 20);
        rig.world.runFor(2 * SECOND);
        next.startMeasuring();
        rig.world.runFor(SECOND);

        assertThat(next.bytes()).isGreaterThan(19_000_000);
    }

    @Test
    void oneGatewayAloneIsNotHeldBackBySlowCommits() {
        rig.drives.forEach(drive -> drive.slowBy(5 * MS));
        Flow alone = add(socket(key()).steady(1, 120, 600));
        rig.world.runFor(200 * MS);

        alone.startMeasuring();
        rig.world.runFor(200 * MS);

        assertThat(alone.bytes() / alone.payloadBytes)
                .as("messages in a fifth of a second")
                .isGreaterThan(300_000);
    }

    /** Returns the mean commit time of the measured span. */
    private long overload() {
        narrowLinks();
        return measureAfter(6 * SECOND);
    }

    private void narrowLinks() {
        rig.hosts.forEach(host -> rig.fabric.throttle(host, LINK_BYTES_PER_SECOND, 64 << 10));
    }

    private long measureAfter(long warmUpNs) {
        rig.world.runFor(warmUpNs);

        flows.forEach(Flow::startMeasuring);

        Counters counters = rig.nodes[rig.leader()].counters();
        long commits = counters.get(Counter.COMMITS_TIMED);
        long commitNs = counters.get(Counter.COMMIT_NS);
        rig.world.runFor(SPAN_SECONDS * SECOND);
        assertThat(flows).allSatisfy(flow -> assertThat(flow.failures).isEmpty());
        return (counters.get(Counter.COMMIT_NS) - commitNs) / (counters.get(Counter.COMMITS_TIMED) - commits);
    }

    private static void assertAreEqual(LongStream bytes) {
        LongSummaryStatistics all = bytes.summaryStatistics();
        assertThat(all.getMax()).isLessThanOrEqualTo(all.getMin() * 5 / 4 + LARGE_BYTES);
        assertThat(all.getMin()).isPositive();
    }

    private Key key() {
        return rig.key(Grant.Role.PUBLISH, 0, 99);
    }

    private Flow.Socket socket(Key key) {
        return new Flow.Socket(rig, key);
    }

    private Flow add(Flow flow) {
        flows.add(flow);
        return flow;
    }
}
