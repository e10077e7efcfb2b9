package io.kestrel.cli.trial;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.kestrel.cli.admin.FormatCommand;
import io.kestrel.cli.admin.InitCommand;
import io.kestrel.cli.cluster.ClusterOption;
import io.kestrel.cli.cluster.Operator;
import io.kestrel.cli.process.Deadline;
import io.kestrel.cli.process.Errors;
import io.kestrel.cli.process.Launcher;
import io.kestrel.cli.process.Output;
import io.kestrel.cli.process.Termination;
import io.kestrel.cli.process.UsageException;
import io.kestrel.client.Cluster;
import io.kestrel.client.KestrelException;
import io.kestrel.client.os.ClusterFile;
import io.kestrel.client.os.Endpoint;
import io.kestrel.client.os.KeyFile;
import io.kestrel.client.os.OperatorFile;
import io.kestrel.client.status.NodeState;
import io.kestrel.log.DiskState;
import io.kestrel.log.MemberList;
import io.kestrel.transport.Address;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "dev",
        description = "Run a cluster on this machine, one process a node, until Ctrl-C.",
        footer = {
            "",
            "Run again, it carries on with the same data; delete the folder to start afresh.",
            "Each node keeps about 2 GiB of the stream, and drops the oldest beyond that.",
            "",
            "Example:",
            "  kestrel dev --nodes 5 --dir /tmp/five --port 9000"
        })
public final class DevCommand implements Callable<Integer> {
    private static final String HOST = "127.0.0.1";
    private static final int DEFAULT_NODES = 3;
    private static final int DEFAULT_PORT = 7400;
    private static final Duration START_PATIENCE = Duration.ofMinutes(2);
    private static final Duration LOOK_AROUND = Duration.ofMillis(500);
    /** Small and quiet enough for a laptop or a container, where the nodes share cores with everything else. */
    private static final Map<String, String> SETTINGS = Map.of(
            "segment", "4MiB",
            "disk_budget", "2GiB",
            "expire_by_size", "true",
            "lanes", "1",
            "spin", "0",
            "election_timeout", "100ms");

    @Option(names = "--nodes", paramLabel = "3|5", description = "Default: " + DEFAULT_NODES + ".")
    Integer size;

    @Option(names = "--dir", paramLabel = "D", description = "Where to keep everything. Default: ~/.kestrel/dev.")
    Path folder = ClusterOption.devFolder();

    @Option(
            names = "--port",
            paramLabel = "P",
            description = "Node 0's port; each next node's is 20 higher. Default: " + DEFAULT_PORT + ".")
    Integer port;

    @Option(names = "--set", paramLabel = "NAME=VALUE", description = "A setting for a new cluster's file.")
    Map<String, String> settings = new LinkedHashMap<>();

    /**
     * Lets a copied cluster start. Off, because the nodes cannot tell a current copy from an old one. Turn it on once,
     * after moving the folder of a stopped cluster. See journal/copied-folders.md.
     */
    @Option(
            names = "--moved",
            description =
                    "If a start has asked for this: the folder is a copy that was made after the cluster last ran.")
    boolean wasMoved;

    @Mixin
    Output output;

    @Override
    public Integer call() throws IOException {
        if (size != null && size != 3 && size != 5) {
            throw new UsageException("A cluster has 3 or 5 nodes; give --nodes one of those.");
        }
        Path file = folder.toAbsolutePath().normalize().resolve(ClusterFile.NAME);
        CompletableFuture<Void> stop = Termination.intercept();
        Cluster cluster = Files.notExists(file) ? found(file) : reopen(file);
        try (DevNodes nodes = new DevNodes(file, wasMoved ? List.of("--moved") : List.of())) {
            for (int id = 0; id < cluster.size(); id++) {
                nodes.start(id);
            }
            Operator operator = new Operator(cluster, KeyFile.read(file.resolveSibling(KeyFile.OPERATOR)));
            awaitReady(operator, nodes, stop).ifPresent(leader -> announce(file, operator.cluster(), nodes, leader));
            nodes.reportDeathsUntil(stop);
        }
        return 0;
    }

    /** The cluster file gets its name last, so that one that exists always has formatted folders beside it. */
    private Cluster found(Path file) throws IOException {
        int count = Objects.requireNonNullElse(size, DEFAULT_NODES);
        int first = Objects.requireNonNullElse(port, DEFAULT_PORT);
        if (first < 1 || first > 0x10000 - count * Cluster.PORTS) {
            throw new UsageException("The nodes' ports do not fit from " + first + " upward; choose another --port.");
        }
        if (Files.exists(DevNodes.dataFolder(file, 0))) {
            throw new KestrelException(
                    file.getParent() + " holds data but no cluster file; delete it, or choose another --dir.");
        }
        List<Endpoint> endpoints = IntStream.range(0, count)
                .mapToObj(id -> new Endpoint(HOST, first + id * Cluster.PORTS))
                .toList();
        endpoints.forEach(endpoint -> requireFree(endpoint.resolve(), "choose another --port"));
        Map<String, String> all = new HashMap<>(SETTINGS);
        all.putAll(settings);
        Path draft = file.resolveSibling(ClusterFile.NAME + ".new");
        InitCommand.found(draft, endpoints, List.of(), all);
        Cluster cluster = ClusterFile.read(draft);
        for (int id = 0; id < count; id++) {
            FormatCommand.format(cluster, id, DevNodes.dataFolder(file, id), false);
        }
        OperatorFile.rename(draft, file);
        return cluster;
    }

