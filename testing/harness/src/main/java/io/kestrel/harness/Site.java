package io.kestrel.harness;

import io.kestrel.client.Cluster;
import io.kestrel.client.KestrelException;
import io.kestrel.client.os.ClusterFile;
import io.kestrel.client.os.Hosts;
import io.kestrel.client.os.KeyFile;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Key;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.IoUtil;

/**
 * A new cluster's keys, ports and file, and every process that is started against it. Closing it kills them and removes
 * their shared memory; the folder is the caller's. For any thread.
 */
public final class Site implements AutoCloseable {
    private static final String FORWARD_KEY = "forward.key";

    private final Path file;
    private final Path logs;
    private final Ports ports;
    private final Cluster cluster;
    private final Key key;
    private final List<Program> everStarted = new ArrayList<>();
    private boolean closed;

    public Site(Path folder, Path logs, int nodes, int relays, Map<String, String> settings) {
        this.file = folder.resolve(ClusterFile.NAME);
        this.logs = logs;
        SecureRandom random = new SecureRandom();
        Key nodeKey = Key.found(random.nextLong(), random);
        key = nodeKey.issue(new Grant(random.nextLong(), Grant.Role.ADMIN, 0, Integer.MAX_VALUE));
        KeyFile.write(folder.resolve(KeyFile.NODE), nodeKey);
        KeyFile.write(folder.resolve(KeyFile.OPERATOR), key);
        KeyFile.write(
                folder.resolve(FORWARD_KEY),
                nodeKey.issue(new Grant(nodeKey.newKeyId(random), Grant.Role.FORWARD, 0, 0)));
        ports = Ports.claim((nodes + relays) * Cluster.PORTS);
        ClusterFile.write(
                file, key.clusterId(), ports.endpoints(0, nodes), ports.endpoints(nodes, nodes + relays), settings);
        cluster = ClusterFile.read(file);
    }

    public Path file() {
        return file;
    }

    public Cluster cluster() {
        return cluster;
    }

    /** The operator's. */
    public Key key() {
        return key;
    }

    /** The file of a key with which relays may forward gateways. */
    public Path forwardKey() {
        return file.resolveSibling(FORWARD_KEY);
    }

    /** Makes every node a founding member, each in its data folder. */
    public void format(IntFunction<Path> data) {
        List<Program> formats = IntStream.range(0, cluster.size())
                .mapToObj(node -> launch("format-" + node, "format", "--id", node, "--data", data.apply(node)))
                .toList();
        for (Program format : formats) {
            if (!format.succeeds()) {
                throw new KestrelException("Cannot format a node: " + format.lastWords());
            }
        }
    }

    public Program startNode(int node, Path data, Object... moreFlags) {
        return launch(
                "node-" + node,
                "node",
                Stream.concat(Stream.of("--id", node, "--data", data), Stream.of(moreFlags))
                        .toArray());
    }

    /** Starts a verb against this cluster. Processes of one name share a log. */
    public synchronized Program launch(String name, String verb, Object... flags) {
        if (closed) {
            throw new KestrelException("The run was stopped.");
        }
        Stream<Object> arguments = Stream.concat(Stream.of(verb, "--cluster", file), Stream.of(flags));
        everStarted.add(new Program(
                logs.resolve(name + ".log"), arguments.map(String::valueOf).toList()));
        return everStarted.getLast();
    }

    /** Those that have stopped without being told to. */
    public synchronized List<Program> casualties() {
        return everStarted.stream().filter(Program::stoppedByItself).toList();
    }

    @Override
    public synchronized void close() {
        closed = true;
        everStarted.forEach(Program::kill);
        everStarted.forEach(Program::awaitEnd);
        ports.close();
        IoUtil.delete(Hosts.sharedMemoryFolder(cluster).toFile(), true);
    }
}
