package io.kestrel.checks;

import static io.kestrel.checks.Disaster.SEGMENT_BYTES;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.archive.Disk;
import io.kestrel.archive.Expiry;
import io.kestrel.archive.Hasher;
import io.kestrel.archive.Segments;
import io.kestrel.archive.SetAside;
import io.kestrel.archive.cold.Index;
import io.kestrel.archive.cold.StoredTail;
import io.kestrel.checks.Disaster.Site;
import io.kestrel.checks.Disaster.Writer;
import io.kestrel.client.Cluster;
import io.kestrel.client.Settings;
import io.kestrel.log.Counter;
import io.kestrel.log.Counters;
import io.kestrel.server.replica.StartMode;
import io.kestrel.server.retention.ExpiryOrder;
import io.kestrel.server.retention.RetentionGrace;
import io.kestrel.sim.world.Bucket;
import io.kestrel.sim.world.Folder;
import io.kestrel.sim.world.Program;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Two nodes return on a fork while the third is paused. What the fork has expired lies in the part that both streams
 * share, where no seal tells them apart.
 */
class ExpiryBesideForkTest extends ForkScenario {
    private static final long SHARED_CUT = 6L * SEGMENT_BYTES;

    private Writer shared;
    private List<Folder> forked;
    private List<Folder> current;
    private Site survivor;
    private Bucket forksStore;

