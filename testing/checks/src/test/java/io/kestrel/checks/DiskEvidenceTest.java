package io.kestrel.checks;

import static io.kestrel.checks.Disaster.SEGMENT_BYTES;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.archive.CommitRecord;
import io.kestrel.archive.Disk;
import io.kestrel.archive.Segments;
import io.kestrel.archive.TailCopy;
import io.kestrel.checks.Disaster.Site;
import io.kestrel.client.status.NodeState;
import io.kestrel.log.Batch;
import io.kestrel.log.Counter;
import io.kestrel.log.DiskState;
import io.kestrel.log.Frame;
import io.kestrel.log.From;
import io.kestrel.server.replica.StartMode;
import io.kestrel.sim.world.Folder;
import io.kestrel.sim.world.Machine;
import io.kestrel.sim.world.Program;
import java.util.List;
import java.util.zip.CRC32C;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

/** What a start holds against a disk, and for how long. All times are virtual. */
class DiskEvidenceTest extends LossScenario {
    private static final int BLOCK_BYTES = 4096;

    /** Node 0's folder from before node 2 fell behind. */
    private Folder early;

    @Test
    void logThatBreaksOffBeforeALaterSegmentIsMarkedAndCannotBeVouchedFor() {
        loseLeaderAndDamageTheOtherCopy(SEGMENT_BYTES);
        byte[] newest = site(1).drive.folder().syncedBytes(segmentOf(lastPosition()));

        site(1).start();
        assertThat(site(1).state().disk()).isEqualTo(DiskState.LOST);
        assertThat(site(1).drive.folder().syncedBytes(segmentOf(lastPosition())))
                .isEqualTo(newest);
        site(0).wipe();
        site(0).start();
        site(2).start();
        cluster.requireNoLeaderForAWhile();

        site(1).start(cluster.cluster, StartMode.TRUST_DISK);
        assertThat(site(1).lastWords).contains("cannot be trusted");
    }

    @Test
    void nobodyIsElectedWithLessThanADamagedDiskRecordsAsCommitted() {
        loseLeaderAndDamageTheOtherCopy(0);

        site(1).start(cluster.cluster, StartMode.TRUST_DISK);
        assertThat(site(1).lastWords).contains("cannot be trusted");
        site(1).start();
        site(2).start(cluster.cluster, StartMode.TRUST_DISK);
        cluster.requireNoLeaderForAWhile();
        assertThat(count(site(1), Counter.CUT_OFF_BYTES)).isPositive();

        site(0).start();
        requireEverythingAcknowledged();
    }

    /** Two disks of three look intact, so only the damaged one's vote stands in the way. */
    @Test
    void damagedDiskVotesForNoOldCopy() {
        loseLeaderAndDamageTheOtherCopy(0);
        site(0).comeBackWith(early);

        cluster.sites.forEach(Site::start);

        cluster.requireNoLeaderForAWhile();
    }

    @Test
    void logThatLostAllOfItsLastSegmentFromSomePointOnIsNotTakenForTorn() {
        beginNearTheStartOfASegment();
        site(2).kill();
        long first = writer.publish(1).acknowledged.lastKey();
        writer.publish(10);
        cluster.world.runFor(SECOND / 10);
        cluster.sites.forEach(site -> site.comeBackWith(site.backUp()));
        site(0).wipe();
        site(1).drive.folder().truncate(segmentOf(first), (int) (first % SEGMENT_BYTES));

        cluster.sites.forEach(site -> site.start());

        cluster.requireNoLeaderForAWhile();
        assertThat(site(1).state().disk()).isEqualTo(DiskState.LOST);

        flag(2);
        cluster.awaitHealthy();
        assertThat(cluster.trace).anyMatch(line -> line.contains("the stream is known to have reached"));
    }

