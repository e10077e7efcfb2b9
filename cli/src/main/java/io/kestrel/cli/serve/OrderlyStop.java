package io.kestrel.cli.serve;

import io.kestrel.cli.process.Deadline;
import io.kestrel.client.status.NodeState;
import io.kestrel.server.Node;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.LoggerFactory;

/** What a node finishes before it stops, while its threads still run. */
final class OrderlyStop {
    private static final Duration HAND_OVER_PATIENCE = Duration.ofSeconds(1);
    /** Half of the time that a process has to end after SIGTERM. */
    private static final Duration FLUSH_PATIENCE = Duration.ofSeconds(10);
    /** A leader that stays uploads the rest, at the latest when it stops itself. */
    private static final Duration FOLLOWERS_FLUSH_PATIENCE = Duration.ofSeconds(2);

    private static final long POLL_NS = TimeUnit.MILLISECONDS.toNanos(2);

    private OrderlyStop() {}

    /** A leader gives up its role before its successor has won, and may be needed for the vote. */
    static void handOver(Node node, int id) {
        boolean led = node.state().role() == NodeState.Role.LEADER;
        node.retire();
        Deadline deadline = new Deadline(HAND_OVER_PATIENCE);
        while (led && !followsAnother(node, id) && !deadline.hasPassed()) {
            LockSupport.parkNanos(POLL_NS);
        }
    }

    /** A stopped cluster uploads nothing, so its last messages would otherwise be only on its disks until it runs again. */
    static void flushToColdTier(Node node, int id) {
        Deadline asFollower = new Deadline(FOLLOWERS_FLUSH_PATIENCE);
        Deadline atLatest = new Deadline(FLUSH_PATIENCE);
        while (!node.flushToColdTier() && !(asFollower.hasPassed() && followsAnother(node, id))) {
            if (atLatest.hasPassed()) {
                LoggerFactory.getLogger(OrderlyStop.class)
                        .warn(
                                "This node stops, though the cold tier may lack the last messages; if the whole cluster is stopping,"
                                        + " keep its disks until it has run again and `kestrel seal` has succeeded");
                return;
            }
            LockSupport.parkNanos(POLL_NS);
        }
    }

    private static boolean followsAnother(Node node, int id) {
        int leader = node.state().leader();
        return leader >= 0 && leader != id;
    }
}
