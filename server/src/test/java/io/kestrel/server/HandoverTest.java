package io.kestrel.server;

import static io.kestrel.server.EmptyNode.SEGMENT;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.archive.Retention;
import io.kestrel.archive.StreamReader;
import io.kestrel.consensus.Quorum;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The leader's room ends at 39.5 segments. The last two are its reserve, as the store has taken nothing yet. */
class HandoverTest {
    private static final Retention.Policy POLICY = new Retention.Policy(Long.MAX_VALUE, 40L * SEGMENT, false, 1);
    private static final long LATER_NS = TimeUnit.SECONDS.toNanos(1);

    private record Custody(long sealedEnd, long heldEnd, long checkedEnd, long storedEnd, long storedEndAnywhere)
            implements Retention.Custody {}

    @TempDir
    Path folder;

    @Test
    void leaderThatHasOnlyItsReserveLeftHandsOverToNodesWithRoom() {
        assertThat(handsOver(38, 42)).isTrue();
    }

    @Test
    void leaderWithRoomBeforeItsReserveStays() {
        assertThat(handsOver(37, 100)).isFalse();
    }

    @Test
    void leaderStaysIfTheOthersHaveLittleMoreThanAReserve() {
        assertThat(handsOver(38, 41)).isFalse();
    }

    private boolean handsOver(long endSegments, long othersRoomEndSegments) {
        try (EmptyNode node = new EmptyNode(folder)) {
            node.replica.restartAt(endSegments * SEGMENT);
            Retention retention = retention(node);
            retention.review(node.replica.durable(), 0);
            assertThat(retention.reserveBytes()).isEqualTo(2L * SEGMENT);
            Quorum quorum = new Quorum(0, 3, null, 0);
            Core.Parts parts = new Core.Parts(node.replica, null, null, null, retention, null, null, null);
            Handover handover = new Handover(node.context, parts, null, quorum, 1);
            for (int follower = 1; follower <= 2; follower++) {
                quorum.onReport(follower, 1, true, 0, LATER_NS, LATER_NS);
                handover.onRoom(follower, othersRoomEndSegments * SEGMENT);
            }

            handover.poll(LATER_NS);

            return handover.isUnderWay();
        }
    }

    private static Retention retention(EmptyNode node) {
        Context context = node.context;
        return new Retention(
                node.storage.segments,
                POLICY,
                new Custody(0, 0, 0, 0, 0),
                new StreamReader(node.storage.terms, node.storage.segments, context.geometry()),
                context.host().memory(),
                context.host().wallClock(),
                context.counters());
    }
}
