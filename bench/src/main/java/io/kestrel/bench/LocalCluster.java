package io.kestrel.bench;

import io.kestrel.client.Cluster;
import io.kestrel.client.KestrelException;
import io.kestrel.client.os.ClusterFile;
import io.kestrel.client.os.Hosts;
import io.kestrel.client.os.KeyFile;
import io.kestrel.client.os.Quantities;
import io.kestrel.transport.Address;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Key;
import io.kestrel.transport.os.IsolationSwitch;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A cluster of ordinary processes on free loopback ports. Its processes, data and shared memory go when it is closed or
 * the JVM is told to stop.
 */
final class LocalCluster implements AutoCloseable {
    private static final long DISK_BUDGET_BYTES = 2L << 30;
    /** Below the range from which the kernel hands out ports. */
    private static final int LOWEST_PORT = 17_000;

    private static final int HIGHEST_PORT = 32_000;

    private final Plan.Own wanted;
    private final Thread shutdownHook = new Thread(this::remove, "bench-cleanup");
    private final List<Program> everStarted = new ArrayList<>();
    private final List<Program> relays = new ArrayList<>();
    private final Program[] nodes;

    private final Map<Integer, Path> freshFolders = new HashMap<>();
    private Path createdParent;
    private Path folder;
    private Cluster cluster;
    private IsolationSwitch isolation;
    private boolean removed;

    LocalCluster(Plan.Own wanted) {
        this.wanted = wanted;
        this.nodes = new Program[wanted.nodes()];
        Runtime.getRuntime().addShutdownHook(shutdownHook);
    }

    /** Founds the cluster and starts its processes, without waiting for them. Returns the operator's key. */
    synchronized Key start(boolean withIsolationSwitch) throws IOException {
        Path parent = wanted.parent() == null
                ? temporaryFolderOnDisk()
                : wanted.parent().toAbsolutePath();
        createdParent = Files.exists(parent) ? null : Files.createDirectories(parent);
        folder = Files.createTempDirectory(parent, "kestrel-bench-");
        Files.createDirectories(logs());
        SecureRandom random = new SecureRandom();
        Key nodeKey = Key.found(random.nextLong(), random);
        KeyFile.write(folder.resolve(KeyFile.NODE), nodeKey);
        Key operatorKey = nodeKey.issue(new Grant(random.nextLong(), Grant.Role.ADMIN, 0, Integer.MAX_VALUE));
        KeyFile.write(folder.resolve(KeyFile.OPERATOR), operatorKey);
        writeClusterFile(nodeKey.clusterId(), withIsolationSwitch, random);
        List<Program> formats = IntStream.range(0, nodes.length)
                .mapToObj(id -> launchOnData("format", id))
                .toList();
        for (Program format : formats) {
            if (!format.succeeds()) {
                throw new KestrelException("Cannot " + format.name + ": " + format.lastWords());
            }
        }
        Arrays.setAll(nodes, id -> launchOnData("node", id));
        IntStream.range(0, wanted.relays()).forEach(relay -> relays.add(launchRelay(relay)));
        return operatorKey;
    }

    synchronized Cluster cluster() {
        return cluster;
    }

    synchronized Path clusterFile() {
        return folder.resolve(ClusterFile.NAME);
    }

    synchronized IsolationSwitch isolation() {
        return isolation;
    }

    /** Each node's latest process. */
    synchronized List<Program> nodes() {
        return List.of(nodes);
    }

    synchronized List<Program> relays() {
        return List.copyOf(relays);
    }

    synchronized void restart(int node) {
        nodes[node] = launchOnData("node", node);
    }

    synchronized void restartRelay(int relay) {
        relays.set(relay, launchRelay(relay));
    }

    /** The node must be down. */
    void wipe(int node) {
        deleteTree(data(node));
        if (wanted.freshParent() != null) {
            moveToFreshFolder(node);
        }
    }

    /** Describes each node or relay that has stopped without being killed. */
    synchronized List<String> casualties() {
        return everStarted.stream()
                .filter(program -> !program.name.startsWith("format") && program.stoppedByItself())
                .map(program -> program.name + " stopped by itself:\n    " + program.lastWords())
                .toList();
    }

    @Override
    public void close() {
        remove();
        try {
            Runtime.getRuntime().removeShutdownHook(shutdownHook);
        } catch (IllegalStateException _) {
            // The JVM is stopping already.
        }
    }

