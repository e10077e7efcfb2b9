package io.kestrel.cli;

import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.cli.cluster.Operator;
import io.kestrel.cli.process.Errors;
import io.kestrel.client.Cluster;
import io.kestrel.client.Kestrel;
import io.kestrel.client.Via;
import io.kestrel.client.os.ClusterFile;
import io.kestrel.client.os.Hosts;
import io.kestrel.client.os.KeyFile;
import io.kestrel.client.status.NodeState;
import io.kestrel.harness.Ports;
import io.kestrel.transport.Address;
import io.kestrel.transport.Key;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.CloseHelper;
import org.agrona.IoUtil;

/** A cluster of real processes on free loopback ports. Closing it leaves no process, file or shared memory. */
final class ProcessCluster implements AutoCloseable {
    /** Segments so small that a few megabytes push the start of the stream out of memory. */
    private static final List<String> SETTINGS = List.of("segment=1MiB", "lanes=2", "spin=0", "election_timeout=150ms");

    private static final int MAX_IDS = 16;
    private static final List<Ports> KEPT = new ArrayList<>();

    final Path folder;
    final Path file;
    final Cluster cluster;
    /** For the programs that are started from now on. */
    final Map<String, String> environment = new HashMap<>();

    private final Ports ports;
    private final Run[] nodes;
    private final List<Run> runs = new ArrayList<>();

    private ProcessCluster(int size, String... settings) {
        folder = temporaryFolder();
        file = folder.resolve(ClusterFile.NAME);
        nodes = new Run[MAX_IDS];
        ports = Ports.claim(size * Cluster.PORTS);
        List<Object> init = new ArrayList<>(List.of("init", "--dir", folder));
        ports.endpoints(0, size).forEach(endpoint -> init.add("--node=" + endpoint));
        Stream.concat(SETTINGS.stream(), Stream.of(settings)).forEach(setting -> init.add("--set=" + setting));
        run(init.toArray()).succeeds();
        cluster = ClusterFile.read(file);
    }

    private ProcessCluster(Path existing) {
        folder = existing;
        file = folder.resolve(ClusterFile.NAME);
        cluster = ClusterFile.read(file);
        nodes = new Run[MAX_IDS];
        ports = null;
    }

    /** Takes over a folder that holds a stopped cluster. The caller sees to it that the cluster's addresses are free. */
    static ProcessCluster in(Path folder) {
        return new ProcessCluster(folder);
    }

    /** Only the cluster file and the keys. Settings read {@code name=value}. */
    static ProcessCluster planned(int size, String... settings) {
        return new ProcessCluster(size, settings);
    }

    /** Formatted, running, and with every node in good standing. */
    static ProcessCluster started(int size, String... settings) {
        return planned(size, settings).foundOrClose();
    }

    ProcessCluster foundOrClose() {
        try {
            found();
            return this;
        } catch (RuntimeException | AssertionError e) {
            close();
            throw e;
        }
    }

    /** The first of that many free ports, which stay claimed while this JVM runs. */
    static synchronized int freePorts(int count) {
        KEPT.add(Ports.claim(count));
        return KEPT.getLast().first();
    }

    /** Under the build's folder, which is on a real disk more often than the system's is. */
    static Path temporaryFolder() {
        try {
            return Files.createTempDirectory(Path.of("target").toAbsolutePath(), "cluster-");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static String get(String url) {
        try (InputStream body = URI.create(url).toURL().openStream()) {
            return new String(body.readAllBytes(), StandardCharsets.UTF_8);
        } catch (IOException e) {
            return e.toString();
        }
    }

    /** Formats and starts every node, and waits until all are in good standing. */
    void found() {
        ids().stream()
                .map(id -> run("format", "--id", id, "--data", data(id)))
                .toList()
                .forEach(Run::succeeds);
        ids().forEach(this::start);
        awaitHealthy();
    }

    List<Integer> ids() {
        return IntStream.range(0, cluster.size()).boxed().toList();
    }

    Path data(int id) {
        return folder.resolve("node-" + id);
    }

    Map<Path, Integer> hashesOfFiles(int id) throws IOException {
        Map<Path, Integer> hashes = new TreeMap<>();
        try (Stream<Path> files = Files.walk(data(id))) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                hashes.put(file, Arrays.hashCode(Files.readAllBytes(file)));
            }
        }
        return hashes;
    }

    /** Starts a verb against this cluster. */
    Run run(Object... arguments) {
        ProcessBuilder builder = Run.launcher(arguments);
        builder.environment().put("KESTREL_CLUSTER", file.toString());
        builder.environment().putAll(environment);
        runs.add(new Run(folder, builder));
        return runs.getLast();
    }

    /** Runs {@code pub --json} on that input. */
    Run pub(String input, Object... flags) {
        return run("pub", "--json", flags).type(input).endInput();
    }

