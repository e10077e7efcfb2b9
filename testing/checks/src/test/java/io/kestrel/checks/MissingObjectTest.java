package io.kestrel.checks;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.archive.cold.Index;
import io.kestrel.checks.Disaster.Reader;
import io.kestrel.log.From;
import io.kestrel.sim.world.World;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A reader gives up on an object of the cold tier only while that is still being found missing. */
class MissingObjectTest {
    private static final String LOST = Index.name(5L * Disaster.SEGMENT_BYTES);

    private final Disaster cluster = new Disaster(1, 3, true);
    private final long end = cluster.writer(1).publish(3000).acknowledged.lastKey();

    @Test
    void readerIsToldOfAnObjectThatStaysMissing() {
        cluster.world.runFor(World.SECOND);
        cluster.bucket.objects().remove(LOST);

        assertThat(readerOf(0, 1, 2).awaitOrError(end).error).contains("missing or damaged in the cold tier");
    }

    @Test
    void objectThatIsBackIsNotCalledMissingThoughTheStoreIsSlow() {
        Reader reader = readerThatBrieflyMissedAnObject(0, 1, 2);
        cluster.bucket.trouble(_ -> true, 0, 8 * World.SECOND);
        cluster.world.runFor(5 * World.SECOND);
        cluster.bucket.heal();
        cluster.bucket.answerSlowCalls();

        assertThat(reader.awaitOrError(end).error).isNull();
    }

    @Test
    void objectThatIsBackIsNotCalledMissingThoughTheReaderIsCutOff() {
        Reader reader = readerThatBrieflyMissedAnObject(0, 1, 2);
        cluster.sites.forEach(site -> cluster.fabric.cut(site.host, cluster.outside));
        cluster.world.runFor(5 * World.SECOND);
        cluster.sites.forEach(site -> cluster.fabric.mend(site.host, cluster.outside));

        assertThat(reader.awaitOrError(end).error).isNull();
    }

    @Test
    void objectThatIsBackIsNotCalledMissingThoughTheReadersOnlyNodeIsDown() {
        Reader reader = readerThatBrieflyMissedAnObject(0);
        cluster.sites.getFirst().kill();
        cluster.world.runFor(5 * World.SECOND);
        cluster.sites.getFirst().start();

        assertThat(reader.awaitOrError(end).error).isNull();
    }

    private Reader readerThatBrieflyMissedAnObject(Integer... nodes) {
        cluster.world.runFor(World.SECOND);
        byte[] index = cluster.bucket.objects().remove(LOST);
        Reader reader = readerOf(nodes);
        cluster.world.runFor(500 * World.MS);
        assertThat(reader.delivered).isNotEmpty().doesNotContainKey(end);
        cluster.bucket.objects().put(LOST, index);
        return reader;
    }

    private Reader readerOf(Integer... nodes) {
        List<Long> feeds =
                List.of(nodes).stream().map(cluster.cluster::feedAddress).toList();
        return cluster.new Reader(cluster.outside, From.START, feeds);
    }
}
