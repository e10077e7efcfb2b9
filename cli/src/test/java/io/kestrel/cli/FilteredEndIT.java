package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import org.junit.jupiter.api.Test;

class FilteredEndIT {
    /** A replay of all that follows would take longer than a {@link Run} is waited for. */
    @Test
    void subWithAFilterEndsAtItsTimeWithoutReadingTheRestOfTheArchive() {
        try (ProcessCluster cluster = ProcessCluster.started(3, "replay_per_second=1MiB")) {
            cluster.publish(12, "wanted\n");
            Instant end = Instant.now();
            cluster.publish(13, ("x".repeat(60_000) + "\n").repeat(1500));

            Run sub = cluster.run("sub", "--json", "--via=udp", "--from=start", "--client=12", "--to", end);

            assertThat(Entry.all(sub.succeeds())).map(Entry::payload).containsExactly("wanted");
        }
    }
}
