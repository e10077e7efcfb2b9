package io.kestrel.checks;

import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Failure;
import io.kestrel.client.Outcome;
import io.kestrel.client.PlainClient.Caller;
import io.kestrel.client.Publisher;
import io.kestrel.sim.world.Machine;
import java.lang.ref.WeakReference;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A gateway that can never publish again says so, and a retry still learns all that the stream can prove. All times are virtual. */
class EndedGatewayTest {
    private static final String FENCED = Failure.FENCED.reason();

    private final Rig rig = new Rig();
    private final Desk desk = new Desk(rig, SECOND);
    private final Desk standby = new Desk(rig, SECOND);
    private final Caller gateway = desk.awaitOpen(desk.client.gateway(1));

    @Test
    void numberThatAFencedGatewayChoseStaysUnknownUntilItsSuccessorHasTakenIt() {
        Caller successor = standby.awaitOpen(standby.client.gateway(1));
        standby.cutOff().publish(successor, 1, "order");
        gateway.publish(Desk.message("order"));
        assertThat(desk.publish(gateway, "next")).isEqualTo(new Outcome.Unknown(2, FENCED));

        assertThat(desk.publish(gateway, 1, "order")).isEqualTo(new Outcome.Unknown(1, FENCED));
        assertThat(gateway.endedBy()).contains(Failure.FENCED);

        standby.mend();
        rig.await("the successor's copy is in", () -> successor.lastSequenced() == 1);
        assertThat(standby.publish(successor, "other").seq()).isEqualTo(2);
        assertThat(desk.publish(gateway, 1, "order")).isInstanceOf(Outcome.Sequenced.class);
        assertThat(desk.publish(gateway, 2, "next")).isEqualTo(new Outcome.Refused(2, FENCED));
    }

    @Test
    void retryOfAMessageThatGotInBeforeTheFenceIsToldItsPosition() {
        IntStream.range(0, Rig.NODES).forEach(desk::deafenTo);
        assertThat(desk.publish(gateway, "order")).isInstanceOf(Outcome.Unknown.class);
        Outcome inStream = standby.publish(standby.client.gateway(1), 1, "order");
        IntStream.range(0, Rig.NODES).forEach(desk::hear);
        assertThat(desk.publish(gateway, "next")).isEqualTo(new Outcome.Unknown(2, FENCED));

        assertThat(desk.publish(gateway, 1, "order"))
                .isInstanceOf(Outcome.Sequenced.class)
                .isEqualTo(inStream);
    }

    @Test
    void firstRetryOfAMessageThatTimedOutBeforeTheFenceIsAnsweredFromTheLog() {
        desk.cutOff();
        for (String text : List.of("same", "mine", "free")) {
            assertThat(desk.publish(gateway, text)).isInstanceOf(Outcome.Unknown.class);
        }
        Caller successor = standby.awaitOpen(standby.client.gateway(1));
        desk.mend();
        rig.await("it has ended", () -> gateway.endedBy().isPresent());
        rig.world.runFor(SECOND);
        Outcome.Sequenced same = (Outcome.Sequenced) standby.publish(successor, "same");
        standby.publish(successor, "other");

        assertThat(desk.publish(gateway, 1, "same")).isEqualTo(new Outcome.Sequenced(1, same.position(), true));
        assertThat(desk.publish(gateway, 2, "mine")).isEqualTo(new Outcome.Refused(2, FENCED));
        assertThat(desk.publish(gateway, 3, "free")).isEqualTo(new Outcome.Unknown(3, FENCED));
        assertThat(standby.publish(successor, "three").seq()).isEqualTo(3);
    }

    @Test
    void numberThatTheCallerChoseIsNotRefusedWhileASuccessorMayBeSendingIt() {
        Caller successor = standby.awaitOpen(standby.client.gateway(1));
        standby.cutOff().publish(successor, 1, "order");

        assertThat(desk.publish(gateway, 1, "order")).isEqualTo(new Outcome.Unknown(1, FENCED));
        assertThat(gateway.endedBy()).contains(Failure.FENCED);
        assertThat(desk.publish(gateway, 1, "order")).isEqualTo(new Outcome.Unknown(1, FENCED));

        standby.mend();
        rig.await("the successor's copy is in", () -> successor.lastSequenced() == 1);
        assertThat(desk.publish(gateway, 1, "order")).isInstanceOf(Outcome.Sequenced.class);
        assertThat(desk.publish(gateway, 1, "other")).isEqualTo(new Outcome.Refused(1, FENCED));
        assertThat(standby.publish(successor, "two").seq()).isEqualTo(2);
    }

    @Test
    void gatewayAndPublisherWhoseKeyIsRevokedEnd() {
        Sender sender = new Sender(rig, rig.outside, desk.key, 2, false).awaitOpen();
        rig.revoke(desk.key);

        assertThat(desk.publish(gateway, "order")).isEqualTo(new Outcome.Unknown(1, Failure.REVOKED.reason()));
        assertThat(gateway.endedBy()).contains(Failure.REVOKED);
        assertThat(desk.publish(gateway, "next")).isInstanceOf(Outcome.Refused.class);

        assertThat(sender.publish(1).publisher.endedBy()).contains(Failure.REVOKED);
        assertThat(sender.publisher.state()).isEqualTo(Publisher.State.REFUSED);
    }

    @Test
    void publisherWhoseKeyIsRevokedAfterItsMessagesHaveTimedOutEnds() {
        Machine host = rig.fabric.addMachine();
        Sender sender = new Sender(rig, host, 2).awaitOpen();
        rig.hosts.forEach(node -> rig.fabric.cut(host, node));
        assertThat(sender.publish(1).failures).containsExactly(Failure.TIMED_OUT);
        rig.revoke(sender.key);
        rig.hosts.forEach(node -> rig.fabric.mend(host, node));
        rig.world.runFor(10 * SECOND);

        assertThat(sender.publisher.endedBy()).contains(Failure.REVOKED);
    }

    @Test
    void idlePublisherThatItsOwnConnectionHasReplacedEndsAndIsFreed() {
        Sender sender = new Sender(rig, rig.outside, 2).awaitOpen();
        WeakReference<Publisher> second = new WeakReference<>(sender.connection.publisher(2, sender));
        Publisher third = sender.connection.publisher(2, sender);
        rig.await("the third is open", () -> third.state() == Publisher.State.OPEN);
        rig.world.runFor(SECOND);

        System.gc();

        assertThat(sender.publisher.endedBy()).contains(Failure.FENCED);
        assertThat(second.get()).isNull();
    }

    @Test
    void outageEndsNoGateway() {
        assertThat(desk.cutOff().publish(gateway, "order")).isInstanceOf(Outcome.Unknown.class);
        rig.world.runFor(15 * SECOND);

        assertThat(gateway.endedBy()).isEmpty();
    }
}
