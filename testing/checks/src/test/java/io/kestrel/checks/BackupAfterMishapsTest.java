package io.kestrel.checks;

import static io.kestrel.checks.Disaster.SEGMENT_BYTES;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.archive.Hash;
import io.kestrel.archive.cold.Index;
import io.kestrel.archive.cold.StoredTail;
import io.kestrel.archive.cold.UnsignedException;
import io.kestrel.checks.Disaster.Site;
import io.kestrel.client.Cluster;
import io.kestrel.log.From;
import io.kestrel.server.audit.Audit;
import io.kestrel.server.audit.Head;
import io.kestrel.server.audit.ManualExpiry;
import io.kestrel.server.backup.Restore;
import io.kestrel.server.backup.RestoreSource;
import io.kestrel.server.ownership.StoreClaims;
import io.kestrel.server.replica.StartMode;
import io.kestrel.sim.world.Bucket;
import io.kestrel.sim.world.ObjectDamage;
import io.kestrel.sim.world.Program;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Key;
import java.util.List;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Seals, backups and restores after something else has gone wrong: a hole, a wrong cluster file, new disks, or a second loss. */
class BackupAfterMishapsTest extends ColdScenario {
    private Recoveries operator;
    private Bucket vault;
    private Site first;

    @BeforeEach
    void begin() {
        begin(new Disaster(1, 3, true));
        operator = new Recoveries(cluster);
        vault = new Bucket(cluster.world, 0);
        first = cluster.sites.getFirst();
    }

    @Test
    void backupRefusesAClusterFileWithAnotherSegmentSizeBeforeItWritesAnything() {
        writer.publish(3);
        assertThatThrownBy(() -> backUp(operatorsFile(2 * SEGMENT_BYTES), OptionalLong.empty()))
                .hasMessageContaining("The nodes have segments of " + SEGMENT_BYTES);
        assertThat(vault.objects()).isEmpty();
    }

    @Test
    void secondRestoreKeepsEveryPositionThoughItsNodeIsStartedTwice() {
        writer.publish(70).program.kill();
        Head head = backUp(cluster.cluster, OptionalLong.empty());
        restoreFirstNode(vault, head);
        operator.acceptLoss();
        cluster.world.runFor(SECOND);
        cluster.handStoreOver();
        restoreFirstNode(vault, head);
        first.start(cluster.cluster, StartMode.ACCEPT_LOSS);
        cluster.world.runFor(SECOND);
        operator.acceptLoss();
        assertThat(operator.replay(2)).isEqualTo(writer.acknowledged);
        assertThat(first.begunHistory().start()).isGreaterThanOrEqualTo(head.position());
    }

    @Test
    void storeWhoseKeyChangedInItsLastSegmentIsProvenByBothKeysTogether() {
        publish(70);
        Key earlier = cluster.nodeKey();
        writer.program.kill();
        cluster.replaceNodeKey();
        cluster.sites.forEach(Site::kill);
        cluster.sites.forEach(Site::start);
        cluster.awaitHealthy();
        operator.seal();
        assertThatThrownBy(() -> prove(earlier)).isInstanceOf(UnsignedException.class);
        assertThatThrownBy(() -> prove(cluster.nodeKey())).isInstanceOf(UnsignedException.class);
        prove(earlier, cluster.nodeKey());
    }

    @Test
    void restoreStartsAfterAnUploadThatNeverFinishedAndNamesIt() {
        publish(300);
        Head sealed = operator.seal();
        cluster.bucket.refuseWrites(name -> name.startsWith(StoredTail.FOLDER));
        publish(200);
        long hole = segmentsIn(cluster.bucket).getLast() - SEGMENT_BYTES;
        cluster.bucket.objects().keySet().removeIf(name -> Index.segmentOf(name) == hole);
        assertThatThrownBy(() -> restoreFirstNode(cluster.bucket, new Head(sealed.position(), Hash.ORIGIN)))
                .hasMessageContaining("not what the kept head stands for");
        assertThat(restoreFirstNode(cluster.bucket, sealed).holes()).containsExactly(hole);
        operator.acceptLoss();
        requireMessagesIn(hole + SEGMENT_BYTES, hole + 2 * SEGMENT_BYTES);
    }

