package io.kestrel.checks;

import static io.kestrel.checks.Disaster.SEGMENT_BYTES;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.archive.cold.StoreIdentity;
import io.kestrel.checks.Disaster.Site;
import io.kestrel.client.Cluster;
import io.kestrel.client.Settings;
import io.kestrel.log.Counter;
import io.kestrel.log.From;
import io.kestrel.server.ownership.StoreClaims;
import io.kestrel.server.replica.StartMode;
import io.kestrel.sim.world.Bucket;
import io.kestrel.sim.world.ObjectDamage;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The cold tier is two stores, which must each have every segment, and which mend each other. */
class ListOfStoresTest extends ColdScenario {
    @BeforeEach
    void begin() {
        begin(Disaster.withMirror(1, Long.MAX_VALUE));
    }

    @ParameterizedTest
    @EnumSource
    void readerIsServedFromTheSoundCopy(ObjectDamage kind) {
        publish(1200);
        damage(cluster.mirror, 2, kind == ObjectDamage.FORGED_AND_RECHAINED ? ObjectDamage.FORGED : kind);
        damage(cluster.bucket, 4, kind);

        requireWholeStream();
    }

    @ParameterizedTest
    @EnumSource
    void scrubMendsEachStoreFromTheOtherBeforeThatIsDamagedToo(ObjectDamage kind) {
        publish(1200);
        for (Bucket store : List.of(cluster.bucket, cluster.mirror, cluster.bucket)) {
            cluster.world.runFor(45 * SECOND);
            assertThat(total(Counter.COLD_DAMAGED_SEGMENTS)).isZero();
            damage(store, 3, kind);
        }

        requireWholeStream();
    }

