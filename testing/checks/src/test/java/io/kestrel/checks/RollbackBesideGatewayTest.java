package io.kestrel.checks;

import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.checks.Disaster.Site;
import io.kestrel.client.Failure;
import io.kestrel.client.Holder;
import io.kestrel.client.Outcome;
import io.kestrel.client.PlainClient;
import io.kestrel.client.PlainClient.Caller;
import io.kestrel.log.Counter;
import io.kestrel.sim.world.Folder;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Every voter's volume is rolled back unannounced, and only a gateway knows that the stream had more. */
class RollbackBesideGatewayTest extends LossScenario {
    private static final int CLIENT = 7;

    private PlainClient client;
    private List<Folder> snapshots;

    @BeforeEach
    void start() {
        begin(1, false);
        writer.program.kill();
        cluster.stopRelayThatWouldRevealARollback();
        client = newClient();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 5})
    void gatewayWhoseLastMessagesAreGoneEndsAndRaisesAnAlert(int electionsSinceTheSnapshots) {
        Caller gateway = publishThrough(client.gateway(CLIENT), 10);
        takeSnapshots();
        for (int i = 0; i < electionsSinceTheSnapshots; i++) {
            leader().start();
            cluster.world.runFor(SECOND);
        }
        publishThrough(gateway, 20);

        rollBack();

        assertThat(publish(gateway, 21)).isEqualTo(new Outcome.Unknown(21, Failure.LOST.reason()));
        assertEndedLoudly(gateway, 20);
        assertThat(publish(client.gateway(CLIENT), 11)).isInstanceOf(Outcome.Sequenced.class);
    }

    @Test
    void gatewayWhoseOpeningIsGoneTooIsNotToldThatItWasReplaced() {
        takeSnapshots();
        Caller gateway = publishThrough(client.gateway(CLIENT), 20);

        rollBack();

        assertThat(publish(gateway, 21)).isEqualTo(new Outcome.Unknown(21, Failure.LOST.reason()));
        assertEndedLoudly(gateway, 20);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void retryThatIsSequencedAnewEndsItsGateway(boolean isTwin) {
        Caller gateway = publishThrough(isTwin ? client.twin(CLIENT) : client.gateway(CLIENT), 10);
        takeSnapshots();
        publishThrough(gateway, 11);

        rollBack();
        publish(gateway, 11);

        assertEndedLoudly(gateway, 11);
    }

    @Test
    void twinDoesNotWaitForAnotherToFillTheGapThatARollbackLeft() {
        Caller twin = publishThrough(client.twin(CLIENT), 10);
        takeSnapshots();
        publishThrough(twin, 20);

        rollBack();
        publish(twin, 21);

        assertEndedLoudly(twin, 20);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void resumptionFromAHolderThatWasToldMoreEndsAndFencesNobody(boolean isOpeningGone) {
        Caller first = publishThrough(client.gateway(CLIENT), 10);
        takeSnapshots();
        Caller last = isOpeningGone ? client.gateway(CLIENT) : first;
        Holder saved = publishThrough(last, 20).holder();
        rollBack();

        Caller resumed = newClient().resume(saved);

        assertThat(publish(resumed, Outcome.NO_SEQ))
                .isEqualTo(new Outcome.Refused(Outcome.NO_SEQ, Failure.LOST.reason()));
        assertEndedLoudly(resumed, 20);
        assertThat(leader().counter(Counter.FENCES)).isZero();
    }

    @ParameterizedTest
    @CsvSource({"false, 1", "false, 2", "true, 1", "true, 2"})
    void programThatResumesAtARelayLearnsOfItsLossThoughOthersHaveOpenedSince(boolean isTwin, int openings) {
        Caller gateway = publishThrough(isTwin ? client.twin(CLIENT) : client.gateway(CLIENT), 10);
        takeSnapshots();
        Holder saved = publishThrough(gateway, 20).holder();
        rollBack();
        for (int i = 0; i < openings; i++) {
            publishThrough(newClient().gateway(CLIENT), 11);
        }

        Caller resumed = newClient().resumeFor(saved, 1);

        assertThat(publish(resumed, 21)).isEqualTo(new Outcome.Unknown(21, Failure.LOST.reason()));
        assertEndedLoudly(resumed, 20);
    }

    @Test
    void idleGatewayLearnsOfItsLossFromTheOpeningThatReplacesIt() {
        Caller idle = publishThrough(client.gateway(CLIENT), 10);
        takeSnapshots();
        publishThrough(idle, 20);
        rollBack();

        publishThrough(client.gateway(CLIENT), 11);

        assertEndedLoudly(idle, 20);
    }

    @Test
    void resumptionFromBeforeAnAcceptedLossFencesNobodyAndRaisesNoAlert() {
        Holder saved = publishThrough(client.gateway(CLIENT), 1).holder();
        acceptTheLossOfEveryDisk();
        Caller later = publishThrough(newClient().gateway(CLIENT), 1);
        // As happens by chance once in 524,288 times.
        Holder alike = new Holder(
                CLIENT,
                saved.kind(),
                saved.history(),
                saved.generation(),
                later.resumeCode(),
                1,
                0,
                saved.predatesRaise());
        assertThat(later.holder().generation()).isEqualTo(saved.generation());

        assertThat(publish(newClient().resume(alike), Outcome.NO_SEQ))
                .isEqualTo(new Outcome.Refused(Outcome.NO_SEQ, Failure.LOST.reason()));

        assertThat(publish(later, 2)).isInstanceOf(Outcome.Sequenced.class);
        assertThat(leader().counter(Counter.ROLLBACKS_REPORTED)).isZero();
    }

    @Test
    void gatewayThatLostNothingGoesOn() {
        Caller gateway = publishThrough(client.gateway(CLIENT), 10);
        takeSnapshots();

        rollBack();

        assertThat(publish(gateway, 11)).isInstanceOf(Outcome.Sequenced.class);
        assertThat(leader().counter(Counter.ROLLBACKS_REPORTED)).isZero();
    }

    /** Nothing in the answer shows the rollback then. */
    @Test
    void gatewayWhoseNumbersALaterHolderHasUsedAgainEndsAsFenced() {
        Caller gateway = publishThrough(client.gateway(CLIENT), 10);
        takeSnapshots();
        publishThrough(gateway, 20);
        rollBack();
        Caller later = newClient().gateway(CLIENT);
        LongStream.rangeClosed(11, 20).forEach(seq -> publish(later, seq));

        publish(gateway, 21);

        assertThat(gateway.endedBy()).contains(Failure.FENCED);
    }

    private void assertEndedLoudly(Caller gateway, long lastTold) {
        assertThat(gateway.endedBy()).contains(Failure.LOST);
        cluster.world.runFor(SECOND);
        assertThat(leader().counter(Counter.ROLLBACKS_REPORTED)).isOne();
        assertThat(cluster.trace).anyMatch(line -> line.contains("message " + lastTold + " of client " + CLIENT));
    }

    private PlainClient newClient() {
        return cluster.plainClient(cluster.outside.start("gateway"), CLIENT);
    }

    private Caller publishThrough(Caller gateway, long lastSeq) {
        cluster.await("it is open", gateway::hasOpened);
        for (long seq = gateway.lastSequenced() + 1; seq <= lastSeq; seq++) {
            assertThat(publish(gateway, seq)).isInstanceOf(Outcome.Sequenced.class);
        }
        return gateway;
    }

    private Outcome publish(Caller gateway, long seq) {
        gateway.publish(seq, Desk.message("order " + seq));
        cluster.await("it has its outcome", gateway.outcomes.getLast()::isDone);
        return gateway.outcomes.getLast().join();
    }

    private void takeSnapshots() {
        cluster.world.runFor(SECOND);
        snapshots = cluster.sites.stream().map(Site::backUp).toList();
    }

    private void rollBack() {
        cluster.sites.forEach(site -> site.comeBackWith(snapshots.get(site.id)));
        cluster.sites.forEach(Site::start);
        cluster.awaitHealthy();
    }
}
