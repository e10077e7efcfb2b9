package io.kestrel.checks;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.checks.Disaster.Site;
import io.kestrel.client.Cluster;
import io.kestrel.server.replica.StartMode;
import io.kestrel.sim.world.Folder;
import io.kestrel.sim.world.World;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Every voter's volume is rolled back unannounced, while a standby that has the rest of the stream runs on. */
class RollbackBesideStandbyTest extends StandbyScenario {
    @Test
    @KnownIssue("loss-603")
    void votersDoNotGoOnFromLessThanTheirStandbyHas() {
        beginWithoutStandby(false);
        addStandby(secondSite.getFirst());
        cluster.world.runFor(World.SECOND);
        List<Folder> snapshots = cluster.sites.stream().map(Site::backUp).toList();
        writer.publish(50).program.kill();
        cluster.world.runFor(World.SECOND);
        Cluster file = listing(cluster.cluster, secondSite.subList(0, 1));

        cluster.sites.forEach(site -> site.comeBackWith(snapshots.get(site.id)));
        cluster.sites.forEach(site -> site.start(file, StartMode.NORMAL));

        assertThat(cluster.world.runUntil(
                        () -> cluster.hasLeader() && leader().state().durable() < writer.acknowledged.lastKey(),
                        5 * World.SECOND))
                .as("a node leads that lacks acknowledged messages")
                .isFalse();
    }
}
