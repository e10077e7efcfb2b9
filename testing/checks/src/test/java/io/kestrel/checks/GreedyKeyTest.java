package io.kestrel.checks;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Connection;
import io.kestrel.client.Outcome;
import io.kestrel.client.PlainClient;
import io.kestrel.client.PlainClient.Caller;
import io.kestrel.client.Subscriber;
import io.kestrel.client.Via;
import io.kestrel.log.Counter;
import io.kestrel.log.Counters;
import io.kestrel.log.From;
import io.kestrel.server.relay.Relay;
import io.kestrel.sim.world.Program;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Key;
import io.kestrel.transport.Network;
import io.kestrel.transport.wire.DemandEncoder;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One key takes all that it can of something that others need too. */
class GreedyKeyTest {
    private static final int MAX_SESSIONS = 8;

    @Test
    void keyWithEveryPublishersPlaceGivesOneUp() {
        Rig rig = new Rig(Long.MAX_VALUE, MAX_SESSIONS);
        Key greedy = rig.key(Grant.Role.PUBLISH, 6);
        IntStream.range(0, 2 * MAX_SESSIONS).forEach(_ -> connect(rig, greedy));
        rig.world.runFor(SECOND);

        Sender honest = new Sender(rig, rig.outside, 1).awaitOpen().publish(1);
        rig.world.runFor(3 * SECOND);

        assertThat(honest.publish(1).failures).isEmpty();
    }

    @Test
    void keyWithEveryReadersPlaceGivesOneUp() {
        Rig rig = new Rig(Long.MAX_VALUE, MAX_SESSIONS);
        Key greedy = rig.key(Grant.Role.SUBSCRIBE, 0);
        Sender sender = new Sender(rig, rig.outside, 1).awaitOpen().publish(1);
        List<Long> feeds = List.of(rig.cluster.feedAddress(rig.follower()));
        for (int i = 0; i < 2 * MAX_SESSIONS; i++) {
            Subscriber.Options options = new Subscriber.Options(Via.UDP, feeds);
            Rig.subscribe(rig.outside.start("greedy"), rig.cluster, greedy, From.START, options, _ -> {});
        }
        rig.world.runFor(SECOND);

        Receiver honest = new Receiver(rig, feeds);
        rig.world.runFor(3 * SECOND);
        sender.publish(1);
        rig.world.runFor(100 * MS);

        assertThat(honest.positions).isEqualTo(sender.positions);
        assertThat(rig.nodes[rig.follower()].counters().get(Counter.SUBSCRIBERS))
                .isEqualTo(MAX_SESSIONS);
    }

    @Test
    void whatACappedKeyLeftBehindDoesNotHoldUpTheNextSession() {
        long cappedId = 77;
        // With these small windows, a session's queue holds no more than its credit.
        Rig rig =
                new Rig(Rig.settings(Long.MAX_VALUE, MAX_SESSIONS, Rig.SEGMENT_BYTES, 1 << 30, Map.of(cappedId, 100L)));
        Flow.Socket capped = new Flow.Socket(rig, rig.nodeKey.issue(new Grant(cappedId, Grant.Role.PUBLISH, 10, 10)));
        Flow runaway = capped.runaway(10, 100);
        rig.world.runFor(2 * SECOND);
        runaway.stop();
        capped.close();
        rig.world.runFor(100 * MS);

        Flow honest = new Flow.Socket(rig, rig.key(Grant.Role.PUBLISH, 1)).steady(1, 100, 10 * MS);
        rig.world.runFor(500 * MS);

        assertThat(honest.bytes()).isPositive();
    }

    @Test
    void adminKeyThatHasFilledTheTableOfRevocationsCanStillBeRevoked() {
        Rig rig = new Rig();
        Key leaked = rig.key(Grant.Role.ADMIN, 0);
        Connection thief = connect(rig, leaked);
        long madeUp = 1;
        while (revokes(rig, thief, madeUp)) {
            madeUp++;
        }

        Connection owner = connect(rig, rig.nodeKey.issue(new Grant(0, Grant.Role.ADMIN, 0, 0)));

        assertThat(revokes(rig, owner, leaked.grant().keyId())).isTrue();
    }

