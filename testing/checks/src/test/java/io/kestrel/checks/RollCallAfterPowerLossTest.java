package io.kestrel.checks;

import io.kestrel.checks.Disaster.Site;
import io.kestrel.client.status.NodeState;
import io.kestrel.sim.world.World;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** After a loss of power on every host, one node passes the cold store's roll call first, and then answers its peers' calls. */
class RollCallAfterPowerLossTest {
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void nodeThatIsUnfitToUploadStillClearsItsPeersToWrite(long seed) {
        Disaster cluster = new Disaster(seed, 5, true);
        Site first = cluster.sites.getFirst();
        // With the shortest log, this node will not be elected.
        first.kill();
        cluster.writer(1).publish(100);
        cluster.sites.forEach(site -> site.comeBackWith(site.backUp()));
        first.start();
        // A roll call takes three seconds, so the peers are still waiting when the first node's ends.
        cluster.world.runFor(2 * World.SECOND);
        cluster.sites.stream().filter(site -> site != first).forEach(Site::start);
        cluster.awaitHealthy();

        // A node that hears only the leader stays unfit to upload.
        cluster.sites.stream()
                .filter(site -> site != first && !site.is(NodeState.Role.LEADER))
                .forEach(site -> cluster.fabric.cut(site.host, first.host));
        long end = cluster.writer(2).publish(300).acknowledged.lastKey();

        long segments = end / cluster.cluster.settings().segmentBytes();
        cluster.await(
                "every whole segment is in the store",
                () -> cluster.bucket.objects().keySet().stream()
                                .filter(name -> name.endsWith(".index"))
                                .count()
                        >= segments);
    }
}
