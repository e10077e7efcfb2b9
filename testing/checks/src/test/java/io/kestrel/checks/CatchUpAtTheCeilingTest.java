package io.kestrel.checks;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.sim.world.Program;
import io.kestrel.transport.Address;
import io.kestrel.transport.Grant;
import java.util.Map;
import org.junit.jupiter.api.Test;

/**
 * Each thread of a node pays for the bytes that it sends, as it does for the cipher and the kernel. So a replicator's speed is the
 * cluster's ceiling, and a feed is no faster. A follower is paused until it has fallen out of memory. All times are virtual.
 */
class CatchUpAtTheCeilingTest {
    private static final int SEGMENT_BYTES = 256 << 10;
    private static final int PAYLOAD_BYTES = 4000;
    private static final long SEND_NS_PER_BYTE = 250;
    private static final long GAP_AT_THE_CEILING_NS = PAYLOAD_BYTES * SEND_NS_PER_BYTE;

    private final Rig rig = new Rig(Rig.realisticSettings(Map.of(), 100 * MS).toBuilder()
            .segmentBytes(SEGMENT_BYTES)
            .build());

    private long unpaidBytes;

    @Test
    void followerCatchesUpAtHalfTheCeiling() {
        assertThat(catchesUp(2 * GAP_AT_THE_CEILING_NS)).isTrue();
    }

    @KnownIssue("slow-891")
    @Test
    void followerCatchesUpAtTheCeiling() {
        assertThat(catchesUp(GAP_AT_THE_CEILING_NS)).isTrue();
    }

    private boolean catchesUp(long gapNs) {
        int outside = Address.ip(rig.outside.address(0));
        rig.tap(datagram -> unpaidBytes += Address.ip(datagram.from()) == outside ? 0 : datagram.bytes().length);
        for (Program node : rig.programs) {
            node.tasks().forEach(task -> task.afterEachCycle(() -> task.hold(takeUnpaidBytes() * SEND_NS_PER_BYTE)));
        }
        new Flow.Socket(rig, rig.key(Grant.Role.PUBLISH, 1)).steady(1, PAYLOAD_BYTES, gapNs);
        rig.world.runFor(SECOND);
        int away = rig.follower();
        rig.programs[away].pause();
        rig.world.runFor(2 * SECOND);
        assertThat(lagBytes(away)).isGreaterThan(8 * SEGMENT_BYTES);

        rig.programs[away].resume();

        return rig.world.runUntil(() -> lagBytes(away) < SEGMENT_BYTES, 15 * SECOND);
    }

    private long takeUnpaidBytes() {
        long bytes = unpaidBytes;
        unpaidBytes = 0;
        return bytes;
    }

    private long lagBytes(int id) {
        return rig.nodes[rig.leader()].state().commit() - rig.nodes[id].state().commit();
    }
}
