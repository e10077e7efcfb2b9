package io.kestrel.sim;

import static io.kestrel.sim.seeds.Seeds.progress;
import static io.kestrel.sim.seeds.Seeds.speed;
import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.log.Counter;
import io.kestrel.server.tiering.UploadSpeedProbe;
import io.kestrel.sim.seeds.OnManySeeds;
import io.kestrel.sim.world.Bucket.Sharing;
import io.kestrel.sim.world.Mark;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The disks are full, and the gateway offers several times what the cold store can take. All times are virtual. */
@Order(0)
class SlowStoreScenarioTest {
    private static final int SEGMENT = 64 << 10;
    private static final int DISK_SEGMENTS = 48;
    private static final int STREAMS = 4;
    private static final long STEP_NS = 10 * MS;

    private enum Change {
        KILL_UPLOADER,
        PAUSE_UPLOADER,
        RESTART_UPLOADER,
        KILL_LEADING_UPLOADER,
        KILL_LEADER,
        PAUSE_LEADER,
        MAKE_UPLOADER_LEAD,
        MAKE_OTHER_FOLLOWER_LEAD,
        MAKE_RESTARTED_FOLLOWER_LEAD
    }

    /** @param slowestSecondBytes the least that was committed in any whole second */
    private record Watched(long committedBytes, long slowestSecondBytes, long longestSilenceNs, long uploads) {}

    private Stage stage;

    /** Each segment is written and then read back, so one that takes a second each way needs two of a shared bandwidth. */
    @ParameterizedTest
    @CsvSource({
        "ALL_CALLS, 4, 2",
        "EACH_DIRECTION, 0.5, 0.5",
        "EACH_DIRECTION, 2, 2",
        "EACH_CALL, 0.25, 0.5",
        "EACH_CALL, 1, 2"
    })
    @OnManySeeds(seeds = 8, fastOn = 7)
    void streamGoesOnSmoothlyAtNineTenthsOfTheStoresSpeed(
            Sharing sharing, double bandwidthSegments, double segmentsPerSecond) {
        fillDisks(sharing, bandwidthSegments);
        long storeBytes = (long) (segmentsPerSecond * compressionRatio() * SEGMENT);
        long limitedNs = stage.venue.count(Counter.ROOM_LIMITED_NS);

        Watched watched = watch(80);

        assertThat(watched.committedBytes).isGreaterThan(80 * storeBytes * 9 / 10);
        // A large message is committed whole, with nearly as much padding, and the next second pays for both.
        // Only on the slowest store is that more than a third of a second's bytes.
        int debtBytes = 2 * stage.venue.plan.settings().geometry().maxPayloadBytes();
        speed(() -> assertThat(watched.slowestSecondBytes)
                .isGreaterThan(Math.min(storeBytes * 2 / 3, storeBytes - debtBytes)));
        assertThat(watched.longestSilenceNs).isLessThan(SECOND);
        assertThat(stage.venue.count(Counter.ROOM_LIMITED_NS) - limitedNs).isBetween(72 * SECOND, 81 * SECOND);
        finish();
    }

    @Test
    @OnManySeeds
    void streamGoesOnSmoothlyOnAStoreThatTakesFourSecondsForASegment() {
        streamGoesOnSmoothlyAtNineTenthsOfTheStoresSpeed(Sharing.ALL_CALLS, 0.5, 0.25);
    }

    /** Uploads that began together would all write, and then all read back, and each direction would be idle for half the time. */
    @Test
    @OnManySeeds(seeds = 8, fastOn = 7)
    void uploaderThatBeginsWithABacklogKeepsBothDirectionsBusy() {
        fillDisks(Sharing.EACH_DIRECTION, 1);
        leaseHolder().kill();
        stage.world.runFor(20 * SECOND);

        Watched watched = watch(60);

        progress(watched.committedBytes, (long) (0.9 * 60 * compressionRatio() * SEGMENT));
        finish();
    }

