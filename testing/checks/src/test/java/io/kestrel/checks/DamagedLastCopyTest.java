package io.kestrel.checks;

import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.archive.Segments;
import io.kestrel.checks.Disaster.Site;
import io.kestrel.client.status.NodeState;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A voter returns a second before what it needs next is due to expire. */
class DamagedLastCopyTest {
    private static final long RETENTION_NS = 5 * SECOND;

    private final Disaster cluster = new Disaster(1, 3, false, RETENTION_NS);

    @Test
    void voterCatchesUpIfThoseBytesAreSound() {
        requireVoterToCatchUp(false);
    }

    @Test
    void expiryDoesNotWaitForAVoterToCopyBytesThatNoNodeCanSupply() {
        requireVoterToCatchUp(true);
    }

    private void requireVoterToCatchUp(boolean isDamaged) {
        Disaster.Writer writer = cluster.writer(1).publish(10);
        Site late = cluster.sites.stream()
                .filter(site -> site.is(NodeState.Role.FOLLOWER))
                .findFirst()
                .orElseThrow();
        List<Site> others = cluster.sites.stream().filter(site -> site != late).toList();
        late.kill();
        writer.publish(1000);
        cluster.world.runFor(RETENTION_NS - SECOND);
        if (isDamaged) {
            others.forEach(site -> site.drive.folder().flipBit(Segments.name(0), Disaster.SEGMENT_BYTES / 2, 3));
        }

        late.start();
        cluster.world.runFor(5 * SECOND);

        assertThat(late.state().durable()).isGreaterThan(writer.acknowledged.lastKey());
    }
}
