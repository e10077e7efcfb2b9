package io.kestrel.checks;

import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.checks.Disaster.Reader;
import io.kestrel.checks.Disaster.Site;
import io.kestrel.client.status.NodeState.Role;
import io.kestrel.log.DiskState;
import io.kestrel.log.From;
import io.kestrel.server.replica.StartMode;
import io.kestrel.sim.world.Folder;
import io.kestrel.sim.world.Machine;
import io.kestrel.transport.wire.DemandDecoder;
import io.kestrel.transport.wire.DemandEncoder;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every voter's volume is rolled back unannounced, while a relay or a client that has seen more of the stream runs on. */
class RollbackBesideReaderTest extends LossScenario {
    private List<Folder> snapshots;

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 7, 60})
    void votersDoNotGoOnFromLessThanTheirRelayHas(int secondsDown) {
        goOnFromSnapshots(false);
        cluster.sites.forEach(Site::kill);
        cluster.world.runFor(secondsDown * SECOND);

        rebootOn(snapshots);

        cluster.requireNoLeaderForAWhile();
        assertThat(cluster.trace).anyMatch(line -> line.contains("A relay or subscriber has proven"));
    }

    @Test
    void votersDoNotGoOnFromLessThanASubscriberHas() {
        goOnFromSnapshots(false);
        cluster.relay.kill();
        cluster.reader(From.START).awaitOrError(writer.acknowledged.lastKey());

        rebootOn(snapshots);

        cluster.requireNoLeaderForAWhile();
    }

    @Test
    @KnownIssue("loss-610")
    void votersDoNotGoOnFromLessThanAGatewayWasTold() {
        goOnFromSnapshots(false);
        cluster.relay.kill();

        rebootOn(snapshots);

        cluster.requireNoLeaderForAWhile();
    }

    @Test
    void proofOutlastsASwitchOfTheNodesKey() {
        goOnFromSnapshots(false);
        cluster.switchNodeKey();

        rebootOn(snapshots);

        cluster.requireNoLeaderForAWhile();
    }

    @Test
    void votersThatWereFoundOutRememberItWhenTheRelayHasGone() {
        votersDoNotGoOnFromLessThanTheirRelayHas(0);
        cluster.relay.kill();

        rebootOn(folders());

        cluster.requireNoLeaderForAWhile();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void proofThatReachedOneVoterOutlastsItsRestart(int voter) {
        Reader reader = goOnWithOnlyAReaderOf(voter);
        rebootOn(snapshots);
        cluster.requireNoLeaderForAWhile();
        reader.program.kill();

        site(voter).start();

        cluster.requireNoLeaderForAWhile();
        assertThat(cluster.sites)
                .filteredOn(site -> site.state().disk() == DiskState.LOST)
                .hasSizeGreaterThan(1);
    }

    @Test
    void proofThatCameWhileAVoterWasDownOutlastsARestartOfAll() {
        Reader reader = goOnWithOnlyAReaderOf(0);
        cluster.sites.forEach(site -> site.comeBackWith(snapshots.get(site.id)));
        cluster.sites.subList(0, 2).forEach(Site::start);
        cluster.requireNoLeaderForAWhile();
        reader.program.kill();

        rebootOn(folders());

        cluster.requireNoLeaderForAWhile();
    }

    @Test
    void savedProofGivesWayToTheLatestFolderOfTheVoterThatWasDown() {
        saveProofOnNodeZeroAlone();

        rebootOn(List.of(site(0).backUp(), snapshots.get(1), site(2).backUp()));

        cluster.awaitHealthy();
        assertThat(cluster.historyId()).isZero();
        assertThat(cluster.writer(2).publish(1).acknowledged.firstKey()).isGreaterThan(writer.acknowledged.lastKey());
    }

    @Test
    void lossThatASavedProofHasRevealedCanBeAccepted() {
        proofThatCameWhileAVoterWasDownOutlastsARestartOfAll();

        flag(0);

        cluster.awaitHealthy();
        rebootOn(folders());
        cluster.awaitHealthy();
    }

    @Test
    void savedProofStopsNoLaterRestartOfVotersThatHaveGoneOnWithoutIt() {
        saveProofOnNodeZeroAlone();
        writer.program.kill();
        site(0).kill();
        for (Site site : cluster.sites.subList(1, 3)) {
            site.comeBackWith(snapshots.get(site.id));
            site.start(cluster.cluster, StartMode.TRUST_DISK);
        }
        cluster.awaitHealthy();
        site(0).start();
        cluster.awaitHealthy();
        cluster.world.runFor(SECOND);

        rebootOn(folders());

        cluster.awaitHealthy();
        assertThat(cluster.sites).allMatch(site -> site.state().disk() == DiskState.INTACT);
    }

    private void saveProofOnNodeZeroAlone() {
        Reader reader = goOnWithOnlyAReaderOf(0);
        cluster.sites.forEach(Site::kill);
        site(0).comeBackWith(snapshots.getFirst());
        site(0).start();
        cluster.requireNoLeaderForAWhile();
        assertThat(cluster.trace).anyMatch(line -> line.contains("A relay or subscriber has proven"));
        reader.program.kill();
    }

    @Test
    void oneLatestFolderSuppliesWhatWasProvenToAnotherVoter() {
        goOnWithOnlyAReaderOf(0);

        rebootOn(List.of(snapshots.get(0), snapshots.get(1), site(2).backUp()));

        cluster.awaitHealthy();
        assertThat(cluster.historyId()).isZero();
        assertThat(cluster.writer(2).publish(1).acknowledged.firstKey()).isGreaterThan(writer.acknowledged.lastKey());
    }

    @Test
    void votersGoOnOnceTheirLatestFoldersAreBack() {
        goOnFromSnapshots(false);
        List<Folder> latest = folders();
        rebootOn(snapshots);
        cluster.requireNoLeaderForAWhile();

        requireThatTheyGoOnFrom(latest);
    }

    @Test
    void oneLatestFolderSuppliesWhatTheRelayHasProven() {
        goOnFromSnapshots(false);

        requireThatTheyGoOnFrom(List.of(snapshots.get(0), snapshots.get(1), site(2).backUp()));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lossThatTheRelayHasRevealedCanBeAccepted(boolean hasColdTier) {
        goOnFromSnapshots(hasColdTier);
        rebootOn(snapshots);
        cluster.requireNoLeaderForAWhile();

        flag(0);

        cluster.awaitHealthy();
        assertThat(cluster.writer(2).publish(1).acknowledged.firstKey()).isGreaterThan(writer.acknowledged.lastKey());
    }

    @Test
    void relayOfAnEarlierStreamDoesNotStopTheNextOne() {
        goOnFromSnapshots(false);
        cluster.relay.pause();
        writer.program.kill();
        cluster.sites.forEach(Site::wipe);
        cluster.sites.forEach(Site::format);
        cluster.sites.forEach(Site::start);
        cluster.forgetStream();
        writer = cluster.writer(1).publish(10);
        cluster.world.runFor(SECOND);

        cluster.sites.forEach(Site::kill);
        cluster.relay.resume();

        requireThatTheyGoOnFrom(folders());
    }

    @Test
    void relayThatHasFollowedADrillOnTheSameHostsDoesNotStopTheRealCluster() {
        goOnFromSnapshots(false);
        writer.program.kill();
        List<Folder> real = folders();
        cluster.sites.subList(1, 3).forEach(Site::wipe);
        new Recoveries(cluster).acceptLoss();
        cluster.writer(2).publish(100).program.kill();
        cluster.world.runFor(SECOND);

        rebootOn(real);

        cluster.awaitHealthy();
        assertThat(cluster.sites).allMatch(site -> site.state().disk() == DiskState.INTACT);
    }

    @Test
    void readerThatClaimsMoreThanItsProofCoversStopsNoRestart() {
        Rig rig = new Rig();
        Receiver reader = new Receiver(rig, rig.cluster.memberFeeds());
        Forger forger = new Forger(rig).overhear(reader.key.read());
        DemandDecoder demand = new DemandDecoder();
        long[] proof = {0};
        forger.onEach(demand, _ -> proof[0] = demand.commitProof() != 0 ? demand.commitProof() : proof[0]);
        rig.await("it has a proof", () -> proof[0] != 0);
        rig.hosts.forEach(Machine::losePower);
        forger.sessions.clear();
        IntStream.range(0, Rig.NODES).forEach(rig::start);

        for (int step = 0; step < 24; step++) {
            rig.world.runFor(SECOND / 100);
            for (Forger.Overheard session : forger.sessions) {
                forger.wire
                        .begin(new DemandEncoder())
                        .session(session.id())
                        .provenCommit(1L << 40)
                        .commitProof(proof[0]);
                forger.send(session.client(), session.server(), session);
            }
        }

        assertThat(forger.sessions).isNotEmpty();
        rig.await(
                "one leads",
                () -> Stream.of(rig.nodes).anyMatch(node -> node.state().role() == Role.LEADER));
    }

    private void goOnFromSnapshots(boolean hasColdTier) {
        begin(1, hasColdTier);
        snapshots = folders();
        writer.publish(50);
        cluster.world.runFor(SECOND);
    }

    private Reader goOnWithOnlyAReaderOf(int voter) {
        goOnFromSnapshots(false);
        cluster.relay.kill();
        Reader reader = cluster.new Reader(cluster.outside, From.START, List.of(cluster.cluster.feedAddress(voter)));
        return reader.awaitOrError(writer.acknowledged.lastKey());
    }

    private List<Folder> folders() {
        return cluster.sites.stream().map(Site::backUp).toList();
    }

    private void rebootOn(List<Folder> folders) {
        cluster.sites.forEach(site -> site.comeBackWith(folders.get(site.id)));
        cluster.sites.forEach(Site::start);
    }

    private void requireThatTheyGoOnFrom(List<Folder> folders) {
        rebootOn(folders);
        cluster.awaitHealthy();
        assertThat(cluster.historyId()).isZero();
        assertThat(new Recoveries(cluster).replay(9)).isEqualTo(writer.acknowledged);
    }
}
