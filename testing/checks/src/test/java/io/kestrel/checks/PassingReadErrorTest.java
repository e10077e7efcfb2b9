package io.kestrel.checks;

import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.archive.RecordType;
import io.kestrel.archive.SegmentDigest;
import io.kestrel.archive.Segments;
import io.kestrel.archive.SmallFiles;
import io.kestrel.archive.cold.Index;
import io.kestrel.checks.Disaster.Site;
import io.kestrel.log.From;
import io.kestrel.server.replica.StartMode;
import io.kestrel.sim.world.Program;
import java.io.UncheckedIOException;
import java.util.Arrays;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sound disks fail every read for a moment, as when the path to a storage network drops. */
class PassingReadErrorTest {
    private static final String SEALS = "0000000000000000.imprints";

    @ParameterizedTest
    @ValueSource(ints = {6, 12, 30})
    void clusterComesBackFromAPowerLossWhereverInItsStartTheyFail(int failedReads) {
        for (int after = 0; after < 20; after++) {
            Disaster cluster = new Disaster(1, 3, false);
            long last = cluster.writer(1).publish(100).acknowledged.lastKey();
            cluster.world.runFor(SECOND);
            cluster.sites.forEach(site -> site.host.losePower());

            for (Site site : cluster.sites) {
                site.drive.interruptReads(".segment", after, failedReads);
                startTillItRuns(site);
            }

            cluster.awaitHealthy();
            assertThat(cluster.reader(From.START).awaitOrError(last).delivered).hasSize(100);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {6, 12, 30})
    void sealsOfSegmentsThatHaveLeftTheDiskStayAsTheyAre(int failedReads) {
        for (int after = 0; after < 12; after++) {
            Disaster cluster = new Disaster(1, 3, false, 2 * SECOND);
            Disaster.Writer writer = cluster.writer(1).publish(500);
            cluster.world.runFor(5 * SECOND);
            assertThat(cluster.sites).allMatch(site -> site.state().oldest() > 4 * Disaster.SEGMENT_BYTES);
            byte[] sealed = firstSeals(cluster.sites.getFirst());

            for (Site site : cluster.sites) {
                site.kill();
                site.drive.interruptReads(SEALS, after, failedReads);
                startTillItRuns(site);
            }
            cluster.awaitHealthy();
            writer.publish(100);
            cluster.world.runFor(3 * SECOND);

            for (Site site : cluster.sites) {
                assertThat(firstSeals(site)).as("after %d reads", after).isEqualTo(sealed);
            }
        }
    }

    /** The older slot would do for a torn write, but here the newer one holds a vote that has been given. */
    @Test
    void ballotDoesNotGoBackToItsOlderSlot() {
        for (int after = 0; after < 4; after++) {
            Disaster cluster = new Disaster(1, 3, false);
            cluster.writer(1).publish(10);
            for (Site site : cluster.sites) {
                site.kill();
                site.drive.interruptReads("ballot", after, 5);
                startTillItRuns(site);
            }

            assertThat(cluster.trace).noneMatch(line -> line.contains("This disk holds less"));
            cluster.awaitHealthy();
        }
    }

    /** One such record keeps expiry from following a clock that has stepped ahead. */
    @Test
    void smallRecordIsNotTakenForBlank() {
        Disaster cluster = new Disaster(1, 3, false);
        Site site = cluster.sites.getFirst();
        site.kill();
        Program tool = site.host.start("tool");
        SmallFiles files = site.smallFiles(tool);
        RecordType<Long> type = RecordType.ofLong("clock");
        files.hintFile(type).save(77L);

        site.drive.interruptReads("clock", 0, 1000);

        assertThatThrownBy(() -> files.hintFile(type)).isInstanceOf(UncheckedIOException.class);
    }

    @ParameterizedTest
    @ValueSource(strings = {".segment", "ballot", "start", "committed", SEALS})
    void oneGarbledReadInEachNodesStartCostsNoneItsStanding(String file) {
        for (int after = 0; after < 8; after++) {
            Disaster cluster = new Disaster(1, 3, false);
            long last = cluster.writer(1).publish(100).acknowledged.lastKey();
            cluster.world.runFor(SECOND);

            for (Site site : cluster.sites) {
                site.kill();
                site.drive.garbleOneRead(file, after);
                site.start();
            }

            assertThat(cluster.trace)
                    .as("after %d reads", after)
                    .noneMatch(line -> line.contains("This disk holds less"));
            cluster.awaitHealthy();
            assertThat(cluster.reader(From.START).awaitOrError(last).delivered).hasSize(100);
        }
    }

    @Test
    void clusterComesBackOnceBlocksThatFailedThroughoutItsStartCanBeReadAgain() {
        Disaster cluster = new Disaster(1, 3, false);
        Disaster.Writer writer = cluster.writer(1).publish(100);
        startTwiceWithABlockThatFailsTheFirstTime(cluster, writer.acknowledged.lastKey());

        cluster.awaitHealthy();
        assertThat(cluster.reader(From.START).awaitOrError(writer.acknowledged.lastKey()).delivered)
                .isEqualTo(writer.acknowledged);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void clusterComesBackThoughItsNodesRanAndRestartedWhileTheBlocksFailed(boolean reboots) {
        Disaster cluster = new Disaster(1, 3, false);
        Disaster.Writer writer = cluster.writer(1).publish(100);
        long last = writer.acknowledged.lastKey();
        cluster.world.runFor(SECOND);
        cluster.sites.forEach(reboots ? site -> site.host.losePower() : Site::kill);
        cluster.sites.forEach(site -> site.drive.spoilSector(Segments.name(last & -Disaster.SEGMENT_BYTES), 0));
        for (int starts = 0; starts < 2; starts++) {
            cluster.sites.forEach(PassingReadErrorTest::startTillItRuns);
            cluster.requireNoLeaderForAWhile();
            cluster.sites.forEach(Site::kill);
        }

        cluster.sites.forEach(site -> site.drive.healSector());
        cluster.sites.forEach(Site::start);

        cluster.awaitHealthy();
        assertThat(cluster.reader(From.START).awaitOrError(last).delivered).isEqualTo(writer.acknowledged);
    }

    @Test
    void acceptingTheLossThenLosesNothing() {
        Disaster cluster = new Disaster(1, 3, false);
        Disaster.Writer writer = cluster.writer(1).publish(100);
        startTwiceWithABlockThatFailsTheFirstTime(cluster, writer.acknowledged.lastKey());

        cluster.sites.getFirst().start(cluster.cluster, StartMode.ACCEPT_LOSS);
        cluster.awaitHealthy();

        assertThat(cluster.reader(From.START).awaitOrError(writer.acknowledged.lastKey()).delivered)
                .isEqualTo(writer.acknowledged);
    }

    @Test
    void uploadsGoOnThoughEveryNodeHasWrittenItsUnreadableSealsAfresh() {
        Disaster cluster = new Disaster(1, 3, true);
        Disaster.Writer writer = cluster.writer(1).publish(1);
        cluster.bucket.fill();
        writer.publish(100);
        cluster.world.runFor(SECOND);
        cluster.sites.forEach(site -> site.drive.spoilSector(SEALS, 0));
        writer.publish(50);
        cluster.world.runFor(3 * SECOND);
        cluster.sites.forEach(site -> site.drive.healSector());

        requireUploads(cluster);
    }

    /** A block holds four seals here, and only the last block has a copy. */
    @Test
    void uploadsGoOnThoughEveryNodeHasLostTheSealsOfAnEarlierBlock() {
        Disaster cluster = new Disaster(1, 3, true);
        cluster.writer(1).publish(1);
        cluster.bucket.fill();
        cluster.writer(2).publish(250);
        cluster.world.runFor(SECOND);
        // What a node leaves of a block that it could not read and has written afresh.
        byte[] spoilt = new byte[512];
        Arrays.fill(spoilt, (byte) -1);
        cluster.sites.forEach(site -> site.drive.folder().overwrite(SEALS, 0, spoilt));

        requireUploads(cluster);
    }

    @Test
    void lostSealsAreComputedAgainThoughTheOneBeforeThemIsOnlyInTheStore() {
        Disaster cluster = new Disaster(1, 3, true);
        Disaster.Writer writer = cluster.writer(1).publish(110);
        cluster.world.runFor(SECOND);
        cluster.bucket.fill();
        writer.publish(500);
        cluster.world.runFor(5 * SECOND);
        assertThat(cluster.sites).allMatch(site -> site.state().oldest() == 2 * Disaster.SEGMENT_BYTES);
        byte[] spoilt = new byte[512];
        Arrays.fill(spoilt, (byte) -1);
        cluster.sites.forEach(site -> site.drive.folder().overwrite(SEALS, 0, spoilt));
        cluster.bucket.heal();

        cluster.await(
                "the next segment is uploaded",
                () -> cluster.bucket.objects().containsKey(Index.name(2 * Disaster.SEGMENT_BYTES)));
    }

    @Test
    void lostSealIsNotComputedAgainIfItWouldNotLeadToTheNext() {
        Disaster cluster = new Disaster(1, 3, true);
        cluster.writer(1).publish(1);
        cluster.bucket.fill();
        cluster.writer(2).publish(250);
        cluster.world.runFor(SECOND);
        UnsafeBuffer seals = new UnsafeBuffer(firstSeals(cluster.sites.getFirst()));
        SegmentDigest second = SegmentDigest.read(seals, SegmentDigest.BYTES);
        seals.setMemory(0, SegmentDigest.BYTES, (byte) -1);
        // As if the first segment had been sealed with other bytes.
        new SegmentDigest(second.segment(), second.end(), second.digest(), second.digest())
                .write(seals, SegmentDigest.BYTES);
        cluster.sites.forEach(site -> site.drive.folder().overwrite(SEALS, 0, seals.byteArray()));

        cluster.bucket.heal();
        cluster.world.runFor(10 * SECOND);

        assertThat(cluster.bucket.objects().keySet()).doesNotContain(Index.name(0));
    }

    private static void requireUploads(Disaster cluster) {
        cluster.bucket.heal();
        cluster.await(
                "the first segment is uploaded", () -> cluster.bucket.objects().containsKey(Index.name(0)));
    }

    private static void startTwiceWithABlockThatFailsTheFirstTime(Disaster cluster, long last) {
        cluster.world.runFor(SECOND);
        for (Site site : cluster.sites) {
            site.host.losePower();
            site.drive.spoilSector(Segments.name(last & -Disaster.SEGMENT_BYTES), 0);
            startTillItRuns(site);
        }
        for (Site site : cluster.sites) {
            site.drive.healSector();
            site.start();
        }
    }

    private static byte[] firstSeals(Site site) {
        return Arrays.copyOf(site.drive.folder().syncedBytes(SEALS), 1024);
    }

    /** As a supervisor would. */
    private static void startTillItRuns(Site site) {
        site.diskMayFail = true;
        for (int starts = 0; starts < 10 && !site.runs(); starts++) {
            site.start();
        }
        site.diskMayFail = false;
    }
}
