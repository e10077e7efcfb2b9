package io.kestrel.checks;

import static io.kestrel.checks.Disaster.SEGMENT_BYTES;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.archive.Segments;
import io.kestrel.archive.cold.ColdImport;
import io.kestrel.archive.cold.ColdReader;
import io.kestrel.archive.cold.Index;
import io.kestrel.archive.cold.Store;
import io.kestrel.archive.cold.StoredTail;
import io.kestrel.checks.Disaster.Site;
import io.kestrel.checks.Disaster.Writer;
import io.kestrel.log.Counters;
import io.kestrel.log.From;
import io.kestrel.log.Geometry;
import io.kestrel.log.History;
import io.kestrel.log.Memory;
import io.kestrel.server.replica.StartMode;
import io.kestrel.sim.world.Folder;
import io.kestrel.sim.world.Program;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code --accept-loss} gives up nothing that survived, and makes no loss where there is none. All times are virtual. */
class AcceptLossKeepsTest extends LossScenario {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void flagThatWasLeftOverDoesNotGiveUpASlowHostWhenTheOthersAreEmpty(boolean hasColdTier) {
        begin(1, hasColdTier);
        writer.publish(200);
        cluster.world.runFor(SECOND);
        site(2).kill();
        site(0).wipe();
        site(1).wipe();
        site(1).start();
        flag(0);
        cluster.world.runFor(11 * SECOND);
        flag(0);
        cluster.world.runFor(11 * SECOND);

        site(2).start();

        requireKept(writer.acknowledged);
    }

    @Test
    void flagThatNamesTheColdTiersHistoryDoesNotGiveUpASlowHost() {
        begin(1, true);
        acceptTheLossOfEveryDisk();
        Writer later = cluster.writer(2).publish(200);
        cluster.world.runFor(6 * SECOND);
        long history = site(2).state().history();
        site(2).kill();
        site(0).wipe();
        site(1).wipe();
        site(1).start();
        site(0).start(cluster.cluster, StartMode.acceptLossIn(history));
        cluster.world.runFor(30 * SECOND);

        site(2).start();

        cluster.world.runFor(15 * SECOND);
        assertThat(site(2).runs()).as(describe()).isTrue();
        requireKept(later.acknowledged);
    }

    @Test
    void flagOnANodeThatIsOnlyBehindTheColdTierLeavesItsStanding() {
        begin(1, true);
        site(1).kill();
        writer.publish(400);
        cluster.world.runFor(SECOND);
        site(2).kill();

        flag(1);

        cluster.awaitHealthy();
        assertThat(site(1).state().history()).isZero();
    }

    @Test
    void flagOnANodeThatIsOnlyBehindTheColdTierLeavesItsDiskUnmarked() {
        begin(1, true);
        site(1).kill();
        writer.publish(400);
        cluster.world.runFor(SECOND);
        cluster.sites.forEach(site -> site.comeBackWith(site.backUp()));
        site(2).wipe();
        site(0).start();
        site(2).start();

        flag(1);

        cluster.awaitHealthy();
        assertThat(site(1).state().history()).isZero();
    }

    @Test
    void flagMakesNoLossOnANodeThatIsRestartedBeforeItHasHeardItsPeers() {
        begin(1, true);
        site(1).kill();
        writer.publish(400);
        cluster.world.runFor(SECOND);
        site(2).kill();

        flag(1);
        flag(1);

        cluster.awaitHealthy();
        assertThat(site(1).state().history()).isZero();
    }

    @Test
    void flagChangesNothingOnTheDiskUntilThePeersHaveBeenHeard() {
        begin(1, true);
        site(1).kill();
        long end = site(1).state().durable();
        writer.publish(400);
        cluster.world.runFor(SECOND);
        cluster.sites.forEach(Site::kill);

        flag(1);
        cluster.world.runFor(15 * SECOND);

        assertThat(site(1).state().durable()).isEqualTo(end);
        site(1).start();
        site(0).start();
        cluster.awaitHealthy();
        assertThat(site(1).state().history()).isZero();
    }

