package io.kestrel.cli.cluster;

import io.kestrel.cli.process.Deadline;
import io.kestrel.client.Cluster;
import io.kestrel.client.Connection;
import io.kestrel.client.KestrelException;
import io.kestrel.client.os.Hosts;
import io.kestrel.client.status.AdminChange;
import io.kestrel.client.status.AdminClient;
import io.kestrel.client.status.MemberChangeClient;
import io.kestrel.client.status.NodeState;
import io.kestrel.client.status.StatusClient;
import io.kestrel.consensus.Membership;
import io.kestrel.log.Counter;
import io.kestrel.log.MemberChange;
import io.kestrel.log.MemberChange.Verdict;
import io.kestrel.log.MemberList;
import io.kestrel.transport.Host;
import io.kestrel.transport.Key;
import io.kestrel.transport.Network;
import io.kestrel.transport.VersionRange;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Asks a running cluster about itself and gives it commands, and waits for the answers. */
public final class Operator {

    private final Key key;
    private final Host host;
    private Cluster cluster;

    /**
     * What the nodes said to one inquiry.
     *
     * @param nodes by ID; empty for a node that is silent, or no member
     * @param lags by ID, how far the leader says that each member trails
     * @param otherVersions by node ID, the wire versions of the nodes that this program cannot talk to
     */
    public record Answers(
            List<Optional<NodeState>> nodes,
            Optional<NodeState> leader,
            SortedMap<Integer, VersionRange> otherVersions,
            MemberList members,
            Map<Integer, Duration> lags,
            boolean isKeyRevoked) {
        /** Of a cluster that has only its founders. */
        public Answers(
                List<Optional<NodeState>> nodes,
                Optional<NodeState> leader,
                SortedMap<Integer, VersionRange> otherVersions) {
            this(nodes, leader, otherVersions, MemberList.ofFounders(nodes.size()), Map.of(), false);
        }

        public Answers(List<Optional<NodeState>> nodes, Optional<NodeState> leader) {
            this(nodes, leader, new TreeMap<>());
        }

        public Optional<NodeState> of(int id) {
            return id < nodes.size() ? nodes.get(id) : Optional.empty();
        }

        /** A sentence that names the first node of another wire version, if there is one. */
        Optional<String> versionMismatch() {
            return Optional.ofNullable(otherVersions.firstEntry())
                    .map(first -> first.getValue().describeMismatch("Node " + first.getKey()) + ".");
        }

        /** By the leader's word, whether that member has lacked something committed for over a second, as when its disk hangs. */
        public boolean isStalled(int id) {
            return lags.getOrDefault(id, Duration.ZERO).compareTo(Duration.ofSeconds(1)) > 0;
        }

        /** There is a leader, and every voter is in good standing. */
        public boolean isHealthy() {
            return leader.isPresent()
                    && inGoodStanding().size() == members.voterIds().size();
        }

        public void requireUnrevokedKey() {
            if (isKeyRevoked) {
                throw new KestrelException(StatusClient.REVOKED_MESSAGE);
            }
        }

        public void requireAny() {
            requireUnrevokedKey();
            if (nodes.stream().allMatch(Optional::isEmpty)) {
                throw new KestrelException(
                        versionMismatch()
                                .orElse(
                                        "No node answered; check that the cluster runs, that this cluster file is its own, and that this key is still valid."));
            }
        }

        /**
         * The longest retention among the voters, once a majority has told theirs. The operator's own cluster file may have any other.
         */
        public OptionalLong retentionNs() {
            long[] told = members.voterIds().stream()
                    .flatMap(id -> of(id).stream())
                    .mapToLong(state -> state.counters().getOrDefault(Counter.RETENTION_NS, 0L))
                    .filter(retentionNs -> retentionNs > 0)
                    .toArray();
            return told.length < new Membership(members).majoritySize()
                    ? OptionalLong.empty()
                    : Arrays.stream(told).max();
        }

        public List<NodeState> inGoodStanding() {
            return nodes.stream()
                    .flatMap(Optional::stream)
                    .filter(state -> members.isVoter(state.node()) && state.role() != NodeState.Role.RECOVERING)
                    .toList();
        }
    }

