package io.kestrel.bench;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.status.NodeState;
import io.kestrel.log.Counter;
import io.kestrel.log.DiskState;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class CensusTest {
    private final NodeState asked = state(0, 0, 5);

    @Test
    void stepDownHasHappenedOnceTheLeaderHasHandedOverAndAnotherLeads() {
        assertThat(census(1, 6).showsHandoverBy(asked)).isTrue();
    }

    @Test
    void stepDownThatWasIgnoredOrFailedHasNotHappened() {
        assertThat(census(0, 5).showsHandoverBy(asked)).isFalse();
        assertThat(census(0, 6).showsHandoverBy(asked)).isFalse();
        assertThat(census(-1, 6).showsHandoverBy(asked)).isFalse();
    }

    @Test
    void electionForAnotherReasonIsNoStepDown() {
        assertThat(census(1, 5).showsHandoverBy(asked)).isFalse();
    }

    private static Census census(int leader, long handoversOfAsked) {
        List<NodeState> nodes = List.of(state(0, leader, handoversOfAsked), state(1, leader, 0));
        return new Census(leader < 0 ? Optional.empty() : Optional.of(nodes.get(leader)), nodes);
    }

    private static NodeState state(int node, int leader, long handovers) {
        NodeState.Role role = node == leader ? NodeState.Role.LEADER : NodeState.Role.FOLLOWER;
        return new NodeState(
                node,
                role,
                1,
                leader,
                0,
                0,
                0,
                0,
                0,
                node == leader,
                DiskState.INTACT,
                0,
                0,
                0,
                List.of(),
                Map.of(Counter.HANDOVERS, handovers));
    }
}
