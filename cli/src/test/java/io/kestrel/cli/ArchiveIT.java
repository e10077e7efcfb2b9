package io.kestrel.cli;

import static io.kestrel.cli.Archives.SMALL_DISK;
import static io.kestrel.cli.Archives.files;
import static io.kestrel.cli.Archives.firstBad;
import static io.kestrel.cli.Archives.line;
import static io.kestrel.cli.Archives.lines;
import static io.kestrel.cli.Archives.publish;
import static io.kestrel.cli.Archives.verify;
import static io.kestrel.cli.Tampering.SEGMENT;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.archive.Expiry;
import io.kestrel.archive.os.FolderDisk;
import io.kestrel.client.Gateway;
import io.kestrel.client.Kestrel;
import io.kestrel.client.Outcome;
import io.kestrel.client.Via;
import io.kestrel.log.os.HostMemory;
import io.kestrel.server.replica.HardStateFile;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.agrona.IoUtil;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The cold tier, and {@code verify} on it, with real processes, folders and an S3 server. */
class ArchiveIT {
    @TempDir
    Path cold;

    @Test
    @AsInProduction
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
            loseTheStart(cluster);
            Gateway gateway = kestrel.gateway(1);

            assertThat(gateway.publish(1, line(1, 0).getBytes(StandardCharsets.UTF_8)))
                    .isInstanceOf(Outcome.Unknown.class);

            Run.until("it is served again", () -> gateway.publish(new byte[1]) instanceof Outcome.Sequenced);
        }
    }

    @Test
    void twinThatLagsBeyondWhatCanBeLookedUpDoesNotHoldUpTheGatewaysOfItsClient() throws IOException {
        Kestrel.Options patient = new Kestrel.Options(Via.AUTO, Duration.ofDays(1));
        try (ProcessCluster cluster = ProcessCluster.started(3, "cold_store=" + cold, SMALL_DISK);
                Kestrel kestrel = Kestrel.connect(cluster.cluster, cluster.key(), patient)) {
            loseTheStart(cluster);
            Gateway twin = kestrel.twin(1);
            twin.lastSequenced();

            CompletableFuture<Outcome> old = twin.publishAsync(1, line(1, 0).getBytes(StandardCharsets.UTF_8));
            CompletableFuture<Outcome> other = kestrel.gateway(2).publishAsync(new byte[1]);

            Run.until("the gateway is served", () -> other.getNow(null) instanceof Outcome.Sequenced);
            assertThat(old).isNotDone();
        }
    }

    @Test
    void verifyGivesEachCopyItsOwnRange() throws IOException {
        try (ProcessCluster cluster = ProcessCluster.planned(3, "cold_store=" + cold, SMALL_DISK)) {
            // A file in the place of that folder keeps the unfinished segment out of the store, however slowly this
            // runs.
            Path store = Files.createDirectories(cold.resolve("%016x".formatted(cluster.cluster.id())));
            Path obstacle = Files.createFile(store.resolve("tails"));
            cluster.found();
            cluster.publish(1, "first\n");
            assertThat(cluster.run("verify").succeeds().stdout()).contains("the cold tier has none of them");

            publish(cluster, 2, 14);
            Run.until("14 segments are stored", () -> cluster.metric("kestrel_cold_end") >= 3.0 * 14 * SEGMENT);

            JsonNode result = verify(cluster);
            JsonNode node = result.get("ranges").get(1);
            assertThat(result.get("ranges").get(0))
                    .hasToString("{\"copy\":\"the cold tier\",\"start\":0,\"end\":" + 14 * SEGMENT + "}");
            assertThat(node.get("start").asLong()).isPositive();
            assertThat(node.get("end").asLong()).isGreaterThan(14L * SEGMENT);
            assertThat(cluster.run("verify").succeeds().stdout())
                    .contains("the cold tier has 0 to " + 14 * SEGMENT + "\n");

            Files.delete(obstacle);
            long sealed = cluster.run("seal", "--json")
                    .succeeds()
                    .json()
                    .getFirst()
                    .get("position")
                    .asLong();
            assertThat(verify(cluster).at("/ranges/0/end").asLong()).isGreaterThanOrEqualTo(sealed);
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
                HardStateFile.inspect(disk, new HostMemory(cluster.data(0)))
                        .open(Expiry.TYPE)
                        .write(4L * SEGMENT);
            }
            cluster.start(0);
            cluster.awaitHealthy();

            cluster.run("verify")
                    .failsWith(1, "position is " + SEGMENT, "cannot be told from a loss", "--from " + 3 * SEGMENT);
            verify(cluster, "--from", 3 * SEGMENT);
        }
    }

    private void loseTheStart(ProcessCluster cluster) throws IOException {
        publish(cluster, 1, 14);
        Run.until(
                "the start has left every disk",
                () -> cluster.ids().stream().noneMatch(id -> Files.exists(Tampering.segment(cluster.data(id), 0))));
        for (Path object : files(cold, "0000000000000000.*.zst")) {
            Files.delete(object);
        }
    }

    private static long findAfterFlipping(ProcessCluster cluster, Path file, long offset, int bit) throws IOException {
        Tampering.flipBit(file, offset, bit);
        long position = firstBad(cluster);
        Tampering.flipBit(file, offset, bit);
        return position;
    }
}
