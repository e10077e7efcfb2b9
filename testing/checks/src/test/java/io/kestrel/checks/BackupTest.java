package io.kestrel.checks;

import static io.kestrel.checks.Disaster.SEGMENT_BYTES;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.archive.cold.Index;
import io.kestrel.archive.cold.StoreIdentity;
import io.kestrel.archive.cold.UnsignedException;
import io.kestrel.checks.Disaster.Reader;
import io.kestrel.checks.Disaster.Site;
import io.kestrel.checks.Disaster.Writer;
import io.kestrel.client.KestrelException;
import io.kestrel.log.Counter;
import io.kestrel.log.From;
import io.kestrel.server.audit.Audit;
import io.kestrel.server.audit.Finding;
import io.kestrel.server.audit.Head;
import io.kestrel.server.backup.Backup;
import io.kestrel.server.backup.Restore;
import io.kestrel.server.ownership.StoreClaims;
import io.kestrel.server.replica.StartMode;
import io.kestrel.sim.world.Bucket;
import io.kestrel.sim.world.Folder;
import io.kestrel.sim.world.World;
import io.kestrel.transport.Grant;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code backup} and {@code restore}, on a simulated cluster. */
class BackupTest {
    private Disaster cluster;
    private Recoveries operator;
    private Bucket vault;
    private Writer writer;

    @ParameterizedTest
    @ValueSource(ints = {1, 40, 600})
    void restoredNodesWaitForTheOperatorAndThenKeepEveryPositionAndReuseNone(int messages) {
        begin(messages, false).publish(messages);
        Head head = backUp().manifest().head();
        Map<Long, String> kept = new TreeMap<>(writer.acknowledged);
        long lost = writer.publish(5).acknowledged.lastKey();
        Reader reader = cluster.reader(From.START).awaitOrError(lost);
        restoreEveryNode();
        cluster.sites.forEach(Site::start);
        cluster.requireNoLeaderForAWhile();
        operator.acceptLoss();
        assertThat(operator.replay(2)).isEqualTo(kept);
        assertThat(cluster.writer(3).publish(1).acknowledged.firstKey()).isGreaterThan(lost);
        cluster.await("the reader is told", () -> reader.error != null);
        assertThat(reader.error).contains("was lost");
        assertThat(writer.publish(1).failures).hasSize(1);
        operator.verify(head);
    }

