package io.kestrel.sim;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.archive.cold.Index;
import io.kestrel.client.Subscriber;
import io.kestrel.log.Counter;
import io.kestrel.log.From;
import io.kestrel.sim.check.Holder;
import io.kestrel.sim.world.Mark;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** The disks themselves are small, with no budget to stop short of their ends. A node that dies of that fails the run. */
class FullDiskScenarioTest {
    private static final long DAY_NS = TimeUnit.DAYS.toNanos(1);
    private static final long LONG = 1000 * SECOND;
    private static final int SEGMENT = 16 << 10;
    private static final int DISK_SEGMENTS = 32;

    private Stage stage;

    @Test
    void rebootedFollowerMakesRoomBeforeItHasStanding() {
        fillColdDisks();
        Member rebooted = stage.followers().getLast();
        rebooted.losePower();
        stage.awaitSegments(15);
        stage.gateway.finish();

        rebooted.start();

        stage.await("it is back", rebooted::hasStanding);
        assertThat(rebooted.count(Counter.RESETS)).isZero();
        stage.finish();
    }

    @Test
    void followerThatCannotReachTheStoreWaitsWhileTheOthersGoOn() {
        fillColdDisks();
        Member waiting = stage.followers().getLast();
        stage.faults.troubleStore(List.of(waiting.machine), 1, 0, LONG);

        stage.awaitSegments(40);
        stage.awaitSegments(40);

        assertThat(waiting.isRunning()).isTrue();
        stage.finish();
    }

    @Test
    void leaderTakesMessagesOnlyIntoRoomThatAMajorityHas() {
        stage = new Stage(Plan.plain(3, SEGMENT));
        stage.followers().forEach(member -> stage.faults.fillDisk(member, 8L * SEGMENT, LONG));

        stage.venue.await("a publish is refused", 10 * SECOND, () -> stage.world.count(Mark.REFUSED_AS_FULL) > 0);

        stage.world.runFor(100 * MS);
        assertThat(stage.venue.members).allMatch(Member::isRunning);
        assertThat(stage.leader().state().commit())
                .isEqualTo(stage.leader().state().durable());
        stage.finish();
    }

    @Test
    void publishersAreRefusedOnceBothFollowersHaveLongBeenOutOfRoomThoughTheLeaderReachesTheStore() {
        stage = new Stage(Plan.cold(3, Plan.Retention.GO_COLD));
        stage.faults.troubleStore(Tools.hosts(stage.followers()), 1, 0, LONG);

        stage.venue.await("a publish is refused", 15 * SECOND, () -> stage.world.count(Mark.REFUSED_AS_FULL) > 0);

        stage.finish();
    }

    @Test
    void followerGoesPastItsBudgetOnlyToCommitWhatNoMajorityCouldWithoutIt() {
        stage = new Stage(Plan.plain(3, SEGMENT));
        Member small = stage.followers().getFirst();
        Member other = stage.followers().getLast();
        Tools.restartWithBudget(stage.venue, small, 8, false);
        stage.awaitSegments(12);
        assertThat(small.state().durable()).isEqualTo(8L * SEGMENT);

        other.kill();

        stage.venue.await("a publish is refused", 10 * SECOND, () -> stage.world.count(Mark.REFUSED_AS_FULL) > 0);
        assertThat(stage.leader().state().commit()).isGreaterThan(12L * SEGMENT).isLessThan(14L * SEGMENT);
    }

    @Test
    void followerWhoseDiskSomethingElseFillsWaitsForSpace() {
        stage = new Stage(Plan.plain(3, SEGMENT));
        Member full = stage.followers().getFirst();
        stage.awaitSegments(2);
        stage.faults.fillDisk(full, 0, LONG);

        stage.awaitSegments(10);

        assertThat(full.isRunning()).isTrue();
        stage.finish();
    }

    @Test
    void recoveringNodeWithAFullDiskExpiresBySize() {
        stage = new Stage(Plan.plain(3, SEGMENT));
        Member full = stage.followers().getFirst();
        stage.awaitSegments(20);
        full.losePower();
        stage.faults.fillDisk(full, 0, LONG);
        stage.awaitSegments(8);

        Tools.restartWithBudget(stage.venue, full, 12, true);

        stage.await("it is back", full::hasStanding);
    }

    /** An earlier build did not make these files. */
    @Test
    void nodeStartsAndRecyclesThoughNoSmallFileFits() {
        fillColdDisks();
        Member full = stage.followers().getLast();
        full.kill();
        List.of("expired", "retention", "scrubbed").stream()
                .filter(full.drive.folder().names()::contains)
                .forEach(full.drive.folder()::lose);
        full.drive.fill(0);

        full.start();

        assertThat(full.isRunning()).isTrue();
        stage.awaitSegments(10);
        assertThat(full.drive.folder().names()).contains("expired");
        stage.finish();
    }

    /** The names are listed, so that a file which a later release adds is tested too. */
    @Test
    void nodeStartsAndRecyclesOnAFullDiskWithOnlyTheFilesOfTheFirstRelease() {
        fillColdDisks();
        Member full = stage.followers().getLast();
        full.kill();
        List<String> later = full.drive.folder().names().stream()
                .filter(name -> !name.matches("ballot|start|.*\\.(segment|imprints)"))
                .toList();
        later.forEach(full.drive.folder()::lose);
        full.drive.fill(0);

        full.start();

        assertThat(full.isRunning()).isTrue();
        stage.awaitSegments(10);
        stage.finish();
        stage.await("the files are back", () -> full.drive.folder().names().contains("store"));
    }

