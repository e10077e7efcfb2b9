package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.kestrel.client.os.ClusterFile;
import io.kestrel.client.os.Hosts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Small runs of real processes. The exit code says that all was acknowledged and every subscriber's hash agreed. */
@Heavy
class BenchIT {
    private static final String SMALL = "--warmup 1s --set segment=1MiB --set disk_budget=256MiB --json ";
    private static final String LIGHT = "--rate 2000 --gateways 10 ";

    @TempDir
    Path folder;

    private Process bench;

    @AfterEach
    void stopBench() {
        bench.destroy();
    }

    @Test
    void everyOrderHasItsResultsThoughTheLeaderAndBothCopiesOfTheServiceDie() throws Exception {
        JsonNode result =
                run("--rate 5000 --seconds 7 --gateways 8 --service-copies 2 --results-each 2 --snapshot-every 1s"
                        + " --fault 2s:kill-service:1s --fault 4s:kill-leader:1s --fault 5s:kill-service");

        assertThat(result.get("complaints")).isEmpty();
        assertThat(result.at("/result_us/p50").asDouble())
                .isGreaterThan(result.at("/ack_us/p50").asDouble());
        assertThat(result.at("/early_result_us/p50").asDouble()).isPositive();
        assertThat(result.get("early_share").asDouble()).isPositive();
    }

    @Test
    void everyScheduledMessageIsSequencedOverSharedSocketsAndReported() throws Exception {
        Files.writeString(folder.resolve("rows.csv"), """
                at_us,gateway,count,bytes,over_us
                0,0,1000,120,1000000
                0,1,100,65526,500000
                200000,2,50000,1,0
                200000,0,500,3000,100
                """);
        JsonNode result = run("--schedule rows.csv --rate 2000 --sockets 2 --subscribers 3 --report report.html");

        assertThat(result.get("sequenced").asLong()).isEqualTo(51_600);
        assertThat(result.get("subscribers_complete").asInt()).isEqualTo(3);
        assertThat(Files.readString(folder.resolve("report.html")))
                .contains("passed", "<polyline", "Mean time in each stage");
        assertThat(result.get("by_gateway").findValuesAsText("sequenced")).containsExactly("1500", "100", "50000");
        assertThat(result.at("/stage_samples/followed").asInt())
                .as("one for each of the 100 largest messages, and one for each 32 KiB of the other 2.8 MB")
                .isGreaterThan(150)
                .isEqualTo(result.at("/stage_samples/taken").asInt());
        assertThat(result.at("/stages_us/sync/p99").asDouble()).isPositive();
    }

    @ParameterizedTest
    @ValueSource(strings = {"kill-leader:1s", "pause-leader:2s", "isolate-leader:2s"})
    void nothingIsLostOrDoubledWhenTheLeaderFails(String fault) throws Exception {
        JsonNode result = run(LIGHT + "--seconds 4 --fault 1s:" + fault);

        assertThat(result.get("elections").asInt()).isPositive();
        assertThat(result.at("/faults/0/worst_delivery_ms").asDouble()).isPositive();
        assertThat(result.at("/faults/0/worst_wait_ms").asDouble())
                .isGreaterThan(result.at("/faults/0/gap_ms").asDouble() - 1);
        assertThat(result.get("sequenced")).isEqualTo(result.get("offered"));
        assertThat(result.get("subscribers_complete").asInt()).isEqualTo(4);
    }

    @Test
    void followerWhoseDiskIsSlowedCatchesUpAndTheRunIsDrawnFromItsSketch() throws Exception {
        JsonNode result = run(LIGHT + "--seconds 3 --fault 500ms:slow-follower-disk:2s --svg run");

        assertThat(result.get("sequenced")).isEqualTo(result.get("offered"));
        assertThat(result.at("/faults/0/caught_up_ms").isNumber()).isTrue();
        assertThat(result.get("sketch").asText()).hasSizeLessThan(1500);
        start("--svg again --redraw " + result.get("sketch").asText());
        assertThat(bench.waitFor()).isZero();
        for (String chart : List.of("-curve.svg", "-timeline.svg", "-rate.svg")) {
            assertThat(folder.resolve("again" + chart))
                    .hasSameBinaryContentAs(folder.resolve("run" + chart))
                    .content()
                    .contains("<polyline");
        }
    }

