package io.kestrel.sim;

import static io.kestrel.sim.seeds.Seeds.speed;
import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.checks.KnownIssue;
import io.kestrel.log.Counter;
import io.kestrel.log.From;
import io.kestrel.sim.seeds.OnManySeeds;
import io.kestrel.sim.world.Drive;
import io.kestrel.sim.world.RandomStream;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Three nodes whose disks have a bandwidth, under a steady stream. It is a model of the peak at a hundredth of the rate and
 * with slower syncs. All times are virtual.
 */
@OnManySeeds
@Order(0)
class BusyDiskScenarioTest {
    private static final long STREAM = 2_000_000;
    /** Room for the stream and for a copy at twice its rate, twice over. */
    private static final long AMPLE = 6 * STREAM;
    /** Room for the stream, but not for a copy that gains on it. */
    private static final long TIGHT = 9 * STREAM / 5;

    private Stage stage;
    private PacedPublisher publisher;
    private long usualP99Ns;

    @ParameterizedTest
    @CsvSource({"false,false", "false,true", "true,false", "true,true"})
    void returningNodeCopiesAtTwiceTheLiveRateAndPublishersHardlyNotice(boolean isWiped, boolean catchUpPriority) {
        start(AMPLE, catchUpPriority);
        Member behind = leaveBehind(isWiped);

        Copy copy = copy(behind, 20 * SECOND);

        assertThat(isLevel(behind)).isTrue();
        speed(() -> assertThat(copy.copiedBytes).isGreaterThanOrEqualTo(2 * copy.committedBytes));
        speed(() -> assertThat(copy.p99Ns).isLessThan(2 * usualP99Ns));
        finish();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void withPriorityACatchUpTakesADiskThatCannotCarryBothAndTheStreamGoesOn(boolean isWiped) {
        start(TIGHT, true);
        Member behind = leaveBehind(isWiped);

        Copy copy = copy(behind, 20 * SECOND);

        assertThat(isLevel(behind)).isTrue();
        speed(() -> assertThat(copy.copiedBytes).isGreaterThanOrEqualTo(2 * copy.committedBytes));
        speed(() -> assertThat(copy.perSecond(copy.committedBytes)).isGreaterThan(TIGHT / 5));
        speed(() -> assertThat(copy.perSecond(copy.committedBytes + copy.copiedBytes))
                .isGreaterThan(TIGHT * 8 / 10));
        speed(() -> assertThat(stage.venue.count(Counter.DISK_LIMITED_NS)).isGreaterThan(copy.durationNs / 2));
        finish();
    }

    @Test
    void withoutPriorityTheStreamKeepsItsRateAndTheCopyEndsWhenTheLoadEases() {
        start(TIGHT, false);
        Member behind = leaveBehind(false);

        Copy copy = copy(behind, 5 * SECOND);

        assertThat(isLevel(behind)).isFalse();
        speed(() -> assertThat(copy.p99Ns).isLessThan(3 * usualP99Ns));
        speed(() -> assertThat(copy.perSecond(copy.copiedBytes)).isGreaterThan((TIGHT - STREAM) / 4));
        publisher.stop();
        stage.await("it is level", () -> isLevel(behind));
        finish();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void catchUpThatAMajorityWaitsForGetsTheWholeDiskWhateverTheSetting(boolean catchUpPriority) {
        start(TIGHT, catchUpPriority);
        Member behind = leaveBehind(false);
        stage.followers().stream().filter(member -> member != behind).forEach(Member::kill);
        for (int i = 0; i < 4; i++) {
            stage.read(stage.leader(), From.START);
        }

        Copy copy = copy(behind, 20 * SECOND);

        speed(() -> assertThat(copy.perSecond(copy.copiedBytes)).isGreaterThan(TIGHT * 8 / 10));
        long end = stage.venue.chronicle.end();
        stage.await("the stream goes on", () -> stage.venue.chronicle.end() > end + STREAM);
        finish();
    }

    @Test
    void replaysShareWhatTheLogLeavesAndDoNotSlowThePublishers() {
        start(AMPLE / 2, true);
        stage.world.runFor(4 * SECOND);
        Member follower = stage.followers().getFirst();
        stage.followers().getLast().kill();
        stage.world.runFor(SECOND);
        publisher.takeP99Ns();
        stage.world.runFor(SECOND);
        usualP99Ns = publisher.takeP99Ns();
        // Readers at one position would share their reads.
        List<Reader> readers = Stream.generate(() -> {
                    stage.world.runFor(400 * MS);
                    return stage.read(follower, From.START);
                })
                .limit(4)
                .toList();
        stage.world.runFor(400 * MS);
        List<Long> starts = readers.stream().map(Reader::position).toList();
        publisher.takeP99Ns();

        stage.world.runFor(2 * SECOND);

        List<Long> gains = readers.stream()
                .map(reader -> reader.position() - starts.get(readers.indexOf(reader)))
                .sorted()
                .toList();
        speed(() -> assertThat(publisher.takeP99Ns()).isLessThan(2 * usualP99Ns));
        speed(() -> assertThat(gains.getFirst()).isGreaterThan(gains.getLast() * 3 / 4));
        speed(() -> assertThat(gains.stream().mapToLong(it -> it).sum() / 2).isGreaterThan((AMPLE / 2 - STREAM) / 4));
        finish();
    }

    @Test
    void replayOutrunsTheStreamOnAnAmpleDisk() {
        requireReplayToOutrunTheStream(0);
    }

    @Test
    @OnManySeeds(fastOn = 16)
    void replayOutrunsTheStreamThoughTheLogsWritesStallForAnotherCause() {
        requireReplayToOutrunTheStream(0.1);
    }

    /** The share is low because of the known issue slow-5, which shows here on a few seeds of 40. */
    @Test
    @OnManySeeds(fastOn = 8, excusesDefaultSeed = true)
    void diskThatIsOfferedTwiceWhatItCanWriteSpendsNineTenthsOnTheLogDespiteReplays() {
        requireNineTenthsDespiteReplays();
    }

    @Test
    @OnManySeeds(seeds = 40, fastOn = 40, expectsSlow = true)
    @KnownIssue("slow-5")
    void overloadedDiskSpendsNineTenthsOnTheLogFromTheFirstSecondOnEverySeed() {
        double firstSecondsShare = requireNineTenthsDespiteReplays();

        speed(() -> assertThat(firstSecondsShare).isGreaterThan(0.9));
    }

    @Test
    void wipedNodeSealsMostOfItsCopyWithoutReadingItBack() {
        start(AMPLE, true);
        Member wiped = leaveBehind(true);

        Copy copy = copy(wiped, 20 * SECOND);
        long end = wiped.state().durable();
        stage.await("it has sealed its copy", () -> wiped.state().counters().get(Counter.SEALED_END) >= end);

        speed(() -> assertThat(wiped.count(Counter.RECLAIM_BYTES_READ)).isLessThan(copy.copiedBytes / 2));
        finish();
    }

    /** The disk has room for three logs, but not for a copy that gains on them. */
    @ParameterizedTest
    @CsvSource({"false,false", "false,true", "true,false", "true,true"})
    void oneSaturatedDiskForAllSlowsTheStreamButNeverStallsIt(boolean isWiped, boolean catchUpPriority) {
        start(4 * STREAM, catchUpPriority);
        Drive shared = stage.leader().drive;
        stage.venue.members.forEach(member -> member.drive.shareDeviceOf(shared));
        Member behind = leaveBehind(isWiped);
        behind.start();

        for (int quarter = 0; quarter < 40; quarter++) {
            speed(() -> assertThat(4 * stage.committedDuring(SECOND / 4)).isGreaterThan(STREAM / 4));
        }
        finish();
    }

    /** Over three seconds of replays. Returns the share that the log kept in the first of them. */
    private double requireNineTenthsDespiteReplays() {
        start(AMPLE, true);
        long bandwidth = STREAM / 2;
        stage.venue.members.forEach(member -> member.drive.limitTo(bandwidth));
        stage.world.runFor(SECOND);
        long unreadBytes = stage.committedDuring(SECOND);
        List<Reader> readers = stage.venue.members.stream()
                .map(member -> stage.read(member, From.START))
                .toList();
        long limitedNs = stage.leader().count(Counter.DISK_LIMITED_NS);
        long start = stage.venue.chronicle.end();
        long[] firstSecondsBytes = {0};
        stage.world.after(SECOND, () -> firstSecondsBytes[0] = stage.venue.chronicle.end() - start);

        long bytes = stage.committedDuring(3 * SECOND) / 3;

        speed(() -> assertThat(bytes).isGreaterThan(unreadBytes * 9 / 10));
        speed(() -> assertThat(unreadBytes).isGreaterThan(bandwidth * 9 / 10));
        assertThat(readers).allMatch(reader -> reader.position() > 0);
        assertThat(stage.leader().count(Counter.DISK_LIMITED_NS) - limitedNs).isGreaterThan(2 * SECOND);
        finish();
        return (double) firstSecondsBytes[0] / unreadBytes;
    }

    /** That share of the writes stalls, as on a host that is short of cores, whether or not anything is read. */
    private void requireReplayToOutrunTheStream(double stalledShare) {
        start(AMPLE, true);
        stage.world.runFor(8 * SECOND);
        Member follower = stage.followers().getFirst();
        stallWrites(follower, stalledShare, SECOND);
        Reader reader = stage.read(follower, From.START);

        stallWrites(follower, stalledShare, 2 * SECOND);

        speed(() -> assertThat(reader.position() / 2).isGreaterThan(STREAM));
        finish();
    }

    private void stallWrites(Member member, double share, long durationNs) {
        RandomStream stalls = stage.world.stream("stalls");
        for (long ns = 0; ns < durationNs; ns += MS) {
            member.drive.delayWritesBy(stalls.chance(share) ? stalls.spread(4 * MS, 40 * MS) : 0);
            stage.world.runFor(MS);
        }
        member.drive.delayWritesBy(0);
    }

    private record Copy(long copiedBytes, long committedBytes, long durationNs, long p99Ns) {
        long perSecond(long bytes) {
            return bytes * SECOND / durationNs;
        }
    }

    private void start(long diskBytesPerSecond, boolean catchUpPriority) {
        Plan plain = Tools.withoutScrub(Plan.plain(3), catchUpPriority);
        stage = new Stage(new Plan(3, 0, plain.retention(), plain.settings(), plain.networkLatencyNs(), MS, 0));
        stage.gateway.finish();
        stage.venue.members.forEach(member -> member.drive.limitTo(diskBytesPerSecond));
        publisher = new PacedPublisher(stage.venue, 2, STREAM);
        stage.world.runFor(SECOND);
    }

    /** The usual latency is measured while the node is away, as commits then wait for the same two disks. */
    private Member leaveBehind(boolean isWiped) {
        Member behind = stage.followers().getFirst();
        behind.kill();
        if (isWiped) {
            stage.damage.wipe(behind, true);
        }
        publisher.takeP99Ns();
        stage.world.runFor(2 * SECOND);
        usualP99Ns = publisher.takeP99Ns();
        return behind;
    }

    private Copy copy(Member behind, long limitNs) {
        behind.start();
        stage.await(
                "it is catching up",
                () -> behind.state() != null && behind.state().behindBytes() > 0);
        long startNs = stage.world.nowNs();
        long durable = behind.state().durable();
        long commit = stage.venue.chronicle.end();
        stage.world.runUntil(() -> isLevel(behind), limitNs);
        return new Copy(
                behind.state().durable() - durable,
                stage.venue.chronicle.end() - commit,
                stage.world.nowNs() - startNs,
                publisher.takeP99Ns());
    }

    /** What it lacks is in its peers' memory. */
    private boolean isLevel(Member behind) {
        return stage.venue.chronicle.end() - behind.state().durable()
                < 2L * stage.venue.plan.settings().segmentBytes();
    }

    private void finish() {
        assertThat(publisher.failures).isZero();
        publisher.stop();
        stage.venue.members.forEach(member -> member.drive.limitTo(0));
        stage.finish();
    }
}
