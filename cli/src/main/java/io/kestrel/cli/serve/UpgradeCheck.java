package io.kestrel.cli.serve;

import io.kestrel.archive.Segments;
import io.kestrel.cli.cluster.Operator;
import io.kestrel.client.Cluster;
import io.kestrel.client.KestrelException;
import io.kestrel.client.status.NodeState;
import io.kestrel.log.Batch;
import io.kestrel.log.Chain;
import io.kestrel.log.ClusterVersion;
import io.kestrel.log.Counter;
import io.kestrel.log.Geometry;
import io.kestrel.transport.Key;
import io.kestrel.transport.VersionRange;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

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

    static void requireJoinable(Cluster cluster, Key nodeKey, Path data) {
        Operator.Answers answers = new Operator(cluster, nodeKey.asClient()).survey(UpgradeCheck::admits, PATIENCE);
        unraisedPeer(answers, () -> isLogTooOld(data, cluster.settings().geometry()))
                .ifPresent(id -> {
                    throw new KestrelException(
                            "Node " + id + " runs an earlier release in a cluster whose version is below " + OLDEST
                                    + ", so this node has not started, and its folder is untouched; upgrade every node to 0.3.0 and run its"
                                    + " `kestrel raise-version --yes`, or stop all nodes and upgrade them together.");
                });
    }

    /**
     * A recovering peer is no evidence, as it may have yet to copy the raise, and neither is an answer that omits the version.
     * A peer of 0.2.0 shows itself only to a version probe, whose answer anybody could forge. That answer therefore counts only if
     * this node's own log shows that the cluster still admitted such a peer.
     */
    static Optional<Integer> unraisedPeer(Operator.Answers answers, BooleanSupplier isOwnLogTooOld) {
        Optional<Integer> proven = answers.inGoodStanding().stream()
                .filter(peer -> isTooOld(peer.counters().getOrDefault(Counter.CLUSTER_VERSION, 0L)))
                .map(NodeState::node)
                .findFirst();
        return admits(answers)
                ? Optional.empty()
                : proven.or(() -> answers.otherVersions().entrySet().stream()
                        .filter(peer -> peer.getValue().newest() < OLDEST)
                        .map(Map.Entry::getKey)
                        .findFirst()
                        .filter(_ -> isOwnLogTooOld.getAsBoolean()));
    }

    /** 0 stands for a version that is unknown. */
    private static boolean isTooOld(long version) {
        return version > 0 && version < OLDEST;
    }

    /** Reads the newest segment that holds any of the log. Later files are spares. */
    private static boolean isLogTooOld(Path data, Geometry geometry) {
        return Stream.of(Objects.requireNonNullElse(data.toFile().list(), new String[0]))
                .map(Segments::positionOf)
                .filter(segment -> segment >= 0)
                .sorted(Comparator.reverseOrder())
                .map(segment -> versionIn(data.resolve(Segments.name(segment)), segment, geometry))
                .filter(version -> version > 0)
                .limit(1)
                .anyMatch(UpgradeCheck::isTooOld);
    }

    /** The highest version that the segment states, or 0 if it cannot be read. */
    private static long versionIn(Path file, long segment, Geometry geometry) {
        long version = 0;
        try (FileChannel channel = FileChannel.open(file)) {
            DirectBuffer bytes = new UnsafeBuffer(channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size()));
            Chain chain = new Chain(geometry);
            chain.startAt(segment);
            for (int at = 0;
                    chain.extend(bytes, at, bytes.capacity() - at) == Chain.Link.JOINED;
                    at += chain.batch().length()) {
                for (Batch batch = chain.batch(); batch.nextFrame(); ) {
                    version = Math.max(version, ClusterVersion.statedBy(batch));
                }
            }
        } catch (IOException _) {
            return 0;
        }
        return version;
    }

    private static boolean admits(Operator.Answers answers) {
        return answers.nodes().stream()
                .flatMap(Optional::stream)
                .map(NodeState::counters)
                .anyMatch(peer -> peer.getOrDefault(Counter.CLUSTER_VERSION, 0L) >= OLDEST
                        || peer.getOrDefault(Counter.NODE_VERSION, 0L) >= ClusterVersion.NEWEST);
    }
}