    public Operator(Cluster cluster, Key key) {
        this.cluster = cluster;
        this.key = key;
        this.host = Hosts.of(cluster);
    }

    /** With the latest members that any node has told of. */
    public Cluster cluster() {
        return cluster;
    }

    /** As {@link #cluster}, after asking until a leader is confirmed, or for a second. */
    Cluster learnMembers() {
        survey(some -> some.leader().isPresent(), Duration.ofSeconds(1)).requireUnrevokedKey();
        return cluster;
    }

    /** Asks for that change until it is committed, the time is up, or the leader's verdict passes the test. Returns the verdict unless it is committed. */
    public Optional<Verdict> change(MemberChange change, Predicate<Verdict> isFinal, Duration limit) {
        try (Network network = host.networks().get();
                MemberChangeClient client = new MemberChangeClient(host, network, cluster, key, change)) {
            for (Deadline deadline = new Deadline(limit); ; network.await(StatusClient.PATIENCE_NS)) {
                client.poll();
                cluster = client.cluster();
                if (client.isDone() || isFinal.test(client.verdict()) || deadline.hasPassed()) {
                    return client.isDone() ? Optional.empty() : Optional.of(client.verdict());
                }
            }
        }
    }

    /** Asks every member for that change, until the answers are enough or the time is up. Returns the client, which has the answers. */
    public AdminClient administer(AdminChange change, Predicate<AdminClient> enough, Duration limit) {
        try (Network network = host.networks().get();
                AdminClient client = new AdminClient(host, network, cluster, key, change)) {
            for (Deadline deadline = new Deadline(limit); ; network.await(StatusClient.PATIENCE_NS)) {
                client.poll();
                if (enough.test(client) || deadline.hasPassed()) {
                    return client;
                }
            }
        }
    }

    /** Learns the members from a leader, and then asks each for its version, its roots and its outdated clients. */
    public AdminClient takeStock(Duration limit) {
        NodeState _ = requireLeader(limit);
        return administer(
                AdminChange.nothing(0),
                client -> client.isDone() && client.awaited().isEmpty(),
                limit);
    }

    /** Asks until the answers are enough or the time is up. */
    public Answers survey(Predicate<Answers> enough, Duration limit) {
        try (Network network = host.networks().get();
                StatusClient statusClient = new StatusClient(host, network, cluster, key)) {
            statusClient.poll();
            for (Deadline deadline = new Deadline(limit); ; network.await(StatusClient.PATIENCE_NS)) {
                boolean last = deadline.hasPassed();
                statusClient.poll();
                cluster = statusClient.cluster();
                MemberList members = cluster.memberList();
                SortedMap<Integer, VersionRange> otherVersions = new TreeMap<>();
                members.ids().stream()
                        .filter(id -> statusClient.state(id).isEmpty())
                        .forEach(id ->
                                statusClient.otherVersions(id).ifPresent(theirs -> otherVersions.put(id, theirs)));
                Answers answers = new Answers(
                        IntStream.range(0, members.nextId())
                                .mapToObj(id -> statusClient.state(id).filter(_ -> members.contains(id)))
                                .toList(),
                        statusClient.confirmedLeader(),
                        otherVersions,
                        members,
                        members.ids().stream().collect(Collectors.toMap(id -> id, statusClient::lag)),
                        statusClient.isKeyRevoked());
                if (last || answers.isKeyRevoked() || enough.test(answers)) {
                    return answers;
                }
            }
        }
    }

    /** Asks until every node has answered and a leader is confirmed, or the time is up. */
    public Answers surveyAll(Duration limit) {
        return survey(
                some -> some.leader().isPresent()
                        && some.members().ids().stream().map(some::of).allMatch(Optional::isPresent),
                limit);
    }

    /** A leader that a majority confirmed after this call began. */
    public NodeState requireLeader(Duration limit) {
        Answers answers = survey(some -> some.leader().isPresent(), limit);
        answers.requireAny();
        return answers.leader()
                .orElseThrow(() -> new KestrelException(answers.versionMismatch()
                        .orElse("The cluster has no leader that a majority confirms; see `kestrel status`.")));
    }

    /** Sends one of {@link Connection}'s commands, and waits until the leader has done it. */
    public void command(Function<Connection, CompletableFuture<Void>> command, Duration limit) {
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
