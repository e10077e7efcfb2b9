package io.kestrel.sim;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Subscriber;
import io.kestrel.client.Via;
import io.kestrel.log.Counter;
import io.kestrel.log.From;
import io.kestrel.sim.world.Mark;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Pauses, partitions and slow disks. All times are virtual. */
@ParameterizedClass
@ValueSource(ints = {3, 5})
class LeadershipScenarioTest {
    private static final long UNTIL_HEALED = 1000 * SECOND;

    @Parameter
    int nodes;

    @Test
    void pausedLeaderIsVotedOutAndCommitsNothingAfterItWakes() {
        Stage stage = new Stage(nodes);
        Member old = stage.leader();
        Gateway local = Gateway.start(stage.venue, old.machine, Gateway.Load.steady(2), Via.AUTO);
        Reader reader = Reader.start(stage.venue, old.machine, From.LIVE, Subscriber.Options.DEFAULTS);
        stage.await("clients share its memory", () -> local.acknowledged() > 0 && reader.via() == Via.SHM);
        assertThat(local.via()).isEqualTo(Via.SHM);

        // Its host is cut off too, so that it wakes with nobody to tell it.
        stage.faults.pause(old.program(), 300 * MS);
        stage.faults.isolate(old, UNTIL_HEALED);
        stage.world.runFor(299 * MS);
        assertThat(stage.leader()).isNotSameAs(old);
        long committed = stage.venue.chronicle.entries(2).size();
        stage.world.runFor(300 * MS);

        assertThat(old.leads()).isFalse();
        assertThat(local.desks.getFirst().check.unanswered()).isPositive();
        assertThat(stage.venue.chronicle.entries(2)).hasSize((int) committed);
        stage.finish();
        assertThat(old.count(Counter.TRUNCATIONS)).isPositive();
    }

    @Test
    void flappingNodeDoesNotUnseatAHealthyLeader() {
        Stage stage = new Stage(nodes);
        int epochs = stage.venue.elections.count();

        stage.faults.flap(stage.followers().getFirst(), 120 * MS, 8);
        stage.world.runFor(2 * SECOND);

        stage.finish();
        assertThat(stage.venue.elections.count()).isEqualTo(epochs);
    }

    @Test
    void stallOfEveryNodeCostsNoElectionThoughTheLeaderWakesLast() {
        Stage stage = new Stage(nodes);
        int epochs = stage.venue.elections.count();

        stage.followers().forEach(follower -> stage.faults.pause(follower.program(), 200 * MS));
        stage.faults.pause(stage.leader().program(), 205 * MS);
        stage.world.runFor(SECOND);

        stage.finish();
        assertThat(stage.venue.elections.count()).isEqualTo(epochs);
    }

    @Test
    void followersThatAreHeldUpInEveryCycleStillReplaceADeadLeader() {
        Stage stage = new Stage(nodes);
        Member old = stage.leader();
        List<Member> followers = stage.followers();
        followers.stream()
                .flatMap(follower -> follower.program().tasks().stream())
                .filter(task -> task.name().equals("core"))
                .forEach(core -> core.afterEachCycle(() -> core.hold(18 * MS)));

        old.kill();

        stage.await("another leads", () -> followers.stream().anyMatch(Member::leads));
    }

    @Test
    void nodesThatAreOftenHeldUpGiveTheirLeaderLongerButOnlyWhileThatGoesOn() {
        Stage stage = new Stage(nodes);
        Member erratic = stage.leader();
        holdUp(stage, stage.venue.members, 4);

        stage.faults.pause(erratic.program(), 70 * MS);
        stage.world.runFor(200 * MS);
        assertThat(stage.leader()).isSameAs(erratic);

        stage.world.runFor(10 * SECOND);
        stage.faults.pause(erratic.program(), 70 * MS);
        stage.world.runFor(200 * MS);
        assertThat(stage.leader()).isNotSameAs(erratic);
        stage.finish();
    }

    @Test
    void stallsThatAreRareOrOnOneSideOnlyDoNotDelayTheFailOver() {
        List<Consumer<Stage>> troubles = List.of(
                stage -> holdUp(stage, stage.venue.members, 1),
                stage -> holdUp(stage, List.of(stage.leader()), 4),
                stage -> holdUp(stage, stage.followers(), 4));
        for (Consumer<Stage> trouble : troubles) {
            Stage stage = new Stage(nodes);
            Member old = stage.leader();
            trouble.accept(stage);

            stage.faults.pause(old.program(), 70 * MS);
            stage.world.runFor(200 * MS);

            assertThat(stage.leader()).isNotSameAs(old);
            stage.finish();
        }
    }

