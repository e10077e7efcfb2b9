package io.kestrel.checks;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.checks.Disaster.Reader;
import io.kestrel.checks.Disaster.Site;
import io.kestrel.client.Cluster;
import io.kestrel.client.Failure;
import io.kestrel.client.status.NodeState.Role;
import io.kestrel.log.From;
import io.kestrel.log.MemberChange;
import io.kestrel.log.Memory;
import io.kestrel.server.relay.Relay;
import io.kestrel.server.replica.StartMode;
import io.kestrel.sim.world.Folder;
import io.kestrel.sim.world.Program;
import io.kestrel.sim.world.World;
import io.kestrel.transport.Grant;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Accepted losses in a cluster that has a standby. */
class TakeOverTest extends StandbyScenario {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void oneStandbyAndTwoEmptyHostsTakeOverAndRunningClientsFollow(boolean hasColdTier) {
        begin(hasColdTier);
        Reader reader = cluster.reader(From.START).awaitOrError(writer.acknowledged.lastKey());
        cluster.sites.forEach(Site::kill);

        secondSite.forEach(site -> site.start(secondFile, TAKE_OVER));
        cluster.await("the second site leads", () -> secondSite.stream().anyMatch(site -> site.is(Role.LEADER)));

        assertThat(writer.publish(3).failures).containsOnly(Failure.LOST);
        assertThat(reader.error).isNull();
        assertThat(cluster.new Reader(cluster.outside, From.START, List.of(secondFile.feedAddress(5)))
                        .awaitOrError(writer.acknowledged.lastKey())
                        .delivered)
                .isEqualTo(writer.acknowledged);
        cluster.sites.forEach(Site::start);
        cluster.await("the old voters stop", () -> cluster.sites.stream().noneMatch(Site::runs));
        assertThat(secondSite).allMatch(Site::runs);
    }

    @Test
    void takeOverChangesNothingWhileTheOldLeaderIsHeard() {
        begin(false);

        secondSite.forEach(site -> site.start(secondFile, TAKE_OVER));
        cluster.world.runFor(15 * World.SECOND);

        assertThat(writer.publish(10).failures).isEmpty();
        assertThat(secondSite).allMatch(site -> site.state().history() == 0);
        assertThat(secondSite.getFirst().is(Role.STANDBY)).isTrue();
    }

    @Test
    void votersAcceptNoLossWhileTheirStandbyHoldsMoreUnlessItIsNamed() {
        begin(false);
        cluster.sites.forEach(Site::kill);
        cluster.sites.forEach(Site::wipe);
        cluster.sites.forEach(Site::start);
        Site first = cluster.sites.getFirst();

        first.start(cluster.cluster, StartMode.ACCEPT_LOSS);
        cluster.await("it refuses", () -> !first.runs());
        assertThat(first.lastWords).contains("Node 3 holds committed messages");

        StartMode withStandby = StartMode.ACCEPT_LOSS.withVoters(List.of(0, 1, 3));
        List.of(first, cluster.sites.get(1), secondSite.getFirst())
                .forEach(site -> site.start(secondFile, withStandby));
        assertThat(cluster.reader(From.START).awaitOrError(writer.acknowledged.lastKey()).delivered)
                .isEqualTo(writer.acknowledged);
        cluster.await(
                "the voter that was not named stops",
                () -> !cluster.sites.get(2).runs());
        assertThat(cluster.writer(2).publish(10).acknowledged).hasSize(10);
    }

    @Test
    void foundersRestoreFromTheColdTierAloneThoughItsLogHasRemovedOneOfThem() {
        begin(true);
        make(MemberChange.promote(3));
        make(MemberChange.remove(cluster.sites.stream()
                .filter(site -> !site.is(Role.LEADER))
                .findAny()
                .orElseThrow()
                .id));
        writer.publish(2000);
        cluster.world.runFor(5 * World.SECOND);
        secondSite.getFirst().kill();
        cluster.sites.forEach(Site::kill);
        cluster.sites.forEach(Site::wipe);

        cluster.sites.forEach(site -> site.start(cluster.cluster, StartMode.ACCEPT_LOSS.withVoters(List.of(0, 1, 2))));
        cluster.awaitHealthy();

        long end = cluster.writer(2).publish(10).acknowledged.lastKey();
        assertThat(cluster.reader(From.START).awaitOrError(end).delivered).hasSizeGreaterThan(1000);
    }

