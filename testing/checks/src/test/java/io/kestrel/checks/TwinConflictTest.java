package io.kestrel.checks;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Failure;
import io.kestrel.client.Outcome;
import io.kestrel.client.PlainClient.Caller;
import io.kestrel.client.Subscriber;
import io.kestrel.log.Counter;
import io.kestrel.log.From;
import io.kestrel.sim.world.Drive;
import io.kestrel.sim.world.Program;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One of two twins sends other bytes than the stream has, and nothing that it sends after them may get in. All times are virtual. */
class TwinConflictTest {
    private final Rig rig = new Rig();
    private final Desk goodDesk = new Desk(rig, SECOND);
    private final Desk badDesk = new Desk(rig, SECOND);
    private final Caller good = goodDesk.awaitOpen(goodDesk.client.twin(1));
    private final Caller bad = badDesk.awaitOpen(badDesk.client.twin(1));

    @Test
    void conflictShutsOutWhatIsPipelinedBehindIt() {
        goodDesk.publish(good, 1, "good1");

        bad.publish(1, Desk.message("BAD1"));
        Outcome behind = badDesk.publish(bad, 2, "BAD2");

        requireOnlyTheGoodTwinGoesOnFrom(2);
        assertThat(bad.outcomes.getFirst()).isCompletedWithValue(new Outcome.Refused(1, Failure.SHUT_OUT.reason()));
        assertThat(behind).isEqualTo(new Outcome.Unknown(2, Failure.SHUT_OUT.reason()));
        assertThat(rig.nodes[rig.leader()].counters().get(Counter.TWINS_SHUT_OUT))
                .isOne();
    }

    @Test
    void twinThatWasShutOutRejoinsByOpeningAgain() {
        goodDesk.publish(good, 1, "good1");
        badDesk.publish(bad, 1, "BAD1");

        assertThat(badDesk.publish(badDesk.client.twin(1), 2, "good2")).isInstanceOf(Outcome.Sequenced.class);
        badDesk.publish(bad, 3, "BAD3");

        requireOnlyTheGoodTwinGoesOnFrom(3);
    }

    @Test
    void shutOutThatTheTwinNeverHeardOfOutlivesCheckpointsRestartsAndFailOvers() {
        goodDesk.publish(good, 1, "good1");
        IntStream.range(0, Rig.NODES).forEach(badDesk::deafenTo);
        badDesk.publish(bad, 1, "BAD1");
        pushOutOfMemory();
        for (int id = 0; id < Rig.NODES; id++) {
            rig.programs[id].kill();
            rig.start(id);
            rig.world.runFor(SECOND);
        }

        IntStream.range(0, Rig.NODES).forEach(badDesk::hear);
        badDesk.publish(bad, 2, "BAD2");

        requireOnlyTheGoodTwinGoesOnFrom(2);
        assertThat(rig.nodes[rig.leader()].counters().get(Counter.CONFLICTS))
                .as("conflicts that the new leader had to find again")
                .isZero();
    }

    @Test
    void goodTwinOutlivesMoreShutOutsThanACheckpointCanList() {
        goodDesk.publish(good, 1, "good1");
        badDesk.publish(bad, 1, "BAD1");

        for (int restarts = 0; restarts < 50; restarts++) {
            Caller again = badDesk.client.twin(1);
            again.publish(1, Desk.message("BAD1"));
            badDesk.publish(again, 2, "BAD2");
            assertThat(again.endedBy()).contains(Failure.SHUT_OUT);
        }

        requireOnlyTheGoodTwinGoesOnFrom(2);
    }

    @Test
    void twinWhoseShutOutFindsNoRoomGetsNothingIn() {
        for (int client = 2; client <= 9; client++) {
            Caller right = goodDesk.client.twin(client);
            goodDesk.publish(right, 1, "good1");
            Caller wrong = badDesk.client.twin(client);
            wrong.publish(1, Desk.message("BAD1"));
            badDesk.publish(wrong, 2, "BAD2");
            rig.world.runFor(SECOND);

            assertThat(goodDesk.publish(right, 2, "good2")).isInstanceOf(Outcome.Sequenced.class);
        }
        assertThat(rig.nodes[rig.leader()].counters().get(Counter.REFUSED_FOR_ROOM))
                .isPositive();
    }

