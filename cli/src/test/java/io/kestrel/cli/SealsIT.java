package io.kestrel.cli;

import static io.kestrel.cli.Archives.LINES_PER_SEGMENT;
import static io.kestrel.cli.Archives.SMALL_DISK;
import static io.kestrel.cli.Archives.firstBad;
import static io.kestrel.cli.Archives.publish;
import static io.kestrel.cli.Archives.verify;
import static io.kestrel.cli.Tampering.SEGMENT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.archive.os.FolderDisk;
import io.kestrel.log.os.HostMemory;
import io.kestrel.server.audit.Finding;
import io.kestrel.server.audit.FolderCopy;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What {@code verify} and the scrub make of rot and forgery on a node's own disk, with real processes. */
class SealsIT {
    @Test
    void flippedBitInAnyFileOfAStoppedNodeIsFoundAtItsBatch() throws IOException {
        try (ProcessCluster cluster = ProcessCluster.started(3)) {
            publish(cluster, 1, 3);
            long last = cluster.publish(2, "the last word\n");
            awaitSealed(cluster, 3);
            int id = cluster.leader();
            Run.until(
                    "it is on that disk",
                    () -> cluster.status().get("nodes").get(id).get("durable").asLong() > last);
            cluster.kill(cluster.ids());
            Path data = cluster.data(id);
            JsonNode intact = verify(cluster, "--data", data);
            assertThat(intact.get("head").asText()).isEqualTo(Tampering.head(data, 3));

            long end = intact.get("end").asLong();
            long lastBatch = Tampering.batchStart(data, last);
            RandomGenerator random = new SplittableRandom(1);
            for (long position : Stream.concat(
                            random.longs(200, 0, end).boxed(),
                            LongStream.range(lastBatch, end).boxed())
                    .toList()) {
                long found =
                        findInFolder(data, Tampering.segment(data, position), position % SEGMENT, random.nextInt(8));
                assertThat(found).isBetween(position >= lastBatch ? lastBatch : position & -SEGMENT / 4, position);
            }
            for (String name : List.of("ballot", "start", "0000000000000000.imprints")) {
                for (long offset : List.of(0L, 20L, 300L, Files.size(data.resolve(name)) - 1)) {
                    assertThat(findInFolder(data, data.resolve(name), offset, 1))
                            .isNotNegative();
                }
            }
            Tampering.flipBit(Tampering.segment(data, last), last % SEGMENT, 0);
            cluster.run("verify", "--data", data).failsWith(1, "first bad position is " + lastBatch);
        }
    }

    @Test
    void damageOnARunningNodeIsFoundThroughTheCluster() throws IOException {
        try (ProcessCluster cluster = ProcessCluster.started(3, "scrub_per_second=0")) {
            long position = seal(cluster, 10);

            Tampering.flipBit(Tampering.segment(cluster.data(1), 2L * SEGMENT), SEGMENT / 2 + 99, 3);
            assertThat(firstBad(cluster)).isEqualTo(2L * SEGMENT + SEGMENT / 2);

            byte[] original = Files.readAllBytes(Tampering.segment(cluster.data(2), position));
            Tampering.rewrite(cluster.data(2), position);
            cluster.run("verify").failsWith(1, "position is " + SEGMENT, "node 2", "not the one that was sealed");
            awaitContent(Tampering.segment(cluster.data(2), position), original);
        }
    }

    @Test
    void forgedSealOnARunningNodeIsOutvotedThroughTheCluster() throws IOException {
        try (ProcessCluster cluster = ProcessCluster.started(3, "scrub_per_second=0")) {
            long position = seal(cluster, 10);
            Tampering.rewrite(cluster.data(2), position);
            Tampering.reseal(cluster.data(2), position);

            // A node mends the seal of a segment that it has just read, and it reads ahead of an earlier start.
            cluster.run("verify", "--from", SEGMENT)
                    .failsWith(1, "position is " + SEGMENT, "node 0 and node 1 against node 2");
            cluster.run("verify").failsWith(1, "position is " + SEGMENT, "node 2");
        }
    }

    @Test
    void segmentRewrittenWithCorrectChecksumsIsFoundAndThenReplacedByTheScrub() throws IOException {
        try (ProcessCluster cluster = ProcessCluster.started(3, "scrub_per_second=256MiB")) {
            long position = seal(cluster, 8);
            String head = verify(cluster).get("head").asText();
            Path data = cluster.data(0);
            byte[] original = Files.readAllBytes(Tampering.segment(data, position));
            cluster.kill(List.of(0));

            Tampering.rewrite(data, position);
            cluster.run("verify", "--data", data).failsWith(1, "position is " + SEGMENT, "not the one that was sealed");
            Tampering.reseal(data, position);
            assertThat(firstBad(cluster, "--data", data)).isEqualTo(2L * SEGMENT);

            cluster.start(0);
            awaitContent(Tampering.segment(data, position), original);
            cluster.awaitHealthy();
            verify(cluster, "--head", head);
            cluster.run("verify", "--head", head.replaceFirst(".$", head.endsWith("0") ? "1" : "0"))
                    .failsWith(1, "not what the kept head stands for");
        }
    }

