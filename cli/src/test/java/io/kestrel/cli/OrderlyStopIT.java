package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.status.NodeState;
import io.kestrel.log.ClusterVersion;
import io.kestrel.log.Counter;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

class OrderlyStopIT {
    private static final String TWELVE_MEGABYTES = ("x".repeat(3999) + "\n").repeat(3000);

    @Test
    void nodeThatTheMajorityNeedsStopsOnlyOnceTheReturningOneIsLevel() {
        try (ProcessCluster cluster = ProcessCluster.started(3, "replay_per_second=1536KiB")) {
            int returning = (cluster.leader() + 1) % 3;
            Run stopping = cluster.node((returning + 1) % 3);
            long end = leaveCatchingUp(cluster, returning);

            stopping.terminate().succeeds();

            assertThat(stateOf(cluster, returning, _ -> true).durable())
                    .isGreaterThan(end - cluster.cluster.settings().segmentBytes());
            assertThat(stopping.stderr()).contains("is needed for a majority");
        }
    }

    @Test
    void nodeThatIsCatchingUpOrHasNobodyToWaitForStopsAtOnce() {
        try (ProcessCluster cluster = ProcessCluster.started(3, "replay_per_second=1MiB")) {
            int returning = (cluster.leader() + 1) % 3;
            long _ = leaveCatchingUp(cluster, returning);

            for (int id : List.of(returning, (returning + 1) % 3, (returning + 2) % 3)) {
                Run node = cluster.node(id);
                assertThat(node.terminate().succeeds().stderr()).doesNotContain("is needed for a majority");
            }
        }
    }

    @Test
    void nodeRestartsAndTellsEveryCounterAtTheLeastMtu() {
        try (ProcessCluster cluster = ProcessCluster.started(3, "mtu=576")) {
            int follower = (cluster.leader() + 1) % 3;
            cluster.node(follower).terminate().succeeds();

            cluster.start(follower);

            NodeState state = stateOf(cluster, follower, it -> it.isReady(cluster.cluster.settings()));
            assertThat(state.counters()).containsOnlyKeys(Counter.values()).containsEntry(Counter.NODE_VERSION, (long)
                    ClusterVersion.NEWEST);
        }
    }

    /** Returns the position that the node has to reach. */
    private static long leaveCatchingUp(ProcessCluster cluster, int id) {
        cluster.kill(List.of(id));
        cluster.publish(1, TWELVE_MEGABYTES);
        long end = cluster.leaderState().commit();
        cluster.start(id);
        NodeState _ = stateOf(cluster, id, state -> state.isCatchingUp(cluster.cluster.settings()));
        return end;
    }

    private static NodeState stateOf(ProcessCluster cluster, int id, Predicate<NodeState> wanted) {
        return cluster.await(
                        "node " + id, answers -> answers.of(id).filter(wanted).isPresent())
                .of(id)
                .orElseThrow();
    }
}
