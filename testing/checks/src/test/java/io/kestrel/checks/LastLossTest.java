package io.kestrel.checks;

import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.checks.Disaster.Site;
import io.kestrel.client.Cluster;
import io.kestrel.log.DiskState;
import io.kestrel.log.History;
import io.kestrel.server.ownership.StoreClaims;
import io.kestrel.server.replica.StartMode;
import io.kestrel.sim.world.Folder;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Unless a cold store knows of a later history, only the operator's note outlives the loss of its every disk. */
class LastLossTest extends LossScenario {
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void folderWithMessagesThatWereGivenUpFoundsNoHistory(int flagged) {
        begin(1, false);
        Folder shorter = site(0).backUp();
        writer.publish(50).program.kill();
        cluster.world.runFor(SECOND);
        Folder withGivenUp = site(0).backUp();
        restore(shorter, 0, History.ORIGINAL);
        cluster.writer(2).publish(10).program.kill();

        restore(withGivenUp, flagged, site(0).begunHistory());

        cluster.world.runFor(15 * SECOND);
        assertThat(site(flagged).lastWords).contains("node 0 holds messages that were given up");
        assertThat(cluster.hasLeader()).isFalse();
    }

    /** The delays vary which node hears its nonce echoed first. */
    @ParameterizedTest
    @ValueSource(ints = {0, 7, 14, 21, 28, 35, 42, 49})
    void suchAFolderFoundsNoHistoryOnAnOfferThatWasMadeBeforeItCame(int delayMs) {
        begin(1, false);
        Folder shorter = site(0).backUp();
        writer.publish(50).program.kill();
        cluster.world.runFor(SECOND);
        Folder withGivenUp = site(2).backUp();
        restore(shorter, 0, History.ORIGINAL);
        cluster.writer(2).publish(10).program.kill();
        restore(shorter, 0, site(0).begunHistory());
        site(2).comeBackWith(withGivenUp);
        cluster.fabric.cut(site(2).host, site(0).host);
        cluster.world.runFor(delayMs * SECOND / 1000);
        site(2).start(cluster.cluster, StartMode.NORMAL.fromBackup());
        cluster.world.runFor(2 * SECOND);

        cluster.fabric.mend(site(2).host, site(0).host);
        cluster.world.runFor(15 * SECOND);

        assertThat(site(0).lastWords).contains("node 2 holds messages that were given up");
        assertThat(cluster.historyId()).isZero();
    }

    @Test
    void pendingNoteStopsSuchAFolderTooButAsksWhetherItsHistoryBegan() {
        begin(1, false);
        Folder shorter = site(0).backUp();
        writer.publish(50).program.kill();
        cluster.world.runFor(SECOND);
        Folder withGivenUp = site(0).backUp();
        restore(shorter, 0, History.ORIGINAL);
        cluster.writer(2).publish(10).program.kill();

        restore(withGivenUp, 0, StartMode.ACCEPT_LOSS.withPendingLoss(site(0).begunHistory()));
        cluster.world.runFor(15 * SECOND);

        assertThat(site(0).lastWords).contains("last-loss.pending").doesNotContain("cut its");
        assertThat(cluster.hasLeader()).isFalse();
    }

