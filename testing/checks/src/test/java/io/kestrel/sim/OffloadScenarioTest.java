package io.kestrel.sim;

import static io.kestrel.sim.seeds.Seeds.progress;
import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.archive.SegmentDigest;
import io.kestrel.archive.cold.Index;
import io.kestrel.client.Via;
import io.kestrel.log.Counter;
import io.kestrel.log.From;
import io.kestrel.sim.check.Entry;
import io.kestrel.sim.seeds.OnManySeeds;
import io.kestrel.sim.world.Folder;
import io.kestrel.sim.world.Machine;
import io.kestrel.sim.world.Mark;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A small disk with a cold tier behind it, while the uploaders or the store are in trouble. */
@Order(0)
class OffloadScenarioTest {
    private static final long DAY_NS = TimeUnit.DAYS.toNanos(1);

    private Stage stage;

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
        assertThat(stage.namesInStore(".zst").size())
                .isBetween(
                        stage.namesInStore(".index").size(),
                        stage.namesInStore(".index").size() + 2);
        stage.finish();
    }

    /** Nodes that were wiped have no imprints from before their copies began, so none may be left to ask. */
    @Test
    void segmentsWhoseImprintsNoNodeHasAreStillCheckedAgainstTheStoreAndRecycled() {
        stage = new Stage(Plan.cold(3, Plan.Retention.GO_COLD));
        stage.await(
                "ten segments are stored", () -> stage.namesInStore(".index").size() >= 10);
        for (Member member : stage.venue.members) {
            member.drive.folder().overwrite("0000000000000000.imprints", 0, new byte[8 * SegmentDigest.BYTES]);
            member.kill();
            member.start();
        }

        stage.awaitSegments(30);
        stage.finish();
    }

    /** By that record, the segments that it has recycled since would still fill its budget. */
    @Test
    void nodeWithAnOlderRecordOfItsStartHasRoomToCatchUpAtOnce() {
        stage = new Stage(Plan.cold(3, Plan.Retention.GO_COLD));
        Member follower = stage.followers().getFirst();
        Folder backup = follower.drive.folder().copy();
        stage.awaitSegments(20);
        stage.damage.stop(follower, true, "gets an older record of its start");
        follower.drive.folder().restore("start", backup);

        follower.start();

        stage.venue.await("it is in good standing", SECOND, follower::hasStanding);
        stage.awaitSegments(20);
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

    /** As behind a firewall that lets in only the port at which it is asked for its account. */
    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void holderThatAnswersButHearsNobodyIsReplaced(int nodes) {
        stage = new Stage(Plan.cold(nodes, Plan.Retention.GO_COLD));
        stage.await("it uploads", () -> stage.followers().getFirst().count(Counter.UPLOAD_LEASE_HELD) > 0);
        Member deaf = stage.followers().getFirst();
        long open = stage.venue.cluster.notaryAddress(deaf.id);

        stage.venue.fabric.tap(datagram -> {
            if (datagram.to() != open && datagram.to() >>> 16 == open >>> 16) {
                stage.venue.members.forEach(
                        member -> stage.venue.fabric.setBlocked(member.machine, datagram.to(), true));
            }
        });

        stage.awaitSegments(20);
        stage.awaitSegments(20);
        assertThat(stage.venue.members)
                .anyMatch(member -> member != deaf && member.count(Counter.UPLOAD_LEASE_HELD) > 0);
        assertThat(stage.world.count(Mark.REFUSED_AS_FULL)).isZero();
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
    void whileUploadsAreFarApartTheStreamGoesOnAtTheirPace() {
        fillDisksOf(48);
        Member leader = stage.leader();
        stage.faults.troubleStore(List.of(stage.followers().getFirst().machine), 0, 8 * SECOND, 60 * SECOND);

        // The store takes about half a segment in a spell.
        for (int spell = 0; spell < 15; spell++) {
            assertThat(stage.committedDuring(2 * SECOND))
                    .isGreaterThan(stage.venue.plan.settings().segmentBytes() / 4);
        }

        assertThat(stage.leader()).isSameAs(leader);
        assertThat(stage.world.count(Mark.REFUSED_AS_FULL)).isZero();
        // A call may take 8 s, which is longer than recovery may once the faults have ended.
        stage.venue.bucket.answerSlowCalls();
        stage.finish();
    }

    @Test
    @OnManySeeds
    void majorityWithSlowPathsToTheStoreLeavesTheReadingToTheUploader() {
        fillDisksOf(64);
        long usualBytes = stage.committedDuring(5 * SECOND);
        List<Machine> slow = stage.venue.members.stream()
                .filter(member -> member.count(Counter.UPLOAD_LEASE_HELD) == 0)
                .map(member -> member.machine)
                .toList();

        stage.venue.bucket.slowDownloads(slow::contains, 10 * SECOND);
        stage.world.runFor(10 * SECOND);

        progress(stage.committedDuring(20 * SECOND), 3 * usualBytes);
        assertThat(stage.world.count(Mark.REFUSED_AS_FULL)).isZero();
    }

    @Test
    void commitsGoOnWhileSlowReadingsOccupyEveryStreamOfAMajority() {
        fillDisksOf(64);
        stage.world.runFor(5 * SECOND);
        Member uploader = stage.followers().getFirst();
        assertThat(uploader.count(Counter.UPLOAD_LEASE_HELD)).isPositive();

        stage.venue.bucket.slowDownloads(host -> host != uploader.machine, 20 * SECOND);

        for (int second = 0; second < 20; second++) {
            assertThat(stage.committedDuring(SECOND))
                    .isGreaterThan(stage.venue.plan.settings().segmentBytes());
        }
    }

    @Test
    void uploadsGoOnWhileManyObjectsWaitToBeRead() {
        fillDisksOf(64);
        stage.gateway.finish();
        stage.world.runFor(10 * SECOND);
        stage.venue.bucket.slowDownloads(_ -> true, SECOND);
        Gateway.start(stage.venue, stage.venue.anyHost(stage.world.random()), Gateway.Load.steady(2), Via.UDP);
        stage.world.runFor(3 * SECOND);
        long uploads = stage.venue.count(Counter.SEGMENTS_OFFLOADED);

        stage.world.runFor(5 * SECOND);

        assertThat(stage.venue.count(Counter.SEGMENTS_OFFLOADED)).isGreaterThan(uploads);
    }

    @Test
    void leaderThatAloneIsHeldToTheStoresPaceHandsOverToNodesWithRoom() {
        stage = new Stage(Plan.cold(3, Plan.Retention.GO_COLD, 30 * DAY_NS, 1000));
        stage.awaitSegments(20);
        stage.awaitSegments(20);
        Member full = stage.leader();
        stage.faults.fillDisk(full, 0, 60 * SECOND);
        stage.faults.troubleStore(stage.venue.fabric.machines(), 0, 300 * MS, 60 * SECOND);

        stage.venue.await("it has handed over", 20 * SECOND, () -> full.count(Counter.HANDOVERS) > 0);

        stage.faults.heal();
        stage.finish();
    }

    @Test
    void aThirdOfTheDiskIsRoomWhileTheStoreIsDownAndNothingIsRecycledUnseen() {
        fillDisksOf(64);
        stage.awaitSegments(10);
        long oldest = stage.leader().state().oldest();
        long lost = oldest + 2L * stage.venue.plan.settings().segmentBytes();
        stage.faults.troubleStore(stage.venue.fabric.machines(), 1, 0, 60 * SECOND);
        assertThat(stage.venue.bucket.objects().remove(Index.name(lost))).isNotNull();

        long end =
                stage.venue.chronicle.end() + 21L * stage.venue.plan.settings().segmentBytes();
        stage.world.runFor(50 * MS);
        List<Long> starts = starts();
        stage.await("21 more segments are full", () -> stage.venue.chronicle.end() >= end);
        assertThat(stage.world.count(Mark.REFUSED_AS_FULL)).isZero();
        stage.venue.await("a publish is refused", 10 * SECOND, () -> stage.world.count(Mark.REFUSED_AS_FULL) > 0);

        assertThat(stage.venue.members).allMatch(member -> member.state().oldest() <= lost);
        assertThat(starts()).isEqualTo(starts);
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
    void objectThatTheStoreLosesLongBeforeTheDisksFillIsUploadedAgainToo() {
        stage = new Stage(Plan.cold(3, Plan.Retention.GO_COLD, 30 * DAY_NS, 64));
        long lost = 5L * stage.venue.plan.settings().segmentBytes();
        stage.awaitSegments(25);
        assertThat(stage.venue.bucket.objects().remove(Index.name(lost))).isNotNull();

        while (stage.venue.members.stream().anyMatch(member -> member.state().oldest() <= lost)) {
            stage.awaitSegments(10);
        }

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
                .mapToObj(i -> stage.read(leader, From.number(1L + (long) i * entries.size() / 100)))
                .toList();
        stage.world.runFor(200 * MS);

        long onDisk = leader.state().oldest() + 3L * stage.venue.plan.settings().segmentBytes();
        Reader local = stage.read(leader, From.position(onDisk));
        Gateway gateway =
                Gateway.start(stage.venue, stage.venue.anyHost(stage.world.random()), Gateway.Load.steady(2), Via.UDP);

        stage.await("both get on", () -> local.isFinished() && gateway.acknowledged() > 20);
        assertThat(local.isAlive()).isTrue();
        assertThat(stuck).noneMatch(Reader::isFinished);
    }

    private List<Long> starts() {
        return stage.venue.members.stream()
                .map(member -> member.state().oldest())
                .toList();
    }

    private void fillDisksOf(int segments) {
        stage = new Stage(Plan.cold(3, Plan.Retention.GO_COLD, 30 * DAY_NS, segments));
        while (stage.leader().state().oldest() == 0) {
            stage.awaitSegments(10);
        }
    }
}
