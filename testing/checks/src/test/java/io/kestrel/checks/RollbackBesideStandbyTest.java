package io.kestrel.checks;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.checks.Disaster.Site;
import io.kestrel.client.Cluster;
import io.kestrel.client.status.NodeState.Role;
import io.kestrel.log.From;
import io.kestrel.log.MemberChange;
import io.kestrel.server.replica.StartMode;
import io.kestrel.sim.world.Folder;
import io.kestrel.sim.world.World;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every voter's volume is rolled back unannounced, while a standby that has the rest of the stream runs on. */
class RollbackBesideStandbyTest extends StandbyScenario {
    private Site standby;
    private Cluster file;

    @Test
    void votersDoNotGoOnFromLessThanTheirStandbyHas() {
        rollBack(true);

        cluster.sites.forEach(site -> site.start(file, StartMode.NORMAL));

        requireThatNoShortLogLeads();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void votersDoNotGoOnBesideAStandbyThatIsNewerThanTheirSnapshots(boolean isInTheirFile) {
        rollBack(false);

        cluster.sites.forEach(site -> site.start(isInTheirFile ? file : cluster.cluster, StartMode.NORMAL));

        requireThatNoShortLogLeads();
    }

    @Test
    void votersThatAreVouchedForDoNotGoOnFromLessThanTheirStandbyHas() {
        rollBack(true);

        cluster.sites.subList(0, 2).forEach(site -> site.start(file, StartMode.TRUST_DISK));

        requireThatNoShortLogLeads();
    }

    @Test
    void votersThatWereFoundOutRememberItWhenTheStandbyHasGone() {
        votersDoNotGoOnFromLessThanTheirStandbyHas();

        standby.kill();
        cluster.sites.forEach(site -> site.host.losePower());
        cluster.sites.forEach(Site::start);

        requireThatNoShortLogLeads();
    }

    @Test
    void lossThatIsAcceptedWithTheStandbyAsAVoterKeepsEveryMessage() {
        votersDoNotGoOnFromLessThanTheirStandbyHas();
        cluster.sites.getLast().kill();
        List<Site> voters = List.of(cluster.sites.get(0), cluster.sites.get(1), standby);

        voters.forEach(site -> site.start(file, StartMode.ACCEPT_LOSS.withVoters(List.of(0, 1, 3))));
        cluster.await("one leads", () -> voters.stream().anyMatch(site -> site.is(Role.LEADER)));

        long next = cluster.writer(2).publish(1).acknowledged.lastKey();
        assertThat(cluster.reader(From.START).awaitOrError(next).delivered).containsAllEntriesOf(writer.acknowledged);
    }

    @Test
    void voterThatWasOnlyBehindStillCountsAfterItsPeersHaveRunOnEmptyFolders() {
        begin(false);
        cluster.sites.getFirst().host.losePower();
        writer.publish(50).program.kill();
        cluster.world.runFor(World.SECOND);
        Site unmounted = cluster.sites.get(1);
        Folder current = unmounted.backUp();
        cluster.sites.subList(1, 3).forEach(Site::wipe);
        cluster.sites.forEach(Site::start);
        cluster.requireNoLeaderForAWhile();

        unmounted.comeBackWith(current);
        unmounted.start();

        cluster.awaitHealthy();
    }

    @Test
    void standbyThatWasOutOfReachKeepsItsLogAndRunsOn() {
        rollBack(true);
        long committed = standby.state().commit();
        standby.pause();
        cluster.sites.forEach(Site::start);
        cluster.awaitHealthy();

        standby.resume();
        cluster.world.runFor(3 * World.SECOND);

        assertThat(standby.runs()).isTrue();
        assertThat(standby.state().commit()).isEqualTo(committed);
        assertThat(cluster.trace).anyMatch(line -> line.contains("others run on old copies"));
    }

    @Test
    void foundersOnFoldersFromBeforeAChangeOfMembersDoNotGoOnWhileTheLaterVotersAnswer() {
        rollTheFoundersBackAcrossAChange();

        cluster.sites.forEach(site -> site.start(secondFile, StartMode.NORMAL));

        requireThatNoShortLogLeads();
    }

    @Test
    @Assumption("No rollback of an earlier majority")
    void foundersOnFoldersFromBeforeAChangeOfMembersDoNotGoOnWhileTheLaterVotersAreSilent() {
        rollTheFoundersBackAcrossAChange();
        secondSite.forEach(Site::pause);

        cluster.sites.forEach(site -> site.start(secondFile, StartMode.NORMAL));

        requireThatNoShortLogLeads();
    }

    private void rollBack(boolean snapshotsHaveTheStandby) {
        beginWithoutStandby(false);
        standby = secondSite.getFirst();
        file = listing(cluster.cluster, List.of(standby));
        if (snapshotsHaveTheStandby) {
            addStandby(standby);
        }
        rollBackAcross(snapshotsHaveTheStandby ? () -> {} : () -> addStandby(standby));
    }

    /** The voters are then nodes 1 to 5, of which only two are rolled back. */
    private void rollTheFoundersBackAcrossAChange() {
        beginWithoutStandby(false);
        rollBackAcross(() -> {
            cluster.sites.getFirst().kill();
            for (Site site : secondSite) {
                addStandby(site);
                make(MemberChange.promote(site.id));
            }
            make(MemberChange.remove(0));
        });
    }

    private void rollBackAcross(Runnable change) {
        cluster.world.runFor(World.SECOND);
        List<Folder> snapshots = cluster.sites.stream().map(Site::backUp).toList();
        change.run();
        writer.publish(50).program.kill();
        cluster.world.runFor(World.SECOND);
        cluster.stopRelayThatWouldRevealARollback();
        cluster.sites.forEach(site -> site.comeBackWith(snapshots.get(site.id)));
    }

    private void requireThatNoShortLogLeads() {
        assertThat(cluster.world.runUntil(
                        () -> cluster.hasLeader() && leader().state().durable() < writer.acknowledged.lastKey(),
                        5 * World.SECOND))
                .as("a node leads that lacks acknowledged messages")
                .isFalse();
    }
}
