package io.kestrel.checks;

import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.archive.cold.Index;
import io.kestrel.checks.Disaster.Site;
import io.kestrel.client.Cluster;
import io.kestrel.server.StartMode;
import io.kestrel.server.tiering.ClockGrace;
import io.kestrel.server.tiering.RetentionGrace;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One time server moves every node's clock. All times are virtual. */
class ClockGraceTest {
    private static final long YEAR_NS = 365 * 24 * 3600 * SECOND;

    private final Disaster cluster = new Disaster(1, 3, true, 60 * SECOND);

    @BeforeEach
    void fillTheStore() {
        cluster.writer(1).publish(3000);
        cluster.world.runFor(SECOND);
    }

    @Test
    void stepAheadExpiresNothingThoughTheNodesAreRestarted() {
        stepAllClocks(YEAR_NS);
        assertThat(keepsTheFirstSegmentFor(15)).isTrue();
        assertThat(cluster.trace).anyMatch(line -> line.contains("The wall clock has stepped"));

        cluster.sites.forEach(Site::kill);
        cluster.sites.forEach(Site::start);
        assertThat(keepsTheFirstSegmentFor(15)).isTrue();

        stepAllClocks(-YEAR_NS);
        assertThat(keepsTheFirstSegmentFor(15)).isTrue();
        assertThat(cluster.trace).anyMatch(line -> line.contains("Expiry goes by the wall clock again"));
    }

    @Test
    void stepThatTheOperatorConfirmsIsFollowed() {
        stepAllClocks(YEAR_NS);
        cluster.world.runFor(2 * SECOND);

        touch(ClockGrace.CONFIRMATION);

        assertThat(keepsTheFirstSegmentFor(15)).isFalse();
        cluster.sites.forEach(site -> assertThat(site.drive.folder().names()).doesNotContain(ClockGrace.CONFIRMATION));
    }

    @Test
    void messagesExpireOnTimeAfterAStepAndSoDoThoseThatItDated() {
        stepAllClocks(YEAR_NS);
        String later = publishAndNameASegment();

        assertThat(keepsTheFirstSegmentFor(15)).isTrue();
        assertThat(cluster.bucket.objects()).containsKey(later);
        assertThat(keepsTheFirstSegmentFor(65)).isFalse();
        assertThat(cluster.bucket.objects()).doesNotContainKey(later);
    }

    @Test
    void confirmationThatNobodyNeededConfirmsNoLaterStep() {
        touch(ClockGrace.CONFIRMATION);
        cluster.world.runFor(3 * SECOND);

        stepAllClocks(YEAR_NS);

        assertThat(keepsTheFirstSegmentFor(15)).isTrue();
    }

    @Test
    void lookForAConfirmationThatFailsStopsNoNode() {
        cluster.world.runFor(10 * SECOND);
        cluster.sites.forEach(site -> site.drive.failLists());
        cluster.world.runFor(3 * SECOND);

        assertThat(cluster.sites).allMatch(Site::runs);
    }

    @Test
    void shortenedRetentionDoesNotEndTheDoubtBeforeItIsInForce() {
        stepAllClocks(YEAR_NS);
        cluster.world.runFor(2 * SECOND);
        Cluster shorter = new Cluster(
                cluster.cluster.id(),
                cluster.cluster.nodes(),
                cluster.cluster.relays(),
                Disaster.settings(true, SECOND, Disaster.SEGMENT_BYTES));
        cluster.sites.forEach(Site::kill);

        cluster.sites.forEach(site -> site.start(shorter, StartMode.NORMAL));

        assertThat(keepsTheFirstSegmentFor(15)).isTrue();
    }

    @Test
    void stepThatIsPartlyUndoneIsStillDoubtedAfterARestart() {
        stepAllClocks(YEAR_NS);
        cluster.world.runFor(2 * SECOND);
        cluster.sites.forEach(Site::kill);
        stepAllClocks(-3600 * SECOND);

        cluster.sites.forEach(Site::start);

        assertThat(keepsTheFirstSegmentFor(15)).isTrue();
    }

    @Test
    void secondStepIsDoubtedThoughTheFirstWasNotQuiteUndone() {
        stepAllClocks(YEAR_NS);
        cluster.world.runFor(2 * SECOND);
        stepAllClocks(3 * SECOND - YEAR_NS);
        cluster.world.runFor(70 * SECOND);
        String young = publishAndNameASegment();

        stepAllClocks(YEAR_NS - 3 * SECOND);

        cluster.world.runFor(15 * SECOND);
        assertThat(cluster.bucket.objects()).containsKey(young);
    }

