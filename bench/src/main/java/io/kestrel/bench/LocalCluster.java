package io.kestrel.bench;

import io.kestrel.client.Cluster;
import io.kestrel.client.KestrelException;
import io.kestrel.client.os.Quantities;
import io.kestrel.harness.Cores;
import io.kestrel.harness.Program;
import io.kestrel.harness.Site;
import io.kestrel.transport.Address;
import io.kestrel.transport.Key;
import io.kestrel.transport.os.IsolationSwitch;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.agrona.IoUtil;

/**
 * A cluster of ordinary processes on free loopback ports. Its processes, data and shared memory go when it is closed or
 * the JVM is told to stop.
 */
final class LocalCluster implements AutoCloseable {
    private static final long DISK_BUDGET_BYTES = 2L << 30;

    private final Plan.Own wanted;
    private final Plan.Housing readers;
    private final long traceSpacingBytes;
    private final Thread shutdownHook = new Thread(this::remove, "bench-cleanup");
    private final List<Program> relays = new ArrayList<>();
    private final Program[] nodes;
    private final Map<Integer, Path> freshFolders = new HashMap<>();
    private final Cores cores = Cores.allowed();

    private Path createdParent;
    private Path folder;
    private Site site;
    private IsolationSwitch isolation;

    LocalCluster(Plan.Own wanted, Plan.Housing readers, long traceSpacingBytes) {
        this.traceSpacingBytes = traceSpacingBytes;
        this.wanted = wanted;
        this.readers = readers;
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
        Path logs = wanted.logs() == null ? folder : Files.createDirectories(wanted.logs());
        site = new Site(folder, logs, nodes.length, wanted.relays().count(), settings(withIsolationSwitch));
        site.format(this::data);
        if (wanted.nodeCores() > 0 || readers.cores() > 0) {
            cores.slice(nodes.length * wanted.nodeCores(), cores.count() - readers.cores())
                    .holdThisProcess();
        }
        IntStream.range(0, nodes.length).forEach(this::restart);
        IntStream.range(0, wanted.relays().count()).forEach(relay -> relays.add(launchRelay(relay)));
        return site.key();
    }

    synchronized Cluster cluster() {
        return site.cluster();
    }

    synchronized Path clusterFile() {
        return site.file();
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

    /** How many sending threads the relays have in all. */
    int relayThreads() {
        return IntStream.range(0, wanted.relays().count()).map(this::threadsOf).sum();
    }

    synchronized void restart(int node) {
        Supplier<Program> start = () -> site.startNode(
                node,
                data(node),
                "--trace",
                traceFile(node),
                "--trace-every",
                Quantities.formatBytes(traceSpacingBytes));
        int each = wanted.nodeCores();
        nodes[node] = each == 0
                ? start.get()
                : cores.slice(node * each, (node + 1) * each).starting(start);
    }

    /** Starts that process of subscribers, which ends with this cluster at the latest. The witnesses have the highest numbers, and no cores of their own. */
    synchronized Program launchReaders(int process, Path briefing) {
        Supplier<Program> start = () -> site.launch("readers-" + process, ReaderProcess.VERB, briefing);
        return readers.cores() == 0 || process >= readers.processes()
                ? start.get()
                : cores.slice(cores.count() - readers.cores(), cores.count()).starting(start);
    }

    synchronized void restartRelay(int relay) {
        relays.set(relay, launchRelay(relay));
    }

    /** What each node has traced so far, in all its lives. */
    List<NodeTrace> traces(RunClock clock) throws IOException {
        List<NodeTrace> traces = new ArrayList<>();
        for (int node = 0; node < nodes.length; node++) {
            traces.add(new NodeTrace(Files.readString(traceFile(node)), clock::of));
        }
        return traces;
    }

    /** The node must be down. */
    void wipe(int node) {
        IoUtil.delete(data(node).toFile(), false);
        if (wanted.freshParent() != null) {
            moveToFreshFolder(node);
        }
    }

    /** Describes each node or relay that has stopped without being killed. */
    synchronized List<String> casualties() {
        return site.casualties().stream()
                .map(program -> "a process stopped by itself; " + program.log().getFileName() + " ends:\n    "
                        + program.lastWords())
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

    private Map<String, String> settings(boolean withIsolationSwitch) throws IOException {
        long shareBytes = Files.getFileStore(folder).getUsableSpace() / 2 / nodes.length;
        Map<String, String> settings = new HashMap<>();
        settings.put("disk_budget", Quantities.formatBytes(Math.min(DISK_BUDGET_BYTES, shareBytes & -(1 << 20))));
        settings.put("expire_by_size", "true");
        if (withIsolationSwitch) {
            isolation = IsolationSwitch.create(folder.resolve("isolation"));
            settings.put("isolation_switch", folder.resolve("isolation").toString());
        }
        settings.putAll(wanted.settings());
        return settings;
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

    /** The relays share this host with each other, and with the nodes and all the clients. */
    private int threadsOf(int relay) {
        Plan.Relays tree = wanted.relays();
        int peers = relay < tree.inner() ? tree.inner() : tree.count();
        return tree.threads() > 0 ? tree.threads() : Math.clamp(Rig.CORES / 4 / peers, 1, 8);
    }

    private Program launchRelay(int relay) {
        List<Long> addresses = cluster().relays();
        List<String> flags = new ArrayList<>(List.of("--listen", Address.toString(addresses.get(relay))));
        flags.addAll(List.of("--threads", Integer.toString(threadsOf(relay))));
        flags.addAll(List.of("--forward-key", site.forwardKey().toString()));
        int parent = wanted.relays().parentOf(relay);
        if (parent >= 0) {
            flags.addAll(List.of("--upstream", Address.toString(addresses.get(parent))));
        }
        return site.launch("relay-" + relay, "relay", flags.toArray());
    }

    private synchronized Path data(int node) {
        return freshFolders.getOrDefault(node, folder).resolve("node-" + node);
    }

    private synchronized Path traceFile(int node) {
        return folder.resolve("trace-" + node + ".csv");
    }

    private synchronized void remove() {
        if (site != null) {
            site.close();
        }
        if (folder != null) {
            IoUtil.delete(folder.toFile(), false);
        }
        freshFolders.values().forEach(fresh -> IoUtil.delete(fresh.toFile(), false));
        if (createdParent != null) {
            // Fails, rightly, if someone else has put something there.
            boolean _ = createdParent.toFile().delete();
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
}
