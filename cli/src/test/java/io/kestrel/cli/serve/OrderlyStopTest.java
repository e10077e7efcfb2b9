package io.kestrel.cli.serve;

import static io.kestrel.client.status.NodeState.Role.CANDIDATE;
import static io.kestrel.client.status.NodeState.Role.FOLLOWER;
import static io.kestrel.client.status.NodeState.Role.LEADER;
import static io.kestrel.client.status.NodeState.Role.RECOVERING;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.cluster.Operator;
import io.kestrel.client.status.NodeState;
import io.kestrel.log.DiskState;
import io.kestrel.log.MemberList;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Node 0 is the one that stops, and every node that answers has the whole log. */
class OrderlyStopTest {
    private static final long END = 1000;

    @Test
    void nodeStaysForOneThatHasEveryByteButNoStandingYet() {
        assertThat(isAwaited(LEADER, FOLLOWER, RECOVERING)).isTrue();
        assertThat(isAwaited(FOLLOWER, LEADER, RECOVERING)).isTrue();
        assertThat(isAwaited(CANDIDATE, CANDIDATE, RECOVERING)).isTrue();
        assertThat(isAwaited(LEADER, FOLLOWER, FOLLOWER, RECOVERING, null)).isTrue();
    }

    @Test
    void nodeLeavesOnceTheOthersAreAMajorityInGoodStanding() {
        assertThat(isAwaited(LEADER, FOLLOWER, FOLLOWER)).isFalse();
        assertThat(isAwaited(LEADER, FOLLOWER, FOLLOWER, FOLLOWER, RECOVERING)).isFalse();
    }

    @Test
    void nodeLeavesIfItsStayingWouldAdmitNobody() {
        assertThat(isAwaited(LEADER, FOLLOWER, null)).isFalse();
        assertThat(isAwaited(RECOVERING, LEADER, FOLLOWER)).isFalse();
        assertThat(isAwaited(CANDIDATE, RECOVERING, RECOVERING)).isFalse();
    }

    @Test
    void nodeStaysForOneWhoseDiskHangsThoughItLacksLittle() {
        NodeState leader = state(1, LEADER);
        Operator.Answers answers = new Operator.Answers(
                List.of(Optional.of(state(0, FOLLOWER)), Optional.of(leader), Optional.of(state(2, FOLLOWER))),
                Optional.of(leader),
                new TreeMap<>(),
                MemberList.ofFounders(3),
                Map.of(2, Duration.ofSeconds(10)),
                false);

        assertThat(OrderlyStop.isNeeded(answers, 0, END)).isTrue();
    }

    /** A null role stands for a node that is down. */
    private static boolean isAwaited(NodeState.Role... roles) {
        List<Optional<NodeState>> nodes = IntStream.range(0, roles.length)
                .mapToObj(id -> Optional.ofNullable(roles[id]).map(role -> state(id, role)))
                .toList();
        return OrderlyStop.isNeeded(new Operator.Answers(nodes, Optional.empty()), 0, END);
    }

    private static NodeState state(int id, NodeState.Role role) {
        return new NodeState(id, role, 2, -1, END, END, 0, 0, 0, false, DiskState.INTACT, 0, 0, 0, List.of(), Map.of());
    }
}
