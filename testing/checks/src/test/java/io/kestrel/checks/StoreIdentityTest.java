package io.kestrel.checks;

import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.archive.Disk;
import io.kestrel.archive.Expiry;
import io.kestrel.archive.RecordType;
import io.kestrel.archive.cold.Index;
import io.kestrel.archive.cold.StoreIdentity;
import io.kestrel.archive.cold.StoreProbe;
import io.kestrel.archive.cold.StoredHistories;
import io.kestrel.checks.Disaster.Site;
import io.kestrel.client.Cluster;
import io.kestrel.client.status.NodeState;
import io.kestrel.log.From;
import io.kestrel.server.ownership.StoreClaims;
import io.kestrel.server.ownership.StoreInUseCheck;
import io.kestrel.server.replica.StartMode;
import io.kestrel.sim.world.Bucket;
import io.kestrel.sim.world.Folder;
import io.kestrel.sim.world.Program;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A store that cannot be shown to be the cluster's own is down, however well it answers. */
class StoreIdentityTest {
    private final Disaster cluster = new Disaster(1, 3, true);
    private final Map<String, byte[]> visible = cluster.bucket.objects();
    private final TreeMap<Long, String> acknowledged = new TreeMap<>();

    private int clients;

    @BeforeEach
    void putTheStoreOnAMount() {
        cluster.bucket.mount();
        cluster.await("the store is adopted", () -> visible.containsKey(StoreIdentity.NAME));
    }

    @ParameterizedTest
    @ValueSource(ints = {10, 3000})
    void nothingGoesIntoABareMountPoint(int messagesBefore) {
        publish(messagesBefore);
        Map<String, byte[]> real = unmount();

        publish(1500);

        assertThat(visible).isEmpty();
        assertThat(cluster.trace).anyMatch(line -> line.contains("has no object named identity"));
        mount(real);
        requireWholeStream();
    }

    @Test
    void nodesTakeNoMoreMemoryWhileAStoreHasObjectsAndNoIdentity() {
        publish(1500);
        Map<String, byte[]> real = unmount();
        String newest = real.keySet().stream()
                .filter(Index::isName)
                .max(String::compareTo)
                .orElseThrow();
        visible.put(newest, real.get(newest));
        cluster.world.runFor(5 * SECOND);
        long before = cluster.sites.stream().mapToLong(Site::allocatedBytes).sum();

        cluster.world.runFor(10 * SECOND);

        assertThat(visible).doesNotContainKey(StoreIdentity.NAME);
        assertThat(cluster.sites.stream().mapToLong(Site::allocatedBytes).sum() - before)
                .isLessThan(8L * Disaster.SEGMENT_BYTES);
    }

    @Test
    void restartedAndWipedNodesStillKnowThatTheStoreHadAnIdentity() {
        publish(10);
        Map<String, byte[]> real = unmount();
        for (Site site : cluster.sites) {
            site.kill();
            site.wipe();
            site.start();
            cluster.world.runFor(2 * SECOND);
            cluster.awaitHealthy();
        }
        restartAll(cluster.cluster);

        publish(1500);

        assertThat(visible).isEmpty();
        mount(real);
        requireWholeStream();
    }

    @Test
    void identityThatWasLeftUnderTheMountDoesNotCountOnceTheRealStoreIsClaimed() {
        Map<String, byte[]> underneath = unmount();
        claim(cluster.cluster, true);
        // A node that only reads what is there sees the claim with its next listing.
        cluster.world.runFor(11 * SECOND);
        publish(3000);
        Map<String, byte[]> real = unmount();
        mount(underneath);
        restartAll(cluster.cluster);

        publish(1500);

        assertThat(visible).isEqualTo(underneath);
        mount(real);
        requireWholeStream();
    }

    @Test
    void foldersOfAnEarlierBuildAreNotComparedWithABareMountPoint() {
        publish(3000);
        forgetIdentity();
        unmount();
        cluster.sites.forEach(site -> site.comeBackWith(site.backUp()));
        restartAll(cluster.cluster);

        Disaster.Writer writer = cluster.writer(2);
        cluster.world.runFor(2 * SECOND);
        writer.send(1, 10);
        cluster.world.runFor(3 * SECOND);

        assertThat(writer.acknowledged).isEmpty();
    }

