package io.kestrel.checks;

import static io.kestrel.checks.Disaster.SEGMENT_BYTES;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.archive.cold.Index;
import io.kestrel.archive.cold.StoreIdentity;
import io.kestrel.checks.Disaster.Site;
import io.kestrel.client.Cluster;
import io.kestrel.log.Counter;
import io.kestrel.log.From;
import io.kestrel.server.ownership.StoreClaims.Heir;
import io.kestrel.server.ownership.StoreInUseCheck;
import io.kestrel.server.replica.StartMode;
import io.kestrel.sim.world.Bucket;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An operator's procedures on the cold stores meet a failure, or a plausible mistake. */
class StoreMishapsTest extends ColdScenario {
    private static final long RETENTION_NS = 100 * SECOND;

    /** The spare hosts have a copy of the folder mounted, but their cluster file still lists the real bucket. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void drillThatSharesOnlyOneStoreWithTheRunningClusterChangesNothingThere(boolean isFromSnapshots) {
        begin(Disaster.withMirror(1, Long.MAX_VALUE));
        publish(10);
        Map<String, byte[]> before = Map.copyOf(cluster.mirror.objects());
        Disaster drill = Disaster.withMirror(1, Long.MAX_VALUE);
        drill.sites.forEach(Site::wipe);
        replaceObjects(drill.bucket, cluster.bucket.objects());
        drill.mirror.shareObjectsOf(cluster.mirror);
        for (Site site : drill.sites) {
            if (isFromSnapshots) {
                site.comeBackWith(cluster.sites.get(site.id).backUp());
            }
            site.start(drill.cluster, isFromSnapshots || site.id > 0 ? StartMode.NORMAL : StartMode.ACCEPT_LOSS);
        }
        cluster.runBeside(drill, 8);

        Disaster.Writer rehearsal = drill.writer(2);
        cluster.runBeside(drill, 1);
        rehearsal.send(100, 500);
        cluster.runBeside(drill, 5);

        cluster.mirror.objects().remove(StoreInUseCheck.NAME);
        assertThat(cluster.mirror.objects().keySet()).isEqualTo(before.keySet());
        assertThat(rehearsal.acknowledged).hasSize(isFromSnapshots ? 100 : 0);
    }

    @Test
    void runningClusterAnswersACallInItsSecondStoreWhileItsFirstIsDown() {
        begin(Disaster.withMirror(1, Long.MAX_VALUE));
        publish(10);
        cluster.bucket.trouble(_ -> true, 1, 0);

        cluster.mirror.objects().put(StoreInUseCheck.NAME, new byte[Long.BYTES]);
        cluster.world.runFor(2 * SECOND);

        assertThat(cluster.mirror.objects().keySet()).doesNotContain(StoreInUseCheck.NAME);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void claimKeepsTheOwnerThoughTheFirstStoresIdentityIsLostOrOld(boolean isLost) {
        begin(Disaster.withMirror(1, Long.MAX_VALUE));
        publish(300);
        byte[] old = cluster.bucket.objects().get(StoreIdentity.NAME);
        loseEveryDiskAndAcceptThat();
        cluster.handStoreOver();
        cluster.world.runFor(11 * SECOND);
        cluster.sites.forEach(Site::kill);

        cluster.bucket.objects().compute(StoreIdentity.NAME, (_, _) -> isLost ? null : old);

        assertThat(cluster.storeCommands().claim(false, Heir.NONE)).isEqualTo(cluster.historyId());
    }

    @Test
    void storeOfAnotherStreamThatIsAddedDoesNotTakeOverAStoreWithoutSegments() {
        Disaster earlier = new Disaster(2, 3, true);
        earlier.writer(1).publish(300);
        earlier.world.runFor(SECOND);
        begin(new Disaster(1, 3, true));
        publish(10);
        replaceObjects(cluster.mirror, earlier.bucket.objects());
        Cluster both = cluster.fileWithStores("bucket", "mirror");

        assertThatThrownBy(() -> cluster.storeCommands(both).claim(true, Heir.NONE))
                .hasMessageContaining("another stream");
    }

    @Test
    void restoreTakesAHistorysRecordFromTheStoreThatHasItSound() {
        begin(Disaster.withMirror(1, Long.MAX_VALUE));
        publish(300);
        restoreAndGoOn();
        publish(300);
        long stored = writer.acknowledged.lowerKey(writer.acknowledged.lastKey() - 2 * SEGMENT_BYTES);
        cluster.sites.forEach(Site::kill);
        cluster.bucket.objects().put(cluster.historyRecord(), new byte[] {1, 2, 3});

        loseEveryDiskAndAcceptThat();

        assertThat(cluster.sites.getFirst().lastWords).isNull();
        assertThat(cluster.reader(From.START).awaitOrError(stored).delivered.headMap(stored))
                .isEqualTo(writer.acknowledged.headMap(stored));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restoreFromAStoreThatWasFilledAfterAnExpiryKnowsWhatHadExpired(boolean wasEmptied) {
        begin(wasEmptied ? Disaster.withMirror(1, RETENTION_NS) : new Disaster(1, 3, true, RETENTION_NS));
        publishOldAndNew();
        cluster.world.runFor(25 * SECOND);
        cluster.mirror.objects().clear();
        Cluster both = cluster.fileWithStores("bucket", "mirror");
        cluster.storeCommands(both).claim(true, Heir.NONE);
        if (!wasEmptied) {
            restartInTurn(both);
        }
        cluster.world.runFor(30 * SECOND);
        assertThat(segmentsIn(cluster.mirror)).isEqualTo(segmentsIn(cluster.bucket));
        long first = segmentsIn(cluster.mirror).getFirst();
        long end = segmentsIn(cluster.mirror).getLast() + SEGMENT_BYTES;

        loseEveryDiskAndAcceptThat(cluster.fileWithStores("mirror"));

        assertThat(first).isPositive();
        requireReplay(writer.acknowledged.subMap(first, end));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restoreKnowsWhatHadExpiredBeforeTheStoreWasHandedOver(boolean isHandedOver) {
        begin(new Disaster(1, 3, true, RETENTION_NS));
        publish(300);
        restoreAndGoOn();
        cluster.sites.forEach(Site::restartWithRetentionConfirmed);
        cluster.awaitHealthy();
        publishOldAndNew();
        cluster.world.runFor(25 * SECOND);
        if (isHandedOver) {
            cluster.handStoreOver();
        }
        cluster.world.runFor(20 * SECOND);
        assertThat(cluster.bucket.objects().containsKey(Index.name(0))).isEqualTo(!isHandedOver);
        assertThat(total(Counter.COLD_START)).isGreaterThan(3 * 12L * SEGMENT_BYTES);

        loseEveryDiskAndAcceptThat();

        long stored = writer.acknowledged.lowerKey(writer.acknowledged.lastKey() - 2 * SEGMENT_BYTES);
        assertThat(cluster.reader(From.START).awaitOrError(stored).error).isNull();
    }

    @Test
    void storeThatIsFilledSlowlyWhileSegmentsExpireEndsUpLikeTheOther() {
        begin(new Disaster(1, 3, true, RETENTION_NS));
        publishOldAndNew();
        Cluster both = cluster.fileWithStores("bucket", "mirror");
        cluster.mirror.hangWrites(name -> Index.segmentOf(name) == 0, 30 * SECOND);
        cluster.mirror.slowUploads(_ -> true, SECOND / 2);
        cluster.storeCommands(both).claim(true, Heir.NONE);

        restartInTurn(both);
        cluster.world.runFor(70 * SECOND);

        assertThat(segmentsIn(cluster.mirror)).doesNotContain(0L).isEqualTo(segmentsIn(cluster.bucket));
        assertThat(total(Counter.COLD_DAMAGED_SEGMENTS)).isZero();
        requireReplay(writer.acknowledged.tailMap(segmentsIn(cluster.mirror).getFirst()));
    }

    @Test
    void legalHoldInOnlyTheSecondStoreKeepsTheSegmentInTheStream() {
        begin(Disaster.withMirror(1, RETENTION_NS));
        long held = 3L * SEGMENT_BYTES;
        cluster.mirror.hold(name -> Index.segmentOf(name) == held);

        publishOldAndNew();
        cluster.world.runFor(60 * SECOND);

        assertThat(cluster.trace).anyMatch(line -> line.contains("legal hold"));
        assertThat(total(Counter.COLD_DAMAGED_SEGMENTS)).isZero();
        requireReplay(writer.acknowledged.tailMap(held));
    }

    @Test
    void claimThatWasInterruptedBetweenTheStoresCanBeRepeated() {
        begin(Disaster.withMirror(1, Long.MAX_VALUE));
        publish(1200);
        cluster.mirror.fill();
        assertThatThrownBy(cluster::handStoreOver).hasMessageContaining("full");
        cluster.mirror.heal();
        cluster.world.runFor(15 * SECOND);
        requireWholeStream();
        assertThat(cluster.trace).anyMatch(line -> line.contains("claim this one again"));

        cluster.handStoreOver();
        cluster.world.runFor(11 * SECOND);

        publish(1200);
        requireWholeStream();
    }

    @Test
    void addedStoreIsFilledThoughOneNodeStillHasTheOldList() {
        begin(new Disaster(1, 3, true));
        publish(1200);
        Cluster both = cluster.fileWithStores("bucket", "mirror");
        cluster.storeCommands(both).claim(true, Heir.NONE);
        cluster.world.runFor(11 * SECOND);
        List<Site> others = cluster.sites.stream()
                .filter(site -> site.counter(Counter.UPLOAD_LEASE_HELD) == 0)
                .toList();

        for (Site site : others) {
            site.start(both, StartMode.NORMAL);
            cluster.awaitHealthy();
        }
        cluster.world.runFor(11 * SECOND);
        publish(1200);
        cluster.world.runFor(60 * SECOND);

        assertThat(others).hasSize(2);
        assertThat(segmentsIn(cluster.mirror)).isEqualTo(segmentsIn(cluster.bucket));
        requireWholeStream();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void otherStoreGetsNewSegmentsWhileOneHangs(boolean isTheFirst) {
        begin(Disaster.withMirror(1, Long.MAX_VALUE));
        Bucket hung = isTheFirst ? cluster.bucket : cluster.mirror;
        publish(50);
        // A simulated thread can stop in the middle of a call only from its second hang on.
        hung.hangCalls(5 * SECOND);
        publish(100);
        cluster.world.runFor(20 * SECOND);

        hung.hangCalls(3600 * SECOND);
        publish(300);
        cluster.world.runFor(60 * SECOND);

        assertThat(segmentsIn(isTheFirst ? cluster.mirror : cluster.bucket).getLast())
                .isGreaterThan(writer.acknowledged.lastKey() - 2 * SEGMENT_BYTES);
    }

    @Test
    void lossWaitsForANodeThatCannotReachTheStoreOnlyUntilItCan() {
        begin(new Disaster(1, 3, true));
        publish(100);
        Site old = cluster.sites.getLast();
        old.comeBackWith(old.backUp());
        publish(300);
        long end = segmentsIn(cluster.bucket).getLast() + SEGMENT_BYTES;
        cluster.sites.subList(0, 2).forEach(Site::wipe);
        cluster.bucket.trouble(host -> host == old.host, 1, 0);

        cluster.sites.forEach(
                site -> site.start(cluster.cluster, site.id == 0 ? StartMode.ACCEPT_LOSS : StartMode.NORMAL));
        assertThat(cluster.world.runUntil(cluster::hasLeader, 30 * SECOND)).isFalse();
        assertThat(cluster.trace)
                .anyMatch(line -> line.contains("has not been found to agree with the cold tier"))
                .anyMatch(line -> line.contains("node 2") && line.contains("the store is down"));

        cluster.bucket.heal();
        cluster.awaitHealthy();
        requireStreamBefore(end);
    }

    /** Each index bears a true signature, as the stream was founded again under the same key. */
    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void objectsThatArePutBackFromAnEarlierStreamsBackupAreNotServedAfterARestore(int count) {
        begin(new Disaster(1, 3, true));
        publish(400);
        Map<String, byte[]> wrongBackup =
                Map.copyOf(cluster.bucket.objects().headMap(Index.stem((long) count * SEGMENT_BYTES)));
        writer.program.kill();
        cluster.relay.kill();
        cluster.sites.forEach(Site::wipe);
        cluster.bucket.objects().clear();
        cluster.forgetStream();
        cluster.sites.forEach(Site::format);
        cluster.sites.forEach(Site::start);
        cluster.awaitHealthy();
        writer = cluster.writer(1);
        publish(1200);
        loseEveryDiskAndAcceptThat();

        cluster.bucket.objects().putAll(wrongBackup);
        cluster.sites.forEach(Site::start);
        cluster.awaitHealthy();

        Disaster.Reader reader =
                cluster.new Reader(cluster.outside, From.START, List.of(cluster.cluster.feedAddress(0)));
        assertThat(reader.awaitOrError(writer.acknowledged.lastKey()).delivered).isEmpty();
    }

    /** The first 500 messages are about to expire when this returns. */
    private void publishOldAndNew() {
        publish(500);
        cluster.world.runFor(RETENTION_NS - 15 * SECOND);
        publish(1200);
    }

    private void restoreAndGoOn() {
        var kept = writer.acknowledged.headMap(segmentsIn(cluster.bucket).getLast() + SEGMENT_BYTES);
        loseEveryDiskAndAcceptThat();
        writer = cluster.writer(2);
        writer.acknowledged.putAll(kept);
    }

    private void restartInTurn(Cluster file) {
        for (Site site : cluster.sites) {
            site.start(file, StartMode.NORMAL);
            cluster.awaitHealthy();
        }
    }

    private void requireReplay(SortedMap<Long, String> expected) {
        Disaster.Reader reader = cluster.reader(From.START).awaitOrError(expected.lastKey());
        assertThat(reader.error).isNull();
        assertThat(reader.delivered).isEqualTo(expected);
    }

    private static void replaceObjects(Bucket store, Map<String, byte[]> objects) {
        store.objects().clear();
        store.objects().putAll(objects);
    }
}
