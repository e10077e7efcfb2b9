package io.kestrel.checks;

import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class InodesTest {
    @Test
    void clusterWithAColdTierGoesOnInTheFilesThatItHas() {
        Disaster cluster = new Disaster(1, 3, true);
        Disaster.Writer writer = cluster.writer(1);
        publishAtTheStoresPace(cluster, writer);

        cluster.sites.forEach(site -> site.drive.takeInodes());
        cluster.world.runFor(10 * SECOND);

        publishAtTheStoresPace(cluster, writer);

        assertThat(writer.acknowledged).hasSize(6000);
        assertThat(cluster.sites).allMatch(Disaster.Site::runs);
    }

    private static void publishAtTheStoresPace(Disaster cluster, Disaster.Writer writer) {
        for (int i = 0; i < 100; i++) {
            writer.publish(30);
            cluster.world.runFor(SECOND / 10);
        }
    }
}
