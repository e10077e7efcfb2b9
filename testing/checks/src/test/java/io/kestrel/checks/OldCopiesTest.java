package io.kestrel.checks;

import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.archive.cold.StoreIdentity;
import io.kestrel.checks.Disaster.Site;
import io.kestrel.checks.Disaster.Writer;
import io.kestrel.client.PlainClient;
import io.kestrel.log.From;
import io.kestrel.server.audit.ManualExpiry;
import io.kestrel.server.replica.StartMode;
import io.kestrel.sim.world.Bucket;
import io.kestrel.sim.world.Folder;
import io.kestrel.sim.world.Machine;
import io.kestrel.sim.world.Program;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Host;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Old backups run beside disks that are current, and must cost those nothing. All times are virtual. */
class OldCopiesTest extends ForkScenario {
    private List<Folder> current;

    @Test
    void runningSurvivorOfALaterHistoryIsNotGivenUpAsAbsent() {
        begin(1, false);
        List<Folder> old = cluster.sites.stream().map(Site::backUp).toList();
        List.of(site(1), site(2)).forEach(Site::wipe);
        site(2).start();
        flag(1);
        cluster.awaitHealthy();
        Writer later = cluster.writer(2).publish(200);
        cluster.world.runFor(SECOND / 10);
        site(1).comeBackWith(old.get(1));
        site(2).comeBackWith(old.get(2));
        site(2).start();

        flag(1);
        cluster.world.runFor(15 * SECOND);

        assertThat(cluster.hasLeader()).as(describe()).isFalse();
        List.of(site(1), site(2)).forEach(Site::wipe);
        site(2).start();
        flag(1);
        requireKept(later);
    }

