package io.kestrel.sim;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Via;
import io.kestrel.log.Counter;
import io.kestrel.log.From;
import io.kestrel.log.Geometry;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A node makes up for what it lacks while the others recycle their disks to a cold tier. */
class RejoinScenarioTest {
    private Stage stage;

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
        Reader reader = stage.read(wiped, From.START);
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

    /**
     * The stream keeps its pace, so this copy would not end unless it were hurried. Only reads are slow: a source that
     * wrote as slowly would fall behind the stream for good, and no copy from it could be level.
     */
    @ParameterizedTest
    @MethodSource("delaysMs")
    void shortCopyThatASlowDiskKeepsFromGainingIsHurriedAndEndsWhileItIsStillSlow(int delayMs) {
        Member behind = leaveBehind(5, 16, delayMs);
        Member source = stage.followers().getLast();
        stage.faults.slowReads(source, 60 * MS, 1000 * SECOND);

        startAndAwaitHaste(behind, source);

        stage.await("it is level", () -> behind.state().durable() >= stage.venue.chronicle.end());
        stage.finish();
    }

    /** This source may fall behind the stream for good, so the copy can be level only once it may go elsewhere. */
    @ParameterizedTest
    @MethodSource("delaysMs")
    void shortCopyFromADiskThatWritesSlowlyTooGetsAllThatItHasAndTheRestElsewhere(int delayMs) {
        Member behind = leaveBehind(5, 8, delayMs);
        Member source = stage.followers().getLast();
        stage.faults.slowDisk(source, 60 * MS, 1000 * SECOND);

        startAndAwaitHaste(behind, source);

        // The source's commit keeps moving, so the copy is held to where that was one trip and one sync ago.
        NavigableMap<Long, Long> commitsByTime = new TreeMap<>(Map.of(Long.MIN_VALUE, Long.MAX_VALUE));
        stage.await("it has all that its source had a moment ago", () -> {
            commitsByTime.put(stage.world.nowNs(), source.state().commit());
            return behind.state().durable()
                    >= commitsByTime.floorEntry(stage.world.nowNs() - 10 * MS).getValue();
        });
        otherFeeds(behind, source).forEach(feed -> stage.venue.fabric.setBlocked(behind.machine, feed, false));
        stage.await("it is level", () -> behind.state().durable() >= stage.venue.chronicle.end());
        stage.finish();
    }

    /** It can reach no feed but the source's. */
    private void startAndAwaitHaste(Member behind, Member source) {
        otherFeeds(behind, source).forEach(feed -> stage.faults.block(List.of(behind.machine), feed, 1000 * SECOND));
        behind.start();
        stage.await("it is catching up", () -> behind.count(Counter.CATCH_UPS) > 0 && behind.state() != null);
        long start = behind.state().durable();

        stage.await("it is hurried", () -> source.count(Counter.CATCH_UPS_HURRIED) > 0);

        assertThat(behind.state().durable() - start)
                .as("what it copied before it was hurried")
                .isLessThan(5L * stage.venue.plan.settings().segmentBytes());
    }

    private List<Long> otherFeeds(Member behind, Member source) {
        return stage.venue.members.stream()
                .filter(member -> member != source && member != behind)
                .map(member -> stage.venue.cluster.feedAddress(member.id))
                .toList();
    }

    /** These disks slow the stream too, so about one copy in four gains enough unaided. */
    @Test
    void shortCopyFromSlowDisksIsHurriedUnlessItGainsAndEndsWhileTheyAreStillSlow() {
        long hurried = IntStream.range(0, 30).filter(this::copyFromSlowDisks).count();

        assertThat(hurried).as("hurried copies, of 30").isGreaterThanOrEqualTo(15);
    }

    /** Returns whether it was hurried. */
    private boolean copyFromSlowDisks(int delayMs) {
        Member behind = leaveBehind(3, 16, delayMs);
        List<Member> others =
                stage.venue.members.stream().filter(member -> member != behind).toList();
        others.forEach(member -> stage.faults.slowDisk(member, 60 * MS, 1000 * SECOND));
        long startEnd = stage.venue.chronicle.end();

        behind.start();

        stage.await(
                "it is level", () -> behind.state() != null && behind.state().durable() >= stage.venue.chronicle.end());
        boolean hurried = others.stream().anyMatch(member -> member.count(Counter.CATCH_UPS_HURRIED) > 0);
        if (!hurried) {
            assertThat(stage.venue.chronicle.end() - startEnd)
                    .as("the stream's growth during a copy that was not hurried, at twice its rate or more")
                    .isLessThan(startEnd);
        }
        stage.finish();
        return hurried;
    }

    @Test
    void copyThatRecyclingOvertakesOnEveryPeerStartsAfreshThoughNoFeedAnswers() {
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
        stage.await(
                "the first segment is in the store",
                () -> !stage.namesInStore(".index").isEmpty());
        stage.faults.isolate(member, 60 * SECOND);

        stage.damage.flipBit(member, 5000);

        stage.await("it is repaired", () -> member.count(Counter.REPAIRED_STRIDES) > 0);
        assertThat(member.firstLacking(10_000)).isNegative();
        stage.finish();
    }

    private static IntStream delaysMs() {
        return IntStream.range(0, 15);
    }

    /** Under load, a follower is killed and stays down for that many segments. The delay only varies what follows. */
    private Member leaveBehind(int nodes, int segments, int delayMs) {
        stage = new Stage(nodes);
        if (delayMs > 0) {
            stage.world.runFor(delayMs * MS);
        }
        Gateway.start(
                stage.venue,
                stage.venue.clientHosts.getFirst(),
                new Gateway.Load(2, 4, false, MS, 8, 0, 5 * SECOND),
                Via.UDP);
        Member behind = stage.followers().getFirst();
        behind.kill();
        stage.awaitSegments(segments);
        return behind;
    }
}
