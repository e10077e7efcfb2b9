package io.kestrel.checks;

import static io.kestrel.checks.Disaster.SEGMENT_BYTES;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.archive.Disk;
import io.kestrel.archive.Segments;
import io.kestrel.log.Batch;
import io.kestrel.log.Frame;
import io.kestrel.sim.world.Program;
import java.util.zip.CRC32C;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

/** What a start still gets wrong. All times are virtual. */
class StartKnownIssuesTest extends LossScenario {
    private static final int BLOCK_BYTES = 4096;

    @Test
    @KnownIssue("loss-3")
    void logThatLostAllOfItsLastSegmentFromSomePointOnIsNotTakenForTorn() {
        beginNearTheStartOfASegment();
        site(2).kill();
        long first = writer.publish(1).acknowledged.lastKey();
        writer.publish(10);
        cluster.world.runFor(SECOND / 10);
        cluster.sites.forEach(site -> site.comeBackWith(site.backUp()));
        site(0).wipe();
        site(1).drive.folder().truncate(segmentOf(first), (int) (first % SEGMENT_BYTES));

        cluster.sites.forEach(site -> site.start());

        cluster.requireNoLeaderForAWhile();
    }

    /** The block is what a torn write into a new file leaves of a message whose bytes were made to look like a batch. */
    @Test
    @KnownIssue("loss-3")
    void falseBatchBeyondTheLogsEndBlocksNoElection() {
        beginNearTheStartOfASegment();
        cluster.sites.forEach(site -> site.comeBackWith(site.backUp()));
        long position = (writer.acknowledged.lastKey() / SEGMENT_BYTES + 1) * SEGMENT_BYTES - BLOCK_BYTES;
        Program planter = site(0).host.start("planter");
        try (Disk.File file = site(0).drive.mount(planter).open(segmentOf(position))) {
            file.write(position % SEGMENT_BYTES, markerThatStatesItsOwnPosition(position), 0, BLOCK_BYTES);
            file.sync();
        }
        planter.kill();

        cluster.sites.forEach(site -> site.start());

        cluster.awaitHealthy();
    }

    @Test
    @KnownIssue("loss-14")
    void flagMakesNoLossOnANodeThatIsRestartedBeforeItHasHeardItsPeers() {
        begin(1, true);
        site(1).kill();
        writer.publish(400);
        cluster.world.runFor(SECOND);
        site(2).kill();

        flag(1);
        flag(1);

        cluster.awaitHealthy();
        assertThat(site(1).state().history()).isZero();
    }

    private void beginNearTheStartOfASegment() {
        begin(1, false);
        while (writer.acknowledged.lastKey() % SEGMENT_BYTES > BLOCK_BYTES) {
            writer.publish(1);
        }
        cluster.world.runFor(SECOND / 10);
    }

    private static UnsafeBuffer markerThatStatesItsOwnPosition(long position) {
        int length = Batch.HEADER_BYTES + Frame.HEADER_BYTES;
        UnsafeBuffer block = new UnsafeBuffer(new byte[BLOCK_BYTES]);
        block.putInt(4, length);
        block.putLong(8, position);
        block.putInt(20, Integer.MAX_VALUE);
        block.putInt(Batch.HEADER_BYTES, Frame.MARKER << 24);
        block.putLong(Batch.HEADER_BYTES + 8, position);
        CRC32C crc = new CRC32C();
        crc.update(block.byteArray(), 4, length - 4);
        block.putInt(0, (int) crc.getValue());
        return block;
    }

    private static String segmentOf(long position) {
        return Segments.name(position / SEGMENT_BYTES * SEGMENT_BYTES);
    }
}
