package io.kestrel.checks;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Outcome;
import io.kestrel.client.PlainClient;
import io.kestrel.client.PlainClient.Caller;
import io.kestrel.client.Publisher;
import io.kestrel.log.Counter;
import io.kestrel.sim.world.Program;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Key;
import io.kestrel.transport.Rejection;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Who has a place when more gateways connect than {@code max_sessions} allows. */
class SessionLimitTest {
    private static final int PLACES = 24;

    private final Rig rig = new Rig(Rig.settings(Long.MAX_VALUE, PLACES, Rig.SEGMENT_BYTES, 1 << 30).toBuilder()
            .lanes(3)
            .build());
    private final Key key = rig.key(Grant.Role.PUBLISH, 0, 199);

    @Test
    void servedGatewaysKeepTheirPlacesThroughEachFailOver() {
        List<Sender> all = connect(2 * PLACES);
        rig.world.runFor(2 * SECOND);
        List<Sender> served = all.stream().filter(SessionLimitTest::isOpen).toList();
        assertThat(served).hasSize(PLACES);

        for (int round = 0; round < Rig.NODES; round++) {
            int leader = rig.leader();
            rig.programs[leader].kill();
            assertThat(served).allMatch(sender -> sender.publish(1).failures.isEmpty());
            rig.start(leader);
            rig.world.runFor(3 * SECOND);
        }
    }

    @Test
    void keyWithTheMostGivesWayAndBothKeysAreStillServedAfterAFailOver() {
        List<Sender> greedy = fill();
        Sender honest = new Sender(rig, rig.outside, 500).awaitOpen();
        rig.world.runFor(3 * SECOND);
        List<Sender> served = greedy.stream()
                .filter(sender -> sender.connection.rejection().isEmpty())
                .toList();

        rig.programs[rig.leader()].kill();

        assertThat(honest.publish(1).failures).isEmpty();
        assertThat(served)
                .hasSize(PLACES - 1)
                .allMatch(sender -> sender.publish(1).failures.isEmpty());
    }

    @Test
    void gatewaysThatCrashTakeTheirOwnPlacesBackAtOnce() {
        fill();
        rig.outside.losePower();

        List<Sender> returned = connect(PLACES);
        rig.world.runFor(200 * MS);

        assertThat(returned).allMatch(SessionLimitTest::isOpen);
        assertThat(total("SESSIONS_REPLACED")).isEqualTo(Rig.NODES * PLACES);
        assertThat(total("SESSIONS_REFUSED")).isZero();
    }

    @Test
    void clientThatOpensItsGatewayLongAfterConnectingAlsoTakesItsPlaceBack() {
        connect(PLACES - 1).forEach(Sender::awaitOpen);
        Program first = rig.outside.start("first");
        PlainClient dying = new PlainClient(first, rig.cluster, key, 5 * SECOND);
        rig.world.runFor(SECOND);
        assertThat(publish(dying.gateway(100))).isInstanceOf(Outcome.Sequenced.class);
        first.kill();
        PlainClient returned = plain();
        rig.world.runFor(100 * MS);
        long beganNs = rig.world.nowNs();

        assertThat(publish(returned.gateway(100))).isInstanceOf(Outcome.Sequenced.class);
        assertThat(rig.world.nowNs() - beganNs).isLessThan(200 * MS);
    }

    @Test
    void liveConnectionKeepsItsPlaceWhenAnotherNamesItsGateway() {
        List<Sender> served = fill();

        Sender rival = new Sender(rig, rig.outside, key, 0, false);
        rig.world.runFor(3 * SECOND);

        assertThat(rival.connection.rejection()).contains(Rejection.FULL);
        assertThat(served).allMatch(sender -> sender.publish(1).failures.isEmpty());
        assertThat(total("SESSIONS_REPLACED")).isZero();
    }

    @Test
    void successorOfALiveGatewayFindsTheLastPlaceInAnyLane() {
        List<Sender> holders = connect(PLACES - 1);
        holders.forEach(Sender::awaitOpen);
        for (Sender holder : holders.subList(0, 6)) {
            Sender successor = new Sender(rig, rig.outside, key, holder.publisher.client(), false);
            rig.world.runFor(400 * MS);

            assertThat(isOpen(successor)).isTrue();
            holder.connection.close();
            rig.world.runFor(100 * MS);
        }
    }

    @Test
    void surplusGatewayIsToldTheLimitAtOnceAndGetsInWhenAPlaceIsFree() {
        List<Sender> served = fill();
        Caller surplus = plain().gateway(100);
        long beganNs = rig.world.nowNs();

        Outcome outcome = publish(surplus);

        assertThat(rig.world.nowNs() - beganNs).isLessThan(100 * MS);
        assertThat(outcome).isInstanceOf(Outcome.Refused.class).asString().contains("max_sessions");
        assertThat(total("SESSIONS_REFUSED")).isPositive();

        served.getFirst().connection.close();
        rig.world.runFor(SECOND);
        assertThat(publish(surplus)).isInstanceOf(Outcome.Sequenced.class);
        rig.programs[rig.leader()].kill();
        assertThat(publish(surplus)).isInstanceOf(Outcome.Sequenced.class);
    }

    private List<Sender> connect(int count) {
        return IntStream.range(0, count)
                .mapToObj(client -> new Sender(rig, rig.outside, key, client, false))
                .toList();
    }

    private List<Sender> fill() {
        List<Sender> senders = connect(PLACES);
        senders.forEach(Sender::awaitOpen);
        rig.world.runFor(SECOND);
        return senders;
    }

    private PlainClient plain() {
        return new PlainClient(rig.outside.start("plain"), rig.cluster, key, 5 * SECOND);
    }

    private Outcome publish(Caller gateway) {
        gateway.publish(new byte[1]);
        rig.await("it has its outcome", gateway.outcomes.getLast()::isDone);
        return gateway.outcomes.getLast().join();
    }

    private long total(String counter) {
        return Arrays.stream(rig.nodes)
                .mapToLong(node -> node.counters().get(Counter.valueOf(counter)))
                .sum();
    }

    private static boolean isOpen(Sender sender) {
        return sender.publisher.state() == Publisher.State.OPEN;
    }
}
