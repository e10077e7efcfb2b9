package io.kestrel.checks;

import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.archive.cold.Index;
import io.kestrel.checks.Disaster.Site;
import io.kestrel.client.status.NodeState;
import io.kestrel.log.Counter;
import io.kestrel.log.From;
import io.kestrel.sim.world.Bucket.Sharing;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The store damages objects after they have been read back. The disks hold 16 segments. */
class ColdRotTest extends ColdScenario {
    @BeforeEach
    void begin() {
        begin(new Disaster(1, 3, true));
    }

    @ParameterizedTest
    @ValueSource(ints = {-1, 0, 1, 2})
    void allThatTheDisksStillHaveIsUploadedAgainWhicheverNodeIsDown(int down) {
        publish(1000);
        cluster.sites.stream().filter(site -> site.id == down).forEach(Site::kill);
        cluster.awaitHealthy();

        rotFrom(firstOnEveryDisk());
        publish(2000);

        requireWholeStream();
    }

    @Test
    void rottedObjectsAreUploadedAgainAfterEveryNodeHasRestarted() {
        publish(400);
        cluster.sites.forEach(Site::kill);
        rotFrom(0);

        cluster.sites.forEach(Site::start);
        cluster.awaitHealthy();
        publish(2000);

        requireWholeStream();
    }

    @Test
    void rottedObjectsAreUploadedAgainAfterAnOutageThatHasFilledTheDisks() {
        publish(100);
        cluster.world.runFor(6 * SECOND);
        cluster.bucket.trouble(_ -> true, 1, 0);
        publish(480);
        rotFrom(0);

        cluster.bucket.heal();
        publish(2000);

        requireWholeStream();
    }

    @Test
    void rottedObjectsAreUploadedAgainByANodeThatReturnsWithWhatTheOthersHaveRecycled() {
        publish(300);
        Site away = cluster.sites.getFirst();
        away.kill();
        publish(2000);
        rot(0, 4L * Disaster.SEGMENT_BYTES);

        away.start();
        cluster.world.runFor(5 * SECOND);

        requireWholeStream();
    }

