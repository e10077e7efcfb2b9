package io.kestrel.checks;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.checks.Disaster.Site;
import io.kestrel.log.From;
import io.kestrel.sim.check.Holder;
import io.kestrel.sim.world.World;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node was down while its peers let the first segments expire, and its own copy of the second has rotted meanwhile. */
class ExpiredDamageTest {
    /** Nobody can repair that segment, so the node is whole again only once it has let the segment expire too. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void nodeLetsGoWhatHasExpiredElsewhereThoughTheWallClocksHaveGoneBack(long seed) {
        Disaster cluster = new Disaster(seed, 3, false, 2 * World.SECOND);
        int segmentBytes = cluster.cluster.settings().segmentBytes();
        long last = cluster.writer(1).publish(500).acknowledged.lastKey();
        Site absent = cluster.sites.getFirst();
        absent.kill();
        absent.drive.folder().flipBit(Holder.segmentName(segmentBytes), segmentBytes / 2, 0);
        cluster.await(
                "the peers have let the damaged segment expire",
                () -> cluster.sites.stream()
                        .allMatch(site -> site == absent || site.state().oldest() >= 2L * segmentBytes));

        cluster.fabric.machines().forEach(host -> host.jumpWallClock(-TimeUnit.HOURS.toNanos(1)));
        absent.start();

        cluster.await("the node lets the segment go", () -> absent.state().oldest() >= 2L * segmentBytes);
        List<Long> feed = List.of(cluster.cluster.feedAddress(absent.id));
        assertThat(cluster.new Reader(cluster.outside, From.START, feed).awaitOrError(last).error)
                .isNull();
    }
}
