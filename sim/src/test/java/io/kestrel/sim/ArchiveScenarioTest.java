package io.kestrel.sim;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.archive.cold.Index;
import io.kestrel.client.Cluster;
import io.kestrel.client.Subscriber;
import io.kestrel.client.Via;
import io.kestrel.log.Counter;
import io.kestrel.log.From;
import io.kestrel.log.Geometry;
import io.kestrel.sim.check.Entry;
import io.kestrel.sim.world.Mark;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A disk of 16 segments with a cold tier behind it, and 30 days of retention. All times are virtual. */
class ArchiveScenarioTest {
    private static final long DAY_NS = TimeUnit.DAYS.toNanos(1);
    private static final int SEGMENTS_A_DAY = 3;

    private Stage stage;

    @Test
    void afterThirtyFiveDaysOfRestartsAndFailOversTheLastThirtyReplayAndOlderOnesAreGone() {
        stage = new Stage(Plan.cold(3, Plan.Retention.EXPIRE_BY_AGE));
        for (int day = 1; day <= 35; day++) {
            stage.awaitSegments(SEGMENTS_A_DAY);
            stage.venue.fabric.machines().forEach(machine -> machine.jumpWallClock(DAY_NS));
            upset(day);
        }
        List<Entry> entries = stage.venue.chronicle.entries();
        long nowNs = entries.getLast().timeNs();
        Entry firstKept = entries.stream()
                .filter(entry -> entry.timeNs() >= nowNs - 30 * DAY_NS)
                .findFirst()
                .orElseThrow();
        // Expiry goes by whole segments, so the newest that must be gone is in the segment before.
        long segmentBytes = stage.venue.plan.settings().segmentBytes();
        long goneEnd = entries.get(entries.indexOf(firstKept) - 1).position() / segmentBytes * segmentBytes;
        Entry lastGone = entries.stream()
                .filter(entry -> entry.position() < goneEnd)
                .toList()
                .getLast();
        assertThat(goneEnd).isGreaterThan(4L * SEGMENTS_A_DAY * segmentBytes);
        stage.venue.await("the store has expired them", 15 * SECOND, () -> firstInStore() == goneEnd);

        for (Member member : stage.venue.members) {
            assertThat(member.state().oldest()).isGreaterThan(firstKept.position());
            Reader reader = read(member, From.position(firstKept.position()));
            Reader byTime = read(member, From.time(Instant.EPOCH.plusNanos(firstKept.timeNs())));
            stage.await("both replays are at the end", () -> reader.isFinished() && byTime.isFinished());
            assertThat(reader.isAlive() && byTime.isAlive()).isTrue();

            Reader tooLate = read(member, From.position(lastGone.position()));
            stage.await("it is told that this has expired", () -> !tooLate.isAlive());
        }
        assertThat(stage.venue.count(Counter.ELECTIONS_WON)).isGreaterThan(10);
        stage.finish();
    }

    @Test
    void oneFollowerUploadsEachSegmentOnceAndAnotherTakesOverWhenItDies() {
        stage = new Stage(Plan.cold(3, Plan.Retention.GO_COLD));
        Member leader = stage.leader();
        stage.awaitSegments(20);
        assertThat(stage.followers().getFirst().count(Counter.SEGMENTS_OFFLOADED))
                .isGreaterThan(10);

        stage.followers().getFirst().kill();
        stage.awaitSegments(30);

        assertThat(stage.followers().getLast().count(Counter.SEGMENTS_OFFLOADED))
                .isGreaterThan(10);
        assertThat(leader.count(Counter.SEGMENTS_OFFLOADED)).isZero();
        assertThat(names(".zst").size())
                .isBetween(names(".index").size(), names(".index").size() + 2);
        stage.finish();
    }

    @Test
    void followerThatIsCutOffFromTheLeaderAloneDoesNotKeepTheOtherFromUploading() {
        stage = new Stage(Plan.cold(3, Plan.Retention.GO_COLD));
        stage.awaitSegments(4);

        stage.faults.cut(
                List.of(stage.leader().machine), List.of(stage.followers().getFirst().machine), 60 * SECOND);

        stage.awaitSegments(40);
        assertThat(stage.world.count(Mark.REFUSED_AS_FULL)).isZero();
        stage.finish();
    }

