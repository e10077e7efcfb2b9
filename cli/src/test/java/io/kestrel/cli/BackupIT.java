package io.kestrel.cli;

import static io.kestrel.cli.Archives.SMALL_DISK;
import static io.kestrel.cli.Archives.publish;
import static io.kestrel.cli.Archives.verify;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.archive.Segments;
import io.kestrel.archive.cold.Index;
import io.kestrel.client.Kestrel;
import io.kestrel.client.Via;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.agrona.IoUtil;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The procedures of docs/recovery.md, with real processes. {@code BackupTest} and {@code StoredTailTest} have the rarer cases. */
class BackupIT {
    @TempDir
    Path folder;

    @Test
    @AsInProduction
    void backupAndRestoreThatAreKilledUnderLoadKeepWhatClientsWereTold() throws IOException {
        try (ProcessCluster cluster = ProcessCluster.started(3);
                Kestrel kestrel = cluster.connect(Via.UDP)) {
            Path earlyKey = addKey(cluster, "early.key");
            Path lateKey = addKey(cluster, "late.key");
            cluster.run("key", "revoke", earlyKey).succeeds();
            long first = cluster.publish(1, "first\n");
            publish(cluster, 2, 60);
            Traffic traffic = Traffic.steady(kestrel);
            traffic.awaitMoreAcknowledged(2000);

            killOnce(
                    cluster.run("backup", "--to", folder, "--parallel=1"),
                    inBackup(cluster, Index.name(Tampering.SEGMENT)));
            cluster.run("verify", "--backup", folder).failsWith(1, "never finished");
            Run second = cluster.run("backup", "--to", folder, "--parallel=1");
            int leader = cluster.leader();
            Run.until("it is under way", () -> Files.exists(inBackup(cluster, Index.name(20L * Tampering.SEGMENT))));
            cluster.kill(List.of(leader));
            second.succeeds();
            traffic.awaitMoreAcknowledged(2000);
            traffic.stop();
            traffic.assertAllSequenced();
            JsonNode last = cluster.run("backup", "--to", folder, "--json")
                    .succeeds()
                    .json()
                    .getFirst();
            assertThat(last.get("added_bytes").asLong()).isBetween(1L, 30L * Tampering.SEGMENT);
            verify(cluster, "--backup", folder, "--head", headOf(last));

            Files.delete(cluster.file.resolveSibling("revoked-keys"));
            cluster.run("key", "revoke", lateKey).succeeds();
            long lost = cluster.publish(1, "lost\n");
            cluster.loseEveryDisk();
            killOnce(restore(cluster, folder, 0), cluster.data(0).resolve(Segments.name(2L * Tampering.SEGMENT)));
            cluster.run("node", "--id=0", "--data", cluster.data(0), "--accept-loss")
                    .failsWith(1, "has not finished");
            restore(cluster, folder, 0).succeeds();
            assertThat(headOf(restoreAndAcceptLoss(cluster, folder))).isEqualTo(headOf(last));

            traffic.assertHonouredBy(cluster.replay().stream()
                    .filter(entry -> entry.client() >= 100)
                    .toList());
            JsonNode retry = cluster.pub("first\n", "--client=1", "--seq=1")
                    .succeeds()
                    .json()
                    .getFirst();
            assertThat(retry.get("duplicate").asBoolean()).isTrue();
            assertThat(retry.get("position").asLong()).isEqualTo(first);
            cluster.run("sub", "--from", lost).failsWith(1, "was lost");
            assertThat(cluster.publish(1, "next\n")).isGreaterThan(1L << 44);
            for (Path key : List.of(earlyKey, lateKey)) {
                cluster.pub("order\n", "--client=3", "--timeout=3s", "--key", key)
                        .failsWith(1, "revoked");
            }
            verify(cluster, "--head", headOf(last));
        }
    }

    /** As after a lazy unmount, the name comes to lead to an empty folder. */
    @Test
    void backupWhoseMountGoesLeavesNothingUnderItAndSaysSo(@TempDir Path elsewhere) throws Exception {
        try (ProcessCluster cluster = ProcessCluster.started(3)) {
            publish(cluster, 2, 60);
            Run backup = cluster.run("backup", "--to", folder, "--parallel=1");
            Run.until("it is under way", () -> Files.exists(inBackup(cluster, Index.name(Tampering.SEGMENT))));
            backup.signal("STOP");
            Path gone = Files.move(folder, elsewhere.resolve("gone"));
            Files.createDirectory(folder);
            backup.signal("CONT");

            backup.failsWith(1, "is no longer the folder in which the backup began");
            assertThat(folder).isEmptyDirectory();
            cluster.run("verify", "--backup", gone).succeeds();
        }
    }

