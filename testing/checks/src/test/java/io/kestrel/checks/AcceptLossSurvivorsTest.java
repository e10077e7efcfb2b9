package io.kestrel.checks;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.checks.Disaster.Reader;
import io.kestrel.checks.Disaster.Site;
import io.kestrel.checks.Disaster.Writer;
import io.kestrel.client.status.NodeState;
import io.kestrel.consensus.VoteRequest;
import io.kestrel.log.From;
import io.kestrel.server.replica.StartMode;
import io.kestrel.sim.world.Folder;
import io.kestrel.sim.world.World;
import io.kestrel.transport.wire.MessageHeaderDecoder;
import io.kestrel.transport.wire.VoteDecoder;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Accepting a loss when the survivors differ: in what they know, in when they start, or in their history. */
class AcceptLossSurvivorsTest extends LossScenario {
    private static final int SEGMENT = Disaster.SEGMENT_BYTES;

    private Site brief;

    /** A lone founder's history from the cold tier came to nothing, and the cluster went on. Then its leader dies. */
    @Test
    void staleInvitationFromTheStoreDoesNotDropAcknowledgedMessages() {
        begin(1, true);
        site(1).kill();
        writer.publish(300);
        cluster.world.runFor(World.SECOND);
        site(2).kill();
        site(0).wipe();
        site(1).start();
        flag(0);
        cluster.world.runFor(9900 * World.MS);
        cluster.fabric.cut(site(0).host, site(1).host);
        cluster.await("node 0 founds", () -> site(0).state().history() != 0);
        site(0).kill();
        cluster.fabric.mend(site(0).host, site(1).host);
        site(2).start();
        assertThat(writer.publish(20).failures).isEmpty();
        cluster.world.runFor(World.SECOND);
        TreeMap<Long, String> acknowledged = new TreeMap<>(writer.acknowledged);

        site(2).kill();
        site(0).start(); // without the flag
        cluster.world.runFor(World.SECOND);
        site(2).start();
        cluster.world.runFor(World.SECOND);

        long end = cluster.writer(2).publish(1).acknowledged.lastKey();
        acknowledged
                .keySet()
                .removeAll(
                        cluster.reader(From.START).awaitOrError(end).delivered.keySet());
        assertThat(acknowledged.size())
                .as("acknowledged messages that are gone" + describe())
                .isZero();
    }

    /** Raft's figure 8 across a segment's end, which is a batch's end in every log. */
    @ParameterizedTest
    @ValueSource(strings = {"stays", "restarts", "dies"})
    void anotherLogsCommitDoesNotVouchForTheFoundersTail(String importer) {
        begin(1, true);
        Writer second = cluster.writer(2).publish(1);
        while (writer.acknowledged.lastKey() % SEGMENT < SEGMENT - 3000
                || writer.acknowledged.lastKey() % SEGMENT > SEGMENT - 2000) {
            writer.publish(1);
        }
        Reader before = cluster.reader(From.START);
        List<Site> lost = figureEight(() -> writer.send(20, 200), () -> second.send(20, 200), second);
        cluster.world.runFor(World.SECOND);
        before.program.kill();
        lost.forEach(Site::wipe);
        lost.forEach(site -> link(site, brief, true));
        lost.getFirst().start();
        flag(lost.getLast().id);
        if (!importer.equals("stays")) {
            cluster.await("a history is founded", () -> brief.state().history() != 0);
        }
        if (importer.equals("restarts")) {
            lost.getLast().start();
        } else if (importer.equals("dies")) {
            lost.getLast().kill();
            cluster.world.runFor(15 * World.SECOND);
            brief.start(cluster.cluster, StartMode.acceptLossIn(brief.state().history()));
            cluster.world.runFor(15 * World.SECOND);
        }
        cluster.awaitHealthy();

        long end = cluster.writer(3).publish(1).acknowledged.lastKey();
        cluster.reader(From.START).awaitOrError(end); // Disaster objects to a position or number used twice
    }

    /** Figure 8 again: the survivor has a lone marker where the lost majority committed a message. */
    @Test
    void lostMessageUnderALoneMarkerIsCalledLost() {
        begin(1, false);
        long kept = writer.acknowledged.lastKey();
        List<Site> lost = figureEight(() -> writer.send(1, 200), () -> {}, null);
        cluster.world.runFor(World.SECOND);
        Reader before = cluster.reader(From.START);
        cluster.world.runFor(World.SECOND);
        long position = before.delivered.higherKey(kept);
        lost.forEach(Site::wipe);
        lost.forEach(site -> link(site, brief, true));
        lost.getFirst().start();
        flag(lost.getLast().id);
        cluster.awaitHealthy();

        long end = cluster.writer(3).publish(1).acknowledged.lastKey();
        cluster.world.runFor(World.SECOND); // until the relay has left the old history
        Reader reader = cluster.reader(From.position(position)).awaitOrError(end);

        assertThat(reader.error)
                .as("at %d it was given %s", position, reader.delivered)
                .contains("was lost");
    }

