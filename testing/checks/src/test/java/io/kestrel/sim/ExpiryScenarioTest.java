package io.kestrel.sim;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.archive.cold.Index;
import io.kestrel.client.Cluster;
import io.kestrel.client.Via;
import io.kestrel.log.Counter;
import io.kestrel.log.From;
import io.kestrel.sim.check.Entry;
import io.kestrel.sim.world.Mark;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What 30 days of retention drop and keep, also when clocks or settings are wrong. All times are virtual. */
class ExpiryScenarioTest {
    private static final long DAY_NS = TimeUnit.DAYS.toNanos(1);
    private static final int SEGMENTS_A_DAY = 3;

    private Stage stage;

    @Test
    void afterThirtyFiveDaysOfRestartsAndFailOversTheLastThirtyReplayAndOlderOnesAreGone() {
        stage = new Stage(Plan.cold(3, Plan.Retention.EXPIRE_BY_AGE));
        for (int day = 1; day <= 35; day++) {
            stage.awaitSegments(SEGMENTS_A_DAY);
            stage.passTime(DAY_NS);
            // A day that no node has woken from before a black-out would not count.
            stage.world.runFor(150 * MS);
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
            Reader reader = stage.read(member, From.position(firstKept.position()));
            Reader byTime = stage.read(member, From.time(Instant.EPOCH.plusNanos(firstKept.timeNs())));
            stage.await("both replays are at the end", () -> reader.isFinished() && byTime.isFinished());
            assertThat(reader.isAlive() && byTime.isAlive()).isTrue();

            Reader tooLate = stage.read(member, From.position(lastGone.position()));
            stage.await("it is told that this has expired", () -> !tooLate.isAlive());
        }
        assertThat(stage.venue.count(Counter.ELECTIONS_WON)).isGreaterThan(10);
        stage.finish();
    }

