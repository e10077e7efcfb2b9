package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Cluster;
import io.kestrel.client.os.ClusterFile;
import io.kestrel.transport.Address;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A real node's kernel tells its peers that the node has died. */
@AsInProduction
class DeathNoticeIT {
    private static final String CONNECTED = "kestrel_lifelines_connected";

    @Test
    void killedLeadersAreReplacedLongBeforeTheTimeoutAlsoAfterTheyHaveRestarted() {
        try (ProcessCluster cluster = ProcessCluster.started(3, "election_timeout=5s")) {
            // There are three nodes, so at least one of four victims has restarted before.
            for (int kill = 0; kill < 4; kill++) {
                cluster.publish(1, "before\n");
                Run.until("each node watches the two others", () -> cluster.metric(CONNECTED) == 12);
                int old = cluster.leader();
                List<Integer> others =
                        cluster.ids().stream().filter(id -> id != old).toList();
                double won = electionsWon(cluster, others);
                long killedNs = System.nanoTime();
                cluster.kill(List.of(old));
                Run.until("another node leads", () -> electionsWon(cluster, others) > won);
                assertThat(Duration.ofNanos(System.nanoTime() - killedNs)).isLessThan(Duration.ofSeconds(3));
                cluster.start(old);
                cluster.awaitHealthy();
            }
            assertThat(cluster.replay()).hasSize(4);
        }
    }

    @Test
    void nodeWhoseLifelinePortIsTakenWarnsAndServes() throws IOException {
        try (ProcessCluster cluster = ProcessCluster.planned(3)) {
            long address = ClusterFile.read(cluster.file).lifelineAddress(0, 0);
            try (ServerSocket _ = new ServerSocket(Address.port(address), 1, InetAddress.getLoopbackAddress())) {
                cluster.found();
                cluster.publish(1, "served\n");
                assertThat(cluster.node(0).stderr()).contains("only by their timeout", Address.toString(address));
            }
        }
    }

    /**
     * Only the last thread of a killed process waits for a polled write that is under way. If that thread did not hold the folder's
     * lock, the next process could start, and the old write could land on what that one has acknowledged.
     */
    @Test
    void everyLifelineThreadHoldsTheLockOnTheDataFolder() throws IOException {
        try (ProcessCluster cluster = ProcessCluster.started(3)) {
            List<Path> lifelines =
                    entriesOf(Path.of("/proc/" + cluster.node(0).process.pid() + "/task"), "comm", "lifeline\n");

            assertThat(lifelines).hasSize(Cluster.LIFELINES);
            String inode = ":" + Files.getAttribute(cluster.data(0), "unix:ino") + " ";
            for (Path thread : lifelines) {
                assertThat(entriesOf(thread.resolve("fdinfo"), "", inode))
                        .as("locks on the folder")
                        .hasSize(1);
            }
        }
    }

    /** The entries of a folder in /proc whose file of that name has that text. An entry that has just ended has none. */
    private static List<Path> entriesOf(Path folder, String file, String text) throws IOException {
        try (Stream<Path> entries = Files.list(folder)) {
            return entries.filter(entry -> {
                        try {
                            return Files.readString(entry.resolve(file)).contains(text);
                        } catch (IOException _) {
                            return false;
                        }
                    })
                    .toList();
        }
    }

    private static double electionsWon(ProcessCluster cluster, List<Integer> nodes) {
        return nodes.stream()
                .mapToDouble(id -> cluster.metric(id, "kestrel_elections_won_total"))
                .sum();
    }
}