    /** Nothing need be copied from the store. */
    @Test
    void peerThatHasAllOfTheColdTierFoundsTheHistoryAndKeepsThePositions() {
        begin(1, true);
        writer.publish(400);
        cluster.world.runFor(SECOND);
        site(0).wipe();
        site(1).wipe();
        site(1).start();

        flag(0);

        requireKept(writer.acknowledged);
        assertThat(cluster.trace).noneMatch(line -> line.contains("; copying"));
    }

    @Test
    void backupThatIsRestoredAgainStillGivesAllThatItHas() {
        begin(1, true);
        Folder backup = site(0).backUp();
        writer.program.kill();

        for (int restores = 0; restores < 3; restores++) {
            restore(backup);
            requireKept(writer.acknowledged);
            cluster.writer(2 + restores).publish(1).program.kill();
            cluster.world.runFor(SECOND);
        }
    }

    @Test
    void backupThatIsOlderThanTheOneRestoredBeforeGivesAllThatItHas() {
        begin(1, true);
        Folder older = site(0).backUp();
        SortedMap<Long, String> kept = new TreeMap<>(writer.acknowledged);
        leader().start();
        writer.publish(1).program.kill();
        cluster.world.runFor(SECOND);
        restore(site(0).backUp());
        cluster.awaitHealthy();
        cluster.world.runFor(SECOND);

        restore(older);

        requireKept(kept);
    }

    @Test
    void backupThatHoldsWhatWasGivenUpIsRefusedUntilThatIsCutOff() {
        begin(1, true);
        Folder older = site(0).backUp();
        SortedMap<Long, String> kept = new TreeMap<>(writer.acknowledged);
        writer.publish(1).program.kill();
        cluster.world.runFor(SECOND);
        Folder newer = site(0).backUp();
        restore(older);
        cluster.awaitHealthy();
        cluster.world.runFor(SECOND);

        restore(newer);

        Matcher advice = Pattern.compile("cut (\\S+) to (\\d+) bytes").matcher(site(0).lastWords);
        assertThat(advice.find()).isTrue();
        newer.truncate(advice.group(1), Integer.parseInt(advice.group(2)));
        newer.names().stream()
                .filter(name -> Segments.positionOf(name) > Segments.positionOf(advice.group(1)))
                .forEach(newer::lose);
        restore(newer);
        requireKept(kept);
    }

    @Test
    void whatFollowsAWideHoleInTheColdTierIsKept() {
        begin(1, true);
        writer.publish(3000);
        cluster.world.runFor(SECOND);
        long storedEnd = storedEnd();
        cluster.sites.forEach(Site::kill);
        cluster.bucket.objects().keySet().removeIf(name -> {
            long segment = Index.segmentOf(name) / SEGMENT_BYTES;
            return segment >= 4 && segment < 24;
        });

        acceptTheLossOfEveryDisk();

        requireKept(writer.acknowledged.subMap(24L * SEGMENT_BYTES, storedEnd));
    }

    @Test
    void startOfASegmentThatOnlyThisDiskHasIsNotDroppedForWhatTheStoreHasBeyondIt() {
        begin(1, true);
        long segment = unfinishedSegmentWithAMessage();
        Folder behind = site(0).backUp();
        writer.publish(300);
        cluster.world.runFor(SECOND);
        cluster.sites.forEach(Site::wipe);
        cluster.bucket.objects().keySet().removeIf(name -> Index.segmentOf(name) == segment);
        site(0).comeBackWith(behind);

        flag(0);

        assertThat(site(0).lastWords).contains(Index.name(segment));
    }

    @Test
    void startOfASegmentThatOnlyAPeerHasIsNotDropped() {
        begin(1, true);
        long segment = unfinishedSegmentWithAMessage();
        Folder behind = site(1).backUp();
        writer.publish(300);
        cluster.world.runFor(SECOND);
        cluster.sites.forEach(Site::wipe);
        cluster.bucket.objects().keySet().removeIf(name -> Index.segmentOf(name) == segment);
        site(1).comeBackWith(behind);
        site(1).start();
        site(2).start();

        for (int start = 0; start < 2; start++) {
            flag(0);
            cluster.await("it stops", () -> site(0).lastWords != null);
            assertThat(site(0).lastWords).contains("Node 1 has messages in " + Segments.name(segment));
        }
    }