    @Test
    void takeOverChangesNothingBesideALeaderThoughTheNewIdsShareItsVotersSlots() {
        begin(false);
        cluster.sites.get(2).kill();
        List<Site> named = Stream.concat(Stream.of(secondSite.getFirst()), newHosts(8, 9).stream())
                .toList();
        Cluster file = listing(cluster.cluster, named);

        named.forEach(site -> site.start(file, StartMode.ACCEPT_LOSS.withVoters(List.of(3, 8, 9))));
        cluster.world.runFor(25 * World.SECOND);

        assertThat(named).allMatch(site -> site.state().history() == 0);
        assertThat(writer.publish(10).failures).isEmpty();
    }

    @Test
    void newIdsMayTakeTheSlotsOfEveryLostVoter() {
        begin(false);
        cluster.sites.forEach(Site::kill);
        List<Site> named = Stream.concat(Stream.of(secondSite.getFirst()), newHosts(8, 9, 10).stream())
                .toList();
        Cluster file = listing(cluster.cluster, named);

        named.forEach(site -> site.start(file, StartMode.ACCEPT_LOSS.withVoters(List.of(3, 8, 9, 10))));

        cluster.await("one of them leads", () -> named.stream().anyMatch(site -> site.is(Role.LEADER)));
    }

    @Test
    void newIdsRestoreFromTheColdTierAlone() {
        beginWithoutStandby(true);
        writer.publish(2000);
        cluster.world.runFor(5 * World.SECOND);
        cluster.sites.forEach(Site::kill);

        secondSite.forEach(site -> site.start(secondFile, TAKE_OVER));

        cluster.world.runFor(10 * World.SECOND);
        cluster.await("one of them leads", () -> secondSite.stream().anyMatch(site -> site.is(Role.LEADER)));
        var stored = writer.acknowledged.headMap(writer.acknowledged.lastKey() - 2L * Disaster.SEGMENT_BYTES);
        Reader reader = cluster.new Reader(cluster.outside, From.START, List.of(secondFile.feedAddress(5)));
        assertThat(reader.awaitOrError(stored.lastKey()).delivered).containsAllEntriesOf(stored);
    }

    @Test
    void flagThatIsLeftOverAcceptsNoLossThoughEveryMemberIsUp() {
        beginWithoutStandby(false);
        cluster.sites.forEach(Site::wipe);
        cluster.sites.forEach(Site::start);

        cluster.sites.getFirst().start(cluster.cluster, StartMode.ACCEPT_LOSS.withFlagLeftOver());

        cluster.requireNoLeaderForAWhile();
    }

    @Test
    void longerUncommittedTailDoesNotHideWhatTheStandbyHolds() {
        begin(false);
        Site old = leader();
        List<Site> others = cluster.sites.stream().filter(site -> site != old).toList();
        Site standby = secondSite.getFirst();
        standby.kill();
        others.forEach(Site::kill);
        writer.send(10, 500);
        cluster.world.runFor(20 * World.MS);
        old.kill();
        writer.program.kill();
        others.forEach(Site::start);
        standby.start(secondFile, StartMode.NORMAL);
        cluster.awaitHealthy();
        cluster.writer(2).publish(2);
        cluster.world.runFor(World.SECOND);
        assertThat(old.state().durable()).isGreaterThan(standby.state().commit());

        others.forEach(Site::wipe);
        others.forEach(Site::start);
        old.start(cluster.cluster, StartMode.ACCEPT_LOSS);

        requireRefusal(old, standby);
    }

