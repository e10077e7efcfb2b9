package io.kestrel.checks;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.checks.Disaster.Site;
import io.kestrel.client.status.MemberChangeClient;
import io.kestrel.log.Counter;
import io.kestrel.log.From;
import io.kestrel.log.MemberChange;
import io.kestrel.sim.world.Program;
import io.kestrel.sim.world.World;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Network;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Until a removal is known to be committed, an election after a power loss needs the removed node too. That node may be gone for good. */
class LossAfterRemovalTest extends LossScenario {
    private Site gone;
    private List<Site> rest;

    @BeforeEach
    void losePowerInMidRemoval() {
        cluster = new Disaster(1, 5, false);
        writer = cluster.writer(1).publish(100);
        // An accepted loss keeps the positions only of what the disks record as committed.
        cluster.world.runFor(World.SECOND / 10);
        gone = site((leader().id + 1) % 5);
        rest = cluster.sites.stream().filter(site -> site != gone).toList();
        gone.wipe();
        beginToRemove(gone, rest);

        rest.forEach(site -> site.host.losePower());
        rest.forEach(Site::start);
        cluster.requireNoLeaderForAWhile();
    }

    @Test
    void nodesSayThatTheyWaitForTheRemovedNodeAndGoOnOnceItRunsOnAnEmptyFolder() {
        assertThat(rest).allMatch(site -> site.counter(Counter.VOTERS_LEAVING) == 1);

        gone.start();

        cluster.await(
                "the removal is committed",
                () -> rest.stream().allMatch(site -> site.counter(Counter.VOTERS_LEAVING) == 0));
        requireWholeStream();
    }

    @Test
    void lossCanBeAcceptedWhenTheElectionWaitsForARemovedNode() {
        flag(rest.getFirst().id);

        cluster.awaitHealthy();
        requireWholeStream();
    }

    private void requireWholeStream() {
        assertThat(cluster.reader(From.START).awaitOrError(writer.acknowledged.lastKey()).delivered)
                .isEqualTo(writer.acknowledged);
    }

    private void beginToRemove(Site voter, List<Site> rest) {
        Program command = cluster.outside.start("member command");
        Network network = command.host().networks().get();
        MemberChangeClient client = new MemberChangeClient(
                command.host(),
                network,
                cluster.cluster,
                cluster.key(Grant.Role.ADMIN, 0),
                MemberChange.remove(voter.id));
        Rig.run(command, network, client::poll);
        cluster.await(
                "the others have the new list",
                () -> rest.stream().allMatch(site -> site.counter(Counter.VOTERS) == rest.size()));
        // Long enough to sync the list, and too short to record its commit.
        cluster.world.runFor(World.MS);
        command.kill();
    }
}
