package io.kestrel.chaos;

import io.kestrel.client.Cluster;
import io.kestrel.client.KestrelException;
import io.kestrel.client.os.ClusterFile;
import io.kestrel.client.os.Hosts;
import io.kestrel.client.os.KeyFile;
import io.kestrel.transport.Address;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Key;
import io.kestrel.transport.os.IsolationSwitch;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Nodes and a relay as processes on free loopback ports. They and their shared memory go when it is closed. */
final class Rig implements AutoCloseable {
    /** Below the range from which the kernel hands out ports. */
    private static final int LOWEST_PORT = 17_000;

    private static final int HIGHEST_PORT = 32_000;
    /** Room for five nodes and a relay. */
    private static final int SLOT_PORTS = 6 * Cluster.PORTS;

    private static final int LAST_PORT = 65_535;

    final Path folder;
    final Cluster cluster;
    final Key key;
    private final IsolationSwitch links;
    private final DatagramSocket claim;
    private final Thread shutdownHook = new Thread(this::stop, "chaos-cleanup");
    private final List<Child> everStarted = new ArrayList<>();
    private final List<Link> dead = new ArrayList<>();
    private final Child[] nodes;
    private Child relay;
    private boolean stopped;

    private record Link(int from, int to) {}

    Rig(Path folder, int size, Map<String, String> settings) {
        this.folder = folder;
        this.nodes = new Child[size];
        SecureRandom random = new SecureRandom();
        Key nodeKey = Key.found(random.nextLong(), random);
        key = nodeKey.issue(new Grant(random.nextLong(), Grant.Role.ADMIN, 0, Integer.MAX_VALUE));
        KeyFile.write(folder.resolve(KeyFile.NODE), nodeKey);
        KeyFile.write(folder.resolve(KeyFile.OPERATOR), key);
        links = IsolationSwitch.create(folder.resolve("links"));
        Map<String, String> all = new HashMap<>(settings);
        all.put("isolation_switch", folder.resolve("links").toString());
        claim = claimPorts(random);
        int port = claim.getLocalPort() + 1 - SLOT_PORTS;
        List<String> endpoints = IntStream.rangeClosed(0, size)
                .mapToObj(i -> "127.0.0.1:" + (port + i * Cluster.PORTS))
                .toList();
        ClusterFile.write(
                clusterFile(), key.clusterId(), endpoints.subList(0, size), endpoints.subList(size, size + 1), all);
        cluster = ClusterFile.read(clusterFile());
        Runtime.getRuntime().addShutdownHook(shutdownHook);
    }

    void found() {
        List<Child> formats = everyNode().stream()
                .map(node -> launch("node-" + node, "format", "--id", node, "--data", data(node)))
                .toList();
        for (Child format : formats) {
            if (!format.succeeds()) {
                throw new KestrelException("Cannot format a node; see " + format.log + ".");
            }
        }
        restore();
    }

    List<Integer> everyNode() {
        return IntStream.range(0, nodes.length).boxed().toList();
    }

    Child node(int node) {
        return nodes[node];
    }

    Child relay() {
        return relay;
    }

    Path data(int node) {
        return folder.resolve("data-" + node);
    }

    /** Does nothing if it runs. */
    void start(int node) {
        if (nodes[node] == null || !nodes[node].isAlive()) {
            nodes[node] = launch("node-" + node, "node", "--id", node, "--data", data(node));
            dead.stream().filter(link -> link.from == node || link.to == node).forEach(this::apply);
        }
    }

    void kill(List<Integer> victims) {
        victims.forEach(node -> nodes[node].kill());
        victims.forEach(node -> nodes[node].awaitEnd());
    }

    /** Kills them, and takes away their share of the shared memory, as a reboot of their hosts would. */
    void reboot(List<Integer> victims) {
        kill(victims);
        Path memory = Hosts.sharedMemoryFolder(cluster);
        for (int node : victims) {
            Damage.deleteTree(memory.resolve(Cluster.witnessName(node)));
            Damage.deleteTree(memory.resolve(Cluster.streamName(cluster.feedAddress(node))));
        }
    }

    /** Loses what any of the first send to any of the second. */
    void sever(List<Integer> senders, List<Integer> receivers) {
        for (int from : senders) {
            for (int to : receivers) {
                Link link = new Link(from, to);
                if (from != to && !dead.contains(link)) {
                    dead.add(link);
                    apply(link);
                }
            }
        }
    }

    void partition(List<Integer> side, List<Integer> otherSide) {
        sever(side, otherSide);
        sever(otherSide, side);
    }

    /** Cuts a node off from clients too. */
    void isolate(int node) {
        links.sever(nodes[node].pid(), IsolationSwitch.Direction.TO, 0, LAST_PORT);
        links.sever(nodes[node].pid(), IsolationSwitch.Direction.FROM, 0, LAST_PORT);
    }

    void mend() {
        dead.clear();
        links.mend();
    }

    /** Mends every link, and wakes or starts every process. */
    void restore() {
        mend();
        everyNode().forEach(this::start);
        Stream.of(nodes).forEach(Child::resume);
        if (relay == null || !relay.isAlive()) {
            relay = launch(
                    "relay",
                    "relay",
                    "--listen",
                    Address.toString(cluster.relays().getFirst()));
        }
        relay.resume();
    }

    synchronized Child launch(String logName, String verb, Object... flags) {
        if (stopped) {
            throw new KestrelException("The run was stopped.");
        }
        Object[] arguments = Stream.concat(Stream.of(verb, "--cluster", clusterFile()), Stream.of(flags))
                .toArray();
        everStarted.add(new Child(folder.resolve(logName + ".log"), arguments));
        return everStarted.getLast();
    }

    synchronized List<Child> casualties() {
        return everStarted.stream().filter(Child::stoppedByItself).toList();
    }

    @Override
    public void close() {
        stop();
        try {
            Runtime.getRuntime().removeShutdownHook(shutdownHook);
        } catch (IllegalStateException _) {
            // The JVM is stopping already.
        }
    }

    private synchronized void stop() {
        stopped = true;
        everStarted.forEach(Child::kill);
        everStarted.forEach(Child::awaitEnd);
        claim.close();
        Damage.deleteTree(Hosts.sharedMemoryFolder(cluster));
    }

    private Path clusterFile() {
        return folder.resolve(ClusterFile.NAME);
    }

    /** At both ends, because either may use a socket whose port is not one of the node's own. */
    private void apply(Link link) {
        int to = Address.port(cluster.peerAddress(link.to));
        int from = Address.port(cluster.peerAddress(link.from));
        links.sever(nodes[link.from].pid(), IsolationSwitch.Direction.TO, to, to + Cluster.PORTS - 1);
        links.sever(nodes[link.to].pid(), IsolationSwitch.Direction.FROM, from, from + Cluster.PORTS - 1);
    }

    /** Holds the last port of a free slot, so that another run cannot take the rest before or between the nodes' lives. */
    private static DatagramSocket claimPorts(RandomGenerator random) {
        for (int tries = 0; tries < 100; tries++) {
            int first = SLOT_PORTS * random.nextInt(LOWEST_PORT / SLOT_PORTS + 1, HIGHEST_PORT / SLOT_PORTS);
            try {
                if (IntStream.range(first, first + SLOT_PORTS).allMatch(Rig::isFree)) {
                    return new DatagramSocket(first + SLOT_PORTS - 1, InetAddress.getLoopbackAddress());
                }
            } catch (IOException _) {
                // Another run was quicker.
            }
        }
        throw new KestrelException("There are not " + SLOT_PORTS + " free ports in a row; free some.");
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
