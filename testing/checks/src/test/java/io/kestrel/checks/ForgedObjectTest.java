package io.kestrel.checks;

import static io.kestrel.checks.Disaster.SEGMENT_BYTES;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.EnumSource.Mode.MATCH_ALL;

import io.kestrel.checks.Disaster.Site;
import io.kestrel.log.From;
import io.kestrel.server.replica.StartMode;
import io.kestrel.sim.world.ObjectDamage;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** An object in the only cold store is changed, and all its checksums are made right again. */
class ForgedObjectTest extends ColdScenario {
    @BeforeEach
    void begin() {
        begin(new Disaster(1, 3, true));
    }

    @ParameterizedTest
    @EnumSource(names = "FORGED.*", mode = MATCH_ALL)
    void forgedObjectIsNotServed(ObjectDamage forgery) {
        publish(1500);

        requireErrorAt(damage(cluster.bucket, 3, forgery));
    }

    @ParameterizedTest
    @EnumSource(names = "FORGED.*", mode = MATCH_ALL)
    void forgedObjectIsNotServedThoughNoNodeStillHasItsSeal(ObjectDamage forgery) {
        publish(1500);
        cluster.sites.forEach(this::replaceDisk);

        requireErrorAt(damage(cluster.bucket, 3, forgery));
    }

    @Test
    void nodeWithoutTheSealAsksItsPeersIfTheForgerHasCutTheChain() {
        publish(1500);
        replaceDisk(cluster.sites.getFirst());
        damage(cluster.bucket, 4, ObjectDamage.INDEX_IS_LOST);

        requireErrorAt(damage(cluster.bucket, 3, ObjectDamage.FORGED_AND_RESEALED));
    }

    @Test
    void releasedObjectThatIsForgedAfterItHasBeenCheckedIsNotServed() {
        publish(1500);
        makeAsReleased(cluster.bucket);
        requireWholeStream();

        requireErrorAt(damage(cluster.bucket, 3, ObjectDamage.FORGED_AND_UNSIGNED));
    }

    @Test
    @Assumption("No forgery of the only copy")
    void restoreServesNoResealedObjectWhoseNextIndexIsGone() {
        publish(400);
        long forged = damage(cluster.bucket, 0, ObjectDamage.FORGED_AND_RESEALED);
        damage(cluster.bucket, 1, ObjectDamage.INDEX_IS_LOST);

        loseEveryDiskAndAcceptThat();

        assertThat(cluster.reader(From.START).awaitOrError(forged).delivered.get(forged))
                .isIn(null, writer.acknowledged.get(forged));
    }

    @Test
    void restoreLeavesAHoleWhereAnIndexHasBeenChangedUnderItsSignature() {
        publish(1500);
        long message = damage(cluster.bucket, segmentsIn(cluster.bucket).size() - 4, ObjectDamage.FORGED);

        loseEveryDiskAndAcceptThat();

        requireErrorAt(message);
    }

    @ParameterizedTest
    @EnumSource(names = {"FORGED_AND_UNSIGNED", "FORGED_AND_RESEALED"})
    void forgedObjectIsNotRestoredFrom(ObjectDamage forgery) {
        publish(1500);
        damage(cluster.bucket, segmentsIn(cluster.bucket).size() - 2, forgery);
        cluster.sites.getFirst().diskMayFail = true;

        loseEveryDiskAndAcceptThat();

        assertThat(cluster.sites.getFirst().lastWords).contains("is damaged in the cold tier");
        cluster.requireNoLeaderForAWhile();
    }

    @ParameterizedTest
    @EnumSource(names = {"FORGED", "FORGED_AND_UNSIGNED"})
    void forgedObjectIsReplacedBeforeTheDisksRecycleItsSegment(ObjectDamage forgery) {
        publish(300);
        cluster.world.runFor(6 * SECOND);
        damage(cluster.bucket, 3, forgery);

        publish(1500);

        requireWholeStream();
    }

    @Test
    void objectsOfEarlierReleasesAreServedThoughNoNodeStillHasTheirSeals() {
        publish(1500);
        makeAsReleased(cluster.bucket);
        cluster.sites.forEach(this::replaceDisk);

        requireWholeStream();
    }

    @Test
    void storeOfAnEarlierReleaseIsRestoredWhole() {
        publish(1500);
        makeAsReleased(cluster.bucket);
        long end = segmentsIn(cluster.bucket).getLast() + SEGMENT_BYTES;
        Site first = cluster.sites.getFirst();
        first.diskMayFail = true;
        loseEveryDiskAndAcceptThat();
        assertThat(first.lastWords).contains("--trust-unsigned");

        first.start(cluster.cluster, StartMode.ACCEPT_LOSS.trustingUnsigned());
        cluster.world.runFor(10 * SECOND);

        requireStreamBefore(end);
    }

    @Test
    void holeInTheStoreOfAnEarlierReleaseLeavesWhatPrecedesItReadable() {
        publish(1500);
        makeAsReleased(cluster.bucket);
        damage(cluster.bucket, 5, ObjectDamage.INDEX_IS_LOST);
        cluster.sites.forEach(this::replaceDisk);

        assertThat(cluster.reader(From.START).awaitOrError(Long.MAX_VALUE).delivered)
                .isEqualTo(writer.acknowledged.headMap(5L * SEGMENT_BYTES));
    }

    private void replaceDisk(Site site) {
        site.wipe();
        site.start();
        cluster.world.runFor(SECOND);
        cluster.awaitHealthy();
    }

    /** The reader itself fails the test if it is given anything that was not published. */
    private void requireErrorAt(long message) {
        Disaster.Reader reader =
                cluster.new Reader(cluster.outside, From.START, List.of(cluster.cluster.feedAddress(0)));

        assertThat(reader.awaitOrError(message).error).contains("missing or damaged");
        assertThat(reader.delivered).isNotEmpty().doesNotContainKey(message);
    }
}
