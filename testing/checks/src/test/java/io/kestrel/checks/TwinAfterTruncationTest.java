package io.kestrel.checks;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Outcome;
import io.kestrel.client.PlainClient.Caller;
import io.kestrel.log.Counter;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A node drops the tail of its own short epoch, takes the rest of the epoch before in its place, and then leads again. */
class TwinAfterTruncationTest {
    private final Rig rig = new Rig();
    private final Desk first = new Desk(rig, 60 * SECOND);
    private final Desk second = new Desk(rig, 60 * SECOND);

    @Test
    void eachTwinIsToldWhoseCopyTheStreamHas() {
        Caller one = first.awaitOpen(first.client.twin(1));
        Caller other = second.awaitOpen(second.client.twin(1));
        first.publish(one, 1, "result 1");
        second.publish(other, 1, "result 1");
        rig.world.runFor(100 * MS);
        int old = rig.leader();
        isolate(old);
        one.publish(2, Desk.message("result 2"));
        awaitAppend(first, old);
        rig.programs[old].pause();

        second.cutOff();
        other.publish(2, Desk.message("result 2"));
        int brief = awaitWinnerOtherThan(old);
        int third = Rig.NODES - old - brief;
        // The third node answers, so that the new leader takes requests, but nothing of that epoch reaches its disk.
        rig.programs[brief].tasks().stream()
                .filter(task -> task.name().startsWith("replicat"))
                .forEach(task -> task.hold(200 * MS));
        second.mend();
        awaitAppend(second, brief);
        isolate(brief);

        rig.programs[old].resume();
        connect(old, third);
        rig.await("the first copy is committed", () -> rig.nodes[old].logCommit() == rig.nodes[old].logEnd());
        // Cuts add up, and both ends of this link were isolated.
        connect(brief, old);
        connect(brief, old);
        connect(brief, third);
        rig.world.runFor(SECOND);
        assertThat(rig.nodes[brief].counters().get(Counter.TRUNCATIONS)).isOne();
        restartLeadersUntilItIs(brief);
        first.mend();
        second.mend();

        assertThat(((Outcome.Sequenced) second.awaitLast(other)).duplicate()).isTrue();
        assertThat(((Outcome.Sequenced) first.awaitLast(one)).duplicate()).isFalse();
    }

    private void awaitAppend(Desk desk, int leader) {
        long before = rig.nodes[leader].counters().get(Counter.MESSAGES_SEQUENCED);
        rig.await("it is appended", () -> rig.nodes[leader].counters().get(Counter.MESSAGES_SEQUENCED) > before);
        desk.cutOff();
    }

    private int awaitWinnerOtherThan(int old) {
        while (true) {
            rig.world.runFor(10_000);
            for (int id = 0; id < Rig.NODES; id++) {
                if (id != old && rig.nodes[id].counters().get(Counter.ELECTIONS_WON) > 0) {
                    return id;
                }
            }
            assertThat(rig.world.nowNs()).as("another node wins").isLessThan(10 * SECOND);
        }
    }

    private void restartLeadersUntilItIs(int wanted) {
        for (int tries = 0; tries < 20 && rig.leader() != wanted; tries++) {
            int leader = rig.leader();
            rig.programs[leader].kill();
            rig.world.runFor(200 * MS);
            rig.start(leader);
            rig.world.runFor(SECOND);
        }
        assertThat(rig.leader()).isEqualTo(wanted);
    }

    private void isolate(int node) {
        IntStream.range(0, Rig.NODES).filter(id -> id != node).forEach(id -> {
            rig.fabric.cut(rig.hosts.get(node), rig.hosts.get(id));
            rig.fabric.cut(rig.hosts.get(id), rig.hosts.get(node));
        });
    }

    private void connect(int one, int other) {
        rig.fabric.mend(rig.hosts.get(one), rig.hosts.get(other));
        rig.fabric.mend(rig.hosts.get(other), rig.hosts.get(one));
    }
}
