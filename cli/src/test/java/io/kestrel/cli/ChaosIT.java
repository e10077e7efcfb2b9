package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.chaos.history.Diary;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Heavy
class ChaosIT {
    @TempDir
    Path folder;

    @Test
    void aShortRunOfRandomFaultsBreaksNoPromise() {
        try (Run run = chaos("--seconds", 20, "--seed", 1, "--rate", 2000)) {
            // It bounds each of its own waits, and a run that breaks a promise sits out several of them.
            run.process.onExit().orTimeout(10, TimeUnit.MINUTES).join();
            assertThat(run.exitCode()).as("%s%s", run.stdout(), run.stderr()).isZero();

            JsonNode counts = run.json().getLast().get("counts");
            assertThat(counts.get("answers: sequenced").asLong()).isPositive();
            assertThat(counts.get("service: outputs compared").asLong()).isPositive();
            assertThat(counts.get("service: timers fired").asLong()).isPositive();
            assertThat(counts.fieldNames()).toIterable().anyMatch(name -> name.startsWith("faults: "));
        }
    }

    @Test
    void aRecordOfAGivenClusterPassesUntilOneAcknowledgmentIsMoved() throws IOException {
        try (ProcessCluster cluster = ProcessCluster.started(3)) {
            cluster.pub("another client's message\n", "--client", 1).succeeds();
            Path record = folder.resolve("record");
            chaos("--cluster", cluster.file, "--seconds", 2, "--rate", 500, "--dir", record)
                    .succeeds();

            Path steady = Diary.filesIn(record).stream()
                    .filter(file -> file.getFileName().toString().startsWith("steady"))
                    .findFirst()
                    .orElseThrow();
            Files.writeString(steady, Files.readString(steady).replaceFirst("\t\\d+\tfalse", "\t7\tfalse"));

            Run check = chaos("--check", record).failsWith(1, "promise was broken", "./kestrel chaos --check");
            assertThat(check.json().getLast().get("failures").findValuesAsText("rule"))
                    .containsExactly("an acknowledged message is at its position");
        }
    }

    private Run chaos(Object... flags) {
        return new Run(folder, Run.keepingRecordsInTarget(Run.launcher("chaos", "--json", flags)));
    }
}