    @Test
    void revokingAKeyFreesTheClientIdsThatItNeverUsedAndNoOthers() {
        Rig rig = new Rig();
        Key greedy = rig.key(Grant.Role.PUBLISH, 0, Integer.MAX_VALUE);
        PlainClient thief = plain(rig, greedy);
        PlainClient honest = plain(rig, rig.key(Grant.Role.PUBLISH, 0, Integer.MAX_VALUE));
        assertThat(publish(rig, thief.gateway(1))).isInstanceOf(Outcome.Sequenced.class);
        IntStream.range(2, 400).forEach(thief::gateway);
        rig.world.runFor(SECOND);
        Caller idle = honest.gateway(2);
        assertThat(publish(rig, honest.gateway(1000))).isInstanceOf(Outcome.Refused.class);
        Sender filler = new Sender(rig, rig.outside, 2000).awaitOpen();
        filler.publish(10 * Rig.SEGMENT_BYTES / Sender.PAYLOAD_BYTES);
        for (int id = 0; id < Rig.NODES; id++) {
            rig.programs[id].kill();
            rig.start(id);
            rig.world.runFor(SECOND);
        }

        assertThat(revokes(
                        rig,
                        connect(rig, rig.key(Grant.Role.ADMIN, 0)),
                        greedy.grant().keyId()))
                .isTrue();

        assertThat(List.of(honest.gateway(1000), honest.gateway(3), idle))
                .allMatch(gateway -> publish(rig, gateway) instanceof Outcome.Sequenced done && done.seq() == 1);
        assertThat(publish(rig, honest.gateway(1)).seq()).isEqualTo(2);
    }

