package io.kestrel.checks;

import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Failure;
import io.kestrel.client.Outcome;
import io.kestrel.client.PlainClient.Caller;
import io.kestrel.client.Subscriber;
import io.kestrel.log.Counter;
import io.kestrel.log.From;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Messages time out in an outage, get in after it, and have left the leader's memory when they are retried. */
class LateAnswerTest {
    private static final int MESSAGES = 20;

    private final Rig rig = new Rig();
    private final Desk desk = new Desk(rig, SECOND);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void retriesAreToldTheirPositionsWithoutTheLeader(boolean isTwin) {
        Caller gateway = timeOutAndGetIn(isTwin ? desk.client.twin(1) : desk.client.gateway(1));
        Map<Long, Long> positions = new HashMap<>();
        rig.subscribe(
                rig.outside.start("reader"),
                From.START,
                Subscriber.Options.DEFAULTS,
                message -> positions.putIfAbsent(message.seq(), message.position()));
        rig.world.runFor(SECOND);

        for (long seq = 1; seq <= MESSAGES; seq++) {
            assertThat(desk.publish(gateway, seq, "order " + seq))
                    .isEqualTo(new Outcome.Sequenced(seq, positions.get(seq), true));
        }

        assertThat(counter(Counter.DUPLICATES)).isZero();
        assertThat(counter(Counter.ARCHIVE_LOOKUPS)).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void retriesDuringTheOutageAreNotSent(boolean isTwin) {
        Caller gateway = desk.awaitOpen(isTwin ? desk.client.twin(1) : desk.client.gateway(1));
        desk.cutOff();
        for (int round = 0; round < 3; round++) {
            rig.world.runFor(round * SECOND + SECOND / 2);
            LongStream.rangeClosed(1, MESSAGES).forEach(seq -> gateway.publish(seq, Desk.message("order " + seq)));
        }

        desk.mend();
        desk.awaitLast(gateway);

        assertThat(gateway.count(Outcome.Unknown.class)).isEqualTo(2 * MESSAGES);
        assertThat(gateway.count(Outcome.Sequenced.class)).isEqualTo(MESSAGES);
        assertThat(counter(Counter.DUPLICATES)).isZero();
    }

    @Test
    void retryWithOtherBytesIsAConflict() {
        Caller gateway = timeOutAndGetIn(desk.client.gateway(1));

        assertThat(desk.publish(gateway, 1, "order 2")).isEqualTo(new Outcome.Refused(1, Failure.CONFLICT.reason()));
    }

    @Test
    void retryKeepsItsTurnAmongTheOutcomes() {
        Caller gateway = timeOutAndGetIn(desk.client.gateway(1));
        desk.cutOff();
        gateway.publish(Desk.message("new"));
        CompletableFuture<Outcome> earlier = gateway.outcomes.getLast();
        gateway.publish(1, Desk.message("order 1"));
        rig.world.runFor(SECOND / 4);
        assertThat(gateway.outcomes.getLast()).isNotDone();

        desk.mend();

        assertThat(desk.awaitLast(gateway)).matches(it -> it instanceof Outcome.Sequenced && it.seq() == 1);
        assertThat(earlier.getNow(null)).matches(it -> it instanceof Outcome.Sequenced && it.seq() == MESSAGES + 1);
    }

    private Caller timeOutAndGetIn(Caller gateway) {
        desk.awaitOpen(gateway);
        desk.cutOff();
        LongStream.rangeClosed(1, MESSAGES).forEach(seq -> gateway.publish(seq, Desk.message("order " + seq)));
        assertThat(desk.awaitLast(gateway)).isInstanceOf(Outcome.Unknown.class);
        desk.mend();
        rig.await("they are in", () -> gateway.lastSequenced() == MESSAGES);
        new Sender(rig, rig.outside, 2).awaitOpen().publish(10 * Rig.SEGMENT_BYTES / Sender.PAYLOAD_BYTES);
        return gateway;
    }

    private long counter(Counter counter) {
        return rig.nodes[rig.leader()].counters().get(counter);
    }
}