    @Test
    void currentDisksThatReturnToALeaderOfOldCopiesKeepTheirLogs() {
        letOldCopiesElectWhileTheStoreIsOut();

        for (int id = 1; id <= 2; id++) {
            site(id).comeBackWith(current.get(id));
            site(id).start();
            cluster.world.runFor(2 * SECOND);
        }

        acceptTheLossOn(0);
        requireKept(writer);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 400})
    void currentDiskKeepsItsLogWithNoColdTierToSpeakForIt(int publishedMeanwhile) {
        begin(1, false);
        List<Folder> old = cluster.sites.stream().map(Site::backUp).toList();
        writer.publish(100).program.kill();
        cluster.world.runFor(SECOND);
        Folder latest = site(2).backUp();
        cluster.stopRelayThatWouldRevealARollback();
        cluster.sites.forEach(site -> site.comeBackWith(old.get(site.id)));
        cluster.sites.forEach(Site::start);
        cluster.awaitHealthy();
        // Positions are used again here, which is loss-25, so the outcomes are not looked at.
        Program meanwhile = cluster.outside.start("publisher");
        PlainClient.Caller gateway = cluster.plainClient(meanwhile, 5).gateway(5);
        for (int i = 0; i < publishedMeanwhile; i++) {
            gateway.publish(new byte[300]);
            cluster.await("it has an outcome", gateway.outcomes.getLast()::isDone);
        }
        cluster.world.runFor(SECOND);
        meanwhile.kill();

        site(2).comeBackWith(latest);
        site(2).start();
        cluster.world.runFor(5 * SECOND);

        site(2).kill();
        List.of(site(0), site(1)).forEach(Site::wipe);
        acceptTheLossOn(2);
        requireKept(writer);
        assertThat(cluster.trace).anyMatch(line -> line.contains("others run on old copies"));
    }

    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, false"})
    void currentDiskTakesNoSealsFromOldCopiesThoughTheirEpochIsTheSameOrItsHostWasNotRebooted(
            boolean isSameEpoch, boolean isRebooted) {
        fork(false, isSameEpoch, isRebooted, 400);

        site(2).start();
        cluster.world.runFor(5 * SECOND);
        site(2).start();
        cluster.world.runFor(5 * SECOND);

        site(2).kill();
        List.of(site(0), site(1)).forEach(Site::wipe);
        acceptTheLossOn(2);
        requireKept(writer);
        assertThat(cluster.trace).anyMatch(line -> line.contains("others run on old copies"));
    }

    @ParameterizedTest
    @CsvSource({"true, 1200", "true, 2000", "false, 1200", "false, 2000"})
    void orderToExpireThatOldCopiesWereGivenDeletesNothingOfACurrentDisk(boolean isRebooted, int publishedMeanwhile) {
        fork(false, true, isRebooted, 1500, publishedMeanwhile);
        expireSixSegments();

        site(2).start();
        cluster.world.runFor(5 * SECOND);

        site(2).kill();
        List.of(site(0), site(1)).forEach(Site::wipe);
        acceptTheLossOn(2);
        requireKept(writer);
    }

    @Test
    void orderOfOldCopiesDeletesNothingThatIsPublishedLaterThoughTheCurrentDisksHadSealedNothingOfTheirOwn() {
        begin(1, false);
        List<Folder> old = cluster.sites.stream().map(Site::backUp).toList();
        writer.publish(5).program.kill();
        cluster.world.runFor(SECOND);
        current = cluster.sites.stream().map(Site::backUp).toList();
        startAllOn(old);
        cluster.forgetStream();
        cluster.writer(5).publish(1200).program.kill();
        cluster.world.runFor(SECOND);
        site(2).comeBackWith(current.get(2));
        expireSixSegments();
        site(2).start();
        cluster.world.runFor(SECOND);
        site(2).kill();
        current = List.of(current.get(0), current.get(1), site(2).backUp());

        cluster.forgetStream();
        startAllOn(current);

        requireKept(cluster.writer(6).publish(1200));
    }

    @Test
    void runningNodeTakesNoOrderFromPeersThatReturnOnOldCopies() {
        meetOldCopiesWhileRunning(true);
    }

    @Test
    void runningNodeLosesNothingToPeersThatReturnOnOldCopiesWithNoOrder() {
        meetOldCopiesWhileRunning(false);
    }

    private void meetOldCopiesWhileRunning(boolean haveAnOrder) {
        begin(1, false);
        List<Folder> old = cluster.sites.stream().map(Site::backUp).toList();
        writer.publish(1500).program.kill();
        cluster.world.runFor(SECOND);
        current = cluster.sites.stream().map(Site::backUp).toList();
        startAllOn(old);
        cluster.forgetStream();
        cluster.writer(5).publish(1200).program.kill();
        if (haveAnOrder) {
            expireSixSegments();
        }
        cluster.world.runFor(SECOND);
        List<Folder> forked = cluster.sites.stream().map(Site::backUp).toList();
        cluster.forgetStream();
        startAllOn(current);

        site(2).host.pause();
        for (int id = 0; id < 2; id++) {
            site(id).comeBackWith(forked.get(id));
        }
        cluster.forgetStream();
        List.of(site(0), site(1)).forEach(site -> site.start(cluster.cluster, StartMode.TRUST_DISK));
        cluster.world.runFor(2 * SECOND);
        site(2).host.wake(true);
        cluster.world.runFor(5 * SECOND);
        site(2).kill();

        cluster.forgetStream();
        startAllOn(List.of(current.get(0), current.get(1), site(2).backUp()));
        requireKept(writer);
    }

    @Test
    void filesOfACurrentFolderAreKeptThoughTheOldCopiesHaveStoredOthersInTheirPlace() {
        fork(true, true, true, 2000);

        site(2).start();
        cluster.world.runFor(10 * SECOND);

        site(2).kill();
        assertThat(textOf(site(2))).contains(writer.acknowledged.values());
        assertThat(cluster.trace).anyMatch(line -> line.contains("holds another stream"));
    }

    @Test
    void filesOfACurrentFolderAreKeptIfTheLossIsAcceptedOnAnEmptyFolder() {
        requireFilesOutlastAnAcceptanceElsewhere(true);
    }

    @Test
    void filesOfACurrentFolderOutlastAnAcceptanceElsewhereThoughTheOldCopiesUsedAnotherEpoch() {
        requireFilesOutlastAnAcceptanceElsewhere(false);
    }

    @Test
    void committedFileIsKeptWhenOldCopiesThatShareNoEpochWithItHaveRecycledPastIt() {
        begin(1, true);
        List<Folder> old = cluster.sites.stream().map(Site::backUp).toList();
        writer.retry(101, "acknowledged and recorded").program.kill();
        cluster.world.runFor(SECOND);
        Folder latest = site(2).backUp();
        startAllOn(old);
        // A leader that still remembers the folder's epoch shows it the fork, and the node then keeps its whole log.
        for (int election = 0; election < 60; election++) {
            cluster.sites.forEach(Site::start);
            cluster.world.runFor(SECOND / 4);
        }
        cluster.forgetStream();
        cluster.writer(5).publish(2000).program.kill();

        site(2).comeBackWith(latest);
        site(2).start();
        cluster.world.runFor(10 * SECOND);

        site(2).kill();
        assertThat(textOf(site(2))).contains("acknowledged and recorded");
        assertThat(cluster.trace).anyMatch(line -> line.contains("holds another stream"));
    }

    @Test
    void committedFilesThatAreSetAsideDoNotPassForATailThoughTheOldCopiesUsedAnotherEpoch() {
        fork(true, false, true, 150);
        cluster.world.runFor(5 * SECOND);
        List.of(site(0), site(1)).forEach(Site::wipe);
        // Node 2 sees a copy of the store that lacks the old copies' segments, so its own comparison finds nothing.
        site(2).mounted = new Bucket(cluster.world, 0);
        site(2).mounted
                .objects()
                .put(StoreIdentity.NAME, cluster.bucket.objects().get(StoreIdentity.NAME));

        acceptTheLossOn(0);
        cluster.world.runFor(20 * SECOND);

        assertThat(site(2).state().history()).isPositive();
        site(2).kill();
        assertThat(textOf(site(2))).contains(writer.acknowledged.values());
        assertThat(cluster.trace).anyMatch(line -> line.contains("holds another stream"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void noHistoryIsFoundedOnTheOldCopiesObjectsBesideACurrentFolderWithoutTheFlag(boolean isSameEpoch) {
        fork(true, isSameEpoch, true, 150);
        cluster.world.runFor(5 * SECOND);
        List.of(site(0), site(1)).forEach(Site::wipe);

        acceptTheLossOn(0);
        cluster.world.runFor(30 * SECOND);

        assertThat(cluster.trace).anyMatch(line -> line.contains("Node 2 and the cold tier hold different streams"));
        assertThat(cluster.hasLeader()).as(describe()).isFalse();
    }

    @ParameterizedTest
    @CsvSource({
        "true, true, false",
        "true, false, false",
        "false, false, false",
        "false, false, true",
        "false, true, true"
    })
    void messageWhoseCommitTheDiskHadNotRecordedOutlastsAnAcceptedLossOnAFork(
            boolean isCold, boolean hasTheFlag, boolean isFullAtFirst) {
        begin(1, isCold);
        List<Folder> old = cluster.sites.stream().map(Site::backUp).toList();
        Site survivor = leader();
        survivor.hold("disk-commit-record", SECOND);
        writer.retry(101, "acknowledged a moment ago").program.kill();
        assertThat(writer.acknowledged).containsValue("acknowledged a moment ago");
        survivor.host.losePower();
        Folder latest = survivor.backUp();
        startAllOn(old);
        cluster.forgetStream();
        cluster.writer(5).publish(150).program.kill();
        cluster.world.runFor(5 * SECOND);
        Site other = site((survivor.id + 1) % 3);
        site((survivor.id + 2) % 3).wipe();
        other.comeBackWith(isCold ? new Folder(cluster.world) : other.backUp());
        survivor.comeBackWith(latest);
        if (isFullAtFirst) {
            survivor.drive.fill(Disaster.SEGMENT_BYTES / 2);
        }

        for (Site site : cluster.sites) {
            StartMode mode = site == (hasTheFlag ? survivor : other) ? StartMode.ACCEPT_LOSS : StartMode.NORMAL;
            site.start(cluster.cluster, mode.fromBackup());
        }
        if (isFullAtFirst) {
            cluster.world.runFor(3 * SECOND);
            survivor.drive.makeRoom();
        }
        cluster.awaitHealthy();
        cluster.writer(6).publish(200);
        cluster.world.runFor(20 * SECOND);

        assertThat(survivor.state().history()).isPositive();
        survivor.kill();
        assertThat(textOf(survivor)).contains("acknowledged a moment ago");
        assertThat(cluster.trace).anyMatch(line -> line.contains("holds another stream"));
    }

    private void requireFilesOutlastAnAcceptanceElsewhere(boolean isSameEpoch) {
        fork(true, isSameEpoch, true, 150);
        cluster.world.runFor(5 * SECOND);
        List.of(site(0), site(1)).forEach(Site::wipe);

        acceptTheLossOn(0);
        cluster.world.runFor(20 * SECOND);

        site(2).kill();
        assertThat(textOf(site(2))).contains(writer.acknowledged.values());
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void oldCopiesThatHaveHeldElectionsDoNotPassForTheLongest(int flagged) {
        letOldCopiesElectWhileTheStoreIsOut();
        cluster.sites.forEach(Site::kill);
        site(2).comeBackWith(current.get(2));
        cluster.bucket.heal();

        acceptTheLossOn(flagged);

        requireKept(writer);
    }

    private void fork(boolean isCold, boolean isSameEpoch, boolean isRebooted, int publishedMeanwhile) {
        fork(isCold, isSameEpoch, isRebooted, isCold ? 60 : 200, publishedMeanwhile);
    }

    /** Leaves node 2 stopped on the only folder that has what {@link #writer} was told, and the others running on old copies. */
    private void fork(boolean isCold, boolean isSameEpoch, boolean isRebooted, int published, int publishedMeanwhile) {
        begin(1, isCold);
        writer.program.kill();
        List<Folder> old = cluster.sites.stream().map(Site::backUp).toList();
        startAllOn(old);
        cluster.bucket.trouble(_ -> true, 1, 0);
        writer = cluster.writer(2).publish(published);
        writer.program.kill();
        cluster.world.runFor(SECOND);
        site(2).kill();
        int epoch = site(2).state().epoch();
        Folder latest = site(2).backUp();
        Machine.Uptime host = site(2).host.uptime();

        cluster.sites.forEach(Site::kill);
        cluster.bucket.heal();
        startAllOn(old);
        if (!isSameEpoch) {
            cluster.sites.forEach(Site::start);
            cluster.await("there is a leader", cluster::hasLeader);
        }
        assertThat(leader().state().epoch() == epoch).isEqualTo(isSameEpoch);
        cluster.forgetStream();
        cluster.writer(5).publish(publishedMeanwhile).program.kill();
        cluster.world.runFor(SECOND);
        cluster.forgetStream();
        site(2).comeBackWith(latest);
        if (!isRebooted) {
            site(2).host.resume(host);
        }
        cluster.world.runFor(SECOND);
    }

    private void expireSixSegments() {
        Host operator = ExpiringAuditTest.blocking(cluster.outside.start("expire"), cluster.world);
        try (ManualExpiry expiry =
                new ManualExpiry(operator, cluster.cluster, cluster.key(Grant.Role.ADMIN, 0), 5 * SECOND)) {
            expiry.carryOut(expiry.plan(From.position(6L * Disaster.SEGMENT_BYTES)));
        }
        cluster.await("it has expired", () -> site(0).state().oldest() == 6L * Disaster.SEGMENT_BYTES);
    }

    private void letOldCopiesElectWhileTheStoreIsOut() {
        begin(1, true);
        List<Folder> old = cluster.sites.stream().map(Site::backUp).toList();
        writer.publish(400);
        cluster.world.runFor(SECOND);
        writer.program.kill();
        current = cluster.sites.stream().map(Site::backUp).toList();
        cluster.bucket.trouble(_ -> true, 1, 0);
        cluster.stopRelayThatWouldRevealARollback();
        cluster.sites.forEach(site -> site.comeBackWith(old.get(site.id)));
        cluster.sites.forEach(Site::start);
        cluster.awaitHealthy();
        cluster.world.runFor(SECOND);
    }
}
