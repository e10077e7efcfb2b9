package io.kestrel.checks;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;
import static io.kestrel.sim.world.World.US;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Event;
import io.kestrel.client.Event.Kind;
import io.kestrel.client.Failure;
import io.kestrel.client.Holder;
import io.kestrel.client.Outcome;
import io.kestrel.client.PlainClient.Caller;
import io.kestrel.log.Counter;
import io.kestrel.transport.Impairment;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A resume has an identity, so the log says which one has won. All times are virtual. */
class ResumeTest {
    private static final int NONCE = 4711;

    private Rig rig;
    private Desk first;
    private Desk second;
    private List<Event> events;

    @ParameterizedTest
    @CsvSource({"9, false", "9, true", "10, false", "10, true"})
    void resumeWhoseAnswerIsLostOpensWithOneFence(int version, boolean leaderChanges) {
        Holder saved = foundAt(version);

        Caller resumed = winUnheard(second, () -> second.client.resume(saved), leaderChanges);
        hearAll(second);

        assertThat(second.publish(resumed, "two")).isInstanceOf(Outcome.Sequenced.class);
        assertThat(resumed.holder().generation()).isEqualTo(saved.generation() + 1);
    }

    @ParameterizedTest
    @CsvSource({"9, OPEN_AGAIN", "10, FENCED"})
    void resumeThatLostToARivalAndWasResentFencesNobody(int version, Failure end) {
        Holder saved = foundAt(version);
        second.awaitOpen(second.client.gateway(2));
        Caller winner = first.client.resume(saved);
        rig.world.runFor(30 * US);
        Caller loser = second.client.resume(saved);
        rig.await("it has its ticket", loser::mayFence);
        second.deafenTo(rig.leader());
        first.awaitOpen(winner);

        rig.programs[rig.leader()].kill();

        rig.await("it has ended", () -> loser.endedBy().isPresent());
        assertThat(loser.endedBy()).contains(end);
        assertThat(first.publish(winner, "two")).isInstanceOf(Outcome.Sequenced.class);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void programGoesOnThroughAnotherRelayIfTheLastDiedWithItsAnswer(boolean leaderChanges) {
        Holder saved = foundAt(10);
        winUnheard(second, () -> second.client.resumeFor(saved, NONCE), leaderChanges);
        second.cutOff();

        Caller resumed = first.client.resumeFor(saved, NONCE);

        assertThat(first.publish(resumed, "two")).isInstanceOf(Outcome.Sequenced.class);
        assertThat(resumed.holder().generation()).isEqualTo(saved.generation() + 1);
    }

    @ParameterizedTest
    @CsvSource({"9, true, OPEN_AGAIN", "9, false, FENCED", "10, true, FENCED", "10, false, FENCED"})
    void programThatWakesDisplacesNoSuccessor(int version, boolean successorResumes, Failure end) {
        Holder saved = foundAt(version);
        Caller successor = second.awaitOpen(successorResumes ? second.client.resume(saved) : second.client.gateway(1));

        Caller stale = first.client.resumeFor(saved, NONCE);

        assertThat(first.publish(stale, "stale")).isInstanceOf(Outcome.Refused.class);
        assertThat(stale.endedBy()).contains(end);
        assertThat(second.publish(successor, "two")).isInstanceOf(Outcome.Sequenced.class);
    }

    /** So a SoupBinTCP session is confirmed though its client's first heartbeat came in an outage. */
    @Test
    void sameProgramsResumeOutlastsAnOutageButAStandbysDoesNot() {
        Holder saved = foundAt(10);
        Holder other = first.awaitOpen(first.client.gateway(2)).holder();
        Desk hasty = new Desk(rig, SECOND).cutOff();
        Caller own = hasty.client.resumeFor(saved, NONCE);
        Caller standby = hasty.client.resume(other);
        rig.world.runFor(3 * SECOND);

        hasty.mend();
        rig.world.runFor(3 * SECOND);

        assertThat(own.hasOpened()).isTrue();
        assertThat(standby.hasOpened()).isFalse();
    }

    @Test
    void resumeWithAnotherNonceIsNotTakenForTheWinner() {
        Holder saved = foundAt(10);
        second.awaitOpen(second.client.resumeFor(saved, NONCE));

        assertThat(first.publish(first.client.resumeFor(saved, NONCE + 1), "stale"))
                .isEqualTo(new Outcome.Refused(Outcome.NO_SEQ, Failure.FENCED.reason()));
    }

    @Test
    void sameProgramsResumeIsNoEventFromTheRaiseOnButAStandbysIs() {
        Holder saved = foundAt(9);
        Holder early = second.awaitOpen(second.client.resumeFor(saved, NONCE)).holder();
        rig.raiseVersion();
        Holder quiet = first.awaitOpen(first.client.resumeFor(early, NONCE)).holder();
        rig.world.runFor(100 * MS);
        assertThat(events).map(Event::kind).containsExactly(Kind.OPENED, Kind.OPENED);

        second.awaitOpen(second.client.resume(quiet));
        List<Event> replayed = StreamEventsTest.listen(rig);
        rig.world.runFor(SECOND);

        assertThat(events).map(Event::kind).containsExactly(Kind.OPENED, Kind.OPENED, Kind.OPENED);
        assertThat(replayed).isEqualTo(events);
    }

    @Test
    void resumeOfAProgramThatWasReportedSilentIsAnOpening() {
        Holder saved = foundAt(10);
        first.cutOff();
        rig.await("it is reported", () -> events.size() == 2);

        second.awaitOpen(second.client.resumeFor(saved, NONCE));
        rig.world.runFor(100 * MS);

        assertThat(events).map(Event::kind).containsExactly(Kind.OPENED, Kind.SILENT, Kind.OPENED);
    }

    @Test
    void twinRejoinsTheTwinsThatHaveJoinedSinceWithNoEventButDisplacesNoGateway() {
        foundAt(10);
        Holder saved = first.awaitOpen(first.client.twin(2)).holder();
        second.awaitOpen(second.client.twin(2));

        Caller rejoined = first.client.resumeFor(saved, NONCE);

        assertThat(first.publish(rejoined, 1, "one")).isInstanceOf(Outcome.Sequenced.class);
        rig.world.runFor(100 * MS);
        assertThat(events).filteredOn(event -> event.client() == 2).hasSize(2);
        Caller lone = second.awaitOpen(second.client.gateway(2));
        assertThat(first.publish(first.client.resumeFor(rejoined.holder(), NONCE), 2, "stale"))
                .isEqualTo(new Outcome.Unknown(2, Failure.FENCED.reason()));
        assertThat(second.publish(lone, "two")).isInstanceOf(Outcome.Sequenced.class);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void holderOfAnotherStreamDisplacesNobodyThoughAllElseIsEqual(boolean resumes) {
        Holder own = foundAt(10);
        Holder foreign = new Holder(
                1, own.kind(), own.history(), own.generation(), own.resumeCode(), 1, 0, false, own.streamId() + 1);

        Caller stale = resumes ? second.client.resume(foreign) : second.client.takeOver(foreign);

        assertThat(second.publish(stale, "stale"))
                .isEqualTo(new Outcome.Refused(Outcome.NO_SEQ, Failure.OTHER_STREAM.reason()));
        assertThat(second.publish(second.client.resume(own), "two")).isInstanceOf(Outcome.Sequenced.class);
    }

    @Test
    void twinsHolderThatWasSavedWithoutItsStreamJoinsNoTwinsOfAnother() {
        foundAt(10);
        Holder own = first.awaitOpen(first.client.twin(2)).holder();
        IntFunction<Caller> withCode = code ->
                second.client.resumeFor(new Holder(2, own.kind(), 0, own.generation(), code, 0, 0, false), NONCE);

        assertThat(second.publish(withCode.apply(own.resumeCode() + 1), 1, "stale"))
                .isEqualTo(new Outcome.Unknown(1, Failure.OTHER_STREAM.reason()));
        assertThat(own.resumeCode()).isPositive();
        assertThat(second.publish(withCode.apply(own.resumeCode()), 1, "one")).isInstanceOf(Outcome.Sequenced.class);
        // As release 0.3.0 made it.
        assertThat(second.publish(withCode.apply(0), 2, "two")).isInstanceOf(Outcome.Sequenced.class);
    }

    /** Returns the holder of a gateway that has published one message. */
    private Holder foundAt(int version) {
        rig = new Rig(Rig.settings(Long.MAX_VALUE, 16, Rig.SEGMENT_BYTES, 1 << 30).toBuilder()
                .impairment(Impairment.foundingAt(version))
                .gatewayTimeoutNs(10 * SECOND)
                .build());
        events = StreamEventsTest.listen(rig);
        first = new Desk(rig, 10 * SECOND);
        second = new Desk(rig, 10 * SECOND);
        Caller gateway = first.client.gateway(1);
        assertThat(first.publish(gateway, "one")).isInstanceOf(Outcome.Sequenced.class);
        return gateway.holder();
    }

    /** The opening's fence is committed, and its desk hears nothing for so long that its session ends. */
    private Caller winUnheard(Desk desk, Supplier<Caller> open, boolean leaderChanges) {
        int leader = rig.leader();
        rig.drives.forEach(drive -> drive.slowBy(5 * MS));
        Caller opening = open.get();
        rig.await("its fence is in", () -> rig.nodes[leader].counters().get(Counter.FENCES) == 2);
        IntStream.range(0, Rig.NODES).forEach(desk::deafenTo);
        rig.world.runFor(2 * SECOND);
        if (leaderChanges) {
            rig.programs[leader].kill();
        }
        assertThat(opening.hasOpened()).isFalse();
        return opening;
    }

    private static void hearAll(Desk desk) {
        IntStream.range(0, Rig.NODES).forEach(desk::hear);
    }
}
