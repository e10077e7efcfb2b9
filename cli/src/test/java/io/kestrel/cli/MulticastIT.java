package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/** Real nodes, relays and subscribers, whose hashes the benchmark checks. They run in a new network namespace that has only a loopback interface. */
@Isolated("relays that are short of cores fall back to unicast")
@AsInProduction
class MulticastIT {
    private static final String ROUTE = "ip route add 239.0.0.0/8 dev lo";
    private static final int SECONDS = 4;
    private static final int PAYLOAD_BYTES = 1000;
    private static final int RELAYS = 3;
    private static final int SUBSCRIBERS = 9;
    private static final String BENCH =
            "bench --json --warmup 1s --gateways 10 --rate 5000 --via udp --set segment=4MiB --seconds " + SECONDS
                    + " --bytes " + PAYLOAD_BYTES + " --set multicast=239.192.0.1:7500 --relays " + RELAYS
                    + " --subscribers " + SUBSCRIBERS;

    @TempDir
    Path folder;

    @Test
    void relaysShareOneCopyThroughLoss() {
        JsonNode result = runIsolated(ROUTE, "--loss 0.5%");

        assertThat(copies(result, "multicast_bytes_sent")).isGreaterThan(0.8);
        assertThat(copies(result, "feed_bytes_sent")).isLessThan(1.5);
    }

    @Test
    void relaysMissNothingWhenTheLeaderDies() {
        JsonNode result = runIsolated(ROUTE, "--fault 1s:kill-leader");

        assertThat(copies(result, "multicast_bytes_sent")).isGreaterThan(0.5);
    }

    @Test
    void relaysThatCannotJoinTheGroupGetUnicast() {
        JsonNode result = runIsolated("true", "");

        assertThat(copies(result, "multicast_bytes_sent")).isZero();
        assertThat(copies(result, "feed_bytes_sent")).isGreaterThan(RELAYS);
    }

    @Test
    void relaysThatShareAMulticastBreakNoPromiseUnderRandomFaults() {
        JsonNode result = runInNamespace(ROUTE, "chaos --json --multicast --seconds 10 --seed 1 --rate 2000");

        assertThat(result.at("/counts/paths: multicast bytes sent").asLong()).isPositive();
    }

    private JsonNode runIsolated(String setUp, String flags) {
        JsonNode result = runInNamespace(setUp, BENCH + " " + flags);
        assertThat(result.get("subscribers_complete").asInt()).isEqualTo(SUBSCRIBERS);
        return result;
    }

    private JsonNode runInNamespace(String setUp, String arguments) {
        String script = "ip link set lo up && " + setUp + " && echo isolated >&2 && exec \"$0\" " + arguments;
        ProcessBuilder builder = Run.keepingRecordsInTarget(Run.launcher()).directory(folder.toFile());
        List<String> command = new ArrayList<>(List.of("env", "unshare", "-rn", "sh", "-c", script));
        command.addAll(builder.command());
        try (Run run = new Run(folder, builder.command(command))) {
            run.process.onExit().orTimeout(5, TimeUnit.MINUTES).join();
            assumeTrue(run.stderr().startsWith("isolated"), "needs the right to make a network namespace");
            return run.succeeds().json().getLast();
        }
    }

    /** The nodes' total of that counter, as a multiple of the payloads. Both are of the measured time. */
    private static double copies(JsonNode result, String counter) {
        long bytes = result.get("nodes")
                .valueStream()
                .mapToLong(node -> node.at("/counters/" + counter).asLong())
                .sum();
        return bytes / (PAYLOAD_BYTES * SECONDS * result.get("sequenced_per_s").asDouble());
    }
}