    /** Publishes those lines, and returns the position of the first. */
    long publish(int client, String lines) {
        return pub(lines, "--client", client)
                .succeeds()
                .json()
                .getFirst()
                .get("position")
                .asLong();
    }

    /** Everything that is committed, by way of {@code sub}. */
    List<Entry> replay(Object... flags) {
        return Entry.all(run("sub", "--json", "--from=start", "--to-end", flags).succeeds());
    }

    JsonNode status() {
        return run("status", "--json").succeeds().json().getFirst();
    }

    Kestrel connect(Via via) {
        return Kestrel.connect(cluster, key(), new Kestrel.Options(via, Run.PATIENCE));
    }

    Key key() {
        return KeyFile.read(folder.resolve(KeyFile.OPERATOR));
    }

    /** Makes a key of that name, and returns its file. */
    Path addKey(String name, String... flags) {
        Path key = folder.resolve(name + ".key");
        run("key", "add", "--out", key, flags).succeeds();
        return key;
    }

    Run start(int id, String... flags) {
        nodes[id] = run("node", "--id", id, "--data", data(id), flags);
        return nodes[id];
    }

    Run node(int id) {
        return nodes[id];
    }

    /** All at once, as far as signals allow. */
    void kill(List<Integer> ids) {
        ids.forEach(id -> nodes[id].process.toHandle().destroyForcibly());
        ids.forEach(id -> nodes[id].close());
    }

    /** Stops every node that runs, and then starts all as this release. */
    void upgradeTogether() {
        kill(ids());
        ids().forEach(this::start);
        awaitHealthy();
    }

    /** Waits until a node has stopped by itself, because it is a member no longer. */
    void awaitRemoval(int id) {
        nodes[id].failsWith(Errors.FAILURE, "has been removed");
        nodes[id] = null;
    }

    void loseEveryDisk() {
        kill(ids().stream().filter(id -> nodes[id] != null).toList());
        ids().forEach(id -> IoUtil.delete(data(id).toFile(), false));
        ids().forEach(this::forgetWitness);
    }

    /** What a reboot does to a stopped node. */
    void forgetWitness(int id) {
        Hosts.of(cluster).memory().remove(Cluster.witnessName(id));
    }

    int leader() {
        return leaderState().node();
    }

    NodeState leaderState() {
        return await("a leader", answers -> answers.leader().isPresent())
                .leader()
                .orElseThrow();
    }

    /** Until that member is level, and another may be stopped. */
    void awaitReady(int id) {
        await(
                "node " + id + " to be ready",
                answers -> answers.leader().isPresent()
                        && answers.of(id)
                                .filter(state -> state.isReady(cluster.settings()))
                                .isPresent());
    }

    void awaitHealthy() {
        if (OtherRelease.EARLIER.isChosenIn(this)) {
            Run.until("that release's own tool to show every node in good standing", this::statusShowsHealth);
        } else {
            await("a leader and every node in good standing", Operator.Answers::isHealthy);
        }
    }

    private boolean statusShowsHealth() {
        Run status = run("status", "--json");
        List<String> roles =
                status.exitCode() == 0 ? status.json().getFirst().get("nodes").findValuesAsText("role") : List.of();
        return roles.contains("leader") && List.of("leader", "follower").containsAll(roles);
    }

    Operator.Answers await(String what, Predicate<Operator.Answers> condition) {
        Operator.Answers answers = new Operator(cluster, key()).survey(condition, Run.PATIENCE);
        if (!condition.test(answers)) {
            throw new AssertionError("waited in vain for " + what + ": " + answers + "\n" + logs());
        }
        return answers;
    }

    /** What each node has logged since its last start. */
    List<String> logs() {
        return Stream.of(nodes).filter(Objects::nonNull).map(Run::stderr).toList();
    }

    /** A metric's sum over the nodes that run. */
    double metric(String name) {
        return ids().stream().mapToDouble(id -> metric(id, name)).sum();
    }

    /** Zero if the node does not run. */
    double metric(int id, String name) {
        return metricAt(Address.toString(cluster.nodes().get(id)), name);
    }

    /** Of the node or relay at that address. */
    static double metricAt(String address, String name) {
        return get("http://" + address + "/metrics")
                .lines()
                .filter(line -> line.startsWith(name + " "))
                .mapToDouble(line -> Double.parseDouble(line.substring(name.length())))
                .sum();
    }

    /** Fails if a node crashed, even though the others covered for it. */
    @Override
    public void close() {
        List<String> crashes = Stream.of(nodes)
                .filter(node -> node != null && !node.process.isAlive() && node.process.exitValue() == Errors.FAILURE)
                .map(Run::stderr)
                .toList();
        runs.forEach(Run::close);
        CloseHelper.close(ports);
        IoUtil.delete(Hosts.sharedMemoryFolder(cluster).toFile(), false);
        IoUtil.delete(folder.toFile(), false);
        if (!crashes.isEmpty()) {
            throw new AssertionError("a node stopped by itself: " + crashes);
        }
    }
}
