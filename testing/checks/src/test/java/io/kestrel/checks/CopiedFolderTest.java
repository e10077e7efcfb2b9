package io.kestrel.checks;

import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.checks.Disaster.Site;
import io.kestrel.client.status.NodeState;
import io.kestrel.log.DiskState;
import io.kestrel.log.From;
import io.kestrel.server.Node;
import io.kestrel.server.replica.StartMode;
import io.kestrel.sim.world.Folder;
import io.kestrel.sim.world.Program;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Data folders that were copied file by file, on hosts that have rebooted, so that only the file system shows it. */
class CopiedFolderTest extends LossScenario {
    /** How a backup is put back. */
    enum Tool {
        /** {@code cp -a} into an empty folder. */
        NEW_FOLDER,
        /** {@code cp -a} over the folder: a file that is there keeps its inode. */
        OVERWRITE,
        /** {@code rsync}: a file that differs is replaced, and the others are not touched. */
        REPLACE_CHANGED
    }

    @ParameterizedTest
    @EnumSource
    void backupsThatArePutBackOnRebootedHostsElectNobody(Tool tool) {
        begin(1, false);
        List<Folder> backups = cluster.sites.stream().map(Site::backUp).toList();
        if (tool == Tool.OVERWRITE) {
            // The backups are of stopped nodes, as the runbook asks.
            cluster.sites.forEach(Site::start);
        }
        writer.publish(1);
        cluster.world.runFor(SECOND / 10);

        cluster.sites.forEach(site -> putBack(site, backups.get(site.id), tool));
        cluster.sites.forEach(Site::start);

        cluster.requireNoLeaderForAWhile();
        assertThat(cluster.sites).allMatch(site -> site.state().disk() == DiskState.COPIED);
    }

    /** The command line opens more ports once it has made the node, and before it runs the workers. */
    @Test
    void copiesStayMarkedIfAStartWithMovedFailsBeforeTheNodeRuns() {
        begin(1, false);
        cluster.sites.forEach(site -> site.comeBackWith(site.drive.folder().copyFiles()));
        cluster.sites.forEach(Site::start);
        for (Site site : cluster.sites) {
            site.kill();
            Program failing = site.host.start("node");
            StartMode moved = StartMode.NORMAL.moved();
            new Node(
                            failing.host(),
                            cluster.cluster,
                            cluster.nodeKey(),
                            site.id,
                            site.drive.mount(failing),
                            null,
                            moved)
                    .close();
            failing.kill();
        }

        cluster.sites.forEach(Site::start);

        cluster.requireNoLeaderForAWhile();
        assertThat(cluster.sites).allMatch(site -> site.state().disk() == DiskState.COPIED);
    }

    @Test
    void copyThatHasRunWithMovedNeedsTheFlagNoMoreThoughItMetNoPeer() {
        begin(1, false);
        cluster.sites.forEach(site -> site.comeBackWith(site.drive.folder().copyFiles()));
        for (Site site : cluster.sites) {
            site.start();
            site.start(cluster.cluster, StartMode.NORMAL.moved());
            site.host.losePower();
        }

        cluster.sites.forEach(Site::start);

        cluster.awaitHealthy();
    }

    @Test
    void backupsOfFormatOneThatAreWrittenOverMigratedFoldersElectNobody() {
        begin(1, false);
        List<Folder> backups = cluster.sites.stream().map(Site::backUp).toList();
        backups.forEach(FormatOneFolder::downgrade);
        writer.publish(1);

        cluster.sites.forEach(site -> putBack(site, backups.get(site.id), Tool.OVERWRITE));
        cluster.sites.forEach(Site::start);

        cluster.requireNoLeaderForAWhile();
    }

    @Test
    void backupsOfFormatOneInEmptyFoldersElectNobody() {
        begin(1, false);
        List<Folder> backups = cluster.sites.stream().map(Site::backUp).toList();
        backups.forEach(FormatOneFolder::downgrade);
        writer.publish(1);

        cluster.sites.forEach(site -> putBack(site, backups.get(site.id), Tool.NEW_FOLDER));
        cluster.sites.forEach(Site::start);

        cluster.requireNoLeaderForAWhile();
    }

    @Test
    void movedFlagThatWasLeftInTheServiceFilesDoesNotVouchForBackups() {
        begin(1, false);
        List<Folder> backups = cluster.sites.stream().map(Site::backUp).toList();
        writer.publish(1);
        cluster.sites.forEach(site -> putBack(site, backups.get(site.id), Tool.NEW_FOLDER));

        for (int restart = 0; restart < 2; restart++) {
            cluster.sites.forEach(site -> site.start(cluster.cluster, StartMode.NORMAL.moved()));
            cluster.requireNoLeaderForAWhile();
        }

        assertThat(cluster.sites).allMatch(site -> site.lastWords.contains("without --moved"));
    }

