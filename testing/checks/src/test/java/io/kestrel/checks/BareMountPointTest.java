package io.kestrel.checks;

import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.archive.cold.StoreIdentity;
import io.kestrel.sim.world.Bucket;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A folder store's mount goes between a node's look at the store and its write. Nothing may land in the folder under the mount. */
class BareMountPointTest extends ColdScenario {
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void mountThatWentAtTheFoundingTakesNoUploadsWhenItGoesAgain(int storeNumber) {
        begin(Disaster.withMirror(1, Long.MAX_VALUE));
        Bucket store = List.of(cluster.bucket, cluster.mirror).get(storeNumber);
        loseMountAt(store, StoreIdentity.NAME, () -> cluster.world.runFor(2 * SECOND));
        publish(100);

        store.unmount(_ -> true);
        publish(300);
        cluster.world.runFor(5 * SECOND);
        store.heal();
        publish(1200);

        assertThat(store.strays()).isEmpty();
        assertThat(segmentsIn(cluster.bucket)).isEqualTo(segmentsIn(cluster.mirror));
        requireWholeStream();
    }

    @Test
    void onlyStoreIsAdoptedWithNoOperatorThoughItsMountWentAndTheNodesRestarted() {
        begin(new Disaster(1, 3, true));
        loseMountAt(cluster.bucket, StoreIdentity.NAME, () -> {
            cluster.world.runFor(2 * SECOND);
            cluster.sites.forEach(Disaster.Site::kill);
        });
        cluster.sites.forEach(Disaster.Site::start);
        publish(1200);

        assertThat(cluster.bucket.strays()).isEmpty();
        requireWholeStream();
    }

    @ParameterizedTest
    @ValueSource(strings = {"[0-9a-f]+/.*\\.zst", "[0-9a-f]+/.*\\.index", "tails/.*"})
    void uploadDoesNotLandThere(String names) {
        begin(new Disaster(1, 3, true));
        publish(100);

        loseMountAt(cluster.bucket, names, () -> {
            publish(100);
            cluster.world.runFor(30 * SECOND);
        });
        publish(1200);

        assertThat(cluster.bucket.strays()).isEmpty();
        requireWholeStream();
    }

    @Test
    void identityThatIsPutBackDoesNotLandThere() {
        begin(new Disaster(1, 3, true));
        publish(1200);

        loseMountAt(cluster.bucket, StoreIdentity.NAME, () -> {
            cluster.bucket.objects().remove(StoreIdentity.NAME);
            publish(100);
        });
        publish(1200);

        assertThat(cluster.bucket.strays()).isEmpty();
        requireWholeStream();
    }

    /** The mount goes on every host just before the first write of such a name, and returns after those steps. */
    private static void loseMountAt(Bucket store, String names, Runnable steps) {
        AtomicBoolean hasGone = new AtomicBoolean();
        store.mount();
        store.beforeEachWrite(name -> {
            if (name.matches(names) && !hasGone.getAndSet(true)) {
                store.unmount(_ -> true);
            }
        });
        steps.run();
        assertThat(hasGone).isTrue();
        store.heal();
    }
}