    /** The block is what a torn write into a new file leaves of a message whose bytes were made to look like a batch. No message lies at a stride's start. */
    @Test
    void falseBatchBeyondTheLogsEndBlocksNoElection() {
        beginNearTheStartOfASegment();
        cluster.sites.forEach(site -> site.comeBackWith(site.backUp()));
        long position = (writer.acknowledged.lastKey() / SEGMENT_BYTES + 1) * SEGMENT_BYTES - BLOCK_BYTES / 2;
        Program planter = site(0).host.start("planter");
        try (Disk.File file = site(0).drive.mount(planter).open(segmentOf(position))) {
            file.write(position % SEGMENT_BYTES, markerThatStatesItsOwnPosition(position), 0, BLOCK_BYTES / 2);
            file.sync();
        }
        planter.kill();

        cluster.sites.forEach(site -> site.start());

        cluster.awaitHealthy();
    }

    /** The record of the commit and the copy of the last block are gone, so only the leader's marker shows what the damage hides. */
    @Test
    void trueMarkerBeyondALostHeaderWithholdsTheVote() {
        beginNearTheStartOfASegment();
        site(2).kill();
        long first = writer.publish(1).acknowledged.lastKey();
        cluster.world.runFor(SECOND / 10);
        cluster.sites.forEach(site -> site.comeBackWith(site.backUp()));
        site(0).wipe();
        site(1).drive.folder().lose(CommitRecord.FILE);
        site(1).drive.folder().lose(TailCopy.FILE);
        int header = (int) (first % SEGMENT_BYTES) - Batch.HEADER_BYTES;
        site(1).drive.folder().overwrite(segmentOf(first), header, new byte[Batch.HEADER_BYTES]);

        cluster.sites.forEach(Site::start);

        cluster.requireNoLeaderForAWhile();
        assertThat(count(site(1), Counter.CUT_OFF_BYTES)).isPositive();
    }

    /** Node 2 has seals of the log that it set aside, and restarts twice before it has copied anything. */
    @Test
    void nodeThatSetItsLogAsideStillHelpsToElectBesideAWipedOne() {
        cluster = new Disaster(1, 3, false, SECOND);
        writer = cluster.writer(1).publish(200);
        cluster.world.runFor(SECOND / 10);
        site(2).kill();
        writer.publish(200);
        cluster.world.runFor(5 * SECOND);
        writer.publish(200);
        cluster.await("the start has expired", () -> site(0).state().oldest() > 6L * SEGMENT_BYTES);
        site(2).drive.delayWritesBy(SECOND / 50);
        site(2).start();
        cluster.await(
                "the log is set aside",
                () -> site(2).drive.folder().names().stream().anyMatch(name -> name.endsWith(".aside")));
        cluster.sites.forEach(site -> site.host.losePower());
        site(2).drive.delayWritesBy(0);
        site(1).wipe();

        site(2).start();
        site(2).start();

        assertThat(site(2).state().durable()).isZero();
        assertThat(site(2).state().disk()).isEqualTo(DiskState.INTACT);
        site(0).start();
        site(1).start();
        cluster.awaitHealthy();
    }

    /** As by {@code cp}, which keeps the inode, so the writer sees nothing. */
    @Test
    void olderCopyThatIsWrittenOverTheNewestSegmentOfEveryRunningNodeIsFoundOut() {
        beginNearTheStartOfASegment();
        String newest = segmentOf(lastPosition());
        List<Folder> backups = cluster.sites.stream().map(Site::backUp).toList();
        writer.publish(5);
        cluster.world.runFor(SECOND / 10);

        cluster.sites.forEach(site ->
                site.drive.folder().overwrite(newest, 0, backups.get(site.id).syncedBytes(newest)));
        cluster.sites.forEach(site -> site.comeBackWith(site.backUp()));
        cluster.sites.forEach(Site::start);

        cluster.requireNoLeaderForAWhile();
    }

    @Test
    void underLoadTheRecordTrailsTheAcknowledgmentsByAFewMilliseconds() {
        begin(1, false);
        site(2).kill();
        // One write of the record takes long.
        site(0).drive.delayWritesBy(SECOND / 5);
        writer.publish(1);
        cluster.world.runFor(SECOND / 50);
        site(0).drive.delayWritesBy(0);
        cluster.world.runFor(SECOND / 5);
        long due = writer.publish(200).acknowledged.lastKey();
        for (long endNs = cluster.world.nowNs() + SECOND / 70; cluster.world.nowNs() < endNs; ) {
            writer.publish(1);
        }
        cluster.sites.forEach(site -> site.comeBackWith(site.backUp()));

        for (int id = 0; id < 2; id++) {
            Program reader = site(id).host.start("reader");
            assertThat(new CommitRecord(site(id).smallFiles(reader)).position(0))
                    .isGreaterThan(due);
        }
    }

