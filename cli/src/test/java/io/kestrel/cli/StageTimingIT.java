package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.client.Gateway;
import io.kestrel.client.Kestrel;
import io.kestrel.client.Via;
import io.kestrel.log.trace.TraceStage;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What an operator sees of the stages on real processes: the log, the metrics, {@code top} and the trace. */
@AsInProduction
class StageTimingIT {
    @Test
    void slowDiskThatCommitsWaitForIsNamedInTheLogsTheMetricsAndTop() {
        try (ProcessCluster cluster = ProcessCluster.started(3, "election_timeout=1s");
                Kestrel kestrel = cluster.connect(Via.AUTO)) {
            int leader = cluster.leader();
            int slow = (leader + 1) % 3;
            int dead = (leader + 2) % 3;
            Path trace = cluster.folder.resolve("trace.csv");
            cluster.kill(List.of(slow));
            ProcessBuilder launcher = Run.launcher(
                    "node",
                    "--id",
                    slow,
                    "--data",
                    cluster.data(slow),
                    "--cluster",
                    cluster.file,
                    "--trace",
                    trace,
                    "--trace-every=32KiB");
            launcher.environment().put("KESTREL_JAVA_OPTS", "-Dkestrel.slowDiskSyncNs=150000000");
            try (Run slowNode = new Run(cluster.folder, launcher)) {
                cluster.awaitHealthy();
                cluster.kill(List.of(dead));
                Gateway gateway = kestrel.gateway(1);
                Run top = cluster.run("top", "--json", "--interval=100ms");
                String blame = "'commit', waiting for node %d or node %d to"
                        .formatted(Math.min(slow, dead), Math.max(slow, dead));

                Run.until("a line about the commit, and percentiles in top", () -> {
                    gateway.publish(new byte[40_000]);
                    return cluster.node(leader).stderr().contains(blame)
                            && top.json().stream()
                                    .anyMatch(view -> isSlow(view, leader, "request_p99_us")
                                            && isSlow(view, slow, "disk_p50_us"));
                });

                assertThat(slowNode.stderr()).contains("Slow write", "the disk of node " + slow);
                assertThat(cluster.metric(slow, "kestrel_disk_duration_seconds_sum"))
                        .isGreaterThan(0.15);
                for (TraceStage stage : TraceStage.values()) {
                    assertThat(cluster.metric(
                                    leader, "kestrel_stage_duration_seconds_count{stage=\"" + stage.label() + "\"}"))
                            .isPositive();
                }
                assertThat(Run.read(trace)).containsPattern("DISK(,\\d+){6}\n");
            }
        }
    }

    @Test
    void traceThatCannotBeTakenIsRefusedAtTheStart() {
        try (ProcessCluster cluster = ProcessCluster.planned(3)) {
            cluster.run("node", "--id=0", "--data", cluster.data(0), "--trace=/no/such/folder/trace")
                    .failsWith(1, "give --trace another file");
            cluster.run("node", "--id=0", "--data", cluster.data(0), "--trace-every=1KiB")
                    .failsWith(2, "at least 32KiB");
        }
    }

    private static boolean isSlow(JsonNode view, int node, String field) {
        return view.get("nodes").get(node).get(field).asLong() >= 150_000;
    }
}
