package io.kestrel.checks;

import static io.kestrel.checks.Disaster.SEGMENT_BYTES;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.archive.Disk;
import io.kestrel.archive.Segments;
import io.kestrel.archive.cold.Index;
import io.kestrel.checks.Disaster.Site;
import io.kestrel.client.Cluster;
import io.kestrel.client.Settings;
import io.kestrel.client.Subscriber;
import io.kestrel.log.Counter;
import io.kestrel.log.From;
import io.kestrel.log.MemberChange;
import io.kestrel.log.MemberList;
import io.kestrel.server.audit.Audit;
import io.kestrel.server.audit.ClusterAudit;
import io.kestrel.server.audit.Finding;
import io.kestrel.server.audit.ManualExpiry;
import io.kestrel.server.backup.Manifest;
import io.kestrel.server.ownership.StoreClaims;
import io.kestrel.server.replica.StartMode;
import io.kestrel.sim.world.Bucket;
import io.kestrel.sim.world.ObjectDamage;
import io.kestrel.sim.world.Program;
import io.kestrel.transport.Address;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Host;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Members whose disks hold different parts of the stream: voters with other budgets or a bad file, and a standby. */
class UnequalDisksTest extends UnequalDisksScenario {
    @ParameterizedTest
    @ValueSource(ints = {8, 40})
    void readerWaitsWhileTheOnlyNodeThatKeepsItsPlacePauses(int seconds) {
        begin(new Disaster(1, 3, false));
        limitBySize(cluster.sites.subList(0, 2));
        publish(900);
        cluster.sites.getLast().pause();
        requireReaderToWaitFor(seconds, cluster.sites.getLast()::resume);
    }

    @ParameterizedTest
    @EnumSource(names = {"START", "POSITION", "NUMBER"})
    void readerThatWaitsForTheOnlyNodeThatKeepsItsPlaceIsToldWhy(From.Kind kind) {
        begin(new Disaster(1, 3, false));
        limitBySize(cluster.sites.subList(0, 2));
        publish(900);
        cluster.sites.getLast().pause();
        From from = switch (kind) {
            case POSITION -> From.position(writer.acknowledged.firstKey());
            case NUMBER -> From.number(2);
            default -> From.START;
        };

        Subscriber subscriber = Rig.subscribe(
                cluster.outside.start("subscriber"),
                cluster.cluster,
                cluster.key(Grant.Role.SUBSCRIBE, 0),
                from,
                Subscriber.Options.DEFAULTS,
                _ -> {});
        cluster.world.runFor(3 * SECOND);

        assertThat(cluster.world.runUntil(() -> !subscriber.lacksSource(), 5 * SECOND))
                .isFalse();
        assertThat(subscriber.whyNoSource()).contains("a member that is down");
        cluster.sites.getLast().resume();
        cluster.await("it is served", () -> subscriber.isLocated() && !subscriber.lacksSource());
    }