    /** The third node was down, and so shows nothing against the two backups. */
    @Test
    void twoBackupsOfThreeStayUnprovenThroughRestartsUntilTheLossIsAccepted() {
        begin(1, false);
        site(2).kill();
        List<Folder> backups = cluster.sites.stream().map(Site::backUp).toList();
        writer.publish(10).program.kill();
        cluster.sites.subList(0, 2).forEach(site -> putBack(site, backups.get(site.id), Tool.NEW_FOLDER));
        cluster.sites.forEach(Site::start);
        cluster.sites.forEach(site -> site.host.losePower());
        cluster.sites.forEach(Site::start);
        cluster.requireNoLeaderForAWhile();

        flag(2);

        cluster.awaitHealthy();
        assertThat(cluster.writer(2).publish(1).acknowledged.firstKey()).isGreaterThan(writer.acknowledged.lastKey());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void copyIsStillRecognisedAfterAPowerLossAtAnyStepOfItsFirstStart(boolean isOfFormatOne) {
        begin(1, false);
        cluster.sites.forEach(Site::kill);
        Site site = site(0);
        Folder backup = site.backUp();
        if (isOfFormatOne) {
            FormatOneFolder.downgrade(backup);
        }

        boolean hasStarted = false;
        for (int steps = 1; !hasStarted; steps++) {
            putBack(site, backup, Tool.NEW_FOLDER);
            site.drive.crashAfter(steps, site::kill);
            site.start();
            hasStarted = site.runs();
            site.drive.crashAfter(0, null);
            site.host.losePower();
            site.drive.folder().losePowerAndGarbleSectors();
            site.start();

            assertThat(site.state().disk()).as("after step %d", steps).isEqualTo(DiskState.COPIED);
        }
    }

    @Test
    void foldersThatWereOnlyMovedGoOnWithoutAJumpAndThenSurviveAPowerLossUnaided() {
        begin(1, false);
        cluster.sites.forEach(Site::kill);
        cluster.sites.forEach(CopiedFolderTest::move);
        cluster.sites.forEach(Site::start);
        site(0).start(cluster.cluster, StartMode.NORMAL.moved());
        cluster.requireNoLeaderForAWhile();

        site(1).start(cluster.cluster, StartMode.NORMAL.moved());
        requireStreamGoesOn();

        cluster.sites.forEach(site -> site.host.losePower());
        cluster.sites.forEach(Site::start);
        assertThat(cluster.sites).allMatch(site -> site.state().disk() == DiskState.INTACT);
        requireStreamGoesOn();
    }

    @Test
    void foldersThatAreMovedOneAtATimeRejoinUnaided() {
        begin(1, false);
        for (Site site : cluster.sites) {
            move(site);
            site.start();
            assertThat(site.state().disk()).isEqualTo(DiskState.COPIED);
            requireStreamGoesOn();
        }
    }

    @Test
    void oneCopyAmongOriginalsNeedsNoOperatorAfterAPowerLoss() {
        begin(1, false);
        cluster.sites.forEach(site -> site.host.losePower());
        move(site(0));

        cluster.sites.forEach(Site::start);

        requireStreamGoesOn();
    }

    @Test
    void copiesThatTheirWitnessesShowToBeCurrentCountAtOnceAndAsOriginalsFromThenOn() {
        begin(1, false);
        cluster.sites.forEach(Site::kill);
        cluster.sites.forEach(site -> site.drive.replace(site.backUp().copyFiles()));

        cluster.sites.forEach(Site::start);
        assertThat(cluster.sites).noneMatch(site -> site.is(NodeState.Role.RECOVERING));

        cluster.sites.forEach(site -> site.host.losePower());
        cluster.sites.forEach(Site::start);
        requireStreamGoesOn();
    }

    @Test
    void copiesOfFoldersThatWereOnlyFormattedFoundNoSecondStreamUnasked() {
        begin(1, false);
        cluster.sites.forEach(Site::wipe);
        cluster.sites.forEach(Site::format);
        cluster.sites.forEach(CopiedFolderTest::move);
        cluster.sites.forEach(Site::start);
        cluster.requireNoLeaderForAWhile();

        cluster.sites.forEach(site -> site.start(cluster.cluster, StartMode.NORMAL.moved()));

        assertThat(cluster.sites).allMatch(site -> site.state().disk() == DiskState.FORMATTED);
        cluster.awaitHealthy();
    }

    @Test
    void copyIsVouchedForOnlyByAnOperatorWhoSaysThatItWasMoved() {
        begin(1, false);
        cluster.sites.forEach(Site::kill);
        move(site(0));
        site(2).start();

        for (int attempt = 0; attempt < 2; attempt++) {
            site(0).start(cluster.cluster, StartMode.TRUST_DISK);
            cluster.requireNoLeaderForAWhile();
        }
        assertThat(cluster.trace).anyMatch(line -> line.contains("--trust-disk is ignored"));

        site(0).start(cluster.cluster, StartMode.TRUST_DISK.moved());
        requireStreamGoesOn();
    }

    private static void move(Site site) {
        site.kill();
        putBack(site, site.backUp(), Tool.NEW_FOLDER);
    }

    private static void putBack(Site site, Folder backup, Tool tool) {
        site.comeBackWith(tool == Tool.NEW_FOLDER ? backup.copyFiles() : site.backUp());
        Folder folder = site.drive.folder();
        for (String name : backup.names()) {
            if (tool == Tool.OVERWRITE && folder.names().contains(name)) {
                folder.overwrite(name, 0, backup.syncedBytes(name));
            } else if (!Arrays.equals(folder.syncedBytes(name), backup.syncedBytes(name))) {
                folder.restore(name, backup);
            }
        }
    }

    private void requireStreamGoesOn() {
        cluster.awaitHealthy();
        long last = writer.acknowledged.lastKey();
        long next = writer.publish(1).acknowledged.lastKey();
        assertThat(next - last).isBetween(1L, (long) Disaster.SEGMENT_BYTES);
        assertThat(cluster.reader(From.START).awaitOrError(next).delivered).isEqualTo(writer.acknowledged);
    }
}
