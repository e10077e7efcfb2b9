package io.kestrel.cli;

import static io.kestrel.cli.Archives.SMALL_DISK;
import static io.kestrel.cli.Archives.lines;
import static io.kestrel.cli.Archives.publish;
import static io.kestrel.cli.Archives.verify;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Expiry by age and by {@code kestrel expire}, with real processes and clocks. */
class ExpireIT {
    private static final long SEGMENT = 1 << 20;

    @Test
    void expireShowsWhatWouldGoAndThenFreesDisksThatAreFull() {
        try (ProcessCluster cluster = ProcessCluster.started(3, SMALL_DISK)) {
            Run refused = cluster.pub(lines(1, 11), "--client=1", "--timeout=30s");
            assertThat(refused.exitCode()).isEqualTo(1);
            assertThat(refused.stdout()).contains("no room");
            Path reader = cluster.folder.resolve("reader.key");
            cluster.run("key", "add", "--role=subscribe", "--out", reader).succeeds();

            cluster.run("expire", "--before", SEGMENT, "--yes", "--key", reader).failsWith(1, "admin key");
            cluster.run("expire", "--before=live", "--yes").failsWith(2, "takes a position");
            assertThat(cluster.run("expire", "--before", Instant.now())
                            .succeeds()
                            .stdout())
                    .contains(
                            "would delete positions 0 to 5242880",
                            "younger than the retention",
                            "--before 5242880 --yes");
            assertThat(cluster.replay().getFirst().seq()).isEqualTo(1);

            JsonNode done = cluster.run("expire", "--before=5242880", "--yes", "--json")
                    .succeeds()
                    .json()
                    .getFirst();

            assertThat(done.get("deleted").asBoolean()).isTrue();
            assertThat(done.get("pending_nodes")).isEmpty();
            publish(cluster, 2, 3);
            assertThat(cluster.replay().getFirst().position()).isBetween(5 * SEGMENT, 5 * SEGMENT + 1000);
            assertThat(verify(cluster).get("start").asLong()).isEqualTo(5 * SEGMENT);
        }
    }

    @Test
    void previewWarnsByTheNodesRetentionThoughTheOperatorsFileHasAShorterOne() throws IOException {
        try (ProcessCluster cluster = ProcessCluster.started(3, "retention=2h")) {
            publish(cluster, 1, 7);
            Files.writeString(cluster.file, Files.readString(cluster.file).replace("\"2h\"", "\"1s\""));

            assertThat(cluster.run("expire", "--before", Instant.now())
                            .succeeds()
                            .stdout())
                    .contains("younger than the retention of 2h");
        }
    }

    @Test
    void expireDeletesFromTheColdTier(@TempDir Path cold) {
        try (ProcessCluster cluster = ProcessCluster.started(3, "cold_store=" + cold, SMALL_DISK)) {
            publish(cluster, 1, 3);
            Instant between = Instant.now();
            publish(cluster, 2, 11);

            cluster.run("expire", "--before", between, "--yes").succeeds();

            Run.until(
                    "every node has seen the store's new start",
                    () -> cluster.metric("kestrel_cold_start") == 9.0 * SEGMENT);
            assertThat(verify(cluster).get("start").asLong()).isEqualTo(3 * SEGMENT);
            assertThat(cluster.replay().getFirst().client()).isEqualTo(1);
        }
    }

    @Test
    void restoreThatWouldUndoAnOrderWaitsToBeTold(@TempDir Path backups) {
        try (ProcessCluster cluster = ProcessCluster.started(3)) {
            publish(cluster, 1, 8);
            List<Entry> all = cluster.replay();
            cluster.run("backup", "--to", backups).succeeds();
            cluster.run("expire", "--before", 2 * SEGMENT, "--yes").succeeds();
            cluster.run("backup", "--to", backups).succeeds();
            cluster.loseEveryDisk();
            BackupIT.restore(cluster, backups, 1).succeeds();
            List.of(1, 2).forEach(cluster::start);

            cluster.start(0, "--accept-loss").failsWith(1, "--expired=keep");
            cluster.start(0, "--expired=keep").failsWith(2, "only with --accept-loss");
            cluster.start(0, "--accept-loss", "--expired=keep");
            cluster.awaitHealthy();

            assertThat(cluster.replay()).isEqualTo(all);
            assertThat(verify(cluster).get("start").asLong()).isZero();
        }
    }

    @Test
    @AsInProduction
    void timeForWhichEveryProcessWasStoppedCounts() throws InterruptedException {
        Duration retention = Duration.ofSeconds(20);
        try (ProcessCluster cluster = ProcessCluster.started(3, "retention=20s")) {
            publish(cluster, 1, 6);
            cluster.kill(cluster.ids());
            Thread.sleep(retention);
            long restartNs = System.nanoTime();
            cluster.ids().forEach(cluster::start);
            cluster.awaitHealthy();

            Run.until("the first segment has expired", () -> cluster.metric("kestrel_oldest_position") > 0);

            assertThat(Duration.ofNanos(System.nanoTime() - restartNs)).isLessThan(retention.minusSeconds(2));
            cluster.ids().forEach(id -> assertThat(cluster.node(id).stderr()).doesNotContain("Expiry is"));
        }
    }

    @Test
    @AsInProduction
    void rollingRestartWarnsOfNoClockAndMessagesExpireNoSoonerThanTheRetention() {
        try (ProcessCluster cluster = ProcessCluster.started(3, "retention=20s")) {
            long startNs = System.nanoTime();
            publish(cluster, 1, 6);
            for (int id : cluster.ids()) {
                cluster.kill(List.of(id));
                cluster.start(id);
                cluster.awaitHealthy();
            }

            Run.until("the first segment has expired", () -> cluster.metric("kestrel_oldest_position") > 0);

            assertThat(Duration.ofNanos(System.nanoTime() - startNs)).isGreaterThan(Duration.ofSeconds(20));
            cluster.ids()
                    .forEach(id -> assertThat(cluster.node(id).stderr()).doesNotContain("wall clock", "Expiry is"));
            assertThat(cluster.status().has("warnings")).isFalse();
        }
    }
}