    @Test
    void firstBackupCanStartAfterWhatIsLostForGood() {
        publish(1200);
        cluster.bucket.objects().keySet().removeIf(name -> Index.segmentOf(name) == 0);
        assertThatThrownBy(() -> backUp(cluster.cluster, OptionalLong.empty())).hasMessageContaining("--start");
        Head head = backUp(cluster.cluster, OptionalLong.of(writer.acknowledged.lastKey()));
        restoreFirstNode(vault, head);
        operator.acceptLoss();
        requireMessagesIn(SEGMENT_BYTES, head.position());
    }

    @Test
    void backupNeedsNoAccessToTheStoreThoughEveryDiskHasBeenReplaced() {
        publish(1200);
        for (Site site : cluster.sites) {
            site.wipe();
            site.start();
            cluster.awaitHealthy();
            cluster.world.runFor(2 * SECOND);
        }
        backUp(operatorsFile(SEGMENT_BYTES), OptionalLong.empty());
        assertThat(segmentsIn(vault)).isEqualTo(segmentsIn(cluster.bucket)).contains(0L);
    }

    @Test
    void folderOfAnInterruptedBackupCanBecomeTheStore() {
        publish(300);
        var finished = new TreeMap<>(writer.acknowledged);
        Head head = backUp(cluster.cluster, OptionalLong.empty());
        publish(300);
        vault.refuseWrites("manifest"::equals);
        assertThatThrownBy(() -> backUp(cluster.cluster, OptionalLong.empty())).hasMessageContaining("manifest");
        makeTheBackupTheStore();

        restoreFirstNode(vault, head);
        operator.acceptLoss();
        assertThat(operator.replay(2)).isEqualTo(finished);

        cluster.handStoreOver();
        writer = cluster.writer(3);
        publish(900);
        operator.seal();
        operator.verify(head);
    }

    @Test
    void storeThatWasMadeFromALaterBackupThanTheRestoredOneIsNeitherCutShortNorCalledForged() {
        publish(300);
        Head head = backUp(cluster.cluster, OptionalLong.empty());
        Bucket earlier = new Bucket(cluster.world, 0);
        earlier.objects().putAll(vault.objects());
        publish(300);
        backUp(cluster.cluster, OptionalLong.empty());
        makeTheBackupTheStore();

        restoreFirstNode(earlier, head);
        operator.startAcceptingLoss();
        cluster.await("the node stops", () -> first.lastWords != null);

        assertThat(first.lastWords).contains("restore this node from that backup");
    }

    @Test
    void backupPutsBackItsRecordOfTheHistory() {
        writer.publish(70).program.kill();
        operator.seal();
        operator.loseEveryDiskAndGoOn();
        backUp(cluster.cluster, OptionalLong.empty());
        assertThat(vault.objects().remove(cluster.historyRecord())).isNotNull();
        backUp(cluster.cluster, OptionalLong.empty());
        assertThat(vault.objects().keySet()).contains(cluster.historyRecord());
    }

    @Test
    void lossIsAcceptedOnAnEmptyFolderIfAPeerHasRestoredTheBackupThatIsNowTheStore() {
        publish(300);
        Head head = backUp(cluster.cluster, OptionalLong.empty());
        makeTheBackupTheStore();

        operator.restore(cluster.sites.getLast(), vault, head, Audit.Progress.NONE);
        operator.acceptLoss();

        assertThat(operator.replay(2)).isEqualTo(writer.acknowledged);
    }

