package io.kestrel.checks;

import static io.kestrel.sim.world.World.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.consensus.LogClock;
import io.kestrel.consensus.ReplicatedState;
import io.kestrel.log.CommitTimes;
import io.kestrel.log.Geometry;
import io.kestrel.log.TermBuffers;
import io.kestrel.server.freshness.CommitDater;
import java.nio.ByteBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

/** A change of leader loses a little time, so a follower's view of the log's clock can be ahead of the new leader's. */
class FollowerClockAheadTest {
    private static final int SEGMENT_BYTES = 1 << 20;
    private static final long BOOT_NS = 1000 * MS;

    @Test
    @KnownIssue("wrong-184")
    void commitThatTheNewLeaderHasJustMadeHasNoAge() {
        Geometry geometry = new Geometry(SEGMENT_BYTES, Geometry.strideBytesOf(SEGMENT_BYTES));
        TermBuffers terms = TermBuffers.create(
                new UnsafeBuffer(ByteBuffer.allocateDirect(TermBuffers.regionBytes(SEGMENT_BYTES, 1))), SEGMENT_BYTES);
        LogClock clock = new LogClock(() -> BOOT_NS, new LogClock.State(1, 1, 0, BOOT_NS, MS, MS, MS, MS), () -> {});
        CommitDater dater = new CommitDater(clock, new ReplicatedState(1, geometry), terms, at -> at, 200 * MS);

        clock.onHeartbeat(2, 1, 0, BOOT_NS, BOOT_NS, MS);
        dater.onHeartbeat(1024, BOOT_NS, true);

        CommitTimes.Sample sample = new CommitTimes.Sample();
        assertThat(terms.commitTimes().find(0, sample)).isTrue();
        assertThat(BOOT_NS - sample.timeNs).isZero();
    }
}
