package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@AsInProduction
class DemoIT {
    @Test
    void theVenueOutlivesItsLeadersAndEnginesAndAReplayGivesTheSameTrades(@TempDir Path output, @TempDir Path scratch) {
        ProcessBuilder builder = Run.launcher("demo", "--json", "--seconds=3", "--port", ProcessCluster.freePorts(120));
        builder.environment().put("KESTREL_JAVA_OPTS", "-Djava.io.tmpdir=" + scratch);
        try (Run demo = new Run(output, builder)) {
            Run.until("the first kill", () -> demo.stderr().contains("Killed") || !demo.process.isAlive());
            List<ProcessHandle> parts = demo.process.descendants().toList();
            JsonNode report = demo.succeeds().json().getLast();

            assertThat(report.get("replay_matches").asBoolean()).isTrue();
            assertThat(report.get("trades").asLong()).isPositive();
            assertThat(demo.stderr())
                    .contains("leader of the orders", "Killed engine A", "leader of the results", "latest trades")
                    .contains("resumes at position " + report.get("engine_resumed_at") + ",")
                    .contains("differs from the stream on the input at position", "Promoted it", "|150=4|")
                    .contains("The gateways took " + report.get("results") + " results")
                    .doesNotContain("resumes at position 0,");
            assertThat(parts).isNotEmpty().noneMatch(ProcessHandle::isAlive);
            assertThat(scratch).isEmptyDirectory();
        }
    }
}
