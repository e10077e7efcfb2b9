package io.kestrel.checks;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.checks.Disaster.Site;
import io.kestrel.client.Cluster;
import io.kestrel.client.status.NodeState.Role;
import io.kestrel.log.DiskState;
import io.kestrel.log.MemberChange;
import io.kestrel.server.ownership.StoreClaims;
import io.kestrel.server.replica.StartMode;
import io.kestrel.sim.world.World;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A restore is rehearsed on spare hosts that have the real cluster's keys, and can reach its nodes. */
class DrillBesideClusterTest extends StandbyScenario {
    private static final StartMode RESTORE = StartMode.ACCEPT_LOSS.fromBackup();

    private List<Site> spares;
    private Cluster drillFile;

    @Test
    void drillTellsItsClientsOfNoRealMemberBeforeOrAfterItsLoss() {
        begin(false);
        copyFoldersToSpares();

        spares.forEach(site -> site.start(drillFile, StartMode.NORMAL.fromBackup()));
        assertThat(membersToldTo(drillFile).ids()).containsExactly(0, 1, 2);

        spares.getFirst().start(drillFile, RESTORE);
        for (int second = 0; second < 15; second++) {
            assertThat(membersToldTo(drillFile).ids()).containsExactly(0, 1, 2);
        }
        assertThat(drillHasLeader()).isTrue();
        assertThat(secondSite.getFirst().is(Role.STANDBY)).isTrue();
    }

    @Test
    void snapshotsOfVolumesThatAreStartedWithNoFlagTellTheirClientsOfNoRealMember() {
        begin(false);
        copyFoldersToSpares();

        spares.forEach(site -> site.start(drillFile, StartMode.NORMAL));

        assertThat(membersToldTo(drillFile).ids()).containsExactly(0, 1, 2);
    }

    /** Such nodes would go on in the real history, whose lists a subscriber takes from the stream itself. */
    @Test
    void snapshotsOfVolumesDoNotGoOnAsAfterAPowerLossUntilTheyAreCalledBackups() {
        begin(false);
        copyFoldersToSpares();

        for (StartMode mode : List.of(StartMode.NORMAL, StartMode.ACCEPT_LOSS, StartMode.TRUST_DISK)) {
            spares.forEach(site -> site.start(drillFile, mode));
            cluster.world.runFor(World.SECOND);
            assertThat(spares)
                    .allSatisfy(site -> assertThat(site.lastWords).contains("other `nodes`", "--from-backup"));
        }

        spares.forEach(site -> site.start(drillFile, RESTORE));
        cluster.await("the drill has a leader", this::drillHasLeader);
        spares.forEach(site -> site.start(drillFile, StartMode.NORMAL));
        cluster.await("it has one after a restart", this::drillHasLeader);
    }

    @Test
    void copiesOfFilesDoNotGoOnAsAfterAPowerLossThoughTheyAreCalledMoved() {
        begin(false);
        copyFoldersToSpares();
        spares.forEach(site -> site.drive.replace(site.drive.folder().copyFiles()));
        spares.forEach(site -> site.start(drillFile, StartMode.NORMAL));
        cluster.world.runFor(World.SECOND);
        assertThat(spares).allMatch(site -> site.runs() && site.state().disk() == DiskState.COPIED);

        spares.forEach(site -> site.start(drillFile, StartMode.NORMAL.moved()));
        cluster.world.runFor(3 * World.SECOND);

        assertThat(membersToldTo(drillFile).ids()).containsExactly(0, 1, 2);
        assertThat(spares).allSatisfy(site -> assertThat(site.lastWords).contains("other `nodes`", "--from-backup"));
    }

    @Test
    void copiesStayMarkedAsSuchAfterAStartWithMovedWasRefused() {
        copiesOfFilesDoNotGoOnAsAfterAPowerLossThoughTheyAreCalledMoved();
        cluster.sites.forEach(site -> site.comeBackWith(spares.get(site.id).backUp()));

        cluster.sites.forEach(Site::start);

        assertThat(cluster.sites).allMatch(site -> site.state().disk() == DiskState.COPIED);
    }

    @Test
    void founderGetsANewAddressBesideAListedStandbyWhichNeedNotStayListed() {
        begin(false);
        cluster.sites.getLast().kill();
        spares = List.of(cluster.sites.get(0), cluster.sites.get(1), newHosts(2).getFirst());
        Cluster moved = fileOfSpares();
        Cluster listed = listing(moved, secondSite.subList(0, 1));

        secondSite.getFirst().start(listed, StartMode.NORMAL);
        for (Cluster file : List.of(listed, moved)) {
            spares.forEach(site -> site.start(file, StartMode.NORMAL));
            cluster.await("there is a leader", this::drillHasLeader);
            assertThat(membersToldTo(moved).ids()).containsExactly(0, 1, 2, 3);
            assertThat(spares).allMatch(Site::runs);
        }
    }

