package io.kestrel.server.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.archive.Retention.Room;
import io.kestrel.log.Counter;
import io.kestrel.log.Counters;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A leader with an endless supply of requests asks for its limit every 5 ms. */
class SpaceThrottleTest {
    private static final long MS = 1_000_000;
    private static final long SECOND = 1000 * MS;
    private static final long STEP_NS = 5 * MS;
    private static final long SEGMENT = 1 << 20;
    private static final long WATERMARK = 32 * SEGMENT;
    /** Eight segments in 20 s, and a third more, as three quarters of the watermark are used. */
    private static final long FIRST_BYTES_PER_SECOND = 8 * SEGMENT / 20 * 4 / 3;

    private final Counters counters = new Counters();
    private final SpaceThrottle throttle = new SpaceThrottle(counters, 64 * 1024);
    private long position = 100 * SEGMENT;
    private long roomEnd = position + 8 * SEGMENT;
    private long nowNs;

    @Test
    void aboveTheWatermarkOnlyTheEndOfTheRoomIsALimit() {
        roomEnd = position + WATERMARK;

        assertThat(limit()).isEqualTo(roomEnd);
        assertThat(limit()).isEqualTo(roomEnd);
        assertThat(counters.get(Counter.ROOM_LIMITED_NS)).isZero();
    }

    @Test
    void whileNoRoomIsFreedTheLimitStillAdvancesAtEveryStepButEverMoreSlowly() {
        position = limit();
        long lastBytes = Long.MAX_VALUE;
        for (int second = 0; second < 40; second++) {
            long before = position;
            for (long ns = 0; ns < SECOND; ns += STEP_NS) {
                long limit = limit();
                assertThat(limit).isStrictlyBetween(position, roomEnd);
                position = limit;
            }
            assertThat(position - before).isLessThan(lastBytes);
            lastBytes = position - before;
        }
        assertThat(counters.get(Counter.ROOM_LIMITED_NS)).isEqualTo(40 * SECOND);
    }

    @ParameterizedTest
    @ValueSource(longs = {4000, 1000, 200, 20})
    void fromNoRoomAtAllTheRateSettlesAtTheStoresSpeed(long msPerSegment) {
        roomEnd = position;
        run(60 * SECOND, msPerSegment * MS);

        long before = position;
        run(20 * SECOND, msPerSegment * MS);

        double freed = 20_000.0 / msPerSegment * SEGMENT;
        assertThat((position - before) / freed).isBetween(0.95, 1.05);
    }

    @Test
    void requestThatOvershootsTheLimitIsPaidForFirst() {
        position = limit() + 64 * 1024;
        long startNs = nowNs;

        while (limit() <= position) {
            assertThat(nowNs - startNs).isLessThan(SECOND);
        }

        assertThat((nowNs - startNs) * FIRST_BYTES_PER_SECOND / SECOND).isBetween(64 * 1024L, 68 * 1024L);
    }

    @Test
    void idleTimeIsNotSavedUpForABurstNorCountedAsLimited() {
        for (long ns = 0; ns < 10 * SECOND; ns += STEP_NS) {
            limit();
        }

        assertThat(limit() - position).isLessThan(FIRST_BYTES_PER_SECOND / 10);
        assertThat(counters.get(Counter.ROOM_LIMITED_NS)).isLessThanOrEqualTo(STEP_NS);
    }

    @Test
    void roomThatThisNodeHasYetToCheckSetsTheRateButIsNotUsed() {
        Room room = new Room(position + 10, roomEnd, WATERMARK, true);
        throttle.limit(room, position, 0);

        assertThat(throttle.limit(room, position, SECOND)).isEqualTo(position + 10);
    }

    @Test
    void nothingWaitsForAStoreThatIsDownAndRefusingCountsAsLimited() {
        Room room = new Room(roomEnd, roomEnd, WATERMARK, false);

        assertThat(throttle.limit(room, position, 0)).isEqualTo(Long.MAX_VALUE);
        assertThat(throttle.limit(room, roomEnd, SECOND)).isEqualTo(Long.MAX_VALUE);
        assertThat(counters.get(Counter.ROOM_LIMITED_NS)).isEqualTo(SECOND);
    }

    /** Requests arrive at 200 segments a second. */
    private void run(long durationNs, long nsPerSegment) {
        for (long ns = 0; ns < durationNs; ns += STEP_NS) {
            roomEnd += nowNs % nsPerSegment == 0 ? SEGMENT : 0;
            position = Math.clamp(limit(), position, position + SEGMENT);
        }
    }

    private long limit() {
        nowNs += STEP_NS;
        return throttle.limit(new Room(roomEnd, roomEnd, WATERMARK, true), position, nowNs);
    }
}
