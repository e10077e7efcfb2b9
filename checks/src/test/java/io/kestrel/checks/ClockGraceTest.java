package io.kestrel.checks;

import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.archive.cold.Index;
import io.kestrel.checks.Disaster.Site;
import io.kestrel.client.Cluster;
import io.kestrel.log.From;
import io.kestrel.server.StartMode;
import io.kestrel.server.tiering.ClockGrace;
import io.kestrel.server.tiering.RetentionGrace;
import io.kestrel.sim.world.Folder;
import java.util.List;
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

    @Test
    void retentionThatIsLengthenedNodeByNodeDoesNotEndTheDoubt() {
        stepAllClocks(YEAR_NS);
        cluster.world.runFor(2 * SECOND);
        Cluster longer = new Cluster(
                cluster.cluster.id(),
                cluster.cluster.nodes(),
                cluster.cluster.relays(),
                Disaster.settings(true, 3600 * SECOND, Disaster.SEGMENT_BYTES));

        for (Site site : cluster.sites) {
            site.start(longer, StartMode.NORMAL);
            cluster.awaitHealthy();
            cluster.world.runFor(3 * SECOND);
        }

        assertThat(keepsTheFirstSegmentFor(75)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void timestampsThatAreAheadAtAnUpgradeExcuseNoLaterStep(boolean whileStopped) {
        putTheTimestampsAhead();
        restartAllAfter(
                false, () -> cluster.sites.forEach(site -> site.drive.folder().lose("time")));
        cluster.world.runFor(2 * SECOND);

        stepAhead(whileStopped);

        assertThat(keepsTheFirstSegmentFor(15)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norDoTheyOnNewFoldersThatAreRestartedSoon(boolean whileStopped) {
        putTheTimestampsAhead();
        cluster.sites.forEach(this::replaceDisk);
        if (!whileStopped) {
            restartAllAfter(false, () -> {});
        }

        stepAhead(whileStopped);
        cluster.world.runFor(2 * SECOND);

        assertThat(keepsTheFirstSegmentFor(15)).isTrue();
    }

    @Test
    void nodeOnANewFolderMakesNoMajorityWithOneThatBelievesAWrongClock() {
        stepAllClocks(YEAR_NS);
        cluster.sites.getFirst().drive.folder().touch(ClockGrace.CONFIRMATION);
        cluster.world.runFor(2 * SECOND);

        replaceDisk(cluster.sites.getLast());

        assertThat(keepsTheFirstSegmentFor(15)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void startsWithClocksAheadDoNotPassLostObjectsOffAsExpired(int starts) {
        cluster.bucket.objects().keySet().removeIf(name -> Index.segmentOf(name) == 0);
        for (int i = 0; i < starts; i++) {
            restartAllAfter(true, () -> stepAllClocks(YEAR_NS));
            cluster.writer(2 + i).publish(100);
        }
        cluster.world.runFor(12 * SECOND);

        Disaster.Reader reader = cluster.reader(From.START);

        cluster.await("it reads or fails", () -> reader.error != null || !reader.delivered.isEmpty());
        assertThat(reader.delivered).isEmpty();
    }

    /** The store's last stamp is from before the expiry, and so does not explain it. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void whatExpiredInAQuietSpellIsNotMissedAfterARestore(boolean hasBackup) {
        cluster.world.runFor(40 * SECOND);
        cluster.writer(2).publish(3000);
        cluster.world.runFor(SECOND);
        Folder backup = cluster.sites.getFirst().backUp();
        assertThat(keepsTheFirstSegmentFor(45)).isFalse();
        cluster.sites.forEach(Site::wipe);
        cluster.bucket.objects().keySet().removeIf(name -> name.endsWith("start"));
        if (hasBackup) {
            cluster.sites.getFirst().comeBackWith(backup);
        }

        StartMode accept = hasBackup ? StartMode.ACCEPT_LOSS : StartMode.acceptLossIn(0);
        cluster.sites.forEach(site -> site.start(cluster.cluster, site.id == 0 ? accept : StartMode.NORMAL));
        cluster.awaitHealthy();
        cluster.world.runFor(2 * SECOND);
        Disaster.Reader reader = cluster.reader(From.START);

        cluster.await("it reads or fails", () -> reader.error != null || !reader.delivered.isEmpty());
        assertThat(reader.error).isNull();
    }

    @Test
    void restoreOnEmptyFoldersWhileClocksAndTimestampsAreAheadExpiresNothingYoung() {
        stepAllClocks(YEAR_NS);
        cluster.writer(2).publish(3000);
        cluster.world.runFor(SECOND);
        cluster.sites.forEach(Site::wipe);
        cluster.sites.forEach(
                site -> site.start(cluster.cluster, site.id == 0 ? StartMode.acceptLossIn(0) : StartMode.NORMAL));
        cluster.awaitHealthy();
        cluster.world.runFor(2 * SECOND);
        cluster.handStoreOver();

        restartAllAfter(false, () -> touch(RetentionGrace.CONFIRMATION));

        assertThat(keepsTheFirstSegmentFor(15)).isTrue();
        assertThat(keepsTheFirstSegmentFor(65)).isFalse();
    }

    /** The nodes see just what they do when a stream that was quiet for a year is upgraded. */
    @Test
    @KnownIssue("loss-131")
    void norDoesAnUpgrade() {
        putTheTimestampsAhead();

        restartAllAfter(false, () -> {
            cluster.sites.forEach(site -> site.drive.folder().lose("time"));
            stepAllClocks(YEAR_NS);
        });

        assertThat(keepsTheFirstSegmentFor(15)).isTrue();
    }

    @Test
    void fiveNodesThatAreRestoredDoNotConfirmEachOthersClocks() {
        Disaster five = new Disaster(1, 5, true, 60 * SECOND);
        five.writer(1).publish(3000);
        five.world.runFor(SECOND);
        for (Site site : five.sites) {
            site.wipe();
            site.host.jumpWallClock(YEAR_NS);
            five.fabric.setBlocked(site.host, five.cluster.notaryAddress(0), true);
        }
        five.sites.forEach(
                site -> site.start(five.cluster, site.id == 0 ? StartMode.acceptLossIn(0) : StartMode.NORMAL));
        five.await("a leader", five::hasLeader);
        five.world.runFor(5 * SECOND);
        five.sites.forEach(site -> five.fabric.setBlocked(site.host, five.cluster.notaryAddress(0), false));
        five.world.runFor(2 * SECOND);

        five.sites.forEach(site -> site.drive.folder().touch(RetentionGrace.CONFIRMATION));
        five.sites.forEach(Site::start);
        five.awaitHealthy();
        five.world.runFor(20 * SECOND);

        assertThat(five.bucket.objects()).containsKey(Index.name(0));
    }

    @Test
    void norDoEmptyPeersTalkTheRestoredNodeIntoTheirs() {
        Disaster three = new Disaster(1, 3, true, 60 * SECOND);
        three.writer(1).publish(3000);
        three.world.runFor(SECOND);
        for (Site site : three.sites) {
            site.wipe();
            site.drive.folder().touch(RetentionGrace.CONFIRMATION);
            site.host.jumpWallClock(YEAR_NS);
        }
        List<Site> empty = three.sites.subList(1, 3);
        empty.forEach(site -> three.fabric.setBlocked(site.host, three.cluster.notaryAddress(0), true));
        three.sites.forEach(
                site -> site.start(three.cluster, site.id == 0 ? StartMode.acceptLossIn(0) : StartMode.NORMAL));
        three.await("a leader", three::hasLeader);
        three.world.runFor(2 * SECOND);

        empty.forEach(site -> three.fabric.setBlocked(site.host, three.cluster.notaryAddress(0), false));
        three.world.runFor(20 * SECOND);

        assertThat(three.bucket.objects()).containsKey(Index.name(0));
    }

    @Test
    void twoNewFoldersDoNotHandADoubtBackAndForth() {
        Disaster brief = new Disaster(1, 3, true, 20 * SECOND);
        brief.writer(1).publish(3000);
        brief.sites.forEach(site -> site.host.jumpWallClock(YEAR_NS));
        for (Site site : brief.sites.subList(0, 2)) {
            site.wipe();
            site.drive.folder().touch(RetentionGrace.CONFIRMATION);
            site.start();
            brief.awaitHealthy();
            brief.world.runFor(4 * SECOND);
        }
        long first = brief.writer(2).publish(3000).acknowledged.firstKey();

        brief.world.runFor(45 * SECOND);

        assertThat(brief.bucket.objects().keySet())
                .doesNotContain(Index.name((first / Disaster.SEGMENT_BYTES + 1) * Disaster.SEGMENT_BYTES));
    }

    private void putTheTimestampsAhead() {
        stepAllClocks(YEAR_NS);
        cluster.world.runFor(2 * SECOND);
        cluster.writer(3).publish(1);
        stepAllClocks(-YEAR_NS);
        cluster.world.runFor(2 * SECOND);
    }

    private void stepAhead(boolean whileStopped) {
        if (whileStopped) {
            restartAllAfter(true, () -> stepAllClocks(YEAR_NS));
        } else {
            stepAllClocks(YEAR_NS);
        }
    }

    private void replaceDisk(Site site) {
        site.wipe();
        site.drive.folder().touch(RetentionGrace.CONFIRMATION);
        site.start();
        cluster.awaitHealthy();
        cluster.world.runFor(SECOND);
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