    @Test
    void writerThatOutrunsHousekeepingWaitsForIt() {
        fillColdDisks();
        stage.venue.members.forEach(
                member -> Tools.task(member, "disk-housekeeping").hold(3 * SECOND));

        stage.world.runFor(3 * SECOND);

        assertThat(stage.venue.members).allMatch(Member::isRunning);
        stage.awaitSegments(10);
        stage.finish();
    }

    @Test
    void objectThatCannotBeDeletedStopsNoRecyclingAndLeavesNoGap() {
        stage = new Stage(Plan.cold(3, Plan.Retention.EXPIRE_BY_AGE));
        stage.venue.bucket.hold(name -> Index.segmentOf(name) == SEGMENT);
        stage.awaitSegments(30);
        stage.passTime(31 * DAY_NS);

        stage.venue.await(
                "what precedes it is deleted",
                15 * SECOND,
                () -> !stage.venue.bucket.objects().containsKey(Index.name(0)));

        stage.awaitSegments(40);
        for (long segment = SEGMENT; segment < stage.leader().state().oldest(); segment += SEGMENT) {
            assertThat(stage.venue.bucket.objects()).containsKey(Index.name(segment));
            long indexed = segment;
            assertThat(stage.venue.bucket.objects().keySet())
                    .anyMatch(name -> !Index.isName(name) && Index.segmentOf(name) == indexed);
        }
        assertThat(stage.venue.members)
                .allMatch(member -> stage.venue.chronicle.end() - member.state().oldest() <= 16L * SEGMENT);

        stage.gateway.finish();
        long end = stage.venue.chronicle.end();
        Reader replay =
                Reader.start(stage.venue, stage.venue.clientHosts.getLast(), From.START, Subscriber.Options.DEFAULTS);
        stage.await("a replay gets to the end during the hold", () -> replay.isAlive() && replay.position() >= end);
        stage.venue.bucket.hold(_ -> false);
        stage.venue.await(
                "expiry goes on once the hold is lifted",
                15 * SECOND,
                () -> !stage.venue.bucket.objects().containsKey(Index.name(10L * SEGMENT)));
        stage.finish();
    }

    @Test
    void backlogOfDeletionsKeepsNoNodeFromRecycling() {
        stage = new Stage(Plan.cold(3, Plan.Retention.EXPIRE_BY_AGE));
        for (int i = 0; i < 8; i++) {
            stage.awaitSegments(30);
        }
        stage.venue.bucket.slowDeletes(15 * MS);
        stage.passTime(31 * DAY_NS);
        stage.venue.await("deletions begin", 15 * SECOND, () -> stage.world.count(Mark.EXPIRED_IN_STORE) > 0);

        for (int i = 0; i < 8; i++) {
            stage.awaitSegments(10);
            long end = stage.venue.chronicle.end();
            assertThat(stage.venue.members)
                    .allMatch(member -> end - member.state().oldest() <= 16L * SEGMENT);
        }
        assertThat(stage.world.count(Mark.EXPIRED_IN_STORE)).isGreaterThan(200);
    }

    @Test
    void expiredFileThatHasGoneMissingStopsNothing() {
        stage = new Stage(Tools.withoutScrub(Plan.cold(3, Plan.Retention.GO_COLD)));
        stage.awaitSegments(6);
        Member member = stage.followers().getFirst();
        member.willBeDamaged(SEGMENT, false);
        member.drive.folder().lose(Holder.segmentName(0));

        stage.awaitSegments(30);

        assertThat(member.isRunning()).isTrue();
        stage.finish();
    }

    /** A file of seals takes a quarter of one of these segments, and there is another for every 32. */
    @Test
    void filesOfSealsGetTheirSpaceFromTheLog() {
        fillColdDisks();

        for (int i = 0; i < 10; i++) {
            stage.awaitSegments(30);
        }

        assertThat(stage.world.count(Mark.REFUSED_AS_FULL)).isZero();
        stage.finish();
    }

    @Test
    void followersWhoseBudgetsAreLoweredGoOnWhileTheyRecycleTheSurplus() {
        stage = new Stage(Plan.cold(3, Plan.Retention.GO_COLD, 30 * DAY_NS, 300));
        for (int i = 0; i < 5; i++) {
            stage.awaitSegments(30);
        }
        stage.faults.troubleStore(stage.venue.fabric.machines(), 0, 10 * MS, LONG);

        stage.followers().forEach(member -> Tools.restartWithBudget(stage.venue, member, 20, false));

        for (int spell = 0; spell < 4; spell++) {
            assertThat(stage.committedDuring(400 * MS)).isGreaterThan(SEGMENT);
        }
        stage.await(
                "they are within their budgets",
                () -> stage.followers().stream()
                        .allMatch(member ->
                                member.state().durable() - member.state().oldest() <= 20L * SEGMENT));
    }

    private void fillColdDisks() {
        stage = new Stage(Plan.cold(3, Plan.Retention.GO_COLD, 30 * DAY_NS, 1 << 20));
        stage.venue.members.forEach(member -> member.drive.fill((long) (DISK_SEGMENTS - 3) * SEGMENT));
        stage.awaitSegments(DISK_SEGMENTS + 8);
    }
}
