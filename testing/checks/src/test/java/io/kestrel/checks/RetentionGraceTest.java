package io.kestrel.checks;

import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.archive.Disk;
import io.kestrel.archive.cold.Index;
import io.kestrel.checks.Disaster.Site;
import io.kestrel.client.Cluster;
import io.kestrel.log.From;
import io.kestrel.server.replica.StartMode;
import io.kestrel.server.retention.RetentionGrace;
import io.kestrel.sim.world.Folder;
import io.kestrel.sim.world.Program;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A retention that may be mistyped is not acted on at once, though the folders have no record of the earlier one. */
class RetentionGraceTest {
    private final Disaster cluster = new Disaster(1, 3, true);
    private final Cluster mistyped = new Cluster(
            cluster.cluster.id(),
            cluster.cluster.nodes(),
            cluster.cluster.relays(),
            Disaster.settings(true, SECOND, Disaster.SEGMENT_BYTES));

    @BeforeEach
    void fillTheStore() {
        cluster.writer(1).publish(3000);
        cluster.world.runFor(SECOND);
        cluster.sites.forEach(Site::kill);
    }

    @Test
    void restoreOnEmptyFoldersExpiresNothing() {
        cluster.sites.forEach(Site::wipe);

        cluster.sites.forEach(
                site -> site.start(mistyped, site.id == 0 ? StartMode.acceptLossIn(0) : StartMode.NORMAL));

        assertThat(keepsTheFirstSegment()).isTrue();
        assertThat(cluster.trace).anyMatch(line -> line.contains("no record of what it was"));
    }

    @Test
    void foldersOfAnEarlierBuildExpireNothingHoweverOftenTheyAreStarted() {
        changeFolders(disk -> disk.delete("retention"));

        for (int start = 0; start < 2; start++) {
            cluster.sites.forEach(site -> site.start(mistyped, StartMode.NORMAL));
            assertThat(keepsTheFirstSegment()).isTrue();
        }
    }

    @Test
    void holeThatAReaderMeetsMeanwhileHidesNothingBeforeIt() {
        long hole = 10L * Disaster.SEGMENT_BYTES;
        cluster.bucket.objects().remove(Index.name(hole));
        cluster.sites.forEach(site -> site.start(mistyped, StartMode.NORMAL));
        cluster.awaitHealthy();
        cluster.world.runFor(2 * SECOND);
        cluster.reader(From.START).awaitOrError(Long.MAX_VALUE);

        Disaster.Reader reader = cluster.reader(From.START);

        cluster.await("it reads", () -> !reader.delivered.isEmpty());
        assertThat(reader.delivered.firstKey()).isLessThan(hole);
    }

    @Test
    void retentionThatTheOperatorConfirmsTakesEffectAtOnce() {
        changeFolders(disk ->
                disk.create(RetentionGrace.CONFIRMATION, disk.blockBytes()).close());

        cluster.sites.forEach(site -> site.start(mistyped, StartMode.NORMAL));

        assertThat(keepsTheFirstSegment()).isFalse();
        cluster.sites.forEach(Site::kill);
        changeFolders(disk -> assertThat(disk.list()).doesNotContain(RetentionGrace.CONFIRMATION));
    }

    @Test
    void backupThatIsOlderThanTheRetentionPutsNothingBackInTheStore() {
        Disaster old = new Disaster(1, 3, true, 20 * SECOND);
        Disaster.Writer writer = old.writer(1).publish(400);
        old.world.runFor(SECOND);
        Folder backup = old.sites.getFirst().backUp();
        writer.publish(2000);
        old.world.runFor(35 * SECOND);
        writer.publish(2000);
        old.world.runFor(11 * SECOND);
        assertThat(old.bucket.objects()).doesNotContainKey(Index.name(0));
        old.sites.forEach(Site::wipe);
        old.sites.getFirst().comeBackWith(backup);

        old.sites.forEach(site -> site.start(old.cluster, site.id == 0 ? StartMode.ACCEPT_LOSS : StartMode.NORMAL));
        old.awaitHealthy();
        old.world.runFor(5 * SECOND);

        assertThat(old.bucket.objects().keySet()).doesNotContain(Index.name(0));
        assertThat(old.reader(From.START)
                        .awaitOrError(writer.acknowledged.lowerKey(
                                old.sites.getFirst().state().oldest()))
                        .error)
                .isNull();
    }

