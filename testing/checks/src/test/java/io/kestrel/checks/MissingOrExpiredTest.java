package io.kestrel.checks;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.archive.Expiry;
import io.kestrel.archive.Segments;
import io.kestrel.archive.cold.Index;
import io.kestrel.checks.Disaster.Reader;
import io.kestrel.checks.Disaster.Site;
import io.kestrel.client.Cluster;
import io.kestrel.client.Failure;
import io.kestrel.client.Settings;
import io.kestrel.client.Subscriber;
import io.kestrel.client.TimeSearch;
import io.kestrel.client.Via;
import io.kestrel.client.status.NodeState;
import io.kestrel.log.From;
import io.kestrel.server.replica.StartMode;
import io.kestrel.sim.world.Bucket;
import io.kestrel.sim.world.Machine;
import io.kestrel.sim.world.Program;
import io.kestrel.transport.Address;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Host;
import io.kestrel.transport.Wire;
import io.kestrel.transport.wire.FoundDecoder;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Only what is on record as expired, and is kept by no node, is skipped or called expired. The rest is missing. */
class MissingOrExpiredTest {
    private static final int SEGMENT = Disaster.SEGMENT_BYTES;
    private static final From EARLIEST_TIME = new From(From.Kind.TIME, 1);

    private long electionTimeoutNs;
    private Disaster cluster;
    private TreeMap<Long, String> acknowledged;

    @Test
    void objectsThatAreGoneFromTheStartOfTheStoreAreMissing() {
        publishWithColdTier();
        cluster.bucket.objects().headMap(Index.name(5L * SEGMENT)).clear();
        cluster.world.runFor(11 * SECOND);

        requireStartIsMissing(List.of());
    }

    @Test
    void whatHadGoneColdIsMissingOnceTheStoreIsTakenOutOfTheSettings() {
        publishWithColdTier();
        cluster.sites.forEach(site -> restart(site, Long.MAX_VALUE, false));

        requireStartIsMissing(List.of());
    }

    @Test
    void nodeThatWasGivenNoColdTierDoesNotCallExpiredWhatItsPeersKeepInTheirs() {
        cluster = new Disaster(1, 3, true);
        restart(cluster.sites.getFirst(), 20L * SEGMENT, true);
        publish();

        requireStartIsMissing(feeds(0));
        assertThat(read(From.START, feeds(0, 1, 2)).delivered).isEqualTo(acknowledged);
    }

    @Test
    void readersGetWhatAnyNodeKeeps() {
        publishWithBudgets(12, 1000, 1000);

        for (From from : starts()) {
            assertThat(read(from, feeds(0, 1, 2)).delivered).isEqualTo(acknowledged);
        }
        requireStartIsMissing(feeds(0));
    }

    @Test
    void whatOnlyANodeThatIsDownKeepsIsNotSkipped() {
        publishWithBudgets(12, 12, 1000);
        cluster.sites.getLast().kill();
        cluster.world.runFor(2 * SECOND);

        requireReadersToWaitForTheLastNode(feeds(0, 1, 2));
    }

    @Test
    void whatOnlyANodeThatIsDownKeepsIsAwaitedAfterTheOthersRestart() {
        publishWithBudgets(12, 12, 1000);
        cluster.sites.getLast().kill();
        cluster.sites.subList(0, 2).forEach(site -> restart(site, 12L * SEGMENT, true));

        requireReadersToWaitForTheLastNode(feeds(0, 1, 2));
    }

    @Test
    void nodeThatIsDownAndKeepsNoMoreThanAnotherDoesNotHideTheStart() {
        publishWithBudgets(12, 12, 12);
        cluster.sites.getLast().kill();
        acknowledged.putAll(cluster.writer(2).publish(1000).acknowledged);
        cluster.sites.subList(0, 2).forEach(site -> restart(site, 12L * SEGMENT, true));

        requireStartHasExpired(cluster.sites.getFirst().state().oldest());
    }