    @Test
    void followerThatAloneCannotReachTheLeaderDoesNotUnseatIt() {
        Stage stage = new Stage(nodes);
        int epochs = stage.venue.elections.count();

        stage.faults.partition(
                List.of(stage.leader().machine), List.of(stage.followers().getFirst().machine), UNTIL_HEALED);

        assertThat(stage.committedDuring(SECOND)).isPositive();
        stage.finish();
        assertThat(stage.venue.elections.count()).isEqualTo(epochs);
    }

    @Test
    void leaderThatSpeaksButCannotHearIsReplaced() {
        Stage stage = new Stage(nodes);
        Member old = stage.leader();

        stage.faults.cut(stage.faults.allBut(List.of(old.machine)), List.of(old.machine), UNTIL_HEALED);
        stage.awaitService();

        assertThat(stage.leader()).isNotSameAs(old);
        stage.finish();
    }

    @Test
    void withoutAMajorityPublishersAreToldThatTheOutcomeIsUnknown() {
        Stage stage = new Stage(nodes);

        stage.followers().forEach(Member::kill);

        assertThat(stage.committedDuring(stage.gateway.load.timeoutNs())).isZero();
        assertThat(stage.world.count(Mark.OUTCOME_UNKNOWN)).isPositive();
        stage.finish();
    }

    @Test
    void slowFollowerDiskDoesNotStallTheCluster() {
        Stage stage = new Stage(nodes);
        int epochs = stage.venue.elections.count();

        stage.faults.slowDisk(stage.followers().getFirst(), 2 * SECOND, UNTIL_HEALED);

        for (int i = 0; i < 50; i++) {
            assertThat(stage.committedDuring(10 * MS)).isPositive();
        }
        stage.finish();
        assertThat(stage.venue.elections.count()).isEqualTo(epochs);
    }

    @Test
    void leaderWhoseDiskFillsUpHandsOverToNodesWithRoom() {
        Stage stage = new Stage(nodes);
        Member full = stage.leader();

        stage.faults.fillDisk(full, 0, UNTIL_HEALED);
        stage.await("it has handed over", () -> full.count(Counter.HANDOVERS) > 0);
        stage.awaitSegments(8);

        assertThat(stage.leader()).isNotSameAs(full);
        stage.finish();
    }

    @Test
    void fullLeaderPassesOverAFollowerThatDoesNotTakeOver() {
        Stage stage = new Stage(nodes);
        Member full = stage.leader();
        Member hung = stage.followers().getFirst();
        stage.followers().stream().skip(1).forEach(other -> stage.faults.fillDisk(other, 64 << 20, UNTIL_HEALED));

        hung.drive.delayWritesBy(4 * SECOND);
        stage.faults.fillDisk(full, 0, UNTIL_HEALED);

        stage.venue.await(
                "another leads", 2 * SECOND, () -> stage.venue.leader().orElse(full) != full);
        hung.drive.delayWritesBy(0);
        stage.finish();
    }

    @Test
    void leaderWhoseDiskStaysSlowHandsOver() {
        Stage stage = new Stage(nodes);
        Member slow = stage.leader();

        stage.faults.slowDisk(slow, 2 * SECOND, UNTIL_HEALED);
        stage.await("it has handed over", () -> slow.count(Counter.HANDOVERS) > 0);
        stage.awaitService();

        assertThat(stage.leader()).isNotSameAs(slow);
        stage.finish();
    }

    @Test
    void failedSyncStopsTheNodeAndTheOthersCarryOn() {
        Stage stage = new Stage(nodes);
        Member failing = stage.leader();

        stage.faults.failDisk(failing, 1, 0, UNTIL_HEALED);
        stage.await("it has stopped", () -> !failing.isRunning());

        stage.awaitService();
        stage.finish();
    }

    @Test
    void timestampsDoNotGoBackWithTheWallClock() {
        Stage stage = new Stage(nodes);
        long before = stage.venue.chronicle.entries().getLast().timeNs();

        stage.venue.members.forEach(member -> member.machine.jumpWallClock(-3600 * SECOND));
        stage.awaitService();
        stage.venue.members.forEach(Member::losePower);
        stage.finish();

        assertThat(stage.venue.chronicle.entries().getLast().timeNs()).isGreaterThanOrEqualTo(before);
    }

    /** Each time for too short a while to cause an election. */
    private static void holdUp(Stage stage, List<Member> members, int times) {
        for (int time = 0; time < times; time++) {
            members.forEach(member -> stage.faults.pause(member.program(), 18 * MS));
            stage.world.runFor(200 * MS);
        }
    }
}
