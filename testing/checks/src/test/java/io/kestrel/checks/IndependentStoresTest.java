package io.kestrel.checks;

import static io.kestrel.checks.Disaster.SEGMENT_BYTES;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.archive.cold.Index;
import io.kestrel.archive.cold.MirroredStore;
import io.kestrel.checks.Disaster.Site;
import io.kestrel.client.Cluster;
import io.kestrel.client.Settings;
import io.kestrel.client.SettingsBuilder;
import io.kestrel.server.audit.Audit;
import io.kestrel.server.audit.ClusterAudit;
import io.kestrel.server.audit.Finding;
import io.kestrel.server.ownership.StoreClaims;
import io.kestrel.server.replica.StartMode;
import io.kestrel.sim.world.Bucket;
import io.kestrel.sim.world.Program;
import io.kestrel.transport.Grant;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Each store of a list gets the whole stream, whatever the other store does, and whatever one node has let go. */
class IndependentStoresTest extends ColdScenario {
    enum Trouble {
        FAILS,
        HANGS,
        IS_SLOW
    }

    @ParameterizedTest
    @EnumSource
    void healthyStoreHasEveryMessageThatIsAMinuteOld(Trouble ofTheOther) {
        begin(Disaster.withMirror(1, Long.MAX_VALUE));
        publish(100);
        // A simulated thread can stop in the middle of a call only from its second hang on.
        cluster.bucket.limitBandwidth(1 << 20, Bucket.Sharing.EACH_CALL);
        publish(100);
        cluster.world.runFor(45 * SECOND);
        switch (ofTheOther) {
            case FAILS -> cluster.bucket.trouble(_ -> true, 1, 0);
            case HANGS -> cluster.bucket.hangCalls(3600 * SECOND);
            case IS_SLOW -> cluster.bucket.slowUploads(_ -> true, 20 * SECOND);
        }

        publish(400);
        cluster.world.runFor(57 * SECOND);

        loseEveryDiskAndAcceptThat(cluster.fileWithStores("mirror"));
        requireWholeStream();
    }

    @Test
    void healthyStoreGetsTheSegmentsThatTheNodeWithTheLowestIdDoesNotUpload() {
        begin(Disaster.withMirror(2, Long.MAX_VALUE));
        publish(100);
        cluster.bucket.trouble(_ -> true, 1, 0);
        cluster.mirror.trouble(cluster.sites.getFirst().host::equals, 1, 0);

        publish(300);
        cluster.world.runFor(30 * SECOND);

        assertThat(segmentsIn(cluster.mirror)).hasSize((int) (writer.acknowledged.lastKey() / SEGMENT_BYTES));
    }

    @Test
    void addedStoreIsAskedForAndGivenWhatOnlyOneNodeHadLetGo() {
        begin(new Disaster(3, 3, false));
        cluster.sites
                .getLast()
                .start(
                        fileWith(settings -> settings.expireBySize(true).diskBudgetBytes(10L * SEGMENT_BYTES)),
                        StartMode.NORMAL);
        publish(900);
        moveTo("bucket");
        publish(300);
        cluster.world.runFor(15 * SECOND);
        assertThat(cluster.sites).allMatch(site -> site.state().oldest() > 0);
        requireWholeStream();

        cluster.mirror.refuseWrites(name -> Index.segmentOf(name) == 0);
        Cluster both = moveTo("bucket", "mirror");
        cluster.world.runFor(60 * SECOND);
        assertThatThrownBy(() -> verify(both))
                .isInstanceOfSatisfying(
                        Finding.class, finding -> assertThat(finding.position()).isZero());

        cluster.mirror.refuseWrites(_ -> false);
        cluster.world.runFor(60 * SECOND);
        verify(both);
        assertThat(segmentsIn(cluster.mirror))
                .isEqualTo(segmentsIn(cluster.bucket))
                .contains(0L);
    }

    @Test
    void oneStoreUnderTwoNamesCannotBeClaimed() {
        begin(new Disaster(4, 3, true));
        StoreClaims commands = cluster.storeCommands(cluster.fileWithStores("bucket", "link"));
        assertThatThrownBy(() -> commands.claim(true, StoreClaims.Heir.NONE))
                .hasMessageContaining("is the same place as");
    }

    @Test
    void nodesThatAreGivenOneStoreUnderTwoNamesSaySoAndConfirmNoSeal() {
        begin(new Disaster(4, 3, true));
        publish(100);
        for (Site site : cluster.sites) {
            site.start(cluster.fileWithStores("bucket", "link"), StartMode.NORMAL);
            cluster.awaitHealthy();
        }
        publish(100);
        assertThatThrownBy(new Recoveries(cluster)::seal).hasMessageContaining("does not yet have the stream");
        assertThat(cluster.trace).anyMatch(line -> line.contains("is the same place as"));
    }

    private Cluster moveTo(String... stores) {
        Settings.Cold cold = new Settings.Cold(
                cluster.fileWithStores(stores).settings().cold().stores(), 2, 0);
        Cluster file = fileWith(settings -> settings.cold(cold).diskBudgetBytes(16L * SEGMENT_BYTES));
        cluster.storeCommands(file).claim(true, new StoreClaims.Heir(cluster.historyId(), false));
        for (Site site : cluster.sites) {
            site.start(file, StartMode.NORMAL);
            cluster.awaitHealthy();
        }
        cluster.world.runFor(15 * SECOND);
        return file;
    }

    private Cluster fileWith(UnaryOperator<SettingsBuilder> change) {
        Cluster file = cluster.cluster;
        return new Cluster(
                file.id(),
                file.nodes(),
                file.relays(),
                change.apply(file.settings().toBuilder()).build());
    }

    private void verify(Cluster file) {
        Program tool = cluster.outside.start("verify");
        try (ClusterAudit audit =
                new ClusterAudit(new Recoveries(cluster).toolHost(tool), file, cluster.key(Grant.Role.ADMIN, 0))) {
            audit.verify(
                    MirroredStore.of(List.of(cluster.bucket.connect(tool), cluster.mirror.connect(tool))),
                    0,
                    null,
                    Audit.Progress.NONE);
        }
    }
}
