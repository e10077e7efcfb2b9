package io.kestrel.server.replication;

import static io.kestrel.server.replica.EmptyNode.SEGMENT;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.archive.Retention;
import io.kestrel.archive.StreamReader;
import io.kestrel.consensus.Quorum;
import io.kestrel.server.replica.EmptyNode;
import io.kestrel.server.retention.ClusterExpiryRule;
import io.kestrel.server.retention.MajorityRetention;
import io.kestrel.server.retention.PeerArchives;
import io.kestrel.server.runtime.NodeContext;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The leader's room ends at 39.5 segments. It is throttled in the last 20, as the store has taken nothing yet. */
class LeadershipTransferTest {
    private static final Retention.Policy POLICY = new Retention.Policy(40L * SEGMENT, false, 1);
    private static final Custody CUSTODY = new Custody(0, 0, 0, 0);
    private static final long LATER_NS = TimeUnit.SECONDS.toNanos(1);

    private record Custody(long sealedEnd, long heldEnd, long checkedEnd, long storedEnd)
            implements Retention.Custody {}

    @TempDir
    Path folder;

    private int nodes;

    @Test
    void leaderThatIsThrottledHandsOverToNodesWithMoreRoom() {
        assertThat(handsOver(20, 42)).isTrue();
        assertThat(handsOver(38, 42)).isTrue();
    }

    @Test
    void leaderWithRoomAboveTheWatermarkStays() {
        assertThat(handsOver(19, 100)).isFalse();
    }

    @Test
    void leaderStaysIfTheOthersWouldBeThrottledAlike() {
        assertThat(handsOver(20, 41)).isFalse();
        assertThat(handsOver(38, 41)).isFalse();
    }

    @Test
    void leaderThatRefusesForAStoreThatIsDownStaysIfTheOthersHaveOnlyJustGotRoom() {
        assertThat(handsOver(40, 100, 60 * LATER_NS, LATER_NS / 10)).isFalse();
        assertThat(handsOver(40, 100, 60 * LATER_NS, LATER_NS)).isTrue();
    }

    private boolean handsOver(long endSegments, long othersRoomEndSegments) {
        return handsOver(endSegments, othersRoomEndSegments, 0, LATER_NS);
    }

    private boolean handsOver(long endSegments, long othersRoomEndSegments, long storeSilentNs, long othersHadRoomNs) {
        try (EmptyNode node = new EmptyNode(folder.resolve("node-" + nodes++))) {
            node.replica.restartAt(endSegments * SEGMENT);
            Retention retention = retention(node);
            retention.review(endSegments * SEGMENT, 0);
            retention.review(endSegments * SEGMENT, storeSilentNs);
            assertThat(retention.room().watermarkBytes()).isEqualTo(20L * SEGMENT);
            assertThat(retention.room().isBeingFreed()).isEqualTo(storeSilentNs == 0);
            Quorum quorum = new Quorum(0, node.context.members(), null, 0);
            ConsensusWorker.Parts parts = new ConsensusWorker.Parts(
                    node.replica, null, null, null, null, retention, CUSTODY, null, null, null, null);
            LeadershipTransfer transfer = new LeadershipTransfer(node.context, parts, null, quorum, 1);
            for (int follower = 1; follower <= 2; follower++) {
                quorum.onReport(follower, 1, true, 0, othersHadRoomNs, othersHadRoomNs);
                quorum.progress(follower).setRoomEnd(othersRoomEndSegments * SEGMENT);
            }
            transfer.poll(othersHadRoomNs);
            return transfer.isUnderWay();
        }
    }

    private static Retention retention(EmptyNode node) {
        NodeContext context = node.context;
        return new Retention(
                node.storage.segments,
                POLICY,
                CUSTODY,
                new StreamReader(node.storage.terms, node.storage.segments, context.geometry()),
                context.host().memory(),
                new ClusterExpiryRule(
                        context,
                        node.replica.logClock,
                        new MajorityRetention(context, new PeerArchives(context)),
                        node.storage.expiryOrders,
                        true),
                context.counters());
    }
}
