package io.kestrel.checks;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Failure;
import io.kestrel.client.Outcome;
import io.kestrel.client.PlainClient.Caller;
import io.kestrel.log.Counter;
import org.junit.jupiter.api.Test;

/** An opening that may replace only one holder has its fence committed, and the leader dies before it has said so. All times are virtual. */
class TakeOverTest {
    private final Rig rig = new Rig();
    private final Desk primary = new Desk(rig, SECOND);
    private final Desk standby = new Desk(rig, 5 * SECOND);
    private final Caller holder = primary.awaitOpen(primary.client.gateway(1));

    @Test
    void takeOverWhoseAnswerWasLostOpens() {
        Caller successor = commitFenceUnheard(false);

        rig.programs[rig.leader()].kill();

        assertThat(standby.publish(successor, "one")).isInstanceOf(Outcome.Sequenced.class);
    }

    @Test
    void takeOverWhoseAnswerWasLostFencesNoLaterPublisher() {
        Caller successor = commitFenceUnheard(false);
        Caller later = primary.awaitOpen(primary.client.gateway(1));

        rig.programs[rig.leader()].kill();

        standby.publish(successor, "stale");
        assertThat(successor.endedBy()).contains(Failure.FENCED);
        assertThat(primary.publish(later, "one")).isInstanceOf(Outcome.Sequenced.class);
    }

    /** Two resumptions that race may have the same token, so this one cannot know that the fence is its own. */
    @Test
    void resumptionWhoseAnswerWasLostIsToldToOpenAgain() {
        Caller successor = commitFenceUnheard(true);

        rig.programs[rig.leader()].kill();

        standby.publish(successor, "one");
        assertThat(successor.endedBy()).contains(Failure.OPEN_AGAIN);
        assertThat(successor.mayFence()).isTrue();
    }

    private Caller commitFenceUnheard(boolean resumes) {
        Caller successor = standby.client.replace(holder, 1, resumes);
        for (int step = 0; step < 100_000 && !successor.mayFence(); step++) {
            rig.world.runFor(MS / 100);
        }
        standby.deafenTo(rig.leader());
        rig.world.runFor(10 * MS);
        assertThat(rig.nodes[rig.leader()].counters().get(Counter.FENCES)).isEqualTo(2);
        assertThat(successor.hasOpened()).isFalse();
        return successor;
    }
}