    @Test
    void nodeThatReturnsAfterTheRetentionWasLengthenedPutsNothingBackInTheStore() {
        Disaster old = new Disaster(1, 3, true, 20 * SECOND);
        Disaster.Writer writer = old.writer(1).publish(400);
        old.world.runFor(SECOND);
        Site away = old.sites.getFirst();
        away.kill();
        writer.publish(2000);
        old.world.runFor(35 * SECOND);
        writer.publish(2000);
        old.world.runFor(11 * SECOND);
        assertThat(old.bucket.objects()).doesNotContainKey(Index.name(0));
        Cluster longer = new Cluster(
                old.cluster.id(),
                old.cluster.nodes(),
                old.cluster.relays(),
                Disaster.settings(true, 3600 * SECOND, Disaster.SEGMENT_BYTES));

        old.sites.reversed().forEach(site -> site.start(longer, StartMode.NORMAL));
        old.awaitHealthy();
        old.world.runFor(15 * SECOND);

        assertThat(old.bucket.objects().keySet()).doesNotContain(Index.name(0));
        assertThat(old.reader(From.START).awaitOrError(writer.acknowledged.lastKey()).error)
                .isNull();
    }

    @Test
    void nodeWhoseOldFilesLeaveItNoRoomNamesThem() {
        Disaster old = putBackAFullBackupDuringTheGrace();

        assertThat(old.trace).anyMatch(line -> line.contains("has no room") && line.contains("*.aside"));
    }

    @Test
    @KnownIssue("hang-130")
    void nodeWhoseOldFilesLeaveItNoRoomCatchesUpWithNoOperator() {
        Disaster old = putBackAFullBackupDuringTheGrace();

        assertThat(old.sites.getFirst().state().commit())
                .isGreaterThan(old.sites.getLast().state().commit() - Disaster.SEGMENT_BYTES);
    }

    /** The node that has deleted goes down before the new start is logged, and one of the others cannot vouch for the retention. */
    @Test
    void bareMajorityFindsTheStartThoughOneOfItIsInItsGrace() {
        Disaster old = new Disaster(1, 3, true, 20 * SECOND);
        Disaster.Writer writer = old.writer(1).publish(2000);
        old.world.runFor(15 * SECOND);
        writer.publish(3000);
        old.world.runUntil(() -> !old.bucket.objects().containsKey(Index.name(0)), 30 * SECOND);
        old.sites.forEach(Site::kill);
        old.sites.getFirst().drive.folder().lose("retention");
        old.sites.subList(0, 2).forEach(Site::start);
        old.world.runFor(2 * SECOND);

        Disaster.Reader reader = old.reader(From.START);
        old.world.runFor(15 * SECOND);

        assertThat(reader.delivered.keySet()).contains(writer.acknowledged.lastKey());
    }

    private static Disaster putBackAFullBackupDuringTheGrace() {
        Disaster old = new Disaster(1, 3, true, 20 * SECOND);
        Disaster.Writer filler = old.writer(1).publish(1);
        old.bucket.trouble(_ -> true, 1, 0);
        for (int i = 0; i < 8; i++) {
            filler.send(200, 300);
            old.world.runFor(SECOND);
        }
        filler.program.kill();
        Folder backup = old.sites.getFirst().backUp();
        old.bucket.heal();
        old.world.runFor(2 * SECOND);
        Disaster.Writer writer = old.writer(2).publish(2000);
        old.world.runFor(35 * SECOND);
        writer.publish(2000);
        old.world.runFor(11 * SECOND);
        assertThat(old.bucket.objects()).doesNotContainKey(Index.name(0));
        old.sites.forEach(Site::kill);
        old.sites.getFirst().comeBackWith(backup);
        old.sites.forEach(site -> site.drive.folder().lose("retention"));

        old.sites.forEach(
                site -> site.start(old.cluster, site.id == 0 ? StartMode.NORMAL.fromBackup() : StartMode.NORMAL));
        old.world.runFor(2 * SECOND);
        old.writer(3).publish(500);
        old.world.runFor(15 * SECOND);
        return old;
    }

    private boolean keepsTheFirstSegment() {
        cluster.awaitHealthy();
        cluster.world.runFor(5 * SECOND);
        return cluster.bucket.objects().containsKey(Index.name(0));
    }

    private void changeFolders(Consumer<Disk> change) {
        for (Site site : cluster.sites) {
            Program operator = site.host.start("operator");
            change.accept(site.drive.mount(operator));
            operator.kill();
        }
    }
}
