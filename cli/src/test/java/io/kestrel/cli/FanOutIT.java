package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The cases of docs/internals/capacity.md in small. A run succeeds only if every subscriber got exactly what was acknowledged. */
@Heavy
class FanOutIT {
    private static final String SMALL = "--json --warmup 1s --gateways 10 --set segment=1MiB --set disk_budget=256MiB"
            + " --set election_timeout=150ms --set spin=0 --set lanes=2 ";

    /** Twice the term buffers, every second. */
    private static final String BULKY = "--rate 2000 --bytes 4000 ";

    @TempDir
    Path folder;

    private Run bench;

    @AfterEach
    void stopBench() {
        if (bench != null) {
            bench.terminate().exitCode();
        }
    }

    @Test
    void commonLossIsRepairedForAllWhileAReceiverThatNaksWithoutEndIsThrottledAndNamed() throws IOException {
        JsonNode result = run("--rate 2000 --seconds 3 --subscribers 100 --subscriber-sources follower --logs " + folder
                + " --fault 100ms:nak-without-end --fault 1s:drop-for-all-subscribers");

        int sender = result.get("nodes")
                .valueStream()
                .filter(node -> node.get("readers_at_start").asInt() >= 100)
                .findFirst()
                .orElseThrow()
                .get("id")
                .asInt();
        JsonNode nagger = result.at("/faults/0");
        assertThat(result.at("/faults/1/subscribers_repaired").asInt()).isEqualTo(100);
        assertThat(total(result.get("nodes"), "nakers_throttled")).isOne();
        assertThat(Files.readString(folder.resolve("node-" + sender + ".log")))
                .containsOnlyOnce("Throttling")
                .contains("Throttling the reader at 127.0.0.1:" + nagger.get("port"));
        // Its burst and its trickle, for far longer than the run; unthrottled, each NAK would fetch 16 KiB.
        assertThat(nagger.get("bytes_received").asLong()).isLessThan(8 << 20);
    }

    @Test
    void subscribersBehindARelayTreeMissNothingThroughLossAndTheDeathsOfARelayAndTheLeader() {
        JsonNode result =
                run("--rate 2000 --seconds 3 --subscribers 40 --via udp --relays 3 --relay-fan-out 1 --loss 1%"
                        + " --fault 1s:kill-relay --fault 2s:kill-leader");

        assertThat(result.get("subscribers_complete").asInt()).isEqualTo(40);
        assertThat(result.at("/relays/0/counters").isNull()).isTrue();
        assertThat(result.at("/relays/1/counters/repair_bytes_sent").asLong()).isPositive();
        assertThat(result.at("/relays/2/counters/repair_bytes_sent").asLong()).isPositive();
    }

    @Test
    void groupsInOtherProcessesMissNothingThroughAFreezeARelaysRestartAndTheLeadersDeath() {
        JsonNode result = run(
                "--rate 2000 --seconds 4 --payloads reports --topics 500 --subscribers 200 --whole-stream 20"
                        + " --topics-each 10 --blocks --subscriber-groups 4 --subscriber-processes 2 --witnesses 1 --relays 2"
                        + " --subscriber-sources leaves --fault 0s:pause-readers:2s --fault 1s:kill-relay:0s --fault 3s:kill-leader");

        assertThat(result.get("subscribers_complete").asInt()).isEqualTo(201);
        assertThat(result.get("subscriber_processes").asInt()).isEqualTo(3);
        assertThat(result.get("fell_behind").asInt())
                .as("the frozen process's subscribers are told")
                .isGreaterThanOrEqualTo(100);
        assertThat(result.get("deliveries_per_s").asLong()).isPositive();
    }

    @Test
    void gatewaysBehindRelaysLoseNothingThroughLossAndTheDeathsOfARelayAndTheLeader() {
        JsonNode result = run("--rate 2000 --seconds 3 --subscribers 2 --publish-via relay --relays 2"
                + " --loss 1% --fault 1s:kill-relay --fault 2s:kill-leader");

        assertThat(result.get("subscribers_complete").asInt()).isEqualTo(2);
        assertThat(result.get("unacknowledged").asLong()).isZero();
        assertThat(result.get("relayed_share").asDouble()).isStrictlyBetween(0.2, 1.0);
    }

