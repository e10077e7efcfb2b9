package io.kestrel.checks;

import static io.kestrel.checks.Disaster.SEGMENT_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.kestrel.archive.Segments;
import io.kestrel.client.status.NodeState;
import io.kestrel.log.Batch;
import io.kestrel.log.Frame;
import io.kestrel.log.From;
import io.kestrel.log.MemberChange;
import io.kestrel.server.replica.StartMode;
import io.kestrel.sim.world.World;
import io.kestrel.transport.Address;
import java.util.List;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One node's segment is changed in a way that its checksums cannot show. */
class ForgedSegmentTest extends LossScenario {
    /** Where a batch has its timestamp, and a frame its sequence number. */
    private static final int TIME = 24;

    private static final int SEQ = 8;

    private long position;

    @BeforeEach
    void publish() {
        begin(1, false);
        writer.publish(400);
        position = writer.acknowledged.ceilingKey((long) SEGMENT_BYTES);
    }

    @Test
    void messageThatWasChangedUnderItsChecksumIsNotServed() {
        forge();

        requireTrueReplayFrom(From.START);
    }

    @Test
    void messageThatWasChangedWhileItsNodeWasStoppedIsNotServed() {
        site(0).kill();
        forge();
        restartWithoutScrub();

        requireTrueReplayFrom(From.position(position));
    }

    @Test
    void messageThatWasChangedInTheUnfinishedSegmentIsNotServed() {
        position = writer.acknowledged.lastKey();
        cluster.world.runFor(World.SECOND);
        site(0).kill();
        forge();
        restartWithoutScrub();

        requireTrueReplayFrom(From.position(position));
    }

    @Test
    void changedMessageIsNotServedThoughTheStartLoadsItsSealedSegmentIntoMemory() {
        long unfinished = writer.acknowledged.lastKey() & -SEGMENT_BYTES;
        position = writer.acknowledged.lowerKey(unfinished);
        cluster.world.runFor(World.SECOND);
        site(0).kill();
        forge();
        restartWithoutScrub();

        requireTrueReplayFrom(From.position(position));
    }

    @Test
    void segmentThatHadNoSealIsReplacedInMemoryAndOnDiskOnceItIsFull() {
        position = writer.acknowledged.lastKey();
        cluster.world.runFor(World.SECOND);
        site(0).kill();
        forge();
        site(0).start();
        cluster.awaitHealthy();

        while (writer.acknowledged.lastKey() / SEGMENT_BYTES == position / SEGMENT_BYTES) {
            writer.publish(1);
        }
        cluster.world.runFor(World.SECOND);

        requireTrueReplayFrom(From.position(position));
        site(0).kill();
        restartWithoutScrub();
        requireTrueReplayFrom(From.position(position));
    }

    @Test
    void forgedSegmentIsReplacedOnANodeThatHasCopiedItMeanwhile() {
        cluster = new Disaster(1, 5, false);
        writer = cluster.writer(1).publish(5);
        site(1).kill();
        publishInto(SEGMENT_BYTES);
        position = writer.acknowledged.lastKey();
        cluster.world.runFor(World.SECOND);
        site(0).kill();
        forge();
        site(0).start();
        makeNodeZeroLead();
        site(1).start();
        cluster.awaitHealthy();

        publishInto(2 * SEGMENT_BYTES);
        cluster.world.runFor(World.SECOND);

        for (Disaster.Reader reader : cluster.readersOnEveryPath(From.START).subList(2, 7)) {
            assertThat(reader.awaitOrError(position).delivered)
                    .containsEntry(position, writer.acknowledged.get(position));
        }
    }

    @Test
    void startTakesNoTimeFromASegmentThatItRejects() {
        forgeLastSealedSegment(batch -> batch + TIME + 3);
        site(0).start();

        makeNodeZeroLead();
        long last = writer.publish(1).acknowledged.lastKey();
        cluster.world.runFor(World.SECOND);

        assertThat(timeOfBatchWith(last)).isCloseTo(timeOfBatchWith(position), within(1000 * World.SECOND));
    }

    @Test
    void startDoesNotStopAtWhatARejectedSegmentSays() {
        forgeLastSealedSegment(batch -> (int) (position % SEGMENT_BYTES) + SEQ);

        site(0).start();
        cluster.awaitHealthy();

        requireTrueReplayFrom(From.position(position));
    }

