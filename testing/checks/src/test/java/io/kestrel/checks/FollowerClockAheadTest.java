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

    private final TermBuffers terms = TermBuffers.create(
            new UnsafeBuffer(ByteBuffer.allocateDirect(TermBuffers.regionBytes(SEGMENT_BYTES, 1))), SEGMENT_BYTES);
    private final LogClock clock =
            new LogClock(() -> BOOT_NS, new LogClock.State(1, 1, 0, BOOT_NS, MS, MS, MS, MS), () -> {});
    private final Geometry geometry = new Geometry(SEGMENT_BYTES, Geometry.strideBytesOf(SEGMENT_BYTES));
    private final CommitDater dater =
            new CommitDater(clock, new ReplicatedState(1, geometry), terms, at -> at, 200 * MS);

    @Test
    void commitThatTheNewLeaderHasJustMadeIsAsOldAsTheReportWasSlow() {
        assertThat(ageAfterFirstHeartbeatNs(0)).isEqualTo(MS);
    }

    @Test
    void lateFirstHeartbeatHidesNothingOfAnAge() {
        assertThat(ageAfterFirstHeartbeatNs(900 * MS)).isEqualTo(901 * MS);
    }

    private long ageAfterFirstHeartbeatNs(long delayNs) {
        long readingNs = BOOT_NS - delayNs;
        clock.onHeartbeat(2, 1, 0, readingNs, readingNs, MS);
        dater.onHeartbeat(1024, readingNs, true);

        CommitTimes.Sample sample = new CommitTimes.Sample();
        assertThat(terms.commitTimes().find(0, sample)).isTrue();
        return BOOT_NS - sample.timeNs;
    }
}