    /** Dates stand still while the clocks are slow, so what was written meanwhile looks old once they are right. */
    @Test
    void settingSlowClocksRightExpiresNothingYoung() {
        stepAllClocks(-YEAR_NS);
        cluster.world.runFor(70 * SECOND);
        String young = publishAndNameASegment();

        stepAllClocks(YEAR_NS);

        cluster.world.runFor(15 * SECOND);
        assertThat(cluster.bucket.objects()).containsKey(young);
        assertThat(cluster.trace).anyMatch(line -> line.contains("If it has put a slow clock right, do nothing"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void stepWhileTheNodesAreStoppedExpiresNothing(boolean reboots) {
        restartAllAfter(reboots, () -> stepAllClocks(YEAR_NS));

        assertThat(keepsTheFirstSegmentFor(15)).isTrue();
        assertThat(keepsTheFirstSegmentFor(65)).isFalse();
    }

    /** The first wrong start has left timestamps that are a year ahead. */
    @Test
    void norDoesASecondOneAfterTheClocksWereSetRight() {
        restartAllAfter(true, () -> stepAllClocks(YEAR_NS));
        cluster.writer(2).publish(1);
        stepAllClocks(-YEAR_NS);
        cluster.world.runFor(2 * SECOND);

        restartAllAfter(true, () -> stepAllClocks(YEAR_NS));

        assertThat(keepsTheFirstSegmentFor(15)).isTrue();
    }

    @Test
    void nodesOnNewFoldersTakeOverTheirPeersDoubt() {
        restartAllAfter(true, () -> stepAllClocks(YEAR_NS));
        for (Site site : cluster.sites.subList(0, 2)) {
            site.wipe();
            site.drive.folder().touch(RetentionGrace.CONFIRMATION);
            site.start();
            cluster.awaitHealthy();
        }

        assertThat(keepsTheFirstSegmentFor(15)).isTrue();
    }

    @Test
    void timeForWhichOnlyTheProcessesWereStoppedCounts() {
        cluster.world.runFor(61 * SECOND);
        String later = publishAndNameASegment();

        restartAllAfter(false, () -> cluster.world.runFor(61 * SECOND));

        cluster.world.runFor(15 * SECOND);
        assertThat(cluster.bucket.objects()).doesNotContainKey(later);
    }

    @Test
    void timeForWhichEachHostWasOffInTurnCounts() {
        for (Site site : cluster.sites) {
            site.host.losePower();
            cluster.world.runFor(15 * SECOND);
            site.start();
            cluster.world.runFor(2 * SECOND);
        }

        assertThat(keepsTheFirstSegmentFor(20)).isFalse();
    }

    @Test
    void stepsThatKeepComingDoNotPutExpiryOffForEver() {
        stepAllClocks(3600 * SECOND);
        String later = publishAndNameASegment();

        for (int i = 0; i < 5; i++) {
            cluster.world.runFor(30 * SECOND);
            stepAllClocks(3600 * SECOND);
        }

        assertThat(cluster.bucket.objects()).doesNotContainKey(later);
    }

    @Test
    void confirmingAStepThatSetSlowClocksRightExpiresNothingYoung() {
        stepAllClocks(-YEAR_NS);
        cluster.world.runFor(70 * SECOND);
        String young = publishAndNameASegment();
        stepAllClocks(YEAR_NS);
        cluster.world.runFor(2 * SECOND);

        touch(ClockGrace.CONFIRMATION);

        cluster.world.runFor(15 * SECOND);
        assertThat(cluster.bucket.objects()).containsKey(young);
    }

    /** The nodes see just what they do in {@link #stepThatTheOperatorConfirmsIsFollowed}. */
    @Test
    @KnownIssue("loss-24")
    void norDoesItIfTheClocksWereAlwaysSlow() {
        stepAllClocks(YEAR_NS);
        cluster.world.runFor(2 * SECOND);

        touch(ClockGrace.CONFIRMATION);

        assertThat(keepsTheFirstSegmentFor(15)).isTrue();
    }

    @Test
    void briefStepBackDoesNotHoldUpExpiry() {
        cluster.world.runFor(50 * SECOND);
        cluster.writer(2).publish(1);
        stepAllClocks(-YEAR_NS);
        cluster.world.runFor(2 * SECOND);

        stepAllClocks(YEAR_NS);

        assertThat(keepsTheFirstSegmentFor(25)).isFalse();
    }

    /** Timestamps never go back, so all later ones are a year ahead. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void briefStepAheadDoesNotStopExpiry(boolean restarts) {
        cluster.world.runFor(20 * SECOND);
        stepAllClocks(YEAR_NS);
        cluster.writer(3).publish(100);
        cluster.world.runFor(2 * SECOND);
        stepAllClocks(-YEAR_NS);
        cluster.world.runFor(2 * SECOND);
        String later = publishAndNameASegment();

        cluster.world.runFor(45 * SECOND);
        if (restarts) {
            restartAllAfter(false, () -> {});
        }
        cluster.world.runFor(10 * SECOND);
        assertThat(cluster.bucket.objects()).containsKey(later);

        cluster.world.runFor(40 * SECOND);
        assertThat(cluster.bucket.objects()).doesNotContainKey(later);
    }

    private void restartAllAfter(boolean reboots, Runnable meanwhile) {
        cluster.sites.forEach(reboots ? site -> site.host.losePower() : Site::kill);
        meanwhile.run();
        cluster.sites.forEach(Site::start);
        cluster.awaitHealthy();
    }

    private String publishAndNameASegment() {
        long first = cluster.writer(2).publish(3000).acknowledged.firstKey();
        return Index.name((first / Disaster.SEGMENT_BYTES + 1) * Disaster.SEGMENT_BYTES);
    }

    private void stepAllClocks(long byNs) {
        cluster.sites.forEach(site -> site.host.jumpWallClock(byNs));
    }

    private void touch(String name) {
        cluster.sites.forEach(site -> site.drive.folder().touch(name));
    }

    private boolean keepsTheFirstSegmentFor(int seconds) {
        cluster.awaitHealthy();
        cluster.world.runFor(seconds * SECOND);
        return cluster.bucket.objects().containsKey(Index.name(0));
    }
}
