package io.kestrel.checks;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Connection;
import io.kestrel.client.Outcome;
import io.kestrel.client.PlainClient;
import io.kestrel.client.PlainClient.Caller;
import io.kestrel.client.Publisher;
import io.kestrel.log.Memory;
import io.kestrel.sim.world.Machine;
import io.kestrel.sim.world.Program;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Network;
import io.kestrel.transport.UdpPipe;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Who waits, and where, while a cluster takes far less than it is offered. All times are virtual. */
class SlowClusterTest {
    private static final byte[] ORDER = new byte[100];
    private static final byte[] BULK = new byte[1000];

    private final Rig rig = new Rig();
    private final PlainClient client =
            new PlainClient(rig.outside.start("plain"), rig.cluster, rig.key(Grant.Role.PUBLISH, 1, 9), 2 * SECOND);
    private final Caller runaway = open(1);

    @Test
    void distantPublisherTakesNoMoreMemoryForEachNewSession() {
        Rig far = new Rig(Rig.realisticSettings(Map.of()));
        far.moveAway(far.outside, 20 * MS);
        Program program = far.outside.start("gateway");
        Memory memory = program.host().memory();
        List<Object> sizes = new ArrayList<>();
        Memory counted = (Memory) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Memory.class}, (_, method, arguments) -> {
                    sizes.add(arguments[0]);
                    return method.invoke(memory, arguments);
                });
        Network network = program.host().networks().get();
        Connection connection = new Connection(
                program.host().with(counted),
                network,
                far.cluster,
                far.key(Grant.Role.PUBLISH, 1),
                Connection.Options.DEFAULTS);
        Publisher publisher = connection.publisher(1, new Sender(far, far.outside, 2));
        Rig.run(program, network, connection::poll);
        UnsafeBuffer bytes = new UnsafeBuffer(new byte[20_000]);

        for (int session = 0; session <= Rig.NODES; session++) {
            for (int i = 0; i < 200; i++) {
                far.await(
                        "it is accepted",
                        () -> publisher.offer(bytes, 0, bytes.capacity()) == Publisher.Offer.ACCEPTED);
            }
            far.handOut(far.nodeKey);
        }

        assertThat(sizes)
                .filteredOn(size -> size.equals(UdpPipe.WIDE_WINDOW_BYTES))
                .hasSizeBetween(1, Rig.NODES);
    }

    @Test
    void runawayGatewayDoesNotMakeTheOthersOfItsClientTimeOut() {
        Caller modest = open(2);
        slowDisks(150 * MS);
        repeat(10 * SECOND, 10 * MS, () -> flood(runaway));
        runaway.outcomes.clear();

        repeat(10 * SECOND, 10 * MS, () -> {
            flood(runaway);
            if (!modest.isHeld()) {
                modest.publish(ORDER);
            }
        });
        rig.world.runFor(2 * SECOND);

        assertThat(modest.count(Outcome.Sequenced.class)).isEqualTo(modest.outcomes.size());
        assertThat(runaway.count(Outcome.Sequenced.class)).isEqualTo(runaway.outcomes.size());
    }

    @Test
    void suddenSlowdownDoesNotLeaveTheOthersBehindAWholeOutbox() {
        Caller modest = open(2);
        repeat(200 * MS, MS, () -> flood(runaway));

        slowDisks(40 * MS);
        repeat(3 * SECOND, 10 * MS, () -> {
            flood(runaway);
            if (!modest.isHeld()) {
                modest.publish(ORDER);
            }
        });
        rig.world.runFor(2 * SECOND);

        assertThat(modest.count(Outcome.Sequenced.class)).isEqualTo(modest.outcomes.size());
    }

    @Test
    void gatewayThatIsIdleCostsTheOtherNoneOfTheOutbox() {
        open(2);
        runaway.publish(ORDER);
        rig.world.runFor(3 * SECOND);
        IntStream.range(0, Rig.NODES).forEach(id -> rig.programs[id].pause());

        repeat(20 * MS, MS, () -> flood(runaway));

        assertThat(runaway.outcomes).hasSizeGreaterThan(900);
    }

    @Test
    void gatewayWithManyThreadsGetsOneShareAndItsMessagesGoWhileThereIsStillTime() {
        Caller modest = open(2);
        List<Caller> crowd = Stream.generate(runaway::anotherThread).limit(2000).toList();
        Runnable everyone = () -> {
            crowd.forEach(SlowClusterTest::flood);
            flood(modest);
        };
        slowDisks(40 * MS);
        repeat(12 * SECOND, 10 * MS, everyone);
        crowd.forEach(thread -> thread.outcomes.clear());
        modest.outcomes.clear();

        repeat(10 * SECOND, 10 * MS, everyone);

        long sequenced = count(crowd, Outcome.Sequenced.class);
        assertThat(count(crowd, Outcome.Unknown.class)).isLessThan(sequenced / 10);
        assertThat(modest.count(Outcome.Sequenced.class)).isEqualTo(modest.outcomes.size() - unanswered(modest));
    }

    @Test
    void threadWithSmallMessagesGetsAsManyBytesAsOneWithLarge() {
        Caller small = open(2);
        Runnable both = () -> {
            flood(runaway);
            while (!small.isHeld()) {
                small.publish(ORDER);
            }
        };
        slowDisks(150 * MS);
        repeat(5 * SECOND, MS / 5, both);
        runaway.outcomes.clear();
        small.outcomes.clear();

        repeat(10 * SECOND, MS / 5, both);

        assertThat(small.count(Outcome.Sequenced.class) * ORDER.length)
                .isGreaterThan(runaway.count(Outcome.Sequenced.class) * BULK.length / 2);
    }

    @Test
    void numberedMessagesAreNotRefusedWhileAFullOutboxDrains() {
        slowDisks(150 * MS);
        long first = runaway.lastSequenced() + 1;

        repeat(20 * SECOND, 10 * MS, () -> {
            while (!runaway.isHeld()) {
                runaway.publish(first + runaway.outcomes.size(), BULK);
            }
        });

        assertThat(runaway.count(Outcome.Unknown.class)).isPositive();
        assertThat(runaway.count(Outcome.Refused.class)).isZero();
    }

    @Test
    void numberThatSkipsAheadDoesNotWaitForRoomToBeSent() {
        Caller modest = open(2);
        slowDisks(40 * MS);
        repeat(3 * SECOND, 10 * MS, () -> flood(runaway));
        flood(runaway);
        assertThat(runaway.isHeld()).isTrue();

        modest.publish(modest.lastSequenced() + 2, ORDER);
        repeat(500 * MS, MS, () -> flood(runaway));

        assertThat(modest.count(Outcome.Refused.class)).isOne();
        assertThat(modest.outcomes.getLast().join().toString()).contains("skips ahead");
    }

    @Test
    void callerIsNotHeldThroughAnOutageNorInItsFirstBurst() {
        rig.world.runFor(10 * SECOND);
        IntStream.range(0, Rig.NODES).forEach(id -> rig.programs[id].pause());

        repeat(1500 * MS, 500 * MS, () -> {
            IntStream.range(0, 200).forEach(_ -> runaway.publish(BULK));
            assertThat(runaway.isHeld()).isFalse();
        });
        IntStream.range(0, Rig.NODES).forEach(id -> rig.programs[id].resume());
        rig.world.runFor(SECOND);

        assertThat(runaway.count(Outcome.Sequenced.class)).isEqualTo(600);
    }

    @Test
    void longBacklogWithLittleCreditDoesNotWaitOutOneTimeoutAfterAnother() {
        slowDisks(150 * MS);
        repeat(10 * SECOND, 10 * MS, () -> flood(runaway));
        rig.world.runFor(2 * SECOND);
        IntStream.range(0, Rig.NODES).forEach(id -> rig.programs[id].pause());
        runaway.outcomes.clear();

        repeat(3 * 2 * SECOND, 10 * MS, () -> {
            for (int i = 0; i < 500 && !runaway.isHeld(); i++) {
                runaway.publish(ORDER);
            }
        });

        assertThat(runaway.count(Outcome.class)).isGreaterThan(50_000);
    }

    @Test
    void gatewayWhoseOwnLinkIsTheLimitIsHeldBackUntilNothingTimesOut() {
        rig.fabric.throttle(rig.outside, 100_000, 30_000);
        long first = runaway.lastSequenced() + 1;
        Runnable flood = () -> {
            while (!runaway.isHeld()) {
                runaway.publish(first + runaway.outcomes.size(), BULK);
            }
        };
        repeat(20 * SECOND, 10 * MS, flood);
        int early = runaway.outcomes.size();

        repeat(20 * SECOND, 10 * MS, flood);
        rig.world.runFor(2 * SECOND);

        assertThat(runaway.outcomes.subList(early, runaway.outcomes.size()))
                .hasSizeGreaterThan(1400)
                .allMatch(outcome -> outcome.join() instanceof Outcome.Sequenced);
    }

    @ParameterizedTest
    @ValueSource(ints = {600, 3000})
    void clientConnectsHoweverLongItsRoundTrip(int roundTripMs) {
        Machine far = rig.fabric.addMachine();
        rig.moveAway(far, roundTripMs * MS);
        Caller caller =
                new PlainClient(far.start("far"), rig.cluster, rig.key(Grant.Role.PUBLISH, 2), 30 * SECOND).gateway(2);

        caller.publish(ORDER);
        rig.world.runFor(30 * SECOND);

        assertThat(caller.count(Outcome.Sequenced.class)).isOne();
    }

    @Test
    void distanceIsNotTakenForAQueue() {
        Rig far = new Rig();
        far.moveAway(far.outside, 100 * MS);
        Caller caller = new PlainClient(
                        far.outside.start("plain"), far.cluster, far.key(Grant.Role.PUBLISH, 1), 500 * MS)
                .gateway(1);
        far.world.runFor(2 * SECOND);

        for (int i = 0; i < 1000; i++) {
            caller.publish(BULK);
            assertThat(caller.isHeld()).isFalse();
            far.world.runFor(5 * MS);
        }
    }

    @Test
    void runawaysOnOtherConnectionsWaitInTheirSessionsAndNotInFrontOfEveryone() {
        Caller modest = open(2);
        List<Sender> others = IntStream.range(10, 13)
                .mapToObj(id -> new Sender(rig, rig.outside, id).awaitOpen())
                .toList();
        Runnable flood = () -> others.forEach(other -> {
            while (other.offer()) {}
        });
        slowDisks(40 * MS);
        repeat(2 * SECOND, MS, flood);
        long before = others.stream().mapToLong(other -> other.positions.size()).sum();

        repeat(10 * SECOND, MS, () -> {
            flood.run();
            if (unanswered(modest) == 0) {
                modest.publish(ORDER);
            }
        });

        long passed = others.stream().mapToLong(other -> other.positions.size()).sum() - before;
        long bytesAhead = passed * Sender.PAYLOAD_BYTES / modest.count(Outcome.Sequenced.class);
        assertThat(bytesAhead).isLessThan(2L * rig.cluster.settings().sessionWindowBytes());
    }

    private Caller open(int id) {
        Caller caller = client.gateway(id);
        caller.publish(ORDER);
        rig.await("it is served", () -> caller.count(Outcome.Sequenced.class) > 0);
        caller.outcomes.clear();
        return caller;
    }

    private void slowDisks(long extraNs) {
        rig.drives.forEach(drive -> drive.slowBy(extraNs));
    }

    private void repeat(long durationNs, long gapNs, Runnable action) {
        for (long leftNs = durationNs; leftNs > 0; leftNs -= gapNs) {
            action.run();
            rig.world.runFor(gapNs);
        }
    }

    private static void flood(Caller caller) {
        while (!caller.isHeld()) {
            caller.publish(BULK);
        }
    }

    private static long unanswered(Caller caller) {
        return caller.outcomes.size() - caller.count(Outcome.class);
    }

    private static long count(List<Caller> callers, Class<? extends Outcome> kind) {
        return callers.stream().mapToLong(caller -> caller.count(kind)).sum();
    }
}