    @Test
    void slotOfAnotherFileThatLandsInTheRecordOfTheStoreIsNoClaim() {
        publish(10);
        for (Site site : cluster.sites) {
            site.kill();
            Program drive = site.host.start("misdirected write");
            site.smallFiles(drive).open(RecordType.ofLong("scrubbed")).write(1L << 20);
            drive.kill();
            site.drive.folder().overwrite("store", 0, site.drive.folder().syncedBytes("scrubbed"));
        }
        restartAll(cluster.cluster);

        requireWholeStream();
    }

    @Test
    void lossIsNotAcceptedWithoutTheStore() {
        publish(3000);
        wipeAll();
        Map<String, byte[]> real = unmount();
        Site first = cluster.sites.getFirst();

        assertThatThrownBy(() -> first.start(cluster.cluster, StartMode.acceptLossIn(0)))
                .hasStackTraceContaining("has no object named identity");

        mount(real);
        cluster.sites.forEach(
                site -> site.start(cluster.cluster, site == first ? StartMode.acceptLossIn(0) : StartMode.NORMAL));
        cluster.awaitHealthy();
        long middle = acknowledged.higherKey(acknowledged.lastKey() / 2);
        assertThat(cluster.reader(From.START).awaitOrError(middle).delivered)
                .containsAllEntriesOf(acknowledged.headMap(middle));
    }

    @Test
    void lossThatWasAcceptedOnAGivenUpStoreHidesNothingInThePresentOne() {
        Map<String, byte[]> present = acceptTheLossOnAGivenUpStore();
        cluster.awaitHealthy();
        cluster.world.runFor(SECOND);

        mount(present);

        cluster.await("all stop", () -> cluster.sites.stream().noneMatch(Site::runs));
        assertThat(cluster.sites).allMatch(site -> site.lastWords.contains("accept the loss again on empty ones"));
        acceptTheLossOfEveryDisk();
        cluster.awaitHealthy();
        long stored = acknowledged.lowerKey(acknowledged.lastKey() - 2 * Disaster.SEGMENT_BYTES);
        assertThat(cluster.reader(From.START).awaitOrError(stored).delivered)
                .containsAllEntriesOf(acknowledged.headMap(stored));
    }

    @Test
    void lossOnAGivenUpStoreHidesNothingThoughThePresentStoresRecordOfItsHistoryIsDamaged() {
        Map<String, byte[]> present = new TreeMap<>(acceptTheLossOnAGivenUpStore());
        cluster.awaitHealthy();
        present.put(StoredHistories.FORMAT_1_RECORD, new byte[] {1, 2, 3});

        mount(present);

        cluster.await("all stop", () -> cluster.sites.stream().noneMatch(Site::runs));
        assertThat(cluster.sites).allMatch(site -> site.lastWords.contains("holds more of the stream"));
    }

