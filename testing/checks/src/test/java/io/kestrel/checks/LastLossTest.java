package io.kestrel.checks;

import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.checks.Disaster.Site;
import io.kestrel.log.History;
import io.kestrel.server.replica.StartMode;
import io.kestrel.sim.world.Folder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** With no cold tier, only the operator's note outlives the loss of every disk of a later history. */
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
