package io.kestrel.checks;

import static io.kestrel.checks.Disaster.SEGMENT_BYTES;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.archive.Segments;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code verify} checks the disks' copies of the segments that the nodes also have in memory. */
class AuditOfNewestSegmentsTest {
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void damageInTheNewestFullSegmentIsReportedAndRepaired(int node) {
        Disaster cluster = new Disaster(1, 3, false);
        Recoveries operator = new Recoveries(cluster);
        long last = cluster.writer(1).publish(300).acknowledged.lastKey();
        cluster.world.runFor(SECOND);
        operator.verify(null);

        cluster.sites
                .get(node)
                .drive
                .folder()
                .flipBit(Segments.name(last - last % SEGMENT_BYTES - SEGMENT_BYTES), SEGMENT_BYTES / 3, 0);

        assertThatThrownBy(() -> operator.verify(null))
                .hasMessageContaining("node " + node + " found the stride damaged");
        cluster.world.runFor(SECOND);
        operator.verify(null);
    }
}
