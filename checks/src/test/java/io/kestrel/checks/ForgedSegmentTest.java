package io.kestrel.checks;

import static io.kestrel.checks.Disaster.SEGMENT_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.archive.Segments;
import io.kestrel.log.Frame;
import io.kestrel.log.From;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** One node's old segment is changed in a way that its checksums cannot show. */
class ForgedSegmentTest extends LossScenario {
    /** CRC32C's polynomial. Flipping its bits anywhere in a batch leaves the checksum as it was. */
    private static final long POLYNOMIAL = 0x1_05EC_76F1L;

    @Test
    @KnownIssue("wrong-35")
    void messageThatWasChangedUnderItsChecksumIsNotServed() {
        begin(1, false);
        writer.publish(400);
        long position = writer.acknowledged.ceilingKey((long) SEGMENT_BYTES);
        int payload = (int) (position % SEGMENT_BYTES) + Frame.HEADER_BYTES;
        for (int bit = 0; bit < Long.SIZE; bit++) {
            if ((POLYNOMIAL >> bit & 1) != 0) {
                site(0).drive.folder().flipBit(Segments.name(SEGMENT_BYTES), payload + bit / 8, bit % 8);
            }
        }

        Map<Long, String> delivered = cluster
                .new Reader(cluster.outside, From.START, List.of(cluster.cluster.feedAddress(0)))
                .awaitOrError(position)
                .delivered;

        assertThat(writer.acknowledged).containsAllEntriesOf(delivered);
    }
}
