package io.kestrel.cli.serve;

import io.kestrel.cli.cluster.Operator;
import io.kestrel.cli.process.Deadline;
import io.kestrel.client.status.NodeState;
import io.kestrel.consensus.Membership;
import io.kestrel.server.Node;
import io.kestrel.transport.Key;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What a node finishes before it stops, while its threads still run. */
final class OrderlyStop {
    private static final Logger LOG = LoggerFactory.getLogger(OrderlyStop.class);

    // The next three together are less than the time that a process has to end after SIGTERM.
    private static final Duration CATCH_UP_PATIENCE = Duration.ofSeconds(15);
    private static final Duration HAND_OVER_PATIENCE = Duration.ofSeconds(1);
    private static final Duration FLUSH_PATIENCE = Duration.ofSeconds(10);
    /** A leader that stays uploads the rest, at the latest when it stops itself. */
    private static final Duration FOLLOWERS_FLUSH_PATIENCE = Duration.ofSeconds(2);

    /** A voter that does not answer within this is taken to be down. */
    private static final Duration SURVEY_PATIENCE = Duration.ofSeconds(1);

    private static final long POLL_NS = TimeUnit.MILLISECONDS.toNanos(2);

    private OrderlyStop() {}

    /**
     * Stays while the other voters are a majority only with one that is catching up or has yet to regain its standing. Nothing would be
     * committed until that one's copy had ended, and without this node it could not be admitted at all. See journal/a-copy-on-a-full-host.md.
     */
    static void awaitLevelMajority(Node node, int id, Key nodeKey) {
        NodeState.Role role = node.state().role();
        if (role == NodeState.Role.RECOVERING || role == NodeState.Role.STANDBY) {
            return;
        }
        Operator operator = new Operator(node.cluster(), nodeKey.asClient());
        Deadline deadline = new Deadline(CATCH_UP_PATIENCE);
        Predicate<Operator.Answers> mayLeave =
                answers -> answers.leader().isPresent() && othersCarryOn(answers, id, levelFrom(node));
        for (boolean hasSaid = false;
                isNeeded(operator.survey(mayLeave, SURVEY_PATIENCE), id, levelFrom(node));
                hasSaid = true) {
            if (deadline.hasPassed()) {
                LOG.warn(
                        "Node {} stops, though another is still catching up; publishers wait until that one is level, and if its"
                                + " host was rebooted or its disk replaced, until this node runs again",
                        id);
                return;
            }
            if (!hasSaid) {
                LOG.info("Node {} is needed for a majority while another catches up, and stops after that", id);
            }
        }
    }

    /** Whether the others cannot go on without this node yet, but will if it stays: they are a majority, and with it they can admit the rest. */
    static boolean isNeeded(Operator.Answers answers, int id, long levelFrom) {
        return !othersCarryOn(answers, id, levelFrom)
                && isMajority(answers, state -> state.node() != id)
                && isMajority(answers, state -> state.role() != NodeState.Role.RECOVERING);
    }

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
                LOG.warn(
                        "This node stops, though the cold tier may lack the last messages; if the whole cluster is stopping,"
                                + " keep its disks until it has run again and `kestrel seal` has succeeded");
                return;
            }
            LockSupport.parkNanos(POLL_NS);
        }
    }

    /** Positions are compared, and not how far each node says that it trails, as an election would hide who is catching up. */
    private static long levelFrom(Node node) {
        return node.state().commit() - node.cluster().settings().segmentBytes() / 2;
    }

    /** Whether the others are a majority in good standing that has the log up to that position, and still syncs. */
    private static boolean othersCarryOn(Operator.Answers answers, int id, long position) {
        return isMajority(
                answers,
                state -> state.node() != id
                        && state.role() != NodeState.Role.RECOVERING
                        && state.durable() >= position
                        && !answers.isStalled(state.node()));
    }

    private static boolean isMajority(Operator.Answers answers, Predicate<NodeState> counts) {
        long voters = answers.members().voterIds().stream()
                .flatMap(voter -> answers.of(voter).stream())
                .filter(counts)
                .count();
        return voters >= new Membership(answers.members()).majoritySize();
    }

    private static boolean followsAnother(Node node, int id) {
        int leader = node.state().leader();
        return leader >= 0 && leader != id;
    }
}