    @Test
    void fiveNodesCarryOnThroughLossDelayAndAWipedFollower() throws Exception {
        JsonNode result =
                run(LIGHT + "--seconds 3 --nodes 5 --via udp --loss 1% --delay 100us --fault 1s:wipe-follower");

        assertThat(total(result, "repair_bytes_sent")).isPositive();
        assertThat(result.get("subscribers_complete").asInt()).isEqualTo(4);
    }

    @ParameterizedTest
    @ValueSource(strings = {"shm", "udp"})
    void subscriberThatStallsPastTheTermBuffersIsToldAndMissesNothing(String via) throws Exception {
        JsonNode result = run(LIGHT + "--seconds 4 --bytes 4000 --fault 500ms:stall-subscriber:2s --via " + via);

        assertThat(result.get("fell_behind").asInt()).isPositive();
        assertThat(result.get("subscribers_complete").asInt()).isEqualTo(4);
    }

    @Test
    void packetLostForAllSubscribersBehindARelayIsRepairedForEach() throws Exception {
        JsonNode result = run(LIGHT + "--seconds 3 --subscribers 50 --relays 1 --fault 1s:drop-for-all-subscribers");

        assertThat(result.at("/faults/0/subscribers_hit").asInt()).isEqualTo(50);
        assertThat(result.get("subscribers_complete").asInt()).isEqualTo(50);
    }

    @Test
    void runawayGatewayDoesNotStarveSharedMemoryPublishers() throws Exception {
        JsonNode result = run(LIGHT + "--seconds 1 --runaway --publish-via shm --subscribers 0");

        assertThat(result.get("runaway_per_s").asLong()).isPositive();
        assertThat(result.get("sequenced")).isEqualTo(result.get("offered"));
    }

    @Test
    void runThatLosesItsMajorityFailsAndCountsWhatWasLeft() throws Exception {
        start(LIGHT + "--seconds 2 --fault 500ms:kill-follower --fault 1s:kill-follower");
        JsonNode result = finish(1);

        assertThat(result.get("unacknowledged").asLong()).isPositive();
        assertThat(result.get("violations").asLong()).isZero();
    }

    @Test
    void interruptedRunLeavesNoProcessDataOrSharedMemory() throws Exception {
        start(LIGHT + "--seconds 120");
        await().atMost(Duration.ofMinutes(2)).until(() -> stderr().contains("answered"));
        List<ProcessHandle> nodes = bench.children().toList();
        Path data = folder.resolve("data").toFile().listFiles()[0].toPath();
        Path sharedMemory = Hosts.sharedMemoryFolder(ClusterFile.read(data.resolve(ClusterFile.NAME)));
        assertThat(sharedMemory).isNotEmptyDirectory();

        bench.destroy();
        assertThat(bench.waitFor(Duration.ofMinutes(1))).isTrue();

        assertThat(nodes).hasSize(3).noneMatch(ProcessHandle::isAlive);
        assertThat(folder.resolve("data")).doesNotExist();
        assertThat(sharedMemory).doesNotExist();
    }

    @Test
    void faultAfterTheEndIsBadUsage() throws Exception {
        start("--seconds 2 --fault 3s:kill-leader");
        assertThat(bench.waitFor()).isEqualTo(2);
        assertThat(stderr()).contains("raise --seconds");
    }

    private JsonNode run(String flags) throws Exception {
        start(flags);
        return finish(0);
    }

    private void start(String flags) throws IOException {
        List<String> command =
                new ArrayList<>(List.of(System.getProperty("kestrel.launcher"), "bench", "--dir", "data"));
        command.addAll(List.of((SMALL + flags).split(" ")));
        bench = new ProcessBuilder(command)
                .directory(folder.toFile())
                .redirectOutput(folder.resolve("out").toFile())
                .redirectError(folder.resolve("err").toFile())
                .start();
    }

    private JsonNode finish(int exitCode) throws Exception {
        assertThat(bench.waitFor(Duration.ofMinutes(5))).as(stderr()).isTrue();
        assertThat(bench.exitValue()).as(stderr()).isEqualTo(exitCode);
        assertThat(folder.resolve("data")).doesNotExist();
        return new ObjectMapper()
                .readTree(Files.readAllLines(folder.resolve("out")).getLast());
    }

    private String stderr() throws IOException {
        return Files.readString(folder.resolve("err"));
    }

    private static long total(JsonNode result, String counter) {
        return result.findValues(counter).stream().mapToLong(JsonNode::asLong).sum();
    }
}
