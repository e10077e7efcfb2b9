package io.kestrel.checks;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.checks.Disaster.Site;
import io.kestrel.client.status.NodeState;
import io.kestrel.sim.world.World;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What {@code /ready} rests on. All times are virtual. */
class ReadinessTest extends LossScenario {
    @Test
    void nodesThatCannotStandForElectionDoNotStayReadyOnceTheirLeaderIsDead() {
        begin(1, false);
        writer.publish(3000);
        cluster.sites.forEach(Site::kill);
        List<Site> empty = List.of(site(1), site(2));
        empty.forEach(Site::wipe);
        empty.forEach(Site::start);
        flag(0);
        cluster.await(
                "both follow the survivor",
                () -> empty.stream()
                        .allMatch(site ->
                                site.is(NodeState.Role.FOLLOWER) && site.state().leader() == 0));

        site(0).kill();
        cluster.world.runFor(World.SECOND);

        assertThat(cluster.hasLeader()).as(describe()).isFalse();
        assertThat(empty).allSatisfy(site -> assertThat(site.state().leader()).isNegative());
    }
}