    @Test
    void lossIsNotAcceptedWhileTheOnlyCopyIsSoundBeyondItsDamage() {
        Folder sound = loseLeaderAndDamageTheOtherCopy(SEGMENT_BYTES);
        String damaged = segmentOf(lastPosition() - SEGMENT_BYTES);
        site(0).wipe();
        site(1).start();
        site(1).start();
        site(2).start();
        flag(0);

        cluster.await("the node with the flag stops", () -> site(0).lastWords != null);
        assertThat(site(0).lastWords).contains(damaged + " of node 1");

        site(1).kill();
        site(1).drive.folder().restore(damaged, sound);
        site(1).start();
        flag(0);
        requireEverythingAcknowledged();
    }

    @Test
    void backupsThatArePutBackAfterARefusedStartAreStillFoundOut() {
        begin(1, false);
        List<Folder> backups = cluster.sites.stream().map(Site::backUp).toList();
        writer.publish(100);
        cluster.world.runFor(SECOND / 10);
        List<Folder> current = cluster.sites.stream().map(Site::backUp).toList();

        startEveryNodeOn(
                cluster.sites.stream().map(_ -> new Folder(cluster.world)).toList());
        cluster.requireNoLeaderForAWhile();
        startEveryNodeOn(backups);
        cluster.requireNoLeaderForAWhile();

        startEveryNodeOn(current);
        requireEverythingAcknowledged();
    }

    @Test
    void witnessThatIsOnlyOutOfDateIsNotHeldAgainstTheDisk() {
        begin(1, false);
        cluster.sites.forEach(Site::kill);
        List<Machine.Uptime> firstHosts =
                cluster.sites.stream().map(site -> site.host.uptime()).toList();
        cluster.sites.forEach(site -> site.host.losePower());
        cluster.sites.forEach(Site::start);
        cluster.awaitHealthy();
        writer.publish(100);

        for (Site site : cluster.sites) {
            site.host.losePower();
            site.host.resume(firstHosts.get(site.id));
        }
        cluster.sites.forEach(Site::start);

        requireEverythingAcknowledged();
    }

    @Test
    void hostWhoseFolderWasCopiedAndVouchedForNoLongerCounts() {
        begin(1, false);
        Site leader = leader();
        Site moved = site((leader.id + 1) % 3);
        Site third = site((leader.id + 2) % 3);
        moved.kill();
        Machine.Uptime oldHost = moved.host.uptime();
        Folder original = moved.backUp();
        moved.comeBackWith(original);
        moved.start(cluster.cluster, StartMode.TRUST_DISK);
        cluster.world.runFor(SECOND);
        assertThat(count(moved, Counter.VOUCHED_UNCONFIRMED)).isZero();
        third.kill();
        writer.publish(100);
        leader.kill();

        moved.comeBackWith(original);
        moved.host.resume(oldHost);
        moved.start();
        third.start();
        cluster.requireNoLeaderForAWhile();

        leader.start();
        requireEverythingAcknowledged();
    }

    @Test
    void nodesThatWereVouchedForKeepTheirStandingAndTheirWarningUntilTheThirdReturns() {
        begin(1, false);
        cluster.sites.forEach(site -> site.comeBackWith(site.backUp()));
        List<Site> vouched = List.of(site(0), site(1));
        vouched.forEach(site -> site.start(cluster.cluster, StartMode.TRUST_DISK));
        writer.publish(10);
        cluster.world.runFor(SECOND / 10);
        for (Site site : vouched) {
            site.start();
            writer.publish(10);
        }
        assertThat(writer.failures).isEmpty();
        assertThat(vouched).allMatch(site -> count(site, Counter.VOUCHED_UNCONFIRMED) == 1);

        site(2).start();

        cluster.await(
                "the warnings have gone",
                () -> vouched.stream().allMatch(site -> count(site, Counter.VOUCHED_UNCONFIRMED) == 0));
        assertThat(vouched).allMatch(site -> count(site, Counter.SUPERSEDED) == 0);
    }