    @Test
    @AsInProduction
    void dayThatIsSealedWhileTheUploaderDiesIsRestoredFromTheBucketAlone() throws IOException {
        try (S3Proxy s3 = new S3Proxy(folder);
                ProcessCluster cluster = ProcessCluster.started(3, s3.settings());
                Kestrel kestrel = cluster.connect(Via.UDP)) {
            Traffic traffic = Traffic.steady(kestrel);
            traffic.awaitMoreAcknowledged(25_000);
            Run sealing = cluster.run("seal", "--json");
            cluster.kill(cluster.ids().stream()
                    .filter(id -> cluster.metric(id, "kestrel_upload_lease_held") == 1)
                    .limit(1)
                    .toList());
            String noon = headOf(sealing.succeeds().json().getFirst());
            traffic.stop();
            traffic.assertAllSequenced();
            s3.kill();
            cluster.publish(1, "close\n");
            cluster.run("seal", "--timeout=2s").failsWith(1, "cold tier does not yet have");
            s3.start();
            String close =
                    headOf(cluster.run("seal", "--json").succeeds().json().getFirst());

            cluster.loseEveryDisk();
            assertThat(restoreAndAcceptLoss(cluster, "s3://archive/orders")
                            .get("start")
                            .asLong())
                    .isPositive();
            List<Entry> stream = cluster.replay();
            assertThat(stream.getLast().payload()).isEqualTo("close");
            traffic.assertHonouredBy(stream.subList(0, stream.size() - 1));
            verify(cluster, "--head", noon);
            verify(cluster, "--head", close);
        }
    }

    @Test
    void copyOfABackupTakesThePlaceOfAColdTierThatIsLostToo() throws IOException, InterruptedException {
        Path cold = Files.createDirectory(folder.resolve("cold"));
        Path backup = folder.resolve("backup");
        try (ProcessCluster cluster = ProcessCluster.started(3, "cold_store=" + cold, SMALL_DISK)) {
            publish(cluster, 1, 25);
            List<Entry> stream = cluster.replay();
            cluster.run("backup", "--to", cold).failsWith(1, "is a cold store");
            JsonNode taken = cluster.run("backup", "--to", backup, "--json")
                    .succeeds()
                    .json()
                    .getFirst();
            cluster.loseEveryDisk();
            IoUtil.delete(cold.toFile(), false);

            assertThat(new ProcessBuilder("cp", "-r", backup.toString(), cold.toString())
                            .start()
                            .waitFor())
                    .isZero();
            cluster.run("claim-store", "--history", taken.get("history").asText())
                    .succeeds();
            restore(cluster, backup, 0, "--start", taken.get("position").asText())
                    .succeeds();
            acceptLoss(cluster);
            assertThat(cluster.replay()).isEqualTo(stream);
            publish(cluster, 2, 15);
            cluster.run("seal").succeeds();
            verify(cluster, "--head", headOf(taken));
        }
    }

    @Test
    void wrongBackupsAndUsedFoldersAreRefusedWithAReason() throws IOException {
        try (ProcessCluster cluster = ProcessCluster.started(3);
                ProcessCluster other = ProcessCluster.planned(3)) {
            publish(cluster, 1, 2);
            cluster.run("seal", "--key", addKey(cluster, "gateway.key")).failsWith(1, "admin key");
            cluster.run("backup", "--to", folder.resolve("unmounted/orders")).failsWith(1, "mount it");
            cluster.run("backup", "--to", folder).succeeds();
            cluster.publish(1, "later\n");
            JsonNode later = cluster.run("seal", "--json").succeeds().json().getFirst();
            assertThat(later.get("in_cold_tier").asBoolean()).isFalse();
            restore(other, folder, 0).failsWith(1, "no backup of this cluster");
            assertThat(restore(cluster, folder, 0).exitCode()).isOne();
            cluster.kill(cluster.ids());
            restore(cluster, folder, 0).failsWith(1, "not empty");
            verify(cluster, "--data", cluster.data(0), "--head", headOf(later));

            cluster.loseEveryDisk();
            restore(cluster, folder, 0, "--head", headOf(later)).failsWith(1, "ends before its position");
            Files.delete(inBackup(cluster, Index.name(0)));
            assertThat(Archives.firstBad(cluster, "--backup", folder)).isZero();
            restore(cluster, folder, 0).failsWith(1, "position 0", "damaged or missing");
        }
    }

    /** Returns what the first restore printed. The flags are for the node that accepts the loss. */
    static JsonNode restoreAndAcceptLoss(ProcessCluster cluster, Object from, String... flags) {
        List<Run> runs =
                cluster.ids().stream().map(id -> restore(cluster, from, id)).toList();
        runs.forEach(Run::succeeds);
        acceptLoss(cluster, flags);
        return runs.getFirst().json().getFirst();
    }

    static void acceptLoss(ProcessCluster cluster, String... flags) {
        cluster.ids().stream().skip(1).forEach(cluster::start);
        cluster.start(
                0, Stream.concat(Stream.of("--accept-loss"), Stream.of(flags)).toArray(String[]::new));
        cluster.awaitHealthy();
    }

    static Run restore(ProcessCluster cluster, Object from, int id, String... flags) {
        return cluster.run("restore", "--json", "--from", from, "--id", id, "--data", cluster.data(id), flags);
    }

    private static void killOnce(Run run, Path exists) {
        Run.until(exists + " is written", () -> Files.exists(exists) || !run.process.isAlive());
        run.close();
        assertThat(run.exitCode()).as(run.stderr()).isEqualTo(128 + 9);
    }

    private Path inBackup(ProcessCluster cluster, String name) {
        return folder.resolve("%016x".formatted(cluster.cluster.id()), name);
    }

    private static Path addKey(ProcessCluster cluster, String name) {
        Path file = cluster.folder.resolve(name);
        cluster.run("key", "add", "--role=publish", "--out", file).succeeds();
        return file;
    }

    private static String headOf(JsonNode printed) {
        return printed.get("position").asText() + ":" + printed.get("head").asText();
    }
}