    @Test
    void resealedSegmentWithoutHashesIsNotServedWhileNoPeerAnswers() {
        cluster.world.runFor(World.SECOND);
        site(0).kill();
        new FolderForger(site(0)).changeMessage(position).reseal(position).removeHashes();
        cluster.sites.subList(1, 3).forEach(peer -> peer.hold("disk-notary", 10 * World.SECOND));

        site(0).start();
        cluster.awaitHealthy();

        requireTrueReplayFrom(From.position(position));
    }

    @Test
    void forgedTailIsNotServedWhileOnlyAStandbyHasTheTrueOne() {
        Disaster.Site standby = addStandby();
        site(2).kill();
        position = writer.publish(1).acknowledged.lastKey();
        cluster.await("the standby has it", () -> standby.state().durable() > position);
        cluster.world.runFor(World.SECOND);
        cluster.sites.forEach(Disaster.Site::kill);
        new FolderForger(site(0)).changeMessage(position).removeHashes();

        site(0).start();
        site(2).start();
        Disaster.Reader reader =
                cluster.new Reader(cluster.outside, From.position(position), List.of(cluster.cluster.feedAddress(0)));
        cluster.world.runFor(10 * World.SECOND);

        assertThat(reader.delivered.get(position)).isIn(null, writer.acknowledged.get(position));
    }

    @Test
    void changedMessageIsNotServedFromASegmentWithoutHashesThatEveryNodeHasDamagedElsewhere() {
        cluster.world.runFor(World.SECOND);
        site(0).kill();
        new FolderForger(site(0)).changeMessage(position).removeHashes();
        int elsewhere = (int) (writer.acknowledged.lowerKey(2L * SEGMENT_BYTES) % SEGMENT_BYTES);
        cluster.sites.forEach(site -> site.drive.folder().flipBit(Segments.name(SEGMENT_BYTES), elsewhere, 0));

        site(0).start();
        cluster.world.runFor(10 * World.SECOND);

        requireTrueReplayFrom(From.position(position));
    }

    /** Stops node 0, and changes the last message's batch there at an offset in the file, which is found from the batch's own. */
    private void forgeLastSealedSegment(IntUnaryOperator offset) {
        position = writer.acknowledged.lowerKey(writer.acknowledged.lastKey() & -SEGMENT_BYTES);
        cluster.world.runFor(World.SECOND);
        site(0).kill();
        forge(offset.applyAsInt((int) (batchWith(position).position() % SEGMENT_BYTES)));
    }

    private Disaster.Site addStandby() {
        Disaster.Site standby = cluster.new Site(3, cluster.fabric.addMachine());
        MemberChange addition = MemberChange.add(Address.toString(standby.host.address(7000)));
        standby.start(new Recoveries(cluster).changeMembers(addition), StartMode.NORMAL);
        return standby;
    }

    private void publishInto(long segment) {
        while (writer.acknowledged.lastKey() < segment) {
            writer.publish(1);
        }
    }

    private void makeNodeZeroLead() {
        cluster.awaitHealthy();
        while (!site(0).is(NodeState.Role.LEADER)) {
            leader().start();
            cluster.world.runFor(World.SECOND);
        }
    }

    private long timeOfBatchWith(long message) {
        return batchWith(message).timeNs();
    }

    private Batch batchWith(long message) {
        UnsafeBuffer file =
                new UnsafeBuffer(site(1).drive.folder().syncedBytes(Segments.name(message & -SEGMENT_BYTES)));
        Batch batch = new Batch().wrap(file, 0);
        while (batch.end() <= message) {
            batch.wrap(file, (int) (batch.end() % SEGMENT_BYTES));
        }
        return batch;
    }

    private void forge() {
        forge((int) (position % SEGMENT_BYTES) + Frame.HEADER_BYTES);
    }

    private void forge(int offset) {
        new FolderForger(site(0)).changeBytesAt((position & -SEGMENT_BYTES) + offset);
    }

    /** The scrub would get round so small an archive at once. */
    private void restartWithoutScrub() {
        site(0).start();
        site(0).hold("disk-house", 2 * World.SECOND);
        cluster.awaitHealthy();
    }

    private void requireTrueReplayFrom(From from) {
        Map<Long, String> delivered = cluster.new Reader(cluster.outside, from, List.of(cluster.cluster.feedAddress(0)))
                .awaitOrError(position)
                .delivered;

        assertThat(writer.acknowledged).containsAllEntriesOf(delivered);
        assertThat(delivered).containsKey(position);
    }
}