    @Test
    void historyThatTheColdTierLosesIsPutBack() {
        begin(1, true);
        acceptTheLossOfEveryDisk();
        cluster.writer(2).publish(400);
        cluster.world.runFor(SECOND);

        cluster.bucket.objects().remove(cluster.historyRecord());

        cluster.await("it is back", () -> cluster.bucket.objects().containsKey(cluster.historyRecord()));
    }

    @Test
    void segmentsOfAHistoryThatTheColdTierHasLostAreNotGivenUpInSilence() {
        begin(1, true);
        acceptTheLossOfEveryDisk();
        Writer later = cluster.writer(2).publish(400);
        cluster.world.runFor(SECOND);
        cluster.sites.forEach(Site::wipe);
        byte[] history = cluster.bucket.objects().remove(cluster.historyRecord());

        flag(0);
        assertThat(site(0).lastWords).contains("later history");

        cluster.bucket.objects().put(cluster.historyRecord(), history);
        acceptTheLossOfEveryDisk();
        requireKept(later.acknowledged.headMap(later.acknowledged.firstKey() + 4 * SEGMENT_BYTES));
    }

    @Test
    void survivorWithAFullDiskRecyclesWhatIsStoredAsItCopiesFromTheColdTier() {
        begin(1, true);
        writer.publish(2000);
        cluster.world.runFor(SECOND);
        Folder full = site(0).backUp();
        writer.publish(350);
        cluster.world.runFor(SECOND);
        long storedEnd = storedEnd();
        cluster.sites.forEach(Site::wipe);
        site(0).comeBackWith(full);

        flag(0);

        assertThat(segmentFiles(site(0).drive.folder())).isLessThanOrEqualTo(segmentFiles(full));
        site(1).start();
        site(2).start();
        requireKept(writer.acknowledged.headMap(storedEnd));
    }

    @Test
    void survivorWithAFullDiskDoesNotRecycleASegmentWhoseObjectHasRotted() {
        begin(1, true);
        writer.publish(2000);
        cluster.world.runFor(SECOND);
        Folder full = site(0).backUp();
        long oldest = site(0).state().oldest();
        writer.publish(350);
        cluster.world.runFor(SECOND);
        long storedEnd = storedEnd();
        cluster.sites.forEach(Site::wipe);
        site(0).comeBackWith(full);
        cluster.bucket
                .objects()
                .replaceAll((name, bytes) ->
                        Index.segmentOf(name) == oldest && !Index.isName(name) ? new byte[bytes.length] : bytes);

        flag(0);

        site(1).start();
        site(2).start();
        cluster.world.runFor(10 * SECOND);
        requireKept(writer.acknowledged.headMap(storedEnd));
    }

    @Test
    void survivorThatIsFarBehindPutsBackWhatTheStoreHasLostAndCopiesOnlyTheEnd() {
        begin(1, true);
        writer.publish(300);
        cluster.world.runFor(SECOND);
        Folder behind = site(0).backUp();
        writer.publish(3000);
        cluster.world.runFor(SECOND);
        long storedEnd = storedEnd();
        cluster.sites.forEach(Site::wipe);
        cluster.bucket.objects().remove(Index.name(2 * SEGMENT_BYTES));
        site(0).comeBackWith(behind);
        site(0).drive.fill(16L * SEGMENT_BYTES);
        site(1).start();
        site(2).start();

        flag(0);

        requireKept(writer.acknowledged.headMap(storedEnd));
    }

