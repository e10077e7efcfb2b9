package io.kestrel.checks;

import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** What a start still gets wrong. All times are virtual. */
class StartKnownIssuesTest extends LossScenario {
    @Test
    @KnownIssue("loss-14")
    void flagMakesNoLossOnANodeThatIsRestartedBeforeItHasHeardItsPeers() {
        begin(1, true);
        site(1).kill();
        writer.publish(400);
        cluster.world.runFor(SECOND);
        site(2).kill();

        flag(1);
        flag(1);

        cluster.awaitHealthy();
        assertThat(site(1).state().history()).isZero();
    }
}