    @ParameterizedTest
    @EnumSource
    void changeOfLeaderOrUploaderCausesNoSilenceOfASecond(Change change) {
        fillDisks(Sharing.ALL_CALLS, 0.5);
        Member uploader = leaseHolder();
        Member leader = stage.leader();
        Member other = stage.followers().stream()
                .filter(member -> member != uploader)
                .findFirst()
                .orElseThrow();
        long uploadedByOthers = stage.venue.count(Counter.SEGMENTS_OFFLOADED) - uploads(uploader);

        switch (change) {
            case KILL_UPLOADER -> uploader.kill();
            case PAUSE_UPLOADER -> pause(uploader);
            case RESTART_UPLOADER -> {
                uploader.kill();
                stage.world.after(2 * SECOND, uploader::start);
            }
            case KILL_LEADING_UPLOADER -> {
                handOverTo(uploader);
                stage.world.after(SECOND, uploader::kill);
            }
            case MAKE_RESTARTED_FOLLOWER_LEAD -> {
                other.kill();
                other.start();
                stage.world.after(SECOND / 2, () -> handOverTo(other));
            }
            case KILL_LEADER -> leader.kill();
            case PAUSE_LEADER -> pause(leader);
            case MAKE_UPLOADER_LEAD -> handOverTo(uploader);
            case MAKE_OTHER_FOLLOWER_LEAD -> handOverTo(other);
        }
        Watched watched = watch(60);

        assertThat(watched.longestSilenceNs).isLessThan(SECOND);
        assertThat(watched.uploads).isGreaterThan(10);
        if (!change.name().endsWith("_UPLOADER")) {
            assertThat(stage.leader()).isNotSameAs(leader);
            assertThat(stage.venue.count(Counter.SEGMENTS_OFFLOADED) - uploads(uploader))
                    .isEqualTo(uploadedByOthers);
        }
        finish();
    }