    @Test
    void segmentThatOnlyAPeerOfTheNodeWithTheFlagHasGoesBackToTheColdTier() {
        begin(1, true);
        writer.publish(200);
        cluster.world.runFor(SECOND);
        Folder behind = site(1).backUp();
        writer.publish(3000);
        cluster.world.runFor(SECOND);
        long storedEnd = storedEnd();
        cluster.sites.forEach(Site::wipe);
        cluster.bucket.objects().keySet().removeIf(name -> Index.segmentOf(name) == 2 * SEGMENT_BYTES);
        site(1).comeBackWith(behind);
        site(1).start();
        site(2).start();

        flag(0);

        cluster.await("it is stored", () -> cluster.bucket.objects().containsKey(Index.name(2 * SEGMENT_BYTES)));
        requireKept(writer.acknowledged.headMap(storedEnd));
    }

    @Test
    void onlyCopyGoesOnFromItsFirstFileIfItsRecordOfItsStartIsOlder() {
        begin(1, false);
        writer.publish(500);
        cluster.world.runFor(SECOND);
        Folder copy = site(0).backUp();
        copy.lose(Segments.name(0));
        copy.lose(Segments.name(SEGMENT_BYTES));
        cluster.sites.forEach(Site::wipe);
        site(0).comeBackWith(copy);
        site(1).start();
        site(2).start();

        flag(0);

        cluster.await("the others have a copy", () -> site(1).state().commit() > writer.acknowledged.lastKey());
        requireKept(writer.acknowledged.tailMap(2L * SEGMENT_BYTES));
    }

    @ParameterizedTest
    @ValueSource(ints = {SEGMENT_BYTES * 2, SEGMENT_BYTES * 512})
    void coldTierWithSegmentsOfAnotherSizeIsNotTakenForAnEmptyOne(int segmentBytes) {
        begin(1, true);
        writer.publish(300);
        cluster.world.runFor(SECOND);

        assertThatThrownBy(() -> importWith(segmentBytes)).hasMessageContaining("segments of " + SEGMENT_BYTES);
    }

    @Test
    void lastIndexThatIsDamagedIsNamedAndNotTakenForTheEnd() {
        begin(1, true);
        writer.publish(300);
        cluster.world.runFor(SECOND);
        String last = Index.name(storedEnd() - SEGMENT_BYTES);

        cluster.bucket.objects().get(last)[30] ^= 1;

        assertThatThrownBy(() -> importWith(SEGMENT_BYTES)).hasMessageContaining(last);
    }

    private void restore(Folder backup) {
        cluster.sites.forEach(Site::wipe);
        site(0).comeBackWith(backup);
        flag(0);
        site(1).start();
        site(2).start();
    }

    /** What a start with the flag does first, on an empty folder. */
    private ColdImport importWith(int segmentBytes) {
        cluster.sites.forEach(Site::wipe);
        Program program = site(0).host.start("import");
        Memory memory = program.host().memory();
        Segments segments = new Segments(site(0).smallFiles(program), Geometry.of(segmentBytes), new Counters());
        Store store = cluster.bucket.connect(program);
        StoredTail tail =
                new StoredTail(store, StoredTail.FOLDER, segments.geometry(), memory, null).list(History.ORIGINAL);
        return new ColdImport(new ColdReader(store, segments.geometry(), memory), tail, segments, memory, 0);
    }

    private long storedEnd() {
        return cluster.bucket.objects().keySet().stream().filter(Index::isName).count() * SEGMENT_BYTES;
    }

    private static long segmentFiles(Folder folder) {
        return folder.names().stream()
                .filter(name -> Segments.positionOf(name) >= 0)
                .count();
    }

    private void requireKept(SortedMap<Long, String> messages) {
        cluster.awaitHealthy();
        assertThat(cluster.sites).as(describe()).allMatch(Site::runs);
        assertThat(cluster.reader(From.position(messages.firstKey())).awaitOrError(messages.lastKey()).delivered)
                .containsAllEntriesOf(messages);
    }

    /** The marker after the last message may have begun another segment. */
    private long unfinishedSegmentWithAMessage() {
        while (writer.acknowledged.lastKey() / SEGMENT_BYTES != site(0).state().durable() / SEGMENT_BYTES) {
            writer.publish(1);
            cluster.world.runFor(SECOND / 10);
        }
        return writer.acknowledged.lastKey() / SEGMENT_BYTES * SEGMENT_BYTES;
    }
}
