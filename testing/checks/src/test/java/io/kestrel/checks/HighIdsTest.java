package io.kestrel.checks;

import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.checks.Disaster.Site;
import io.kestrel.client.Cluster;
import io.kestrel.client.Settings;
import io.kestrel.client.status.MemberChangeClient;
import io.kestrel.client.status.NodeState.Role;
import io.kestrel.log.MemberChange;
import io.kestrel.server.replica.StartMode;
import io.kestrel.sim.world.Machine;
import io.kestrel.sim.world.Program;
import io.kestrel.transport.Address;
import io.kestrel.transport.Grant;
import org.junit.jupiter.api.Test;

/** Members have come and gone, so that the next has a high slot, or an ID that is not its slot. */
class HighIdsTest {
    private final Disaster cluster = new Disaster(1, 3, false);
    private final Machine spare = cluster.fabric.addMachine();
    private final MemberChange addition = MemberChange.add(Address.toString(spare.address(7000)));

    @Test
    void leaderPicksAnIdForWhichAFollowerWithMoreLanesHasAPort() {
        useUpIdsBelow(5);
        Site follower = cluster.sites.stream()
                .filter(site -> site.is(Role.FOLLOWER))
                .findFirst()
                .orElseThrow();
        start(
                follower,
                cluster.cluster,
                cluster.cluster.settings().toBuilder().lanes(9).build());
        cluster.awaitHealthy();

        Cluster grown = make(addition);
        cluster.world.runFor(SECOND);

        assertThat(cluster.sites).allMatch(Site::runs);
        assertThat(grown.ids()).containsExactly(0, 1, 2, 11);
    }

    @Test
    void memberWithAHighIdKnowsThatItsFolderHasHadASizeLimit() {
        useUpIdsBelow(8);
        Cluster grown = make(addition);
        Site standby = cluster.new Site(11, spare);
        Settings bySize = grown.settings().toBuilder()
                .diskBudgetBytes(Long.MAX_VALUE)
                .expireBySize(true)
                .build();
        start(standby, grown, bySize);
        cluster.writer(1).publish(3000);
        cluster.world.runFor(2 * SECOND);
        standby.kill();
        standby.drive.fill(4L * Disaster.SEGMENT_BYTES);

        start(standby, grown, bySize);
        cluster.world.runFor(SECOND);

        assertThat(standby.lastWords).isNull();
    }

    private void useUpIdsBelow(int next) {
        for (int id = 3; id < next; id++) {
            make(addition);
            make(MemberChange.remove(id));
        }
    }

    private static void start(Site site, Cluster file, Settings settings) {
        site.start(
                new Cluster(file.id(), file.nodes(), file.relays(), settings).with(file.memberList(), Address::parse),
                StartMode.NORMAL);
    }

    private Cluster make(MemberChange change) {
        Program tool = cluster.outside.start("member");
        MemberChangeClient client = new MemberChangeClient(
                tool.host(), tool.host().networks().get(), cluster.cluster, cluster.key(Grant.Role.ADMIN, 0), change);
        cluster.await(change + " is committed", () -> client.poll() >= 0 && client.isDone());
        tool.kill();
        return client.cluster();
    }
}
