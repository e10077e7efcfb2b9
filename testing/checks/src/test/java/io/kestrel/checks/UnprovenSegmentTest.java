package io.kestrel.checks;

import static io.kestrel.checks.Disaster.SEGMENT_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.archive.Segments;
import io.kestrel.checks.Disaster.Site;
import io.kestrel.log.Counter;
import io.kestrel.log.From;
import io.kestrel.sim.world.World;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A node has no keyed hashes that it can use, be that a forger's doing or the result of an upgrade or a new key. */
class UnprovenSegmentTest extends LossScenario {
    private long old;
    private long last;

    @BeforeEach
    void publish() {
        begin(1, false);
        old = writer.publish(400).acknowledged.ceilingKey((long) SEGMENT_BYTES);
        last = writer.acknowledged.lastKey();
        cluster.world.runFor(World.SECOND);
    }

    @ParameterizedTest
    @CsvSource({"true, false", "false, true", "true, true"})
    void forgedSegmentIsReplacedUnservedThoughItsSealIsRewrittenOrItsHashesAreRemoved(
            boolean reseals, boolean removesHashes) {
        site(0).kill();
        FolderForger forger = new FolderForger(site(0)).changeMessage(old);
        if (reseals) {
            forger.reseal(old);
        }
        if (removesHashes) {
            forger.removeHashes();
        }
        site(0).start();
        site(0).hold("disk-house", 2 * World.SECOND);

        requireWholeStream(readerOf(0));
        assertThat(site(0).counter(Counter.FORGED_SEGMENTS)).isPositive();
    }

    @Test
    void nodeWhoseUnfinishedSegmentWasForgedWithoutItsHashStopsUnheardAndHealsAtItsNextStart() {
        site(0).kill();
        new FolderForger(site(0)).changeMessage(last).removeHashes();
        Disaster.Reader reader = readerOf(0);

        site(0).start();
        cluster.await("node 0 stops", () -> !site(0).runs());
        assertThat(site(0).lastWords).contains("was changed on this node's disk");
        assertThat(reader.delivered).isEmpty();

        site(0).start();
        requireWholeStream(reader);
    }

    @Test
    void onePeersWordKeepsAForgedTailFromReadersButStopsNeitherNode() {
        site(0).kill();
        site(2).kill();
        new FolderForger(site(0)).changeMessage(last).removeHashes();
        Disaster.Reader reader = readerOf(0);

        site(0).start();
        cluster.world.runFor(3 * World.SECOND);

        assertThat(reader.delivered).isEmpty();
        assertThat(List.of(site(0), site(1))).allMatch(Site::runs);
        requireWholeStream(readerOf(1));
    }

    @Test
    void forgedTailIsNotServedThoughItIsCutShortOfItsHash() {
        long forged = last;
        last = writer.publish(1).acknowledged.lastKey();
        cluster.world.runFor(World.SECOND);
        site(0).kill();
        new FolderForger(site(0)).changeMessage(forged);
        site(0).drive.folder().flipBit(Segments.name(last & -SEGMENT_BYTES), (int) (last % SEGMENT_BYTES), 0);
        Disaster.Reader reader = readerOf(0);

        site(0).start();
        cluster.await("node 0 stops", () -> !site(0).runs());
        site(0).start();

        requireWholeStream(reader);
    }

    @Test
    void newNodeKeyCondemnsNothingAndThenGuardsTheOldSegments() {
        cluster.sites.forEach(Site::kill);
        cluster.replaceNodeKey();
        startAllWithoutScrub();

        for (Site site : cluster.sites) {
            requireWholeStream(readerOf(site.id));
            assertThat(site.counter(Counter.DAMAGED_STRIDES)).isZero();
            assertThat(site.counter(Counter.FORGED_SEGMENTS)).isZero();
        }

        site(0).kill();
        new FolderForger(site(0)).changeMessage(last);
        site(0).start();
        assertThat(site(0).counter(Counter.FORGED_SEGMENTS)).isOne();
    }

    @Test
    void onlyCopyIsServedThoughNoPeerCanConfirmIt() {
        cluster.sites.forEach(Site::kill);
        new FolderForger(site(0)).removeHashes();
        new FolderForger(site(1)).removeSegmentAndSeals(old);
        startAllWithoutScrub();
        site(2).kill();

        requireWholeStream(readerOf(0));
    }

    @Test
    void onlyCopyIsServedToPeersThatCannotRecoverWithoutIt() {
        cluster.sites.forEach(Site::kill);
        new FolderForger(site(0)).removeHashes();
        cluster.sites.subList(1, 3).forEach(Site::wipe);
        cluster.sites.subList(1, 3).forEach(Site::start);
        flag(0);

        requireWholeStream(readerOf(1));
    }

    @Test
    void nodesRepairEachOtherThoughNoneCanHashTheWholeSegment() {
        for (Site site : cluster.sites) {
            site.kill();
            new FolderForger(site).removeHashes();
            site.drive.folder().flipBit(Segments.name(SEGMENT_BYTES), site.id * SEGMENT_BYTES / 4 + 100, 0);
        }
        cluster.sites.forEach(Site::start);

        cluster.sites.forEach(site -> requireWholeStream(readerOf(site.id)));
    }

    @Test
    void readerTakesFromAnotherNodeWhatItsFirstHasYetToProve() {
        site(0).kill();
        new FolderForger(site(0)).removeHashes();
        site(0).start();
        site(0).hold("disk-house", 60 * World.SECOND);
        cluster.awaitHealthy();
        cluster.world.runFor(World.SECOND);
        site(0).hold("disk-prover", 60 * World.SECOND);

        List<Long> feeds = List.of(cluster.cluster.feedAddress(0), cluster.cluster.feedAddress(1));
        Disaster.Reader reader = cluster.new Reader(cluster.outside, From.START, feeds);
        cluster.world.runFor(World.SECOND / 2);

        assertThat(reader.delivered).isEqualTo(writer.acknowledged);
    }

    @Test
    void restartedNodeServesItsArchiveWithoutHashingAnySegment() {
        site(0).start();
        site(0).hold("disk-house", 60 * World.SECOND);
        site(0).hold("disk-prover", 60 * World.SECOND);

        Disaster.Reader reader = readerOf(0);
        cluster.world.runFor(World.SECOND);

        assertThat(reader.delivered).isEqualTo(writer.acknowledged);
    }

    private void startAllWithoutScrub() {
        cluster.sites.forEach(Site::start);
        cluster.sites.forEach(site -> site.hold("disk-house", 60 * World.SECOND));
        cluster.awaitHealthy();
    }

    private Disaster.Reader readerOf(int id) {
        return cluster.new Reader(cluster.outside, From.START, List.of(cluster.cluster.feedAddress(id)));
    }

    private void requireWholeStream(Disaster.Reader reader) {
        assertThat(reader.awaitOrError(last).delivered).as(reader.error).isEqualTo(writer.acknowledged);
    }
}
