package io.kestrel.checks;

import static io.kestrel.checks.Disaster.SEGMENT_BYTES;
import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.archive.cold.Index;
import io.kestrel.archive.cold.StoredTail;
import io.kestrel.checks.Disaster.Site;
import io.kestrel.log.From;
import io.kestrel.server.audit.Audit;
import io.kestrel.server.audit.Head;
import io.kestrel.sim.world.Bucket;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The site is lost while one segment's upload is on its way, and a later one's has arrived. */
class UnfinishedUploadTest extends ColdScenario {
    private static final Pattern ADVICE = Pattern.compile("all later segments, from \\w+/(\\w+) on");

    private Recoveries operator;

    @Test
    void restoreStopsInsteadOfSkippingSealedMessagesAndItsAdviceKeepsThem() {
        Head head = sealADay(1, 300);
        Map<Long, String> sealed = new TreeMap<>(writer.acknowledged);
        loseTheSiteWhileUploading(segmentOf(head));

        assertThatThrownBy(() -> operator.restore(first(), cluster.bucket, null, Audit.Progress.NONE))
                .hasMessageContaining("only up to offset");
        assertThat(acceptLossAsAdvised()).as("the node asks first").isTrue();

        assertThat(operator.replay(2)).containsAllEntriesOf(sealed);
        operator.verify(head);
    }

    @Test
    void piecesOfASegmentThatTheStoreLacksAreNotDeleted() {
        loseTheSiteWhileUploading(segmentOf(sealADay(2, 300)));
        Map<String, byte[]> stranded = Map.copyOf(pieces());
        pieces().clear();
        operator.acceptLoss();

        pieces().putAll(stranded);
        cluster.handStoreOver();
        cluster.world.runFor(60 * SECOND);

        assertThat(pieces()).containsAllEntriesOf(stranded);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everySealSurvivesALossOfTheSiteUnderLoad(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        Head head = sealADay(seed, 1 + random.nextInt(200));
        Map<Long, String> sealed = new TreeMap<>(writer.acknowledged);
        cluster.bucket.hangWrites(
                name -> Index.segmentOf(name) >= 0 && new SplittableRandom(seed + Index.segmentOf(name)).nextBoolean(),
                60 * SECOND);
        writer.publish(random.nextInt(200));
        cluster.world.runFor(random.nextLong(500 * MS));
        loseTheSite();

        boolean _ = acceptLossAsAdvised();

        Disaster.Reader reader = cluster.reader(From.START)
                .awaitOrError(List.copyOf(sealed.keySet()).getLast());
        assertThat(reader.delivered.headMap(head.position())).isEqualTo(sealed);
    }

    static LongStream seeds() {
        return LongStream.range(100, 100 + Long.getLong("tail.seeds", 16));
    }

    private Head sealADay(long seed, int messages) {
        begin(new Disaster(seed, 3, true));
        operator = new Recoveries(cluster);
        // A simulated thread can stop in the middle of a call only once it has waited before.
        cluster.bucket.limitBandwidth(16 << 20, Bucket.Sharing.EACH_CALL);
        writer.publish(messages);
        return operator.seal();
    }

    private void loseTheSiteWhileUploading(long segment) {
        cluster.bucket.hangWrites(name -> Index.segmentOf(name) == segment, 60 * SECOND);
        writer.publish(120);
        cluster.await(
                "the next segment arrives", () -> segmentsIn(cluster.bucket).contains(segment + SEGMENT_BYTES));
        loseTheSite();
    }

    private void loseTheSite() {
        writer.program.kill();
        cluster.sites.forEach(Site::wipe);
        cluster.bucket.hangWrites(_ -> false, 0);
    }

    /** Returns whether the node first stopped, and had later objects moved aside. */
    private boolean acceptLossAsAdvised() {
        first().diskMayFail = true;
        operator.startAcceptingLoss();
        cluster.await("the node stops or the loss is accepted", () -> first().lastWords != null || cluster.hasLeader());
        Matcher advice = ADVICE.matcher(String.valueOf(first().lastWords));
        boolean asks = advice.find();
        if (asks) {
            long from = HexFormat.fromHexDigitsToLong(advice.group(1));
            cluster.bucket.objects().keySet().removeIf(name -> Index.segmentOf(name) >= from);
            operator.acceptLoss();
        }
        cluster.awaitHealthy();
        return asks;
    }

    private static long segmentOf(Head head) {
        return head.position() - head.position() % SEGMENT_BYTES;
    }

    private Site first() {
        return cluster.sites.getFirst();
    }

    private Map<String, byte[]> pieces() {
        return cluster.bucket.objects().subMap(StoredTail.FOLDER, StoredTail.FOLDER + "~");
    }
}