    @Test
    void twoOfFiveThatAreVouchedForTogetherDoNotConfirmEachOther() {
        cluster = new Disaster(1, 5, false);
        writer = cluster.writer(1).publish(10);
        site(4).kill();
        List<Site> moved = List.of(site(0), site(1));
        moved.forEach(site -> site.comeBackWith(site.backUp()));
        moved.forEach(site -> site.start(cluster.cluster, StartMode.TRUST_DISK));
        assertThat(writer.publish(10).failures).isEmpty();
        cluster.world.runFor(SECOND);
        assertThat(moved).allMatch(site -> count(site, Counter.VOUCHED_UNCONFIRMED) == 1);

        site(4).start();

        cluster.await(
                "the warnings have gone",
                () -> moved.stream().allMatch(site -> count(site, Counter.VOUCHED_UNCONFIRMED) == 0));
    }

    @Test
    void threeOfFiveThatAreVouchedForAdmitAReplacedHost() {
        cluster = new Disaster(1, 5, false);
        writer = cluster.writer(1).publish(10);
        cluster.sites.forEach(Site::kill);
        List<Site> vouched = cluster.sites.subList(0, 3);
        vouched.forEach(site -> site.comeBackWith(site.backUp()));
        vouched.forEach(site -> site.start(cluster.cluster, StartMode.TRUST_DISK));
        writer.publish(10);
        site(3).wipe();
        site(3).start();
        cluster.world.runFor(5 * SECOND);

        site(0).kill();
        cluster.world.runFor(5 * SECOND);

        assertThat(cluster.hasLeader()).as("three of five have a leader").isTrue();
    }

    /** Otherwise the two old hosts and the absent node would be a majority that knows of neither move. */
    @Test
    void hostThatIsAdmittedOnTheWordOfAVouchedOneIsUnconfirmedTooUntilAllAreUp() {
        cluster = new Disaster(1, 5, false);
        writer = cluster.writer(1).publish(10);
        List<Site> others =
                cluster.sites.stream().filter(site -> site != leader()).toList();
        Site absent = others.get(0);
        List<Site> moved = others.subList(1, 3);
        absent.kill();
        moved.getFirst().comeBackWith(moved.getFirst().backUp());
        moved.getFirst().start(cluster.cluster, StartMode.TRUST_DISK);
        moved.getLast().wipe();
        moved.getLast().start();
        cluster.await("it is admitted", () -> count(moved.getLast(), Counter.RECOVERIES) == 1);
        moved.getLast().start();
        cluster.world.runFor(SECOND);
        assertThat(moved).allMatch(site -> count(site, Counter.VOUCHED_UNCONFIRMED) == 1);

        absent.start();

        cluster.await(
                "the warnings have gone",
                () -> moved.stream().allMatch(site -> count(site, Counter.VOUCHED_UNCONFIRMED) == 0));
        requireEverythingAcknowledged();
    }

    /** The absent node may be a candidate that holds a vote, and the original host would give it another. */
    @Test
    void oneOfFiveThatIsVouchedForIsUnconfirmedWhileANodeIsAbsent() {
        cluster = new Disaster(1, 5, false);
        writer = cluster.writer(1).publish(10);
        site(4).kill();
        site(0).comeBackWith(site(0).backUp());
        site(0).start(cluster.cluster, StartMode.TRUST_DISK);
        cluster.world.runFor(SECOND);

        assertThat(count(site(0), Counter.VOUCHED_UNCONFIRMED)).isOne();
    }

    @Test
    void vouchedNodeIsUnconfirmedThoughItIsRebootedAfterItsVoteHasElectedTheLeader() {
        cluster = new Disaster(1, 5, false);
        writer = cluster.writer(1).publish(10);
        cluster.sites.forEach(Site::kill);
        site(2).comeBackWith(site(2).backUp());
        site(0).start();
        site(1).start();
        site(2).start(cluster.cluster, StartMode.TRUST_DISK);
        cluster.await("there is a leader", cluster::hasLeader);
        site(3).start();
        cluster.world.runFor(SECOND);
        assertThat(leader()).isNotSameAs(site(2));

        site(2).comeBackWith(site(2).backUp());
        site(2).start();

        cluster.await("it is admitted", () -> count(site(2), Counter.RECOVERIES) == 1);
        cluster.world.runFor(SECOND);
        assertThat(count(site(2), Counter.VOUCHED_UNCONFIRMED)).isOne();
    }