    @Test
    void laterBackupAddsOnlyWhatIsNewAndPutsBackWhatIsMissing() {
        begin(2, false).publish(300);
        long firstEnd = backUp().manifest().cut().end();
        byte[] index = vault.objects().get(Index.name(0));
        vault.objects().remove(Index.name(SEGMENT_BYTES));
        writer.publish(100);
        Backup.Result second = backUp();
        assertThat(second.addedBytes()).isEqualTo(second.manifest().cut().end() - firstEnd);
        assertThat(vault.objects().get(Index.name(0))).isSameAs(index);
        restoreEveryNode();
        operator.acceptLoss();
        assertThat(operator.replay(2)).isEqualTo(writer.acknowledged);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void backupsThatFailAtRandomLeaveTheLastFinishedOneWhole(long seed) {
        begin(seed, seed % 2 == 0).publish(30);
        SplittableRandom random = new SplittableRandom(seed);
        backUp();
        Map<Long, String> kept = new TreeMap<>(writer.acknowledged);
        for (int round = 0; round < 6; round++) {
            writer.publish(random.nextInt(200));
            vault.trouble(_ -> true, random.nextDouble(0.05), 0);
            Site victim = cluster.sites.get(random.nextInt(3));
            cluster.world.after(random.nextLong(100 * World.MS), victim::kill);
            try {
                backUp();
                kept.putAll(writer.acknowledged);
            } catch (UncheckedIOException e) {
                assertThat(e).hasMessageMatching("the store is down|.* did not read back .*");
            }
            cluster.world.runFor(100 * World.MS);
            victim.start();
            cluster.awaitHealthy();
        }
        cluster.sites.forEach(Site::wipe);
        vault.trouble(_ -> true, 0.02, 0);
        cluster.sites.stream().limit(1 + random.nextInt(3)).forEach(this::restoreThroughPowerLosses);
        operator.acceptLoss();
        assertThat(operator.replay(2)).containsAllEntriesOf(kept);
    }

    static LongStream seeds() {
        return LongStream.range(100, 100 + Long.getLong("backup.seeds", 12));
    }

    @Test
    void folderThatHasLostItsManifestIsNotTakenForAnEmptyOne() {
        begin(3, false).publish(300);
        backUp();
        vault.objects().remove("manifest");
        Map<String, byte[]> before = Map.copyOf(vault.objects());

        assertThatThrownBy(this::backUp).hasMessageContaining("no manifest");

        assertThat(vault.objects()).isEqualTo(before);
    }

    @Test
    void firstBackupThatNeverFinishedIsNotRestored() {
        begin(3, false).publish(300);
        assertThatThrownBy(() -> backUp(interruptAt(2 * SEGMENT_BYTES))).hasMessage("interrupted");
        assertThatThrownBy(this::restoreEveryNode).hasMessageContaining("never finished");
    }

    @Test
    void noNodeStartsOnAnInterruptedRestoreAndASecondRunCarriesOn() {
        begin(4, false).publish(400);
        backUp();
        cluster.sites.forEach(Site::wipe);
        Site site = cluster.sites.getFirst();
        assertThatThrownBy(() -> restore(site, vault, interruptAt(3 * SEGMENT_BYTES)))
                .hasMessage("interrupted");
        site.start(cluster.cluster, StartMode.ACCEPT_LOSS);
        assertThat(site.lastWords).contains("has not finished");
        restore(site, vault, (start, _, _) -> assertThat(start).isEqualTo(3 * SEGMENT_BYTES));
        assertThat(restore(site).wasPresent()).isTrue();
        operator.acceptLoss();
        assertThat(operator.replay(2)).isEqualTo(writer.acknowledged);
        site.kill();
        assertThatThrownBy(() -> restore(site)).hasMessageContaining("not empty");
    }

    @Test
    void noObjectOfABackupCanBeLostOrDamagedUnnoticed() {
        begin(5, false).publish(130);
        backUp();
        Site site = cluster.sites.getFirst();
        for (Map.Entry<String, byte[]> object : new TreeMap<>(vault.objects()).entrySet()) {
            byte[] flipped = object.getValue().clone();
            flipped[flipped.length / 2] ^= 1;
            for (byte[] damaged : Arrays.asList(null, flipped, Arrays.copyOf(object.getValue(), flipped.length - 1))) {
                vault.objects().compute(object.getKey(), (_, _) -> damaged);
                site.wipe();
                assertThatThrownBy(() -> restore(site), object.getKey())
                        .isInstanceOfAny(Finding.class, KestrelException.class);
            }
            vault.objects().put(object.getKey(), object.getValue());
        }
    }

    @Test
    void noByteOfTheUnfinishedSegmentsLastPieceCanChangeUnnoticed() {
        begin(5, false).publish(3);
        backUp();
        Site site = cluster.sites.getFirst();
        site.wipe();
        byte[] piece = new TreeMap<>(vault.objects()).floorEntry("unfinished/~").getValue();
        for (int at = 0; at < piece.length; at++) {
            piece[at] ^= 1;
            assertThatThrownBy(() -> restore(site), "byte " + at)
                    .isInstanceOfAny(Finding.class, KestrelException.class);
            piece[at] ^= 1;
            site.wipe();
        }
        assertThat(restore(site).wasPresent()).isFalse();
    }

    @Test
    void clusterThatHasLostMessagesCannotOverwriteTheirBackup() {
        begin(6, false).publish(10);
        cluster.world.runFor(SECOND);
        List<Folder> snapshots = cluster.sites.stream().map(Site::backUp).toList();
        writer.publish(10).program.kill();
        backUp();
        Map<String, byte[]> before = Map.copyOf(vault.objects());
        cluster.relay.kill();
        cluster.sites.forEach(site -> site.comeBackWith(snapshots.get(site.id)));
        cluster.sites.forEach(Site::start);
        cluster.forgetStream();
        assertThatThrownBy(this::backUp).hasMessageContaining("holds messages that the cluster does not");
        cluster.writer(2).publish(100);
        assertThatThrownBy(this::backUp).hasMessageContaining("holds messages that the cluster does not");
        restoreEveryNode();
        operator.acceptLoss();
        assertThatThrownBy(this::backUp).hasMessageContaining("another stream or history");
        assertThat(vault.objects()).isEqualTo(before);
    }

    @Test
    void backupThatIsTakenAfterALossKeepsTheJump() {
        begin(7, false).publish(70);
        backUp();
        restoreEveryNode();
        operator.acceptLoss();
        Map<Long, String> kept = new TreeMap<>(writer.acknowledged);
        kept.putAll(cluster.writer(2).publish(100).acknowledged);
        vault = new Bucket(cluster.world, 0);
        Head head = backUp().manifest().head();
        restoreEveryNode();
        operator.acceptLoss();
        assertThat(operator.replay(3)).isEqualTo(kept);
        operator.verify(head);
    }

    @Test
    void coldTierThatIsAheadOfTheBackupSuppliesTheRest() {
        begin(8, true).publish(1200);
        assertThat(backUp().manifest().start()).isZero();
        writer.publish(60);
        operator.seal();
        restoreEveryNode();
        operator.acceptLoss();
        assertThat(operator.replay(2)).isEqualTo(writer.acknowledged);
    }

    @Test
    void clusterThatWasRestoredFromItsColdTierCanBeBackedUpWhole() {
        begin(9, true).publish(1500);
        operator.seal();
        cluster.sites.forEach(Site::wipe);
        cluster.sites.forEach(site -> assertThat(
                        restore(site, cluster.bucket, Audit.Progress.NONE).start())
                .isPositive());
        operator.acceptLoss();
        assertThat(operator.replay(2)).isEqualTo(writer.acknowledged);
        assertThat(backUp().manifest().start()).isZero();
    }

    @Test
    void backupRefillsAColdTierThatWasLostToo() {
        begin(12, true).publish(150);
        Head head = backUp().manifest().head();
        cluster.sites.forEach(Site::wipe);
        cluster.bucket.objects().clear();
        cluster.storeCommands().claim(true, StoreClaims.Heir.NONE);
        restoreEveryNode();
        operator.acceptLoss();
        operator.seal();
        operator.loseEveryDiskAndGoOn();
        assertThat(operator.replay(2)).isEqualTo(writer.acknowledged);
        operator.verify(head);
    }

    @Test
    void nodesThatHaveYetToCopyAnythingDoNotNameAClaimedStoresStream() {
        begin(14, true).publish(1500);
        operator.seal();
        cluster.sites.forEach(Site::wipe);
        cluster.bucket.objects().remove(StoreIdentity.NAME);
        cluster.storeCommands().claim(false, StoreClaims.Heir.NONE);
        Site restored = cluster.sites.getFirst();
        restore(restored, cluster.bucket, Audit.Progress.NONE);
        operator.startAcceptingLoss();
        cluster.await("a node has won", () -> restored.counter(Counter.ELECTIONS_WON) > 0);

        restored.hold("feed", World.SECOND);
        restored.hold("disk-cold-check", World.SECOND);

        cluster.awaitHealthy();
        operator.seal();
        assertThat(operator.replay(2)).isEqualTo(writer.acknowledged);
    }

    @Test
    void restoredNodesAcceptNoLossWhileTheOldClusterUsesTheStoreAndThenTakeAllThatItSealed() {
        begin(13, true).publish(100);
        backUp();
        Disaster old = cluster;
        // The same seed gives the second site the same keys and addresses.
        cluster = new Disaster(13, 3, true);
        restoreEveryNode();
        cluster.bucket.shareObjectsOf(old.bucket);
        Recoveries secondSite = new Recoveries(cluster);
        secondSite.startAcceptingLoss();
        old.runBeside(cluster, 15);
        assertThat(cluster.hasLeader()).isFalse();
        writer.publish(70);
        operator.seal();
        old.sites.forEach(Site::kill);
        secondSite.acceptLoss();
        assertThat(secondSite.replay(2)).isEqualTo(writer.acknowledged);
    }

    @Test
    void restoredNodeJoinsAClusterThatStillRunsAndNothingIsLost() {
        begin(10, false).publish(100);
        backUp();
        writer.publish(100);
        Site site = cluster.sites.getFirst();
        site.wipe();
        restore(site);
        site.start(cluster.cluster, StartMode.ACCEPT_LOSS);
        cluster.awaitHealthy();
        assertThat(cluster.historyId()).isZero();
        assertThat(operator.replay(2)).isEqualTo(writer.acknowledged);
    }

    @Test
    void backupStartsAfterWhatHasExpiredAndRefusesToLeaveAGap() {
        begin(new Disaster(11, 3, false, 2 * SECOND)).publish(600);
        cluster.sites.forEach(Site::restartWithRetentionConfirmed);
        cluster.world.runFor(6 * SECOND);
        long start = backUp().manifest().start();
        assertThat(start).isPositive();
        Map<Long, String> kept = new TreeMap<>(writer.acknowledged.tailMap(start));
        writer.publish(600);
        cluster.world.runFor(6 * SECOND);
        assertThatThrownBy(this::backUp).hasMessageContaining("expired before it was read");
        restoreEveryNode();
        operator.acceptLoss();
        assertThat(operator.replay(2)).isEqualTo(kept);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void backupThatSpansAChangeOfTheNodesKeyIsRestoredUnderYetAnother(boolean hasColdTier) {
        begin(14, hasColdTier).publish(700).program.kill();
        Head first = backUp().manifest().head();
        cluster.replaceNodeKey();
        cluster.sites.forEach(Site::kill);
        cluster.sites.forEach(Site::start);
        cluster.awaitHealthy();
        Map<Long, String> kept = new TreeMap<>(writer.acknowledged);
        kept.putAll(cluster.writer(2).publish(200).acknowledged);
        Head last = backUp().manifest().head();

        cluster.replaceNodeKey();
        assertThatThrownBy(this::restoreEveryNode).isInstanceOf(UnsignedException.class);
        cluster.sites.forEach(site -> operator.restore(site, vault, last, Audit.Progress.NONE));
        operator.acceptLoss();

        assertThat(operator.replay(3)).isEqualTo(kept);
        operator.verify(first);
    }

    private Writer begin(long seed, boolean hasColdTier) {
        return begin(new Disaster(seed, 3, hasColdTier));
    }

    private Writer begin(Disaster made) {
        cluster = made;
        operator = new Recoveries(cluster);
        vault = new Bucket(cluster.world, 0);
        writer = cluster.writer(1);
        return writer;
    }

    private Backup.Result backUp() {
        return backUp(Audit.Progress.NONE);
    }

    private Backup.Result backUp(Audit.Progress progress) {
        return operator.backUp(vault, cluster.key(Grant.Role.SUBSCRIBE, 0), progress);
    }

    private void restoreEveryNode() {
        cluster.sites.forEach(Site::wipe);
        cluster.sites.forEach(this::restore);
    }

    private void restoreThroughPowerLosses(Site site) {
        for (boolean isDone = false; !isDone; site.host.losePower()) {
            try {
                restore(site);
                isDone = true;
            } catch (UncheckedIOException e) {
                assertThat(e).hasMessage("the store is down");
            }
        }
    }

    private Restore.Result restore(Site site) {
        return restore(site, vault, Audit.Progress.NONE);
    }

    private Restore.Result restore(Site site, Bucket from, Audit.Progress copying) {
        return operator.restore(site, from, null, copying);
    }

    private static Audit.Progress interruptAt(long limit) {
        return (_, position, _) -> {
            if (position >= limit) {
                throw new IllegalStateException("interrupted");
            }
        };
    }
}