    @Test
    void objectWhoseUploadWasCutShortIsNotWhereTheColdTierStarts() {
        stage = new Stage(Plan.cold(3, Plan.Retention.EXPIRE_BY_AGE));
        stage.faults.troubleStore(stage.venue.fabric.machines(), 1, 0, 60 * SECOND);
        stage.awaitSegments(10);
        stage.gateway.finish();
        stage.venue.bucket.objects().put(Index.objectName(0, 0), new byte[1]);
        stage.passTime(35 * DAY_NS);
        stage.await(
                "every disk has dropped what was never uploaded",
                () -> stage.venue.members.stream()
                        .allMatch(member -> member.state().oldest() > 0));
        stage.faults.heal();

        Reader tooLate = stage.read(stage.leader(), From.number(1));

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

        stage.passTime(31 * DAY_NS);

        stage.venue.await("the store has expired them", 30 * SECOND, () -> firstInStore() > 50L * segmentBytes);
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
        stage.passTime(31 * DAY_NS);
        stage.awaitSegments(6);
        stage.gateway.finish();
        stage.await("it has left the disk", () -> leader.state().oldest() > neverUploaded);
        stage.world.runFor(6 * SECOND);
        if (clocksGoBack) {
            stage.jumpAllClocks(-31 * DAY_NS);
            leader.losePower();
            leader.start();
        }

        Reader reader = stage.read(leader, From.position(neverUploaded));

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
    void retentionThatIsShortenedOnAMajorityLeavesTimeToUndoIt() {
        stage = new Stage(Plan.cold(3, Plan.Retention.GO_COLD));
        stage.awaitSegments(30);
        stage.gateway.finish();
        stage.followers().forEach(member -> restartWithRetention(member, MS));

        stage.world.runFor(12 * SECOND);

        assertThat(firstInStore()).isZero();
        stage.finish();
    }

    @Test
    void shorterRetentionTakesEffectAfterItsGrace() {
        stage = new Stage(Plan.cold(3, Plan.Retention.EXPIRE_BY_AGE, 6 * SECOND, 16));
        stage.awaitSegments(30);
        stage.gateway.finish();
        stage.followers().forEach(member -> restartWithRetention(member, 5 * SECOND));

        stage.await("something has expired", () -> stage.world.count(Mark.EXPIRED_IN_STORE) > 0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void messagesThatWereStampedWhileOneSlowClockHeldTimeBackAreKeptForTheWholeRetention(boolean isSetRight) {
        long retentionNs = 6 * SECOND;
        stage = new Stage(Plan.cold(3, Plan.Retention.EXPIRE_BY_AGE, retentionNs, 1000));
        Member down = stage.leader();
        Member slow = stage.followers().getFirst();
        slow.machine.jumpWallClock(-3600 * SECOND);
        stage.world.runFor(500 * MS);
        down.kill();
        stage.world.runFor(retentionNs);
        long young = stage.venue.chronicle.end();
        stage.awaitSegments(10);

        slow.machine.jumpWallClock(isSetRight ? 3600 * SECOND : 0);
        down.start();
        stage.world.runFor(4 * SECOND);

        assertThat(stage.venue.members).allMatch(member -> member.state().oldest() <= young);
        stage.venue.await(
                "they go in the end", 3 * retentionNs, () -> down.state().oldest() > young);
    }

    @ParameterizedTest
    @ValueSource(longs = {16, 1000})
    void messagesThatOneSlowClockStampedAfterAQuietSpellAreKeptThoughEveryDiskIsReplaced(long diskSegments) {
        long retentionNs = 12 * SECOND;
        stage = new Stage(Plan.cold(3, Plan.Retention.EXPIRE_BY_AGE, retentionNs, diskSegments));
        Member down = stage.leader();
        Member slow = stage.followers().getFirst();
        slow.machine.jumpWallClock(-retentionNs);
        stage.gateway.finish();
        stage.world.runFor(retentionNs + SECOND);
        down.kill();
        long young = stage.venue.chronicle.end();
        long sentNs = stage.world.nowNs();
        Gateway second =
                Gateway.start(stage.venue, stage.venue.clientHosts.getFirst(), Gateway.Load.steady(2), Via.UDP);
        stage.awaitSegments(30);
        second.finish();

        slow.machine.jumpWallClock(retentionNs);
        for (Member member : List.of(down, slow)) {
            stage.damage.wipe(member, true);
            member.start();
            stage.await("it is back", member::hasStanding);
        }
        stage.world.runFor(sentNs + retentionNs - SECOND - stage.world.nowNs());

        assertThat(firstInStore()).isLessThanOrEqualTo(young);
        assertThat(stage.world.count(Mark.EXPIRED_IN_STORE)).isZero();
    }

    @Test
    void clockThatWasAheadWhileANodeWasDownDoesNotStopExpiry() {
        long retentionNs = 3 * SECOND;
        stage = new Stage(Plan.cold(3, Plan.Retention.EXPIRE_BY_AGE, retentionNs, 1000));
        Member down = stage.leader();
        stage.followers().getFirst().machine.jumpWallClock(365 * DAY_NS);
        down.kill();
        stage.awaitSegments(10);
        down.start();
        stage.await("it is back", down::hasStanding);
        long end = stage.venue.chronicle.end();
        stage.awaitSegments(30);
        stage.gateway.finish();

        stage.await("they have expired", () -> down.state().oldest() > end);
    }

    @ParameterizedTest
    @ValueSource(longs = {16, 1000})
    void segmentsThatAClockDatedFarAheadExpireThoughNoLaterOneIsWritten(long diskSegments) {
        stage = new Stage(Plan.cold(3, Plan.Retention.EXPIRE_BY_AGE, 3 * SECOND, diskSegments));
        Member down = stage.leader();
        stage.followers().getFirst().machine.jumpWallClock(365 * DAY_NS);
        down.kill();
        stage.awaitSegments(30);
        stage.gateway.finish();

        stage.world.runFor(6 * SECOND);

        assertThat(firstInStore())
                .isGreaterThan(20L * stage.venue.plan.settings().segmentBytes());
    }

    @Test
    void messagesThatASlowLeaderStampedWhileItMissedOnePeerAreKeptForTheWholeRetention() {
        long retentionNs = 6 * SECOND;
        stage = new Stage(Plan.cold(3, Plan.Retention.EXPIRE_BY_AGE, retentionNs, 1000));
        Member slow = stage.followers().getFirst();
        Member missed = stage.followers().getLast();
        slow.machine.jumpWallClock(-3600 * SECOND);
        stage.faults.partition(List.of(slow.machine), List.of(missed.machine), 60 * SECOND);
        Operator.start(stage.venue, stage.venue.clientHosts.getFirst(), OptionalInt.of(slow.id));
        stage.await("it leads", slow::leads);
        stage.world.runFor(retentionNs);
        long young = stage.venue.chronicle.end();
        stage.awaitSegments(10);

        stage.faults.heal();
        stage.world.runFor(4 * SECOND);

        assertThat(stage.venue.members).allMatch(member -> member.state().oldest() <= young);
    }

    @Test
    void nothingIsDeletedFromTheStoreOnceAllClocksAreRightAgain() {
        stage = new Stage(Plan.cold(3, Plan.Retention.EXPIRE_BY_AGE));
        stage.awaitSegments(30);
        stage.gateway.finish();
        stage.world.runFor(SECOND);
        stage.faults.troubleStore(stage.venue.fabric.machines(), 1, 0, SECOND);
        stage.jumpAllClocks(31 * DAY_NS);
        stage.world.runFor(500 * MS);
        stage.jumpAllClocks(-31 * DAY_NS);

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
        // A third of this disk is free, which lasts through the outage.
        stage = new Stage(Plan.cold(3, Plan.Retention.EXPIRE_BY_AGE, 30 * DAY_NS, 24));
        stage.awaitSegments(30);
        stage.faults.troubleStore(stage.venue.fabric.machines(), 1, 0, 2 * SECOND);
        stage.awaitSegments(7);
        stage.gateway.finish();
        stage.jumpAllClocks(31 * DAY_NS);
        stage.world.runFor(500 * MS);
        stage.jumpAllClocks(-31 * DAY_NS);
        stage.world.runFor(3 * SECOND);
        long damaged = 10L * stage.venue.plan.settings().segmentBytes();
        stage.venue
                .bucket
                .objects()
                .subMap(Index.stem(damaged), Index.name(damaged))
                .replaceAll((_, _) -> new byte[1]);

        Reader reader = stage.read(stage.leader(), From.position(damaged));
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

    private void restartWithRetention(Member member, long retentionNs) {
        Cluster right = stage.venue.cluster;
        member.ownCluster = new Cluster(
                right.id(),
                right.nodes(),
                right.relays(),
                Plan.cold(3, Plan.Retention.GO_COLD, retentionNs, 16).settings());
        member.kill();
        member.start();
    }

    private long firstInStore() {
        return HexFormat.fromHexDigitsToLong(stage.venue.bucket.objects().firstKey(), 8, 24);
    }
}
