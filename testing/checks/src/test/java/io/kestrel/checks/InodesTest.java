package io.kestrel.checks;

import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Failure;
import io.kestrel.client.status.NodeState;
import java.util.List;
import org.junit.jupiter.api.Test;

class InodesTest {
    @Test
    void idleClusterGivesUpNothing() {
        Disaster cluster = new Disaster(1, 3, true);
        cluster.writer(1).publish(500);
        cluster.world.runFor(10 * SECOND);
        List<Long> starts = starts(cluster);

        cluster.sites.forEach(site -> site.drive.takeInodes());
        cluster.world.runFor(10 * SECOND);

        assertThat(starts(cluster)).isEqualTo(starts);
    }

    /** The log turns over several times, and its seals need two more files. */
    @Test
    void clusterWithAColdTierGoesOnInTheFilesThatItHas() {
        Disaster cluster = new Disaster(1, 3, true);
        Disaster.Writer writer = cluster.writer(1).publish(3000);
        cluster.world.runFor(SECOND);

        cluster.sites.forEach(site -> site.drive.takeInodes());
        cluster.world.runFor(10 * SECOND);

        assertThat(writer.publish(3000).acknowledged).hasSize(6000);
        assertThat(cluster.sites).allMatch(Disaster.Site::runs);
    }

    /** Its files are fewer than it would keep, but what is in the store may go. */
    @Test
    void clusterGoesOnThoughItsLogIsNotYetAtItsFullSize() {
        Disaster cluster = new Disaster(1, 3, true);
        Disaster.Writer writer = cluster.writer(1).publish(280);
        cluster.world.runFor(SECOND);

        cluster.sites.forEach(site -> site.drive.takeInodes());

        assertThat(writer.publish(700).acknowledged).hasSize(980);
    }

    /** Its sealing comes to a new file only when the log has long been waiting for the files before that. */
    @Test
    void clusterGoesOnThoughItsSealingTrailsItsLog() {
        Disaster cluster = new Disaster(1, 3, true);
        Disaster.Writer writer = cluster.writer(1).publish(737);
        cluster.world.runFor(SECOND);
        cluster.sites.forEach(site -> site.drive.takeInodes());

        for (int round = 0; round < 12; round++) {
            cluster.sites.get(round % 3).start();
            writer.publish(150);
        }

        long last = writer.acknowledged.lastKey();
        cluster.await(
                "all have the stream",
                () -> cluster.sites.stream().allMatch(site -> site.state().durable() > last));
    }

    @Test
    void withoutAColdTierPublishesAreRefusedForRoomAndANewLeaderIsConfirmed() {
        Disaster cluster = new Disaster(1, 3, false);
        Disaster.Writer writer = cluster.writer(1).publish(100);
        cluster.sites.forEach(site -> site.drive.takeInodes());
        cluster.world.runFor(SECOND);

        assertThat(writer.publish(200).failures).first().isEqualTo(Failure.FULL);
        long committed = cluster.sites.getFirst().state().commit();
        cluster.sites.stream()
                .filter(site -> site.is(NodeState.Role.LEADER))
                .toList()
                .forEach(Disaster.Site::start);
        cluster.world.runFor(2 * SECOND);

        assertThat(cluster.hasLeader()).isTrue();
        assertThat(cluster.sites)
                .allMatch(site -> site.state().commit() > committed
                        && site.state().commit() == site.state().durable());
        cluster.sites.forEach(site -> site.drive.makeRoom());
        cluster.world.runFor(SECOND);
        assertThat(cluster.writer(2).publish(10).acknowledged).hasSize(10);
    }

    private static List<Long> starts(Disaster cluster) {
        return cluster.sites.stream().map(site -> site.state().oldest()).toList();
    }
}