    @Test
    void lossOnAGivenUpStoreHidesNothingOnceASecondLossIsAcceptedBeyondThePresentStoresEnd() {
        Map<String, byte[]> present = acceptTheLossOnAGivenUpStore();
        cluster.awaitHealthy();
        publish(3000);
        acceptTheLossOfEveryDisk();
        cluster.awaitHealthy();
        cluster.world.runFor(SECOND);

        mount(present);

        cluster.await("all stop", () -> cluster.sites.stream().noneMatch(Site::runs));
        assertThat(cluster.sites).allMatch(site -> site.lastWords.contains("holds more of the stream"));
        assertThat(visible).doesNotContainKey(cluster.historyRecord());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void ownStoreThatLosesItsRecordOfTwoLossesIsToldAgain(boolean keepsADisk) {
        for (int loss = 0; loss < 2; loss++) {
            publish(500);
            cluster.sites.forEach(Site::kill);
            cluster.sites.subList(keepsADisk ? 1 : 0, 3).forEach(Site::wipe);
            cluster.sites.forEach(
                    site -> site.start(cluster.cluster, site.id == 0 ? StartMode.ACCEPT_LOSS : StartMode.NORMAL));
            cluster.awaitHealthy();
        }
        publish(500);
        cluster.sites.forEach(Site::kill);

        visible.remove(cluster.historyRecord());
        cluster.sites.forEach(Site::start);

        cluster.await("it is told", () -> visible.containsKey(cluster.historyRecord()));
        assertThat(cluster.sites).allMatch(Site::runs);
    }

    @Test
    void lossIsNotAcceptedOnAGivenUpStore() {
        cluster.storeCommands().leave();
        Map<String, byte[]> present = acceptTheLossOnAGivenUpStore();

        assertThat(cluster.world.runUntil(cluster::hasLeader, 20 * SECOND)).isFalse();
        assertThat(cluster.sites.getFirst().lastWords).contains("leave-store");

        mount(present);
        acceptTheLossOfEveryDisk();
        cluster.awaitHealthy();
        long stored = acknowledged.lowerKey(acknowledged.lastKey() - 2 * Disaster.SEGMENT_BYTES);
        assertThat(cluster.reader(From.START).awaitOrError(stored).delivered)
                .containsAllEntriesOf(acknowledged.headMap(stored));
    }

    @Test
    void claimThatAnEarlierBuildMadeByAFastClockIsOutrankedByTheNext() {
        Program fast = cluster.outside.start("claim-store a year ahead");
        long aheadNs = fast.host().wallClock().nanoTime() + TimeUnit.DAYS.toNanos(365);
        StoreIdentity own =
                StoreIdentity.readFrom(cluster.bucket.connect(fast), fast.host().memory());
        new StoreIdentity(own.clusterId(), own.members(), own.streamId(), 0, 0, aheadNs, aheadNs, false)
                .writeTo(cluster.bucket.connect(fast), fast.host().memory());
        publish(200);
        cluster.world.runFor(11 * SECOND);
        Map<String, byte[]> givenUp = unmount();

        claim(cluster.cluster, true);

        requireWholeStream();
        mount(givenUp);
        publish(200);
        assertThat(visible).isEqualTo(givenUp);
    }

    @Test
    void clusterThatWasFormattedWithoutItsStoreStopsWhenThatIsBack() {
        publish(3000);
        wipeAll();
        Map<String, byte[]> real = unmount();
        cluster.sites.forEach(Site::format);
        cluster.sites.forEach(Site::start);
        cluster.awaitHealthy();
        cluster.world.runFor(SECOND);

        mount(real);

        cluster.await("a node stops", () -> cluster.sites.stream().anyMatch(site -> site.lastWords != null));
    }

    @Test
    void clusterThatWasFormattedOnEachHostsBareMountPointAcknowledgesNothing() {
        publish(3000);
        wipeAll();
        cluster.sites.forEach(site -> site.mounted = bareMountPoint());
        cluster.sites.forEach(Site::format);
        cluster.sites.forEach(Site::start);
        cluster.awaitHealthy();

        requireNothingIsAcknowledged();
        assertThat(cluster.trace).anyMatch(line -> line.contains("no majority of the nodes sees the same"));
    }

    @Test
    void oldBackupsAreNotComparedWithTheBareMountPointOnWhichTheLeaderWasFormatted() {
        wipeAll();
        unmount();
        Site first = cluster.sites.getFirst();
        Bucket underneath = bareMountPoint();
        first.mounted = underneath;
        cluster.sites.forEach(Site::format);
        first.mounted = cluster.bucket;
        restartAll(cluster.cluster);
        publish(10);
        cluster.sites.forEach(Site::kill);
        List<Folder> backups = cluster.sites.stream().map(Site::backUp).toList();
        restartAll(cluster.cluster);
        publish(3000);

        cluster.stopRelayThatWouldRevealARollback();
        for (Site site : cluster.sites) {
            site.comeBackWith(backups.get(site.id));
            site.mounted = site == first ? underneath : bareMountPoint();
        }
        restartAll(cluster.cluster);
        while (!first.is(NodeState.Role.LEADER)) {
            cluster.sites.stream()
                    .filter(site -> site.is(NodeState.Role.LEADER))
                    .forEach(Site::start);
            cluster.awaitHealthy();
        }

        requireNothingIsAcknowledged();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void hostWithoutTheMountAdoptsNothingWhenAClusterIsFirstGivenAStore(int id) {
        Disaster plain = new Disaster(1, 3, false);
        Cluster own = plain.cluster;
        Cluster withStore = new Cluster(own.id(), own.nodes(), own.relays(), cluster.cluster.settings());
        Bucket bare = new Bucket(plain.world, 0);
        plain.sites.get(id).mounted = bare;
        plain.writer(1).publish(200);

        plain.sites.forEach(site -> site.start(withStore, StartMode.NORMAL));

        plain.await("the others upload", () -> plain.bucket.objects().containsKey(Index.name(0)));
        assertThat(bare.objects().keySet()).isSubsetOf(StoreProbe.NAME);
    }

    @ParameterizedTest
    @ValueSource(ints = {200, 3000})
    void identityThatIsDeletedIsPutBack(int messagesBefore) {
        publish(messagesBefore);
        byte[] identity = visible.remove(StoreIdentity.NAME);

        requireWholeStream();

        assertThat(visible.get(StoreIdentity.NAME)).isEqualTo(identity);
    }

    /** Every host sees the same empty store, and no record of the earlier cluster is left anywhere else. */
    @Test
    void clusterThatWasFormattedWithoutItsStoreChangesNothingInItHoweverFarItHasGot() {
        publish(300);
        wipeAll();
        Map<String, byte[]> real = unmount();
        cluster.sites.forEach(Site::format);
        cluster.sites.forEach(Site::start);
        cluster.awaitHealthy();
        cluster.forgetStream();
        publish(3000);

        mount(real);
        cluster.writer(++clients).send(100, 500);
        cluster.world.runFor(15 * SECOND);

        assertThat(visible).isEqualTo(real);
        assertThat(cluster.sites).allMatch(site -> !site.runs() && site.lastWords.contains("founds a new one"));
    }

    @Test
    void newStreamUsesTheStoreOfAnEarlierOneWithoutSegmentsOnlyOnceThatIsClaimed() {
        publish(10);
        wipeAll();
        Map<String, byte[]> before = Map.copyOf(visible);
        assertThatThrownBy(() -> cluster.storeCommands().requireUnused(false))
                .hasMessageContaining("claim-store --empty");
        cluster.sites.forEach(Site::format);
        restartAll(cluster.cluster);
        cluster.forgetStream();
        acknowledged.clear();

        requireNothingIsAcknowledged();
        assertThat(withoutRollCall()).isEqualTo(before);

        claim(cluster.cluster, true);
        requireWholeStream();
    }

    @Test
    void claimOnOneHostsBareMountPointOutdatesNothing() {
        publish(300);
        Bucket bare = bareMountPoint();
        Program tool = cluster.outside.start("claim-store");
        new StoreClaims(cluster.cluster, bare.connect(tool), tool.host()).claim(true, StoreClaims.Heir.NONE);
        cluster.sites.getFirst().mounted = bare;
        restartAll(cluster.cluster);

        requireWholeStream();

        assertThat(bare.objects().keySet()).isSubsetOf(StoreIdentity.NAME, StoreProbe.NAME, StoreClaims.UNFILLED);
    }

    @Test
    void otherMembersLeaveTheStoreAloneUntilItIsHandedToThem() {
        publish(3000);
        Map<String, byte[]> before = Map.copyOf(visible);
        Cluster own = cluster.cluster;
        Cluster other = new Cluster(own.id(), own.nodes(), own.relays(), own.settings(), List.of("a:1", "b:1", "c:1"));
        restartAll(other);

        publish(1500);

        assertThat(visible).isEqualTo(before);
        assertThat(cluster.trace).anyMatch(line -> line.contains("belongs to another list of members"));
        claim(other, false);
        requireWholeStream();
    }

    /** The spare hosts have the real ones' names and keys, so they are just what a restore on new hosts would be. */
    @Test
    void drillOnHostsWithTheSameNamesLeavesTheStoreAlone() {
        publish(3000);
        Map<String, byte[]> before = objectsOnceAllIsStored();
        Disaster drill = startDrill();

        cluster.runBeside(drill, 20);

        assertThat(drill.hasLeader()).isFalse();
        assertThat(withoutRollCall()).isEqualTo(before);
        assertThat(drill.trace).anyMatch(line -> line.contains("give a drill a copy of the store"));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 10})
    void drillThatCannotWriteForAWhileDoesNotTakeThatForSilence(int afterSeconds) {
        publish(3000);
        Map<String, byte[]> before = objectsOnceAllIsStored();
        Disaster drill = startDrill();
        cluster.runBeside(drill, afterSeconds);

        drill.bucket.fill();
        cluster.runBeside(drill, 30);
        drill.bucket.heal();
        cluster.runBeside(drill, 20);

        assertThat(drill.hasLeader())
                .as("one that was told off accepts no loss")
                .isEqualTo(afterSeconds == 0);
        Map<String, byte[]> after = withoutRollCall();
        if (drill.historyId() != 0) {
            after.keySet().removeIf(name -> name.contains(HexFormat.of().toHexDigits(drill.historyId())));
        }
        assertThat(after).isEqualTo(before);
    }

    @Test
    void drillFromBackupsThatCannotWriteAtFirstClearsNoneOfItsNodes() {
        publish(10);
        Map<String, byte[]> before = objectsOnceAllIsStored();
        Disaster drill = new Disaster(1, 3, true);
        drill.bucket.shareObjectsOf(cluster.bucket);
        drill.bucket.fill();
        for (Site site : drill.sites) {
            site.comeBackWith(cluster.sites.get(site.id).backUp());
        }
        drill.sites.forEach(Site::start);
        cluster.runBeside(drill, 10);
        drill.bucket.heal();

        Disaster.Writer writer = drill.writer(2);
        cluster.runBeside(drill, 1);
        writer.send(100, 500);
        cluster.runBeside(drill, 20);

        assertThat(writer.acknowledged).hasSize(100);
        assertThat(withoutRollCall()).isEqualTo(before);
    }

    @Test
    void drillThatFirstSawItsBareMountPointsIsNotClearedByTheirProbes() {
        publish(3000);
        Map<String, byte[]> before = objectsOnceAllIsStored();
        Disaster drill = new Disaster(2, 3, true);
        drill.sites.forEach(Site::wipe);
        drill.bucket.shareObjectsOf(cluster.bucket);
        drill.bucket.unmount(_ -> true);
        drill.sites.forEach(Site::format);
        drill.sites.forEach(Site::start);
        cluster.runBeside(drill, 3);

        drill.bucket.heal();
        cluster.runBeside(drill, 3);
        assertThatThrownBy(() -> drill.sites.getFirst().start(drill.cluster, StartMode.ACCEPT_LOSS))
                .hasMessageContaining("belongs to stream");
        drill.sites.getFirst().kill();
        cluster.runBeside(drill, 20);

        assertThat(withoutRollCall()).isEqualTo(before);
    }

    @Test
    void drillWithAShorterRetentionExpiresNothingInAFullStore() {
        publish(3000);
        Map<String, byte[]> before = Map.copyOf(visible);
        Disaster drill = new Disaster(1, 3, true, 10 * SECOND);
        drill.bucket.shareObjectsOf(cluster.bucket);
        for (Site site : drill.sites) {
            site.comeBackWith(cluster.sites.get(site.id).backUp());
            Program operator = site.host.start("touch");
            site.drive.mount(operator).create("retention.confirmed", 0).close();
            operator.kill();
        }
        List.of(cluster, drill).forEach(each -> each.bucket.fill());

        drill.sites.forEach(Site::start);
        cluster.runBeside(drill, 40);

        assertThat(withoutRollCall()).isEqualTo(before);
        assertThat(drill.trace).anyMatch(line -> line.contains("make a little room"));
    }

    @Test
    void clusterThatLostPowerExpiresAgainOnceItsFullStoreHasALittleRoom() {
        Disaster own = new Disaster(1, 3, true, 10 * SECOND);
        own.writer(1).publish(3000);
        own.world.runFor(SECOND);
        own.bucket.fill();
        own.sites.forEach(site -> site.comeBackWith(site.backUp()));
        own.sites.forEach(Site::start);
        own.world.runFor(20 * SECOND);

        own.bucket.heal();

        own.await("the oldest object expires", () -> !own.bucket.objects().containsKey(Index.name(0)));
    }

    /** The drill sees just what a restore would. */
    @Test
    void drillLeavesTheStoreAloneThoughTheRealClusterCannotReachIt() {
        publish(3000);
        Map<String, byte[]> before = Map.copyOf(visible);
        cluster.bucket.trouble(_ -> true, 1, 0);

        Disaster drill = startDrill();

        cluster.runBeside(drill, 20);

        Map<String, byte[]> after = withoutRollCall();
        assertThat(after.remove(drill.historyRecord())).isNotNull();
        assertThat(after).isEqualTo(before);
    }

    @Test
    void drillWhoseCallTheRealClusterCannotReadIsAnsweredAllTheSame() {
        publish(3000);
        Map<String, byte[]> before = objectsOnceAllIsStored();
        cluster.bucket.refuseReads(bytes -> bytes.length == Long.BYTES);
        Disaster drill = startDrill();

        cluster.runBeside(drill, 20);

        assertThat(drill.hasLeader()).isFalse();
        assertThat(withoutRollCall()).isEqualTo(before);
    }

    @Test
    void callThatNoNodeCanReadDoesNotStopUploadsAfterAPowerLoss() {
        publish(10);
        cluster.sites.forEach(site -> site.host.losePower());
        visible.put(StoreInUseCheck.NAME, new byte[1]);
        cluster.bucket.refuseReads(bytes -> bytes.length == 1);
        cluster.sites.forEach(Site::start);

        publish(100);

        cluster.await("it is uploaded", () -> visible.containsKey(Index.name(0)));
    }

    @Test
    void lossIsAcceptedOnAStoreThatTakesNoWrites() {
        publish(3000);
        cluster.sites.forEach(Site::wipe);
        cluster.bucket.fill();

        cluster.sites.forEach(
                site -> site.start(cluster.cluster, site.id == 0 ? StartMode.ACCEPT_LOSS : StartMode.NORMAL));

        cluster.awaitHealthy();
    }

    @Test
    void drillOutwaitsAShortOutageButNotTheEndOfTheRealCluster() {
        publish(3000);
        Disaster drill = startDrill();
        cluster.runBeside(drill, 20);

        cluster.sites.forEach(Site::kill);
        cluster.runBeside(drill, 2);
        cluster.sites.forEach(Site::start);
        cluster.runBeside(drill, 30);
        assertThat(visible.keySet()).noneMatch(name -> name.startsWith("histories/"));

        cluster.sites.forEach(Site::kill);
        drill.sites.getFirst().start(drill.cluster, StartMode.ACCEPT_LOSS.trustingUnsigned());
        cluster.runBeside(drill, 10);
        assertThat(visible).containsKey(drill.historyRecord());
    }

    @Test
    void drillFromFreshBackupsUploadsNothingUnderTheRealClustersNames() {
        publish(10);
        Map<String, byte[]> before = Map.copyOf(visible);
        Disaster drill = new Disaster(1, 3, true);
        drill.bucket.shareObjectsOf(cluster.bucket);
        for (Site site : drill.sites) {
            site.comeBackWith(cluster.sites.get(site.id).backUp());
        }
        drill.sites.forEach(Site::start);
        cluster.runBeside(drill, 1);

        Disaster.Writer writer = drill.writer(2);
        cluster.runBeside(drill, 1);
        writer.send(100, 500);
        cluster.runBeside(drill, 10);

        assertThat(writer.acknowledged).hasSize(100);
        assertThat(withoutRollCall()).isEqualTo(before);
    }

    @Test
    void newStoreIsGivenAllThatTheDisksHaveThoughNothingIsPublished() {
        publish(3000);
        long oldest = cluster.sites.getFirst().state().oldest();
        unmount();

        claim(cluster.cluster, true);

        cluster.await("it is uploaded", () -> visible.containsKey(Index.name(oldest)));
    }

    @ParameterizedTest
    @CsvSource({"0, 6", "1, 6", "2, 6", "3, 6", "0, 0", "1, 0", "2, 0", "3, 0"})
    void hostsThatAreReplacedOnAQuietStreamDoNotSkipWhatTheStoreOnceHad(long afterOldest, int quietSeconds) {
        publish(3000);
        cluster.world.runFor(quietSeconds * SECOND);
        long oldest = cluster.sites.stream()
                .mapToLong(site -> site.state().oldest())
                .max()
                .orElseThrow();
        long lost = oldest + afterOldest * Disaster.SEGMENT_BYTES;
        visible.remove(Index.name(lost));

        for (Site site : cluster.sites) {
            site.wipe();
            site.start();
            cluster.world.runFor(2 * SECOND);
            cluster.awaitHealthy();
        }

        Disaster.Reader reader = cluster.reader(From.position(acknowledged.ceilingKey(lost)));
        assertThat(reader.awaitOrError(acknowledged.lastKey()).error).isNull();
    }

    @Test
    void anotherBucketIsLeftAlone() {
        Disaster inCloud = new Disaster(1, 3, true);
        inCloud.writer(1).publish(3000);
        inCloud.sites.forEach(Site::kill);
        inCloud.bucket.objects().clear();
        inCloud.sites.forEach(Site::start);

        inCloud.writer(2).send(100, 500);
        inCloud.world.runFor(3 * SECOND);

        assertThat(inCloud.bucket.objects()).isEmpty();
    }

    @Test
    void emptyStoreIsClaimedOnlyIfTheOperatorSaysThatItIsMeantToBe() {
        unmount();

        assertThatThrownBy(() -> claim(cluster.cluster, false)).hasMessageContaining("--empty");

        claim(cluster.cluster, true);
        requireWholeStream();
    }

    @ParameterizedTest
    @ValueSource(ints = {10, 200, 3000})
    void storeOfAnEarlierBuildIsAdopted(int messagesBefore) {
        publish(messagesBefore);
        forgetIdentity();
        restartAll(cluster.cluster);

        requireWholeStream();

        assertThat(visible).containsKey(StoreIdentity.NAME);
    }

    @ParameterizedTest
    @ValueSource(ints = {200, 3000})
    void bareMountPointIsNotAdoptedOnceSomethingHasBeenUploaded(int messagesBefore) {
        publish(messagesBefore);
        forgetIdentity();
        Map<String, byte[]> real = unmount();
        restartAll(cluster.cluster);
        restartAll(cluster.cluster);

        publish(1500);

        assertThat(visible).isEmpty();
        mount(real);
        requireWholeStream();
    }

    @Test
    void fullStoreOfAnEarlierBuildIsExpiredThoughItTakesNoIdentity() {
        Disaster old = new Disaster(1, 3, true, 10 * SECOND);
        old.writer(1).publish(3000);
        old.world.runFor(SECOND);
        forgetIdentity(old);
        old.bucket.fill();

        old.sites.forEach(Site::start);

        old.await("the oldest object expires", () -> !old.bucket.objects().containsKey(Index.name(0)));
    }

    @Test
    void objectThatRotsWhileTheNodesHaveItsSegmentIsUploadedAgain() {
        publish(200);
        assertThat(cluster.sites).allMatch(site -> site.state().oldest() == 0);
        String name = visible.keySet().stream()
                .filter(each -> Index.segmentOf(each) == 0 && !Index.isName(each))
                .findFirst()
                .orElseThrow();
        byte[] rotten = visible.get(name).clone();
        rotten[100] ^= 1;
        visible.put(name, rotten);

        requireWholeStream();
    }

    /** Some may be refused for want of room. */
    private void publish(int count) {
        Disaster.Writer writer = cluster.writer(++clients).publish(1);
        while (writer.failures.isEmpty() && writer.acknowledged.size() < count) {
            writer.publish(10);
        }
        cluster.world.runFor(SECOND);
        acknowledged.putAll(writer.acknowledged);
    }

    /** Returns the present store, which is not mounted. */
    private Map<String, byte[]> acceptTheLossOnAGivenUpStore() {
        publish(300);
        Map<String, byte[]> underneath = Map.copyOf(visible);
        claim(cluster.cluster, false);
        publish(2000);
        cluster.sites.forEach(Site::kill);
        Map<String, byte[]> present = unmount();
        mount(underneath);
        acceptTheLossOfEveryDisk();
        return present;
    }

    private void acceptTheLossOfEveryDisk() {
        wipeAll();
        cluster.sites.forEach(
                site -> site.start(cluster.cluster, site.id == 0 ? StartMode.ACCEPT_LOSS : StartMode.NORMAL));
    }

    /** The drill has a node.key of its own. */
    private Disaster startDrill() {
        Disaster drill = new Disaster(2, 3, true);
        drill.sites.forEach(Site::wipe);
        drill.bucket.shareObjectsOf(cluster.bucket);
        drill.sites.forEach(site ->
                site.start(drill.cluster, site.id == 0 ? StartMode.ACCEPT_LOSS.trustingUnsigned() : StartMode.NORMAL));
        return drill;
    }

    /** From then on the real cluster has nothing to upload, so any change is the drill's. */
    private Map<String, byte[]> objectsOnceAllIsStored() {
        new Recoveries(cluster).seal();
        return Map.copyOf(visible);
    }

    private Map<String, byte[]> withoutRollCall() {
        Map<String, byte[]> objects = new TreeMap<>(visible);
        objects.remove(StoreInUseCheck.NAME);
        return objects;
    }

    private void requireNothingIsAcknowledged() {
        Disaster.Writer writer = cluster.writer(++clients);
        cluster.world.runFor(2 * SECOND);
        writer.send(1, 10);
        cluster.world.runFor(3 * SECOND);
        assertThat(writer.acknowledged).isEmpty();
    }

    private void requireWholeStream() {
        cluster.world.runFor(12 * SECOND);
        int before = acknowledged.size();
        publish(2000);
        assertThat(acknowledged.size() - before).isGreaterThanOrEqualTo(2000);
        Disaster.Reader reader = cluster.reader(From.START).awaitOrError(acknowledged.lastKey());
        assertThat(reader.error).isNull();
        assertThat(reader.delivered.entrySet().containsAll(acknowledged.entrySet()))
                .isTrue();
    }

    private Bucket bareMountPoint() {
        Bucket folder = new Bucket(cluster.world, 0);
        folder.mount();
        return folder;
    }

    private Map<String, byte[]> unmount() {
        Map<String, byte[]> real = Map.copyOf(visible);
        visible.clear();
        return real;
    }

    private void mount(Map<String, byte[]> real) {
        visible.clear();
        visible.putAll(real);
    }

    private void claim(Cluster file, boolean mayBeEmpty) {
        cluster.storeCommands(file).claim(mayBeEmpty, StoreClaims.Heir.NONE);
    }

    private void forgetIdentity() {
        forgetIdentity(cluster);
    }

    private static void forgetIdentity(Disaster of) {
        of.bucket.objects().remove(StoreIdentity.NAME);
        for (Site site : of.sites) {
            site.kill();
            Program earlierBuild = site.host.start("earlier build");
            Disk disk = site.drive.mount(earlierBuild);
            disk.delete("store");
            disk.delete(Expiry.FILE);
            disk.syncFolder();
            earlierBuild.kill();
        }
    }

    private void wipeAll() {
        cluster.sites.forEach(Site::kill);
        cluster.sites.forEach(Site::wipe);
    }

    private void restartAll(Cluster file) {
        cluster.sites.forEach(Site::kill);
        cluster.sites.forEach(site -> site.start(file, StartMode.NORMAL));
        cluster.awaitHealthy();
    }
}