    @Test
    void keyThatUsesEveryClientIdItCanLeavesRoomForNarrowKeys() {
        Rig rig = new Rig();
        PlainClient thief = plain(rig, rig.key(Grant.Role.PUBLISH, 0, Integer.MAX_VALUE));
        int id = 100;
        while (publish(rig, thief.gateway(id)) instanceof Outcome.Sequenced) {
            id++;
        }

        assertThat(publish(rig, plain(rig, rig.key(Grant.Role.PUBLISH, 7)).gateway(7)))
                .isInstanceOf(Outcome.Sequenced.class);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void keyWithManyOldRetriesDoesNotMakeAnothersWaitForThemAll(boolean isOlderThanTheirs) {
        int crowdSize = 300;
        Rig rig = new Rig(Long.MAX_VALUE, 2 * crowdSize, 2 * Rig.SEGMENT_BYTES);
        Key wide = rig.key(Grant.Role.PUBLISH, 100, 999);
        Sender honest = new Sender(rig, rig.outside, 1).awaitOpen().publish(1);
        int strideBytes = rig.cluster.settings().geometry().strideBytes();
        // Each first message has a stride to itself, so that no retry is answered by another's read.
        List<Sender> crowd = IntStream.range(100, 100 + crowdSize)
                .peek(_ -> honest.publish(strideBytes / Sender.PAYLOAD_BYTES + 1))
                .mapToObj(id -> new Sender(rig, rig.outside, wide, id, false)
                        .awaitOpen()
                        .publish(1))
                .toList();
        honest.publish(strideBytes / Sender.PAYLOAD_BYTES + 1);
        long retried = isOlderThanTheirs ? 1 : honest.publisher.lastSequenced();
        honest.publish(10 * Rig.SEGMENT_BYTES / Sender.PAYLOAD_BYTES);
        rig.drives.forEach(drive -> drive.slowReadsBy(20 * MS));
        crowd.forEach(sender -> assertThat(sender.offerAs(1)).isTrue());
        rig.world.runFor(50 * MS);
        Counters counters = rig.nodes[rig.leader()].counters();
        long readBefore = counters.get(Counter.REPLAY_BYTES_READ);

        assertThat(honest.publishAs(retried).failures).isEmpty();

        assertThat((counters.get(Counter.REPLAY_BYTES_READ) - readBefore) / strideBytes)
                .isBetween(1L, crowdSize / 10L);
        assertThat(counters.get(Counter.DUPLICATES)).isLessThan(crowdSize / 5L);
    }

    @Test
    void readerThatClaimsANegativePositionEarnsNoRepairs() {
        Rig rig = new Rig(Long.MAX_VALUE, 16, 1 << 20);
        Sender sender = new Sender(rig, rig.outside, 1).awaitOpen().publish(200);
        int node = rig.follower();
        Receiver reader = new Receiver(rig, List.of(rig.cluster.feedAddress(node)));
        Forger forger = new Forger(rig).overhear(reader.key.read());
        rig.await("it has read", () -> reader.positions.equals(sender.positions));
        reader.program.kill();
        Forger.Overheard session = forger.sessions.getFirst();

        askForRepairs(rig, forger, session, (demand, i) -> demand.received(i < 20 ? 8 : Long.MIN_VALUE));

        assertThat(rig.nodes[node].counters().get(Counter.REPAIR_BYTES_SENT)).isBetween(1L << 20, 3L << 20);
    }

    @Test
    void relayThatClaimsALongRoundTripEarnsNoRepairs() {
        Rig rig = new Rig(Long.MAX_VALUE, 16, 1 << 20);
        new Sender(rig, rig.outside, 1).awaitOpen().publish(200);
        int node = rig.follower();
        Key key = rig.key(Grant.Role.RELAY, 0);
        Forger forger = new Forger(rig).overhear(key.read());
        Program program = rig.outside.start("relay");
        Relay relay = new Relay(
                program.host(), rig.cluster, key, rig.outside.address(8000), List.of(rig.cluster.feedAddress(node)));
        relay.workers().forEach(program::run);
        rig.await("it has the stream", () -> relay.commit() > 0);
        program.kill();
        Forger.Overheard session = forger.sessions.stream()
                .filter(it -> it.server() == rig.cluster.feedAddress(node))
                .findFirst()
                .orElseThrow();

        askForRepairs(rig, forger, session, (demand, _) -> demand.received(8).leastRoundTripUs(80_000));

        assertThat(rig.nodes[node].counters().get(Counter.REPAIR_BYTES_SENT)).isBetween(1L << 20, 3L << 20);
    }

    /** Asks for the same range each millisecond for a second. */
    private static void askForRepairs(
            Rig rig, Forger forger, Forger.Overheard session, ObjIntConsumer<DemandEncoder> claim) {
        for (int i = 0; i < 1000; i++) {
            claim.accept(
                    forger.wire
                            .begin(new DemandEncoder())
                            .session(session.id())
                            .window(1 << 20)
                            .flow(1000)
                            .history(0),
                    i);
            // Not the first gap, of which less is sent each time that it is asked for.
            forger.wire.out().putLong(forger.wire.extend(Long.BYTES), 16);
            forger.wire.out().putLong(forger.wire.extend(Long.BYTES), 200_000);
            forger.send(session.client(), session.server(), session);
            rig.world.runFor(MS);
        }
    }

    private static PlainClient plain(Rig rig, Key key) {
        return new PlainClient(rig.outside.start("plain"), rig.cluster, key, 5 * SECOND);
    }

    private static Outcome publish(Rig rig, Caller gateway) {
        gateway.publish(new byte[1]);
        rig.await("it has its outcome", gateway.outcomes.getLast()::isDone);
        return gateway.outcomes.getLast().join();
    }

    private static boolean revokes(Rig rig, Connection connection, long keyId) {
        CompletableFuture<Void> done = connection.revoke(keyId);
        rig.await("it is answered", done::isDone);
        return !done.isCompletedExceptionally();
    }

    private static Connection connect(Rig rig, Key key) {
        Program program = rig.outside.start("client");
        Network network = program.host().networks().get();
        Connection connection = new Connection(program.host(), network, rig.cluster, key, Connection.Options.DEFAULTS);
        Rig.run(program, network, connection::poll);
        return connection;
    }
}
