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
import io.kestrel.log.Counter;
import io.kestrel.log.From;
import io.kestrel.server.audit.Audit;
import io.kestrel.server.audit.ClusterAudit;
import io.kestrel.server.audit.Finding;
import io.kestrel.server.ownership.StoreClaims;
import io.kestrel.server.replica.StartMode;
import io.kestrel.sim.world.Bucket;
import io.kestrel.sim.world.ObjectDamage;
import io.kestrel.sim.world.Program;
import io.kestrel.transport.Grant;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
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

    @Test
    void sealAfterARestoreWaitsUntilEachStoreHasWhatItMissedInAnOutage() {
        begin(Disaster.withMirror(9, Long.MAX_VALUE));
        publish(100);
        cluster.mirror.trouble(_ -> true, 1, 0);
        publish(400);
        cluster.world.runFor(40 * SECOND);
        cluster.mirror.heal();
        cluster.mirror.refuseWrites(name -> Index.segmentOf(name) == 3 * SEGMENT_BYTES);
        Recoveries operator = new Recoveries(cluster);
        cluster.sites.forEach(Site::wipe);
        operator.restore(cluster.sites.getFirst(), cluster.bucket, null, Audit.Progress.NONE);
        operator.acceptLoss();
        assertThatThrownBy(operator::seal).hasMessageContaining("does not yet have the stream");
        cluster.mirror.refuseWrites(_ -> false);
        cluster.world.runFor(60 * SECOND);
        operator.seal();
    }

    @Test
    void objectThatCanBeNeitherOpenedNorReplacedIsReportedAndHoldsUpNoOther() {
        begin(Disaster.withMirror(5, Long.MAX_VALUE));
        publish(1200);
        byte[] forbidden = cluster.mirror
                .objects()
                .ceilingEntry(Index.stem(2 * SEGMENT_BYTES))
                .getValue();
        cluster.mirror.refuseReads(bytes -> bytes == forbidden);
        cluster.mirror.refuseWrites(name -> Index.segmentOf(name) == 2 * SEGMENT_BYTES);
        cluster.world.runFor(60 * SECOND);
        assertThat(total(Counter.COLD_DAMAGED_SEGMENTS)).isPositive();
        damage(cluster.bucket, 5, ObjectDamage.OBJECT_ROTS);
        assertThat(cluster.world.runUntil(() -> total(Counter.COLD_COPIES_MENDED) > 0, 90 * SECOND))
                .isTrue();
    }

    @Test
    void readsThatHangInOneStoreLeaveThreadsForTheOther() {
        begin(Disaster.withMirror(6, Long.MAX_VALUE));
        publish(1200);
        // A simulated thread can stop in the middle of a call only from its second hang on.
        for (long hangNs : new long[] {2 * SECOND, 3600 * SECOND}) {
            cluster.bucket.hangCalls(hangNs);
            List<Disaster.Reader> early = IntStream.range(0, 4)
                    .mapToObj(i -> From.position(writer.acknowledged.ceilingKey((long) i * SEGMENT_BYTES)))
                    .flatMap(from -> cluster.readersOnEveryPath(from).stream())
                    .toList();
            cluster.world.runFor(12 * SECOND);
            early.forEach(reader -> reader.program.kill());
        }
        requireWholeStream();
    }

    @Test
    void nodesThatStartBesideAHungStoreLearnWhereTheStreamStarts() {
        begin(Disaster.withMirror(7, 100 * SECOND));
        publish(200);
        cluster.world.runFor(90 * SECOND);
        publish(1000);
        cluster.world.runFor(25 * SECOND);
        long start = segmentsIn(cluster.bucket).getFirst();
        assertThat(start).isPositive();
        cluster.mirror.hangCalls(SECOND);
        cluster.sites.forEach(Site::start);
        // As if it hung in its first call, which a simulated thread cannot.
        cluster.sites.forEach(site -> site.hold("disk-cold-expiry", 3600 * SECOND));
        cluster.world.runFor(2 * SECOND);
        cluster.mirror.hangCalls(3600 * SECOND);
        cluster.await(
                "the start is known",
                () -> cluster.sites.stream().allMatch(site -> site.counter(Counter.COLD_START) == start));
    }

    @Test
    void nodeThatHadLetGoBySizeCallsNothingExpiredThatItsPeersHaveJustUploaded() {
        begin(new Disaster(8, 3, false));
        Site small = cluster.sites.getLast();
        small.start(
                fileWith(settings -> settings.expireBySize(true).diskBudgetBytes(10L * SEGMENT_BYTES)),
                StartMode.NORMAL);
        publish(1500);
        cluster.bucket.refuseWrites(name -> Index.segmentOf(name) >= 0);
        moveTo("bucket");
        small.hold("disk-cold-expiry", 9 * SECOND);
        cluster.bucket.refuseWrites(_ -> false);
        cluster.await(
                "the peers recycle",
                () -> cluster.sites.stream().allMatch(site -> site.state().oldest() > 0));
        cluster.world.runFor(2 * SECOND);
        Disaster.Reader tied = cluster
        .new Reader(
                cluster.outside,
                From.position(writer.acknowledged.firstKey()),
                List.of(cluster.cluster.feedAddress(small.id)));
        assertThat(tied.awaitOrError(writer.acknowledged.lastKey()).error).isNull();
    }

    @Test
    void sealWaitsForAStoreThatIsPutBackOnTheListUntilItHasWhatItMissed() {
        begin(Disaster.withMirror(10, Long.MAX_VALUE));
        publish(100);
        for (Site site : cluster.sites) {
            site.start(cluster.fileWithStores("bucket"), StartMode.NORMAL);
            cluster.awaitHealthy();
        }
        publish(1200);
        cluster.mirror.refuseWrites(name -> Index.segmentOf(name) == 4 * SEGMENT_BYTES);
        moveTo("bucket", "mirror");
        Recoveries operator = new Recoveries(cluster);
        assertThatThrownBy(operator::seal).hasMessageContaining("does not yet have the stream");
        cluster.mirror.refuseWrites(_ -> false);
        cluster.world.runFor(60 * SECOND);
        operator.seal();
    }

    @Test
    void noSealIsConfirmedOnceTheSecondStoresMountLeadsToTheFirst() {
        remountTheMirrorOntoTheFirstStore();
        assertThatThrownBy(new Recoveries(cluster)::seal).hasMessageContaining("does not yet have the stream");
        assertThat(cluster.trace).anyMatch(line -> line.contains("is the same place as"));
    }

    @Test
    void nothingIsRecycledOnceTheSecondStoresMountLeadsToTheFirst() {
        remountTheMirrorOntoTheFirstStore();
        publish(450);
        cluster.world.runFor(10 * SECOND);
        assertThat(cluster.sites).allMatch(site -> site.state().oldest() == 0);
    }

    @Test
    void trueCopyOfTheFirstStoreIsASecondStore() {
        begin(Disaster.withMirror(11, Long.MAX_VALUE));
        publish(100);
        cluster.mirror.objects().putAll(cluster.bucket.objects());
        publish(1200);
        new Recoveries(cluster).seal();
        requireWholeStream();
    }

    @Test
    void indexThatCannotBeReadIsReportedThoughNoNodeHasItsSeal() {
        begin(new Disaster(12, 3, true));
        publish(1200);
        for (Site site : cluster.sites) {
            site.wipe();
            site.start();
            cluster.awaitHealthy();
        }
        byte[] unreadable = cluster.bucket.objects().get(Index.name(2 * SEGMENT_BYTES));
        cluster.bucket.refuseReads(bytes -> bytes == unreadable);
        cluster.sites.forEach(Site::start);
        assertThat(cluster.world.runUntil(() -> total(Counter.COLD_DAMAGED_SEGMENTS) > 0, 90 * SECOND))
                .isTrue();
    }

    private void remountTheMirrorOntoTheFirstStore() {
        begin(Disaster.withMirror(11, Long.MAX_VALUE));
        publish(100);
        cluster.world.runFor(5 * SECOND);
        cluster.mirror.shareObjectsOf(cluster.bucket);
    }

    @Test
    void sealWaitsForAStoreThatIsPutBackOnTheListWithoutAClaim() {
        begin(Disaster.withMirror(10, Long.MAX_VALUE));
        publish(100);
        cluster.mirror.refuseWrites(name -> Index.segmentOf(name) == 4 * SEGMENT_BYTES);
        for (Cluster file : List.of(cluster.fileWithStores("bucket"), cluster.cluster)) {
            for (Site site : cluster.sites) {
                site.start(file, StartMode.NORMAL);
                cluster.awaitHealthy();
            }
            publish(1200);
        }
        Recoveries operator = new Recoveries(cluster);

        assertThatThrownBy(operator::seal).hasMessageContaining("does not yet have the stream");

        cluster.mirror.refuseWrites(_ -> false);
        cluster.world.runFor(60 * SECOND);
        operator.seal();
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
