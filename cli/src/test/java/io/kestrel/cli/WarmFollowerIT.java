package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A node that has never led must have the leader's code optimised. Loading one class at the wrong moment can discard it all. */
@Heavy
class WarmFollowerIT {
    private static final List<String> LEADERS_LOOPS = List.of(
            "io.kestrel.server.sequencer.MessageRun.append", "io.kestrel.server.ingress.PublisherSession.forward");

    /** In the JVM's list of compiled code, this stands for the optimising compiler and for code that is in use. */
    private static final String OPTIMISED_AND_IN_USE = " 4 0 ";

    @Test
    void theRehearsedCodeIsStillOptimisedOnceTheNodeRuns() {
        assumeTrue(Runtime.getRuntime().availableProcessors() >= 16, "the launcher compiles early only from 16 cores");
        try (ProcessCluster cluster = ProcessCluster.started(3, "spin=10us")) {
            cluster.publish(1, "one\n");
            int follower = (cluster.leader() + 1) % 3;
            assertThat(cluster.metric(follower, "kestrel_syncs_total")).isPositive();

            Run.until("the leader's loops are optimised in a follower", () -> {
                String code = compiledCode(cluster, follower);
                return LEADERS_LOOPS.stream().allMatch(method -> code.contains(OPTIMISED_AND_IN_USE + method));
            });
        }
    }

    private static String compiledCode(ProcessCluster cluster, int node) {
        String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
        String pid = String.valueOf(cluster.node(node).process.pid());
        try (Run list = new Run(cluster.folder, new ProcessBuilder(jcmd, pid, "Compiler.codelist"))) {
            return list.succeeds().stdout();
        }
    }
}