    /** Hosts whose clocks start from the same date at each boot give each restore nearly the same time. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void backupThatIsRestoredAgainUnderAClockThatWentBackGetsLaterPositions(int flagged) {
        begin(1, false);
        writer.program.kill();
        Folder backup = site(0).backUp();
        cluster.world.runFor(10 * SECOND);
        restore(backup, 0, History.ORIGINAL);
        Disaster.Writer first = cluster.writer(2).publish(10);
        first.program.kill();
        cluster.sites.forEach(site -> site.host.jumpWallClock(-5 * SECOND));

        restore(backup, flagged, site(0).begunHistory());

        assertThat(cluster.writer(3).publish(1).acknowledged.firstKey()).isGreaterThan(first.acknowledged.lastKey());
    }

    @Test
    void noteOfALaterHistoryMakesARestoreWaitForAnAbsentNodeUntilThatHistoryIsNamed() {
        begin(1, false);
        Folder backup = site(0).backUp();
        restore(backup, 0, History.ORIGINAL);
        cluster.writer(2).publish(10).program.kill();
        History noted = site(0).begunHistory();

        restore(backup, 0, noted);
        site(1).kill();
        assertThat(cluster.world.runUntil(cluster::hasLeader, 15 * SECOND)).isFalse();

        site(0).start(cluster.cluster, StartMode.acceptLossIn(noted.id()).withRecords(false, noted));
        cluster.awaitHealthy();
    }

    @Test
    void noteOfADrillThatTheStoreHasSettledCondemnsNoRealMessage() {
        begin(1, true);
        Folder shorter = site(0).backUp();
        cluster.world.runFor(SECOND);
        cluster.relay.kill();
        cluster.sites.forEach(Site::kill);
        List<Folder> real = cluster.sites.stream().map(Site::backUp).toList();
        restore(shorter, 0, History.ORIGINAL);
        cluster.awaitHealthy();
        cluster.world.runFor(SECOND);
        History drill = site(0).begunHistory();
        cluster.sites.forEach(site -> site.comeBackWith(real.get(site.id)));
        cluster.storeCommands().claim(false, new StoreClaims.Heir(0, true));
        cluster.sites.forEach(Site::start);
        writer.publish(50).program.kill();
        cluster.world.runFor(SECOND);

        restore(site(0).backUp(), 0, drill);

        cluster.awaitHealthy();
        assertThat(new Recoveries(cluster).replay(9)).isEqualTo(writer.acknowledged);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void storeWithMessagesThatWereGivenUpIsNamedAndNotCopied(boolean hasHadADrill) {
        begin(1, true);
        Folder shorter = site(0).backUp();
        writer.publish(200).program.kill();
        new Recoveries(cluster).seal();
        cluster.sites.forEach(Site::kill);
        cluster.sites.forEach(site -> site.mounted = cluster.mirror);
        Cluster onNewStore = cluster.fileWithStores("mirror");
        cluster.storeCommands(onNewStore).claim(true, new StoreClaims.Heir(0, true));
        restore(shorter, 0, History.ORIGINAL);
        cluster.awaitHealthy();
        cluster.world.runFor(SECOND);
        History noted = site(0).begunHistory();
        cluster.sites.forEach(site -> site.mounted = cluster.bucket);
        if (hasHadADrill) {
            restore(shorter, 0, History.ORIGINAL);
            cluster.await("the drill has a leader", cluster::hasLeader);
            cluster.world.runFor(SECOND);
            cluster.sites.forEach(Site::kill);
            cluster.storeCommands().claim(false, new StoreClaims.Heir(0, true));
        }

        restore(shorter, 0, noted);
        cluster.world.runFor(15 * SECOND);

        assertThat(site(0).lastWords).contains("The cold tier holds messages that were given up");
        assertThat(site(0).state().disk()).isNotEqualTo(DiskState.RESTORED);
    }

    @Test
    void storesRecordOfALaterHistoryMakesARestoreWaitForAnAbsentNodeWithNoNote() {
        begin(1, true);
        Folder backup = site(0).backUp();
        restore(backup, 0, History.ORIGINAL);
        cluster.writer(2).publish(10).program.kill();
        cluster.world.runFor(SECOND);
        long history = cluster.historyId();

        restore(backup, 0, History.ORIGINAL);
        site(1).kill();

        assertThat(cluster.world.runUntil(cluster::hasLeader, 25 * SECOND)).isFalse();
        assertThat(site(0).state().history()).isEqualTo(history);
        assertThat(site(0).runs()).isTrue();
    }

    @Test
    @Assumption("A record of each loss and move survives")
    void folderWithMessagesThatWereGivenUpFoundsNoHistoryThoughTheNoteIsGone() {
        begin(1, false);
        Folder shorter = site(0).backUp();
        writer.publish(50).program.kill();
        cluster.world.runFor(SECOND);
        Folder withGivenUp = site(0).backUp();
        restore(shorter, 0, History.ORIGINAL);
        cluster.awaitHealthy();

        restore(withGivenUp, 0, History.ORIGINAL);

        assertThat(cluster.world.runUntil(cluster::hasLeader, 15 * SECOND)).isFalse();
    }

    private void restore(Folder onNodeZero, int flagged, History noted) {
        restore(onNodeZero, flagged, StartMode.ACCEPT_LOSS.withRecords(false, noted));
    }

    private void restore(Folder onNodeZero, int flagged, StartMode mode) {
        cluster.sites.forEach(Site::wipe);
        site(0).comeBackWith(onNodeZero);
        for (Site site : cluster.sites) {
            site.start(cluster.cluster, site.id == flagged ? mode : StartMode.NORMAL);
        }
    }
}
