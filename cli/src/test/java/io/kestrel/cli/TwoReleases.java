package io.kestrel.cli;

import io.kestrel.client.Cluster;
import io.kestrel.log.ClusterVersion;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeAll;

/** Runs programs of this build, and of the one that verification/next-release makes of it. */
abstract class TwoReleases {
    static final int OLD = ClusterVersion.NEWEST;
    static final int NEW = OLD + 1;
    static final String RAISED = "The cluster's version has been raised to " + NEW;

    @BeforeAll
    static void buildNextRelease() {
        OtherRelease.NEXT.jar();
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
        return version == NEW ? OtherRelease.NEXT.in(cluster, launch) : launch.get();
    }

    static String freeAddress() {
        return "127.0.0.1:" + ProcessCluster.freePorts(Cluster.PORTS);
    }
}