    private Cluster reopen(Path file) {
        Cluster cluster = ClusterFile.read(file);
        int firstPort = Address.port(cluster.peerAddress(0));
        if ((size != null && size != cluster.size()) || (port != null && port != firstPort)) {
            throw new KestrelException(file + " has " + cluster.size() + " nodes from port " + firstPort
                    + "; leave --nodes and --port out to carry on with it, or choose another --dir.");
        }
        if (!settings.isEmpty()) {
            Errors.say("--set applies only to a new cluster; edit " + file + " instead");
        }
        // Otherwise the nodes of another `dev` on this folder would answer, and pass for these.
        cluster.nodes().forEach(address -> requireFree(address, "see with `kestrel status` whether this cluster runs"));
        return cluster;
    }

    private static void requireFree(long address, String remedy) {
        try {
            new DatagramSocket(new InetSocketAddress(Address.host(address), Address.port(address))).close();
        } catch (IOException e) {
            throw new KestrelException(
                    "Cannot use " + Address.toString(address) + " (" + e.getMessage() + "); stop what has it, or "
                            + remedy + ".",
                    e);
        }
    }

    /** Returns the leader, or nothing if asked to stop first. */
    private static Optional<NodeState> awaitReady(Operator operator, DevNodes nodes, CompletableFuture<Void> stop) {
        int founders = operator.cluster().size();
        for (Deadline deadline = new Deadline(START_PATIENCE); !stop.isDone(); ) {
            nodes.requireAllAlive();
            Operator.Answers answers = operator.survey(some -> isReady(some, founders), LOOK_AROUND);
            if (isReady(answers, founders)) {
                return answers.leader();
            }
            List<Integer> own = ownVoters(answers.members(), founders);
            if (!own.isEmpty()
                    && own.stream()
                            .map(answers::of)
                            .allMatch(node -> node.isPresent() && node.get().disk() == DiskState.COPIED)) {
                throw new KestrelException(
                        "This folder is a copy, and may be an old one; add --moved to carry on from it all the same.");
            }
            if (deadline.hasPassed()) {
                throw new KestrelException(
                        "The nodes did not become ready in time; see their logs in the folder, and start any member that you have added.");
            }
        }
        return Optional.empty();
    }

    private static boolean isReady(Operator.Answers answers, int founders) {
        return answers.leader().isPresent()
                && answers.inGoodStanding().stream()
                        .map(NodeState::node)
                        .toList()
                        .containsAll(ownVoters(answers.members(), founders));
    }

    /** The founders that are still members. Whoever has added another member runs that one. */
    private static List<Integer> ownVoters(MemberList members, int founders) {
        return members.voterIds().stream().filter(id -> id < founders).toList();
    }

    private void announce(Path file, Cluster cluster, DevNodes nodes, NodeState leader) {
        ObjectNode json = Output.object().put("event", "ready").put("cluster", file.toString());
        ArrayNode members = json.put("leader", leader.node()).putArray("nodes");
        List<Integer> own = ownVoters(cluster.memberList(), cluster.size());
        StringBuilder text = new StringBuilder(
                "ready: %d nodes, led by node %d; the cluster file is %s\n".formatted(own.size(), leader.node(), file));
        for (int id : own) {
            String address = Address.toString(cluster.peerAddress(id));
            members.addObject().put("id", id).put("pid", nodes.pid(id)).put("address", address);
            text.append("  node %d  pid %d  %s  log %s\n".formatted(id, nodes.pid(id), address, nodes.log(id)));
        }
        String flag = file.equals(ClusterOption.defaultFile()) ? "" : " --cluster " + Launcher.quote(file.toString());
        String kill = own.contains(leader.node()) ? "\n  kill -9 " + nodes.pid(leader.node()) + "    # the leader" : "";
        text.append("""

                Try these in another terminal:
                  echo hello | %1$s pub --client 1%2$s
                  %1$s sub --from start%2$s
                  %1$s status%2$s%3$s

                Ctrl-C stops the cluster.\
                """.formatted(Launcher.asTyped(), flag, kill));
        output.print(text.toString(), json);
    }
}
