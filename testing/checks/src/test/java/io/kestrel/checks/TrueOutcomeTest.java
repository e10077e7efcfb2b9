package io.kestrel.checks;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.client.Failure;
import io.kestrel.client.Outcome;
import io.kestrel.client.PlainClient.Caller;
import io.kestrel.client.Publisher;
import io.kestrel.sim.world.Drive;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A refusal has proof, an error ends with its cause, and a call that throws leaves no trace. All times are virtual. */
class TrueOutcomeTest {
    private final Rig rig = new Rig();
    private final Desk first = new Desk(rig, SECOND);
    private final Desk second = new Desk(rig, SECOND);

    @Test
    void offerThatThrowsPublishesNothing() {
        Sender sender = new Sender(rig, rig.outside, 1).awaitOpen().publish(1);
        Receiver receiver = new Receiver(rig);

        assertThatThrownBy(() -> sender.publisher.offer(new UnsafeBuffer(new byte[8]), 0, 16))
                .isInstanceOf(IndexOutOfBoundsException.class);
        sender.publish(1);
        rig.world.runFor(SECOND);

        assertThat(sender.failures).isEmpty();
        assertThat(receiver.positions).hasSize(2).isEqualTo(sender.positions);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void closeReportsEveryOutcomeThoughTheListenerThrows(boolean isChecked) {
        Sender sender = new Sender(rig, rig.outside, 1).awaitOpen();
        LongStream.range(0, 10).forEach(_ -> sender.offer());
        Exception bug = isChecked ? new IOException() : new UnsupportedOperationException();
        sender.onFailure = () -> Sender.throwUndeclared(bug);

        assertThatThrownBy(sender.connection::close).isSameAs(bug);

        assertThat(sender.failures).hasSize(10).containsOnly(Failure.CLOSED);
    }

    @Test
    void gatewayThatWasCutOffAndReplacedRefusesNoNumberThatItsCallerChose() {
        Caller replaced = first.awaitOpen(first.client.gateway(1));
        first.cutOff();
        Caller successor = second.client.gateway(1);
        LongStream.rangeClosed(1, 4000).forEach(seq -> second.publish(successor, seq, "order " + seq));

        LongStream.rangeClosed(1, 4000).forEach(seq -> replaced.publish(seq, Desk.message("order " + seq)));
        replaced.publish(5000, Desk.message("skips ahead"));
        rig.world.runFor(2 * SECOND);

        assertThat(successor.lastSequenced()).isEqualTo(4000);
        assertThat(replaced.count(Outcome.Unknown.class)).isEqualTo(4001);
    }

    @Test
    void numberThatSkipsAheadIsRefusedByTheLeaderAndTakesNothing() {
        Caller gateway = first.client.gateway(1);
        gateway.publish(3, Desk.message("skips ahead"));

        assertThat(first.publish(gateway, "one").seq()).isOne();
        assertThat(gateway.outcomes.getFirst())
                .isCompletedWithValue(new Outcome.Refused(3, "this number skips ahead; the client's next number is 1"));
        assertThat(first.publish(gateway, "two").seq()).isEqualTo(2);
        assertThat(first.publish(gateway, "three")).matches(it -> it instanceof Outcome.Sequenced && it.seq() == 3);
    }

    @Test
    void standbyTwinGoesOnWhereTheOtherStopped() {
        Caller standby = second.awaitOpen(second.client.twin(1));
        Caller active = first.client.twin(1);
        LongStream.rangeClosed(1, 10).forEach(seq -> first.publish(active, seq, "result " + seq));

        assertThat(second.publish(standby, 10, "result 10"))
                .matches(it -> it instanceof Outcome.Sequenced done && done.duplicate());
        assertThat(second.publish(standby, 11, "result 11"))
                .matches(it -> it instanceof Outcome.Sequenced done && !done.duplicate());
    }

    @Test
    void twinThatResendsToANewLeaderIsToldWhichCopiesWereItsOwn() {
        Caller one = first.awaitOpen(first.client.twin(1));
        Caller other = second.awaitOpen(second.client.twin(1));
        second.publish(other, 1, "result 1");
        int leader = rig.leader();
        first.deafenTo(leader);
        one.publish(1, Desk.message("result 1"));
        one.publish(2, Desk.message("result 2"));
        rig.world.runFor(10 * MS);
        second.publish(other, 2, "result 2");

        rig.programs[leader].kill();
        first.publish(one, 2, "result 2");

        assertThat(duplicates(other)).containsExactly(false, true);
        assertThat(duplicates(one)).containsExactly(true, false, true);
    }

    @Test
    void twinThatOffersOutOfOrderIsToldOfItsOwnCopy() {
        Caller only = first.awaitOpen(first.client.twin(1));
        first.publish(only, 3, "result 3");
        first.publish(only, 2, "result 2");
        int leader = rig.leader();
        first.deafenTo(leader);
        only.publish(1, Desk.message("result 1"));
        rig.world.runFor(10 * MS);

        rig.programs[leader].kill();

        assertThat(first.awaitLast(only)).matches(it -> it instanceof Outcome.Sequenced done && !done.duplicate());
    }

    @Test
    void nodesThatHaveRestartedKnowWhichTwinsCopiesTheyTakeFromThen() {
        Caller only = first.client.twin(1);
        first.publish(only, 1, "result 1");
        new Sender(rig, rig.outside, 2).awaitOpen().publish(10 * Rig.SEGMENT_BYTES / Sender.PAYLOAD_BYTES);
        int leader = rig.leader();
        for (int id : new int[] {(leader + 1) % Rig.NODES, (leader + 2) % Rig.NODES}) {
            rig.programs[id].kill();
            rig.start(id);
            rig.world.runFor(SECOND);
        }
        first.deafenTo(leader);
        only.publish(2, Desk.message("result 2"));
        rig.world.runFor(10 * MS);

        rig.programs[leader].kill();
        first.awaitLast(only);

        assertThat(duplicates(only)).containsExactly(false, false);
    }

    @Test
    void twinThatResendsToALeaderWhichHasForgottenTheNumberIsNotToldOfADuplicate() {
        Desk patient = new Desk(rig, 60 * SECOND);
        Caller only = patient.awaitOpen(patient.client.twin(1));
        IntStream.range(0, Rig.NODES).forEach(patient::deafenTo);
        only.publish(1, Desk.message("result 1"));
        new Sender(rig, rig.outside, 2).awaitOpen().publish(10 * Rig.SEGMENT_BYTES / Sender.PAYLOAD_BYTES);
        for (int id = 0; id < Rig.NODES; id++) {
            rig.programs[id].kill();
            rig.start(id);
            rig.world.runFor(SECOND);
        }

        IntStream.range(0, Rig.NODES).forEach(patient::hear);
        patient.awaitLast(only);

        assertThat(duplicates(only)).containsExactly(false);
    }

    @Test
    void whatATwinSentAheadOfTheOtherGetsInOnceThatHasFilledTheGap() {
        Caller ahead = second.awaitOpen(second.client.twin(1));
        assertThat(second.publish(ahead, 2, "two")).isInstanceOf(Outcome.Unknown.class);
        assertThat(second.publish(ahead, 3, "three")).isInstanceOf(Outcome.Unknown.class);

        first.publish(first.client.twin(1), 1, "one");

        rig.await("they are in, unasked", () -> ahead.lastSequenced() == 3);
    }

    @Test
    void onAConnectionAMessageThatTimedOutKeepsItsNumberThoughThereIsNoRoom() {
        Sender sender = new Sender(rig, rig.outside, 1).awaitOpen();
        fillTheDisks();
        rig.hosts.forEach(host -> rig.fabric.cut(rig.outside, host));
        sender.publish(1);
        rig.hosts.forEach(host -> rig.fabric.mend(rig.outside, host));
        rig.world.runFor(2 * SECOND);

        assertThat(sender.publish(1).failures).containsExactly(Failure.TIMED_OUT, Failure.FULL);
        rig.drives.forEach(Drive::makeRoom);
        rig.world.runFor(2 * SECOND);

        assertThat(sender.publisher.lastSequenced()).isOne();
        assertThat(sender.publish(1).positions).containsOnlyKeys(2L);
    }

    @Test
    void otherBytesAreNotSentUnderTheNumberOfAnUnknownMessage() {
        Sender sender = new Sender(rig, rig.outside, 1).awaitOpen();
        fillTheDisks();
        rig.programs[rig.leader()].kill();
        assertThat(sender.publish(1).failures).containsExactly(Failure.UNSETTLED);
        UnsafeBuffer other = new UnsafeBuffer(Desk.message("other"));

        assertThat(rig.world.runUntil(
                        () -> sender.publisher.offer(1, other, 0, other.capacity()) == Publisher.Offer.ACCEPTED,
                        SECOND))
                .isFalse();
    }

    @Test
    void otherBytesDoNotOvertakeAMessageWhoseRefusalIsStillOnItsWay() {
        Sender sender = new Sender(rig, rig.outside, 1).awaitOpen();
        fillTheDisks();
        rig.hosts.forEach(host -> rig.fabric.cut(host, rig.outside));
        assertThat(sender.publish(1).failures).containsExactly(Failure.TIMED_OUT);
        rig.drives.forEach(Drive::makeRoom);
        rig.world.runFor(2 * SECOND);

        UnsafeBuffer other = new UnsafeBuffer(Desk.message("other"));
        assertThat(sender.publisher.offer(1, other, 0, other.capacity())).isEqualTo(Publisher.Offer.ACCEPTED);
        rig.world.runFor(100 * MS);
        rig.hosts.forEach(host -> rig.fabric.mend(host, rig.outside));
        rig.world.runFor(SECOND);

        assertThat(sender.positions).isEmpty();
        assertThat(sender.publisher.lastSequenced()).isOne();
    }

    @Test
    void numberThatSkipsAheadBehindAnUnknownMessageIsNotKept() {
        Caller gateway = first.awaitOpen(first.client.gateway(1));
        fillTheDisks();
        rig.programs[rig.leader()].kill();
        gateway.publish(Desk.message("one"));

        assertThat(first.publish(gateway, 3, "skips ahead").toString()).contains("this number skips ahead");
        rig.drives.forEach(Drive::makeRoom);
        rig.await("the first is in", () -> gateway.lastSequenced() == 1);
        first.publish(gateway, "two");
        assertThat(first.publish(gateway, "three").seq()).isEqualTo(3);
    }

    @Test
    void twoNewMessagesBehindAnUnknownOneAreNeverOnTheirWayUnderOneNumber() {
        Sender sender = new Sender(rig, rig.outside, 1).awaitOpen();
        fillTheDisks();
        rig.programs[rig.leader()].kill();
        assertThat(sender.publish(1).failures).containsExactly(Failure.UNSETTLED);
        rig.await("another is accepted", sender::offer);

        assertThat(sender.publisher.nextSeq()).isEqualTo(2);
        assertThat(sender.offer()).isFalse();
    }

    @Test
    void messageIsNotCalledUnknownIfAnotherIsKeptUnderItsNumber() {
        Caller gateway = first.awaitOpen(first.client.gateway(1));
        fillTheDisks();
        assertThat(first.publish(gateway, "a")).isEqualTo(new Outcome.Refused(1, Failure.FULL.reason()));

        gateway.publish(Desk.message("b"));
        CompletableFuture<Outcome> overtaken = gateway.outcomes.getLast();
        assertThat(first.publish(gateway, 1, "a")).isInstanceOf(Outcome.Unknown.class);

        assertThat(overtaken).isCompletedWithValue(new Outcome.Refused(1, Failure.FULL.reason()));
    }

    @Test
    void newGatewayIsServedOnceAnOutageIsOver() {
        Caller flooding = first.awaitOpen(first.client.gateway(1));
        first.cutOff();
        // Until the outbox is full, and a whole timeout has passed with nothing sent.
        for (int burst = 0; burst < 6; burst++) {
            LongStream.range(0, 4000).forEach(_ -> flooding.publish(Desk.message("-")));
            rig.world.runFor(2 * SECOND);
        }
        first.mend();
        rig.world.runFor(5 * SECOND);

        assertThat(first.publish(first.client.gateway(2), "one")).isInstanceOf(Outcome.Sequenced.class);
    }

    @Test
    void gatewayThatCouldNotOpenForLackOfRoomDoesSoOnceThereIsSome() {
        fillTheDisks();
        Outcome outcome;
        Caller gateway;
        int fences = 0;
        do {
            assertThat(fences++).isLessThan(2000);
            gateway = first.client.gateway(1);
            outcome = first.publish(gateway, "too soon");
        } while (gateway.hasOpened());
        assertThat(outcome)
                .matches(it -> it instanceof Outcome.Refused no && no.reason().contains("free space"));

        rig.drives.forEach(Drive::makeRoom);
        rig.world.runFor(2 * SECOND);

        assertThat(first.publish(gateway, "one")).isInstanceOf(Outcome.Sequenced.class);
    }

    private static Stream<Boolean> duplicates(Caller twin) {
        return twin.outcomes.stream().map(outcome -> ((Outcome.Sequenced) outcome.join()).duplicate());
    }

    private void fillTheDisks() {
        rig.drives.forEach(drive -> drive.fill(16 * Rig.SEGMENT_BYTES));
        Caller filler = second.client.gateway(9);
        while (second.publish(filler, "-") instanceof Outcome.Sequenced) {
            rig.world.runFor(10 * MS);
        }
    }
}
