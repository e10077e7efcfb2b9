package io.kestrel.cli;

import static io.kestrel.cli.OtherRelease.PREVIOUS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Kestrel;
import io.kestrel.client.Via;
import io.kestrel.log.ClusterVersion;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Upgrades of a cluster that the previous release has founded and runs. */
@AsInProduction
class PreviousReleaseIT {
    @BeforeAll
    static void build() {
        PREVIOUS.jar();
    }

    @Test
    void clusterIsUpgradedANodeAtATimeUnderLoadOnceItHasThePreviousReleasesVersion() throws IOException {
        try (ProcessCluster cluster = foundedByPreviousRelease();
                Kestrel kestrel = cluster.connect(Via.UDP)) {
            Traffic traffic = Traffic.steady(kestrel);
            traffic.awaitMoreAcknowledged(2000);
            cluster.node(0).terminate().succeeds();
            Map<Path, Integer> files = cluster.hashesOfFiles(0);
            cluster.start(0).failsWith(1, "raise-version");
            assertThat(cluster.hashesOfFiles(0)).isEqualTo(files);
            Run _ = PREVIOUS.in(cluster, () -> cluster.start(0));
            cluster.awaitReady(0);
            PREVIOUS.in(cluster, () -> cluster.run("raise-version", "--yes")).succeeds();

            for (int id : cluster.ids()) {
                cluster.node(id).terminate().succeeds();
                cluster.start(id);
                cluster.awaitReady(id);
                traffic.awaitMoreAcknowledged(2000);
            }
            assertThat(version(cluster)).isEqualTo(ClusterVersion.NEWEST - 1);
            cluster.run("raise-version", "--yes").succeeds();
            traffic.awaitMoreAcknowledged(2000);
            traffic.stop();

            assertThat(version(cluster)).isEqualTo(ClusterVersion.NEWEST);
            traffic.assertAllSequenced();
            traffic.assertHonouredBy(cluster.replay());
        }
    }

    @Test
    void clusterThatWasNeverRaisedOpensWholeWhenAllItsNodesAreUpgradedTogether() {
        try (ProcessCluster cluster = foundedByPreviousRelease()) {
            cluster.publish(1, "one\ntwo\n");
            List<Entry> stream = cluster.replay();
            cluster.kill(cluster.ids());
            cluster.ids().forEach(cluster::start);
            cluster.awaitHealthy();
            cluster.node(0).terminate().succeeds();
            cluster.start(0);
            cluster.awaitReady(0);

            assertThat(version(cluster)).isEqualTo(ClusterVersion.FIRST);
            cluster.run("raise-version", "--yes", "--shut-out").succeeds();
            assertThat(version(cluster)).isEqualTo(ClusterVersion.NEWEST);
            assertThat(cluster.replay()).hasSize(2).isEqualTo(stream);
        }
    }

    private static int version(ProcessCluster cluster) {
        return cluster.status().get("version").asInt();
    }

    private static ProcessCluster foundedByPreviousRelease() {
        ProcessCluster cluster = ProcessCluster.planned(3);
        return PREVIOUS.in(cluster, cluster::foundOrClose);
    }
}