    @Test
    void emptyFoldersWaitForTheAddedMembersThatTheClusterFileLists() {
        begin(false);
        make(MemberChange.promote(3));
        secondSite.getFirst().kill();
        cluster.sites.forEach(Site::wipe);
        cluster.sites.forEach(Site::start);
        Cluster file = listing(cluster.cluster, secondSite.subList(0, 1));

        cluster.sites.getFirst().start(file, StartMode.ACCEPT_LOSS);
        cluster.world.runFor(30 * World.SECOND);
        assertThat(cluster.historyId()).isZero();

        secondSite.getFirst().start(file, StartMode.NORMAL);
        cluster.await("the loss is accepted", () -> cluster.historyId() != 0);
        assertThat(cluster.new Reader(cluster.outside, From.START, List.of(file.feedAddress(0)))
                        .awaitOrError(writer.acknowledged.lastKey())
                        .delivered)
                .isEqualTo(writer.acknowledged);
    }

    /** The founder of the history would be node 0, whose own cluster file lists no standby unless it has the flag. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void lossWaitsForAListedStandbyThatWasAddedAfterTheSurvivingLogEnds(int flagged) {
        begin(false);
        make(MemberChange.remove(3));
        cluster.world.runFor(World.SECOND);
        cluster.sites.getFirst().kill();
        Site standby = secondSite.get(1);
        addStandby(standby);
        standby.pause();
        cluster.sites.subList(1, 3).forEach(Site::wipe);
        cluster.sites.forEach(Site::start);

        cluster.sites.get(flagged).start(listing(cluster.cluster, List.of(standby)), StartMode.ACCEPT_LOSS);
        cluster.world.runFor(6 * World.SECOND);
        standby.resume();

        requireRefusal(cluster.sites.get(flagged), standby);
    }

    @Test
    void listAfterALossOutranksALostOneThoughOnlyTheFoundersAreLeft() {
        begin(false);
        Cluster lost = membersToldTo(cluster.cluster);
        secondSite.getFirst().kill();
        cluster.sites.forEach(Site::wipe);

        cluster.sites.forEach(site -> site.start(cluster.cluster, StartMode.ACCEPT_LOSS));
        cluster.awaitHealthy();

        assertThat(lost.ids()).contains(3);
        assertThat(membersToldTo(lost).ids()).containsExactly(0, 1, 2);
    }

    /** Slow clocks cause a blind jump, so the history that is given up has the higher ID, and its lists have the higher versions. */
    @Test
    void listOfAnEarlierHistoryWithAHigherIdDoesNotKeepTheClusterFromLeading() {
        beginWithoutStandby(false);
        writer.program.kill();
        cluster.sites.subList(0, 2).forEach(Site::wipe);
        cluster.sites.forEach(site -> site.host.jumpWallClock(-3600 * World.SECOND));
        cluster.sites.forEach(site -> site.start(cluster.cluster, StartMode.ACCEPT_LOSS));
        cluster.awaitHealthy();
        cluster.sites.forEach(site -> site.host.jumpWallClock(3600 * World.SECOND));
        make(MemberChange.add(secondFile.endpoint(3)));
        cluster.world.runFor(World.SECOND);
        Site last = cluster.sites.getLast();
        Folder earlier = last.backUp();
        cluster.sites.forEach(Site::wipe);
        cluster.sites.forEach(site -> site.start(cluster.cluster, StartMode.ACCEPT_LOSS));
        cluster.awaitHealthy();

        last.comeBackWith(earlier);
        last.start();
        cluster.world.runFor(5 * World.SECOND);

        assertThat(cluster.hasLeader()).isTrue();
    }

    @Test
    void flagThatIsLeftOverWithVotersGivesUpNoAbsentStandby() {
        begin(false);
        secondSite.getFirst().kill();
        cluster.sites.forEach(Site::wipe);
        Cluster file = listing(cluster.cluster, secondSite.subList(0, 1));
        StartMode mode = StartMode.ACCEPT_LOSS.withVoters(List.of(0, 1, 2));

        cluster.sites.forEach(site -> site.start(file, mode.withFlagLeftOver()));
        cluster.world.runFor(15 * World.SECOND);

        assertThat(cluster.historyId()).isZero();
    }