    @Test
    void expiryBySizeWithoutABudgetKeepsWhatTheDiskHolds() {
        cluster = new Disaster(1, 3, false);
        cluster.sites.forEach(site -> restart(site, Long.MAX_VALUE, true));
        cluster.sites.forEach(site -> site.drive.fill(20L * SEGMENT));

        publishSlowly(1);

        assertThat(acknowledged).hasSize(3000);
        assertThat(cluster.sites).allMatch(site -> site.state().oldest() < acknowledged.lastKey() - 8L * SEGMENT);
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 5})
    void upgradeAsksForABudgetBeforeItExpiresWhatAnEarlierBuildKept(int version) {
        cluster = new Disaster(1, 3, false);
        publishSlowly(1);
        for (Site site : cluster.sites) {
            site.kill();
            site.drive.folder().lose("size-limits");
            if (version == 4) {
                site.drive.folder().lose(Expiry.FILE);
            }
            site.drive.fill(4L * SEGMENT);
        }

        for (int attempt = 0; attempt < 2; attempt++) {
            cluster.sites.forEach(site -> start(site, Long.MAX_VALUE, true));
            cluster.world.runFor(SECOND);
            assertThat(cluster.sites).allMatch(site -> !site.runs() && site.lastWords.contains("disk_budget"));
        }

        cluster.sites.forEach(site -> start(site, Long.MAX_VALUE, false));
        cluster.awaitHealthy();
        assertThat(cluster.reader(From.START).awaitOrError(acknowledged.lastKey()).delivered)
                .containsAllEntriesOf(acknowledged);
    }

    @Test
    void whatANodeKeptWhenItDiedIsNotCalledMissingOnceTheOthersLetItGo() {
        electionTimeoutNs = 500 * MS;
        publishWithBudgets(12, 12, 12);
        Site follower = cluster.sites.stream()
                .filter(site -> !site.is(NodeState.Role.LEADER))
                .findFirst()
                .orElseThrow();
        follower.kill();
        acknowledged = cluster.writer(2).publish(300).acknowledged;
        Reader during = cluster.new Reader(cluster.outside, From.START, feeds(0, 1, 2));
        // Otherwise expiry may overtake the reader, which is then rightly told so. Two of the 12 files are at or past
        // the end.
        cluster.await(
                "the others have let it go",
                () -> cluster.sites.stream()
                        .filter(Site::runs)
                        .allMatch(site -> site.state().oldest() > site.state().durable() - 11L * SEGMENT));

        assertThat(read(From.START, feeds(0, 1, 2)).error).isNull();
        // Expiry may overtake a reader that began meanwhile, which is then told so.
        if (during.awaitOrError(acknowledged.lastKey()).error != null) {
            assertThat(during.error).contains("expired").doesNotContain("missing");
            assertThat(during.delivered).isNotEmpty();
        }
    }

    @Test
    void readerAtAGapThatExpiryBySizeLeftDoesNotHideWhatTheStoreHasBeforeIt() {
        publishWithColdTier();
        cluster.sites.forEach(site -> restart(site, 16L * SEGMENT, true));
        long inGap = cluster.writer(2).publish(3000).acknowledged.lastKey() - 30L * SEGMENT;
        restartAllAsFounded();
        cluster.writer(3).publish(1000);
        cluster.new Reader(cluster.outside, From.position(inGap), feeds(0, 1, 2)).awaitOrError(Long.MAX_VALUE);
        cluster.world.runFor(SECOND);

        assertThat(read(From.START, feeds(0, 1, 2)).delivered).containsKey(acknowledged.firstKey());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void whatWentBySizeBeforeThereWasAStoreHasStillExpiredAfterARestoreOrAnUpgrade(boolean isUpgrade) {
        cluster = new Disaster(1, 3, true);
        cluster.sites.forEach(site -> restart(site, 16L * SEGMENT, true));
        publish();
        restartAllAsFounded();
        cluster.writer(2).publish(2000);
        cluster.world.runFor(11 * SECOND);
        for (Site site : cluster.sites) {
            if (isUpgrade) {
                site.kill();
                List.of(Expiry.FILE, "store").forEach(site.drive.folder()::lose);
                cluster.bucket.objects().keySet().removeIf(name -> Index.segmentOf(name) < 0);
            } else {
                site.wipe();
            }
        }

        cluster.sites.forEach(site ->
                site.start(cluster.cluster, isUpgrade || site.id > 0 ? StartMode.NORMAL : StartMode.acceptLossIn(0)));
        cluster.awaitHealthy();
        cluster.world.runFor(SECOND);

        assertThat(read(From.START, feeds(0, 1, 2)).error).isNull();
    }

    @ParameterizedTest
    @ValueSource(ints = {12, 1000})
    void wipedNodeLearnsFromItsPeersHowMuchANodeThatIsDownKeeps(int segments) {
        cluster = new Disaster(1, 5, false);
        cluster.sites.forEach(site -> restart(site, (site.id == 4 ? segments : 12L) * SEGMENT, true));
        publish();
        cluster.sites.getLast().kill();
        cluster.sites.getFirst().wipe();
        restart(cluster.sites.getFirst(), 12L * SEGMENT, true);

        if (segments > 12) {
            requireReadersToWaitForTheLastNode(feeds(0, 4));
        } else {
            assertThat(read(From.START, feeds(0)).error).isNull();
        }
    }

    @Test
    void storeThatTakesNoWritesStillExpiresAfterARestart() {
        cluster = new Disaster(1, 3, true, 10 * SECOND);
        publish();
        cluster.world.runFor(8 * SECOND);
        long later = cluster.writer(2).publish(3000).acknowledged.firstKey() / SEGMENT * SEGMENT + SEGMENT;
        cluster.await("some has expired", () -> !cluster.bucket.objects().containsKey(Index.name(0)));
        cluster.bucket.objects().remove("start");
        cluster.bucket.fill();

        restartAllAsFounded();

        assertThat(cluster.bucket.objects()).containsKey(Index.name(later));
        cluster.await("more has expired", () -> !cluster.bucket.objects().containsKey(Index.name(later)));
    }

    @Test
    void filesThatWereSetAsideMakeWayUnderExpiryBySizeWithoutABudget() {
        expiryBySizeWithoutABudgetKeepsWhatTheDiskHolds();
        Site away = cluster.sites.getLast();
        away.kill();
        publishSlowly(2);
        restart(away, Long.MAX_VALUE, true);

        publishSlowly(3);

        assertThat(away.drive.folder().names()).noneMatch(name -> name.endsWith(".aside"));
    }

    @Test
    void peerThatCannotExpireDoesNotMakeWhatIsTooOldMissing() {
        cluster = new Disaster(1, 3, false, 2 * SECOND);
        cluster.sites.getLast().hold("disk-housekeeping", 3600 * SECOND);
        publish();
        cluster.world.runFor(3 * SECOND);

        assertThat(read(From.START, feeds(0, 1)).error).isNull();
        cluster.sites.subList(0, 2).forEach(Site::start);
        cluster.awaitHealthy();
        assertThat(read(From.START, feeds(0, 1)).error).as("after a restart").isNull();
    }

    @Test
    void whatEveryNodeHasLetGoHasExpired() {
        publishWithBudgets(12, 20, 30);

        requireStartHasExpired(cluster.sites.get(2).state().oldest());
    }

    @Test
    void readerFromTheStartLooksAgainIfThatExpiresBeforeItHasReadAnything() {
        publishWithBudgets(12, 12, 12);
        Wire wire = new Wire(cluster.cluster.settings().datagramBytes());
        Reader reader = cluster.new Reader(cluster.outside, From.START, feeds(0, 1, 2));
        boolean[] wasTold = {false};
        cluster.fabric.tap(datagram -> {
            if (!wasTold[0]
                    && wire.open(new UnsafeBuffer(datagram.bytes()), 0, datagram.bytes().length)
                            == FoundDecoder.TEMPLATE_ID) {
                wasTold[0] = true;
                reader.program.pause();
            }
        });
        cluster.await("it is told where the start is", () -> wasTold[0]);

        long last = cluster.writer(2).publish(500).acknowledged.lastKey();
        reader.program.resume();

        assertThat(reader.awaitOrError(last).error).isNull();
    }

    @Test
    void readerLooksAgainIfItWasToldTheStartByANodeWhoseDiskHangs() {
        requireReplayBesideANodeThatCannotRead(List.of("disk-notary", "disk-housekeeping"));
    }

    @Test
    void readerLooksAgainIfItsHungNodeStillTellsItsPeersThatItKeepsTheStart() {
        requireReplayBesideANodeThatCannotRead(List.of("disk-housekeeping"));
    }

    private void requireReplayBesideANodeThatCannotRead(List<String> hungThreads) {
        cluster = new Disaster(1, 3, false, 5 * SECOND);
        publish();
        Site hung = cluster.sites.stream()
                .filter(site -> site.state().role() == NodeState.Role.FOLLOWER)
                .findFirst()
                .orElseThrow();
        hungThreads.forEach(thread -> hung.hold(thread, 3600 * SECOND));
        cluster.world.runFor(20 * SECOND);
        long last = cluster.writer(2).publish(10).acknowledged.lastKey();
        // The start is found without reading the disk.
        Wire wire = new Wire(cluster.cluster.settings().datagramBytes());
        cluster.fabric.tap(datagram -> {
            if (wire.open(new UnsafeBuffer(datagram.bytes()), 0, datagram.bytes().length) == FoundDecoder.TEMPLATE_ID) {
                hung.hold("disk-reader", 3600 * SECOND);
            }
        });

        Reader reader =
                cluster.new Reader(cluster.outside, From.START, feeds(hung.id, (hung.id + 1) % 3, (hung.id + 2) % 3));

        assertThat(reader.awaitOrError(last).error).isNull();
    }

    @Test
    void startThatOnlyADamagedCopyOutlastsHasExpired() {
        Site keeper = publishWithOneNodeThatKeepsAll();

        keeper.drive.folder().flipBit(Segments.name(0), 100, 3);

        assertThat(read(From.START, feeds(0, 1, 2)).delivered).isEqualTo(acknowledged.tailMap((long) SEGMENT));
        requireStartHasExpired(SEGMENT);
        assertThat(keeper.drive.folder().names()).anyMatch(name -> name.endsWith(".aside"));
    }

    @Test
    void replayThatComesToDamageInTheOnlyCopyIsToldSo() {
        Site keeper = publishWithOneNodeThatKeepsAll();
        long hole = 5L * SEGMENT;

        keeper.drive.folder().flipBit(Segments.name(hole), 100, 3);

        Reader reader = read(From.START, feeds(0, 1, 2));
        assertThat(reader.error).contains("missing or damaged");
        assertThat(reader.delivered).isEqualTo(acknowledged.headMap(hole));
        assertThat(read(From.position(acknowledged.higherKey(hole)), feeds(2)).error)
                .contains("missing or damaged");
        long after = acknowledged.higherKey(hole + SEGMENT + SEGMENT / 2);
        assertThat(read(numberAt(after), feeds(0, 1, 2)).delivered).isEqualTo(acknowledged.tailMap(after));
    }

    @Test
    void replayThatComesToDamageInEveryCopyIsToldSo() {
        cluster = new Disaster(1, 3, false);
        publish();
        long hole = 5L * SEGMENT;

        cluster.sites.forEach(site -> site.drive.folder().flipBit(Segments.name(hole), 100, 3));

        Reader reader = read(From.START, feeds(0, 1, 2));
        assertThat(reader.error).contains("missing or damaged");
        assertThat(reader.delivered).isEqualTo(acknowledged.headMap(hole));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void replayIsToldOfDamageThatTheColdTierHasNoSoundCopyOf(boolean rots) {
        publishWithColdTier();
        long hole = (acknowledged.lastKey() / SEGMENT - 5) * SEGMENT;
        assertThat(cluster.sites).allMatch(site -> site.state().oldest() <= hole);
        if (rots) {
            cluster.bucket
                    .objects()
                    .replaceAll((name, bytes) ->
                            Index.segmentOf(name) == hole && !Index.isName(name) ? new byte[bytes.length] : bytes);
        } else {
            cluster.bucket.objects().keySet().removeIf(name -> Index.segmentOf(name) == hole);
        }

        cluster.sites.forEach(site -> site.drive.folder().flipBit(Segments.name(hole), 100, 3));

        assertThat(read(From.START, feeds(0, 1, 2)).error).contains("missing or damaged");
    }

    @Test
    void replayIsToldOfDamageThatCameBeforeTheUpload() {
        damageBeforeTheUpload(3);

        assertThat(read(From.START, feeds(0, 1, 2)).error).contains("missing or damaged");
    }

    @Test
    void uploadsGoOnPastDamageThatAPeerCanMend() {
        damageBeforeTheUpload(2);

        requireRoomIsMade();
    }

    @Test
    void uploadsGoOnPastDamageInEveryCopy() {
        damageBeforeTheUpload(3);

        requireRoomIsMade();

        requireOnlyTheDamagedSegmentIsMissing();
    }

    @Test
    void uploadsGoOnIfEveryCopyIsDamagedAfterTheUploadAndTheStoresToo() {
        cluster = new Disaster(1, 3, true);
        acknowledged = cluster.writer(1).publish(450).acknowledged;
        cluster.world.runFor(10 * SECOND);
        cluster.bucket
                .objects()
                .replaceAll((name, bytes) ->
                        Index.segmentOf(name) == 3L * SEGMENT && !Index.isName(name) ? new byte[bytes.length] : bytes);
        cluster.sites.forEach(site -> site.drive.folder().flipBit(Segments.name(3L * SEGMENT), 100, 3));

        requireRoomIsMade();

        requireOnlyTheDamagedSegmentIsMissing();
    }

    @Test
    void uploadsGoOnIfEveryCopyIsCutShort() {
        damageBeforeTheUpload(0);
        cluster.sites.forEach(site -> site.drive.folder().truncate(Segments.name(3L * SEGMENT), 100));

        requireRoomIsMade();

        requireOnlyTheDamagedSegmentIsMissing();
    }

    @Test
    void uploadsGoOnWhileTheOnlyNodeWithASoundCopyIsDown() {
        damageBeforeTheUpload(2);
        cluster.sites.getLast().kill();

        requireRoomIsMade();
    }

    @Test
    void uploadsGoOnIfNoCopyCanBeRead() {
        damageBeforeTheUpload(0);
        cluster.sites.forEach(site -> site.drive.spoilFile(Segments.name(3L * SEGMENT)));

        requireRoomIsMade();
    }

    @Test
    void copiesThatCouldNotBeReadForAWhileStillMendEachOther() {
        damageBeforeTheUpload(0);
        for (Disaster.Site site : cluster.sites) {
            site.drive.folder().flipBit(Segments.name(3L * SEGMENT), site.id * SEGMENT / 4 + 100, 3);
            site.drive.spoilFile(Segments.name(3L * SEGMENT));
        }
        fillTheDisks();

        cluster.sites.forEach(site -> site.drive.healSector());

        requireRoomIsMade();
        assertThat(cluster.reader(From.START).awaitOrError(acknowledged.lastKey()).delivered)
                .containsAllEntriesOf(acknowledged);
    }

    /** Its own copy may be damaged in another stride, so that no one file is sound. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void damageIsMendedByANodeThatReturnsOnceTheOthersDisksAreFull(boolean isDamagedToo) {
        damageBeforeTheUpload(2);
        Disaster.Site away = cluster.sites.getLast();
        away.kill();
        if (isDamagedToo) {
            away.drive.folder().flipBit(Segments.name(3L * SEGMENT), SEGMENT - 100, 3);
        }
        fillTheDisks();

        away.start();

        requireRoomIsMade();
        assertThat(cluster.bucket.objects().keySet()).noneMatch(name -> name.startsWith("salvage/"));
        assertThat(cluster.reader(From.START).awaitOrError(acknowledged.lastKey()).delivered)
                .containsAllEntriesOf(acknowledged);
    }

    @Test
    void damagedSegmentThatStaysInALargerDisksLogIsMendedFromThoseThatWereSetAside() {
        damageBeforeTheUpload(2);
        Site away = cluster.sites.getLast();
        away.kill();
        away.drive.folder().flipBit(Segments.name(3L * SEGMENT), SEGMENT - 100, 3);
        cluster.writer(3).publish(200);
        cluster.world.runFor(30 * SECOND);
        assertThat(cluster.sites.subList(0, 2)).allMatch(site -> site.state().oldest() > 3L * SEGMENT);

        Cluster file = cluster.cluster;
        Settings larger =
                file.settings().toBuilder().diskBudgetBytes(1000L * SEGMENT).build();
        away.start(new Cluster(file.id(), file.nodes(), file.relays(), larger), StartMode.NORMAL);

        cluster.await("it is uploaded", () -> cluster.bucket.objects().containsKey(Index.name(3L * SEGMENT)));
        assertThat(read(From.START, feeds(0)).delivered).containsAllEntriesOf(acknowledged);
    }

    private void fillTheDisks() {
        Disaster.Writer writer = cluster.writer(3).publish(1);
        for (int i = 0; i < 100; i++) {
            writer.send(20, 300);
            cluster.world.runFor(SECOND / 2);
        }
    }

    private void requireOnlyTheDamagedSegmentIsMissing() {
        assertThat(cluster.sites).allMatch(site -> site.drive.folder().syncedBytes("000000000000c000.0.aside") != null);
        Disaster.Reader early = cluster.reader(From.START).awaitOrError(acknowledged.lastKey());
        assertThat(early.error).contains("missing or damaged");
        assertThat(early.delivered).isEqualTo(acknowledged.headMap(3L * SEGMENT));
        long after = acknowledged.higherKey(4L * SEGMENT);
        assertThat(cluster.reader(From.position(after)).awaitOrError(acknowledged.lastKey()).delivered)
                .containsAllEntriesOf(acknowledged.tailMap(after));
    }

    private void damageBeforeTheUpload(int copies) {
        cluster = new Disaster(1, 3, true);
        Disaster.Writer writer = cluster.writer(1).publish(100);
        cluster.world.runFor(SECOND);
        cluster.bucket.fill();
        acknowledged = writer.publish(350).acknowledged;
        cluster.world.runFor(SECOND);
        cluster.sites
                .subList(0, copies)
                .forEach(site -> site.drive.folder().flipBit(Segments.name(3L * SEGMENT), 100, 3));
        cluster.bucket.heal();
    }

    private void requireRoomIsMade() {
        cluster.world.runFor(60 * SECOND);
        Disaster.Writer writer = cluster.writer(2);
        for (int i = 0; i < 20; i++) {
            assertThat(writer.publish(100).failures).isEmpty();
            cluster.world.runFor(SECOND);
        }
    }

    @Test
    void wideHoleInEveryCopyHoldsNoReader() {
        cluster = new Disaster(1, 3, false);
        publish();
        for (Site site : cluster.sites) {
            site.kill();
            LongStream.range(4, 20).forEach(index -> site.drive.folder().lose(Segments.name(index * SEGMENT)));
        }
        restartAllAsFounded();
        long after = acknowledged.higherKey(22L * SEGMENT);

        assertThat(read(From.position(acknowledged.higherKey(9L * SEGMENT)), feeds(0, 1, 2)).error)
                .contains("missing or damaged");
        assertThat(read(numberAt(after), feeds(0, 1, 2)).delivered).isEqualTo(acknowledged.tailMap(after));
    }

    @Test
    void damageIsNotMissingWhileSlowPeersHaveASoundCopy() {
        cluster = new Disaster(1, 3, false);
        publish();
        cluster.sites.subList(1, 3).forEach(site -> site.hold("disk-reader", 10 * SECOND));

        cluster.sites.getFirst().drive.folder().flipBit(Segments.name(5L * SEGMENT), 100, 3);

        assertThat(read(From.START, feeds(0)).delivered).isEqualTo(acknowledged);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void readErrorsThatPassCostTheOnlyCopyNothing(boolean expiresBySize) {
        Site keeper = publishWithOneNodeThatKeepsAll();
        restart(keeper, 1000L * SEGMENT, expiresBySize);
        keeper.drive.failReads(1);
        assertThat(read(From.START, feeds(2)).delivered).isEmpty();

        keeper.drive.failReads(0);
        cluster.world.runFor(3 * SECOND);

        assertThat(read(From.START, feeds(0, 1, 2)).delivered).isEqualTo(acknowledged);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void readErrorsThatComeAndGoCostTheOnlyCopyNothing(boolean expiresBySize) {
        Site keeper = publishWithOneNodeThatKeepsAll();
        restart(keeper, 1000L * SEGMENT, expiresBySize);
        keeper.drive.failReads(0.5);

        requireNothingIsLostToBadReads(keeper);
    }

    @ParameterizedTest
    @ValueSource(doubles = {0.5, 1})
    void readsThatComeBackGarbledCostTheOnlyCopyNothing(double share) {
        Site keeper = publishWithOneNodeThatKeepsAll();
        restart(keeper, 1000L * SEGMENT, true);
        keeper.drive.garbleReads(share);

        requireNothingIsLostToBadReads(keeper);
    }

    private void requireNothingIsLostToBadReads(Site keeper) {
        for (int i = 0; i < 10; i++) {
            Reader reader = cluster.new Reader(cluster.outside, From.START, feeds(2));
            cluster.world.runFor(SECOND);
            reader.program.kill();
        }

        keeper.drive.failReads(0);
        keeper.drive.garbleReads(0);
        cluster.world.runFor(3 * SECOND);

        assertThat(read(From.START, feeds(0, 1, 2)).delivered).isEqualTo(acknowledged);
    }

    @ParameterizedTest
    @ValueSource(ints = {150, 600, 1200})
    void whatOnlyANodeThatIsSlowToAnswerKeepsIsNotMissing(int delayMs) {
        Site keeper = publishWithOneNodeThatKeepsAll();
        cluster.fabric.cut(keeper.host, cluster.outside);
        cluster.fabric.tap(datagram -> {
            if (Address.ip(datagram.from()) == Address.ip(keeper.host.address(0))
                    && Address.ip(datagram.to()) == Address.ip(cluster.outside.address(0))) {
                cluster.fabric.deliver(datagram, delayMs * MS);
            }
        });

        requireFirstMessageComes(_ -> cluster.world.runFor(100 * MS));
    }

    @ParameterizedTest
    @ValueSource(ints = {150, 700})
    void whatANodeKeepsThatRunsOnlyNowAndThenIsNotMissing(int pauseMs) {
        Site keeper = publishWithOneNodeThatKeepsAll();

        requireFirstMessageComes(_ -> {
            keeper.hold("", pauseMs * MS);
            cluster.world.runFor((pauseMs + 60) * MS);
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {150, 700, 2500})
    void whatANodeKeepsWhoseDiskIsSlowIsNotMissing(int readMs) {
        publishWithOneNodeThatKeepsAll().drive.slowReadsBy(readMs * MS);

        requireFirstMessageComes(_ -> cluster.world.runFor(100 * MS));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 5, 15, 25, 40})
    void readersOwnPauseDoesNotCountAsANodesSilence(int runsForMs) {
        Site keeper = publishWithOneNodeThatKeepsAll();

        requireFirstMessageComes(reader -> {
            keeper.hold("", reader.delivered.isEmpty() && cluster.world.chance(0.5) ? 50 * MS : 0);
            cluster.world.runFor(runsForMs * MS);
            reader.program.pause();
            cluster.world.runFor(4 * SECOND);
            reader.program.resume();
            cluster.world.runFor(cluster.world.chance(0.5) ? 0 : SECOND);
        });
    }

    private void requireFirstMessageComes(Consumer<Reader> step) {
        for (From from : starts()) {
            Reader reader = cluster.new Reader(cluster.outside, from, feeds(0, 1, 2));
            long deadlineNs = cluster.world.nowNs() + 120 * SECOND;
            while (reader.error == null && reader.delivered.isEmpty() && cluster.world.nowNs() < deadlineNs) {
                step.accept(reader);
            }
            assertThat(reader.error).as("from %s", from).isNull();
            assertThat(reader.delivered).as("from %s", from).containsKey(acknowledged.firstKey());
            reader.program.kill();
        }
    }

    private Site publishWithOneNodeThatKeepsAll() {
        cluster = new Disaster(1, 3, false);
        cluster.sites.subList(0, 2).forEach(site -> restart(site, 12L * SEGMENT, true));
        publish();
        return cluster.sites.getLast();
    }

    @Test
    void folderWithoutARecordOfExpiryIsTakenToHaveExpiredWhatItLacks() {
        publishWithBudgets(12, 12, 12);
        for (Site site : cluster.sites) {
            site.kill();
            Program earlierBuild = site.host.start("earlier build");
            site.drive.mount(earlierBuild).delete(Expiry.FILE);
            earlierBuild.kill();
        }
        cluster.sites.forEach(site -> site.start());
        cluster.awaitHealthy();

        requireStartHasExpired(cluster.sites.getFirst().state().oldest());
    }

    @Test
    void relayThatHasSeenALossAcceptedFollowsAClusterThatIsFormattedAgain() {
        cluster = new Disaster(1, 3, false);
        cluster.writer(1).publish(10).program.kill();
        cluster.sites.subList(1, 3).forEach(Site::wipe);
        cluster.sites.forEach(
                site -> site.start(cluster.cluster, site.id > 0 ? StartMode.NORMAL : StartMode.acceptLossIn(0)));
        cluster.awaitHealthy();
        cluster.world.runFor(SECOND);
        cluster.sites.forEach(Site::wipe);
        cluster.sites.forEach(Site::format);
        restartAllAsFounded();
        Subscriber.Options onlyTheRelay = new Subscriber.Options(Via.UDP, cluster.cluster.relays(), true);

        Subscriber subscriber = Rig.subscribe(
                cluster.outside.start("subscriber"),
                cluster.cluster,
                cluster.key(Grant.Role.SUBSCRIBE, 0),
                From.LIVE,
                onlyTheRelay,
                _ -> {});

        cluster.await("the relay says where the stream ends", subscriber::isLocated);
    }

    @Test
    void sourceThatIsOutOfTouchDoesNotSayWhereALaterTimeIs() {
        publishWithBudgets(12, 12, 12);
        Machine relay = cluster.fabric.machines().getLast();
        cluster.sites.forEach(site -> cluster.fabric.cut(site.host, relay));
        cluster.writer(2).publish(2000);
        cluster.world.runFor(SECOND);
        long timeNs = cluster.outside.start("clock").host().wallClock().nanoTime() - 500 * MS;
        acknowledged = cluster.writer(3).publish(10).acknowledged;

        Reader reader = read(new From(From.Kind.TIME, timeNs), cluster.cluster.relays());

        assertThat(reader.error).isNull();
        assertThat(reader.delivered).isEqualTo(acknowledged);
    }

    @Test
    void holeInTheStoreFailsOnlyTheSearchesWhoseAnswerIsInIt() {
        publishWithColdTier();
        long middle = acknowledged.lastKey() / SEGMENT / 2 * SEGMENT;
        for (long segment = middle - 2 * SEGMENT; segment <= middle + 2 * SEGMENT; segment += SEGMENT) {
            cluster.bucket.objects().remove(Index.name(segment));
        }
        long after = acknowledged.higherKey(middle + 3 * SEGMENT + SEGMENT / 2);
        long inside = acknowledged.higherKey(middle);

        assertThat(read(numberAt(after), List.of()).delivered).isEqualTo(acknowledged.tailMap(after));
        assertThat(read(From.number(1), List.of()).delivered).containsKey(acknowledged.firstKey());
        assertThat(read(numberAt(inside), List.of()).error).contains("missing");
        assertThat(read(From.position(inside), List.of()).error).contains("missing");
    }

    @Test
    void slowSearchIsNotCutShortByARelayThatCannotAnswerIt() {
        publishWithColdTier();
        // A simulated thread waits in the middle of a call only once it has met a limited store.
        cluster.bucket.limitBandwidth(1 << 30, Bucket.Sharing.EACH_CALL);
        cluster.readersOnEveryPath(From.START).forEach(reader -> reader.awaitOrError(acknowledged.lastKey()));
        cluster.bucket.limitBandwidth(2 << 10, Bucket.Sharing.EACH_CALL);

        Reader reader = cluster.reader(From.number(1));

        cluster.await("it has found its place", () -> reader.delivered.containsKey(acknowledged.firstKey()));
    }

    @Test
    void otherBytesUnderAnExpiredNumberAreNotCalledSequenced() {
        publishWithBudgets(12, 12, 12);

        assertThat(retryOfTheFirstNumber()).containsExactly(Failure.EXPIRED);
    }

    @Test
    void leaderWhosePeersCannotReadWhatOnlyTheyKeepCallsNoRetryExpiredOrSequenced() {
        leadWithTheSmallestArchive();
        cluster.sites.forEach(site -> site.hold("disk-reader", site.id == 0 ? 0 : 3600 * SECOND));

        assertThat(retryOfTheFirstNumber()).containsExactly(Failure.MISSING);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void retryIsComparedWithOnePeersCopyThoughTheOthersDiskHangs(int hung) {
        leadWithTheSmallestArchive();
        cluster.sites.get(hung).hold("disk-reader", 3600 * SECOND);

        for (long position :
                List.of(acknowledged.lastKey() / 4, acknowledged.lastKey() / 3, acknowledged.lastKey() / 2)) {
            long seq = acknowledged.headMap(position).size();
            assertThat(cluster.writer(1).retry(seq, "other bytes").failures).containsExactly(Failure.CONFLICT);
        }
    }

    @Test
    void retryThatSlowPeersHaveNotSuppliedInTimeIsComparedWhenItIsSentAgain() {
        leadWithTheSmallestArchive();
        cluster.sites.subList(1, 3).forEach(site -> site.drive.slowReadsBy(700 * MS));
        long seq = acknowledged.headMap(acknowledged.lastKey() / 3).size();
        Disaster.Writer writer = cluster.writer(1);

        for (int i = 0; i < 10 && !writer.failures.contains(Failure.CONFLICT); i++) {
            writer.retry(seq, "other bytes");
            cluster.world.runFor(3 * SECOND);
        }

        assertThat(writer.failures).endsWith(Failure.CONFLICT);
    }

    @Test
    void retryThatExpiresWhileItIsFetchedFromThePeersMakesNoOtherRetryMissing() {
        cluster = new Disaster(1, 3, false);
        cluster.sites.forEach(site -> restart(site, (site.id == 0 ? 12L : 100L) * SEGMENT, true));
        letTheFirstNodeLead();
        publish();
        Disaster.Writer writer = cluster.writer(1).retry(1, "other bytes");
        cluster.sites.subList(1, 3).forEach(site -> site.hold("disk-reader", 3 * SECOND));
        writer.sendAs(200, "other bytes");
        cluster.writer(2).publish(3000);
        cluster.world.runFor(4 * SECOND);

        writer.retry(2900, "other bytes");

        assertThat(writer.failures).containsExactly(Failure.CONFLICT, Failure.EXPIRED, Failure.CONFLICT);
    }

    @Test
    void clientsTakeTurnsAtThePeers() {
        cluster = new Disaster(1, 3, false);
        cluster.sites.forEach(site -> restart(site, (site.id == 0 ? 12L : 1000L) * SEGMENT, true));
        List<Integer> clients = List.of(2, 3, 4, 5);
        clients.forEach(client -> cluster.writer(client).publish(250));
        publish();
        letTheFirstNodeLead();
        List<Disaster.Writer> writers = clients.stream().map(cluster::writer).toList();
        cluster.world.runFor(SECOND);

        writers.forEach(writer -> LongStream.rangeClosed(1, 250).forEach(seq -> writer.sendAs(seq, "x")));

        cluster.await("one is done", () -> writers.stream().anyMatch(writer -> writer.failures.size() == 250));
        assertThat(writers)
                .allSatisfy(writer ->
                        assertThat(writer.failures).hasSizeGreaterThan(125).containsOnly(Failure.CONFLICT));
    }

    @Test
    void waitsBeforeRetriesAreCalledMissingDoNotAddUp() {
        cluster = new Disaster(1, 3, false);
        cluster.sites.forEach(site -> restart(site, (site.id == 0 ? 12L : 1000L) * SEGMENT, true));
        List<Integer> clients = List.of(2, 3, 4, 5);
        clients.forEach(client -> cluster.writer(client).publish(1));
        publish();
        letTheFirstNodeLead();
        cluster.sites.forEach(site -> site.hold("disk-reader", site.id == 0 ? 0 : 3600 * SECOND));
        assertThat(retryOfTheFirstNumber()).containsExactly(Failure.MISSING);
        long startedNs = cluster.world.nowNs();

        assertThat(clients)
                .allMatch(client ->
                        cluster.writer(client).retry(1, "other").failures.contains(Failure.MISSING));

        assertThat(cluster.world.nowNs() - startedNs).isLessThan(3 * SECOND);
    }

    @Test
    void holeInTheStoreFailsOnlyTheRetriesWhoseFirstCopyIsInIt() {
        publishWithColdTier();
        long middle = acknowledged.lastKey() / SEGMENT / 2 * SEGMENT;
        cluster.bucket.objects().remove(Index.name(0));
        for (long segment = middle - 2 * SEGMENT; segment <= middle + 2 * SEGMENT; segment += SEGMENT) {
            cluster.bucket.objects().remove(Index.name(segment));
        }

        for (long position : List.of(middle / 2, middle + 5 * SEGMENT)) {
            long seq = acknowledged.headMap(position).size();
            assertThat(cluster.writer(1).retry(seq, "other bytes").failures).containsExactly(Failure.CONFLICT);
        }
    }

    @Test
    void retryThatWaitsForTheStoreDoesNotHoldUpItsClientsRetriesFromTheDisk() {
        publishWithColdTier();
        cluster.sites.forEach(site -> site.hold("disk-cold", 3600 * SECOND));
        assertThat(retryOfTheFirstNumber()).containsExactly(Failure.TIMED_OUT);

        long onDisk =
                acknowledged.headMap(acknowledged.lastKey() - 6L * SEGMENT).size();

        assertThat(cluster.writer(1).retry(onDisk, "other bytes").failures).containsExactly(Failure.CONFLICT);
    }

    @Test
    void leaderThatKeepsLessThanItsPeersComparesARetryWithTheirCopy() {
        leadWithTheSmallestArchive();

        assertThat(retryOfTheFirstNumber()).containsExactly(Failure.CONFLICT);
        for (long position : List.of(acknowledged.lastKey() / 3, acknowledged.lastKey() / 2)) {
            long seq = acknowledged.headMap(position).size();
            assertThat(cluster.writer(1).retry(seq, "other bytes").failures).containsExactly(Failure.CONFLICT);
        }
    }

    @Test
    void retryIsNotCalledMissingForAPeerThatExpiresAMomentLater() {
        publishWithBudgets(12, 12, 12);
        List<Site> followers = cluster.sites.stream()
                .filter(site -> !site.is(NodeState.Role.LEADER))
                .toList();
        followers.forEach(site -> site.hold("disk-housekeeping", SECOND));
        cluster.writer(2).publish(100);
        cluster.world.runFor(300 * MS);

        assertThat(retryOfTheFirstNumber()).containsExactly(Failure.EXPIRED);
    }

    @Test
    void endTimeThatHasExpiredStopsNoReaderBeforeTheMessagesThatItIsOwed() {
        cluster = new Disaster(1, 3, false);
        cluster.sites.forEach(site -> restart(site, 12L * SEGMENT, true));
        long owed = cluster.writer(2).publish(100).acknowledged.lastKey();
        Host host = cluster.outside.start("sub").host();
        From end = new From(From.Kind.TIME, host.wallClock().nanoTime());
        publish();
        Subscriber.Options options = new Subscriber.Options(Via.UDP, feeds(0, 1, 2));
        try (TimeSearch search = new TimeSearch(
                host,
                host.networks().get(),
                cluster.cluster,
                cluster.key(Grant.Role.SUBSCRIBE, 0),
                end,
                options,
                cluster.sites.getFirst().state().streamId())) {
            long[] found = {-1};
            cluster.await("the search ends", () -> (found[0] = search.poll().orElse(found[0])) >= 0);
            assertThat(found[0])
                    .isBetween(owed + 1, cluster.sites.getFirst().state().oldest());
        }
    }

    @Test
    void silentNodeWhoseBudgetHoldsNoSegmentMoreIsNotAwaited() {
        publishWithBudgets(12, 12, 12);
        restart(cluster.sites.getLast(), 12L * SEGMENT + 4096, true);
        cluster.sites.getLast().kill();
        acknowledged.putAll(cluster.writer(2).publish(1000).acknowledged);
        cluster.world.runFor(2 * SECOND);

        assertThat(retryOfTheFirstNumber()).containsExactly(Failure.EXPIRED);
        requireStartHasExpired(cluster.sites.getFirst().state().oldest());
    }

    @Test
    void silentNodeIsNotAwaitedForAPositionThatItHadLetGo() {
        publishWithBudgets(12, 12, 30);
        cluster.sites.getLast().kill();
        cluster.world.runFor(2 * SECOND);

        assertThat(read(From.position(acknowledged.firstKey()), feeds(0, 1, 2)).error)
                .contains("has expired");
    }

    @Test
    void silentNodeThatKeepsMoreHoldsUpNoRetrysAnswer() {
        publishWithBudgets(12, 12, 1000);
        cluster.sites.getLast().kill();
        cluster.world.runFor(2 * SECOND);

        assertThat(retryOfTheFirstNumber()).containsExactly(Failure.MISSING);
    }

    private void leadWithTheSmallestArchive() {
        publishWithBudgets(12, 1000, 1000);
        letTheFirstNodeLead();
    }

    private void letTheFirstNodeLead() {
        while (!cluster.sites.getFirst().is(NodeState.Role.LEADER)) {
            cluster.sites.stream()
                    .filter(site -> site.is(NodeState.Role.LEADER))
                    .forEach(site -> restart(site, 1000L * SEGMENT, true));
        }
    }

    private List<Failure> retryOfTheFirstNumber() {
        return cluster.writer(1).retry(1, "other bytes").failures;
    }

    private void requireReadersToWaitForTheLastNode(List<Long> feeds) {
        List<Reader> readers = starts().stream()
                .map(from -> cluster.new Reader(cluster.outside, from, feeds))
                .toList();
        cluster.world.runFor(15 * SECOND);
        assertThat(readers).allMatch(reader -> reader.delivered.isEmpty() && reader.error == null);
        restart(cluster.sites.getLast(), 1000L * SEGMENT, true);
        for (Reader reader : readers) {
            assertThat(reader.awaitOrError(acknowledged.lastKey()).error).isNull();
            assertThat(reader.delivered).isEqualTo(acknowledged);
        }
    }

    private void requireStartIsMissing(List<Long> feeds) {
        for (From from : starts()) {
            Reader reader = read(from, feeds);
            assertThat(reader.delivered).as("from %s", from).isEmpty();
            assertThat(reader.error).contains("missing").doesNotContain("expired");
        }
    }

    private void requireStartHasExpired(long oldest) {
        assertThat(oldest).isPositive();
        assertThat(read(From.START, feeds(0, 1, 2)).delivered).isEqualTo(acknowledged.tailMap(oldest));
        for (From from : starts().subList(1, starts().size())) {
            assertThat(read(from, feeds(0, 1, 2)).error).contains("has expired; the oldest position kept is " + oldest);
        }
    }

    private List<From> starts() {
        return List.of(
                From.START, EARLIEST_TIME, From.number(1), From.position(acknowledged.firstKey()), From.seq(1, 1));
    }

    private From numberAt(long position) {
        return From.number(acknowledged.headMap(position, true).size());
    }

    private Reader read(From from, List<Long> feeds) {
        return cluster.new Reader(cluster.outside, from, feeds).awaitOrError(acknowledged.lastKey());
    }

    private List<Long> feeds(Integer... nodes) {
        return List.of(nodes).stream().map(cluster.cluster::feedAddress).toList();
    }

    private void restartAllAsFounded() {
        cluster.sites.forEach(Site::start);
        cluster.awaitHealthy();
    }

    private void publishSlowly(int client) {
        Disaster.Writer writer = cluster.writer(client);
        for (int i = 0; i < 30; i++) {
            acknowledged = writer.publish(100).acknowledged;
            cluster.world.runFor(50 * MS);
        }
    }

    private void publishWithColdTier() {
        cluster = new Disaster(1, 3, true);
        publish();
    }

    private void publishWithBudgets(int... segments) {
        cluster = new Disaster(1, 3, false);
        cluster.sites.forEach(site -> restart(site, (long) segments[site.id] * SEGMENT, true));
        publish();
    }

    private void publish() {
        acknowledged = cluster.writer(1).publish(3000).acknowledged;
        cluster.world.runFor(SECOND);
    }

    /** Without a cold tier. */
    private void restart(Site site, long budgetBytes, boolean expireBySize) {
        start(site, budgetBytes, expireBySize);
        cluster.world.runFor(SECOND);
        cluster.awaitHealthy();
    }

    private void start(Site site, long budgetBytes, boolean expireBySize) {
        Cluster file = cluster.cluster;
        Settings usual = file.settings();
        Settings changed = usual.toBuilder()
                .electionTimeoutNs(electionTimeoutNs == 0 ? usual.electionTimeoutNs() : electionTimeoutNs)
                .diskBudgetBytes(budgetBytes)
                .expireBySize(expireBySize)
                .cold(Settings.Cold.NONE)
                .build();
        site.start(new Cluster(file.id(), file.nodes(), file.relays(), changed), StartMode.NORMAL);
    }
}
