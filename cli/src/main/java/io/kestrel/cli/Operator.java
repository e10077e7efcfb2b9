package io.kestrel.cli;

import io.kestrel.client.Cluster;
import io.kestrel.client.Connection;
import io.kestrel.client.KestrelException;
import io.kestrel.client.os.Hosts;
import io.kestrel.client.status.NodeState;
import io.kestrel.client.status.StatusClient;
import io.kestrel.transport.Host;
import io.kestrel.transport.Key;
import io.kestrel.transport.Network;
import io.kestrel.transport.VersionRange;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Asks a running cluster about itself and gives it commands, and waits for the answers. */
final class Operator {
    private final Cluster cluster;
    private final Key key;
    private final Host host;

    /**
     * What the nodes said to one inquiry.
     *
     * @param otherVersions by node ID, the wire versions of the nodes that this program cannot talk to
     */
    record Answers(
            List<Optional<NodeState>> nodes,
            Optional<NodeState> leader,
            SortedMap<Integer, VersionRange> otherVersions) {
        Answers(List<Optional<NodeState>> nodes, Optional<NodeState> leader) {
            this(nodes, leader, new TreeMap<>());
        }

        /** A sentence that names the first node of another wire version, if there is one. */
        Optional<String> versionMismatch() {
            return Optional.ofNullable(otherVersions.firstEntry())
                    .map(first -> first.getValue().describeMismatch("Node " + first.getKey()) + ".");
        }

        /** There is a leader, and every node is in good standing. */
        boolean isHealthy() {
            return leader.isPresent() && inGoodStanding().size() == nodes.size();
        }

        void requireAny() {
            if (nodes.stream().allMatch(Optional::isEmpty)) {
                throw new KestrelException(
                        versionMismatch()
                                .orElse(
                                        "No node answered; check that the cluster runs, that this cluster file is its own, and that this key is still valid."));
            }
        }

        List<NodeState> inGoodStanding() {
            return nodes.stream()
                    .flatMap(Optional::stream)
                    .filter(state -> state.role() != NodeState.Role.RECOVERING)
                    .toList();
        }
    }

    Operator(Cluster cluster, Key key) {
        this.cluster = cluster;
        this.key = key;
        this.host = Hosts.of(cluster);
    }

    /** Asks until the answers are enough or the time is up. */
    Answers survey(Predicate<Answers> enough, Duration limit) {
        try (Network network = host.networks().get();
                StatusClient statusClient = new StatusClient(host, network, cluster, key)) {
            statusClient.poll();
            for (Deadline deadline = new Deadline(limit); ; network.await(StatusClient.PATIENCE_NS)) {
                boolean last = deadline.hasPassed();
                statusClient.poll();
                SortedMap<Integer, VersionRange> otherVersions = new TreeMap<>();
                IntStream.range(0, cluster.size())
                        .filter(id -> statusClient.state(id).isEmpty())
                        .forEach(id ->
                                statusClient.otherVersions(id).ifPresent(theirs -> otherVersions.put(id, theirs)));
                Answers answers = new Answers(
                        IntStream.range(0, cluster.size())
                                .mapToObj(statusClient::state)
                                .toList(),
                        statusClient.confirmedLeader(),
                        otherVersions);
                if (last || enough.test(answers)) {
                    return answers;
                }
            }
        }
    }

    /** Asks until every node has answered and a leader is confirmed, or the time is up. */
    Answers surveyAll(Duration limit) {
        return survey(some -> some.leader().isPresent() && some.nodes().stream().allMatch(Optional::isPresent), limit);
    }

    /** A leader that a majority confirmed after this call began. */
    NodeState requireLeader(Duration limit) {
        Answers answers = survey(some -> some.leader().isPresent(), limit);
        answers.requireAny();
        return answers.leader()
                .orElseThrow(() -> new KestrelException(answers.versionMismatch()
                        .orElse("The cluster has no leader that a majority confirms; see `kestrel status`.")));
    }

    /** Sends one of {@link Connection}'s commands, and waits until the leader has done it. */
    void command(Function<Connection, CompletableFuture<Void>> command, Duration limit) {
        try (Network network = host.networks().get();
                Connection connection = new Connection(host, network, cluster, key, Connection.Options.DEFAULTS)) {
            CompletableFuture<Void> done = command.apply(connection);
            for (Deadline deadline = new Deadline(limit); !done.isDone() && !deadline.hasPassed(); ) {
                if (connection.poll() == 0) {
                    network.await(Math.min(connection.patienceNs(), StatusClient.PATIENCE_NS));
                }
            }
            if (!done.isDone()) {
                throw new KestrelException(
                        connection
                                .rejection()
                                .map(why -> "A node turned this away, as " + why.advice() + ".")
                                .or(() -> connection
                                        .versionMismatch()
                                        .map(why -> "No leader confirmed that, though it may yet take effect: " + why
                                                + "."))
                                .orElse(
                                        "No majority confirmed that in time, though it may yet take effect; check `kestrel status`, then try again."));
            }
            if (done.isCompletedExceptionally()) {
                throw new KestrelException(done.exceptionNow().getMessage(), done.exceptionNow());
            }
        }
    }
}
