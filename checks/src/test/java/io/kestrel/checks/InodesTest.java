package io.kestrel.checks;

import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class InodesTest {
    @Test
    void idleClusterGivesUpNothing() {
        Disaster cluster = new Disaster(1, 3, true);
        cluster.writer(1).publish(500);
        cluster.world.runFor(10 * SECOND);
        List<Long> starts = starts(cluster);

        cluster.sites.forEach(site -> site.drive.takeInodes());
        cluster.world.runFor(10 * SECOND);

        assertThat(starts(cluster)).isEqualTo(starts);
    }

    /** The log turns over once, which is within one file of seals. */
    @Test
    void clusterWithAColdTierGoesOnInTheFilesThatItHas() {
        Disaster cluster = new Disaster(1, 3, true);
        Disaster.Writer writer = cluster.writer(1).publish(3000);
        cluster.world.runFor(SECOND);

        cluster.sites.forEach(site -> site.drive.takeInodes());
        cluster.world.runFor(10 * SECOND);

        assertThat(writer.publish(1200).acknowledged).hasSize(4200);
        assertThat(cluster.sites).allMatch(Disaster.Site::runs);
    }

    private static List<Long> starts(Disaster cluster) {
        return cluster.sites.stream().map(site -> site.state().oldest()).toList();
    }
}
