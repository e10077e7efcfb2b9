package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Cluster;
import io.kestrel.log.ClusterVersion;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Map;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeAll;

/** Runs programs of this build, and of the one that verification/next-release makes of it. */
abstract class TwoReleases {
    static final int OLD = ClusterVersion.NEWEST;
    static final int NEW = OLD + 1;
    static final String RAISED = "The cluster's version has been raised to " + NEW;

    private static String nextJar;

    @BeforeAll
    static void buildNextRelease() throws IOException, InterruptedException {
        Path script = Path.of(System.getProperty("kestrel.launcher")).resolveSibling("verification/next-release/build");
        Process build =
                new ProcessBuilder(script.toString()).redirectErrorStream(true).start();
        String output = new String(build.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        assertThat(build.waitFor()).as(output).isZero();
        nextJar = output.lines().toList().getLast();
    }

    /** A new cluster has the first version, and an upgrade may skip none. */
    static ProcessCluster startedAtOldVersion() {
        ProcessCluster cluster = ProcessCluster.started(3);
        cluster.run("raise-version", "--yes", "--shut-out").succeeds();
        return cluster;
    }

    static void restart(ProcessCluster cluster, int id, int version) {
        cluster.node(id).terminate().succeeds();
        start(cluster, id, version);
    }

    static void start(ProcessCluster cluster, int id, int version) {
        Run _ = inRelease(cluster, version, () -> cluster.start(id));
        cluster.awaitReady(id);
    }

    static Run run(ProcessCluster cluster, int version, Object... arguments) {
        return inRelease(cluster, version, () -> cluster.run(arguments));
    }

    static Run inRelease(ProcessCluster cluster, int version, Supplier<Run> launch) {
        cluster.environment.putAll(version == NEW ? Map.of("KESTREL_JAR", nextJar) : Map.of());
        Run run = launch.get();
        cluster.environment.clear();
        return run;
    }

    static String freeAddress() {
        return "127.0.0.1:" + ProcessCluster.freePorts(Cluster.PORTS);
    }
}
