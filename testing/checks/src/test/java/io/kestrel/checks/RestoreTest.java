package io.kestrel.checks;

import static io.kestrel.checks.Disaster.SEGMENT_BYTES;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.archive.Disk;
import io.kestrel.archive.Segments;
import io.kestrel.archive.cold.Index;
import io.kestrel.archive.cold.Store;
import io.kestrel.archive.cold.StoreIdentity;
import io.kestrel.archive.cold.StoredHistories;
import io.kestrel.checks.Disaster.Site;
import io.kestrel.log.Counter;
import io.kestrel.log.From;
import io.kestrel.log.History;
import io.kestrel.server.replica.StartMode;
import io.kestrel.sim.world.Folder;
import io.kestrel.sim.world.Program;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a restore starts from: backups of data folders, and the store's record of the latest history. */
class RestoreTest extends LossScenario {
    /** In the record of one jump. */
    private static final int WORDS_BYTES = 40;

    private static final int BYTE_OF_OFFSET = 17;
    private static final int TOP_BYTE_OF_ID = 39;

    /** As in the runbook, every node runs for a while before one is given the flag. */
    @ParameterizedTest
    @CsvSource({"2, false", "3, false", "2, true", "3, true"})
    void backupsOnAMajorityUseNoLostPositionAgain(int backups, boolean hasColdTier) {
        begin(1, hasColdTier);
        List<Folder> folders = cluster.sites.stream().map(Site::backUp).toList();
        SortedMap<Long, String> kept = new TreeMap<>(writer.acknowledged);
        writer.publish(1).program.kill();
        cluster.sites.forEach(Site::wipe);
        for (Site site : cluster.sites) {
            if (site.id < backups) {
                site.comeBackWith(folders.get(site.id));
            }
            site.start(cluster.cluster, site.id < backups ? StartMode.NORMAL.fromBackup() : StartMode.NORMAL);
        }
        cluster.requireNoLeaderForAWhile();
        site(1).start();
        cluster.requireNoLeaderForAWhile();

        flag(0);

        requireKept(kept);
        assertThat(cluster.writer(2).publish(1).acknowledged.firstKey()).isGreaterThan(writer.acknowledged.lastKey());
    }

    @Test
    void backupThatIsBehindTheColdTierMayHaveBothFlags() {
        begin(1, true);
        Folder backup = site(0).backUp();
        writer.publish(400).program.kill();
        cluster.world.runFor(SECOND);
        cluster.sites.forEach(Site::wipe);
        site(0).comeBackWith(backup);
        site(1).start();
        site(2).start();

        site(0).start(cluster.cluster, StartMode.ACCEPT_LOSS.fromBackup());

        requireKept(writer.acknowledged.headMap(writer.acknowledged.lastKey() - 2 * SEGMENT_BYTES));
    }

    @Test
    void backupsAreRestoredFromAStoreThatLostItsIdentityAndWasClaimedAgain() {
        begin(1, true);
        List<Folder> backups = cluster.sites.stream().map(Site::backUp).toList();
        writer.publish(400).program.kill();
        cluster.world.runFor(SECOND);
        cluster.sites.forEach(site -> site.comeBackWith(backups.get(site.id)));
        cluster.bucket.objects().remove(StoreIdentity.NAME);
        cluster.handStoreOver();

        cluster.sites.forEach(site ->
                site.start(cluster.cluster, (site.id == 0 ? StartMode.ACCEPT_LOSS : StartMode.NORMAL).fromBackup()));

        requireKept(writer.acknowledged.headMap(writer.acknowledged.lastKey() - 2 * SEGMENT_BYTES));
        assertThat(cluster.writer(2).publish(2000).failures).isEmpty();
    }

    @Test
    void oneCopyThatRejoinsBeforeTheRaiseRaisesNothing() {
        cluster = Disaster.atEarlierVersion(false);
        site(2).comeBackWith(site(2).backUp());

        site(2).start(cluster.cluster, StartMode.NORMAL.fromBackup());
        cluster.awaitHealthy();

        assertThat(cluster.sites).allMatch(site -> site.counter(Counter.CLUSTER_VERSION) == 8);
    }

    @Test
    void wordOfABackupThatIsLeftInCostsNoNodeItsStanding() {
        begin(1, false);

        cluster.sites.forEach(site -> site.start(cluster.cluster, StartMode.NORMAL.fromBackup()));

        requireKept(writer.acknowledged);
    }