    /** The folders were copied while the nodes ran, the seals later than the segments. */
    @Test
    void sealsOfALostHistoryAreNotHeldAgainstTheNewOne() {
        begin(1, false);
        List<Folder> backups = cluster.sites.stream().map(Site::backUp).toList();
        writer.publish(300);
        cluster.world.runFor(SECOND / 10);
        for (Site site : cluster.sites) {
            backups.get(site.id).restore("0000000000000000.imprints", site.backUp());
        }
        startEveryNodeOn(backups);
        flag(0);
        cluster.awaitHealthy();
        cluster.writer(2).publish(100);

        cluster.sites.forEach(site -> site.comeBackWith(site.backUp()));
        cluster.sites.forEach(Site::start);
        cluster.awaitHealthy();
        cluster.writer(3).publish(400);
        cluster.world.runFor(5 * SECOND);

        assertThat(cluster.sites).allMatch(site -> count(site, Counter.FORGED_SEGMENTS) == 0);
    }

    /**
     * Node 2 is behind, all lose power, and node 1 has a flipped bit in the last segment, or that many bytes before it.
     * Returns node 1's folder as it was.
     */
    private Folder loseLeaderAndDamageTheOtherCopy(int bytesBack) {
        begin(1, false);
        early = site(0).backUp();
        site(2).kill();
        writer.publish(100);
        while (lastPosition() % SEGMENT_BYTES < SEGMENT_BYTES / 2
                || lastPosition() % SEGMENT_BYTES > SEGMENT_BYTES * 3 / 4) {
            writer.publish(1);
        }
        long flipped =
                writer.acknowledged.ceilingKey(lastPosition() / SEGMENT_BYTES * SEGMENT_BYTES - bytesBack + 2000);
        cluster.world.runFor(SECOND / 10);
        cluster.sites.forEach(site -> site.comeBackWith(site.backUp()));
        Folder sound = site(1).backUp();
        site(1).drive.folder().flipBit(segmentOf(flipped), (int) (flipped % SEGMENT_BYTES), 3);
        return sound;
    }

    private void beginNearTheStartOfASegment() {
        begin(1, false);
        while (writer.acknowledged.lastKey() % SEGMENT_BYTES > BLOCK_BYTES) {
            writer.publish(1);
        }
        cluster.world.runFor(SECOND / 10);
    }

    private static UnsafeBuffer markerThatStatesItsOwnPosition(long position) {
        int length = Batch.HEADER_BYTES + Frame.HEADER_BYTES;
        UnsafeBuffer block = new UnsafeBuffer(new byte[BLOCK_BYTES]);
        block.putInt(4, length);
        block.putLong(8, position);
        block.putInt(20, Integer.MAX_VALUE);
        block.putInt(Batch.HEADER_BYTES, Frame.MARKER << 24);
        block.putLong(Batch.HEADER_BYTES + 8, position);
        CRC32C crc = new CRC32C();
        crc.update(block.byteArray(), 4, length - 4);
        block.putInt(0, (int) crc.getValue());
        return block;
    }

    /** No host reboots. */
    private void startEveryNodeOn(List<Folder> folders) {
        cluster.sites.forEach(Site::kill);
        cluster.sites.forEach(site -> site.drive.replace(folders.get(site.id).copy()));
        cluster.sites.forEach(Site::start);
    }

    private void requireEverythingAcknowledged() {
        cluster.awaitHealthy();
        assertThat(cluster.reader(From.START).awaitOrError(lastPosition()).delivered)
                .containsAllEntriesOf(writer.acknowledged);
    }

    private long lastPosition() {
        return writer.acknowledged.lastKey();
    }

    private static String segmentOf(long position) {
        return Segments.name(position / SEGMENT_BYTES * SEGMENT_BYTES);
    }

    private static long count(Site site, Counter counter) {
        NodeState state = site.state();
        return state.counters().get(counter);
    }
}