    @Test
    void nodeThatCannotUploadItAgainKeepsItsCopy() {
        publish(400);
        cluster.world.runFor(6 * SECOND);
        rotFrom(0);
        cluster.bucket.fill();

        publish(300);

        assertThat(cluster.sites).allMatch(site -> site.state().oldest() == 0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void nodeThatFoundRotKeepsItsCopyThoughAPeerHasJustFoundTheObjectSound(boolean restarts) {
        Site smaller = cluster.sites.getFirst();
        publish(1000);
        smaller.drive.fill(0);
        cluster.world.runFor(10 * SECOND);
        long read = cluster.sites.getLast().state().oldest();
        assertThat(smaller.state().oldest()).isGreaterThan(read);
        rot(read, read + Disaster.SEGMENT_BYTES);
        cluster.bucket.fill();

        for (int i = 0; i < 40; i++) {
            writer.send(10, 300);
            cluster.world.runFor(SECOND / 4);
        }
        if (restarts) {
            cluster.sites.stream().filter(site -> site != smaller).forEach(Site::start);
            cluster.bucket.slowDownloads(_ -> true, 5 * SECOND);
            cluster.world.runFor(10 * SECOND);
            cluster.bucket.slowDownloads(_ -> false, 0);
        }
        cluster.bucket.heal();
        cluster.world.runFor(10 * SECOND);

        assertThat(cluster.reader(From.START).awaitOrError(writer.acknowledged.lastKey()).error)
                .isNull();
    }

    @Test
    void objectsThatHaveLongWaitedBehindOneUploadAreNotTakenForFresh() {
        long stuck = 6L * Disaster.SEGMENT_BYTES;
        cluster.bucket.limitBandwidth(20 * Disaster.SEGMENT_BYTES, Sharing.EACH_CALL);
        long rotNs = cluster.world.nowNs() + 100 * SECOND;
        cluster.bucket.hangWrites(name -> Index.segmentOf(name) == stuck, 101 * SECOND);
        for (int i = 0; i < 100; i++) {
            writer.send(10, 300);
            cluster.world.runFor(SECOND / 20);
        }
        cluster.world.runFor(rotNs - cluster.world.nowNs());
        assertThat(cluster.bucket.objects()).containsKey(Index.name(stuck + 2L * Disaster.SEGMENT_BYTES));
        assertThat(cluster.sites).allMatch(site -> site.state().oldest() <= stuck);
        rotFrom(stuck + Disaster.SEGMENT_BYTES);

        for (int i = 0; i < 3000; i++) {
            writer.send(10, 300);
            cluster.world.runFor(SECOND / 1000);
        }
        publish(500);

        assertThat(cluster.reader(From.START).awaitOrError(writer.acknowledged.lastKey()).error)
                .isNull();
    }

    @Test
    void rottedObjectsAreUploadedAgainThoughTheStoreIsTooSlowForTheReading() {
        publish(400);
        cluster.world.runFor(6 * SECOND);
        rotFrom(0);
        cluster.bucket.slowDownloads(_ -> true, 2 * SECOND);

        for (int i = 0; i < 60; i++) {
            writer.send(10, 300);
            cluster.world.runFor(SECOND / 4);
        }
        cluster.bucket.slowDownloads(_ -> false, 0);
        cluster.world.runFor(10 * SECOND);

        assertThat(cluster.reader(From.START).awaitOrError(writer.acknowledged.lastKey()).error)
                .isNull();
    }

    /** The calls that are first to hang still succeed, so a segment or two have gone by the time of the rot. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
    void rottedObjectsAreUploadedAgainAfterTheStoreHasHung(int seed) {
        cluster = new Disaster(seed, 3, true);
        writer = cluster.writer(1);
        publish(400);
        cluster.world.runFor(6 * SECOND);
        cluster.bucket.trouble(_ -> true, 0, 3600 * SECOND);
        nearlyFillTheDisks();
        cluster.world.runFor(15 * SECOND);
        rotFrom(firstOnEveryDisk());

        cluster.bucket.heal();
        cluster.bucket.slowDownloads(_ -> true, SECOND / 5);
        cluster.bucket.answerSlowCalls();
        cluster.world.runFor(5 * SECOND);
        cluster.bucket.slowDownloads(_ -> false, 0);
        publish(2000);

        requireWholeStream();
    }

    /** Here the calls that hang end in failure, so nothing goes meanwhile, and every object may rot. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void everyRottedObjectIsUploadedAgainAfterAHangThatNoCallSurvives(int seed) {
        cluster = new Disaster(seed, 3, true);
        writer = cluster.writer(1);
        publish(400);
        cluster.world.runFor(6 * SECOND);
        cluster.bucket.trouble(_ -> true, 1, 3600 * SECOND);
        nearlyFillTheDisks();
        cluster.world.runFor(15 * SECOND);
        rotFrom(0);

        cluster.bucket.heal();
        cluster.bucket.slowDownloads(_ -> true, seed % 2 * SECOND / 5);
        cluster.bucket.answerSlowCalls();
        cluster.world.runFor(5 * SECOND);
        cluster.bucket.slowDownloads(_ -> false, 0);
        publish(2000);

        requireWholeStream();
    }

    @Test
    void slowNodesDoNotTakeWhatAFreshCopyHasSkippedForRead() {
        publish(2000);
        Site replaced = cluster.sites.stream()
                .filter(site -> !site.is(NodeState.Role.LEADER))
                .findFirst()
                .orElseThrow();
        long oldest = firstOnEveryDisk();
        replaced.wipe();
        replaced.start();
        cluster.world.runFor(7 * SECOND);
        assertThat(replaced.state().oldest()).isGreaterThan(oldest + 3L * Disaster.SEGMENT_BYTES);
        rotFrom(oldest);
        cluster.bucket.slowDownloads(_ -> true, 10 * SECOND);

        publish(150);
        cluster.world.runFor(8 * SECOND);
        cluster.bucket.slowDownloads(_ -> false, 0);
        cluster.world.runFor(20 * SECOND);
        publish(2000);

        requireWholeStream();
    }

    @Test
    void whatHasLeftEveryDiskOutlivesRotInOneOfTwoStores() {
        begin(Disaster.withMirror(1, Long.MAX_VALUE));
        publish(2000);
        assertThat(cluster.sites).allMatch(site -> site.state().oldest() > 0);

        rotFrom(0);

        requireWholeStream();
    }

    private long firstOnEveryDisk() {
        return cluster.sites.stream()
                .mapToLong(site -> site.state().oldest())
                .max()
                .orElseThrow();
    }

    private void rotFrom(long position) {
        rot(position, Long.MAX_VALUE);
    }

    /** Each object has one bit flipped, some in their first stride and some in their last. */
    private void rot(long from, long end) {
        cluster.bucket.objects().replaceAll((name, bytes) -> {
            long segment = Index.segmentOf(name);
            if (segment < from || segment >= end || Index.isName(name)) {
                return bytes;
            }
            byte[] rotten = bytes.clone();
            rotten[segment / Disaster.SEGMENT_BYTES % 2 == 0 ? 20 : bytes.length - 1] ^= 1;
            return rotten;
        });
    }

    /** A message that did not fit would rightly time out while the store hangs. Each takes about 350 bytes of the log. */
    private void nearlyFillTheDisks() {
        long roomBytes = cluster.sites.getFirst().state().counters().get(Counter.ARCHIVE_ROOM_BYTES);
        int count = (int) (roomBytes / 360);
        assertThat(count).as("the burst, which must not shrink unnoticed").isGreaterThanOrEqualTo(275);
        writer.send(count, 300);
    }
}
