package io.kestrel.checks;

import static io.kestrel.checks.Disaster.SEGMENT_BYTES;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.archive.cold.Index;
import io.kestrel.checks.Disaster.Site;
import io.kestrel.log.From;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** What a start, a seek and a round of expiry cost must not grow with the number of segments in the cold tier. */
@Tag("slow")
class ManySegmentsTest {
    private static final long RETENTION_NS = 200 * SECOND;
    private static final String READERS = "disk-cold-\\d+";
    private static final String EXPIRY = "disk-cold-expiry";

    /** All but the time are numbers of calls to the store. */
    private record Costs(
            long startNs, long start, long seekByPosition, long seekByNumber, long idleExpiry, long passHole) {}

    private Disaster cluster;
    private Disaster.Writer writer;

    @Test
    void thirtyTwoTimesTheSegmentsCostOnlyTheExtraStepsOfABinarySearch() {
        Costs few = costsWith(256);
        Costs many = costsWith(8192);

        assertThat(many.startNs).isLessThan(2 * few.startNs);
        assertThat(many.start).isLessThan(few.start * 3 / 2);
        assertThat(many.seekByPosition).isLessThanOrEqualTo(few.seekByPosition * 3 / 2);
        assertThat(many.seekByNumber).isLessThan(2 * few.seekByNumber);
        assertThat(many.idleExpiry).isLessThan(few.idleExpiry * 3 / 2);
        assertThat(many.passHole).isLessThan(few.passHole * 3 / 2);
    }

    @Test
    void expiryOfABacklogMakesFewCallsBesideTheDeletions() {
        fill(1000, RETENTION_NS);
        cluster.sites.forEach(site -> site.hold(EXPIRY, RETENTION_NS + 10 * SECOND));
        cluster.world.runFor(RETENTION_NS + 9 * SECOND);

        long calls = callsOf(
                EXPIRY,
                () -> cluster.await(
                        "the backlog is deleted",
                        () -> !cluster.bucket.objects().containsKey(Index.name(767L * SEGMENT_BYTES))));

        long deleted = Index.segmentOf(cluster.bucket.objects().firstKey()) / SEGMENT_BYTES;
        assertThat((double) calls / deleted)
                .as("calls of all nodes for a segment, which has two objects")
                .isBetween(2.0, 2.2);
    }

    /** The peak fills four segments a second. An expiry that managed only three would be 25 s late by the end. */
    @Test
    void expiryKeepsUpWithThePeaksUploadsThoughCallsTakeFiftyMillisecondsOnAverage() {
        int retentionSeconds = 20;
        int segmentsPerSecond = 4;
        fill(1, retentionSeconds * SECOND);
        cluster.bucket.trouble(_ -> true, 0, SECOND / 10);
        cluster.bucket.slowDeletes(SECOND / 20);
        long startNs = cluster.world.nowNs();

        for (int segment = 1; segment <= 120 * segmentsPerSecond; segment++) {
            while (writer.acknowledged.lastKey() < (long) segment * SEGMENT_BYTES && writer.failures.isEmpty()) {
                writer.publish(10);
            }
            long dueNs = startNs + segment * SECOND / segmentsPerSecond;
            assertThat(writer.failures).isEmpty();
            assertThat(cluster.world.nowNs()).isLessThan(dueNs);
            cluster.world.runFor(dueNs - cluster.world.nowNs());
            cluster.trace.clear();

            assertThat(ColdScenario.segmentsIn(cluster.bucket).size())
                    .isLessThan((retentionSeconds + 12) * segmentsPerSecond);
        }
        assertThat(ColdScenario.segmentsIn(cluster.bucket).size())
                .as("the uploads have kept up too")
                .isGreaterThan((retentionSeconds - 2) * segmentsPerSecond);
    }

    private Costs costsWith(int segments) {
        fill(segments, Long.MAX_VALUE);
        long idleExpiry = callsOf(EXPIRY, () -> cluster.world.runFor(30 * SECOND));

        cluster.sites.forEach(site -> site.host.losePower());
        long beforeNs = cluster.world.nowNs();
        long start = callsOf("|disk-cold-check", () -> {
            cluster.sites.forEach(Site::start);
            assertThat(cluster.writer(2).publish(1).acknowledged).hasSize(1);
        });
        long startNs = cluster.world.nowNs() - beforeNs;
        cluster.world.runFor(SECOND);

        long middle = writer.acknowledged.ceilingKey(segments / 2L * SEGMENT_BYTES);
        long byPosition = callsOf(
                READERS,
                () -> assertThat(readFrom(From.position(middle)).delivered).containsKey(middle));
        long byNumber = callsOf(
                READERS,
                () -> assertThat(readFrom(From.number(writer.acknowledged.size() / 3)).delivered)
                        .isNotEmpty());

        cluster.bucket
                .objects()
                .subMap(Index.stem(segments / 2L * SEGMENT_BYTES), Index.stem(segments * 3L / 4 * SEGMENT_BYTES))
                .clear();
        long passHole = callsOf(
                EXPIRY, () -> assertThat(readFrom(From.position(middle)).error).contains("missing"));
        return new Costs(startNs, start, byPosition, byNumber, idleExpiry, passHole);
    }

    private void fill(int segments, long retentionNs) {
        cluster = new Disaster(1, 3, true, retentionNs);
        writer = cluster.writer(1).publish(1);
        while (writer.acknowledged.lastKey() < (long) segments * SEGMENT_BYTES) {
            writer.publish(500);
            cluster.trace.clear();
        }
        cluster.world.runFor(SECOND);
    }

    /** Until the first message, or an error. */
    private Disaster.Reader readFrom(From from) {
        Disaster.Reader reader = cluster.new Reader(cluster.outside, from, List.of(cluster.cluster.feedAddress(0)));
        cluster.await("the reader has an answer", () -> reader.error != null || !reader.delivered.isEmpty());
        reader.program.kill();
        return reader;
    }

    private long callsOf(String threads, Runnable work) {
        long before = cluster.bucket.calls(threads);
        work.run();
        return cluster.bucket.calls(threads) - before;
    }
}