    @Test
    void listedStandbyThatIsPresentAtALossStaysThoughNoSurvivingLogNamesIt() {
        begin(false);
        Site standby = secondSite.getFirst();
        Cluster file = listing(cluster.cluster, List.of(standby));
        standby.wipe();
        cluster.sites.forEach(Site::wipe);

        standby.start(file, StartMode.NORMAL);
        cluster.sites.forEach(site -> site.start(file, StartMode.ACCEPT_LOSS));
        cluster.awaitHealthy();
        cluster.world.runFor(World.SECOND);

        long last = cluster.writer(2).publish(10).acknowledged.lastKey();
        cluster.await("the standby copies", () -> standby.state().commit() > last);
    }

    @Test
    void lastFounderThatIsFormattedAgainFindsTheAddedVoters() {
        begin(false);
        addStandby(secondSite.get(1));
        for (int id : List.of(0, 1)) {
            make(MemberChange.promote(3 + id));
            cluster.sites.get(id).kill();
            make(MemberChange.remove(id));
        }
        Site last = cluster.sites.getLast();

        last.wipe();
        last.format();
        last.start();

        cluster.await("the founder catches up", () -> last.state().commit() > 0);
    }

    @Test
    void twoFoundersThatAreFormattedAgainFindTheAddedVoters() {
        beginWithoutStandby(false);
        for (Site site : secondSite) {
            addStandby(site);
            make(MemberChange.promote(site.id));
        }
        cluster.sites.getFirst().kill();
        make(MemberChange.remove(0));
        List<Site> formatted = cluster.sites.subList(1, 3);

        formatted.forEach(Site::wipe);
        formatted.forEach(Site::format);
        formatted.forEach(Site::start);

        cluster.await(
                "the founders catch up",
                () -> formatted.stream().allMatch(site -> site.state().commit() > 0));
    }

    @Test
    void removedNodeLeavesNoStreamInSharedMemory() {
        begin(false);
        Site standby = secondSite.getFirst();
        Memory memory = standby.host.start("reader").host().memory();
        String name = Cluster.streamName(secondFile.feedAddress(standby.id));
        assertThat(memory.open(name, false)).isNotNull();

        make(MemberChange.remove(standby.id));
        cluster.await("it has stopped", () -> !standby.runs());

        assertThat(memory.open(name, false)).isNull();
    }

    @Test
    void formattedFoundersIgnoreTheStandbyOfAnEarlierStream() {
        begin(false);
        cluster.sites.forEach(Site::wipe);
        cluster.sites.forEach(Site::format);

        cluster.sites.subList(0, 2).forEach(Site::start);
        cluster.world.runFor(2 * World.SECOND);
        cluster.sites.getLast().start();

        cluster.awaitHealthy();
        assertThat(membersToldTo(cluster.cluster).ids()).containsExactly(0, 1, 2);
    }

    @Test
    void relayForgetsTheMembersThatRestoredSnapshotsNeverHad() {
        beginWithoutStandby(false);
        cluster.world.runFor(World.SECOND);
        List<Folder> snapshots = cluster.sites.stream().map(Site::backUp).toList();
        Program program = cluster.outside.start("relay");
        Relay relay = new Relay(
                program.host(),
                cluster.cluster,
                cluster.key(Grant.Role.RELAY, 0),
                cluster.outside.address(8000),
                List.of());
        relay.workers().forEach(program::run);
        addStandby(secondSite.getFirst());
        make(MemberChange.promote(3));
        cluster.sites.getFirst().kill();
        make(MemberChange.remove(0));
        writer.program.kill();
        cluster.await(
                "the relay has learned of that", () -> !relay.cluster().ids().contains(0));

        secondSite.getFirst().kill();
        cluster.sites.forEach(site -> site.comeBackWith(snapshots.get(site.id)));
        cluster.stopRelayThatWouldRevealARollback();
        program.pause();
        cluster.sites.forEach(Site::start);
        cluster.awaitHealthy();
        program.resume();

        cluster.await("it knows the founders again", () -> relay.cluster().ids().equals(List.of(0, 1, 2)));
    }

    private void requireRefusal(Site flagged, Site standby) {
        cluster.await("it refuses", () -> !flagged.runs());
        assertThat(flagged.lastWords).contains("Node " + standby.id + " holds committed messages");
        cluster.world.runFor(15 * World.SECOND);
        assertThat(cluster.historyId()).isZero();
    }
}
