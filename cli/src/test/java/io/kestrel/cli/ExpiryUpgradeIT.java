package io.kestrel.cli;

import static io.kestrel.cli.Archives.publish;
import static io.kestrel.cli.Archives.verify;
import static io.kestrel.cli.OtherRelease.EARLIER;
import static io.kestrel.cli.OtherRelease.PREVIOUS;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What an earlier release has expired stays expired through an upgrade, and nothing more goes. */
class ExpiryUpgradeIT {
    private static final long SEGMENT = 1 << 20;
    private static final String OLDEST = "kestrel_oldest_position";

    @BeforeAll
    static void build() {
        PREVIOUS.jar();
        EARLIER.jar();
    }

    @Test
    void foldersOfWhichOneMissedAnOrderServeNothingThatItExpiredWhenUpgradedTogether() {
        try (ProcessCluster cluster = foundedBy(EARLIER)) {
            List<Entry> kept = EARLIER.in(cluster, () -> {
                publish(cluster, 1, 10);
                cluster.node(2).terminate().succeeds();
                cluster.run("expire", "--before", 2 * SEGMENT, "--yes", "--timeout=3s")
                        .succeeds();
                return cluster.replay();
            });

            cluster.upgradeTogether();

            cluster.run("expire", "--before", 3 * SEGMENT, "--yes").failsWith(1, "kestrel raise-version");
            Run.until("node 2 has carried the order out", () -> cluster.metric(2, OLDEST) == 2 * SEGMENT);
            assertThat(cluster.replay("--node=2")).isEqualTo(kept);
            cluster.run("raise-version", "--yes").succeeds();
            assertThat(cluster.replay()).isEqualTo(kept);
            cluster.run("expire", "--before", 3 * SEGMENT, "--yes").succeeds();
            assertThat(verify(cluster).get("start").asLong()).isEqualTo(3 * SEGMENT);
        }
    }

    @Test
    void streamThatExpiresBySizeHasAStartAtEveryStepOfAnUpgrade() {
        try (ProcessCluster cluster = foundedBy(PREVIOUS, Archives.SMALL_DISK, "expire_by_size=true")) {
            publish(cluster, 10, 14);
            for (int id : cluster.ids()) {
                cluster.node(id).terminate().succeeds();
                requireReplayFromTheOldestKept(cluster, (id + 1) % 3);
                cluster.start(id);
                cluster.awaitHealthy();
                publish(cluster, id + 1, 2);
                requireReplayFromTheOldestKept(cluster, id);
            }
            cluster.run("raise-version", "--yes").succeeds();
            cluster.kill(List.of(0));
            publish(cluster, 4, 2);
            requireReplayFromTheOldestKept(cluster, 1);
        }
    }

    /** The order is in no log, and only an object in the store is left of it. */
    @Test
    void restoreAsksAboutAnOrderThatAnEarlierReleaseLeftInTheStore(@TempDir Path cold) {
        try (ProcessCluster cluster = foundedBy(EARLIER, "cold_store=" + cold)) {
            long history = EARLIER.in(cluster, () -> {
                publish(cluster, 1, 10);
                cluster.run("seal").succeeds();
                cluster.loseEveryDisk();
                BackupIT.acceptLoss(cluster);
                cluster.run("expire", "--before", 2 * SEGMENT, "--yes").succeeds();
                cluster.run("seal").succeeds();
                return cluster.status().get("nodes").get(0).get("history").asLong();
            });
            Run.until("the store has the order", () -> holdsAnOrder(cold));
            cluster.loseEveryDisk();
            cluster.run("claim-store", "--history", history).succeeds();

            List.of(1, 2).forEach(cluster::start);
            cluster.start(0, "--accept-loss=" + history).failsWith(1, "--expired=drop");
            cluster.start(0, "--accept-loss=" + history, "--expired=drop");
            cluster.awaitHealthy();

            Run.until("all have the start", () -> cluster.metric("kestrel_cold_start") == 3.0 * 2 * SEGMENT);
            assertThat(cluster.replay().getFirst().position()).isBetween(2 * SEGMENT, 2 * SEGMENT + 1000);
        }
    }

    private static boolean holdsAnOrder(Path cold) {
        try (Stream<Path> files = Files.walk(cold)) {
            return files.anyMatch(file -> file.getFileName().toString().startsWith("expiry-order"));
        } catch (IOException | UncheckedIOException _) {
            return false;
        }
    }

    private static void requireReplayFromTheOldestKept(ProcessCluster cluster, int id) {
        long first = cluster.replay().getFirst().position();
        assertThat(first).isPositive().isLessThan((long) cluster.metric(id, OLDEST) + SEGMENT);
    }

    private static ProcessCluster foundedBy(OtherRelease release, String... settings) {
        ProcessCluster cluster = ProcessCluster.planned(3, settings);
        return release.in(cluster, () -> {
            cluster.foundOrClose().run("raise-version", "--yes").succeeds();
            return cluster;
        });
    }
}