    private void writeClusterFile(long id, boolean withIsolationSwitch, RandomGenerator random) throws IOException {
        long shareBytes = Files.getFileStore(folder).getUsableSpace() / 2 / nodes.length;
        Map<String, String> settings = new HashMap<>();
        settings.put("disk_budget", Quantities.formatBytes(Math.min(DISK_BUDGET_BYTES, shareBytes & -(1 << 20))));
        settings.put("expire_by_size", "true");
        if (withIsolationSwitch) {
            isolation = IsolationSwitch.create(folder.resolve("isolation"));
            settings.put("isolation_switch", folder.resolve("isolation").toString());
        }
        settings.putAll(wanted.settings());
        int nodePorts = nodes.length * Cluster.PORTS;
        int port = freePorts(nodePorts + wanted.relays() * Cluster.PORTS, random);
        ClusterFile.write(
                clusterFile(),
                id,
                endpoints(port, nodes.length),
                endpoints(port + nodePorts, wanted.relays()),
                settings);
        cluster = ClusterFile.read(clusterFile());
    }

    private synchronized void moveToFreshFolder(int node) {
        try {
            if (!freshFolders.containsKey(node)) {
                freshFolders.put(node, Files.createTempDirectory(wanted.freshParent(), "kestrel-bench-"));
            }
        } catch (IOException e) {
            throw new UncheckedIOException("cannot make a folder in " + wanted.freshParent(), e);
        }
    }

    /** The tree is filled row by row. */
    private Program launchRelay(int relay) {
        String listen = Address.toString(cluster.relays().get(relay));
        int parent = relay / wanted.relayFanOut() - 1;
        return parent < 0
                ? launch("relay", relay, "--listen", listen)
                : launch(
                        "relay",
                        relay,
                        "--listen",
                        listen,
                        "--upstream",
                        Address.toString(cluster.relays().get(parent)));
    }

    private Program launchOnData(String verb, int node) {
        return launch(
                verb, node, "--id", String.valueOf(node), "--data", data(node).toString());
    }

    private Program launch(String verb, int number, String... flags) {
        if (removed) {
            throw new KestrelException("The run was stopped.");
        }
        List<String> arguments =
                new ArrayList<>(List.of(verb, "--cluster", clusterFile().toString()));
        arguments.addAll(List.of(flags));
        everStarted.add(new Program(verb + " " + number, logs().resolve(verb + "-" + number + ".log"), arguments));
        return everStarted.getLast();
    }

    private synchronized Path data(int node) {
        return freshFolders.getOrDefault(node, folder).resolve("node-" + node);
    }

    private Path logs() {
        return wanted.logs() == null ? folder : wanted.logs();
    }

    private synchronized void remove() {
        removed = true;
        everStarted.forEach(Program::kill);
        if (cluster != null) {
            deleteTree(Hosts.sharedMemoryFolder(cluster));
        }
        if (folder != null) {
            deleteTree(folder);
        }
        freshFolders.values().forEach(LocalCluster::deleteTree);
        if (createdParent != null) {
            // Fails, rightly, if someone else has put something there.
            boolean _ = createdParent.toFile().delete();
        }
    }

    private static void deleteTree(Path root) {
        try (Stream<Path> paths = Files.exists(root) ? Files.walk(root) : Stream.empty()) {
            for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
                Files.deleteIfExists(path);
            }
        } catch (IOException e) {
            throw new UncheckedIOException("cannot remove " + root, e);
        }
    }

    /** The usual temporary folder may be in memory, where a sync would cost nothing. */
    private static Path temporaryFolderOnDisk() throws IOException {
        for (String candidate : List.of(System.getProperty("java.io.tmpdir"), "/var/tmp", "")) {
            Path path = Path.of(candidate).toAbsolutePath();
            if (Files.isWritable(path) && !Files.getFileStore(path).type().equals("tmpfs")) {
                return path;
            }
        }
        throw new KestrelException("No temporary folder is on a disk; name a folder with --dir.");
    }

    private static List<String> endpoints(int firstPort, int count) {
        return IntStream.range(0, count)
                .mapToObj(i -> "127.0.0.1:" + (firstPort + i * Cluster.PORTS))
                .toList();
    }

    private static int freePorts(int count, RandomGenerator random) {
        return random.ints(100, LOWEST_PORT, HIGHEST_PORT - count)
                .filter(first -> IntStream.range(first, first + count).allMatch(LocalCluster::isFree))
                .findFirst()
                .orElseThrow(() -> new KestrelException("There are not " + count + " free ports in a row; free some."));
    }

    private static boolean isFree(int port) {
        try (DatagramSocket _ = new DatagramSocket(port, InetAddress.getLoopbackAddress());
                ServerSocket _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
            return true;
        } catch (IOException e) {
            return false;
        }
    }
}
