package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.agrona.IoUtil;
import org.junit.jupiter.api.Test;

/** An {@code --accept-loss} that stays in a service's file is no decision about a later loss. */
class LeftOverFlagIT {
    private static final String[] FLAGS = {"--accept-loss", "--no-revocations"};

    @Test
    @AsInProduction
    void flagThatHasServedGivesUpNoAbsentNodeEvenOnceItsOwnDiskIsLost() {
        try (ProcessCluster cluster = ProcessCluster.started(3)) {
            cluster.kill(List.of(0));
            cluster.start(0, FLAGS);
            Run.until("the flag is needless", () -> cluster.node(0).stderr().contains("changes nothing"));
            cluster.awaitHealthy();
            cluster.publish(1, "before\n");
            Path backup = cluster.folder.resolve("backup");
            cluster.run("backup", "--to", backup).succeeds();
            cluster.run("restore", "--from", backup, "--id=0", "--data", cluster.folder.resolve("trial"))
                    .succeeds();
            cluster.run("node", "--id=0", "--data", cluster.data(0)).failsWith(1, "in use");
            cluster.kill(cluster.ids());
            IoUtil.delete(cluster.data(0).toFile(), false);
            cluster.forgetWitness(0);

            cluster.start(0, FLAGS);
            cluster.start(1);
            Run.until("node 0 waits", () -> cluster.node(0).stderr().contains("left over from an earlier start"));
            assertThat(cluster.node(1).stderr()).doesNotContain("Waiting a moment", "The loss is accepted");

            cluster.kill(List.of(0));
            cluster.start(0);
            cluster.await("node 0 to run", answers -> answers.of(0).isPresent());
            cluster.kill(List.of(0));
            cluster.start(0, FLAGS);
            assertThat(cluster.leaderState().history()).isPositive();
        }
    }
}
