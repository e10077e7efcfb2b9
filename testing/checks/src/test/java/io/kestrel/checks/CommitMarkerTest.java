package io.kestrel.checks;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.sim.world.World;
import org.junit.jupiter.api.Test;

/** After an accepted loss, a message keeps its position only if a marker in the log says that it was committed. */
class CommitMarkerTest {
    private final Rig rig = new Rig();
    private final Sender sender = new Sender(rig, rig.outside, 1).awaitOpen();

    @Test
    void oneMarkerFollowsTheLastCommitAfterAboutTwentyMilliseconds() {
        rig.world.runFor(World.SECOND);
        sender.publish(1);
        long ofMessage = commit();

        rig.world.runFor(30 * World.MS);
        long ofMarker = commit();
        rig.world.runFor(World.SECOND);

        assertThat(ofMarker).isGreaterThan(ofMessage).isEqualTo(commit());
    }

    private long commit() {
        return rig.nodes[rig.leader()].state().commit();
    }
}