    @Test
    void operatorStartsOnTheOnlyNodeThatKeepsTheStartThoughItHasMetNoPeer() {
        begin(new Disaster(1, 3, false));
        limitBySize(cluster.sites.subList(0, 2));
        publish(900);
        Site keeper = cluster.sites.getLast();
        cluster.sites.subList(0, 2).forEach(site -> cluster.fabric.cut(site.host, keeper.host));
        cluster.world.runFor(SECOND / 10);
        keeper.start();

        Subscriber subscriber = Rig.subscribe(
                cluster.outside.start("subscriber"),
                cluster.cluster,
                cluster.key(Grant.Role.ADMIN, 0),
                From.START,
                Subscriber.Options.DEFAULTS,
                _ -> {});

        cluster.await("it has found the start", subscriber::isLocated);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void voterThatDiesRightAfterTheRaiseIsNotTakenToKeepMoreThanItsEquals(int victim) {
        begin(Disaster.atEarlierVersion(false));
        limitBySize(cluster.sites);
        publish(900);
        // Its peers last hear of its limit before the raise, when that still counted its spare segments.
        cluster.sites.forEach(
                site -> cluster.fabric.setBlocked(site.host, cluster.cluster.notaryAddress(victim), true));
        new Recoveries(cluster).raiseVersion();
        cluster.sites.get(victim).kill();
        publish(200);
        cluster.world.runFor(5 * SECOND);

        assertThat(cluster.reader(From.START).awaitOrError(writer.acknowledged.lastKey()).error)
                .isNull();
    }

    @Test
    void streamStartsWithWhatOnlyAStandbyKeeps() {
        begin(new Disaster(2, 3, false));
        limitBySize(cluster.sites);
        addStandby();
        writer.send(1, 0);
        publish(900);
        assertThat(cluster.sites).allMatch(site -> site.state().oldest() > 0);
        requireWholeStream();
        var first = writer.acknowledged.pollFirstEntry();
        assertThat(writer.retry(1, first.getValue()).acknowledged).contains(first);
    }

    @Test
    void votersRepairFromAStandbyThatHasTheOnlySoundCopy() {
        begin(new Disaster(3, 3, false));
        Site standby = addStandby();
        publish(600);
        for (Site site : cluster.sites) {
            Program rot = site.host.start("rot");
            Disk disk = site.drive.mount(rot);
            try (Disk.File file = disk.open(Segments.name(2 * SEGMENT_BYTES))) {
                file.write(SEGMENT_BYTES / 2, rot.host().memory().allocate(disk.blockBytes()), 0, disk.blockBytes());
                file.sync();
            }
        }
        cluster.world.runFor(20 * SECOND);
        assertThat(cluster.sites).allMatch(site -> site.counter(Counter.DAMAGED_STRIDES) > 0);
        standby.kill();
        requireWholeStream();
    }

    @Test
    void standbyPutsBackASegmentThatNoVoterMends() {
        begin(new Disaster(4, 3, true));
        Site standby = addStandby();
        publish(300);
        cluster.sites.forEach(site -> site.hold("disk-cold-scrub", 3600 * SECOND));
        damage(cluster.bucket, 3, ObjectDamage.OBJECT_ROTS);
        cluster.world.runFor(120 * SECOND);
        assertThat(standby.counter(Counter.COLD_COPIES_MENDED)).isPositive();
        assertThat(standby.counter(Counter.COLD_DAMAGED_SEGMENTS)).isZero();
    }

    @Test
    void standbyDoesNotWaitAtEachSegmentForVotersThatMendNone() {
        begin(new Disaster(4, 3, true));
        Site standby = addStandby();
        publish(500);
        cluster.sites.forEach(site -> site.hold("disk-cold-scrub", 3600 * SECOND));
        cluster.sites.forEach(site -> site.hold("disk-janitor", 3600 * SECOND));
        List<Long> lost =
                LongStream.rangeClosed(1, 8).mapToObj(n -> n * SEGMENT_BYTES).toList();

        lost.forEach(segment -> cluster.bucket.objects().remove(Index.name(segment)));
        standby.start(members, StartMode.NORMAL);
        cluster.world.runFor(120 * SECOND);

        assertThat(segmentsIn(cluster.bucket)).containsAll(lost);
    }

    @Test
    void standbyHasAVoterMendWhatOnlyItsOwnScrubFinds() {
        begin(new Disaster(4, 3, true));
        Cluster file = cluster.cluster;
        Settings.Cold unscrubbed = new Settings.Cold(file.settings().cold().stores(), 2, 0);
        for (Site site : cluster.sites) {
            site.start(
                    new Cluster(
                            file.id(),
                            file.nodes(),
                            file.relays(),
                            file.settings().toBuilder().cold(unscrubbed).build()),
                    StartMode.NORMAL);
            cluster.awaitHealthy();
        }
        Site standby = addStandby();
        publish(300);

        damage(cluster.bucket, 3, ObjectDamage.OBJECT_ROTS);
        cluster.world.runFor(60 * SECOND);

        assertThat(total(Counter.COLD_COPIES_MENDED)).isPositive();
        assertThat(standby.counter(Counter.COLD_BYTES_WRITTEN)).isZero();
        assertThat(standby.counter(Counter.COLD_DAMAGED_SEGMENTS)).isZero();
    }

    @Test
    @KnownIssue("other-297")
    void standbyUploadsNothingThoughNoVoterMends() {
        begin(new Disaster(4, 3, true));
        Site standby = addStandby();
        publish(300);
        cluster.sites.forEach(site -> site.hold("disk-cold-scrub", 3600 * SECOND));

        damage(cluster.bucket, 3, ObjectDamage.OBJECT_ROTS);
        cluster.world.runFor(120 * SECOND);

        assertThat(standby.counter(Counter.COLD_BYTES_WRITTEN)).isZero();
    }

    @Test
    void expiredFileThatCannotBeOpenedIsDeleted() {
        begin(new Disaster(5, 3, false));
        limitBySize(cluster.sites);
        publish(300);
        Site site = cluster.sites.getFirst();
        site.drive.refuseToOpen(Segments.name(2 * SEGMENT_BYTES));
        publish(900);
        assertThat(site.runs()).isTrue();
        assertThat(site.drive.mount(site.host.start("ls")).list()).doesNotContain(Segments.name(2 * SEGMENT_BYTES));
    }

    @Test
    void whatOnlyASilentStandbyKeepsIsLeftOutOfNoReplayAndNoBackup() {
        Site standby = publishBesideAStandbyThatKeepsAll();
        standby.pause();
        cluster.world.runFor(15 * SECOND);
        assertThatThrownBy(() -> backUp(new Bucket(cluster.world, 0), OptionalLong.empty()))
                .hasMessageContaining("kestrel status");
        requireReaderToWaitFor(15, standby::resume);
    }

    @Test
    void readerStopsWaitingOnceTheSilentStandbyIsRemoved() {
        publishBesideAStandbyThatKeepsAll().kill();
        Disaster.Reader reader = cluster.reader(From.START);
        cluster.world.runFor(15 * SECOND);
        changeMembers(MemberChange.remove(3));
        assertThat(reader.awaitOrError(writer.acknowledged.lastKey()).error).isNull();
    }

    @Test
    void firstBackupTakesTheStandbysSealsOnceEveryVotersDiskHasBeenReplaced() {
        publishBesideAStandbyThatKeepsAll();
        for (Site site : cluster.sites) {
            site.wipe();
            limitBySize(List.of(site));
            cluster.world.runFor(2 * SECOND);
        }
        assertThat(backUp(new Bucket(cluster.world, 0), OptionalLong.empty()).start())
                .isZero();
    }

    @Test
    void backupThatIsGivenAnEarlierStartAddsWhatItsFolderLacks() {
        publishBesideAStandbyThatKeepsAll();
        Bucket vault = new Bucket(cluster.world, 0);
        assertThat(backUp(vault, OptionalLong.of(writer.acknowledged.lastKey())).start())
                .isPositive();
        assertThat(backUp(vault, OptionalLong.of(0)).start()).isZero();
        Site site = cluster.sites.getFirst();
        site.wipe();
        assertThat(new Recoveries(cluster)
                        .restore(site, vault, null, Audit.Progress.NONE)
                        .start())
                .isZero();
    }

    @Test
    void expireDeletesWhatOnlyAStandbyKeepsAndNamesOneThatIsDown() {
        Site standby = publishBesideAStandbyThatKeepsAll();
        Host tool = new Recoveries(cluster).toolHost(cluster.outside.start("expire"));
        try (ManualExpiry expiry = new ManualExpiry(tool, members, cluster.key(Grant.Role.ADMIN, 0), 10 * SECOND)) {
            ManualExpiry.Plan plan = expiry.plan(From.position(3 * SEGMENT_BYTES));
            assertThat(plan.bytes()).isEqualTo(3 * SEGMENT_BYTES);
            assertThat(plan.from()).isPresent();
            assertThat(expiry.carryOut(plan)).isEmpty();
            cluster.await("it is gone", () -> standby.state().oldest() == 3 * SEGMENT_BYTES);
        }
        standby.kill();
        try (ManualExpiry expiry = new ManualExpiry(tool, members, cluster.key(Grant.Role.ADMIN, 0), SECOND)) {
            ManualExpiry.Plan plan = expiry.plan(From.position(5 * SEGMENT_BYTES));
            assertThat(plan.bytes()).isGreaterThanOrEqualTo(2 * SEGMENT_BYTES);
            assertThat(expiry.carryOut(plan)).containsExactly(3);
        }
    }

    @Test
    void verifyTakesNoStandbysWordThatWhatTheVotersHaveLostHasExpired() {
        begin(new Disaster(7, 3, false));
        Site standby = addStandby();
        Cluster small = new Cluster(members.id(), members.nodes(), members.relays(), smallDisk());
        standby.start(small.with(members.memberList(), _ -> standby.host.address(7000)), StartMode.NORMAL);
        publish(900);
        for (Site site : cluster.sites) {
            site.kill();
            site.drive.folder().lose(Segments.name(0));
            site.drive.folder().lose("start");
        }
        cluster.sites.forEach(Site::start);
        cluster.awaitHealthy();
        Host tool = new Recoveries(cluster).toolHost(cluster.outside.start("verify"));
        try (ClusterAudit audit = new ClusterAudit(tool, members, cluster.key(Grant.Role.ADMIN, 0))) {
            assertThatThrownBy(() -> audit.verify(null, 0, null, Audit.Progress.NONE))
                    .isInstanceOf(Finding.class);
        }
    }

    @Test
    void damagedCopiesAreMendedByAStandbyThatWasDownWhenTheyFellDue() {
        begin(new Disaster(8, 3, true));
        Site standby = addStandby();
        publish(100);
        cluster.bucket.fill();
        publish(350);
        standby.kill();
        cluster.sites.forEach(site -> site.drive.folder().flipBit(Segments.name(3L * SEGMENT_BYTES), 100, 3));
        cluster.bucket.heal();
        for (int i = 0; i < 60; i++) {
            writer.send(20, 300);
            cluster.world.runFor(SECOND / 2);
        }
        assertThat(segmentsIn(cluster.bucket)).doesNotContain(3L * SEGMENT_BYTES);

        standby.start(members, StartMode.NORMAL);
        cluster.await("it is uploaded", () -> segmentsIn(cluster.bucket).contains(3L * SEGMENT_BYTES));
        assertThat(cluster.reader(From.START).awaitOrError(writer.acknowledged.lastKey()).delivered)
                .containsAllEntriesOf(writer.acknowledged);
    }

    @Test
    void fileThatWasSetAsideAndCannotBeOpenedHoldsUpNoExpiry() {
        begin(new Disaster(9, 3, false, 2 * SECOND));
        Site site = cluster.sites.getFirst();
        String aside = "0000000000000000.0.aside";
        site.drive.mount(site.host.start("cp")).create(aside, SEGMENT_BYTES).close();
        site.drive.refuseToOpen(aside);
        site.start();
        publish(600);
        cluster.world.runFor(5 * SECOND);
        assertThat(site.runs()).isTrue();
        assertThat(site.state().oldest()).isPositive();
        assertThat(site.drive.folder().names()).contains(aside);
    }

    @Test
    void lastingDamageIsRepairedFromAMemberThatHasJoinedSince() {
        begin(new Disaster(10, 3, false));
        publish(600);
        Site damaged = cluster.sites.getFirst();
        List<Site> peers = cluster.sites.subList(1, 3);
        peers.forEach(site -> site.hold("disk-reader", 10 * SECOND));
        damaged.drive.folder().flipBit(Segments.name(2 * SEGMENT_BYTES), 100, 3);
        cluster.world.runFor(9 * SECOND);
        assertThat(damaged.counter(Counter.DAMAGED_STRIDES)).isPositive();
        damaged.hold("disk-housekeeping", 10 * SECOND);
        addStandby();
        cluster.world.runFor(6 * SECOND);
        assertThat(damaged.counter(Counter.REPAIRED_STRIDES)).isZero();
        peers.forEach(site -> site.hold("disk-reader", 3600 * SECOND));

        cluster.await("it is repaired", () -> damaged.counter(Counter.REPAIRED_STRIDES) > 0);
    }

    @ParameterizedTest
    @ValueSource(strings = {"unmounted", "down", "down since before the voters started"})
    void sealWaitsUntilAFirstStoreHasWhatOnlyAStandbyKeeps(String standbyIs) {
        Site standby = publishBesideAStandbyThatKeepsAll();
        if (standbyIs.contains("before")) {
            standby.kill();
        }
        Cluster file = addAStoreThatIsNotMountedOn(standby);
        if (standbyIs.equals("down")) {
            standby.kill();
        }
        Recoveries operator = new Recoveries(cluster);
        assertThatThrownBy(operator::seal).hasMessageContaining("does not yet have the stream");

        cluster.bucket.heal();
        standby.start(file, StartMode.NORMAL);
        cluster.world.runFor(15 * SECOND);
        operator.seal();
        assertThat(segmentsIn(cluster.bucket)).contains(0L);
    }

    @Test
    void verifyAsksAFirstStoreForWhatOnlyAStandbyKeeps() {
        Cluster file = addAStoreThatIsNotMountedOn(publishBesideAStandbyThatKeepsAll());
        Program tool = cluster.outside.start("verify");
        try (ClusterAudit audit =
                new ClusterAudit(new Recoveries(cluster).toolHost(tool), file, cluster.key(Grant.Role.ADMIN, 0))) {
            assertThatThrownBy(() -> audit.verify(cluster.bucket.connect(tool), 0, null, Audit.Progress.NONE))
                    .isInstanceOf(Finding.class);
        }
    }

    @Test
    void newMemberThatHasNotStartedIsNotAwaitedForWhatItsSlotsLastMemberKept() {
        publishBesideAStandbyThatKeepsAll().kill();
        for (int id = 3;
                id < 3 + MemberList.SLOTS;
                id = members.memberList().standbyIds().getFirst()) {
            changeMembers(MemberChange.remove(id));
            cluster.world.runFor(SECOND);
            changeMembers(MemberChange.add(
                    Address.toString(cluster.fabric.addMachine().address(7000))));
        }
        assertThat(members.memberList().standbyIds()).containsExactly(3 + MemberList.SLOTS);

        assertThat(cluster.reader(From.START).awaitOrError(writer.acknowledged.lastKey()).error)
                .isNull();
    }

    /** Returns the standby's cluster file. */
    private Cluster addAStoreThatIsNotMountedOn(Site standby) {
        Cluster file = new Cluster(
                members.id(),
                members.nodes(),
                members.relays(),
                members.settings().toBuilder()
                        .cold(new Settings.Cold("bucket", "", 2))
                        .build());
        cluster.storeCommands(file).claim(true, StoreClaims.Heir.NONE);
        cluster.bucket.unmount(standby.host::equals);
        Cluster withStandby = file.with(members.memberList(), _ -> standby.host.address(7000));
        if (standby.runs()) {
            standby.start(withStandby, StartMode.NORMAL);
        }
        for (Site site : cluster.sites) {
            site.start(file, StartMode.NORMAL);
            cluster.awaitHealthy();
        }
        cluster.world.runFor(5 * SECOND);
        return withStandby;
    }

    private Manifest backUp(Bucket vault, OptionalLong from) {
        return new Recoveries(cluster)
                .backUp(vault, cluster.key(Grant.Role.ADMIN, 0), members, from, Audit.Progress.NONE)
                .manifest();
    }
}
