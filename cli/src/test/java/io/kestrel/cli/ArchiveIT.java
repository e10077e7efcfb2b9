package io.kestrel.cli;

import static io.kestrel.cli.Tampering.SEGMENT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.archive.Expiry;
import io.kestrel.archive.os.FolderDisk;
import io.kestrel.client.Gateway;
import io.kestrel.client.Kestrel;
import io.kestrel.client.Outcome;
import io.kestrel.log.os.HostMemory;
import io.kestrel.server.audit.Finding;
import io.kestrel.server.audit.FolderCopy;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.agrona.IoUtil;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The cold tier, the seals and {@code verify}, with real processes, folders and an S3 server. */
class ArchiveIT {
    private static final int LINES_PER_SEGMENT = 1000;
    private static final String SMALL_DISK = "disk_budget=10MiB";

    @TempDir
    Path cold;

    @Test
    void streamCrossesS3AndDiskWithNoSeamThroughAnOutageAFailOverAndAWipedNode() throws IOException {
        try (S3Proxy s3 = new S3Proxy(cold);
                ProcessCluster cluster = ProcessCluster.started(3, s3.settings(SMALL_DISK))) {
            List<JsonNode> acks = new ArrayList<>(publish(cluster, 1, 14));
            String earlyHead = verify(cluster).get("head").asText();

            cluster.ids().forEach(id -> cluster.node(id).process.children().forEach(ProcessHandle::destroyForcibly));
            s3.kill();
            Run refused = cluster.pub(lines(2, 14), "--client=2", "--timeout=30s");
            assertThat(refused.exitCode()).isEqualTo(1);
            assertThat(refused.stdout()).contains("no room");
            assertThat(cluster.node(cluster.leader()).stderr()).contains("check the cold tier");
            refused.json().stream().filter(ack -> ack.has("position")).forEach(acks::add);

            int wiped = cluster.leader();
            cluster.kill(List.of(wiped));
            IoUtil.delete(cluster.data(wiped).toFile(), false);
            s3.start();
            cluster.start(wiped);
            cluster.awaitHealthy();
            Run.until("there is room", () -> cluster.metric("kestrel_archive_room_bytes") > 9.0 * SEGMENT);
            Run.until("the leader has room", () -> cluster.metric(cluster.leader(), "kestrel_archive_room_bytes") > 0);
            acks.addAll(publish(cluster, 3, 12));

            assertThat(Tampering.segment(cluster.data(wiped), 0)).doesNotExist();
            assertThat(cluster.replay("--node", wiped))
                    .extracting(Entry::position)
                    .isEqualTo(acks.stream()
                            .map(ack -> ack.get("position").asLong())
                            .toList());
            JsonNode retried = cluster.pub(line(1, 0) + "\n", "--client=1", "--seq=1")
                    .succeeds()
                    .json()
                    .getFirst();
            assertThat(retried.get("position")).isEqualTo(acks.getFirst().get("position"));
            assertThat(verify(cluster, "--head", earlyHead).get("start").asLong())
                    .isZero();
            assertThat(files(s3.bucket, ".index").size()).isGreaterThan(20);
        }
    }

    @Test
    void retryThatCannotBeLookedUpStopsHoldingUpThePlainClientOnceItTimesOut() throws IOException {
        try (ProcessCluster cluster = ProcessCluster.started(3, "cold_store=" + cold, SMALL_DISK);
                Kestrel kestrel = Kestrel.connect(cluster.file)) {
            publish(cluster, 1, 14);
            Run.until(
                    "the start has left every disk",
                    () -> cluster.ids().stream().noneMatch(id -> Files.exists(Tampering.segment(cluster.data(id), 0))));
            for (Path object : files(cold, "0000000000000000.*.zst")) {
                Files.delete(object);
            }
            Gateway gateway = kestrel.gateway(1);

            assertThat(gateway.publish(1, line(1, 0).getBytes(StandardCharsets.UTF_8)))
                    .isInstanceOf(Outcome.Unknown.class);

            Run.until("it is served again", () -> gateway.publish(new byte[1]) instanceof Outcome.Sequenced);
        }
    }

    @Test
    void flippedBitInAnyColdFileIsFoundAtItsPosition() throws IOException {
        try (ProcessCluster cluster = ProcessCluster.started(3, "cold_store=" + cold, SMALL_DISK)) {
            publish(cluster, 1, 14);
            verify(cluster);
            Path object = files(cold, "0000000000200000.*.zst").getFirst();
            Path index = files(cold, "0000000000300000.index").getFirst();

            // Byte 4 of a zstd frame has a bit that decoders ignore.
            assertThat(findAfterFlipping(cluster, object, 4, 4)).isEqualTo(2L * SEGMENT);
            assertThat(findAfterFlipping(cluster, object, Files.size(object) - 1, 7))
                    .isEqualTo(11L * SEGMENT / 4);
            assertThat(findAfterFlipping(cluster, index, 140, 0)).isEqualTo(3L * SEGMENT);
            verify(cluster);

            Files.delete(files(cold, "0000000000100000.*.zst").getFirst());
            assertThat(firstBad(cluster)).isEqualTo(SEGMENT);
        }
    }

