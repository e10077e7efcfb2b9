package io.kestrel.checks;

import static io.kestrel.checks.Disaster.SEGMENT_BYTES;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.archive.Segments;
import io.kestrel.checks.Disaster.Site;
import io.kestrel.client.Cluster;
import io.kestrel.client.Settings;
import io.kestrel.client.status.NodeState;
import io.kestrel.log.Counter;
import io.kestrel.log.From;
import io.kestrel.log.MemberChange;
import io.kestrel.server.audit.ManualExpiry;
import io.kestrel.server.audit.RemovalCheck;
import io.kestrel.server.replica.StartMode;
import io.kestrel.server.replica.StartMode.Expired;
import io.kestrel.transport.Address;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Host;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The stream starts where the union of what all members hold does, whichever node is asked. */
class StreamStartTest extends UnequalDisksScenario {
    /** At version 9 no start is mended, so the start must never have passed. */
    @Test
    void startDoesNotPassWhatAReturningNodeKeepsWhileAThirdBridgesTheGap() {
        begin(Disaster.atEarlierVersion(false));
        limitBySize(cluster.sites.subList(0, 1));
        start(cluster.sites.get(1), keeping(40));
        publish(2000);
        Site keeper = cluster.sites.getLast();
        keeper.kill();
        publish(900);

        keeper.start();
        keeper.hold("disk-writer", 2 * SECOND);
        cluster.world.runFor(6 * SECOND);

        assertThat(keeper.counter(Counter.RESETS)).isZero();
        requireEveryReplayToStartAt(0);
    }

    @Test
    void startPassesWhatANodeHasFromBeforeATrueGap() {
        begin(new Disaster(1, 3, false));
        limitBySize(cluster.sites.subList(0, 2));
        publish(300);
        Site keeper = cluster.sites.getLast();
        keeper.kill();
        publish(900);

        keeper.start();
        keeper.hold("disk-writer", 20 * SECOND);
        cluster.world.runFor(3 * SECOND);

        requireEveryReplayToStartAt(cluster.sites.getFirst().state().oldest());
    }

    @Test
    void silentMemberIsAwaitedForWhatItKeepsThoughTheOthersHaveMoreSpareSegments() {
        begin(new Disaster(1, 3, false));
        for (Site site : cluster.sites) {
            start(
                    site,
                    keeping(20).toBuilder().spareSegments(site.id == 2 ? 1 : 8).build());
        }
        publish(700);
        cluster.sites.getLast().pause();
        cluster.world.runFor(3 * SECOND);

        requireReaderToWaitFor(2, cluster.sites.getLast()::resume);
    }

    @Test
    void returningNodeCopiesPastDamageInWhatOnlyTheLeaderKeeps() {
        begin(new Disaster(1, 3, false));
        Site small = cluster.sites.getFirst();
        Site leader = cluster.sites.get(1);
        Site returning = cluster.sites.getLast();
        limitBySize(List.of(small));
        publish(200);
        returning.kill();
        publish(1200);
        leader.drive.folder().flipBit(Segments.name(8L * SEGMENT_BYTES), 100, 3);
        while (!leader.is(NodeState.Role.LEADER)) {
            small.start(fileWith(smallDisk()), StartMode.NORMAL);
            cluster.world.runFor(SECOND);
        }

        returning.start();

        cluster.await("it is level", () -> returning.state().durable() > writer.acknowledged.lastKey());
        assertThat(returning.state().oldest()).isEqualTo(9L * SEGMENT_BYTES);
    }

    @Test
    void standbyThatReplacesTheOnlyKeeperCopiesTheWholeStreamFromIt() {
        publishBesideAStandbyThatKeepsAll();
        Site next = addSecondStandby();
        cluster.world.runFor(5 * SECOND);

        assertThat(next.state().oldest()).isZero();
        requireOthersToHoldAllOf(3);
        changeMembers(MemberChange.remove(3));
        requireWholeStream();
    }