    /** The flag is on a deposed leader, whose uncommitted tail crosses the end of a segment that the store has. */
    @Test
    void uncommittedTailDoesNotHideWhatTheColdTierHolds() {
        begin(1, true);
        Writer second = cluster.writer(2).publish(1);
        while (writer.acknowledged.lastKey() % SEGMENT < SEGMENT - 5000
                || writer.acknowledged.lastKey() % SEGMENT > SEGMENT - 4000) {
            writer.publish(1);
        }
        cluster.world.runFor(100 * World.MS);
        long stored = (writer.acknowledged.lastKey() / SEGMENT + 1) * SEGMENT;
        Site deposed = leader();
        List<Site> others =
                cluster.sites.stream().filter(site -> site != deposed).toList();
        others.forEach(other -> link(deposed, other, false));
        writer.send(28, 200);
        cluster.world.runFor(5 * World.MS);
        writer.program.kill();
        cluster.world.runFor(World.SECOND);
        second.publish(25);
        cluster.world.runFor(World.SECOND);
        others.forEach(Site::wipe);
        others.forEach(other -> link(deposed, other, true));
        others.forEach(Site::start);
        flag(deposed.id);
        cluster.awaitHealthy();

        long end = cluster.writer(3).publish(1).acknowledged.lastKey();
        TreeMap<Long, String> missing = new TreeMap<>(second.acknowledged.headMap(stored));
        missing.keySet()
                .removeAll(
                        cluster.reader(From.START).awaitOrError(end).delivered.keySet());
        assertThat(missing).as("acknowledged, in the cold tier, and dropped").isEmpty();
    }

    /** The disk has a segment that the store lacks, and the import drops the disk's log. */
    @Test
    void importDoesNotDestroyTheLastCopyOfASegment() {
        begin(1, true);
        writer.publish(200);
        cluster.world.runFor(World.SECOND);
        Folder old = site(2).backUp();
        long oldEnd = writer.acknowledged.lastKey();
        writer.publish(3000);
        cluster.world.runFor(World.SECOND);
        cluster.sites.forEach(Site::wipe);
        cluster.bucket.objects().remove(indexes().get(2));
        site(2).comeBackWith(old);
        site(0).start();
        site(1).start();
        flag(2);
        cluster.awaitHealthy();

        cluster.reader(From.START).awaitOrError(oldEnd);
    }

    @Test
    void readerIsNotLeftInSilenceAtAHoleThatNobodyCanFill() {
        begin(1, true);
        writer.publish(3000);
        cluster.world.runFor(World.SECOND);
        cluster.sites.forEach(Site::wipe);
        cluster.bucket.objects().remove(indexes().get(indexes().size() - 20));
        site(1).start();
        site(2).start();
        flag(0);
        cluster.awaitHealthy();

        Reader reader = cluster.reader(From.START)
                .awaitOrError(cluster.writer(2).publish(1).acknowledged.lastKey());

        assertThat(reader.error).contains("missing or damaged in the cold tier");
    }

    /** The ballot file is of the history before the last, so it would give the log wrong positions. */
    @Test
    void survivorWithAnOlderBallotFileUsesNoLostPositionAgain() {
        begin(1, false);
        acceptWith(site(2).backUp());
        cluster.writer(2).publish(50);
        cluster.world.runFor(World.SECOND);
        Folder first = site(2).backUp();
        Reader before = cluster.reader(From.START)
                .awaitOrError(cluster.writer(3).publish(100).acknowledged.lastKey());
        before.program.kill();
        acceptWith(first);
        cluster.writer(4).publish(100);
        cluster.world.runFor(World.SECOND);
        Folder copy = site(2).backUp();
        copy.restore("ballot", first);
        cluster.sites.forEach(Site::wipe);
        site(2).comeBackWith(copy);
        site(0).start();
        site(1).start();
        flag(2);
        cluster.world.runFor(World.SECOND);
        if (site(2).runs()) {
            cluster.reader(From.START)
                    .awaitOrError(cluster.writer(5).publish(1).acknowledged.lastKey());
        }
    }

    /** Node 2 is gone for good. Node 1 is restarted just as node 0 founds. */
    @Test
    void fellowFounderThatRestartsDoesNotWedgeTheMajority() {
        begin(1, false);
        site(2).kill();
        site(0).comeBackWith(site(0).backUp());
        site(1).comeBackWith(site(1).backUp());
        site(1).start();
        flag(0);
        cluster.world.runFor(9900 * World.MS);
        site(1).kill();
        cluster.await("node 0 founds", () -> site(0).state().history() != 0);
        site(1).start();
        cluster.world.runFor(15 * World.SECOND);
        flag(0);
        flag(1);
        cluster.world.runFor(30 * World.SECOND);

        assertThat(cluster.hasLeader() || site(0).lastWords != null || site(1).lastWords != null)
                .as(describe())
                .isTrue();
    }

