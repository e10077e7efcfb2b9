package io.kestrel.checks;

import static io.kestrel.checks.Disaster.SEGMENT_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.archive.Segments;
import io.kestrel.log.Counter;
import io.kestrel.sim.world.Drive;
import io.kestrel.sim.world.World;
import org.agrona.BitUtil;
import org.junit.jupiter.api.Test;

class ShortLastFileTest {
    @Test
    void lastFileThatEndsWithTheLogIsNotCalledDamaged() {
        Disaster cluster = new Disaster(1, 3, false);
        Disaster.Site site = cluster.sites.getFirst();
        cluster.writer(1).publish(1);
        cluster.world.runFor(World.SECOND);
        int bytes = BitUtil.align((int) site.state().durable(), Drive.SECTOR_BYTES);
        assertThat(bytes).as("the log ends within a stride").isLessThan(SEGMENT_BYTES / 4);

        site.drive.folder().truncate(Segments.name(0), bytes);
        cluster.world.runFor(10 * World.SECOND);

        assertThat(site.counter(Counter.DAMAGED_STRIDES)).isZero();
    }
}