    @Test
    void gapThatANodeCallsExpiredIsStillAFindingButSaysSoAndHowToGoOn() throws IOException {
        try (ProcessCluster cluster = ProcessCluster.started(3, "cold_store=" + cold, SMALL_DISK)) {
            publish(cluster, 1, 14);
            Run.until(
                    "the third segment has left every disk",
                    () -> cluster.ids().stream()
                            .noneMatch(id -> Files.exists(Tampering.segment(cluster.data(id), 2L * SEGMENT))));
            verify(cluster);
            for (Path file : files(cold, "0000000000[12]00000\\..*")) {
                Files.delete(file);
            }
            cluster.run("verify").failsWith(1, "position is " + SEGMENT, "damaged or missing");

            cluster.kill(List.of(0));
            try (FolderDisk disk = new FolderDisk(cluster.data(0))) {
                Expiry.slots(disk, new HostMemory(cluster.data(0))).write(4L * SEGMENT);
            }
            cluster.start(0);
            cluster.awaitHealthy();

            cluster.run("verify")
                    .failsWith(1, "position is " + SEGMENT, "cannot be told from a loss", "--from " + 3 * SEGMENT);
            verify(cluster, "--from", 3 * SEGMENT);
        }
    }

    @Test
    void flippedBitInAnyFileOfAStoppedNodeIsFoundAtItsBatch() throws IOException {
        try (ProcessCluster cluster = ProcessCluster.started(3)) {
            publish(cluster, 1, 3);
            long last = publishLine(cluster, 2, "the last word");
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
            long lastBatch = last - 40;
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

            Tampering.rewrite(cluster.data(2), position);
            cluster.run("verify").failsWith(1, "position is " + SEGMENT, "node 2", "not the one that was sealed");
            Tampering.reseal(cluster.data(2), position);
            cluster.run("verify").failsWith(1, "position is " + SEGMENT, "node 0 and node 1 against node 2");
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
    void segmentSwappedForAnOlderCopyWithAnotherTailIsReplacedByTheScrub() throws IOException {
        try (ProcessCluster cluster = ProcessCluster.started(3, "scrub_per_second=256MiB")) {
            int id = cluster.leader();
            Path file = Tampering.segment(cluster.data(id), 0);
            long first = publishLine(cluster, 1, "first");
            cluster.await(
                    "it is on every disk",
                    all -> all.nodes().stream()
                            .allMatch(state -> state.isPresent() && state.get().durable() > first));
            byte[] older = Files.readAllBytes(file);
            seal(cluster, 8);
            byte[] original = Files.readAllBytes(file);
            Tampering.rewrite(cluster.data(id), first);
            System.arraycopy(Files.readAllBytes(file), 0, older, 0, SEGMENT / 2);

            Files.move(Files.write(cold.resolve("older"), older), file, StandardCopyOption.REPLACE_EXISTING);

            awaitContent(file, original);
            verify(cluster);
        }
    }

    private static List<JsonNode> publish(ProcessCluster cluster, int client, int segments) {
        return cluster.pub(lines(client, segments), "--client", client, "--timeout=60s")
                .succeeds()
                .json();
    }

    /** Fills that many segments and waits for their seals. Returns the position of a message in the second. */
    private static long seal(ProcessCluster cluster, int segments) {
        JsonNode ack = publish(cluster, 1, segments).get(LINES_PER_SEGMENT * 3 / 2);
        awaitSealed(cluster, segments);
        return ack.get("position").asLong();
    }

    private static long publishLine(ProcessCluster cluster, int client, String line) {
        return cluster.pub(line + "\n", "--client", client)
                .succeeds()
                .json()
                .getFirst()
                .get("position")
                .asLong();
    }

    /** A little more than that many segments. */
    private static String lines(int client, int segments) {
        return IntStream.range(0, segments * LINES_PER_SEGMENT)
                .mapToObj(i -> line(client, i) + "\n")
                .collect(Collectors.joining());
    }

    private static String line(int client, int number) {
        return (client + "-" + number + " ").repeat(300).substring(0, 1050);
    }

    private static void awaitSealed(ProcessCluster cluster, int segments) {
        Run.until("all have sealed it", () -> cluster.metric("kestrel_sealed_end") >= 3.0 * segments * SEGMENT);
    }

    private static void awaitContent(Path file, byte[] expected) {
        await().atMost(Run.PATIENCE).until(() -> Arrays.equals(Files.readAllBytes(file), expected));
    }

    private static JsonNode verify(ProcessCluster cluster, Object... flags) {
        return start(cluster, flags).succeeds().json().getFirst();
    }

    private static long firstBad(ProcessCluster cluster, Object... flags) {
        return start(cluster, flags)
                .failsWith(1, "first bad position")
                .json()
                .getFirst()
                .get("position")
                .asLong();
    }

    private static Run start(ProcessCluster cluster, Object... flags) {
        return cluster.run(
                Stream.concat(Stream.of("verify", "--json"), Stream.of(flags)).toArray());
    }

    private static long findAfterFlipping(ProcessCluster cluster, Path file, long offset, int bit) throws IOException {
        Tampering.flipBit(file, offset, bit);
        long position = firstBad(cluster);
        Tampering.flipBit(file, offset, bit);
        return position;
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

    private static List<Path> files(Path root, String pattern) throws IOException {
        try (Stream<Path> paths = Files.walk(root)) {
            return paths.filter(path -> path.toString().matches(".*" + pattern)).toList();
        }
    }
}