    @Test
    void expireRefusesAClusterFileWithAnotherSegmentSize() {
        publish(600);
        try (ManualExpiry expiry = new ManualExpiry(
                operator.toolHost(cluster.outside.start("expire")),
                operatorsFile(4 * SEGMENT_BYTES),
                cluster.key(Grant.Role.ADMIN, 0),
                SECOND)) {
            assertThatThrownBy(() -> expiry.plan(From.position(2 * SEGMENT_BYTES)))
                    .hasMessageContaining("The nodes have segments of " + SEGMENT_BYTES);
        }
    }

    @Test
    void storeThatWasMadeFromABackupIsBelievedAtTheNextLoss() {
        goOnWithTheBackupAsTheStore();
        cluster.handStoreOver();
        cluster.world.runFor(11 * SECOND);
        operator.seal();
        prove(cluster.nodeKey());
    }

    @Test
    void storeThatWasMadeFromABackupIsBelievedBeforeItIsHandedOver() {
        goOnWithTheBackupAsTheStore();
        cluster.sites.forEach(Site::kill);
        cluster.storeCommands().claim(false, new StoreClaims.Heir(cluster.historyId(), true));
        assertThatCode(() -> prove(cluster.nodeKey())).doesNotThrowAnyException();
    }

    @Test
    void storeThatWasMadeFromABackupRestoresWholeAfterTwoMoreLosses() {
        goOnWithTheBackupAsTheStore();

        operator.loseEveryDiskAndGoOn();
        operator.loseEveryDiskAndGoOn();

        assertThat(operator.replay(9)).isEqualTo(writer.acknowledged);
    }

    @Test
    void voucherDoesNotCoverAForgedSegment() {
        goOnWithTheBackupAsTheStore();
        cluster.sites.forEach(Site::kill);
        cluster.storeCommands().claim(false, new StoreClaims.Heir(cluster.historyId(), true));

        damage(cluster.bucket, segmentsIn(cluster.bucket).size() - 1, ObjectDamage.FORGED_AND_RESEALED);

        assertThatThrownBy(() -> prove(cluster.nodeKey())).isInstanceOf(UnsignedException.class);
    }

    private void goOnWithTheBackupAsTheStore() {
        publish(300);
        Head head = backUp(cluster.cluster, OptionalLong.empty());
        makeTheBackupTheStore();
        restoreFirstNode(vault, head);
        operator.acceptLoss();
        operator.seal();
    }

    private void makeTheBackupTheStore() {
        writer.program.kill();
        cluster.sites.forEach(Site::wipe);
        cluster.bucket.objects().clear();
        cluster.bucket.objects().putAll(vault.objects());
        cluster.bucket.objects().keySet().removeIf(name -> name.startsWith("unfinished/"));
        cluster.storeCommands().claim(false, new StoreClaims.Heir(0, true));
    }

    private void requireMessagesIn(long from, long end) {
        var wanted = writer.acknowledged.subMap(from, end);
        assertThat(cluster.reader(From.position(wanted.firstKey())).awaitOrError(wanted.lastKey()).delivered)
                .containsAllEntriesOf(wanted);
    }

    private void prove(Key... keys) {
        Program tool = cluster.outside.start("restore");
        RestoreSource.open(tool.host(), cluster.cluster, cluster.bucket.connect(tool), true, () -> List.of(keys))
                .requireProof(null);
    }

    /** It names no cold store. */
    private Cluster operatorsFile(int segmentBytes) {
        Cluster file = cluster.cluster;
        return new Cluster(
                file.id(), file.nodes(), file.relays(), Disaster.settings(false, Long.MAX_VALUE, segmentBytes));
    }

    private Head backUp(Cluster file, OptionalLong from) {
        return operator.backUp(vault, cluster.key(Grant.Role.ADMIN, 0), file, from, Audit.Progress.NONE)
                .manifest()
                .head();
    }

    private Restore.Result restoreFirstNode(Bucket from, Head kept) {
        cluster.sites.forEach(Site::wipe);
        return operator.restore(first, from, kept, Audit.Progress.NONE);
    }
}
