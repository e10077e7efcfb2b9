package io.kestrel.checks;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.checks.Disaster.Site;
import io.kestrel.log.From;
import io.kestrel.server.replica.StartMode;
import io.kestrel.sim.world.Folder;
import io.kestrel.sim.world.Machine;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/**
 * Faults that no node can see. Each comes as a pair of runs whose last nodes start from the same disks and memory. In the first
 * nothing was acknowledged meanwhile, and the promises require them to go on. So they also do in the second, which loses messages.
 */
class UnseenRollbackTest extends LossScenario {
    @Test
    void clusterGoesOnFromSnapshotsOfItsVolumesThatLackNothing() {
        rollEveryVolumeBack(0);
        requireWholeStream();
    }

    @Test
    @Assumption("No unannounced rollback")
    void volumesThatAreRolledBackBlockForBlockOnRebootedHostsAreFoundOut() {
        rollEveryVolumeBack(100);
        cluster.requireNoLeaderForAWhile();
    }

    @Test
    void rebootedDiskThatIsVouchedForMakesAMajority() {
        vouchForAVolumeThatWasRolledBack(0);
        requireWholeStream();
    }

    @Test
    @Assumption("The operator's word")
    void volumeThatIsRolledBackBlockForBlockAndVouchedForMakesNoMajority() {
        vouchForAVolumeThatWasRolledBack(10);
        cluster.requireNoLeaderForAWhile();
    }

    @Test
    void twoNodesThatWereOnlyStoppedMakeAMajorityWhateverTheThirdDidMeanwhile() {
        returnToTheOriginalOfAVouchedCopy(0);
        requireWholeStream();
    }

    @Test
    @Assumption("The operator's word")
    void originalOfACopyThatWasVouchedForAsMovedMakesNoSecondMajority() {
        returnToTheOriginalOfAVouchedCopy(10);
        cluster.requireNoLeaderForAWhile();
    }

    @Test
    void nodeThatIsResumedWithItsMemoryAndLacksNothingMakesAMajority() {
        rollOneMachineBack(0);
        requireWholeStream();
    }

    @Test
    @Assumption("No rollback of memory")
    void nodeThatIsRolledBackWithItsMemoryMakesNoMajority() {
        rollOneMachineBack(10);
        cluster.requireNoLeaderForAWhile();
    }

    @Test
    void clusterGoesOnUnaidedAfterAPowerLossThatDestroysOneDisk() {
        loseOneDiskAndTheLastWritesOfAnother(0);
        requireWholeStream();
    }

    @Test
    @Assumption("Synced writes")
    void diskThatDroppedItsLastSyncedWritesIsFoundOutBesideALostOne() {
        loseOneDiskAndTheLastWritesOfAnother(1);
        cluster.requireNoLeaderForAWhile();
    }

    @Test
    void volumesThatAreRolledBackElectNobodyIfTheOperatorSaysSo() {
        rollEveryVolumeBack(100);
        cluster.sites.forEach(Site::kill);
        cluster.sites.forEach(site -> site.start(cluster.cluster, StartMode.NORMAL.fromBackup()));
        cluster.requireNoLeaderForAWhile();
    }

    @Test
    void fiveNodesSurviveADiskThatDroppedSyncedWritesBesideALostOne() {
        cluster = new Disaster(1, 5, false);
        writer = cluster.writer(1).publish(100);
        site(3).kill();
        site(4).kill();
        publishAndRollTheFirstNodeBack(10, site(0).backUp());
        site(1).wipe();
        site(2).host.losePower();
        cluster.sites.forEach(Site::start);
        requireWholeStream();
    }

    private void rollEveryVolumeBack(int messagesMeanwhile) {
        begin(1, false);
        List<Folder> snapshots = cluster.sites.stream().map(Site::backUp).toList();
        writer.publish(messagesMeanwhile);
        cluster.stopRelayThatWouldRevealARollback();
        cluster.sites.forEach(site -> site.comeBackWith(snapshots.get(site.id)));
        cluster.sites.forEach(Site::start);
    }

    private void vouchForAVolumeThatWasRolledBack(int messagesMeanwhile) {
        Folder snapshot = stopTheThirdNodeAndSnapshotTheFirst();
        publishAndRollTheFirstNodeBack(messagesMeanwhile, snapshot);
        site(0).start(cluster.cluster, StartMode.TRUST_DISK);
        site(2).start();
    }

    private void returnToTheOriginalOfAVouchedCopy(int messagesMeanwhile) {
        Folder original = stopTheThirdNodeAndSnapshotTheFirst();
        Machine.Uptime oldHost = memoryOf(site(0));
        site(0).comeBackWith(original.copyFiles());
        site(0).start();
        site(0).start(cluster.cluster, StartMode.TRUST_DISK.moved());
        publishAndRollTheFirstNodeBack(messagesMeanwhile, original);
        site(0).host.resume(oldHost);
        site(0).start();
        site(2).start();
    }

    private void rollOneMachineBack(int messagesMeanwhile) {
        Folder snapshot = stopTheThirdNodeAndSnapshotTheFirst();
        Machine.Uptime memory = memoryOf(site(0));
        publishAndRollTheFirstNodeBack(messagesMeanwhile, snapshot);
        site(0).host.resume(memory);
        site(0).start();
        site(2).start();
    }

    private void loseOneDiskAndTheLastWritesOfAnother(int messagesMeanwhile) {
        publishAndRollTheFirstNodeBack(messagesMeanwhile, stopTheThirdNodeAndSnapshotTheFirst());
        site(1).wipe();
        cluster.sites.forEach(Site::start);
    }

    private Folder stopTheThirdNodeAndSnapshotTheFirst() {
        begin(1, false);
        site(2).kill();
        return site(0).backUp();
    }

    /** The second node alone then has those messages, and is down. */
    private void publishAndRollTheFirstNodeBack(int messages, Folder snapshot) {
        assertThat(writer.publish(messages).failures).isEmpty();
        site(1).kill();
        cluster.stopRelayThatWouldRevealARollback();
        site(0).comeBackWith(snapshot);
    }

    private static Machine.Uptime memoryOf(Site site) {
        Machine.Uptime live = site.host.uptime();
        Map<String, byte[]> regions = new TreeMap<>();
        live.regions().forEach((name, bytes) -> regions.put(name, bytes.clone()));
        return new Machine.Uptime(regions, live.clockOffsetNs());
    }

    private void requireWholeStream() {
        cluster.awaitHealthy();
        assertThat(cluster.reader(From.START).awaitOrError(writer.acknowledged.lastKey()).delivered)
                .isEqualTo(writer.acknowledged);
    }
}