    @ParameterizedTest
    @EnumSource(names = {"FORGED", "FORGED_AND_UNSIGNED", "FORGED_AND_RESEALED"})
    void forgedObjectIsNotUsedToMendTheOtherStore(ObjectDamage forgery) {
        publish(1200);
        damage(cluster.bucket, 3, forgery);
        damage(cluster.mirror, 3, ObjectDamage.INDEX_IS_LOST);

        cluster.await("the damage is reported", () -> total(Counter.COLD_DAMAGED_SEGMENTS) > 0);

        assertThat(segmentsIn(cluster.mirror)).doesNotContain(3L * SEGMENT_BYTES);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void nothingIsRecycledWhileOneStoreLacksIt(boolean isUnmounted) {
        publish(100);
        long stored = segmentsIn(cluster.mirror).getLast() + SEGMENT_BYTES;
        cluster.mirror.trouble(_ -> !isUnmounted, 1, 0);
        cluster.mirror.unmount(_ -> isUnmounted);

        publish(480);
        cluster.world.runFor(5 * SECOND);
        assertThat(cluster.sites).allMatch(site -> site.state().oldest() <= stored);
        assertThat(segmentsIn(cluster.bucket))
                .as("what the other store has been given")
                .hasSizeGreaterThan(10);

        cluster.mirror.heal();
        assertThat(cluster.world.runUntil(
                        () -> cluster.sites.stream()
                                .allMatch(site -> site.state().oldest() > stored),
                        SECOND))
                .as("every node recycles within a second of the store's return")
                .isTrue();
        publish(1000);
        assertThat(segmentsIn(cluster.mirror)).isEqualTo(segmentsIn(cluster.bucket));
        requireWholeStream();
    }

    @Test
    void lostObjectIsFoundByTheListingsThoughTheScrubIsOff() {
        publish(1200);
        Cluster file = cluster.cluster;
        Settings settings = file.settings().toBuilder()
                .cold(new Settings.Cold(file.settings().cold().stores(), 2, 0))
                .build();
        cluster.sites.forEach(
                site -> site.start(new Cluster(file.id(), file.nodes(), file.relays(), settings), StartMode.NORMAL));
        damage(cluster.bucket, 3, ObjectDamage.OBJECT_IS_LOST);
        damage(cluster.mirror, 5, ObjectDamage.INDEX_IS_LOST);

        cluster.await("both are mended", () -> total(Counter.COLD_COPIES_MENDED) == 2);
    }

    @Test
    void foundingGoesOnIfItWasInterruptedBetweenTheStoresIdentities() {
        cluster.mirror.fill();
        cluster.world.runFor(2 * SECOND);
        assertThat(cluster.bucket.objects()).containsKey(StoreIdentity.NAME);
        assertThat(cluster.mirror.objects()).doesNotContainKey(StoreIdentity.NAME);

        cluster.mirror.heal();
        publish(1200);

        requireWholeStream();
    }

    /** That write fails, and the other store may already have its identity. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void foundingGoesOnIfAMountWentWhileItsIdentityWasBeingWritten(int storeNumber) {
        Bucket store = List.of(cluster.bucket, cluster.mirror).get(storeNumber);
        store.mount();
        store.beforeEachWrite(name -> {
            if (name.equals(StoreIdentity.NAME)) {
                store.unmount(_ -> true);
            }
        });
        cluster.world.runFor(2 * SECOND);
        assertThat(store.objects()).doesNotContainKey(StoreIdentity.NAME);

        store.beforeEachWrite(_ -> {});
        store.heal();
        publish(1200);

        requireWholeStream();
    }

    @Test
    void readerTurnsToTheSecondStoreIfTheFirstHangs() {
        publish(1200);
        // A simulated thread can stop in the middle of a call only from its second hang on.
        cluster.bucket.hangCalls(30 * SECOND);
        cluster.world.runFor(31 * SECOND);
        cluster.bucket.hangCalls(3600 * SECOND);
        cluster.world.runFor(11 * SECOND);

        requireWholeStream();
    }

    @Test
    void bothStoresExpireAndReadersFindTheStartThoughOneIsDownSinceARestart() {
        begin(Disaster.withMirror(1, 60 * SECOND));
        publish(500);
        cluster.world.runFor(50 * SECOND);
        publish(1200);
        cluster.world.runFor(25 * SECOND);
        long first = segmentsIn(cluster.bucket).getFirst();
        assertThat(first).isPositive().isEqualTo(segmentsIn(cluster.mirror).getFirst());

        cluster.bucket.trouble(_ -> true, 1, 0);
        cluster.sites.forEach(Site::start);
        cluster.awaitHealthy();

        assertThat(cluster.reader(From.START).awaitOrError(writer.acknowledged.lastKey()).delivered)
                .isEqualTo(writer.acknowledged.tailMap(first));
    }

    @ParameterizedTest
    @EnumSource
    void restoreTakesEachSegmentFromTheStoreThatHasItSound(ObjectDamage kind) {
        publish(1200);
        int count = segmentsIn(cluster.bucket).size();
        cluster.sites.forEach(Site::kill);
        damage(cluster.mirror, count - 3, ObjectDamage.OBJECT_ROTS);
        damage(cluster.bucket, count - 2, kind);
        damage(cluster.bucket, count - 1, kind);

        loseEveryDiskAndAcceptThat();

        requireStreamBefore((long) count * SEGMENT_BYTES);
    }

    @Test
    void lossIsNotAcceptedWhileAStoreThatMayHoldMoreIsDownUnlessThatIsTakenOffTheList() {
        publish(1200);
        long end = segmentsIn(cluster.mirror).getLast() + SEGMENT_BYTES;
        cluster.bucket.trouble(_ -> true, 1, 0);
        cluster.sites.getFirst().diskMayFail = true;

        loseEveryDiskAndAcceptThat();
        cluster.requireNoLeaderForAWhile();

        loseEveryDiskAndAcceptThat(cluster.fileWithStores("mirror"));
        requireStreamBefore(end);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void addedStoreIsFilledAndThenSufficesForARestore(boolean hasHadALoss) {
        begin(new Disaster(1, 3, true));
        publish(1200);
        makeAsReleased(cluster.bucket);
        if (hasHadALoss) {
            var kept = writer.acknowledged.headMap(segmentsIn(cluster.bucket).getLast() + SEGMENT_BYTES);
            loseEveryDiskAndAcceptThat(cluster.cluster, StartMode.ACCEPT_LOSS.trustingUnsigned());
            writer = cluster.writer(2);
            writer.acknowledged.putAll(kept);
            publish(1200);
        }
        long end = writer.acknowledged.lastKey();
        Cluster both = cluster.fileWithStores("mirror", "bucket");

        cluster.storeCommands(both).claim(true, new StoreClaims.Heir(cluster.historyId(), false));
        for (Site site : cluster.sites) {
            site.start(both, StartMode.NORMAL);
            cluster.awaitHealthy();
            publish(100);
        }
        cluster.world.runFor(30 * SECOND);

        assertThat(segmentsIn(cluster.mirror)).isEqualTo(segmentsIn(cluster.bucket));
        loseEveryDiskAndAcceptThat(cluster.fileWithStores("mirror"));
        assertThat(cluster.reader(From.START).awaitOrError(end).delivered.headMap(end))
                .isEqualTo(writer.acknowledged.headMap(end));
    }
}
