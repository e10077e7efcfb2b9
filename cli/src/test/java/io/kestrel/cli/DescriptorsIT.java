package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.transport.Address;
import java.io.File;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.agrona.CloseHelper;
import org.junit.jupiter.api.Test;

/** Real nodes whose limit on open files is lowered while they run. */
class DescriptorsIT {
    private static final String SHORTAGE = "Too many open files";

    @Test
    void nodesWithoutAFreeDescriptorWaitAndThenGoOnUndamaged() {
        try (ProcessCluster cluster = ProcessCluster.started(3, "scrub_per_second=1GiB")) {
            int published = Archives.publish(cluster, 1, 6).size();

            cluster.ids().forEach(id -> limitOpenFiles(cluster, id, 4));
            var publishing = CompletableFuture.supplyAsync(() -> Archives.publish(cluster, 2, 3));
            Run.until(
                    "a node cannot open its next segment",
                    () -> cluster.ids().stream()
                            .anyMatch(id -> cluster.node(id).stderr().contains("disk-writer has been stuck")));
            cluster.ids().forEach(id -> limitOpenFiles(cluster, id, 1024));
            published += publishing.join().size();

            assertThat(cluster.replay()).hasSize(published);
            for (int id : cluster.ids()) {
                assertThat(cluster.node(id).stderr()).contains(SHORTAGE);
                assertThat(cluster.metric(id, "kestrel_damaged_strides_total")).isZero();
            }
        }
    }

    @Test
    void leaderWithoutAFreeDescriptorHoldsUpNoPublisherAndStillStopsOnRequest() throws InterruptedException {
        try (ProcessCluster cluster = ProcessCluster.started(3)) {
            int id = cluster.leader();
            limitOpenFiles(cluster, id, 4);

            int published = Archives.publish(cluster, 1, 12).size();

            assertThat(cluster.node(id).stderr()).contains(SHORTAGE);
            assertThat(cluster.replay().size()).isEqualTo(published);
            cluster.node(id).process.destroy();
            assertThat(cluster.node(id).process.waitFor(Duration.ofSeconds(30))).isTrue();
        }
    }

    @Test
    void leakedConnectionsToTheMetricsPortLeaveANodeItsDescriptors() throws IOException {
        List<Socket> leaked = new ArrayList<>();
        try (ProcessCluster cluster = ProcessCluster.started(3)) {
            int id = cluster.leader();
            long address = cluster.cluster.peerAddress(id);
            limitOpenFiles(cluster, id, 256);

            while (leaked.size() < 300) {
                leaked.add(new Socket(Address.host(address), Address.port(address)));
            }
            Archives.publish(cluster, 1, 3);

            assertThat(cluster.node(id).stderr()).doesNotContain(SHORTAGE);
            assertThat(cluster.metric(id, "kestrel_damaged_strides_total")).isZero();
        } finally {
            CloseHelper.quietCloseAll(leaked);
        }
    }

    @Test
    @AsInProduction
    void restartedNodeWithTooFewDescriptorsToWarmUpGivesThatUpAndServes() {
        try (ProcessCluster cluster = ProcessCluster.started(3, "spin=10us")) {
            int id = (cluster.leader() + 1) % 3;
            int inUse = new File("/proc/" + cluster.node(id).process.pid() + "/fd").list().length;
            cluster.kill(List.of(id));

            cluster.start(id);
            // The hard limit too, because a starting JVM raises the soft one.
            setOpenFileLimits(cluster, id, String.valueOf(inUse * 3 / 2));

            Run.until(
                    "the node gives up its rehearsal",
                    () -> cluster.node(id).stderr().contains("Could not warm up"));
            cluster.kill(List.of((id + 1) % 3));
            int published = Archives.publish(cluster, 1, 6).size();
            assertThat(cluster.replay()).hasSize(published);
        }
    }

    private static void limitOpenFiles(ProcessCluster cluster, int id, int softLimit) {
        setOpenFileLimits(cluster, id, softLimit + ":");
    }

    private static void setOpenFileLimits(ProcessCluster cluster, int id, String limits) {
        String pid = "--pid=" + cluster.node(id).process.pid();
        try (Run prlimit = new Run(cluster.folder, new ProcessBuilder("prlimit", pid, "--nofile=" + limits))) {
            prlimit.succeeds();
        }
    }
}
