package io.kestrel.chaos;

import io.kestrel.client.Cluster;
import io.kestrel.client.os.Hosts;
import io.kestrel.harness.Program;
import io.kestrel.harness.Site;
import io.kestrel.transport.Address;
import io.kestrel.transport.Key;
import io.kestrel.transport.os.IsolationSwitch;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.IoUtil;

/** Nodes and relays as processes on free loopback ports. They and their shared memory go when it is closed. */
final class Rig implements AutoCloseable {
    private static final int LAST_PORT = 65_535;

    final Path folder;
    final Cluster cluster;
    final Key key;
    private final IsolationSwitch links;
    private final Site site;
    private final Thread shutdownHook;
    private final List<Link> dead = new ArrayList<>();
    private final Program[] nodes;
    private final Program[] relays;

    private record Link(int from, int to) {}

    Rig(Path folder, int size, int relayCount, Map<String, String> settings) {
        this.folder = folder;
        this.nodes = new Program[size];
        this.relays = new Program[relayCount];
        links = IsolationSwitch.create(folder.resolve("links"));
        Map<String, String> all = new HashMap<>(settings);
        all.put("isolation_switch", folder.resolve("links").toString());
        site = new Site(folder, folder, size, relayCount, all);
        cluster = site.cluster();
        key = site.key();
        shutdownHook = new Thread(site::close, "chaos-cleanup");
        Runtime.getRuntime().addShutdownHook(shutdownHook);
    }

    void found() {
        site.format(this::data);
        restore();
    }

    List<Integer> everyNode() {
        return IntStream.range(0, nodes.length).boxed().toList();
    }

    Program node(int node) {
        return nodes[node];
    }

    /** The relay that faults strike. */
    Program relay() {
        return relays[0];
    }

    Path data(int node) {
        return folder.resolve("data-" + node);
    }

    /** Does nothing if it runs. */
    void start(int node) {
        if (nodes[node] == null || !nodes[node].isAlive()) {
            nodes[node] = site.startNode(node, data(node));
            dead.stream().filter(link -> link.from == node || link.to == node).forEach(this::apply);
        }
    }

    void kill(List<Integer> victims) {
        victims.forEach(node -> nodes[node].kill());
        victims.forEach(node -> nodes[node].awaitEnd());
    }

    void killRelay() {
        relay().kill();
        relay().awaitEnd();
    }

    /** Removes the data of a node that is not running. */
    void wipe(int node) {
        IoUtil.delete(data(node).toFile(), true);
    }

    /** Kills them, and takes away their share of the shared memory, as a reboot of their hosts would. */
    void reboot(List<Integer> victims) {
        kill(victims);
        Path memory = Hosts.sharedMemoryFolder(cluster);
        for (int node : victims) {
            IoUtil.delete(memory.resolve(Cluster.witnessName(node)).toFile(), true);
            IoUtil.delete(
                    memory.resolve(Cluster.streamName(cluster.feedAddress(node)))
                            .toFile(),
                    true);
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

    /** Until {@link #mend}, the network loses all that the running nodes multicast. */
    void cutMulticast() {
        int port = Address.port(cluster.settings().multicast());
        Stream.of(nodes).forEach(node -> links.sever(node.pid(), IsolationSwitch.Direction.TO, port, port));
    }

    void mend() {
        dead.clear();
        links.mend();
    }

    /** Mends every link, and wakes or starts every process. */
    void restore() {
        mend();
        everyNode().forEach(this::start);
        Stream.of(nodes).forEach(Program::resume);
        for (int i = 0; i < relays.length; i++) {
            if (relays[i] == null || !relays[i].isAlive()) {
                relays[i] = launch(
                        "relay-" + i,
                        "relay",
                        "--forward-key",
                        site.forwardKey(),
                        "--listen",
                        Address.toString(cluster.relays().get(i)));
            }
            relays[i].resume();
        }
    }

    Program launch(String name, String verb, Object... flags) {
        return site.launch(name, verb, flags);
    }

    List<Program> casualties() {
        return site.casualties();
    }

    @Override
    public void close() {
        site.close();
        try {
            Runtime.getRuntime().removeShutdownHook(shutdownHook);
        } catch (IllegalStateException _) {
            // The JVM is stopping already.
        }
    }

    /** At both ends, because either may use a socket whose port is not one of the node's own. */
    private void apply(Link link) {
        int to = Address.port(cluster.peerAddress(link.to));
        int from = Address.port(cluster.peerAddress(link.from));
        links.sever(nodes[link.from].pid(), IsolationSwitch.Direction.TO, to, to + Cluster.PORTS - 1);
        links.sever(nodes[link.to].pid(), IsolationSwitch.Direction.FROM, from, from + Cluster.PORTS - 1);
    }
}