    @Test
    void followerWhoseCallsToTheStoreHangDoesNotKeepTheOtherFromUploading() {
        stage = new Stage(Plan.cold(3, Plan.Retention.GO_COLD));
        stage.awaitSegments(4);
        Member hung = stage.followers().getFirst();
        stage.faults.troubleStore(List.of(hung.machine), 0, DAY_NS, DAY_NS);
        long end =
                stage.venue.chronicle.end() + 40L * stage.venue.plan.settings().segmentBytes();

        stage.venue.await("40 more segments are full", 60 * SECOND, () -> stage.venue.chronicle.end() >= end);

        hung.kill();
        stage.finish();
    }

    @Test
    void followersThatHearOnlyTheLeaderLeaveTheUploadsToItAndStillRecycle() {
        stage = new Stage(Plan.cold(5, Plan.Retention.GO_COLD));
        List<Member> followers = stage.followers();
        for (Member one : followers) {
            followers.stream()
                    .filter(other -> other != one)
                    .forEach(other -> stage.faults.cut(List.of(one.machine), List.of(other.machine), 60 * SECOND));
        }

        stage.awaitSegments(20);
        stage.awaitSegments(20);

        assertThat(followers).allMatch(member -> member.state().oldest() > 0);
        stage.finish();
    }

    @Test
    void objectWhoseUploadWasCutShortIsNotWhereTheColdTierStarts() {
        stage = new Stage(Plan.cold(3, Plan.Retention.EXPIRE_BY_AGE));
        stage.faults.troubleStore(stage.venue.fabric.machines(), 1, 0, 60 * SECOND);
        stage.awaitSegments(10);
        stage.gateway.finish();
        stage.venue.bucket.objects().put(Index.objectName(0, 0), new byte[1]);
        stage.venue.fabric.machines().forEach(machine -> machine.jumpWallClock(35 * DAY_NS));
        stage.await(
                "every disk has dropped what was never uploaded",
                () -> stage.venue.members.stream()
                        .allMatch(member -> member.state().oldest() > 0));
        stage.faults.heal();

        Reader tooLate = read(stage.leader(), From.number(1));

        stage.await("it is told that this has expired", () -> !tooLate.isAlive());
    }

    @Test
    void objectsWithoutAnIndexDoNotHoldUpExpiryHoweverMany() {
        stage = new Stage(Plan.cold(3, Plan.Retention.EXPIRE_BY_AGE));
        stage.awaitSegments(70);
        stage.gateway.finish();
        int segmentBytes = stage.venue.plan.settings().segmentBytes();
        for (long segment = 0; segment < 45L * segmentBytes; segment += segmentBytes) {
            stage.venue.bucket.objects().remove(Index.name(segment));
            for (Member member : stage.venue.members) {
                stage.venue.bucket.objects().put(Index.objectName(segment, member.id), new byte[1]);
            }
        }

        stage.venue.fabric.machines().forEach(machine -> machine.jumpWallClock(31 * DAY_NS));

        stage.venue.await("the store has expired them", 30 * SECOND, () -> firstInStore() > 50L * segmentBytes);
    }

    @Test
    void whileTheStoreIsDownNothingIsRecycledAndAFullDiskRefusesUntilItIsBack() {
        stage = new Stage(Plan.cold(3, Plan.Retention.GO_COLD));
        stage.faults.troubleStore(stage.venue.fabric.machines(), 1, 0, 60 * SECOND);

        stage.venue.await("a publish is refused", 10 * SECOND, () -> stage.world.count(Mark.REFUSED_AS_FULL) > 0);
        assertThat(stage.venue.members).allMatch(member -> member.state().oldest() == 0);

        stage.faults.heal();
        stage.awaitSegments(20);
        stage.finish();
    }

