package io.kestrel.checks;

import static io.kestrel.checks.Disaster.SEGMENT_BYTES;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.archive.cold.Index;
import io.kestrel.archive.cold.StoredTail;
import io.kestrel.checks.Disaster.Site;
import io.kestrel.log.Counter;
import io.kestrel.log.From;
import io.kestrel.sim.world.Folder;
import io.kestrel.sim.world.ObjectDamage;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nothing leaves the cold store unless it is shown to be of the nodes' log. A fork loses nothing by that, and a true cluster goes on expiring. */
class DeletionProofTest extends ForkScenario {
    private static final long DAY_NS = 86_400 * SECOND;
    private static final String EXPIRY = "disk-cold-expiry";
    private static final int KEY_ID_FROM_END = 40;

    /** The real store, as the true stream left it. */
    private NavigableMap<String, byte[]> real;

    private Map<String, byte[]> onlyTrue;
    private int nextClient = 3;

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void forkOfWhichNoRunningNodeHasTheOldSealsDeletesNothingOfTheTrueStream(int newDisks) {
        forkBesideACopyOfTheStore(30 * DAY_NS, 1200);
        publish(3600);
        expireBefore(40);
        replaceDisks(newDisks);

        restartOnTheRealStore(cluster.sites.subList(3 - newDisks, 3));

        requireTrueObjectsKept();
        requireWarning("move aside the objects before it");
    }

    @Test
    void forkThatHasExpiredTheSegmentInWhichTheStreamsPartLeavesItsPieces() {
        forkBesideACopyOfTheStore(30 * DAY_NS, 3);
        publish(1800);
        expireBefore(12);

        restartOnTheRealStore(cluster.sites);

        assertThat(onlyTrue.keySet()).allMatch(name -> name.startsWith(StoredTail.FOLDER));
        requireTrueObjectsKept();
        requireWarning("cannot be shown to be of this log");
    }

    /** The pieces of a full stride have one name in both streams. The true nodes have changed their key since the streams parted. */
    @Test
    void forkDoesNotOverwriteAPieceThatAnotherKeyHasSigned() {
        forkBesideACopyOfTheStore(30 * DAY_NS, 20);
        publish(24);
        Map<String, byte[]> pieces = real.subMap(StoredTail.FOLDER, "tails0");
        pieces.values().forEach(piece -> piece[piece.length - KEY_ID_FROM_END] ^= 1);

        restartOnTheRealStore(cluster.sites);

        assertThat(objects()).containsAllEntriesOf(pieces);
        requireWarning("holds other messages than this node's log");
    }