    @Test
    void backupsThatWereStartedWithoutTheWordMayBePutBackAgain() {
        List<Folder> backups = startBackupsPlainlyAndThenAsBackups();
        assertThat(cluster.trace).anyMatch(line -> line.contains("has already run on this backup without"));

        for (Site site : cluster.sites) {
            site.comeBackWith(backups.get(site.id));
            site.start(cluster.cluster, StartMode.NORMAL.fromBackup());
        }
        flag(0);

        requireNoPositionIsUsedAgain();
    }

    @Test
    void wordOfABackupCountsAtItsSecondStart() {
        startBackupsPlainlyAndThenAsBackups();
        flag(0);

        requireNoPositionIsUsedAgain();
    }

    @Test
    void wordThatCameAtTheSecondStartCountsOnlyOnce() {
        startBackupsPlainlyAndThenAsBackups();
        flag(0);
        cluster.awaitHealthy();
        cluster.sites.forEach(Site::kill);

        cluster.sites.forEach(site -> site.start(cluster.cluster, StartMode.NORMAL.fromBackup()));

        requireNoPositionIsUsedAgain();
    }

    /** As the runbook says. What went to the store meanwhile would pass for the rest of the true stream. */
    @Test
    void whatBackupsPublishedWithoutTheWordIsGivenUpOnceTheStoresObjectsAreMovedAside() {
        begin(1, true);
        List<Folder> backups = cluster.sites.stream().map(Site::backUp).toList();
        long lastSegment = site(0).state().durable() / SEGMENT_BYTES * SEGMENT_BYTES;
        writer.program.kill();
        cluster.sites.forEach(site -> site.comeBackWith(backups.get(site.id)));
        cluster.sites.forEach(Site::start);
        Disaster.Writer meanwhile = cluster.writer(3).publish(200);
        cluster.world.runFor(5 * SECOND);
        meanwhile.program.kill();
        cluster.sites.forEach(site -> site.comeBackWith(backups.get(site.id)));

        assertThat(cluster.bucket.objects().keySet().removeIf(name -> Index.segmentOf(name) >= lastSegment))
                .isTrue();
        cluster.sites.forEach(site -> site.start(cluster.cluster, StartMode.NORMAL.fromBackup()));
        flag(0);

        requireKept(writer.acknowledged);
        long reused = meanwhile.acknowledged.firstKey();
        assertThat(cluster.reader(From.position(reused)).awaitOrError(reused).error)
                .contains("was lost");
    }

    @Test
    void currentFolderIsNotOverwrittenWithWhatBackupsHaveUploadedSince() {
        begin(1, true);
        List<Folder> backups = cluster.sites.stream().map(Site::backUp).toList();
        long lastSegment = site(0).state().durable() / SEGMENT_BYTES * SEGMENT_BYTES;
        writer.publish(1).program.kill();
        cluster.world.runFor(SECOND);
        assertThat(site(0).state().durable()).isLessThan(lastSegment + SEGMENT_BYTES);
        Folder current = site(0).backUp();
        cluster.stopRelayThatWouldRevealARollback();
        cluster.sites.forEach(site -> site.comeBackWith(backups.get(site.id)));
        cluster.sites.forEach(Site::start);
        Disaster.Writer meanwhile = cluster.writer(3).publish(200);
        cluster.world.runFor(5 * SECOND);
        meanwhile.program.kill();
        cluster.sites.forEach(Site::wipe);
        site(0).comeBackWith(current);
        site(1).start();
        site(2).start();

        flag(0);

        cluster.await("it refuses", () -> !site(0).runs());
        assertThat(site(0).lastWords).contains("hold different streams");
        cluster.bucket.objects().keySet().removeIf(name -> Index.segmentOf(name) >= lastSegment);
        flag(0);
        requireKept(writer.acknowledged);
    }

    @Test
    void holeBetweenABackupAndAnOlderCopyOfTheStoreIsNamed() {
        begin(1, true);
        writer.publish(3000).program.kill();
        cluster.world.runFor(5 * SECOND);
        Folder backup = site(0).backUp();
        cluster.sites.forEach(Site::wipe);
        cluster.bucket.objects().keySet().removeIf(name -> Index.segmentOf(name) >= 2 * SEGMENT_BYTES);
        site(0).comeBackWith(backup);
        site(1).start();
        site(2).start();

        site(0).start(cluster.cluster, StartMode.ACCEPT_LOSS.fromBackup());

        cluster.awaitHealthy();
        assertThat(cluster.trace).anyMatch(line -> line.contains("cold tier lacks " + Index.name(2 * SEGMENT_BYTES)));
    }

