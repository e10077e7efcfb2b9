package io.kestrel.cli.serve;

import io.kestrel.cli.cluster.Operator;
import io.kestrel.client.Cluster;
import io.kestrel.client.KestrelException;
import io.kestrel.client.status.NodeState;
import io.kestrel.log.ClusterVersion;
import io.kestrel.log.Counter;
import io.kestrel.transport.Key;
import io.kestrel.transport.VersionRange;
import java.time.Duration;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Keeps a node out of a running cluster whose version is older than this release speaks. Such a cluster may have programs
 * that this node would turn away. The check only asks the peers, so a refused node can go back to its earlier release.
 * A cluster whose nodes were all stopped and upgraded has no such peer, and opens at any version.
 */
final class UpgradeCheck {
    /** Long enough for a peer of another wire version to be probed. Only a start beside no upgraded peer waits for it all. */
    private static final Duration PATIENCE = Duration.ofMillis(700);

    private static final int OLDEST = VersionRange.CURRENT.oldest();

    private UpgradeCheck() {}

    static void requireJoinable(Cluster cluster, Key nodeKey) {
        objection(new Operator(cluster, nodeKey.asClient()).survey(UpgradeCheck::admits, PATIENCE))
                .ifPresent(sentence -> {
                    throw new KestrelException(sentence);
                });
    }

    /** A recovering peer is no evidence, as it may have yet to copy the raise. */
    static Optional<String> objection(Operator.Answers answers) {
        Stream<Integer> notRaised = answers.inGoodStanding().stream().map(NodeState::node);
        Stream<Integer> tooOld = answers.otherVersions().entrySet().stream()
                .filter(peer -> peer.getValue().newest() < OLDEST)
                .map(peer -> peer.getKey());
        return Stream.concat(tooOld, notRaised)
                .findFirst()
                .filter(_ -> !admits(answers))
                .map(id -> "Node " + id + " runs an earlier release in a cluster whose version is below " + OLDEST
                        + ", so this node has not started, and its folder is untouched; run `kestrel raise-version --yes` while every node"
                        + " has wire version " + OLDEST + ", or stop all nodes and upgrade them together.");
    }

    private static boolean admits(Operator.Answers answers) {
        return answers.nodes().stream()
                .flatMap(Optional::stream)
                .map(NodeState::counters)
                .anyMatch(peer -> peer.getOrDefault(Counter.CLUSTER_VERSION, 0L) >= OLDEST
                        || peer.getOrDefault(Counter.NODE_VERSION, 0L) >= ClusterVersion.NEWEST);
    }
}