    @Test
    void segmentsThatWereForgedWhileTheirNodeWasStoppedAreReplacedBeforeItServesThem() throws IOException {
        try (ProcessCluster cluster = ProcessCluster.started(3, "scrub_per_second=0")) {
            long old = seal(cluster, 10);
            long last = cluster.publish(2, "the last word\n");
            List<Entry> stream = cluster.replay("--node=0");
            cluster.kill(List.of(0));

            Tampering.forgeAndUnseal(cluster.data(0), old);
            Tampering.forgeAndUnseal(cluster.data(0), last);
            cluster.start(0);
            cluster.awaitHealthy();

            assertThat(cluster.replay("--node=0").equals(stream))
                    .as("the replay is unchanged")
                    .isTrue();
            assertThat(cluster.metric(0, "kestrel_forged_segments_total")).isGreaterThanOrEqualTo(2);
        }
    }

    @Test
    void forgeryInTheOldestSegmentIsFoundThoughItsSealWasRemoved() throws IOException {
        try (ProcessCluster cluster = ProcessCluster.started(3, "expire_by_size=true", SMALL_DISK)) {
            List<JsonNode> acks = publish(cluster, 1, 14);
            awaitSealed(cluster, 14);
            Path data = cluster.data(cluster.leader());
            Run.until("the start has expired", () -> !Files.exists(Tampering.segment(data, 0)));
            cluster.kill(cluster.ids());
            JsonNode intact = verify(cluster, "--data", data);
            long start = intact.get("start").asLong();
            LongStream positions =
                    acks.stream().mapToLong(ack -> ack.get("position").asLong());

            Tampering.forgeAndUnseal(
                    data, positions.filter(position -> position >= start).min().orElseThrow());

            assertThat(firstBad(
                            cluster,
                            "--data",
                            data,
                            "--head",
                            intact.get("head").asText()))
                    .isEqualTo(start);
        }
    }

    @Test
    void segmentSwappedForAnOlderCopyWithAnotherTailIsReplacedByTheScrub(@TempDir Path spare) throws IOException {
        try (ProcessCluster cluster = ProcessCluster.started(3, "scrub_per_second=256MiB")) {
            int id = cluster.leader();
            Path file = Tampering.segment(cluster.data(id), 0);
            long first = cluster.publish(1, "first\n");
            cluster.await(
                    "it is on every disk",
                    all -> all.nodes().stream()
                            .allMatch(state -> state.isPresent() && state.get().durable() > first));
            byte[] older = Files.readAllBytes(file);
            seal(cluster, 8);
            byte[] original = Files.readAllBytes(file);
            Tampering.rewrite(cluster.data(id), first);
            System.arraycopy(Files.readAllBytes(file), 0, older, 0, SEGMENT / 2);

            Files.move(Files.write(spare.resolve("older"), older), file, StandardCopyOption.REPLACE_EXISTING);

            awaitContent(file, original);
            verify(cluster);
        }
    }

    /** Fills that many segments and waits for their seals. Returns the position of a message in the second. */
    private static long seal(ProcessCluster cluster, int segments) {
        JsonNode ack = publish(cluster, 1, segments).get(LINES_PER_SEGMENT * 3 / 2);
        awaitSealed(cluster, segments);
        return ack.get("position").asLong();
    }

    private static void awaitSealed(ProcessCluster cluster, int segments) {
        Run.until("all have sealed it", () -> cluster.metric("kestrel_sealed_end") >= 3.0 * segments * SEGMENT);
    }

    private static void awaitContent(Path file, byte[] expected) {
        await().atMost(Run.PATIENCE).until(() -> Arrays.equals(Files.readAllBytes(file), expected));
    }

    /** In this process, as there are hundreds. */
    private static long findInFolder(Path data, Path file, long offset, int bit) throws IOException {
        Tampering.flipBit(file, offset, bit);
        try (FolderDisk disk = new FolderDisk(data)) {
            Finding finding = catchThrowableOfType(
                    Finding.class, () -> FolderCopy.verify(disk, new HostMemory(data), 0, null, (_, _, _) -> {}));
            assertThat(finding).as("bit %d at %d of %s", bit, offset, file).isNotNull();
            return finding.position();
        } finally {
            Tampering.flipBit(file, offset, bit);
        }
    }
}
