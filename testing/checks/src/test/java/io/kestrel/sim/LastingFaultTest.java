package io.kestrel.sim;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;
import static io.kestrel.sim.world.World.US;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.client.Settings;
import io.kestrel.log.From;
import io.kestrel.sim.world.Bucket;
import io.kestrel.sim.world.Mark;
import io.kestrel.sim.world.Violation;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The stores' rot and the simulator's stalls outlast the other faults. They excuse only the delay that they cause, and only once. */
class LastingFaultTest {
    private static final long FOR_GOOD_NS = 3600 * SECOND;
    private static final int MAX_ROUNDS = 8;

    private Stage stage;
    private int round;

    @Test
    void fullStandbyCatchesUpOnceItsOldestSegmentIsNoLongerDamaged() {
        playUntilTheRotWins(() -> {
            keepDamagingOldestSegmentOf(addStandbyBesideTwoStores());
            stage.awaitSegments(20);
            stage.finish();
        });
    }

    @Test
    void standbyThatStaysFullAfterTheRotHasEndedIsReported() {
        Member standby = addStandbyBesideTwoStores();
        keepDamagingOldestSegmentOf(standby);
        stage.awaitSegments(20);
        stage.venue.buckets.forEach(store -> store.trouble(standby.machine::equals, 1, 0));

        assertThatThrownBy(new Aftermath(stage.venue)::requireFullRecovery)
                .isInstanceOf(Violation.class)
                .hasMessageContaining(standby + " has the whole stream");
    }

    @Test
    void rotDoesNotExcuseAStandbyThatHasRoom() {
        Member standby = addStandbyBesideTwoStores();
        stage.awaitSegments(2);
        stage.faults.isolate(standby, FOR_GOOD_NS);
        keepDamagingOldestSegmentOf(standby);
        long sinceNs = stage.world.nowNs();
        stage.awaitSegments(20);

        assertThat(stage.world.count(Mark.OBJECT_DAMAGED_IN_STORE)).isPositive();
        assertThat(stage.venue.storeRot.holdsUp(standby, sinceNs)).isFalse();
    }

    @Test
    void bareMajorityServesOnceWhatItsFollowerHasSetAsideIsNoLongerDamaged() {
        playUntilTheRotWins(() -> {
            leaveABareMajorityWithDamagedFilesAside();
            new Aftermath(stage.venue).requirePublishing();
        });
    }

    @Test
    void rotDoesNotExcuseAClusterWithoutAMajority() {
        leaveABareMajorityWithDamagedFilesAside();
        stage.leader().kill();

        assertThatThrownBy(new Aftermath(stage.venue)::requirePublishing).isInstanceOf(Violation.class);
        assertThat(stage.world.count(Mark.WAIT_FOR_ROT_REPEATED)).isZero();
    }

    @Test
    void replayThatStallsHoldUpEndsInTimeOnceTheyHaveEnded() {
        startLongReplay(1);

        awaitReaders();

        assertThat(stage.world.count(Mark.WAIT_FOR_STALLS_REPEATED)).isOne();
    }

    @Test
    void stallsDoNotExcuseAReaderThatHasStopped() {
        Reader reader = startLongReplay(1);
        stage.world.after(SECOND, () -> stage.faults.pause(reader.program, FOR_GOOD_NS));

        assertThatThrownBy(this::awaitReaders).isInstanceOf(Violation.class);
        assertThat(stage.world.count(Mark.WAIT_FOR_STALLS_REPEATED)).isZero();
    }

    @Test
    void slowReplayIsNotExcusedWithoutStalls() {
        startLongReplay(0);
        stage.venue.members.forEach(member -> stage.faults.slowReads(member, 400 * MS, FOR_GOOD_NS));

        assertThatThrownBy(this::awaitReaders).isInstanceOf(Violation.class);
        assertThat(stage.world.count(Mark.WAIT_FOR_STALLS_REPEATED)).isZero();
    }

    /** A node sometimes finds its segments sound between two strikes, and recovers in time. Every round must recover. */
    private void playUntilTheRotWins(Runnable scenario) {
        do {
            scenario.run();
        } while (stage.world.count(Mark.WAIT_FOR_ROT_REPEATED) == 0 && ++round < MAX_ROUNDS);
        assertThat(stage.world.count(Mark.WAIT_FOR_ROT_REPEATED)).isOne();
    }

    private void startBesideTwoStores(int diskSegments) {
        Plan plan = Plan.cold(3, Plan.Retention.GO_COLD, Long.MAX_VALUE, diskSegments);
        List<Settings.ColdStore> stores =
                List.of(new Settings.ColdStore("bucket 0", "", ""), new Settings.ColdStore("bucket 1", "", ""));
        stage = new Stage(plan.with(plan.settings().toBuilder()
                .cold(new Settings.Cold(stores, 2, 1 << 30))
                .build()));
        stage.world.runFor(37 * MS * round);
    }

    private void leaveABareMajorityWithDamagedFilesAside() {
        startBesideTwoStores(12);
        stage.awaitSegments(10);
        List<Member> followers = stage.followers();
        Member follower = followers.getFirst();
        // It fills its disk first, so that what it sets aside leaves it no room.
        stage.venue.buckets.forEach(store -> store.trouble(follower.machine::equals, 1, 0));
        stage.awaitSegments(12);
        follower.kill();
        stage.venue.buckets.forEach(Bucket::heal);
        stage.awaitSegments(15);
        keepDamaging(follower::segmentsAside);
        follower.start();
        stage.await("it has set its log aside", () -> follower.segmentsAside().count() > 0);
        followers.getLast().kill();
        stage.world.runFor(SECOND);
    }

    private Member addStandbyBesideTwoStores() {
        startBesideTwoStores(16);
        MemberChanges changes = new MemberChanges(stage.venue);
        MemberChanges.Request request = changes.ask(changes.addition());
        stage.await("the standby is added", () -> !request.isAlive());
        Member standby = stage.venue.members.getLast();
        stage.await("the standby is in good standing", standby::hasStanding);
        return standby;
    }

    private void keepDamagingOldestSegmentOf(Member member) {
        keepDamaging(() -> Stream.of(member.state().oldest()));
    }

    private void keepDamaging(Supplier<Stream<Long>> segments) {
        segments.get().forEach(stage.venue.storeRot::strikeAt);
        stage.world.after(200 * US, () -> keepDamaging(segments));
    }

    private Reader startLongReplay(double interleaving) {
        Plan plain = Plan.plain(3, 16 << 10);
        Settings settings =
                plain.settings().toBuilder().sessionWindowBytes(16 << 10).build();
        stage = new Stage(new Plan(3, 0, plain.retention(), settings, 50 * US, 100 * US, interleaving));
        while (stage.venue.chronicle.end() < 2 << 20) {
            stage.awaitSegments(1);
        }
        stage.gateway.finish();
        return stage.read(stage.followers().getFirst(), From.START);
    }

    private void awaitReaders() {
        new Homecoming(stage.venue, "every subscriber is at the end", _ -> true).require(Aftermath.LIMIT_NS);
    }
}
