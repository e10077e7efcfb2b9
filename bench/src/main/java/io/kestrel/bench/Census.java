package io.kestrel.bench;

import io.kestrel.client.status.NodeState;
import io.kestrel.client.status.StatusClient;
import io.kestrel.log.Counter;
import io.kestrel.transport.Network;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** What the nodes said of themselves at one moment. Those that did not answer are left out. */
record Census(Optional<NodeState> leader, List<NodeState> nodes) {
    /** Asks until the answers are enough, or the time is up. */
    static Census take(Rig rig, long timeoutNs, Predicate<Census> enough) {
        long deadlineNs = System.nanoTime() + timeoutNs;
        try (Network network = rig.host().networks().get();
                StatusClient statusClient = new StatusClient(rig.host(), network, rig.cluster(), rig.key())) {
            while (true) {
                statusClient.poll();
                List<NodeState> nodes = IntStream.range(0, rig.cluster().size())
                        .mapToObj(statusClient::state)
                        .flatMap(Optional::stream)
                        .toList();
                Census census = new Census(statusClient.confirmedLeader(), nodes);
                if (enough.test(census) || System.nanoTime() - deadlineNs >= 0) {
                    return census;
                }
                network.await(StatusClient.PATIENCE_NS);
            }
        }
    }

    static Optional<NodeState> findLeader(Rig rig, long timeoutNs) {
        return take(rig, timeoutNs, census -> census.leader.isPresent()).leader;
    }

    boolean hasLeaderAnd(int answers) {
        return leader.isPresent() && nodes.size() >= answers;
    }

    /** Whether that leader has since begun a hand-over, and another node now leads. */
    boolean showsHandoverBy(NodeState earlier) {
        return count(earlier.node(), Counter.HANDOVERS) > earlier.counters().get(Counter.HANDOVERS)
                && leader.filter(now -> now.node() != earlier.node()).isPresent();
    }

    List<Integer> followers() {
        return nodes.stream()
                .filter(node -> node.role() == NodeState.Role.FOLLOWER)
                .map(NodeState::node)
                .toList();
    }

    /** The leader's; without one, the highest known. */
    int epoch() {
        return leader.map(NodeState::epoch)
                .orElse(nodes.stream().mapToInt(NodeState::epoch).max().orElse(0));
    }

    Optional<NodeState> node(int id) {
        return nodes.stream().filter(state -> state.node() == id).findFirst();
    }

    /** 0 if the node did not answer. */
    long count(int node, Counter counter) {
        return node(node).map(state -> state.counters().get(counter)).orElse(0L);
    }
}