    @Test
    void standbyThatJoinedWhileTheOnlyKeeperWasDownTakesTheRestBackFromIt() {
        Site keeper = publishBesideAStandbyThatKeepsAll();
        keeper.pause();
        Site next = addSecondStandby();
        cluster.await("it is level", () -> next.state().durable() > writer.acknowledged.lastKey());
        assertThat(next.state().oldest()).isPositive();

        keeper.resume();

        cluster.await("it has the whole stream", () -> next.state().oldest() == 0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void wipedVoterCopiesFromAStandbyOnlyWhatItWillKeep(boolean keepsAll) {
        publishBesideAStandbyThatKeepsAll();
        Site voter = cluster.sites.getLast();
        voter.wipe();
        start(voter, keepsAll ? cluster.cluster.settings() : smallDisk());
        cluster.await("it is level", () -> voter.state().durable() > writer.acknowledged.lastKey());

        assertThat(voter.state().oldest() == 0).isEqualTo(keepsAll);
        assertThat(voter.counter(Counter.SEGMENTS_RECYCLED)).isZero();
    }

    @Test
    void removalOfTheOnlyHolderIsRefusedWhetherOrNotItRunsAndNoOtherRemovalIs() {
        Site standby = publishBesideAStandbyThatKeepsAll();
        assertThatThrownBy(() -> requireOthersToHoldAllOf(3)).hasMessageContaining("Node 3 holds unexpired");
        cluster.sites.forEach(voter -> requireOthersToHoldAllOf(voter.id));

        standby.kill();
        cluster.sites.getLast().kill();
        cluster.world.runFor(3 * SECOND);

        assertThatThrownBy(() -> requireOthersToHoldAllOf(3)).hasMessageContaining("Node 3 is down, and may hold");
        requireOthersToHoldAllOf(2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void deadMemberMayBeRemovedOnceAllThatItAloneHadIsTooOldOrInTheStore(boolean hasColdTier) {
        begin(new Disaster(1, 3, hasColdTier, hasColdTier ? Long.MAX_VALUE : 2 * SECOND));
        addStandby().kill();
        publish(1200);
        cluster.world.runFor(5 * SECOND);

        assertThat(cluster.sites).allMatch(site -> site.state().oldest() > 0);
        assertThatCode(() -> requireOthersToHoldAllOf(3)).doesNotThrowAnyException();
    }

    @Test
    void startThatWasLoggedTooFarIsMendedFromVersion10AndStaysSoWhileItsHolderIsDown() {
        Site keeper = logStartBeyondAStandby(Disaster.atEarlierVersion(false));
        assertThat(readFrom(0, cluster.sites.getFirst()).error).contains("expired");

        new Recoveries(cluster).raiseVersion();

        requireEveryReplayToStartAt(0);
        keeper.pause();
        requireReaderToWaitFor(5, keeper::resume);
    }

    @Test
    void startIsNotMendedToBeforeAnOrderThatTheHolderHasYetToCarryOut() {
        Site keeper = logStartBeyondAStandby(new Disaster(1, 3, false));
        keeper.hold("disk-housekeeping", 60 * SECOND);
        expireBefore(3 * SEGMENT_BYTES);
        cluster.world.runFor(2 * SECOND);

        assertThat(keeper.state().oldest()).isZero();
        assertThat(readFrom(0, cluster.sites.getFirst()).error).contains("expired");
    }

    @Test
    void undoingAnOrderMovesTheStartBackOnlyAsFarAsTheCopiesJoin() {
        begin(new Disaster(1, 3, false));
        publish(200);
        Site survivor = cluster.sites.getFirst();
        survivor.kill();
        publish(700);
        expireBefore(10 * SEGMENT_BYTES);
        survivor.start();
        cluster.world.runFor(3 * SECOND);
        cluster.sites.subList(1, 3).forEach(Site::wipe);

        new Recoveries(cluster).acceptLossAnswering(Expired.KEEP);
        cluster.world.runFor(3 * SECOND);

        requireEveryReplayToStartAt(10 * SEGMENT_BYTES);
    }

    @Test
    void whatHasExpiredIsServedFromNoNodesOrRelaysMemory() {
        begin(Disaster.withTerms(16));
        publish(550);
        expireBefore(5 * SEGMENT_BYTES);
        cluster.world.runFor(SECOND);

        for (Disaster.Reader reader : cluster.readersOnEveryPath(From.position(writer.acknowledged.firstKey()))) {
            assertThat(reader.awaitOrError(writer.acknowledged.lastKey()).error).contains("expired");
            assertThat(reader.delivered).isEmpty();
        }
        requireEveryReplayToStartAt(5 * SEGMENT_BYTES);
    }

    @Test
    void expireCountsWhatIsMissingBetweenTheStartAndEveryDisk() {
        begin(new Disaster(1, 3, false));
        publish(900);
        for (Site site : cluster.sites) {
            site.kill();
            site.drive.folder().lose(Segments.name(0));
            site.drive.folder().lose("start");
        }
        cluster.sites.forEach(Site::start);
        cluster.world.runFor(5 * SECOND);

        try (ManualExpiry expiry =
                new ManualExpiry(tool(), cluster.cluster, cluster.key(Grant.Role.ADMIN, 0), SECOND)) {
            assertThat(expiry.plan(From.position(SEGMENT_BYTES)).bytes()).isEqualTo(SEGMENT_BYTES);
        }
    }

    /** The standby's budget is raised, and it copies the stream for a while without saying so. */
    private Site logStartBeyondAStandby(Disaster founded) {
        begin(founded);
        limitBySize(cluster.sites);
        Site standby = addStandby();
        Cluster small = new Cluster(members.id(), members.nodes(), members.relays(), smallDisk());
        standby.start(small.with(members.memberList(), _ -> standby.host.address(7000)), StartMode.NORMAL);
        cluster.world.runFor(2 * SECOND);
        standby.start(members, StartMode.NORMAL);
        standby.hold("disk-notary", 8 * SECOND);
        publish(900);
        cluster.world.runFor(8 * SECOND);
        assertThat(standby.state().oldest()).isZero();
        return standby;
    }

    private Site addSecondStandby() {
        Site standby = cluster.new Site(4, cluster.fabric.addMachine());
        changeMembers(MemberChange.add(Address.toString(standby.host.address(7000))));
        standby.start(members, StartMode.NORMAL);
        return standby;
    }

    private Settings keeping(long segments) {
        return smallDisk().toBuilder().diskBudgetBytes(segments * SEGMENT_BYTES).build();
    }

    private void start(Site site, Settings settings) {
        site.start(fileWith(settings), StartMode.NORMAL);
        cluster.awaitHealthy();
    }

    private Cluster fileWith(Settings settings) {
        Cluster file = cluster.cluster;
        return new Cluster(file.id(), file.nodes(), file.relays(), settings);
    }

    private Host tool() {
        return new Recoveries(cluster).toolHost(cluster.outside.start("tool"));
    }

    private void requireOthersToHoldAllOf(int id) {
        RemovalCheck.requireOthersToHoldAll(tool(), members, cluster.key(Grant.Role.ADMIN, 0), id, SECOND);
    }

    private void expireBefore(long position) {
        Cluster file = members == null ? cluster.cluster : members;
        try (ManualExpiry expiry = new ManualExpiry(tool(), file, cluster.key(Grant.Role.ADMIN, 0), SECOND)) {
            List<Integer> _ = expiry.carryOut(expiry.plan(From.position(position)));
        }
    }

    private Disaster.Reader readFrom(long position, Site only) {
        return cluster
                .new Reader(cluster.outside, From.position(position), List.of(cluster.cluster.feedAddress(only.id)))
                .awaitOrError(writer.acknowledged.lastKey());
    }

    /** Each reader asks the nodes in an order of its own. */
    private void requireEveryReplayToStartAt(long position) {
        Map<Long, String> kept = writer.acknowledged.tailMap(position);
        for (int i = 0; i < 8; i++) {
            Disaster.Reader reader = cluster.reader(From.START).awaitOrError(writer.acknowledged.lastKey());
            assertThat(reader.error).isNull();
            assertThat(reader.delivered.keySet()).isEqualTo(kept.keySet());
            reader.program.kill();
        }
    }
}