    private List<Folder> startBackupsPlainlyAndThenAsBackups() {
        begin(1, false);
        List<Folder> backups = cluster.sites.stream().map(Site::backUp).toList();
        List<Folder> spares = cluster.sites.stream().map(Site::backUp).toList();
        writer.publish(100).program.kill();
        cluster.sites.forEach(site -> site.comeBackWith(backups.get(site.id)));
        cluster.sites.forEach(Site::start);
        cluster.awaitHealthy();
        cluster.sites.forEach(Site::kill);
        cluster.sites.forEach(site -> site.start(cluster.cluster, StartMode.NORMAL.fromBackup()));
        return spares;
    }

    private void requireNoPositionIsUsedAgain() {
        cluster.awaitHealthy();
        assertThat(cluster.writer(2).publish(1).acknowledged.firstKey()).isGreaterThan(writer.acknowledged.lastKey());
    }

    @Test
    void firstFileThatIsPutBackOnAReplacedNodeIsTakenIntoTheLog() {
        begin(1, false);
        writer.publish(500);
        cluster.world.runFor(SECOND);
        String first = Segments.name(0);
        byte[] backup = site(0).drive.folder().syncedBytes(first);
        cluster.sites.forEach(Site::kill);
        cluster.sites.forEach(site -> site.drive.folder().lose(first));
        cluster.sites.forEach(Site::start);
        cluster.world.runFor(5 * SECOND);
        site(0).wipe();
        site(0).start();
        cluster.world.runFor(5 * SECOND);
        site(0).kill();
        Program operator = site(0).host.start("cp");
        Disk disk = site(0).drive.mount(operator);
        UnsafeBuffer bytes = operator.host().memory().allocate(backup.length);
        bytes.putBytes(0, backup);
        try (Disk.File file = disk.create(first, backup.length)) {
            file.write(0, bytes, 0, backup.length);
            file.sync();
        }
        operator.kill();

        site(0).start();

        cluster.await(
                "every node has it",
                () -> cluster.sites.stream()
                        .allMatch(site -> Arrays.equals(site.drive.folder().syncedBytes(first), backup)
                                && site.state().oldest() == 0));
        requireKept(writer.acknowledged);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void damagedRecordOfTheHistoryCondemnsNoDiskAndIsMended(boolean isInBothCopies) {
        beginALaterHistory();
        byte[] sound = record().clone();
        cluster.sites.forEach(site -> site.comeBackWith(site.backUp()));
        record()[TOP_BYTE_OF_ID] ^= 0x40;
        if (isInBothCopies) {
            record()[sound.length - 1] ^= 1;
        }

        cluster.sites.forEach(Site::start);

        assertThat(cluster.writer(3).publish(1).failures).isEmpty();
        cluster.await("it is mended", () -> Arrays.equals(record(), sound));
        assertThat(cluster.sites).allMatch(Site::runs);
    }

    @Test
    void flippedBitInTheRecordOfTheHistoryMovesNoMessage() {
        SortedMap<Long, String> stored = beginALaterHistory();
        cluster.sites.forEach(Site::kill);
        record()[BYTE_OF_OFFSET] ^= 4;

        acceptTheLossOfEveryDisk();

        requireKept(stored);
    }

    @Test
    void recordOfAnEarlierBuildIsRead() {
        SortedMap<Long, String> stored = beginALaterHistory();
        cluster.sites.forEach(Site::kill);
        makeRecordBare();

        acceptTheLossOfEveryDisk();

        requireKept(stored);
    }

    @Test
    void recordOfAnEarlierBuildIsGivenItsChecksums() {
        beginALaterHistory();
        byte[] sound = record();

        makeRecordBare();

        cluster.await("it is written again", () -> Arrays.equals(record(), sound));
    }

    @ParameterizedTest
    @ValueSource(ints = {TOP_BYTE_OF_ID, TOP_BYTE_OF_ID - 3})
    void recordOfAnEarlierBuildWhoseIdHasRisenCondemnsNoDisk(int damagedByte) {
        beginALaterHistory();
        byte[] sound = record();
        cluster.sites.forEach(site -> site.comeBackWith(site.backUp()));
        byte[] bare = makeRecordBare();
        bare[damagedByte] |= (byte) Integer.lowestOneBit(~bare[damagedByte]);

        cluster.sites.forEach(Site::start);

        assertThat(cluster.writer(3).publish(1).failures).isEmpty();
        cluster.await("it is mended", () -> Arrays.equals(record(), sound));
        assertThat(cluster.sites).allMatch(Site::runs);
    }

    @Test
    void recordOfAnEarlierBuildThatShiftsByAPartOfASegmentIsNotRestoredFrom() {
        requireNoRestoreFromABareRecordWithDamageIn(BYTE_OF_OFFSET);
    }

    @Test
    void bareRecordWhoseJumpHasMovedByWholeSegmentsIsNotRestoredFrom() {
        requireNoRestoreFromABareRecordWithDamageIn(BYTE_OF_OFFSET + 1);
    }

    @Test
    void segmentsConfirmABareRecordButNoneWithAFlippedBit() {
        beginALaterHistory();
        cluster.sites.forEach(Site::kill);
        byte[] bare = makeRecordBare();
        Program tool = cluster.outside.start("restore");
        StoredHistories histories = new StoredHistories(
                cluster.bucket.connect(tool),
                cluster.cluster.settings().geometry(),
                tool.host().memory());
        assertThat(histories.readFormat1(History.ORIGINAL).checked().id()).isEqualTo(cluster.historyId());

        for (int bit = 0; bit < Byte.SIZE * bare.length; bit++) {
            bare[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
            assertThat(histories.readFormat1(History.ORIGINAL).checked())
                    .as("bit %d", bit)
                    .isNull();
            bare[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
        }
    }

    @Test
    void bareRecordWhoseJumpHasExpiredIsUsedOnlyOnTheOperatorsWord() {
        SortedMap<Long, String> stored = beginALaterHistory();
        cluster.sites.forEach(Site::wipe);
        long jump =
                History.read(new UnsafeBuffer(makeRecordBare()), 0, WORDS_BYTES).start();
        String firstKept = Index.name(jump + SEGMENT_BYTES).replace(".index", "");
        cluster.bucket.objects().keySet().removeIf(name -> name.compareTo(firstKept) < 0);
        site(1).start();
        site(2).start();

        flag(0);
        assertThat(site(0).lastWords).contains("--trust-history");
        site(0).start(cluster.cluster, StartMode.ACCEPT_LOSS.withRecords(true, History.ORIGINAL));

        cluster.awaitHealthy();
        SortedMap<Long, String> kept = stored.tailMap(stored.firstKey() + SEGMENT_BYTES);
        assertThat(cluster.reader(From.position(kept.firstKey())).awaitOrError(kept.lastKey()).delivered)
                .containsAllEntriesOf(kept);
    }

    @Test
    void historyOfAnEarlierBuildOwnsItsStoreWithNoOperator() {
        beginALaterHistory();
        cluster.sites.forEach(Site::kill);
        makeRecordBare();

        cluster.sites.forEach(Site::start);
        cluster.world.runFor(11 * SECOND);

        Program tool = cluster.outside.start("tool");
        assertThat(StoreIdentity.readFrom(
                                cluster.bucket.connect(tool), tool.host().memory())
                        .owner())
                .isEqualTo(cluster.historyId());
        assertThat(leader().state().counters()).containsEntry(Counter.COLD_STORE_AWAITS_CLAIM, 0L);
    }

    private void requireNoRestoreFromABareRecordWithDamageIn(int damagedByte) {
        beginALaterHistory();
        cluster.sites.forEach(Site::kill);
        makeRecordBare()[damagedByte] ^= 4;

        assertThatThrownBy(this::acceptTheLossOfEveryDisk).hasStackTraceContaining("history is damaged");
    }

    /** Returns messages of it that are in the store. */
    private SortedMap<Long, String> beginALaterHistory() {
        begin(1, true);
        writer.program.kill();
        acceptTheLossOfEveryDisk();
        writer = cluster.writer(2).publish(400);
        writer.program.kill();
        cluster.world.runFor(SECOND);
        return writer.acknowledged.headMap(writer.acknowledged.firstKey() + 4 * SEGMENT_BYTES);
    }

    private byte[] record() {
        return cluster.bucket.objects().get(cluster.historyRecord());
    }

    /** Leaves the store as an early release would: one record without a checksum, and no owner in the identity. */
    private byte[] makeRecordBare() {
        byte[] bare = Arrays.copyOf(cluster.bucket.objects().remove(cluster.historyRecord()), WORDS_BYTES);
        cluster.bucket.objects().put(StoredHistories.FORMAT_1_RECORD, bare);
        Program release = cluster.outside.start("early release");
        Store store = cluster.bucket.connect(release);
        StoreIdentity.readFrom(store, release.host().memory())
                .ownedBy(StoreIdentity.UNSTATED, 0)
                .writeTo(store, release.host().memory());
        return bare;
    }

    private void requireKept(SortedMap<Long, String> messages) {
        cluster.awaitHealthy();
        assertThat(cluster.reader(From.START).awaitOrError(messages.lastKey()).delivered)
                .containsAllEntriesOf(messages);
    }
}