    /** The fork's own segments follow the true stream's, as when its nodes have filled the store up. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void ageTakesNothingOfTheTrueStreamFromAStoreThatIsSwappedUnderAFork(boolean hasEarlierReleasesNames) {
        forkBesideACopyOfTheStore(200 * SECOND, 300);
        cluster.sites.forEach(site -> site.hold(EXPIRY, 240 * SECOND));
        publish(2400);
        cluster.world.runFor(225 * SECOND);
        long trueEnd = Index.segmentOf(real.lowerKey("1")) + SEGMENT_BYTES;
        real.putAll(objects().subMap(Index.stem(trueEnd), "1"));
        if (hasEarlierReleasesNames) {
            onlyTrue = ObjectDamage.untagged(onlyTrue);
            real = ObjectDamage.untagged(real);
        }

        swapInTheRealStore();
        cluster.world.runFor(90 * SECOND);

        requireTrueObjectsKept();
        requireWarning("the nodes have another hash for it");
    }

    @Test
    void proofOfOneStoreDoesNotCountForTheNext() {
        forkBesideACopyOfTheStore(30 * DAY_NS, 1200);
        publish(3600);
        cluster.bucket.hold(name -> Index.segmentOf(name) >= 0);
        expireBefore(40);

        swapInTheRealStore();
        cluster.bucket.hold(_ -> false);
        cluster.world.runFor(90 * SECOND);

        requireTrueObjectsKept();
    }

    @Test
    void mountThatChangesBetweenTwoDeletionsTakesNothingFromTheStoreBeneathIt() {
        forkBesideACopyOfTheStore(30 * DAY_NS, 1200);
        publish(3600);
        cluster.bucket.mount();
        cluster.sites.forEach(site -> cluster.bucket.mountPoint(site.host).putAll(real));
        cluster.bucket.beforeEachDeletion(() -> {
            if (!objects().containsKey(Index.name(0))) {
                cluster.bucket.unmount(_ -> true);
            }
        });

        expireBefore(40);

        assertThat(objects()).doesNotContainKey(Index.name(0)).containsKey(Index.name(39L * SEGMENT_BYTES));
        cluster.sites.forEach(
                site -> assertThat(cluster.bucket.mountPoint(site.host)).containsAllEntriesOf(onlyTrue));
    }

    /** The walk is long enough to pause, and the second order starts from what it remembered. */
    @Test
    void restoredClusterProvesItsOldSegmentsOnceFromTheStoresChain() {
        begin(1, true);
        while (ColdScenario.segmentsIn(cluster.bucket).size() < 1500) {
            writer.publish(2000);
            cluster.trace.clear();
        }
        new Recoveries(cluster).loseEveryDiskAndGoOn();
        cluster.handStoreOver();
        cluster.world.runFor(10 * SECOND);
        cluster.sites.stream()
                .filter(site -> site.counter(Counter.UPLOAD_LEASE_HELD) == 0)
                .findAny()
                .orElseThrow()
                .kill();
        cluster.world.runFor(10 * SECOND);

        expireBefore(10);
        assertThat(firstInStore()).isEqualTo(10);
        long calls = cluster.bucket.calls(EXPIRY);
        expireBefore(300);

        assertThat(firstInStore()).isEqualTo(300);
        assertThat(cluster.bucket.calls(EXPIRY) - calls)
                .as("580 deletions, and no second walk")
                .isLessThan(1200);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void clusterWhoseEveryDiskWasReplacedGoesOnExpiring(boolean hasEarlierReleasesNames) {
        begin(1, true);
        publish(3600);
        if (hasEarlierReleasesNames) {
            real = ObjectDamage.untagged(objects());
            swapInTheRealStore();
        }
        replaceDisks(3);
        site(0).kill();
        cluster.world.runFor(10 * SECOND);

        expireBefore(40);

        assertThat(firstInStore()).isEqualTo(40);
    }

    /** The other side of the first test: there too the store has a gap, and no node has a seal from before it. */
    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void trueClusterPassesAGapInTheStoreOnlyWhileSomeNodeHasItsSeals(int newDisks) {
        begin(1, true);
        publish(3600);
        objects()
                .subMap(Index.stem(20L * SEGMENT_BYTES), Index.stem(23L * SEGMENT_BYTES))
                .clear();
        replaceDisks(newDisks);

        expireBefore(40);
        cluster.world.runFor(60 * SECOND);

        if (newDisks == 3) {
            assertThat(firstInStore()).isZero();
            requireWarning(Index.name(22L * SEGMENT_BYTES) + " is missing");
            objects().headMap(Index.stem(22L * SEGMENT_BYTES)).clear();
            cluster.world.runFor(30 * SECOND);
        }
        assertThat(firstInStore()).isEqualTo(40);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 5})
    void lostIndexesWhoseObjectsAreThereHoldNothingUp(int count) {
        begin(1, true);
        publish(3600);
        replaceDisks(3);
        cluster.sites.forEach(site -> site.hold("disk-cold-scrub", 3600 * SECOND));
        for (long segment = 20; segment < 20 + count; segment++) {
            objects().remove(Index.name(segment * SEGMENT_BYTES));
        }

        expireBefore(40);

        assertThat(firstInStore()).isEqualTo(40);
    }

    @Test
    void gapHoldsUpNothingThatFollowsItAndWhatPrecedesItHasExpiredForReaders() {
        begin(1, true);
        publish(3600);
        objects()
                .subMap(Index.stem(20L * SEGMENT_BYTES), Index.stem(23L * SEGMENT_BYTES))
                .clear();
        replaceDisks(3);

        expireBefore(40);
        expireBefore(45);

        assertThat(ColdScenario.segmentsIn(cluster.bucket))
                .map(segment -> segment / SEGMENT_BYTES)
                .containsSequence(18L, 19L, 45L);
        for (Disaster.Reader reader : cluster.readersOnEveryPath(From.START)) {
            cluster.await("it has begun", () -> !reader.delivered.isEmpty());
            assertThat(reader.delivered.firstKey() / SEGMENT_BYTES).isEqualTo(45);
        }
    }

    @Test
    void heldSegmentBeforeAGapStaysReadableWithAllThatFollowsItUntilTheHoldIsLifted() {
        begin(1, true);
        publish(3600);
        objects()
                .subMap(Index.stem(20L * SEGMENT_BYTES), Index.stem(23L * SEGMENT_BYTES))
                .clear();
        replaceDisks(3);
        cluster.bucket.hold(name -> name.contains(Index.stem(3L * SEGMENT_BYTES)));

        expireBefore(40);

        assertThat(ColdScenario.segmentsIn(cluster.bucket))
                .map(segment -> segment / SEGMENT_BYTES)
                .containsSequence(18L, 19L, 23L, 24L);
        assertThat(cluster.trace).anyMatch(line -> line.contains("legal hold"));
        for (Disaster.Reader reader : cluster.readersOnEveryPath(From.position(3L * SEGMENT_BYTES))) {
            cluster.await("it has begun", () -> !reader.delivered.isEmpty());
            assertThat(reader.delivered.firstKey() / SEGMENT_BYTES).isEqualTo(3);
        }

        cluster.bucket.hold(_ -> false);
        cluster.world.runFor(30 * SECOND);

        assertThat(ColdScenario.segmentsIn(cluster.bucket))
                .map(segment -> segment / SEGMENT_BYTES)
                .containsSequence(18L, 19L, 40L);
    }