    @Test
    void allThatTheStoreHoldsIsRoomWhileItIsDown() {
        fillDisksOf(64);
        stage.faults.troubleStore(stage.venue.fabric.machines(), 1, 0, 60 * SECOND);

        stage.awaitSegments(25);
        stage.awaitSegments(25);

        assertThat(stage.world.count(Mark.REFUSED_AS_FULL)).isZero();
        stage.finish();
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 400})
    void objectThatTheStoreHasLostIsUploadedAgainBeforeTheLocalCopiesGo(long slownessMs) {
        fillDisksOf(64);
        long lost = stage.leader().state().oldest()
                + 30L * stage.venue.plan.settings().segmentBytes();
        assertThat(stage.venue.bucket.objects().remove(Index.name(lost))).isNotNull();

        stage.faults.troubleStore(stage.venue.fabric.machines(), 0, slownessMs * MS, 600 * SECOND);

        stage.venue.await(
                "it has left the disk",
                (5 + slownessMs / 2) * SECOND,
                () -> stage.leader().state().oldest() > lost);

        assertThat(stage.venue.bucket.objects()).containsKey(Index.name(lost));
        stage.finish();
    }

    @Test
    void uploadsThatArriveDamagedAreNeverTheOnlyCopy() {
        stage = new Stage(Plan.cold(3, Plan.Retention.GO_COLD));
        stage.faults.troubleStore(stage.venue.fabric.machines(), 0.03, 0, 60 * SECOND);

        stage.venue.await("several were damaged", 60 * SECOND, () -> stage.world.count(Mark.UPLOAD_DAMAGED) >= 5);

        stage.finish();
    }

    @Test
    void readersThatWaitForAStuckStoreHoldUpNoReplayFromDiskAndNoCommit() {
        stage = new Stage(Plan.cold(3, Plan.Retention.GO_COLD));
        stage.awaitSegments(40);
        stage.gateway.finish();
        stage.world.runFor(500 * MS);
        Member leader = stage.leader();
        List<Entry> entries = stage.venue.chronicle.entries();
        stage.faults.troubleStore(stage.venue.fabric.machines(), 0, 3600 * SECOND, 3600 * SECOND);
        List<Reader> stuck = IntStream.range(0, 40)
                .mapToObj(i -> read(leader, From.number(1L + (long) i * entries.size() / 100)))
                .toList();
        stage.world.runFor(200 * MS);

        long onDisk = leader.state().oldest() + 3L * stage.venue.plan.settings().segmentBytes();
        Reader local = read(leader, From.position(onDisk));
        Gateway gateway = Gateway.start(stage.venue, stage.venue.anyHost(), Gateway.Load.steady(2), Via.UDP);

        stage.await("both get on", () -> local.isFinished() && gateway.acknowledged() > 20);
        assertThat(local.isAlive()).isTrue();
        assertThat(stuck).noneMatch(Reader::isFinished);
    }

    @Test
    void wipedNodeJoinsWithoutCopyingTheColdTierAndServesItAndSealsAlike() {
        stage = new Stage(Plan.cold(3, Plan.Retention.GO_COLD));
        stage.awaitSegments(40);
        Member wiped = stage.followers().getFirst();
        stage.damage.wipe(wiped, true);
        wiped.start();
        stage.await("it is back", wiped::hasStanding);

        assertThat(wiped.state().oldest()).isPositive();
        assertThat(stage.venue.count(Counter.COLD_READS)).isZero();
        Reader reader = read(wiped, From.START);
        stage.await("it has served the whole stream", reader::isFinished);
        assertThat(wiped.count(Counter.COLD_READS)).isPositive();
        stage.finish();
    }

    @Test
    void freshCopyStartsPastWhatTheLeaderIsAboutToRecycle() {
        stage = new Stage(Plan.cold(3, Plan.Retention.GO_COLD));
        stage.awaitSegments(40);
        Member wiped = stage.followers().getFirst();
        stage.damage.wipe(wiped, true);
        stage.venue.members.forEach(
                member -> stage.faults.block(stage.venue.cluster.feedAddress(member.id), 60 * SECOND));
        wiped.start();
        stage.await("it has chosen a start", () -> wiped.count(Counter.RESETS) > 0);

        stage.awaitSegments(4);
        assertThat(wiped.count(Counter.RESETS)).isOne();
        stage.finish();
    }

    @Test
    void copyThatRecyclingOvertakesStartsAfreshOnTheLeadersWordAlone() {
        stage = new Stage(Plan.cold(3, Plan.Retention.GO_COLD));
        stage.awaitSegments(40);
        Member behind = stage.followers().getFirst();
        behind.kill();
        stage.awaitSegments(6);
        stage.venue.members.forEach(
                member -> stage.faults.block(stage.venue.cluster.feedAddress(member.id), 60 * SECOND));
        behind.start();
        stage.await("it is catching up", () -> behind.count(Counter.CATCH_UPS) > 0);
        assertThat(behind.count(Counter.RESETS)).isZero();

        stage.await("it starts afresh", () -> behind.count(Counter.RESETS) > 0);
        stage.finish();
    }

    @Test
    void wipedNodeHasNoStandingUntilItHasTheChainOfSeals() {
        stage = new Stage(Plan.cold(3, Plan.Retention.GO_COLD));
        stage.awaitSegments(40);
        stage.gateway.finish();
        Member wiped = stage.followers().getFirst();
        stage.damage.wipe(wiped, true);
        stage.venue.members.forEach(
                member -> stage.faults.block(stage.venue.cluster.notaryAddress(member.id), 60 * SECOND));
        wiped.start();
        stage.world.runFor(SECOND);

        assertThat(wiped.state().durable()).isEqualTo(stage.leader().state().commit());
        assertThat(wiped.hasStanding()).isFalse();
        stage.finish();
    }

    @Test
    void nodeThatHasLostItsStartRecordDoesNotFetchWhatHasGoneCold() {
        stage = new Stage(Plan.cold(3, Plan.Retention.GO_COLD));
        stage.awaitSegments(60);
        Member member = stage.followers().getLast();
        long oldest = member.state().oldest();
        member.kill();
        member.drive.folder().lose("start");
        member.start();
        stage.await("it is back", member::hasStanding);
        stage.gateway.finish();

        stage.await(
                "it has given up what it had recycled before",
                () -> member.state().oldest() >= oldest);

        Geometry geometry = stage.venue.plan.settings().geometry();
        assertThat(member.count(Counter.DAMAGED_STRIDES)).isPositive();
        assertThat(member.count(Counter.REPAIRED_STRIDES) * geometry.strideBytes())
                .isLessThan(oldest / 10);
        stage.finish();
    }

    @Test
    void rotIsRepairedFromTheColdTierWhenNoPeerCanBeReached() {
        stage = new Stage(Plan.cold(3, Plan.Retention.GO_COLD));
        stage.awaitSegments(8);
        Member member = stage.followers().getFirst();
        stage.await("the first segment is in the store", () -> !names(".index").isEmpty());
        stage.faults.isolate(member, 60 * SECOND);

        stage.damage.flipBit(member, 5000);

        stage.await("it is repaired", () -> member.count(Counter.REPAIRED_STRIDES) > 0);
        assertThat(member.firstLacking(10_000)).isNegative();
        stage.finish();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void readerOfWhatExpiredBeforeItsUploadIsToldThoughAStrandedNodeHoldsUpDeletion(boolean clocksGoBack) {
        stage = new Stage(Plan.cold(3, Plan.Retention.EXPIRE_BY_AGE));
        stage.awaitSegments(30);
        Member leader = stage.leader();
        stage.faults.cut(List.of(leader.machine), List.of(stage.followers().getLast().machine), 60 * SECOND);
        stage.faults.troubleStore(stage.venue.fabric.machines(), 0, 3 * SECOND, 3 * SECOND);
        stage.awaitSegments(5);
        long neverUploaded = stage.venue.chronicle.entries().getLast().position();
        stage.awaitSegments(2);
        stage.venue.fabric.machines().forEach(machine -> machine.jumpWallClock(31 * DAY_NS));
        stage.awaitSegments(6);
        stage.gateway.finish();
        stage.await("it has left the disk", () -> leader.state().oldest() > neverUploaded);
        stage.world.runFor(6 * SECOND);
        if (clocksGoBack) {
            stage.venue.fabric.machines().forEach(machine -> machine.jumpWallClock(-31 * DAY_NS));
            leader.losePower();
            leader.start();
        }

        Reader reader = read(leader, From.position(neverUploaded));

        stage.await("it is told that this has expired", () -> !reader.isAlive());
        assertThat(firstInStore()).isLessThan(neverUploaded);
        stage.finish();
    }

    @Test
    void oneWrongClockExpiresNothingInTheStore() {
        stage = new Stage(Plan.cold(3, Plan.Retention.GO_COLD));
        stage.awaitSegments(30);

        stage.followers().getFirst().machine.jumpWallClock(365 * DAY_NS);
        stage.gateway.finish();
        stage.world.runFor(12 * SECOND);

        assertThat(firstInStore()).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void oneWrongRetentionExpiresNothing(int follower) {
        stage = new Stage(Plan.cold(3, Plan.Retention.GO_COLD));
        stage.awaitSegments(30);
        stage.gateway.finish();
        Member wrong = stage.followers().get(follower);
        Cluster right = stage.venue.cluster;
        wrong.ownCluster = new Cluster(
                right.id(),
                right.nodes(),
                right.relays(),
                Plan.cold(3, Plan.Retention.GO_COLD, MS, 16).settings());
        wrong.kill();
        wrong.start();

        stage.world.runFor(12 * SECOND);

        assertThat(firstInStore()).isZero();
        stage.finish();
    }

    @Test
    void nothingIsDeletedFromTheStoreOnceAllClocksAreRightAgain() {
        stage = new Stage(Plan.cold(3, Plan.Retention.EXPIRE_BY_AGE));
        stage.awaitSegments(30);
        stage.gateway.finish();
        stage.world.runFor(SECOND);
        stage.faults.troubleStore(stage.venue.fabric.machines(), 1, 0, SECOND);
        stage.venue.fabric.machines().forEach(machine -> machine.jumpWallClock(31 * DAY_NS));
        stage.world.runFor(500 * MS);
        stage.venue.fabric.machines().forEach(machine -> machine.jumpWallClock(-31 * DAY_NS));

        stage.world.runFor(25 * SECOND);

        assertThat(firstInStore()).isZero();
    }

    @Test
    void leaderWhoseClockIsBehindDoesNotMakeYoungMessagesLookOld() {
        stage = new Stage(Plan.cold(3, Plan.Retention.EXPIRE_BY_AGE));
        Member leader = stage.leader();
        stage.venue.fabric.machines().stream()
                .filter(machine -> machine != leader.machine)
                .forEach(machine -> machine.jumpWallClock(31 * DAY_NS));
        stage.world.runFor(500 * MS);
        long young = stage.venue.chronicle.end();
        stage.awaitSegments(30);
        stage.gateway.finish();

        stage.world.runFor(12 * SECOND);

        assertThat(firstInStore()).isLessThanOrEqualTo(young);
        stage.finish();
    }

    @Test
    void damagedObjectIsNotTakenForAGapAfterClocksWereBrieflyAhead() {
        stage = new Stage(Plan.cold(3, Plan.Retention.EXPIRE_BY_AGE));
        stage.awaitSegments(30);
        stage.faults.troubleStore(stage.venue.fabric.machines(), 1, 0, 2 * SECOND);
        stage.awaitSegments(7);
        stage.gateway.finish();
        stage.venue.fabric.machines().forEach(machine -> machine.jumpWallClock(31 * DAY_NS));
        stage.world.runFor(500 * MS);
        stage.venue.fabric.machines().forEach(machine -> machine.jumpWallClock(-31 * DAY_NS));
        stage.world.runFor(3 * SECOND);
        long damaged = 10L * stage.venue.plan.settings().segmentBytes();
        for (Member member : stage.venue.members) {
            stage.venue.bucket.objects().replace(Index.objectName(damaged, member.id), new byte[1]);
        }

        Reader reader = read(stage.leader(), From.position(damaged));
        stage.world.runFor(3 * SECOND);

        assertThat(stage.leader().count(Counter.COLD_READS)).isPositive();
        assertThat(stage.leader().count(Counter.COLD_START)).isZero();
        assertThat(reader.isAlive()).isTrue();
    }

    @Test
    void oneWrongClockExpiresNothingOnItsOwnDisk() {
        stage = new Stage(3);
        stage.awaitSegments(12);
        Member wrong = stage.followers().getFirst();

        wrong.machine.jumpWallClock(365 * DAY_NS);
        stage.awaitSegments(4);
        stage.world.runFor(SECOND);

        assertThat(wrong.state().oldest()).isZero();
    }

    /** Each day ends with a fail-over, a restart, a wiped disk or a black-out. */
    private void upset(int day) {
        Member follower = stage.followers().get(day % 2);
        switch (day % 5) {
            case 0, 2 -> stage.leader().kill();
            case 1 -> follower.losePower();
            case 3 -> stage.damage.wipe(follower, true);
            default -> stage.venue.members.forEach(Member::losePower);
        }
        stage.world.runFor(200 * MS);
        stage.venue.members.forEach(Member::start);
        stage.await("all are back", () -> stage.venue.members.stream().allMatch(Member::hasStanding));
        stage.awaitService();
    }

    private void fillDisksOf(int segments) {
        stage = new Stage(Plan.cold(3, Plan.Retention.GO_COLD, 30 * DAY_NS, segments));
        while (stage.leader().state().oldest() == 0) {
            stage.awaitSegments(10);
        }
    }

    private Reader read(Member member, From from) {
        Subscriber.Options only = new Subscriber.Options(Via.UDP, List.of(stage.venue.cluster.feedAddress(member.id)));
        return Reader.start(stage.venue, stage.venue.clientHosts.getFirst(), from, only);
    }

    private List<String> names(String suffix) {
        return stage.venue.bucket.objects().keySet().stream()
                .filter(name -> name.endsWith(suffix))
                .toList();
    }

    private long firstInStore() {
        return HexFormat.fromHexDigitsToLong(stage.venue.bucket.objects().firstKey(), 8, 24);
    }
}