    /** By default a later one than the fork's, whose nodes then answer the survivor's heartbeats. */
    private int trueEpoch = 10;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void orderInAForksLogDeletesNothing(boolean survivorLeads) {
        fork(false, survivorLeads, () -> new ExpiryOperator(cluster).expireBefore(SHARED_CUT));

        meetTheFork(cluster.cluster);

        assertThat(survivorsRecordOfExpiry()).isZero();
        requireNothingGone();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void orderThatAnEarlierReleaseLeftOnAForksMajorityIsNotLogged(boolean survivorLeads) {
        fork(false, survivorLeads, () -> {
            ExpiryOperator operator = new ExpiryOperator(cluster);
            ExpiryOrder order = operator.orderBefore(SHARED_CUT);
            cluster.sites.forEach(site -> operator.leaveFile(site, ExpiryOrder.TYPE, order));
        });

        meetTheFork(cluster.cluster);

        requireNothingGone();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void forksShorterRetentionDeletesNothing(boolean survivorLeads) {
        fork(false, survivorLeads, this::confirmRetentionEverywhere);

        meetTheFork(fileWith(
                cluster.cluster.settings().toBuilder().retentionNs(SECOND).build()));

        requireNothingGone();
    }

    @Test
    void fullNodeFollowsAForksOrderOnlyThroughWhatBothShare() {
        fork(false, false, () -> new ExpiryOperator(cluster).expireBefore(40L * SEGMENT_BYTES));
        survivor.drive.fill(0);
        cluster.writer(3).publish(300).program.kill();
        cluster.world.runFor(SECOND);

        meetTheFork(cluster.cluster);

        assertThat(survivor.state().oldest()).isLessThanOrEqualTo(writer.acknowledged.firstKey());
    }

    /** A full disk can commit no order, so its node takes one from the leader as far as their seals agree. */
    @Test
    @KnownIssue("loss-883")
    void fullNodeKeepsWhatAForksOrderCoversOfThePartThatBothShare() {
        fork(false, false, () -> new ExpiryOperator(cluster).expireBefore(SHARED_CUT));
        survivor.drive.fill(0);
        cluster.writer(3).publish(300).program.kill();
        cluster.world.runFor(SECOND);

        meetTheFork(cluster.cluster);

        assertThat(survivor.state().oldest()).isZero();
    }

    /** The order has an admin's key, a majority's commit and the store's seals, as a true one has. */
    @Test
    @KnownIssue("loss-883")
    void forksOrderLeavesTheColdTierAloneWhileTheTrueNodeIsDown() {
        begin(1, true);
        writer.publish(1200).program.kill();
        cluster.world.runFor(2 * SECOND);
        List<Folder> old = cluster.sites.stream().map(Site::backUp).toList();
        cluster.bucket.fill();
        cluster.writer(2).publish(10).program.kill();
        cluster.sites.forEach(Site::kill);
        cluster.bucket.heal();
        cluster.forgetStream();
        cluster.stopRelayThatWouldRevealARollback();
        for (Site site : cluster.sites.subList(0, 2)) {
            site.comeBackWith(old.get(site.id));
            site.start(cluster.cluster, StartMode.TRUST_DISK);
        }
        cluster.world.runFor(5 * SECOND);

        new ExpiryOperator(cluster).expireBefore(SHARED_CUT);
        cluster.world.runFor(30 * SECOND);

        assertThat(cluster.bucket.objects().keySet()).contains(Index.name(0));
    }

    /** The fork was given its order beside a copy of the store. Its nodes then meet the real one. */
    @ParameterizedTest
    @CsvSource({"200, 6", "2400, 40", "2400, 90"})
    void forksNodesDeleteNoObjectThatOnlyTheTrueStreamHas(int extraMessages, int orderedSegments) {
        forkAndOrder(extraMessages, orderedSegments);
        List<String> onlyTrue = objectsOfTheTrueStreamAlone();

        startTheForkOnTheRealStore(cluster.cluster);

        assertThat(cluster.bucket.objects().keySet()).containsAll(onlyTrue);
    }

    /** Only the far node has the fork's old seals, so the first majority to answer has none. */
    @Test
    void forkWithTwoNewDisksDeletesNoObjectThatOnlyTheTrueStreamHasWhileItsThirdNodeIsFarAway() {
        forkAndOrderAndReplaceDisks(2);
        List<String> onlyTrue = objectsOfTheTrueStreamAlone();
        cluster.sites.subList(1, 3).forEach(site -> cluster.fabric.lengthen(site(0).host, site.host, 80_000_000));

        startTheForkOnTheRealStore(cluster.cluster);

        assertThat(cluster.bucket.objects().keySet()).containsAll(onlyTrue);
    }

    /** The fork is a little longer, so its own segments come to follow the true stream's in the store. */
    @Test
    void forksNodesExpireNoObjectThatOnlyTheTrueStreamHasByAShorterRetention() {
        fork(true, false, () -> {
            cluster.writer(6).publish(400).program.kill();
            confirmRetentionEverywhere();
        });
        cluster.world.runFor(30 * SECOND);
        List<String> onlyTrue = objectsOfTheTrueStreamAlone();

        startTheForkOnTheRealStore(fileWith(
                cluster.cluster.settings().toBuilder().retentionNs(SECOND).build()));

        assertThat(cluster.bucket.objects().keySet()).containsAll(onlyTrue);
    }

    /** The survivor copies the fork, order and all, and is the only node that reaches a store: the real one. */
    @Test
    void nodeThatHasJoinedAForkDeletesNoObjectThatOnlyTheTrueStreamHas() {
        trueEpoch = 0;
        forkAndOrder(2400, 90);
        List<String> onlyTrue = objectsOfTheTrueStreamAlone();

        meetTheFork(cluster.cluster);
        forksStore.trouble(_ -> true, 1, 0);
        cluster.world.runFor(120 * SECOND);

        assertThat(survivor.counter(Counter.RESETS)).isPositive();
        assertThat(survivor.counter(Counter.UPLOAD_LEASE_HELD)).isOne();
        assertThat(cluster.bucket.objects().keySet()).containsAll(onlyTrue);
    }

    /** What the two expected failures above do delete: the very bytes that the fork had when its operator gave the order. */
    @ParameterizedTest
    @ValueSource(ints = {6, 40})
    void forksOrderTakesOnlyBytesThatItsOperatorOrderedAway(int orderedSegments) {
        List<String> ordered = new ArrayList<>();
        fork(false, false, () -> {
            ordered.addAll(segmentsOf(site(0)).values());
            new ExpiryOperator(cluster).expireBefore((long) orderedSegments * SEGMENT_BYTES);
        });
        survivor.drive.fill(0);
        cluster.writer(3).publish(300).program.kill();
        cluster.world.runFor(SECOND);
        NavigableMap<Long, String> gone = segmentsOf(survivor);

        meetTheFork(cluster.cluster);

        gone.tailMap(survivor.state().oldest()).clear();
        assertThat(gone).isNotEmpty();
        assertThat(ordered.subList(0, orderedSegments)).containsAll(gone.values());
        survivor.kill();
        assertThat(textOf(survivor)).contains(writer.acknowledged.values());
    }

    /** Nothing is left to compare the logs by, so the survivor sets its own aside and copies the fork, order and all. */
    @Test
    void forksOrderPastTheTrueStreamsEndDeletesNoFileThatWasSetAside() {
        trueEpoch = 0;
        fork(
                false,
                false,
                () -> new ExpiryOperator(cluster)
                        .expireBefore(
                                cluster.writer(6).publish(2000).acknowledged.lastKey()));

        meetTheFork(cluster.cluster);

        assertThat(survivor.state().oldest()).isGreaterThan(writer.acknowledged.lastKey());
        survivor.kill();
        assertThat(textOf(survivor)).contains(writer.acknowledged.values());
        assertThat(survivor.drive.folder().names()).anyMatch(name -> name.matches("0+\\..*aside"));
    }

    /** The files at the start have the fork's hashes too, so only the last of them shows that the node has left its own stream. */
    @Test
    void forksOrderDeletesNoFileThatWasSetAsideThoughTheyLeaveNoRoom() {
        trueEpoch = 0;
        fork(
                false,
                false,
                () -> new ExpiryOperator(cluster)
                        .expireBefore(
                                cluster.writer(6).publish(2000).acknowledged.lastKey()));
        survivor.drive.fill(0);

        meetTheFork(cluster.cluster);

        assertThat(survivor.counter(Counter.RESETS)).isPositive();
        requireSharedFilesAside();
    }

    /** The order comes last in the log that the node copies. Whatever it had taken back into that log by then would go. */
    @Test
    void nodeThatCopiesAForkTakesNoFileBackBeforeItKnowsTheForksOrder() {
        trueEpoch = 0;
        fork(false, false, () -> new ExpiryOperator(cluster).expireBefore(SHARED_CUT));
        survivor.kill();
        setEverySegmentAside();
        survivor.drive.limitTo(20L * SEGMENT_BYTES);
        cluster.world.after(5 * SECOND + 1, survivor::start);

        meetTheFork(cluster.cluster);

        assertThat(survivor.state().oldest()).isEqualTo(SHARED_CUT);
        assertThat(survivor.state().commit()).isGreaterThan(shared.acknowledged.lastKey());
        requireSharedFilesAside();
    }

    @Test
    void forksRecordOfExpiryExcusesNothingThatTheStoreHasLost() {
        fork(true, false, () -> new ExpiryOperator(cluster).expireBefore(SHARED_CUT));
        cluster.bucket.objects().keySet().removeIf(name -> Index.segmentOf(name) == 0);
        cluster.sites.stream()
                .filter(site -> site.id != survivor.id)
                .forEach(site -> site.hold("disk-cold-scrub", 3600 * SECOND));
        cluster.world.runUntil(() -> survivor.counter(Counter.COLD_DAMAGED_SEGMENTS) > 0, 300 * SECOND);
        assertThat(survivor.counter(Counter.COLD_DAMAGED_SEGMENTS)).isOne();

        meetTheFork(cluster.cluster);

        assertThat(survivor.counter(Counter.COLD_DAMAGED_SEGMENTS)).isOne();
    }

    private void startTheForkOnTheRealStore(Cluster forksFile) {
        cluster.forgetStream();
        cluster.stopRelayThatWouldRevealARollback();
        cluster.sites.forEach(site -> site.comeBackWith(forked.get(site.id)));
        cluster.sites.forEach(site -> site.start(forksFile, StartMode.NORMAL));
        cluster.world.runFor(60 * SECOND);
    }

    private void confirmRetentionEverywhere() {
        for (Site site : cluster.sites) {
            site.kill();
            Program operator = site.host.start("touch");
            site.drive.mount(operator).create(RetentionGrace.CONFIRMATION, 0).close();
            site.drive.mount(operator).syncFolder();
            operator.kill();
        }
    }

    private void forkAndOrder(int extraMessages, int segments) {
        fork(true, false, () -> {
            cluster.writer(6).publish(extraMessages).program.kill();
            new ExpiryOperator(cluster).expireBefore((long) segments * SEGMENT_BYTES);
        });
        cluster.world.runFor(30 * SECOND);
    }

    private void forkAndOrderAndReplaceDisks(int disks) {
        fork(true, false, () -> {
            cluster.writer(6).publish(2400).program.kill();
            new ExpiryOperator(cluster).expireBefore(40L * SEGMENT_BYTES);
            for (Site site : cluster.sites.subList(3 - disks, 3)) {
                site.wipe();
                site.start();
                cluster.awaitHealthy();
                cluster.world.runFor(2 * SECOND);
            }
        });
        cluster.world.runFor(30 * SECOND);
    }

    private List<String> objectsOfTheTrueStreamAlone() {
        long first = cluster.cluster.settings().geometry().segmentStart(writer.acknowledged.firstKey());
        List<String> names = cluster.bucket.objects().keySet().stream()
                .filter(name -> Index.segmentOf(name) >= first || name.startsWith(StoredTail.FOLDER))
                .toList();
        assertThat(names).hasSizeGreaterThan(40).anyMatch(name -> name.startsWith(StoredTail.FOLDER));
        return names;
    }

    /** The SHA-256 of each segment's file, by its position. */
    private static NavigableMap<Long, String> segmentsOf(Site site) {
        Program reader = site.host.start("sha256sum");
        Disk disk = site.drive.mount(reader);
        UnsafeBuffer bytes = reader.host().memory().allocate(SEGMENT_BYTES);
        NavigableMap<Long, String> hashes = new TreeMap<>();
        for (String name : disk.list()) {
            if (Segments.positionOf(name) >= 0) {
                try (Disk.File file = disk.open(name)) {
                    int length = file.read(0, bytes, 0, SEGMENT_BYTES);
                    hashes.put(
                            Segments.positionOf(name),
                            new Hasher().hash(bytes, 0, length).toString());
                }
            }
        }
        return hashes;
    }

    /** Leaves all three running on the true stream. */
    private void fork(boolean hasColdTier, boolean survivorLeads, Runnable onTheFork) {
        begin(1, hasColdTier);
        shared = writer.publish(1200);
        shared.program.kill();
        cluster.world.runFor(2 * SECOND);
        List<Folder> old = cluster.sites.stream().map(Site::backUp).toList();
        forksStore = new Bucket(cluster.world, 0);
        forksStore.objects().putAll(cluster.bucket.objects());
        cluster.sites.forEach(site -> site.mounted = forksStore);
        startAllOn(old);
        cluster.writer(5).publish(1200).program.kill();
        onTheFork.run();
        cluster.world.runFor(SECOND);
        forked = cluster.sites.stream().map(Site::backUp).toList();

        cluster.forgetStream();
        cluster.sites.forEach(site -> site.mounted = cluster.bucket);
        startAllOn(old);
        while (leader().state().epoch() < trueEpoch) {
            leader().start();
            cluster.world.runFor(SECOND / 4);
            cluster.awaitHealthy();
        }
        writer = cluster.writer(2).publish(1200);
        writer.program.kill();
        cluster.world.runFor(2 * SECOND);
        current = cluster.sites.stream().map(Site::backUp).toList();
        survivor = site((leader().id + (survivorLeads ? 0 : 1)) % 3);
    }

    private void meetTheFork(Cluster forksFile) {
        survivor.host.pause();
        List<Site> others =
                cluster.sites.stream().filter(site -> site.id != survivor.id).toList();
        others.forEach(site -> site.comeBackWith(forked.get(site.id)));
        for (Site site : others) {
            site.mounted = forksStore;
            site.start(forksFile, StartMode.TRUST_DISK);
        }
        cluster.world.runFor(5 * SECOND);
        survivor.host.wake(true);
        cluster.world.runFor(12 * SECOND);
    }

    /** The survivor's folder may hold records that only the true stream's majority would commit. */
    private void requireNothingGone() {
        assertThat(survivor.state().oldest()).isZero();
        survivor.kill();
        cluster.forgetStream();
        startAllOn(cluster.sites.stream()
                .map(site -> site.id == survivor.id ? site.backUp() : current.get(site.id))
                .toList());
        requireKept(shared);
    }

    /** As if the survivor had been stopped just after it had done so itself. */
    private void setEverySegmentAside() {
        Program tool = survivor.host.start("reset");
        new Segments(survivor.smallFiles(tool), cluster.cluster.settings().geometry(), new Counters())
                .reset(SHARED_CUT);
        tool.kill();
    }

    private void requireSharedFilesAside() {
        assertThat(survivor.drive.folder().names())
                .filteredOn(name -> name.endsWith(".aside"))
                .map(SetAside::segmentOf)
                .containsAll(cluster.cluster
                        .settings()
                        .geometry()
                        .segments(0, SHARED_CUT)
                        .boxed()
                        .toList());
    }

    private long survivorsRecordOfExpiry() {
        return survivor.smallFiles(survivor.host.start("cat")).open(Expiry.TYPE).read();
    }

    private Cluster fileWith(Settings settings) {
        return new Cluster(cluster.cluster.id(), cluster.cluster.nodes(), cluster.cluster.relays(), settings);
    }
}
