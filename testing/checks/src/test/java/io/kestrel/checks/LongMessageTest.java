package io.kestrel.checks;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.client.Failure;
import io.kestrel.client.Outcome;
import io.kestrel.client.PlainClient.Caller;
import io.kestrel.client.Publisher;
import io.kestrel.log.Topic;
import io.kestrel.transport.Impairment;
import java.util.Map;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** From version 10, a new message must fit a SoupBinTCP packet with its time. The cluster starts at version 9, and all times are virtual. */
class LongMessageTest {
    private static final int MOST = 65_526;
    private static final UnsafeBuffer BYTES = new UnsafeBuffer(new byte[64 << 10]);

    private final Rig rig = new Rig(Rig.realisticSettings(Map.of()).toBuilder()
            .impairment(Impairment.foundingAt(9))
            .build());
    private final Desk desk = new Desk(rig, SECOND);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void newMessageThatIsTooLongIsRefusedFromTheRaiseAndTakesNoNumberButARetryIsSpared(boolean isTwin) {
        Caller gateway = desk.awaitOpen(isTwin ? desk.client.twin(1) : desk.client.gateway(1));
        gateway.publish(new byte[64 << 10]);
        Outcome.Sequenced early = (Outcome.Sequenced) desk.awaitLast(gateway);
        raise();

        gateway.publish(new byte[MOST + 1]);
        gateway.publish(new byte[MOST]);
        gateway.publish(1, new byte[64 << 10]);

        assertThat(desk.awaitLast(gateway)).isEqualTo(new Outcome.Sequenced(1, early.position(), true));
        assertThat(gateway.outcomes.get(1))
                .isCompletedWithValue(new Outcome.Refused(Outcome.NO_SEQ, Failure.TOO_LONG.reason()));
        assertThat(gateway.outcomes.get(2).join()).isInstanceOf(Outcome.Sequenced.class);
        assertThat(gateway.lastSequenced()).isEqualTo(2);
    }

    @Test
    void messageThatWasUnknownAtTheRaiseDoesNotHoldItsGatewayUp() {
        Caller gateway = desk.awaitOpen(desk.client.gateway(1));
        desk.cutOff();
        gateway.publish(new byte[64 << 10]);
        assertThat(desk.awaitLast(gateway)).isInstanceOf(Outcome.Unknown.class);
        raise();
        desk.mend();
        rig.world.runFor(2 * SECOND);

        assertThat(desk.publish(gateway, "short")).isInstanceOf(Outcome.Sequenced.class);
        assertThat(gateway.lastSequenced()).isOne();
    }

    /** A publisher that makes no check of its own stands for one of the release before. */
    @ParameterizedTest
    @ValueSource(longs = {Topic.NONE, 5})
    void leaderRefusesWhatAClientLetsThrough(long topic) {
        raise();
        Sender sender = new Sender(rig, rig.outside, 1).awaitOpen();
        assertThatThrownBy(() -> sender.publisher.offer(1, topic, BYTES, 0, MOST + 1))
                .hasMessageContaining("1 to 65526 bytes");
        sender.publisher.carryOutputs();

        offer(sender, topic, MOST + 1);
        rig.await("it is refused", () -> !sender.failures.isEmpty());
        offer(sender, topic, MOST);
        rig.await("the shorter one is in", () -> sender.positions.containsKey(1L));

        assertThat(sender.failures).containsExactly(Failure.TOO_LONG);
    }

    private void offer(Sender sender, long topic, int length) {
        rig.await(
                "it is accepted", () -> sender.publisher.offer(1, topic, BYTES, 0, length) == Publisher.Offer.ACCEPTED);
    }

    private void raise() {
        rig.raiseVersion();
        rig.world.runFor(200 * MS);
    }
}
