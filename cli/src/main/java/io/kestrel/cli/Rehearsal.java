package io.kestrel.cli;

import io.kestrel.archive.os.FolderDisk;
import io.kestrel.client.Cluster;
import io.kestrel.client.Connection;
import io.kestrel.client.Failure;
import io.kestrel.client.Publisher;
import io.kestrel.client.Via;
import io.kestrel.client.os.ClusterFile;
import io.kestrel.client.os.Hosts;
import io.kestrel.log.os.HostMemory;
import io.kestrel.server.Node;
import io.kestrel.server.replica.StartMode;
import io.kestrel.transport.Address;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Host;
import io.kestrel.transport.Key;
import io.kestrel.transport.Network;
import io.kestrel.transport.Worker;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.agrona.IoUtil;
import org.agrona.concurrent.UnsafeBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A throw-away cluster inside this process, run for a moment as the node starts, so that the JIT has compiled the
 * leader's code by the time a follower needs it. It has its own ID, keys, loopback address and folder in shared memory.
 */
final class Rehearsal implements Publisher.Listener, AutoCloseable {
    private static final Duration LENGTH = Duration.ofMillis(1500);
    private static final Duration BETWEEN_HANDOVERS = Duration.ofMillis(300);
    private static final int NODES = 3;
    private static final int CONNECTIONS = 6;
    private static final int MAX_BURST = 24;

    private final SecureRandom secureRandom = new SecureRandom();
    private final RandomGenerator random = new SplittableRandom(secureRandom.nextLong());
    private final UnsafeBuffer payload = new UnsafeBuffer(new byte[200]);
    private final ArrayDeque<Runnable> closers = new ArrayDeque<>();
    private final List<Node> nodes = new ArrayList<>();
    private final List<Worker> workers = new ArrayList<>();
    private final List<Connection> connections = new ArrayList<>();
    private final List<Publisher> publishers = new ArrayList<>();

    private Rehearsal() {}

    /** A rehearsal that fails costs only speed, so the node starts anyway. */
    static void run(Cluster real, int id, BooleanSupplier isCalledOff) {
        if (isCalledOff.getAsBoolean()) {
            return;
        }
        PrintStream log = System.err;
        Exception failure = null;
        System.setErr(withoutThisThread(log));
        try (Rehearsal rehearsal = new Rehearsal()) {
            rehearsal.found(real, id);
            rehearsal.play(isCalledOff);
        } catch (IOException | RuntimeException e) {
            failure = e;
        } finally {
            System.setErr(log);
        }
        Logger logger = LoggerFactory.getLogger(Rehearsal.class);
        if (failure != null) {
            logger.warn("Could not warm up, so this node will be slow when it first leads: {}", failure.toString());
        } else if (!isCalledOff.getAsBoolean()) {
            logger.info("Node {} has warmed up", id);
        }
    }

    @Override
    public void onSequenced(long seq, long position, boolean duplicate) {}

    @Override
    public void onFailed(long seq, Failure failure) {}

    @Override
    public void close() {
        while (!closers.isEmpty()) {
            closers.pop().run();
        }
    }

    /** The whole rehearsal is on one thread, and the real node may be logging on its own. */
    private static PrintStream withoutThisThread(PrintStream log) {
        Thread muted = Thread.currentThread();
        return new PrintStream(log, true, log.charset()) {
            @Override
            public void write(byte[] bytes, int offset, int length) {
                if (Thread.currentThread() != muted) {
                    super.write(bytes, offset, length);
                }
            }
        };
    }

    private void found(Cluster real, int id) throws IOException {
        // Inside the real cluster's folder, so that what a kill leaves behind is found again.
        Path folder =
                new HostMemory(Hosts.sharedMemoryFolder(real)).makeFolder().resolve("rehearsal-" + id);
        IoUtil.delete(folder.toFile(), false);
        Files.createDirectories(
                folder, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        closers.push(() -> IoUtil.delete(folder.toFile(), false));
        Key key = Key.found(secureRandom.nextLong(), secureRandom);
        int port = Address.port(real.peerAddress(id));
        String network = "127." + random.nextInt(128, 255) + "." + random.nextInt(256) + ".";
        List<String> endpoints = IntStream.rangeClosed(1, NODES)
                .mapToObj(i -> network + i + ":" + port)
                .toList();
        Map<String, String> settings = Map.of(
                "segment", "1MiB",
                "lanes", "1",
                "disk_budget", "8MiB",
                "expire_by_size", "true",
                "election_timeout", "60ms",
                "shared_memory", folder.toString());
        ClusterFile.write(folder.resolve(ClusterFile.NAME), key.clusterId(), endpoints, List.of(), settings);
        Cluster cluster = ClusterFile.read(folder.resolve(ClusterFile.NAME));
        Host host = Hosts.of(cluster);
        for (int node = 0; node < NODES; node++) {
            FolderDisk disk = new FolderDisk(folder.resolve("node-" + node));
            closers.push(disk::close);
            Node.format(cluster, node, disk, host.memory());
            nodes.add(new Node(host, cluster, key, node, disk, null, StartMode.NORMAL));
            closers.push(nodes.getLast()::close);
            workers.addAll(nodes.getLast().workers());
        }
        connect(host, cluster, key.issue(new Grant(1, Grant.Role.ADMIN, 0, CONNECTIONS)));
    }

    private void connect(Host host, Cluster cluster, Key key) {
        Network network = host.networks().get();
        closers.push(network::close);
        for (int client = 0; client < CONNECTIONS; client++) {
            Via via = client == 0 ? Via.SHM : Via.UDP;
            Connection.Options options = new Connection.Options(via, LENGTH.toNanos(), 128 << 10);
            connections.add(new Connection(host, network, cluster, key, options));
            closers.push(connections.getLast()::close);
            publishers.add(connections.getLast().publisher(client, this));
        }
    }

    private void play(BooleanSupplier isCalledOff) {
        Deadline handover = new Deadline(BETWEEN_HANDOVERS);
        for (Deadline end = new Deadline(LENGTH); !end.hasPassed() && !isCalledOff.getAsBoolean(); ) {
            Publisher publisher = publishers.get(random.nextInt(CONNECTIONS));
            for (int left = 1 + random.nextInt(1 + random.nextInt(MAX_BURST)); left > 0; left--) {
                publisher.offer(payload, 0, 1 + random.nextInt(payload.capacity()));
            }
            connections.forEach(Connection::poll);
            workers.forEach(Worker::doWork);
            if (handover.hasPassed() && publisher.state() == Publisher.State.OPEN && publisher.lastSequenced() > 0) {
                handover = new Deadline(BETWEEN_HANDOVERS);
                var _ = connections.getLast().stepDown(nodes.getFirst().state().epoch(), -1);
            }
        }
    }
}
