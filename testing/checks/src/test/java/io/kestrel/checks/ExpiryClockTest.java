package io.kestrel.checks;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.archive.cold.Index;
import io.kestrel.checks.Disaster.Site;
import io.kestrel.client.Cluster;
import io.kestrel.client.status.NodeState;
import io.kestrel.log.Counter;
import io.kestrel.log.From;
import io.kestrel.server.replica.StartMode;
import io.kestrel.server.retention.RetentionGrace;
import io.kestrel.sim.world.Folder;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Expiry goes by the log's clock. The retention is a minute, the store is swept every 10 s, and all times are virtual. */
class ExpiryClockTest {
    private static final long HOUR_NS = 3600 * SECOND;
    private static final long YEAR_NS = 365 * 24 * HOUR_NS;
    private static final String FIRST = Index.name(0);

    private Disaster cluster = filled(3);
    private int clients = 1;

    /** Earlier releases took the file clock.confirmed for the operator's word that the step was time that had passed. */
    @Test
    void wallClocksThatWereAlwaysSlowAndAreSetRightExpireNothingYoung() {
        stepWallClocks(YEAR_NS);
        cluster.world.runFor(2 * SECOND);
        touch("clock.confirmed");

        requireExpiryBetween(FIRST, 50, 75);
    }

    /** An upgrade leaves folders without the file log-clock. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void startWithoutTheClocksFileExpiresNothingYoungThoughClocksAndTimestampsAreAhead(boolean reboots) {
        putTheTimestampsAhead();

        restartAllAfter(reboots, () -> {
            cluster.sites.forEach(site -> site.drive.folder().lose("log-clock"));
            stepWallClocks(YEAR_NS);
        });

        requireExpiryBetween(FIRST, 45, 75);
    }

    /** The clocks step once before a segment is written, and once after. Each step is in hours. */
    @ParameterizedTest
    @CsvSource({"8760, 0", "8760, -8760", "8760, -1", "-8760, 8760", "0, -8760", "8760, 8760"})
    void stepsOfTheWallClocksNeitherHastenNorDelayExpiry(long before, long after) {
        stepWallClocks(before * HOUR_NS);
        requireTimelyExpiryOfANewSegmentAcrossAStep(after);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, -8760, -1, 8760})
    void timestampsThatHaveFollowedAStepNeitherHastenNorDelayExpiry(long after) {
        stepClocksAndTimestamps(YEAR_NS);
        requireTimelyExpiryOfANewSegmentAcrossAStep(after);
    }

    private void requireTimelyExpiryOfANewSegmentAcrossAStep(long after) {
        cluster.world.runFor(70 * SECOND);
        String young = publishAndNameASegment();

        stepWallClocks(after * HOUR_NS);
        cluster.world.runFor(2 * SECOND);
        restartAllAfter(false, () -> {});

        requireExpiryBetween(young, 50, 75);
    }

    @Test
    @Assumption("Boot clocks")
    void bootClocksThatAllRunFastExpireNothingYoung() {
        cluster.sites.forEach(site -> site.host.slowBootClock(-1));

        requireExpiryBetween(FIRST, 50, 75);
    }

    @Test
    void stepsThatKeepComingDoNotPutExpiryOff() {
        for (int i = 0; i < 7; i++) {
            assertThat(keeps(FIRST)).isTrue();
            stepWallClocks(i % 3 == 2 ? -YEAR_NS : HOUR_NS);
            cluster.world.runFor(8 * SECOND);
        }

        requireExpiryBetween(FIRST, 0, 20);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void repeatedStartsWithWallClocksAheadExpireNothingYoung(boolean reboots) {
        restartAllAfter(reboots, () -> stepWallClocks(YEAR_NS));
        publish(1);
        stepWallClocks(-YEAR_NS);
        cluster.world.runFor(2 * SECOND);

        restartAllAfter(reboots, () -> stepWallClocks(YEAR_NS));

        requireExpiryBetween(FIRST, 45, 75);
    }

    @Test
    void newFoldersOnEveryNodeNeitherHastenNorDelayExpiry() {
        putTheTimestampsAhead();
        stepWallClocks(YEAR_NS);
        cluster.world.runFor(20 * SECOND);

        cluster.sites.forEach(this::replaceDisk);
        restartAllAfter(true, () -> stepWallClocks(YEAR_NS));

        requireExpiryBetween(FIRST, 20, 50);
    }

    @Test
    void shortenedRetentionWaitsOutItsGraceThoughTheWallClocksStep() {
        stepWallClocks(YEAR_NS);
        cluster.sites.forEach(Site::kill);

        cluster.sites.forEach(site -> site.start(withRetention(SECOND), StartMode.NORMAL));
        cluster.awaitHealthy();
        cluster.world.runFor(15 * SECOND);

        assertThat(keeps(FIRST)).isTrue();
    }

    @Test
    void retentionThatIsLengthenedNodeByNodeHoldsThoughTheWallClocksStep() {
        stepWallClocks(YEAR_NS);
        for (Site site : cluster.sites) {
            site.start(withRetention(HOUR_NS), StartMode.NORMAL);
            cluster.awaitHealthy();
            cluster.world.runFor(3 * SECOND);
        }

        cluster.world.runFor(75 * SECOND);

        assertThat(keeps(FIRST)).isTrue();
    }

    @Test
    void timeForWhichOnlyTheProcessesWereStoppedCounts() {
        restartAllAfter(false, () -> cluster.world.runFor(61 * SECOND));
        cluster.world.runFor(15 * SECOND);

        assertThat(keeps(FIRST)).isFalse();
        requireNoWarningOfDelay();
    }

    @Test
    void timeForWhichEachHostWasOffInTurnCounts() {
        for (Site site : cluster.sites) {
            site.host.losePower();
            cluster.world.runFor(15 * SECOND);
            site.start();
            cluster.world.runFor(2 * SECOND);
        }

        requireExpiryBetween(FIRST, 0, 20);
        requireNoWarningOfDelay();
    }

    @Test
    void timeForWhichEveryHostSleptCounts() {
        cluster.sites.forEach(site -> site.host.sleep(HOUR_NS));
        cluster.world.runFor(12 * SECOND);

        assertThat(keeps(FIRST)).isFalse();
        requireNoWarningOfDelay();
    }

    @Test
    void idleTimeAddsNothingToTheLogAndYetOutlastsAPowerLoss() {
        long end = leader().state().commit();
        cluster.world.runFor(50 * SECOND);
        assertThat(leader().state().commit()).isEqualTo(end);

        restartAllAfter(true, () -> {});

        requireExpiryBetween(FIRST, 0, 25);
    }

    @Test
    void timeForWhichEveryHostWasOffDoesNotCountAndIsAnnouncedBeforeAnythingIsOverdue() {
        restartAllAfter(true, () -> cluster.world.runFor(30 * SECOND));
        cluster.world.runFor(15 * SECOND);

        assertThat(gauge(Counter.EXPIRY_DELAY_SECONDS)).isBetween(30L, 33L);
        assertThat(gauge(Counter.EXPIRY_OVERDUE_SECONDS)).isZero();
        assertThat(cluster.trace).anyMatch(line -> line.contains("Nothing is overdue yet"));

        cluster.world.runFor(30 * SECOND);

        assertThat(gauge(Counter.EXPIRY_OVERDUE_SECONDS)).isBetween(14L, 20L);
        assertThat(cluster.trace).anyMatch(line -> line.contains("run `kestrel expire --before 20"));
        requireExpiryBetween(FIRST, 5, 30);
    }

    /** With a node down, the faulty host is half of the only majority. */
    @ParameterizedTest
    @CsvSource({"true, false", "true, true", "false, false", "false, true"})
    void oneHostWhoseBootClockRacesExpiresNothingYoung(boolean leads, boolean isANodeDown) {
        Site fast = leads ? leader() : followers().getFirst();
        if (isANodeDown) {
            followers().getLast().kill();
        }
        Disaster.Writer writer = cluster.writer(2).publish(1);

        for (int i = 1; i <= 3000; i++) {
            writer.send(1, 100);
            fast.host.jumpBootClock(i % 500 == 0 ? YEAR_NS : i % 10 == 0 ? 900 * MS : 90 * MS);
            cluster.world.runFor(10 * MS);
        }

        assertThat(writer.failures).isEmpty();
        requireExpiryBetween(FIRST, 22, 45);
    }

    @ParameterizedTest
    @CsvSource({"0, false", "1, false", "2, false", "0, true", "1, true", "2, true"})
    void bootClockThatLeapsWhileTheNodesAreStoppedExpiresNothingYoung(int fast, boolean othersReboot) {
        restartAllAfter(false, () -> {
            cluster.sites.get(fast).host.jumpBootClock(YEAR_NS);
            cluster.sites.stream()
                    .filter(site -> othersReboot && site.id != fast)
                    .forEach(site -> site.host.losePower());
        });

        requireExpiryBetween(FIRST, 50, 75);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void startsWithClocksAheadDoNotPassLostObjectsOffAsExpired(int starts) {
        cluster.bucket.objects().keySet().removeIf(name -> Index.segmentOf(name) == 0);
        for (int i = 0; i < starts; i++) {
            restartAllAfter(true, () -> stepWallClocks(YEAR_NS));
            publish(100);
        }
        cluster.world.runFor(12 * SECOND);

        assertThat(readFromTheStart().delivered).isEmpty();
    }

    @Test
    void restoreWithClocksAheadDoesNotPassLostObjectsOffAsExpired() {
        cluster.bucket.objects().keySet().removeIf(name -> Index.segmentOf(name) == 0);
        stepWallClocks(YEAR_NS);

        restore(null);
        cluster.world.runFor(12 * SECOND);

        assertThat(readFromTheStart().error).contains("missing");
    }

    /** No reading in the store shows that the time has passed, so the store must have a record of what expired. */
    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "false, true"})
    void whatExpiredInAQuietSpellIsNotMissedAfterARestore(boolean hasBackup, boolean storeWasFull) {
        cluster.world.runFor(40 * SECOND);
        publish(3000);
        cluster.world.runFor(SECOND);
        Folder backup = cluster.sites.getFirst().backUp();
        if (storeWasFull) {
            cluster.bucket.fill();
        }
        requireExpiryBetween(FIRST, 10, 35);
        cluster.bucket.heal();
        cluster.world.runFor(storeWasFull ? 10 * SECOND : 0);

        restore(hasBackup ? backup : null);
        cluster.world.runFor(2 * SECOND);

        assertThat(readFromTheStart().error).isNull();
    }

    /** Without that record, only a wall clock could tell this from a store that has lost its first objects. */
    @Test
    void restoreWithoutTheRecordOfExpirySaysMissingAndServesAllThatIsLeft() {
        cluster.world.runFor(40 * SECOND);
        long young = publish(3000).acknowledged.firstKey();
        requireExpiryBetween(FIRST, 10, 35);
        cluster.sites.forEach(Site::kill);
        cluster.bucket.objects().keySet().removeIf(name -> name.endsWith("start"));

        restore(null);
        cluster.world.runFor(2 * SECOND);

        assertThat(readFromTheStart().error).contains("missing");
        assertThat(cluster.reader(From.position(young)).awaitOrError(young).delivered)
                .containsKey(young);
        cluster.world.runFor(30 * SECOND);
        assertThat(readFromTheStart().error)
                .as("once the clock has made up the quiet spell")
                .isNull();
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void restoreGoesOnFromTheLastStoredReadingThoughClocksAndTimestampsAreAhead(int nodes) {
        cluster = filled(nodes);
        cluster.world.runFor(25 * SECOND);
        stepClocksAndTimestamps(YEAR_NS);
        publish(3000);
        cluster.world.runFor(SECOND);

        restore(null);
        cluster.handStoreOver();

        requireExpiryBetween(FIRST, 22, 50);
    }

    /** The empty nodes are a majority, and at first they hear nothing about the restored node's archive. */
    @ParameterizedTest
    @CsvSource({"3, false", "3, true", "5, false", "5, true"})
    void emptyNodesWithClocksAheadExpireNothingThoughTheRestoredNodeIsHeardLate(int nodes, boolean restarts) {
        cluster = filled(nodes);
        stepWallClocks(YEAR_NS);
        long restored = cluster.cluster.notaryAddress(0);
        cluster.sites.forEach(site -> cluster.fabric.setBlocked(site.host, restored, true));
        startRestore(null);
        cluster.await("a leader", cluster::hasLeader);
        cluster.world.runFor(5 * SECOND);
        cluster.sites.forEach(site -> cluster.fabric.setBlocked(site.host, restored, false));
        cluster.world.runFor(2 * SECOND);
        if (restarts) {
            restartAllAfter(false, () -> touch(RetentionGrace.CONFIRMATION));
        }
        cluster.handStoreOver();

        requireExpiryBetween(FIRST, 40, 75);
    }

    @Test
    void foldersThatCannotBeListedStopNoIdleNode() {
        cluster.world.runFor(10 * SECOND);
        cluster.sites.forEach(site -> site.drive.failLists());
        cluster.world.runFor(3 * SECOND);

        assertThat(cluster.sites).allMatch(Site::runs);
    }

    private static Disaster filled(int nodes) {
        Disaster filled = new Disaster(1, nodes, true, 60 * SECOND);
        filled.writer(1).publish(3000);
        filled.world.runFor(SECOND);
        return filled;
    }

    /** Both are seconds from now. */
    private void requireExpiryBetween(String index, int earliest, int latest) {
        cluster.world.runFor(earliest * SECOND);
        assertThat(keeps(index)).as("kept for %d s", earliest).isTrue();
        cluster.world.runFor((latest - earliest) * SECOND);
        assertThat(keeps(index)).as("kept for %d s", latest).isFalse();
    }

    private void requireNoWarningOfDelay() {
        assertThat(cluster.trace).noneMatch(line -> line.contains("Expiry is") || line.contains("wall clock"));
        assertThat(gauge(Counter.EXPIRY_DELAY_SECONDS)).isZero();
    }

    /** Every disk is lost. The first node comes back with that backup, unless it is null. */
    private void restore(Folder backup) {
        startRestore(backup);
        cluster.awaitHealthy();
    }

    private void startRestore(Folder backup) {
        cluster.sites.forEach(Site::wipe);
        if (backup != null) {
            cluster.sites.getFirst().comeBackWith(backup);
        }
        touch(RetentionGrace.CONFIRMATION);
        StartMode accept = backup != null ? StartMode.ACCEPT_LOSS : StartMode.acceptLossIn(0);
        cluster.sites.forEach(site -> site.start(cluster.cluster, site.id == 0 ? accept : StartMode.NORMAL));
    }

    private Disaster.Reader readFromTheStart() {
        Disaster.Reader reader = cluster.reader(From.START);
        cluster.await("it reads or fails", () -> reader.error != null || !reader.delivered.isEmpty());
        return reader;
    }

    /** Timestamps never go back, so all later ones are a year ahead too. */
    private void putTheTimestampsAhead() {
        stepClocksAndTimestamps(YEAR_NS);
        cluster.world.runFor(2 * SECOND);
        publish(1);
        stepWallClocks(-YEAR_NS);
        cluster.world.runFor(2 * SECOND);
    }

    /** Timestamps follow a step at once only after a power loss, and otherwise later than the retention. */
    private void stepClocksAndTimestamps(long byNs) {
        restartAllAfter(true, () -> stepWallClocks(byNs));
        long steppedNs = cluster.sites.getFirst().host.wallTimeNs();
        long position = publish(1).acknowledged.firstKey();
        Disaster.Reader reader = cluster.reader(From.position(position)).awaitOrError(position);
        assertThat(reader.lastTimeNs).isGreaterThan(steppedNs - HOUR_NS);
        reader.program.kill();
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

    private Cluster withRetention(long retentionNs) {
        Cluster file = cluster.cluster;
        return new Cluster(
                file.id(), file.nodes(), file.relays(), Disaster.settings(true, retentionNs, Disaster.SEGMENT_BYTES));
    }

    private Disaster.Writer publish(int count) {
        return cluster.writer(++clients).publish(count);
    }

    private String publishAndNameASegment() {
        long first = publish(3000).acknowledged.firstKey();
        return Index.name((first / Disaster.SEGMENT_BYTES + 1) * Disaster.SEGMENT_BYTES);
    }

    private void stepWallClocks(long byNs) {
        cluster.sites.forEach(site -> site.host.jumpWallClock(byNs));
    }

    private void touch(String name) {
        cluster.sites.forEach(site -> site.drive.folder().touch(name));
    }

    private boolean keeps(String index) {
        return cluster.bucket.objects().containsKey(index);
    }

    private long gauge(Counter counter) {
        return leader().state().counters().get(counter);
    }

    private Site leader() {
        return cluster.sites.stream()
                .filter(site -> site.is(NodeState.Role.LEADER))
                .findFirst()
                .orElseThrow();
    }

    private List<Site> followers() {
        return cluster.sites.stream()
                .filter(site -> site.is(NodeState.Role.FOLLOWER))
                .toList();
    }
}
