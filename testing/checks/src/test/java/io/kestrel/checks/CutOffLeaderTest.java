package io.kestrel.checks;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Failure;
import io.kestrel.client.Outcome;
import io.kestrel.client.PlainClient.Caller;
import io.kestrel.client.status.NodeState;
import io.kestrel.sim.world.Machine;
import io.kestrel.sim.world.Program;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** A leader that has been replaced, and does not know it yet, says no to nobody. All times are virtual. */
class CutOffLeaderTest {
    private final Rig rig = new Rig();
    private final int old = rig.leader();
    private final Desk withMajority = new Desk(rig, 5 * SECOND);
    private final Desk withOldLeader = new Desk(rig, 5 * SECOND);

    @Test
    void resumptionIsNotCalledFenced() {
        withOldLeader.awaitOpen(withOldLeader.client.gateway(1));
        replaceLeader();
        Caller holder = withMajority.awaitOpen(withMajority.client.gateway(1));

        Caller resumed = askOldLeader(Outcome.NO_SEQ, () -> withOldLeader.client.resume(holder));

        assertThat(withOldLeader.awaitLast(resumed)).isInstanceOf(Outcome.Sequenced.class);
    }

    @Test
    void openingAtTheNextNumberIsNotSaidToSkipAhead() {
        withOldLeader.awaitOpen(withOldLeader.client.gateway(1));
        replaceLeader();
        withMajority.publish(withMajority.client.gateway(1), "one");

        Caller next = askOldLeader(2, () -> withOldLeader.client.gateway(1, 2));

        assertThat(withOldLeader.awaitLast(next)).isInstanceOf(Outcome.Sequenced.class);
    }

    @Test
    void messageThatASuccessorHasPublishedIsNotRefused() {
        Caller replaced = withOldLeader.awaitOpen(withOldLeader.client.gateway(1));
        replaceLeader();
        Caller successor = withMajority.client.gateway(1);
        withMajority.publish(successor, "one");
        withMajority.publish(successor, "the same");

        askOldLeader(2, () -> replaced);

        assertThat(withOldLeader.awaitLast(replaced)).isEqualTo(new Outcome.Unknown(2, Failure.FENCED.reason()));
    }

    @Test
    void openingThatFindsTheMajorityJustGoneFencesNobodyWhenItReturns() {
        Caller live = withMajority.awaitOpen(withMajority.client.gateway(1));
        rig.world.runFor(100 * MS);
        List<Program> followers = List.of(rig.programs[(old + 1) % Rig.NODES], rig.programs[(old + 2) % Rig.NODES]);
        followers.forEach(Program::pause);

        Caller standby = withOldLeader.client.gateway(1);
        rig.world.runFor(7 * SECOND);
        followers.forEach(Program::resume);

        assertThat(standby.mayFence()).isFalse();
        assertThat(withMajority.publish(live, "one")).isInstanceOf(Outcome.Sequenced.class);
    }

    @Test
    void leaderWithAMajorityRefusesWithoutWaitingForItsNextHeartbeat() {
        Caller gateway = withMajority.awaitOpen(withMajority.client.gateway(1));
        long startNs = rig.world.nowNs();

        for (int i = 0; i < 100; i++) {
            assertThat(withMajority.publish(gateway, 2, "skips")).isInstanceOf(Outcome.Refused.class);
        }

        assertThat(rig.world.nowNs() - startNs).isLessThan(100 * 2 * MS);
    }

    /** The old one is paused meanwhile, so that it has yet to give up. */
    private void replaceLeader() {
        rig.world.runFor(100 * MS);
        rig.programs[old].pause();
        Machine host = rig.hosts.get(old);
        for (int id = 0; id < Rig.NODES; id++) {
            if (id != old) {
                rig.fabric.cut(host, rig.hosts.get(id));
                rig.fabric.cut(rig.hosts.get(id), host);
                withOldLeader.deafenTo(id);
            }
        }
    }

    private Caller askOldLeader(long seq, Supplier<Caller> gateway) {
        rig.programs[old].resume();
        Caller caller = gateway.get();
        caller.publish(seq, Desk.message("the same"));
        rig.world.runFor(20 * MS);
        assertThat(rig.nodes[old].state().role()).isEqualTo(NodeState.Role.LEADER);
        for (int id = 0; id < Rig.NODES; id++) {
            withOldLeader.hear(id);
        }
        return caller;
    }
}
