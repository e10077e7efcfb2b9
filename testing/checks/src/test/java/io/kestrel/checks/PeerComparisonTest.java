package io.kestrel.checks;

import static io.kestrel.checks.Disaster.SEGMENT_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.archive.Segments;
import io.kestrel.checks.Disaster.Site;
import io.kestrel.client.status.NodeState;
import io.kestrel.log.Counter;
import io.kestrel.log.From;
import io.kestrel.sim.world.World;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Bytes that neither a keyed hash nor a seal can prove are compared with the peers' copies before they are served. */
class PeerComparisonTest extends LossScenario {
    private long old;
    private long last;

    @BeforeEach
    void publish() {
        begin(1, false);
        old = writer.publish(400).acknowledged.ceilingKey((long) SEGMENT_BYTES);
        last = writer.acknowledged.lastKey();
        cluster.world.runFor(World.SECOND);
    }

    @Test
    void messageThatWasForgedInTheLastMomentBeforeACrashIsNotServed() {
        last = writer.publish(1).acknowledged.lastKey();
        cluster.world.runFor(World.SECOND / 2000);
        site(0).kill();
        new FolderForger(site(0)).changeMessage(last);
        Disaster.Reader reader = readerOf(0, last);

        site(0).start();
        assertThat(site(0).counter(Counter.FORGED_SEGMENTS))
                .as("no hash covers it")
                .isZero();
        site(0).hold("disk-prover", World.SECOND);

        requireToStopUnheardAndHeal(site(0), reader);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void forgedTailIsNotServedThoughAllNodesHaveANewKey(int forged) {
        cluster.sites.forEach(Site::kill);
        cluster.replaceNodeKey();
        new FolderForger(site(forged)).changeMessage(last);
        Disaster.Reader reader = readerOf(forged, last);

        cluster.sites.forEach(Site::start);

        requireToStopUnheardAndHeal(site(forged), reader);
    }

    @Test
    void nodeWithANewKeyReportsUnprovenBytesUntilItsPeersHaveConfirmedThem() {
        cluster.sites.forEach(Site::kill);
        cluster.replaceNodeKey();

        cluster.sites.forEach(Site::start);

        assertThat(site(0).state().counters().get(Counter.UNPROVEN_BYTES)).isPositive();
        cluster.await("they are confirmed", () -> site(0).state().counters().get(Counter.UNPROVEN_BYTES) == 0);
    }

    @Test
    void disputedTailIsNotServedAfterASecondStart() {
        site(0).kill();
        site(2).kill();
        new FolderForger(site(0)).changeMessage(last).removeHashes();
        site(0).start();
        cluster.world.runFor(2 * World.SECOND);

        site(0).start();
        Disaster.Reader reader = readerOf(0, last);
        cluster.world.runFor(2 * World.SECOND);

        assertThat(reader.delivered).isEmpty();
    }

    @Test
    void tieBetweenTwoUnprovenTailsEndsWhenTheThirdNodeReturns() {
        cluster.sites.forEach(Site::kill);
        cluster.replaceNodeKey();
        new FolderForger(site(0)).changeMessage(last);
        Disaster.Reader reader = readerOf(0, last);
        site(0).start();
        site(1).start();
        cluster.world.runFor(2 * World.SECOND);

        site(2).start();

        requireToStopUnheardAndHeal(site(0), reader);
        requireTrueMessage(readerOf(1, last), last);
    }

    @Test
    void unprovenTailIsServedOnlyOnceAPeerAnswers() {
        site(0).kill();
        new FolderForger(site(0)).removeHashes();
        cluster.sites.subList(1, 3).forEach(peer -> peer.hold("disk-notary", 60 * World.SECOND));
        site(0).start();
        Disaster.Reader reader = readerOf(0, last);
        cluster.world.runFor(59 * World.SECOND);
        assertThat(reader.delivered).isEmpty();

        requireTrueMessage(reader, last);
    }

    @Test
    void nodeThatIsCutOffServesAnUnprovenSegmentOnlyOnceItsPeersAreBack() {
        site(0).kill();
        new FolderForger(site(0)).changeMessage(old).reseal(old).removeHashes();
        site(0).start();
        site(0).hold("disk-house", 2 * World.SECOND);
        cluster.world.runFor(World.SECOND);
        List<Site> peers = cluster.sites.subList(1, 3);
        peers.forEach(peer -> cluster.fabric.cut(peer.host, site(0).host));

        Disaster.Reader reader = readerOf(0, old);
        cluster.world.runFor(2 * World.SECOND);

        assertThat(reader.delivered).isEmpty();
        peers.forEach(peer -> cluster.fabric.mend(peer.host, site(0).host));
        requireTrueMessage(reader, old);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void forgedTailThatNoPeerDisputedInTimeIsStillFoundOutWhenThePeersStart(boolean peersRun) {
        killNodeZeroAndSilenceItsPeers(peersRun);
        new FolderForger(site(0)).changeMessage(last).removeHashes();
        site(0).start();
        cluster.world.runFor(2 * World.SECOND);

        cluster.sites.subList(1, 3).forEach(Site::start);

        cluster.await("node 0 stops", () -> !site(0).runs());
        assertThat(site(0).lastWords).contains("was changed on this node's disk");
    }

    @Test
    void forgedStrideIsReplacedUnservedThoughNoNodeCanHashItsSegment() {
        stopAllAndSpoilTheOldSegment();
        new FolderForger(site(0)).changeMessage(old);

        cluster.sites.forEach(Site::start);
        cluster.world.runFor(10 * World.SECOND);

        cluster.sites.forEach(site -> requireTrueMessage(readerOf(site.id, old), old));
        assertThat(cluster.sites)
                .map(site -> site.counter(Counter.FORGED_SEGMENTS))
                .containsExactly(1L, 0L, 0L);
    }

    @Test
    void restOfADamagedSegmentIsServedIfOnePeerLacksItAndTheOtherIsSilent() {
        stopAllAndSpoilTheOldSegment();
        damage(site(1), old);
        cluster.sites.subList(0, 2).forEach(Site::start);
        cluster.world.runFor(10 * World.SECOND);

        requireTrueMessage(readerOf(0, old), old);
    }

    @Test
    void strideThatOnlyAForgedCopyDisputesIsServedOnceThatCopyIsDeleted() {
        stopAllAndSpoilTheOldSegment();
        new FolderForger(site(0)).changeMessage(old);
        damage(site(2), old);
        cluster.sites.forEach(Site::start);
        cluster.world.runFor(10 * World.SECOND);
        Disaster.Reader reader = readerOf(0, old);
        cluster.world.runFor(2 * World.SECOND);
        assertThat(reader.delivered).isEmpty();

        site(0).kill();
        site(0).smallFiles(site(0).host.start("operator")).disk().delete(Segments.name(SEGMENT_BYTES));
        site(0).start();
        cluster.world.runFor(10 * World.SECOND);

        requireTrueMessage(readerOf(1, old), old);
    }

    @Test
    void forgedTailIsNotServedThoughItsNodeLeadsAndCopiesItToANodeThatWasBehind() {
        forgeWhatNodeTwoLacks();
        site(1).hold("core", 3 * World.SECOND);

        site(0).start();
        site(2).start();
        Disaster.Reader reader = readerOf(2, last);
        cluster.world.runFor(2 * World.SECOND);

        assertThat(writer.acknowledged).containsAllEntriesOf(reader.delivered);
        requireForgerToStopAndAllToServeTheTruth();
    }

    @Test
    void forgedTailIsDisprovedByAPeerThatHasOnlyItsStart() {
        forgeATailOfWhichNodeOneHasOnlyTheStart(0);

        site(0).start();
        site(2).start();

        requireForgerToStopAndAllToServeTheTruth();
    }

    @Test
    void forgedNodeThatAloneCanWinAfterATotalPowerLossGivesWayToAProvenCopy() {
        forgeATailOfWhichNodeOneHasOnlyTheStart(World.SECOND / 20);
        cluster.sites.forEach(site -> site.host.losePower());

        cluster.sites.forEach(Site::start);

        requireForgerToStopAndAllToServeTheTruth();
    }

    @Test
    void forgedLeaderReplicatesNothingWhileItsComparisonIsHeldUp() {
        forgeWhatNodeTwoLacks();
        site(1).hold("core", 3 * World.SECOND);

        site(0).start();
        site(0).hold("disk-prover", World.SECOND);
        site(2).start();
        cluster.await("node 0 leads", () -> site(0).counter(Counter.ELECTIONS_WON) > 0);

        requireForgerToStopAndAllToServeTheTruth();
    }

    @Test
    void silenceOfPeersThatHadNotStartedDoesNotClearAForgedTail() {
        forgeWhatNodeTwoLacks();
        cluster.world.runFor(World.SECOND / 20);
        site(1).kill();
        site(0).start();
        cluster.world.runFor(2 * World.SECOND);
        site(0).hold("disk-prover", World.SECOND);

        site(2).start();
        site(1).start();
        site(1).hold("core", 3 * World.SECOND);

        requireForgerToStopAndAllToServeTheTruth();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void forgedBytesThatPassedInSilenceAreNotProvenToTheNextStart(boolean peersRun) {
        killNodeZeroAndSilenceItsPeers(peersRun);
        last = writer.acknowledged.ceilingKey((last & -SEGMENT_BYTES) - SEGMENT_BYTES);
        new FolderForger(site(0)).changeMessage(last).reseal(last).removeHashes();
        site(0).start();
        cluster.world.runFor(2 * World.SECOND);

        cluster.sites.forEach(Site::start);

        requireForgerToStopAndAllToServeTheTruth();
    }

    @Test
    void tailThatOnlyTheLeaderHasIsReplicatedWhileTheThirdNodeIsDown() {
        publishWithoutNodeTwoAndKillNodeZero();
        site(1).kill();

        site(0).start();
        site(2).start();

        requireTrueMessage(readerOf(2, last), last);
    }

    @Test
    void tieBetweenTheOnlyTwoCopiesEndsOnceTheForgedOneIsDeleted() {
        forgeWhatNodeTwoLacks();
        site(1).kill();
        cluster.replaceNodeKey();
        cluster.sites.forEach(Site::start);
        Disaster.Reader reader = readerOf(2, last);
        cluster.world.runFor(5 * World.SECOND);
        assertThat(reader.delivered).isEmpty();

        site(0).kill();
        site(0).smallFiles(site(0).host.start("operator")).disk().delete(Segments.name(last & -SEGMENT_BYTES));
        site(0).start();

        requireTrueMessage(reader, last);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void forgedTailIsNotServedByASurvivorOfAnAcceptedLoss(int flagged) {
        publishOnFiveNodesAndKillThem();
        cluster.sites.subList(2, 5).forEach(Site::wipe);
        new FolderForger(site(0)).changeMessage(last).removeHashes();
        List<Disaster.Reader> readers =
                cluster.sites.stream().map(site -> readerOf(site.id, last)).toList();

        cluster.sites.forEach(Site::start);
        flag(flagged);

        requireForgerToStopAndAllToServeTheTruth();
        readers.forEach(reader -> requireTrueMessage(reader, last));
    }

    @Test
    void forgedFollowerDoesNotHoldUpALeaderWhoseTailAPeerCanProve() {
        publishOnFiveNodesAndKillThem();
        new FolderForger(site(0)).changeMessage(last).removeHashes();
        new FolderForger(site(1)).removeHashes();
        Disaster.Reader reader = readerOf(0, last);

        cluster.sites.subList(0, 3).forEach(Site::start);
        cluster.world.runFor(5 * World.SECOND);

        assertThat(leader()).isEqualTo(site(1));
        assertThat(writer.publish(1).failures).as(describe()).isEmpty();
        assertThat(reader.delivered).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void tailForgedWithNewChecksumsIsNotCopiedToANodeThatWasBehind(boolean endsInALaterEpoch) {
        publishWithoutNodeTwoAndKillNodeZero();
        writer.offer("only node 1 gets this");
        cluster.world.runFor(World.SECOND / 20);
        site(1).hold("core", 6 * World.SECOND);
        if (endsInALaterEpoch) {
            site(0).start();
            site(0).hold("replicator", 2 * World.SECOND);
            site(2).start();
            cluster.await("node 0 leads", () -> site(0).counter(Counter.ELECTIONS_WON) > 0);
            cluster.world.runFor(World.SECOND / 50);
            site(0).kill();
        }
        new FolderForger(site(0)).changeMessageAndChecksums(last).removeHashes();

        site(0).start();
        site(2).start();
        Disaster.Reader reader = readerOf(2, last);
        cluster.world.runFor(3 * World.SECOND);

        assertThat(site(0).counter(Counter.ELECTIONS_WON)).isPositive();
        assertThat(reader.delivered).isEmpty();
    }

    @Test
    void longestTailForgedWithNewChecksumsDoesNotHoldUpAStartAfterATotalPowerLoss() {
        startAfterAPowerLossWithTheLongestTailForged();

        cluster.await("node 0 gives way", () -> !site(0).is(NodeState.Role.LEADER));
        requireOthersToGoOnWhileNodeZeroKeepsItsLog();
    }

    @Test
    void longestTailForgedWithNewChecksumsGivesWayToOneProvenCopy() {
        makeLead(site(0));
        site(2).kill();
        startAfterAPowerLossWithTheLongestTailForged();

        requireOthersToGoOnWhileNodeZeroKeepsItsLog();
    }

    private void requireOthersToGoOnWhileNodeZeroKeepsItsLog() {
        assertThat(cluster.writer(2).publish(10).acknowledged).hasSize(10);
        Disaster.Reader ofForger = readerOf(0, last);
        cluster.sites.subList(1, 3).forEach(site -> requireTrueMessage(readerOf(site.id, last), last));
        cluster.world.runFor(5 * World.SECOND);
        assertThat(ofForger.delivered).isEmpty();
        assertThat(site(0).is(NodeState.Role.RECOVERING)).isTrue();
        assertThat(site(0).counter(Counter.RESETS)).isZero();
    }

    @Test
    void clusterThatAForgedLongestTailHoldsUpGoesOnOnceThatSegmentIsDeleted() {
        startAfterAPowerLossWithTheLongestTailForged();

        site(0).kill();
        site(0).smallFiles(site(0).host.start("operator")).disk().delete(Segments.name(last & -SEGMENT_BYTES));
        site(0).start();

        cluster.sites.forEach(site -> requireTrueMessage(readerOf(site.id, last), last));
    }

    private void startAfterAPowerLossWithTheLongestTailForged() {
        makeLead(site(0));
        last = writer.publish(1).acknowledged.lastKey();
        cluster.world.runFor(World.SECOND / 20);
        cluster.sites.subList(1, 3).forEach(Site::kill);
        writer.offer("only node 0 gets this");
        cluster.world.runFor(World.SECOND / 50);
        cluster.sites.forEach(site -> site.host.losePower());
        new FolderForger(site(0)).changeMessageAndChecksums(last).removeHashes();
        cluster.sites.forEach(Site::start);
        cluster.world.runFor(2 * World.SECOND);
    }

    private void publishOnFiveNodesAndKillThem() {
        cluster = new Disaster(1, 5, false);
        writer = cluster.writer(1).publish(400);
        last = writer.acknowledged.lastKey();
        cluster.world.runFor(World.SECOND);
        cluster.sites.forEach(Site::kill);
    }

    private void makeLead(Site site) {
        while (!leader().equals(site)) {
            leader().start();
            cluster.world.runFor(World.SECOND);
        }
    }

    private void publishWithoutNodeTwoAndKillNodeZero() {
        makeLead(site(1));
        site(2).kill();
        last = writer.publish(1).acknowledged.lastKey();
        site(0).kill();
    }

    private void killNodeZeroAndSilenceItsPeers(boolean peersRun) {
        site(0).kill();
        cluster.sites
                .subList(1, 3)
                .forEach(peersRun ? peer -> peer.hold("disk-notary", 60 * World.SECOND) : Site::kill);
    }

    private void forgeWhatNodeTwoLacks() {
        publishWithoutNodeTwoAndKillNodeZero();
        new FolderForger(site(0)).changeMessage(last);
    }

    /** @param hashingNs the time that node 1 gets to record a keyed hash of its copy */
    private void forgeATailOfWhichNodeOneHasOnlyTheStart(long hashingNs) {
        makeLead(site(0));
        site(2).kill();
        site(0).hold("disk-commit-record", World.SECOND);
        last = writer.publish(1).acknowledged.lastKey();
        cluster.world.runFor(hashingNs);
        site(1).hold("core", 3 * World.SECOND);
        writer.offer("only node 0 gets this");
        cluster.world.runFor(World.SECOND / 50);
        site(0).kill();
        new FolderForger(site(0)).changeMessage(last);
    }

    private void requireForgerToStopAndAllToServeTheTruth() {
        Disaster.Reader reader = readerOf(2, last);
        cluster.await("node 0 stops", () -> !site(0).runs());
        assertThat(site(0).lastWords).contains("was changed on this node's disk");

        site(0).start();
        requireTrueMessage(reader, last);
        cluster.sites.forEach(site -> requireTrueMessage(readerOf(site.id, last), last));
    }

    /** Leaves no node with hashes, or with a sound copy of the last stride of the segment that holds the old message. */
    private void stopAllAndSpoilTheOldSegment() {
        for (Site site : cluster.sites) {
            site.kill();
            new FolderForger(site).removeHashes();
            damage(site, writer.acknowledged.lowerKey(2L * SEGMENT_BYTES));
        }
    }

    private static void damage(Site site, long position) {
        site.drive.folder().flipBit(Segments.name(position & -SEGMENT_BYTES), (int) (position % SEGMENT_BYTES), 0);
    }

    private void requireToStopUnheardAndHeal(Site site, Disaster.Reader reader) {
        cluster.await("the node stops or serves", () -> !site.runs() || !reader.delivered.isEmpty());
        assertThat(reader.delivered).isEmpty();
        assertThat(site.lastWords).contains("was changed on this node's disk");

        site.start();
        requireTrueMessage(reader, last);
        assertThat(cluster.sites).allMatch(Site::runs);
    }

    private Disaster.Reader readerOf(int id, long position) {
        return cluster.new Reader(cluster.outside, From.position(position), List.of(cluster.cluster.feedAddress(id)));
    }

    private void requireTrueMessage(Disaster.Reader reader, long position) {
        assertThat(reader.awaitOrError(position).delivered)
                .as(reader.error)
                .containsEntry(position, writer.acknowledged.get(position));
    }
}