    @Test
    void drillKeepsNoAbsentVoterThatOnlyTheRestoredLogNames() {
        begin(false);
        make(MemberChange.promote(3));
        copyFoldersToSpares();

        spares.forEach(site -> site.start(drillFile, RESTORE));
        assertThat(cluster.world.runUntil(this::drillHasLeader, 25 * World.SECOND))
                .isFalse();
        assertThat(cluster.trace).anyMatch(line -> line.contains("name the next voters with --voters"));

        spares.forEach(site -> site.start(drillFile, RESTORE.withVoters(List.of(0, 1, 2))));
        cluster.await("the drill has a leader", this::drillHasLeader);
        assertThat(membersToldTo(drillFile).ids()).containsExactly(0, 1, 2);
    }

    @Test
    void drillWhoseFileStillListsARealMemberIsRefused() {
        begin(false);
        copyFoldersToSpares();

        spares.getFirst().start(listing(drillFile, secondSite.subList(0, 1)), RESTORE);

        cluster.await("it refuses", () -> !spares.getFirst().runs());
        assertThat(spares.getFirst().lastWords).contains("take it out of `added`");
    }

    @Test
    void drillThatKeepsTheRealFoundersAcceptsNoLossWhileOneOfThemLeads() {
        begin(false);
        spares = newHosts(3, 4, 5);
        spares.getFirst().comeBackWith(secondSite.getFirst().backUp());

        spares.forEach(site -> site.start(listing(cluster.cluster, spares), TAKE_OVER.fromBackup()));

        assertThat(cluster.world.runUntil(this::drillHasLeader, 25 * World.SECOND))
                .isFalse();
        assertThat(writer.publish(10).failures).isEmpty();
    }

    @Test
    void drillThatRanWhileTheRealClusterWasDownStopsNoneOfItsNodes() {
        begin(false);
        addStandby(secondSite.get(1));
        List<Site> real = Stream.concat(
                        cluster.sites.stream(), secondSite.stream().limit(2))
                .toList();
        real.forEach(Site::kill);
        spares = newHosts(4, 5, 6);
        spares.getFirst().comeBackWith(secondSite.get(1).backUp());
        spares.forEach(site -> site.start(listing(secondFile, spares), RESTORE.withVoters(List.of(4, 5, 6))));
        cluster.await("the drill has a leader", this::drillHasLeader);
        cluster.world.runFor(World.SECOND);

        real.forEach(site -> site.start(secondFile, StartMode.NORMAL));
        cluster.world.runFor(5 * World.SECOND);

        assertThat(real).allMatch(Site::runs);
        assertThat(writer.publish(10).failures).isEmpty();
    }

    @Test
    void runningClusterAnswersTheRollCallInAStoreThatWasClaimedForOtherHosts() {
        beginWithoutStandby(true);
        cluster.world.runFor(10 * World.SECOND);
        copyFoldersToSpares();
        cluster.storeCommands(drillFile).claim(false, StoreClaims.Heir.NONE);
        writer.publish(100);
        cluster.world.runFor(10 * World.SECOND);

        spares.forEach(site -> site.start(drillFile, RESTORE));

        assertThat(cluster.world.runUntil(this::drillHasLeader, 25 * World.SECOND))
                .isFalse();
        assertThat(cluster.trace).anyMatch(line -> line.contains("is in use by nodes of this cluster"));
    }

    @Test
    void clusterStopsForALaterOwnerOfItsStoreOnOtherHosts() {
        beginWithoutStandby(true);
        cluster.world.runFor(10 * World.SECOND);
        copyFoldersToSpares();
        cluster.sites.forEach(Site::pause);
        cluster.storeCommands(drillFile).claim(false, StoreClaims.Heir.NONE);
        spares.forEach(site -> site.start(drillFile, RESTORE));
        cluster.await("the new hosts have a leader", this::drillHasLeader);
        cluster.world.runFor(10 * World.SECOND);
        cluster.storeCommands(drillFile)
                .claim(false, new StoreClaims.Heir(spares.getFirst().state().history(), false));

        cluster.sites.forEach(Site::resume);
        cluster.world.runFor(20 * World.SECOND);

        assertThat(cluster.hasLeader()).isFalse();
        assertThat(drillHasLeader()).isTrue();
    }

    private void copyFoldersToSpares() {
        cluster.world.runFor(World.SECOND);
        spares = newHosts(0, 1, 2);
        spares.forEach(site -> site.comeBackWith(cluster.sites.get(site.id).backUp()));
        drillFile = fileOfSpares();
    }

    private Cluster fileOfSpares() {
        List<Long> addresses =
                spares.stream().map(site -> site.host.address(7000)).toList();
        return new Cluster(cluster.cluster.id(), addresses, List.of(), cluster.cluster.settings());
    }

    private boolean drillHasLeader() {
        return spares.stream().anyMatch(site -> site.is(Role.LEADER));
    }
}