    @Test
    void subscriberThatIsAlwaysTooSlowIsToldAndHoldsNobodyBack() {
        JsonNode result = run(BULKY + "--seconds 3 --subscribers 20 --fault 0s:slow-subscriber");

        assertThat(result.get("fell_behind").asInt()).isPositive();
        assertThat(result.get("subscribers_complete").asInt()).isEqualTo(20);
    }

    @Test
    void subscribersThatReturnTogetherFromDifferentPlacesMissNothing() {
        JsonNode result = run(BULKY + "--seconds 4 --subscribers 6 --whole-stream 3 --topics 50 --topics-each 5"
                + " --fault 0s:scatter-subscribers:3s");

        assertThat(result.get("fell_behind").asInt()).isPositive();
        assertThat(result.get("subscribers_complete").asInt()).isEqualTo(6);
    }

    @Test
    void catchUpShowsItsProgressAndCarriesOnAcrossAPauseOfTheLeader() {
        JsonNode result = run(BULKY + "--seconds 5 --subscribers 1 --set replay_per_second=12MiB --fresh-dir " + folder
                + " --fault 500ms:wipe-follower:500ms --fault 4s:pause-leader:300ms");

        JsonNode comeback = result.at("/faults/0");
        assertThat(comeback.get("behind_bytes").asLong()).isGreaterThan(4 << 20);
        assertThat(comeback.get("told_time_left").asBoolean()).isTrue();
        assertThat(comeback.get("went_back").asBoolean()).isFalse();
        assertThat(comeback.get("caught_up_ms").isNumber()).isTrue();
    }

    @Test
    void majorityThatDependsOnANodeFarBehindServesOnceThatHasCaughtUp() {
        JsonNode result =
                run(BULKY + "--seconds 3 --subscribers 1 --fault 100ms:pause-follower:2s --fault 2s:kill-leader");

        assertThat(total(result.get("nodes"), "catch_ups")).isPositive();
        assertThat(result.get("sequenced")).isEqualTo(result.get("offered"));
    }

    @Test
    void subscribersThatRunApartPrintTheHashOfTheRunThatPublished() {
        try (ProcessCluster cluster = ProcessCluster.started(3)) {
            Run gallery = cluster.run(
                    "bench",
                    "--json",
                    "--cluster",
                    cluster.file,
                    "--subscribers-only",
                    "--subscribers=200",
                    "--gateways=10",
                    "--seconds=60");
            Run.until("the subscribers are ready", () -> gallery.stderr().contains("ready"));

            JsonNode driven = cluster.run(
                            "bench",
                            "--json",
                            "--cluster",
                            cluster.file,
                            "--rate=2000",
                            "--gateways=10",
                            "--warmup=0s",
                            "--seconds=1")
                    .succeeds()
                    .json()
                    .getLast();

            JsonNode watched = gallery.succeeds().json().getLast();
            assertThat(watched.get("subscribers_complete").asInt()).isEqualTo(200);
            assertThat(watched.get("stream_messages").asLong())
                    .isPositive()
                    .isEqualTo(driven.get("sequenced").asLong());
            assertThat(watched.required("stream_hash")).isEqualTo(driven.get("stream_hash"));
        }
    }

    @Test
    void subscribersThatStartAfterThePublishersSaySoAndReportNoViolation() {
        try (ProcessCluster cluster = ProcessCluster.started(3)) {
            String load = "--rate=5000 --gateways=10 --warmup=0s --seconds=120";
            Run publishers = cluster.run("bench", "--cluster", cluster.file, load.split(" "));
            Run.until(
                    "the publishers are being answered",
                    () -> publishers.stderr().contains("answered"));

            String late = "--subscribers-only --subscribers=200 --gateways=10 --seconds=2";
            Run gallery = cluster.run("bench", "--cluster", cluster.file, late.split(" "));

            assertThat(gallery.failsWith(1, "The publishers began before").stderr())
                    .doesNotContain("violation");
        }
    }

    private JsonNode run(String flags) {
        bench = new Run(folder, Run.launcher("bench", "--dir", folder.resolve("data"), (SMALL + flags).split(" ")));
        return bench.succeeds().json().getLast();
    }

    private static long total(JsonNode members, String counter) {
        return members.findValues(counter).stream().mapToLong(JsonNode::asLong).sum();
    }
}
