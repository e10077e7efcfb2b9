package io.kestrel.server.replica;

import static io.kestrel.server.replica.EmptyNode.SEGMENT;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.consensus.ReplicatedState;
import io.kestrel.log.Appender;
import io.kestrel.log.Chain;
import io.kestrel.log.Geometry;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReplicaTest {
    private static final long START = 10L * SEGMENT;
    private static final long KEY = 7;

    @Test
    void freshCopyPublishesNothingUntilItKnowsTheRevokedKeys(@TempDir Path folder) {
        try (EmptyNode node = new EmptyNode(folder)) {
            Replica replica = node.replica;
            List<Boolean> revokedWhenPublished = new ArrayList<>();
            node.onPublished = () -> revokedWhenPublished.add(replica.replicatedState.isRevoked(KEY));
            replica.gainStanding();

            replica.restartAt(START);
            replica.commitTo(START);
            assertThat(replica.terms.commit()).isZero();

            long end = receiveCheckpointWithRevocation(node);
            replica.absorb(end);
            replica.commitTo(end);
            assertThat(replica.terms.commit()).isEqualTo(end);
            assertThat(revokedWhenPublished).containsExactly(true);
        }
    }

    /** Lays the leader's first batch of the segment in the term buffers, and returns its end. */
    private static long receiveCheckpointWithRevocation(EmptyNode node) {
        Geometry geometry = node.context.geometry();
        ReplicatedState leaders = new ReplicatedState(node.context.cluster().id(), geometry);
        leaders.onRevocation(KEY, 0);
        Chain chain = new Chain(geometry);
        chain.startAt(START);
        leaders.appendMarker(new Appender(geometry, node.replica.terms, chain, leaders, () -> 1, 1), 1, (_, _) -> 0);
        return chain.position();
    }
}