    @Test
    void holdThatIsSetBeforeAGapAfterAnExpiryStopsTheNext() {
        begin(1, true);
        publish(3600);
        objects()
                .subMap(Index.stem(20L * SEGMENT_BYTES), Index.stem(23L * SEGMENT_BYTES))
                .clear();
        replaceDisks(3);
        expireBefore(30);
        cluster.world.runFor(30 * SECOND);

        cluster.bucket.hold(name -> name.contains(Index.stem(3L * SEGMENT_BYTES)));
        expireBefore(40);
        cluster.world.runFor(30 * SECOND);

        assertThat(ColdScenario.segmentsIn(cluster.bucket))
                .map(segment -> segment / SEGMENT_BYTES)
                .containsSequence(18L, 19L, 30L, 31L);
    }

    @Test
    void nodeWithoutTheSealsOfALongGapTakesThemFromItsPeerWithoutDelayOrWarning() {
        begin(1, true);
        publish(3600);
        objects()
                .subMap(Index.stem(5L * SEGMENT_BYTES), Index.stem(38L * SEGMENT_BYTES))
                .clear();
        replaceDisks(2);
        site(0).kill();
        cluster.world.runFor(10 * SECOND);
        site(0).start();
        cluster.world.runFor(2 * SECOND);
        assertThat(site(0).counter(Counter.UPLOAD_LEASE_HELD)).isZero();

        expireBefore(40);

        assertThat(firstInStore()).isEqualTo(40);
        assertThat(cluster.trace).noneMatch(line -> line.contains("no seal ties it"));
    }

    /** The other side of the second test. Only the process that wrote the pieces still knows them. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void trueClusterThatExpiredASegmentWhileItsStoreWasDownKeepsItsPiecesOnlyAfterARestart(boolean restarts) {
        begin(1, true);
        cluster.world.runFor(30 * SECOND);
        List<String> pieces =
                List.copyOf(objects().subMap(StoredTail.FOLDER, "tails0").keySet());
        cluster.bucket.trouble(_ -> true, 1, 0);
        publish(400);
        expireBefore(5);
        if (restarts) {
            cluster.sites.forEach(Site::start);
        }
        cluster.bucket.heal();
        cluster.world.runFor(60 * SECOND);
        publish(1200);

        expireBefore(12);

        assertThat(firstInStore()).isEqualTo(12);
        assertThat(pieces).isNotEmpty().allMatch(name -> objects().containsKey(name) == restarts);
    }

    /** Leaves all three running on the fork, and the bucket as it was when the streams parted. */
    private void forkBesideACopyOfTheStore(long retentionNs, int trueMessages) {
        cluster = new Disaster(1, 3, true, retentionNs);
        publish(300);
        cluster.world.runFor(2 * SECOND);
        List<Folder> old = cluster.sites.stream().map(Site::backUp).toList();
        Map<String, byte[]> copy = new TreeMap<>(objects());
        long parting = cluster.writer(2).publish(trueMessages).acknowledged.firstKey();
        cluster.world.runFor(30 * SECOND);
        cluster.sites.forEach(Site::kill);
        real = new TreeMap<>(objects());
        onlyTrue = new TreeMap<>(real.subMap(Index.stem(parting - parting % SEGMENT_BYTES), "1"));
        Map.Entry<String, byte[]> lastPiece =
                real.subMap(StoredTail.FOLDER, true, "tails0", false).lastEntry();
        onlyTrue.put(lastPiece.getKey(), lastPiece.getValue());
        objects().clear();
        objects().putAll(copy);
        cluster.forgetStream();
        startAllOn(old);
    }

    private void publish(int messages) {
        cluster.writer(nextClient++).publish(messages).program.kill();
    }

    private void expireBefore(int segments) {
        new ExpiryOperator(cluster).expireBefore((long) segments * SEGMENT_BYTES);
        cluster.world.runFor(30 * SECOND);
    }

    private void replaceDisks(int count) {
        for (Site site : cluster.sites.subList(3 - count, 3)) {
            site.wipe();
            site.start();
            cluster.awaitHealthy();
            cluster.world.runFor(2 * SECOND);
        }
    }

    private void swapInTheRealStore() {
        objects().clear();
        objects().putAll(real);
    }

    private void restartOnTheRealStore(List<Site> running) {
        cluster.sites.forEach(Site::kill);
        swapInTheRealStore();
        running.forEach(Site::start);
        cluster.world.runFor(120 * SECOND);
    }

    private void requireTrueObjectsKept() {
        assertThat(objects()).containsAllEntriesOf(onlyTrue);
    }

    private void requireWarning(String text) {
        assertThat(cluster.trace.stream().anyMatch(line -> line.contains(text)))
                .as(text)
                .isTrue();
    }

    private long firstInStore() {
        return Index.segmentOf(objects().firstKey()) / SEGMENT_BYTES;
    }

    private NavigableMap<String, byte[]> objects() {
        return cluster.bucket.objects();
    }
}
