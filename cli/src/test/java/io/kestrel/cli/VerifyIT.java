package io.kestrel.cli;

import static io.kestrel.cli.Archives.publish;
import static io.kestrel.cli.Archives.verify;
import static io.kestrel.cli.Tampering.SEGMENT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.agrona.IoUtil;
import org.junit.jupiter.api.Test;

/** {@code verify} never passes what it did not read, and fails nothing sound; a start repairs what it names. */
class VerifyIT {
    private static final int BLOCK = 4096;

    @Test
    void fromTakesAPositionOfAnyHistoryAndRefusesOnePastTheEnd() throws IOException {
        try (ProcessCluster cluster = ProcessCluster.started(3, "scrub_per_second=0")) {
            awaitOnEveryDisk(cluster, cluster.publish(1, "before\n"));
            cluster.kill(cluster.ids());
            List.of(1, 2).forEach(id -> IoUtil.delete(cluster.data(id).toFile(), false));
            List.of(1, 2).forEach(cluster::start);
            cluster.start(0, "--accept-loss");
            cluster.awaitHealthy();
            long position = publish(cluster, 2, 4).get(1500).get("position").asLong();
            awaitOnEveryDisk(cluster, cluster.publish(3, "last\n"));

            assertThat(verify(cluster, "--from", position).get("start").asLong())
                    .isEqualTo(SEGMENT);
            cluster.run("verify", "--from", position + 100L * SEGMENT).failsWith(1, "nothing was checked");
            cluster.kill(cluster.ids());
            Path data = cluster.data(1);
            cluster.run("verify", "--data", data, "--from", 100L * SEGMENT).failsWith(1, "nothing was checked");
            Tampering.flipBit(Tampering.segment(data, 2L * SEGMENT), 5000, 0);
            cluster.run("verify", "--data", data, "--from", position).failsWith(1, "is damaged");
        }
    }

    @Test
    void lostBlockInFrontOfSoundBatchesIsNotTakenForTheEndOfTheLog() throws IOException {
        try (ProcessCluster cluster = ProcessCluster.started(3)) {
            cluster.publish(1, "x".repeat(2 * BLOCK) + "\n");
            awaitOnEveryDisk(cluster, cluster.publish(1, "later\n"));
            cluster.kill(cluster.ids());
            try (RandomAccessFile file =
                    new RandomAccessFile(Tampering.segment(cluster.data(0), 0).toFile(), "rw")) {
                file.write(new byte[BLOCK]);
            }

            assertThat(Archives.firstBad(cluster, "--data", cluster.data(0))).isZero();
        }
    }

    @Test
    void startThatIsGoneFromEveryNodeIsNotTakenForExpired() throws IOException {
        try (ProcessCluster cluster = ProcessCluster.started(3)) {
            publish(cluster, 1, 10);
            awaitOnEveryDisk(cluster, cluster.publish(2, "last\n"));
            cluster.kill(cluster.ids());
            for (int id : cluster.ids()) {
                Files.delete(Tampering.segment(cluster.data(id), 0));
            }
            cluster.ids().forEach(cluster::start);
            cluster.awaitHealthy();
            Run.until("every node starts after it", () -> cluster.metric("kestrel_oldest_position") >= 3.0 * SEGMENT);

            cluster.run("verify").failsWith(1, "has not expired", "--from " + SEGMENT);
            verify(cluster, "--from", SEGMENT);
            cluster.kill(cluster.ids());
            assertThat(Archives.firstBad(cluster, "--data", cluster.data(0))).isZero();
        }
    }

    @Test
    void backupOnAReadOnlyMountIsSound() throws IOException {
        assumeTrue(Files.isExecutable(Path.of("/usr/bin/unshare")), "needs unshare");
        try (ProcessCluster cluster = ProcessCluster.started(3)) {
            awaitOnEveryDisk(cluster, cluster.publish(1, "one\n"));
            cluster.kill(cluster.ids());
            ProcessBuilder builder = Run.launcher("verify", "--data", cluster.data(0));
            String script = "mount --bind -o ro \"$0\" \"$0\" && echo mounted && exec \"$@\"";
            List<String> command = new ArrayList<>(List.of(
                    "unshare", "-rm", "sh", "-c", script, cluster.data(0).toString()));
            command.addAll(builder.command());
            builder.command(command);

            try (Run verify = new Run(cluster.folder, builder)) {
                verify.exitCode();
                assumeTrue(verify.stdout().startsWith("mounted"), "needs the right to make a mount namespace");
                verify.succeeds();
            }
        }
    }

    @Test
    void startRepairsEitherSlotOfASmallFileAndTheSealOfASegmentThatIsGone() throws IOException {
        try (ProcessCluster cluster = ProcessCluster.started(3, "expire_by_size=true", Archives.SMALL_DISK)) {
            publish(cluster, 1, 14);
            int id = (cluster.leader() + 1) % 3;
            Path data = cluster.data(id);
            Run.until("the start has expired", () -> !Files.exists(Tampering.segment(data, 0)));
            cluster.kill(List.of(id));
            Path imprints = data.resolve("0000000000000000.imprints");
            byte[] firstSeal = Arrays.copyOf(Files.readAllBytes(imprints), 128);
            Tampering.flipBit(imprints, 30, 0);
            for (String name : List.of("ballot", "start")) {
                // Past the values, so that both slots can still be read, whichever is the newer.
                Tampering.flipBit(data.resolve(name), BLOCK - 1, 0);
                Tampering.flipBit(data.resolve(name), 2 * BLOCK - 1, 0);
            }

            cluster.start(id);
            Run.until("the seal is back", () -> Arrays.equals(firstSeal, Arrays.copyOf(read(imprints), 128)));
            cluster.awaitHealthy();
            cluster.node(id).terminate();

            verify(cluster, "--data", data);
        }
    }

    private static void awaitOnEveryDisk(ProcessCluster cluster, long position) {
        cluster.await(
                "it is on every disk",
                all -> all.nodes().stream()
                        .allMatch(node ->
                                node.filter(it -> it.durable() > position).isPresent()));
    }

    private static byte[] read(Path file) {
        try {
            return Files.readAllBytes(file);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