    /** The twin never hears of its conflict, and what it first resends to the next leader is a number that has become the next one. */
    @Test
    void shutOutIsNotForgottenHoweverManyFollowIt() {
        goodDesk.publish(good, 1, "good1");
        IntStream.range(0, Rig.NODES).forEach(badDesk::deafenTo);
        bad.publish(3, Desk.message("BAD3"));
        bad.publish(1, Desk.message("BAD1"));
        rig.world.runFor(10 * MS);
        IntStream.range(0, 20).forEach(_ -> goodDesk.publish(goodDesk.client.twin(1), 1, "BAD1"));
        goodDesk.publish(good, 2, "good2");

        rig.programs[rig.leader()].kill();
        IntStream.range(0, Rig.NODES).forEach(badDesk::hear);
        rig.world.runFor(2 * SECOND);

        assertThat(goodDesk.publish(good, 3, "good3")).isInstanceOf(Outcome.Sequenced.class);
        assertThat(bad.endedBy()).contains(Failure.OPEN_AGAIN);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 100, 200, 400, 800, 1600, 100_000})
    void survivorsCountAShutOutWheneverItsLeaderDies(int microsecondsAfterTheConflict) {
        goodDesk.publish(good, 1, "good1");
        int leader = rig.leader();

        bad.publish(1, Desk.message("BAD1"));
        rig.world.runFor(microsecondsAfterTheConflict * MS / 1000);
        rig.programs[leader].kill();
        rig.world.runFor(SECOND);

        assertThat(bad.endedBy()).contains(Failure.SHUT_OUT);
        assertThat(IntStream.range(0, Rig.NODES)
                        .filter(id -> id != leader)
                        .mapToLong(id -> rig.nodes[id].counters().get(Counter.TWINS_SHUT_OUT)))
                .containsExactly(1L, 1L);
    }

    @Test
    void nobodyIsToldOfAShutOutUntilItIsCommitted() {
        goodDesk.publish(good, 1, "good1");
        rig.world.runFor(100 * MS);
        int leader = rig.leader();
        List<Program> followers =
                List.of(rig.programs[(leader + 1) % Rig.NODES], rig.programs[(leader + 2) % Rig.NODES]);
        followers.forEach(Program::pause);

        bad.publish(1, Desk.message("BAD1"));
        rig.world.runFor(10 * MS);

        assertThat(bad.outcomes.getFirst()).isNotDone();
        assertThat(rig.nodes[rig.leader()].counters().get(Counter.TWINS_SHUT_OUT))
                .isZero();
        followers.forEach(Program::resume);
        requireOnlyTheGoodTwinGoesOnFrom(2);
    }

    @Test
    void nothingIsTakenBehindAMessageThatTimedOutWhileItWasLookedUp() {
        goodDesk.publish(good, 1, "good1");
        pushOutOfMemory();
        rig.holdAtLeader("disk-reader", 5 * SECOND);

        assertThat(badDesk.publish(bad, 1, "BAD1")).isInstanceOf(Outcome.Unknown.class);
        badDesk.publish(bad, 2, "BAD2");
        rig.world.runFor(5 * SECOND);

        requireOnlyTheGoodTwinGoesOnFrom(2);
    }

    /** A deaf twin does not know that its first message was turned down when it sends the second, so only the leader can stop that. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void messageThatWasAheadOfAGapIsComparedOnceTheOtherTwinHasPassedIt(boolean isDeaf) {
        if (isDeaf) {
            badDesk.deafenTo(rig.leader());
        }
        bad.publish(2, Desk.message("BAD2"));
        rig.world.runFor(5 * MS);
        goodDesk.publish(good, 1, "good1");
        goodDesk.publish(good, 2, "good2");

        bad.publish(3, Desk.message("BAD3"));
        rig.world.runFor(5 * MS);
        badDesk.hear(rig.leader());

        requireOnlyTheGoodTwinGoesOnFrom(3);
    }

    @Test
    void messageThatFoundNoRoomIsComparedOnceTheOtherTwinHasItsNumber() {
        rig.drives.forEach(drive -> drive.fill(16 * Rig.SEGMENT_BYTES));
        Sender filler = new Sender(rig, rig.outside, 2).awaitOpen();
        while (filler.publish(1).failures.isEmpty()) {
            rig.world.runFor(10 * MS);
        }
        assertThat(badDesk.publish(bad, 1, "BAD1")).isInstanceOf(Outcome.Unknown.class);
        badDesk.publish(bad, 2, "BAD2");
        badDesk.cutOff();
        bad.publish(3, Desk.message("BAD3"));
        rig.drives.forEach(Drive::makeRoom);
        rig.world.runFor(2 * SECOND);
        goodDesk.publish(good, 1, "good1");

        badDesk.mend();

        requireOnlyTheGoodTwinGoesOnFrom(2);
    }

    @Test
    void messageThatTimedOutWhileItWaitedBehindALookUpIsStillCompared() {
        IntStream.rangeClosed(1, 3).forEach(seq -> goodDesk.publish(good, seq, "good" + seq));
        pushOutOfMemory();
        rig.holdAtLeader("disk-reader", 5 * SECOND);
        bad.publish(1, Desk.message("good1"));
        badDesk.publish(bad, 2, "good2");
        rig.world.runFor(50 * MS);

        assertThat(badDesk.publish(bad, 3, "BAD3")).isInstanceOf(Outcome.Unknown.class);
        rig.world.runFor(5 * SECOND);
        badDesk.publish(bad, 4, "BAD4");

        requireOnlyTheGoodTwinGoesOnFrom(4);
    }

    @Test
    void messageThatFoundNoRoomInTheOutboxDuringAnOutageIsStillCompared() {
        int last = (3 << 20) / Sender.PAYLOAD_BYTES;
        IntStream.rangeClosed(1, last).forEach(seq -> goodDesk.publish(good, seq, "good" + seq));
        badDesk.cutOff();
        IntStream.range(1, last).forEach(seq -> bad.publish(seq, Desk.message("good" + seq)));
        badDesk.publish(bad, last, "BAD");
        badDesk.mend();
        rig.world.runFor(5 * SECOND);

        badDesk.publish(bad, last + 1, "BAD");

        requireOnlyTheGoodTwinGoesOnFrom(last + 1);
    }

    @Test
    void twoTwinsThatAgreeBothOutliveAThirdThatDiffers() {
        Caller third = badDesk.awaitOpen(badDesk.client.twin(1));
        goodDesk.publish(good, 1, "good1");
        bad.publish(1, Desk.message("BAD1"));
        third.publish(1, Desk.message("good1"));
        bad.publish(2, Desk.message("BAD2"));

        assertThat(badDesk.publish(third, 2, "good2")).isInstanceOf(Outcome.Sequenced.class);

        requireOnlyTheGoodTwinGoesOnFrom(3);
    }

    @Test
    void messageThatTimedOutBeforeItsTwinHadOpenedIsStillCompared() {
        Caller restarted = badDesk.cutOff().client.twin(1);
        assertThat(badDesk.publish(restarted, 1, "BAD1")).isInstanceOf(Outcome.Unknown.class);
        goodDesk.publish(good, 1, "good1");
        badDesk.mend();
        rig.world.runFor(SECOND);

        badDesk.publish(restarted, 2, "BAD2");

        assertThat(goodDesk.publish(good, 2, "good2")).isInstanceOf(Outcome.Sequenced.class);
        assertThat(restarted.endedBy()).contains(Failure.SHUT_OUT);
    }

    /** The leader dies before it has the conflict, or has replicated the shut-out, or has committed it, or has told of it. */
    @ParameterizedTest
    @ValueSource(ints = {0, 100, 150, 200, 300, 400, 500, 800})
    void leaderThatDiesDuringAShutOutLetsNothingIn(int afterUs) {
        goodDesk.publish(good, 1, "good1");
        IntStream.rangeClosed(1, 5).forEach(seq -> bad.publish(seq, Desk.message("BAD" + seq)));
        rig.world.runFor(afterUs * MS / 1000);

        rig.programs[rig.leader()].kill();

        requireOnlyTheGoodTwinGoesOnFrom(2);
    }

    private void pushOutOfMemory() {
        new Sender(rig, rig.outside, 2).awaitOpen().publish(10 * Rig.SEGMENT_BYTES / Sender.PAYLOAD_BYTES);
    }

    private void requireOnlyTheGoodTwinGoesOnFrom(int seq) {
        rig.world.runFor(2 * SECOND);
        assertThat(goodDesk.publish(good, seq, "good" + seq)).isInstanceOf(Outcome.Sequenced.class);
        List<String> stream = new ArrayList<>();
        rig.subscribe(rig.outside.start("reader"), From.START, Subscriber.Options.DEFAULTS, message -> {
            if (message.client() == 1) {
                stream.add(new String(message.bytes(), StandardCharsets.US_ASCII).strip());
            }
        });
        rig.world.runFor(2 * SECOND);
        assertThat(stream)
                .isEqualTo(
                        IntStream.rangeClosed(1, seq).mapToObj(n -> "good" + n).toList());
        assertThat(bad.endedBy()).contains(Failure.SHUT_OUT);
        assertThat(good.endedBy()).isEmpty();
    }
}
