package io.kestrel.checks;

import static io.kestrel.checks.Disaster.SEGMENT_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.archive.Segments;
import io.kestrel.log.Frame;
import io.kestrel.log.From;
import io.kestrel.sim.world.World;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One node's segment is changed in a way that its checksums cannot show. */
class ForgedSegmentTest extends LossScenario {
    /** CRC32C's polynomial. Flipping its bits anywhere in a batch leaves the checksum as it was. */
    private static final long POLYNOMIAL = 0x1_05EC_76F1L;

    private long position;

    @BeforeEach
    void publish() {
        begin(1, false);
        writer.publish(400);
        position = writer.acknowledged.ceilingKey((long) SEGMENT_BYTES);
    }

    @Test
    void messageThatWasChangedUnderItsChecksumIsNotServed() {
        forge();

        requireTrueReplayFrom(From.START);
    }

    @Test
    @KnownIssue("wrong-35")
    void norIsItIfTheNodeWasStoppedMeanwhile() {
        site(0).kill();
        forge();
        restartWithoutScrub();

        requireTrueReplayFrom(From.position(position));
    }

    @Test
    @KnownIssue("wrong-35")
    void norIsItIfItsSegmentHasNoSealYet() {
        position = writer.acknowledged.lastKey();
        cluster.world.runFor(World.SECOND);
        site(0).kill();
        forge();
        restartWithoutScrub();

        requireTrueReplayFrom(From.position(position));
    }

    @Test
    void norIsItIfTheStartLoadsItsSealedSegmentIntoMemory() {
        long unfinished = writer.acknowledged.lastKey() & -SEGMENT_BYTES;
        position = writer.acknowledged.lowerKey(unfinished);
        cluster.world.runFor(World.SECOND);
        site(0).kill();
        forge();
        restartWithoutScrub();

        requireTrueReplayFrom(From.position(position));
    }

    @Test
    void segmentThatHadNoSealIsReplacedInMemoryAndOnDiskOnceItIsFull() {
        position = writer.acknowledged.lastKey();
        cluster.world.runFor(World.SECOND);
        site(0).kill();
        forge();
        site(0).start();
        cluster.awaitHealthy();

        while (writer.acknowledged.lastKey() / SEGMENT_BYTES == position / SEGMENT_BYTES) {
            writer.publish(1);
        }
        cluster.world.runFor(World.SECOND);

        requireTrueReplayFrom(From.position(position));
        site(0).kill();
        restartWithoutScrub();
        requireTrueReplayFrom(From.position(position));
    }

    private void forge() {
        String file = Segments.name(position - position % SEGMENT_BYTES);
        int payload = (int) (position % SEGMENT_BYTES) + Frame.HEADER_BYTES;
        for (int bit = 0; bit < Long.SIZE; bit++) {
            if ((POLYNOMIAL >> bit & 1) != 0) {
                site(0).drive.folder().flipBit(file, payload + bit / 8, bit % 8);
            }
        }
    }

    /** The scrub would get round so small an archive at once. */
    private void restartWithoutScrub() {
        site(0).start();
        site(0).hold("disk-house", 2 * World.SECOND);
        cluster.awaitHealthy();
    }

    private void requireTrueReplayFrom(From from) {
        Map<Long, String> delivered = cluster.new Reader(cluster.outside, from, List.of(cluster.cluster.feedAddress(0)))
                .awaitOrError(position)
                .delivered;

        assertThat(writer.acknowledged).containsAllEntriesOf(delivered);
        assertThat(delivered).containsKey(position);
    }
}
