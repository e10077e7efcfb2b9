package io.kestrel.cli.serve;

import io.kestrel.archive.os.FolderDisk;
import io.kestrel.cli.process.Deadline;
import io.kestrel.client.Cluster;
import io.kestrel.client.Connection;
import io.kestrel.client.Failure;
import io.kestrel.client.Publisher;
import io.kestrel.client.Via;
import io.kestrel.client.os.ClusterFile;
import io.kestrel.client.os.Hosts;
import io.kestrel.client.status.NodeState;
import io.kestrel.log.Counter;
import io.kestrel.log.os.HostMemory;
import io.kestrel.server.Node;
import io.kestrel.server.replica.DiskWriterWorker;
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
 * A throw-away cluster inside this process, run for a few seconds as the node starts, so that the JIT has compiled the
 * leader's code by the time a follower needs it. It has its own ID, keys, loopback address and folder in shared memory.
 */
final class Rehearsal implements Publisher.Listener, AutoCloseable {
    /** The JIT goes by counts of calls, so the length is a count too. See journal/a-compiled-leader.md. */
    private static final int EPOCHS = 80;

    private static final int STEPS_PER_EPOCH = 60;
    /** On a host that is short of cores, the node starts less warm rather than later. */
    private static final Duration MAX_LENGTH = Duration.ofSeconds(5);

    private static final int MAX_BACKLOG = 400;
    /** In one epoch of this many the disks stall, until the leader has had to queue what it cannot commit. */
    private static final int EPOCHS_PER_STALL = 8;

    private static final int STALL_STEPS = 150;
    /** Most workers are not on a message's path, and would take most of the time. */
    private static final int STEPS_PER_BACKGROUND_CYCLE = 16;

    private static final int NOBODY = -1;
    private static final int NODES = 3;
    private static final int CONNECTIONS = 6;
    private static final int MAX_BURST = 24;

    private final SecureRandom secureRandom = new SecureRandom();
    private final RandomGenerator random = new SplittableRandom(secureRandom.nextLong());
    private final UnsafeBuffer payload = new UnsafeBuffer(new byte[200]);
    private final ArrayDeque<Runnable> closers = new ArrayDeque<>();
    private final List<Node> nodes = new ArrayList<>();
    private final List<List<Worker>> workers = new ArrayList<>();
    private final List<Connection> connections = new ArrayList<>();
    private final List<Publisher> publishers = new ArrayList<>();

    private long acknowledged;
    private long steps;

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
    public void onSequenced(long seq, long position, boolean duplicate) {
        acknowledged++;
    }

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
            workers.add(nodes.getLast().workers());
        }
        connect(host, cluster, key.issue(new Grant(1, Grant.Role.ADMIN, 0, CONNECTIONS)));
    }

    private void connect(Host host, Cluster cluster, Key key) {
        Network network = host.networks().get();
        closers.push(network::close);
        for (int client = 0; client < CONNECTIONS; client++) {
            Via via = client == 0 ? Via.SHM : Via.UDP;
            Connection.Options options = new Connection.Options(via, MAX_LENGTH.toNanos(), 128 << 10);
            connections.add(new Connection(host, network, cluster, key, options));
            closers.push(connections.getLast()::close);
            publishers.add(connections.getLast().publisher(client, this));
        }
    }

    /** The leader changes many times, by turns with a hand-over and with a death, as the JIT compiles only what has run often. */
    private void play(BooleanSupplier isCalledOff) {
        Deadline end = new Deadline(MAX_LENGTH);
        BooleanSupplier isOver = () -> end.hasPassed() || isCalledOff.getAsBoolean();
        for (int change = 0; change < EPOCHS && !isOver.getAsBoolean(); change++) {
            long before = acknowledged;
            while (acknowledged == before && !isOver.getAsBoolean()) {
                step(NOBODY, true);
            }
            for (int left = STEPS_PER_EPOCH; left > 0; left--) {
                step(NOBODY, true);
            }
            if (change % EPOCHS_PER_STALL == 1) {
                stallDisks();
            }
            NodeState state = nodes.getFirst().state();
            boolean dies = change % 2 == 0 && state.leader() != NOBODY;
            if (dies) {
                nodes.forEach(node -> node.onDeathNotice(state.leader()));
            } else {
                var _ = connections.getLast().stepDown(state.epoch(), NOBODY);
            }
            long won = electionsWon();
            while (electionsWon() == won && !isOver.getAsBoolean()) {
                step(dies ? state.leader() : NOBODY, true);
            }
            // The next leader meets a backlog, as a real one does.
            publishers.forEach(publisher -> offer(publisher, dies ? random.nextInt(MAX_BACKLOG) : 0));
        }
    }

    private void stallDisks() {
        for (int left = STALL_STEPS; left > 0; left--) {
            publishers.forEach(publisher -> offer(publisher, random.nextInt(MAX_BURST / 2)));
            step(NOBODY, false);
        }
    }

    private long electionsWon() {
        return nodes.stream()
                .mapToLong(node -> node.counters().get(Counter.ELECTIONS_WON))
                .sum();
    }

    /** Runs one cycle of the clients, and of every node but that one. */
    private void step(int deadNode, boolean disksWork) {
        offer(publishers.get(random.nextInt(CONNECTIONS)), 1 + random.nextInt(1 + random.nextInt(MAX_BURST)));
        connections.forEach(Connection::poll);
        boolean isBackgroundsTurn = steps++ % STEPS_PER_BACKGROUND_CYCLE == 0;
        for (int node = 0; node < NODES; node++) {
            for (Worker worker : workers.get(node)) {
                boolean isHeld = node == deadNode || (!disksWork && worker instanceof DiskWriterWorker);
                if (!isHeld && (isBackgroundsTurn || worker.latencyMatters())) {
                    worker.doWork();
                }
            }
        }
    }

    private void offer(Publisher publisher, int messages) {
        for (int left = messages; left > 0; left--) {
            publisher.offer(payload, 0, 1 + random.nextInt(payload.capacity()));
        }
    }
}