    /** Slow clocks on both founders cause a blind jump. That history's disk returns after a second loss. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void diskOfAnEarlierHistoryWithAHigherIdDoesNotCaptureReaders(boolean startsWithoutALeader) {
        begin(1, false);
        site(0).wipe();
        site(1).wipe();
        site(1).host.jumpWallClock(-3600 * World.SECOND);
        site(2).host.jumpWallClock(-3600 * World.SECOND);
        site(1).start();
        flag(2);
        cluster.awaitHealthy();
        site(1).host.jumpWallClock(3600 * World.SECOND);
        site(2).host.jumpWallClock(3600 * World.SECOND);
        site(0).start();
        cluster.writer(2).publish(10);
        cluster.world.runFor(World.SECOND);
        Folder earlier = site(2).backUp();
        acceptTheLossOfEveryDisk();
        Writer later = cluster.writer(3).publish(10);

        site(2).comeBackWith(earlier);
        site(2).start();
        cluster.world.runFor(World.SECOND);
        long end = later.publish(1).acknowledged.lastKey();
        if (startsWithoutALeader) {
            site(1).kill();
            cluster.world.runFor(World.SECOND);
        }
        List<Long> feeds = cluster.sites.stream()
                .map(site -> cluster.cluster.feedAddress(site.id))
                .toList();
        List<Reader> readers = Stream.generate(() -> cluster.new Reader(cluster.outside, From.START, feeds))
                .limit(20)
                .toList();
        if (startsWithoutALeader) {
            cluster.world.runFor(3 * World.SECOND);
            site(1).start();
        }
        cluster.world.runFor(10 * World.SECOND);

        for (Reader reader : readers) {
            assertThat(reader.delivered.keySet()).as(reader.error + describe()).contains(end);
        }
    }

    /**
     * The leader is cut off with a tail. Another is elected, and cut off before it replicates anything. The first is elected
     * again, and commits its tail. Only partitions. Returns the two that go on.
     */
    private List<Site> figureEight(Runnable firstTail, Runnable secondTail, Writer second) {
        cluster.world.runFor(100 * World.MS);
        Site first = leader();
        List<Site> others = cluster.sites.stream().filter(site -> site != first).toList();
        others.forEach(other -> link(first, other, false));
        firstTail.run();
        cluster.world.runFor(5 * World.MS);
        writer.program.kill();
        cluster.fabric.cut(cluster.outside, first.host);
        cluster.fabric.tap(datagram -> {
            UnsafeBuffer bytes = new UnsafeBuffer(datagram.bytes());
            MessageHeaderDecoder header = new MessageHeaderDecoder().wrap(bytes, 0);
            if (brief == null && header.templateId() == VoteDecoder.TEMPLATE_ID) {
                VoteDecoder vote = new VoteDecoder().wrapAndApplyHeader(bytes, 0, header);
                if (vote.granted() != 0 && vote.round() == VoteRequest.Round.VOTE.ordinal()) {
                    brief = others.get(others.getFirst().id == vote.sender() ? 1 : 0);
                    cluster.fabric.cut(brief.host, site(vote.sender()).host);
                }
            }
        });
        secondTail.run();
        cluster.await("another leads", () -> brief != null && brief.is(NodeState.Role.LEADER));
        Site voter = others.get(others.getFirst() == brief ? 1 : 0);
        cluster.fabric.cut(voter.host, brief.host);
        cluster.world.runFor(300 * World.MS);
        if (second != null) {
            second.program.kill();
        }
        cluster.fabric.mend(cluster.outside, first.host);
        link(first, voter, true);
        cluster.await("the first leads again", () -> first.is(NodeState.Role.LEADER));
        return List.of(first, voter);
    }

    private void acceptWith(Folder copy) {
        cluster.sites.forEach(Site::wipe);
        site(2).comeBackWith(copy);
        site(0).start();
        site(1).start();
        flag(2);
        cluster.awaitHealthy();
    }

    private List<String> indexes() {
        return cluster.bucket.objects().keySet().stream()
                .filter(name -> name.endsWith(".index"))
                .toList();
    }

    private void link(Site a, Site b, boolean isUp) {
        if (isUp) {
            cluster.fabric.mend(a.host, b.host);
            cluster.fabric.mend(b.host, a.host);
        } else {
            cluster.fabric.cut(a.host, b.host);
            cluster.fabric.cut(b.host, a.host);
        }
    }
}
