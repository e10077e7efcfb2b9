package io.kestrel.testkit;

import io.kestrel.client.Kestrel;
import io.kestrel.client.KestrelException;
import io.kestrel.client.os.Hosts;
import io.kestrel.client.os.KeyFile;
import io.kestrel.client.status.NodeState;
import io.kestrel.client.status.StatusClient;
import io.kestrel.harness.Program;
import io.kestrel.harness.Site;
import io.kestrel.service.ServiceRunner;
import io.kestrel.transport.Host;
import io.kestrel.transport.Network;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.agrona.IoUtil;

/**
 * A real cluster for a test: three processes on free loopback ports, with their data in a temporary folder. Closing it removes all of that, and the nodes
 * also end if this JVM dies. The system property {@code kestrel.launcher} must name the {@code kestrel} script of a release or a checkout.
 *
 * <pre>{@code
 * try (TestCluster cluster = TestCluster.start();
 *         ServiceRunner quotes = cluster.service(900).start(Quotes::new);
 *         Kestrel kestrel = cluster.connect()) {
 *     cluster.kill(cluster.leader());
 *     kestrel.gateway(12).publish(quote);
 * }
 * }</pre>
 */
public final class TestCluster implements AutoCloseable {
    public static final int NODES = 3;

    private static final String LAUNCHER = "kestrel.launcher";
    private static final Duration PATIENCE = Duration.ofMinutes(2);
    /** Small and quiet enough to share a few cores with a build. */
    private static final Map<String, String> SETTINGS = Map.of(
            "segment", "4MiB",
            "lanes", "1",
            "spin", "0",
            "election_timeout", "100ms");

    private final Path folder;
    private final Site site;
    private final Program[] nodes = new Program[NODES];

    private TestCluster(Path folder, Map<String, String> settings) {
        this.folder = folder;
        this.site = new Site(folder, folder, NODES, 0, settings);
    }

    /** Returns once all nodes are in good standing, which takes a few seconds. */
    public static TestCluster start() {
        return start(Map.of());
    }

    /** @param settings lines of the cluster file, such as {@code gateway_timeout} and {@code 500ms} */
    public static TestCluster start(Map<String, String> settings) {
        if (!Files.isRegularFile(Path.of(System.getProperty(LAUNCHER, "")))) {
            throw new KestrelException(
                    "A test cluster needs the kestrel script; run the tests with -D" + LAUNCHER + "=/path/to/kestrel.");
        }
        Map<String, String> all = new HashMap<>(SETTINGS);
        all.putAll(settings);
        Path folder = temporaryFolder();
        TestCluster cluster = null;
        try {
            cluster = new TestCluster(folder, all);
            cluster.site.format(cluster::dataOf);
            IntStream.range(0, NODES).forEach(cluster::launch);
            cluster.leader();
            return cluster;
        } catch (RuntimeException e) {
            if (cluster != null) {
                cluster.close();
            }
            IoUtil.delete(folder.toFile(), true);
            throw e;
        }
    }

    public Path clusterFile() {
        return site.file();
    }

    /** The operator's key, which may do everything. */
    public Path keyFile() {
        return folder.resolve(KeyFile.OPERATOR);
    }

    /** A new client, which the caller closes. */
    public Kestrel connect() {
        return Kestrel.connect(clusterFile(), keyFile());
    }

    /** For a copy of the service with that client ID. All copies share a folder of snapshots. */
    public ServiceRunner.Builder service(int client) {
        return ServiceRunner.builder(clusterFile(), keyFile(), client, folder.resolve("snapshots"));
    }

    /**
     * Waits until a node leads and every other that runs follows, and returns the leader's ID.
     *
     * @throws KestrelException if that takes two minutes, or cannot happen
     */
    public int leader() {
        if (IntStream.range(0, NODES).filter(this::runs).count() <= NODES / 2) {
            requireNoCasualty();
            throw new KestrelException("Most of the test cluster's nodes are down; restart one first.");
        }
        Host host = Hosts.of(site.cluster());
        try (Network network = host.networks().get();
                StatusClient status = new StatusClient(host, network, site.cluster(), site.key())) {
            for (long startNs = System.nanoTime(); System.nanoTime() - startNs < PATIENCE.toNanos(); ) {
                requireNoCasualty();
                status.poll();
                Optional<Integer> leader = status.confirmedLeader().map(NodeState::node);
                if (leader.isPresent() && runs(leader.get()) && othersFollow(leader.get(), status)) {
                    return leader.get();
                }
                network.await(StatusClient.PATIENCE_NS);
            }
        }
        throw new KestrelException("The test cluster has found no leader; node 0 last said: " + nodes[0].lastWords());
    }

    /** As {@code kill -9}. Returns once the process is gone. */
    public void kill(int node) {
        nodes[node].kill().awaitEnd();
    }

    /** Kills the node if it runs, and starts it on the same data. {@link #leader} waits until it has caught up. */
    public void restart(int node) {
        kill(node);
        launch(node);
    }

    @Override
    public void close() {
        site.close();
        IoUtil.delete(folder.toFile(), true);
    }

    private boolean othersFollow(int leader, StatusClient status) {
        return IntStream.range(0, NODES)
                .filter(node -> node != leader && runs(node))
                .allMatch(node -> status.state(node)
                        .filter(state -> state.role() == NodeState.Role.FOLLOWER)
                        .isPresent());
    }

    private void requireNoCasualty() {
        List<Program> stopped = site.casualties();
        if (!stopped.isEmpty()) {
            throw new KestrelException("A node of the test cluster has stopped: "
                    + stopped.getFirst().lastWords());
        }
    }

    private boolean runs(int node) {
        return nodes[node].isAlive();
    }

    private void launch(int node) {
        nodes[node] = site.startNode(node, dataOf(node));
    }

    private Path dataOf(int node) {
        return folder.resolve("node-" + node);
    }

    private static Path temporaryFolder() {
        try {
            return Files.createTempDirectory("kestrel-test-");
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot make a folder for a test cluster; check java.io.tmpdir.", e);
        }
    }
}