    @Test
    void leaderGivesTheUploadsToAFollowerOnceTheStoreKeepsUp() {
        fillDisks(Sharing.ALL_CALLS, 2);
        Member leader = leaseHolder();
        handOverTo(leader);
        stage.await("the uploader leads", leader::leads);

        stage.venue.bucket.limitBandwidth(1 << 30, Sharing.ALL_CALLS);
        stage.world.runFor(3 * SECOND);
        long uploaded = uploads(leader);
        stage.awaitSegments(10);

        assertThat(uploads(leader)).isEqualTo(uploaded);
        finish();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void leaseEndsUpWithANodeWhosePathIsSound(int slowFollowers) {
        start();
        stage.awaitSegments(4);
        Member uploader = leaseHolder();
        List<Member> slow = slowFollowers == 1 ? List.of(uploader) : stage.followers();
        stage.venue.bucket.slowUploads(
                slow.stream().map(member -> member.machine).toList()::contains, 8 * SECOND);
        stage.world.runFor(40 * SECOND);

        assertThat(leaseHolder()).isNotIn(slow);
        assertThat(stage.venue.bucket.objects().keySet()).noneMatch(name -> name.startsWith(UploadSpeedProbe.PREFIX));
        finish();
    }

    @Test
    void leaseLeavesASlowHolderThoughEveryUploadHasALatency() {
        start();
        stage.awaitSegments(4);
        Member uploader = leaseHolder();
        stage.venue.bucket.slowUploads(host -> host == uploader.machine ? 7 * SECOND : 800 * MS);
        stage.world.runFor(40 * SECOND);

        assertThat(leaseHolder()).isNotSameAs(uploader);
        finish();
    }

    /** The followers find the room first, as the leader's calls are answered last. */
    @Test
    void storeThatHangsBringsRefusalsAndItsReturnNoChangeOfLeader() {
        start();
        stage.faults.troubleStore(stage.venue.fabric.machines(), 0, 3600 * SECOND, 3600 * SECOND);
        stage.venue.await("a publish is refused", 65 * SECOND, () -> stage.world.count(Mark.REFUSED_AS_FULL) > 0);
        assertThat(stage.venue.chronicle.end()).isGreaterThan((DISK_SEGMENTS - 1L) * SEGMENT);

        stage.venue.bucket.heal();
        stage.leader().program().tasks().stream()
                .filter(task -> task.name().matches("disk-(uploader-.*|janitor)"))
                .forEach(task -> task.hold(300 * MS));
        stage.venue.bucket.answerSlowCalls();
        stage.awaitSegments(10);

        assertThat(stage.venue.count(Counter.HANDOVERS)).isZero();
        stage.finish();
    }

    /**
     * The peer's uploads show that the store is up. One follower is dead, so that the leader cannot hand over. Each case
     * lasts longer than that trouble takes to count as an outage, and less long than the peer has segments to upload.
     */
    @ParameterizedTest
    @CsvSource({"2, 1, 0, 20", "1, 0, 3600, 50"})
    void publishersWaitWhenOnlyTheLeaderHasTroubleWithTheStore(
            double bandwidthSegments, double failures, long slownessSeconds, int seconds) {
        fillDisks(Sharing.ALL_CALLS, bandwidthSegments);
        Member leader = stage.leader();
        Member uploader = leaseHolder();
        stage.followers().stream().filter(member -> member != uploader).forEach(Member::kill);
        stage.faults.troubleStore(List.of(leader.machine), failures, slownessSeconds * SECOND, 3600 * SECOND);

        stage.world.runFor((seconds - 5) * SECOND);
        Watched last = watch(5);

        assertThat(stage.world.count(Mark.REFUSED_AS_FULL)).isZero();
        assertThat(stage.leader()).isSameAs(leader);
        assertThat(last.committedBytes).as("the leader's disk is full").isZero();
        assertThat(last.uploads).isPositive();
        stage.venue.bucket.heal();
        stage.venue.bucket.answerSlowCalls();
        stage.awaitSegments(1);
        finish();
    }

    /** The peer's uploads are further apart than it takes failing calls to count as an outage. */
    @Test
    void leaderWhoseCallsAloneFailRefusesNothingBetweenSlowUploads() {
        fillDisks(Sharing.ALL_CALLS, 0.5);
        stage.faults.troubleStore(List.of(stage.leader().machine), 1, 0, 3600 * SECOND);

        Watched watched = watch(60);

        assertThat(watched.uploads).isGreaterThan(10);
        finish();
    }

    /** Its first calls to the store are slow, and it may recycle nothing until they have been answered. */
    @Test
    void restartedFollowerStaysWithinItsBudget() {
        start();
        while (stage.leader().state().oldest() == 0) {
            stage.awaitSegments(10);
        }
        Member follower = stage.followers().getLast();
        follower.kill();
        stage.awaitSegments(4);
        stage.faults.troubleStore(List.of(follower.machine), 0, SECOND, 2 * SECOND);
        follower.start();

        for (int step = 0; step < 500; step++) {
            stage.world.runFor(STEP_NS);
            if (follower.state() != null) {
                assertThat(follower.state().durable() - follower.state().oldest())
                        .isLessThanOrEqualTo((long) DISK_SEGMENTS * SEGMENT);
            }
        }
        stage.finish();
    }

    private void start() {
        stage = new Stage(
                Plan.cold(3, Plan.Retention.GO_COLD, TimeUnit.DAYS.toNanos(30), DISK_SEGMENTS, SEGMENT, STREAMS));
    }

    private void fillDisks(Sharing sharing, double segmentsPerSecond) {
        start();
        stage.venue.bucket.limitBandwidth((long) (segmentsPerSecond * SEGMENT), sharing);
        stage.world.runFor(60 * SECOND);
    }

    private void finish() {
        assertThat(stage.world.count(Mark.REFUSED_AS_FULL)).isZero();
        stage.venue.bucket.limitBandwidth(1 << 30, Sharing.ALL_CALLS);
        stage.finish();
    }

    private void pause(Member member) {
        member.program().pause();
        stage.world.after(5 * SECOND, member.program()::resume);
    }

    private void handOverTo(Member successor) {
        Operator.start(stage.venue, stage.venue.clientHosts.getFirst(), OptionalInt.of(successor.id));
    }

    private Member leaseHolder() {
        List<Member> holders = stage.venue.members.stream()
                .filter(member -> member.count(Counter.UPLOAD_LEASE_HELD) > 0)
                .toList();
        assertThat(holders).hasSize(1);
        return holders.getFirst();
    }

    private static long uploads(Member member) {
        return member.count(Counter.SEGMENTS_OFFLOADED);
    }

    private double compressionRatio() {
        return (double) stage.venue.count(Counter.SEGMENTS_OFFLOADED)
                * SEGMENT
                / stage.venue.count(Counter.COLD_BYTES_WRITTEN);
    }

    /** A silence is a time in which no new message is committed. */
    private Watched watch(int seconds) {
        long start = stage.venue.chronicle.end();
        long uploads = stage.venue.count(Counter.SEGMENTS_OFFLOADED);
        long slowestSecondBytes = Long.MAX_VALUE;
        long longestSilenceNs = 0;
        long heardNs = stage.world.nowNs();
        for (int second = 0; second < seconds; second++) {
            long before = stage.venue.chronicle.end();
            for (long ns = 0; ns < SECOND; ns += STEP_NS) {
                int messages = stage.venue.chronicle.entries().size();
                stage.world.runFor(STEP_NS);
                longestSilenceNs = Math.max(longestSilenceNs, stage.world.nowNs() - heardNs);
                heardNs = stage.venue.chronicle.entries().size() > messages ? stage.world.nowNs() : heardNs;
            }
            slowestSecondBytes = Math.min(slowestSecondBytes, stage.venue.chronicle.end() - before);
        }
        return new Watched(
                stage.venue.chronicle.end() - start,
                slowestSecondBytes,
                longestSilenceNs,
                stage.venue.count(Counter.SEGMENTS_OFFLOADED) - uploads);
    }
}
