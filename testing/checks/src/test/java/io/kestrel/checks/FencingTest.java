package io.kestrel.checks;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Connection;
import io.kestrel.client.Failure;
import io.kestrel.client.Holder;
import io.kestrel.client.Kestrel;
import io.kestrel.client.Outcome;
import io.kestrel.client.PlainClient;
import io.kestrel.client.PlainClient.Caller;
import io.kestrel.client.Via;
import io.kestrel.log.Counter;
import io.kestrel.sim.world.Machine;
import io.kestrel.sim.world.Program;
import io.kestrel.transport.Feeds;
import io.kestrel.transport.Grant;
import io.kestrel.transport.HolderQuery;
import io.kestrel.transport.Host;
import io.kestrel.transport.Network;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.agrona.concurrent.NanoClock;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Only a live, newer publisher fences, and a fence is never lifted. All times are virtual. */
class FencingTest {
    private final Rig rig = new Rig();
    private final Desk first = new Desk(rig, SECOND);
    private final Desk second = new Desk(rig, SECOND);

    @Test
    void fencedTwinStaysSoWhenAnotherTwinOpens() {
        Caller old = first.awaitOpen(first.client.twin(1));
        second.awaitOpen(second.client.gateway(1));
        Caller successor = second.awaitOpen(second.client.twin(1));

        assertThat(first.publish(old, 1, "stale")).isEqualTo(new Outcome.Unknown(1, Failure.FENCED.reason()));
        assertThat(second.publish(successor, 1, "fresh")).isInstanceOf(Outcome.Sequenced.class);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void openingThatWasHeldUpDoesNotFenceOneThatBeganLater(boolean leaderChanges) {
        Desk patient = new Desk(rig, 60 * SECOND).cutOff();
        Caller older = patient.client.gateway(1);
        older.publish(Desk.message("stale"));
        rig.world.runFor(leaderChanges ? 3 * SECOND : 20 * MS);
        Caller newer = second.awaitOpen(second.client.gateway(1));
        if (leaderChanges) {
            rig.programs[rig.leader()].kill();
        }

        patient.mend();

        assertThat(patient.awaitLast(older)).isEqualTo(new Outcome.Refused(Outcome.NO_SEQ, Failure.FENCED.reason()));
        assertThat(second.publish(newer, "fresh")).isInstanceOf(Outcome.Sequenced.class);
    }

    @Test
    void openingThatWasHeldUpFencesNoNewerOneThoughTheNodesHaveRestarted() {
        Desk patient = new Desk(rig, 60 * SECOND).cutOff();
        Caller older = patient.client.gateway(1);
        older.publish(Desk.message("stale"));
        rig.world.runFor(3 * SECOND);
        Caller newer = second.awaitOpen(second.client.gateway(1));
        new Sender(rig, rig.outside, 2).awaitOpen().publish(10 * Rig.SEGMENT_BYTES / Sender.PAYLOAD_BYTES);
        for (int id = 0; id < Rig.NODES; id++) {
            rig.programs[id].kill();
            rig.start(id);
            rig.world.runFor(SECOND);
        }

        patient.mend();
        patient.awaitLast(older);

        assertThat(second.publish(newer, "fresh")).isInstanceOf(Outcome.Sequenced.class);
    }

    @Test
    void openingThatBeganLaterFencesOneThatGotThroughFirst() {
        Desk earlier = new Desk(rig, 60 * SECOND).cutOff();
        Desk later = new Desk(rig, 60 * SECOND).cutOff();
        Caller older = earlier.client.gateway(1);
        rig.world.runFor(SECOND);
        Caller newer = later.client.gateway(1);
        rig.world.runFor(5 * SECOND);
        earlier.mend();
        earlier.awaitOpen(older);

        later.mend();

        assertThat(later.publish(newer, "fresh")).isInstanceOf(Outcome.Sequenced.class);
    }

    @Test
    void openingThatBeganLaterIsNotFencedBecauseTheClocksWentBack() {
        first.awaitOpen(first.client.gateway(1));
        rig.world.runFor(100 * MS);
        Desk later = new Desk(rig, 60 * SECOND).cutOff();
        Caller newer = later.client.gateway(1);
        rig.hosts.forEach(host -> host.jumpWallClock(-500 * MS));
        rig.world.runFor(SECOND);

        later.mend();

        assertThat(later.publish(newer, "fresh")).isInstanceOf(Outcome.Sequenced.class);
    }

    @Test
    void openingThatWasHeldUpFencesNoNewerOneBecauseTheClocksWentAhead() {
        Desk patient = new Desk(rig, 60 * SECOND).cutOff();
        Caller older = patient.client.gateway(1);
        older.publish(Desk.message("stale"));
        rig.world.runFor(100 * MS);
        Caller newer = second.awaitOpen(second.client.gateway(1));
        rig.hosts.forEach(host -> host.jumpWallClock(10 * SECOND));
        rig.world.runFor(SECOND);

        patient.mend();
        patient.awaitLast(older);

        assertThat(second.publish(newer, "fresh")).isInstanceOf(Outcome.Sequenced.class);
    }

    @Test
    void openingThatWasHeldUpFencesNoNewerOneThoughTheClocksStepAndTheLeaderChanges() {
        Desk patient = new Desk(rig, 60 * SECOND).cutOff();
        Caller older = patient.client.gateway(1);
        older.publish(Desk.message("stale"));
        rig.world.runFor(3 * SECOND);
        Caller newer = second.awaitOpen(second.client.gateway(1));
        rig.hosts.forEach(host -> host.jumpWallClock(10 * SECOND));
        rig.programs[rig.leader()].kill();
        rig.world.runFor(SECOND);

        patient.mend();
        patient.awaitLast(older);

        assertThat(second.publish(newer, "fresh")).isInstanceOf(Outcome.Sequenced.class);
    }

    /** Timestamps follow a step of the clocks after two minutes, which here end just after the newer opening. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void openingThatWasHeldUpFencesNoNewerOneBecauseTheTimestampsStepped(boolean leaderChanges) {
        rig.hosts.forEach(host -> host.jumpWallClock(10 * SECOND));
        rig.world.runFor(116 * SECOND);
        Desk patient = new Desk(rig, 60 * SECOND).cutOff();
        Caller older = patient.client.gateway(1);
        older.publish(Desk.message("stale"));
        rig.world.runFor(3 * SECOND);
        Caller newer = second.awaitOpen(second.client.gateway(1));
        rig.world.runFor(2 * SECOND);
        second.publish(newer, "stamped after the step");
        if (leaderChanges) {
            rig.programs[rig.leader()].kill();
            rig.world.runFor(SECOND);
        }

        patient.mend();
        patient.awaitLast(older);

        assertThat(second.publish(newer, "fresh")).isInstanceOf(Outcome.Sequenced.class);
    }

    /** The outage is not counted, so the holder seems as young in both cases, though it is the older publisher in one. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void openingThatCannotBeOrderedAcrossAPowerLossFencesNobodyAndIsToldToOpenAgain(boolean beganFirst) {
        Desk patient = new Desk(rig, 60 * SECOND).cutOff();
        Caller early = beganFirst ? patient.client.gateway(1) : null;
        rig.world.runFor(SECOND);
        Caller holder = first.awaitOpen(first.client.gateway(1));
        rig.world.runFor(SECOND);
        Caller waiting = beganFirst ? early : patient.client.gateway(1);
        losePowerFor(10 * SECOND);

        patient.mend();

        assertThat(patient.publish(waiting, "unordered"))
                .isEqualTo(new Outcome.Refused(Outcome.NO_SEQ, Failure.OPEN_AGAIN.reason()));
        assertThat(waiting.endedBy()).contains(Failure.OPEN_AGAIN);
        assertThat(first.publish(holder, "one")).isInstanceOf(Outcome.Sequenced.class);
        assertThat(patient.publish(patient.client.gateway(1), "two")).isInstanceOf(Outcome.Sequenced.class);
    }

    @Test
    void openingThatWaitedThroughAPowerLossFencesAHolderThatIsCertainlyOlder() {
        first.awaitOpen(first.client.gateway(1));
        rig.world.runFor(5 * SECOND);
        second.publish(second.client.gateway(2), "time has passed");
        Desk patient = new Desk(rig, 60 * SECOND).cutOff();
        Caller newer = patient.client.gateway(1);
        losePowerFor(3 * SECOND);

        patient.mend();

        assertThat(patient.publish(newer, "one")).isInstanceOf(Outcome.Sequenced.class);
    }

    /** After a quiet spell, the ticket's reading is beyond the log's last, and the new leader's clock has just passed it when the request arrives. */
    @ParameterizedTest
    @ValueSource(longs = {100, 1500})
    void ticketFromBeforeAPowerLossFencesNobodyAfterItsOpeningHasTimedOut(long quietMs) {
        Caller holder = first.awaitOpen(first.client.gateway(1));
        rig.world.runFor(5 * SECOND);
        first.publish(holder, "one");
        rig.world.runFor(quietMs * MS);
        Caller failed = second.client.gateway(1);
        for (int step = 0; step < 1000 && !failed.mayFence(); step++) {
            rig.world.runFor(MS / 100);
        }
        assertThat(failed.mayFence()).as("it has a ticket").isTrue();
        assertThat(rig.nodes[rig.leader()].counters().get(Counter.FENCES)).isOne();

        second.cutOff();
        losePowerFor(10 * SECOND);
        second.mend();
        rig.world.runFor(2 * SECOND);

        assertThat(first.publish(holder, "two")).isInstanceOf(Outcome.Sequenced.class);
    }

    @Test
    void openingThatHasTimedOutFencesNobodyUntilItsGatewayIsUsedAgain() {
        Caller live = first.awaitOpen(first.client.gateway(1));
        Caller failed = second.cutOff().client.gateway(1);
        assertThat(second.publish(failed, "never sent")).isInstanceOf(Outcome.Refused.class);

        second.mend();
        rig.world.runFor(3 * SECOND);

        assertThat(failed.mayFence()).isFalse();
        assertThat(first.publish(live, "one")).isInstanceOf(Outcome.Sequenced.class);
        assertThat(second.publish(failed, "two")).isInstanceOf(Outcome.Sequenced.class);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void openingThatTimesOutWithItsFenceInTheLogKnowsThatItMayHaveFenced(boolean leaderChanges) {
        Caller live = first.awaitOpen(first.client.gateway(1));
        int leader = rig.leader();
        rig.drives.forEach(drive -> drive.slowBy(5 * MS));
        Caller failed = second.client.gateway(1);
        rig.await("its fence is in", () -> rig.nodes[leader].counters().get(Counter.FENCES) == 2);
        IntStream.range(0, Rig.NODES).forEach(second::deafenTo);
        rig.world.runFor(2 * SECOND);
        if (leaderChanges) {
            rig.programs[leader].kill();
            IntStream.range(0, Rig.NODES).forEach(second::hear);
            rig.world.runFor(2 * SECOND);
        }

        assertThat(failed.hasOpened()).isFalse();
        assertThat(failed.mayFence()).isTrue();
        assertThat(first.publish(live, "one")).isEqualTo(new Outcome.Unknown(1, Failure.FENCED.reason()));
    }

    @ParameterizedTest
    @ValueSource(longs = {Outcome.NO_SEQ, 1})
    void messageThatWaitedForAnOpeningThatMayHaveFencedSaysSo(long seq) {
        first.awaitOpen(first.client.gateway(1));
        int leader = rig.leader();
        rig.drives.forEach(drive -> drive.slowBy(5 * MS));
        Caller failed = second.client.gateway(1);
        failed.publish(seq, Desk.message("never sent"));
        rig.await("its fence is in", () -> rig.nodes[leader].counters().get(Counter.FENCES) == 2);
        IntStream.range(0, Rig.NODES).forEach(second::deafenTo);

        assertThat(second.awaitLast(failed).toString()).contains("may have been fenced");
    }

    @Test
    void messageWhoseOpeningReachedNobodyDoesNotSaySo() {
        Caller failed = second.cutOff().client.gateway(1);

        assertThat(second.publish(failed, "never sent").toString()).doesNotContain("fenced");
    }

    @Test
    void messageThatFailsAtOnceLeavesNoOpeningBehind() {
        Caller live = first.awaitOpen(first.client.gateway(1));
        Caller failed = second.cutOff().client.gateway(1);
        rig.world.runFor(10 * MS);
        while (!failed.isHeld()) {
            failed.publish(Desk.message("backlog"));
        }
        rig.world.runFor(2 * SECOND);
        failed.publish(Desk.message("last"));
        rig.world.runFor(10 * MS);
        assertThat(failed.count(Outcome.Refused.class)).isEqualTo(failed.outcomes.size());

        second.mend();
        rig.world.runFor(3 * SECOND);

        assertThat(first.publish(live, "one")).isInstanceOf(Outcome.Sequenced.class);
        assertThat(second.publish(failed, "two")).isInstanceOf(Outcome.Sequenced.class);
    }

    @Test
    void publisherIsResumedAnyNumberOfTimesUntilAnotherHasTakenOver() {
        Caller original = first.awaitOpen(first.client.gateway(1));
        Caller resumed = first.client.resume(second.awaitOpen(second.client.resume(original)));
        assertThat(first.publish(resumed, "one")).isInstanceOf(Outcome.Sequenced.class);
        Caller standby = second.awaitOpen(second.client.gateway(1));

        assertThat(first.publish(first.client.resume(resumed), "stale"))
                .isEqualTo(new Outcome.Refused(Outcome.NO_SEQ, Failure.FENCED.reason()));
        assertThat(second.publish(standby, "two")).isInstanceOf(Outcome.Sequenced.class);
    }

    @Test
    void openingThatBeganOverARoundTripEarlierDoesNotFenceADistantTakeOver() {
        first.awaitOpen(first.client.gateway(1));
        rig.moveAway(rig.outside, 300 * MS);
        Desk patient = new Desk(rig, 60 * SECOND).cutOff();
        Caller older = patient.client.gateway(1);
        rig.world.runFor(400 * MS);
        PlainClient distant = new PlainClient(rig.outside.start("distant"), rig.cluster, first.key, 10 * SECOND);
        first.awaitOpen(distant.gateway(1));

        patient.mend();

        assertThat(patient.publish(older, "stale"))
                .isEqualTo(new Outcome.Refused(Outcome.NO_SEQ, Failure.FENCED.reason()));
    }

    @Test
    void gatewaysThatReplaceEachOtherNeverShareAResumeCode() {
        assertThat(resumeCodesOfManyGateways()).doesNotHaveDuplicates();
    }

    /** Twins break the count of codes, so among 3,000 gateways about eight pairs have the same. */
    @Test
    void resumptionDoesNotFenceALaterHolderThatHasItsResumeCode() {
        Map<Integer, Holder> byCode = new HashMap<>();
        int pairs = 0;
        for (int i = 0; i < 3000; i++) {
            second.awaitOpen(second.client.twin(1));
            Caller later = first.awaitOpen(first.client.gateway(1));
            Holder earlier = byCode.put(later.resumeCode(), later.holder());
            if (earlier != null) {
                pairs++;
                assertThat(second.publish(second.client.resume(earlier), "stale"))
                        .isEqualTo(new Outcome.Refused(Outcome.NO_SEQ, Failure.FENCED.reason()));
                assertThat(first.publish(later, "live")).isInstanceOf(Outcome.Sequenced.class);
            }
        }
        assertThat(pairs).isPositive();
    }

    @Test
    void eachResumedGatewayIsResumedFromItsOwnHolder() {
        Caller gateway = first.client.gateway(1);
        for (long seq = 1; seq <= 3; seq++) {
            assertThat(first.publish(gateway, "next")).matches(Outcome.Sequenced.class::isInstance);
            assertThat(gateway.holder().lastSequenced()).isEqualTo(seq);
            gateway = first.client.resume(gateway.holder());
        }
    }

    /** Among so many random codes, about eight pairs would be equal. */
    private List<Integer> resumeCodesOfManyGateways() {
        List<Integer> codes = new ArrayList<>();
        while (codes.size() < 3000) {
            codes.add(first.awaitOpen(first.client.gateway(1)).resumeCode());
        }
        return codes;
    }

    @Test
    void resumedPublisherIsNoNewerThanAStandbyThatIsStillOpening() {
        Caller original = first.awaitOpen(first.client.gateway(1));
        rig.world.runFor(SECOND);
        Desk patient = new Desk(rig, 60 * SECOND).cutOff();
        Caller standby = patient.client.gateway(1);
        rig.world.runFor(SECOND);
        first.awaitOpen(first.client.resume(original));

        patient.mend();

        assertThat(patient.publish(standby, "one")).isInstanceOf(Outcome.Sequenced.class);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void resumptionThatWasHeldUpDoesNotFenceALaterOne(boolean leaderChanges) {
        Caller original = first.awaitOpen(first.client.gateway(1));
        Desk patient = new Desk(rig, 60 * SECOND).cutOff();
        Caller abandoned = patient.client.resume(original);
        rig.world.runFor(leaderChanges ? 3 * SECOND : 20 * MS);
        Caller live = first.awaitOpen(first.client.resume(original));
        if (leaderChanges) {
            rig.programs[rig.leader()].kill();
        }

        patient.mend();

        assertThat(patient.publish(abandoned, "stale")).isInstanceOf(Outcome.Refused.class);
        assertThat(first.publish(live, "one")).isInstanceOf(Outcome.Sequenced.class);
    }

    @Test
    void publisherGrowsNoOlderByBeingResumedUnderOneLeaderAfterAnother() {
        Desk patient = new Desk(rig, 60 * SECOND).cutOff();
        Caller older = patient.client.gateway(1);
        rig.world.runFor(3 * SECOND);
        Caller newer = first.awaitOpen(first.client.gateway(1));
        for (int round = 0; round < 3; round++) {
            int leader = rig.leader();
            rig.programs[leader].kill();
            newer = first.awaitOpen(first.client.resume(newer));
            rig.start(leader);
            rig.world.runFor(SECOND);
        }

        patient.mend();

        assertThat(patient.publish(older, "stale")).isInstanceOf(Outcome.Refused.class);
        assertThat(first.publish(newer, "one")).isInstanceOf(Outcome.Sequenced.class);
    }

    @Test
    void ofTwoThatResumeInOneMillisecondOnlyOneHoldsTheId() {
        Caller holder = first.awaitOpen(first.client.gateway(1));
        List<PlainClient> clients = List.of(clientWithFewRandomBits(), clientWithFewRandomBits());
        for (int round = 0; round < 10; round++) {
            Holder saved = holder.holder();
            List<Caller> pair = clients.stream().map(it -> it.resume(saved)).toList();
            rig.world.runFor(100 * MS);

            assertThat(pair.stream().map(it -> first.publish(it, "one")))
                    .filteredOn(Outcome.Sequenced.class::isInstance)
                    .hasSize(1);
            holder = pair.stream().filter(Caller::hasOpened).findAny().orElseThrow();
        }
    }

    /** By its fast clock it has waited for so long that it seems older than itself. */
    @Test
    void resumptionWhoseAnswerWasLostIsNotFencedByItsOwnFence() {
        Caller original = first.awaitOpen(first.client.gateway(1));
        rig.drives.forEach(drive -> drive.slowBy(5 * MS));
        Machine machine = rig.fabric.addMachine();
        Program program = machine.start("resumer");
        Host own = program.host();
        long startNs = own.clock().nanoTime();
        NanoClock fast = () -> own.clock().nanoTime() + (own.clock().nanoTime() - startNs) / 1000;
        Host host = new Host(fast, own.wallClock(), own.random(), own.memory(), own.networks());
        Kestrel.Options patient = new Kestrel.Options(Via.UDP, Duration.ofMinutes(2));
        Caller resumed = new PlainClient(program, host, rig.cluster, first.key, patient).resume(original);
        Machine leader = rig.hosts.get(rig.leader());
        rig.await("its fence is in", () -> rig.nodes[rig.leader()].counters().get(Counter.FENCES) == 2);
        rig.fabric.cut(leader, machine);
        rig.fabric.cut(machine, leader);
        rig.world.runFor(2 * Feeds.SESSION_TIMEOUT_NS);
        assertThat(resumed.hasOpened()).isFalse();

        rig.fabric.mend(leader, machine);
        rig.fabric.mend(machine, leader);

        assertThat(first.publish(resumed, "one")).isInstanceOf(Outcome.Sequenced.class);
    }

    @Test
    void publisherThatHasSentNothingResumesWithANewKeyAndItsPredecessorDoesNot() {
        Caller predecessor = first.awaitOpen(first.client.gateway(1));
        Caller holder = first.awaitOpen(first.client.gateway(1));

        rig.revoke(first.key);

        assertThat(second.publish(second.client.resume(predecessor), "stale"))
                .isEqualTo(new Outcome.Refused(Outcome.NO_SEQ, Failure.FENCED.reason()));
        assertThat(second.publish(second.client.resume(holder), "one")).isInstanceOf(Outcome.Sequenced.class);
    }

    @Test
    void publisherWhoseIdWasFreedFromACrowdedTableIsToldSoAndNotThatItIsFenced() {
        PlainClient crowd =
                new PlainClient(rig.outside.start("crowd"), rig.cluster, rig.key(Grant.Role.PUBLISH, 10, 999), SECOND);
        Caller holder = first.awaitOpen(first.client.gateway(1));
        IntStream.range(10, 110).mapToObj(crowd::gateway).toList().forEach(first::awaitOpen);

        rig.revoke(first.key);

        assertThat(second.publish(second.client.resume(holder), "one"))
                .isInstanceOfSatisfying(
                        Outcome.Refused.class, no -> assertThat(no.reason()).startsWith("nobody has this client ID"));
        assertThat(second.publish(second.client.gateway(1), "one")).isInstanceOf(Outcome.Sequenced.class);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void holderFromBeforeAnIdWasFreedFencesNoLaterOneThoughTheirCodesAreEqual(boolean nodesRestart) {
        Holder saved = first.awaitOpen(first.client.gateway(1)).holder();
        freeIdsOf(first);
        if (nodesRestart) {
            new Sender(rig, rig.outside, 2).awaitOpen().publish(10 * Rig.SEGMENT_BYTES / Sender.PAYLOAD_BYTES);
            losePowerFor(SECOND);
        }
        Caller later = second.awaitOpen(second.client.gateway(1));
        // As happens by chance once in 524,288 times.
        Holder alike = new Holder(
                1, saved.kind(), saved.history(), saved.generation(), later.resumeCode(), 0, 0, saved.predatesRaise());

        Desk third = new Desk(rig, SECOND);
        assertThat(third.publish(third.client.resume(alike), "stale"))
                .isEqualTo(new Outcome.Refused(Outcome.NO_SEQ, Failure.FENCED.reason()));
        assertThat(second.publish(later, "fresh")).isInstanceOf(Outcome.Sequenced.class);
    }

    @Test
    void idsAreOpenedResumedAndSharedAsUsualOnceOthersHaveBeenFreed() {
        Holder saved = first.awaitOpen(first.client.gateway(1)).holder();
        freeIdsOf(first);

        assertThat(second.publish(second.client.resume(saved), "stale"))
                .isInstanceOfSatisfying(
                        Outcome.Refused.class, no -> assertThat(no.reason()).startsWith("nobody has this client ID"));
        Holder fresh = second.awaitOpen(second.client.gateway(2)).holder();
        assertThat(second.publish(second.client.resume(fresh), "one")).isInstanceOf(Outcome.Sequenced.class);
        Caller twin = second.awaitOpen(second.client.twin(3));
        Caller other = second.awaitOpen(second.client.twin(3));
        assertThat(second.publish(twin, 1, "one")).isInstanceOf(Outcome.Sequenced.class);
        assertThat(second.publish(other, 2, "two")).isInstanceOf(Outcome.Sequenced.class);
    }

    @Test
    void idThatWasNeverOpenedHasNoGenerationAndIsTakenOverThoughOthersAreFreedMeanwhile() {
        first.awaitOpen(first.client.gateway(1));
        freeIdsOf(first);
        Desk third = new Desk(rig, SECOND);
        third.awaitOpen(third.client.gateway(5));
        Program standby = rig.outside.start("standby");
        Network network = standby.host().networks().get();
        Connection connection =
                new Connection(standby.host(), network, rig.cluster, second.key, Connection.Options.DEFAULTS);
        CompletableFuture<Holder> nobody = connection.askHolder(4);
        rig.await("the holder is told", () -> connection.poll() >= 0 && nobody.isDone());
        assertThat(nobody.join().kind()).isEqualTo(HolderQuery.Kind.NOBODY);
        assertThat(nobody.join().generation()).isZero();

        rig.revoke(third.key);

        assertThat(second.publish(second.client.takeOver(nobody.join()), "one")).isInstanceOf(Outcome.Sequenced.class);
    }

    @Test
    void openingWhoseFirstNumberSkipsAheadFencesNobody() {
        Caller live = first.awaitOpen(first.client.gateway(1));

        assertThat(second.publish(second.client.gateway(1, 5), 5, "skips"))
                .isEqualTo(new Outcome.Unknown(5, "this number skips ahead; the client's next number is 1"));
        assertThat(first.publish(live, "one")).isInstanceOf(Outcome.Sequenced.class);
    }

    /** A revocation frees IDs only in a crowded table. */
    private void freeIdsOf(Desk desk) {
        PlainClient crowd =
                new PlainClient(rig.outside.start("crowd"), rig.cluster, rig.key(Grant.Role.PUBLISH, 10, 999), SECOND);
        IntStream.range(10, 110).mapToObj(crowd::gateway).toList().forEach(desk::awaitOpen);
        rig.revoke(desk.key);
    }

    private void losePowerFor(long durationNs) {
        rig.hosts.forEach(Machine::losePower);
        rig.world.runFor(durationNs);
        IntStream.range(0, Rig.NODES).forEach(rig::start);
        rig.world.runFor(2 * SECOND);
    }

    /** Its random numbers have the same high bits as any other such client's, as happens by chance now and then. */
    private PlainClient clientWithFewRandomBits() {
        Program program = rig.outside.start("resumer");
        Host own = program.host();
        RandomGenerator random = () -> own.random().nextLong() & 0xFFFF_FFFFL;
        Host host = new Host(own.clock(), own.wallClock(), random, own.memory(), own.networks());
        return new PlainClient(
                program, host, rig.cluster, first.key, new Kestrel.Options(Via.UDP, Duration.ofSeconds(1)));
    }
}
