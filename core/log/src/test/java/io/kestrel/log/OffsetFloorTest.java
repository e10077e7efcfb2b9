package io.kestrel.log;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class OffsetFloorTest {
    private static final long MS = 1_000_000;
    private static final long SECOND = 1000 * MS;
    private static final int SECONDS_PER_HOUR = 3600;

    private final OffsetFloor floor = new OffsetFloor();

    @Test
    void floorStaysBelowAnOffsetThatFalls() {
        for (int second = 0; second < SECONDS_PER_HOUR; second++) {
            long offsetNs = -second * MS / 10;
            floor.onBounds(offsetNs - 40 * MS, offsetNs + 40 * MS, second * SECOND);

            assertThat(floor.ns()).isEqualTo(offsetNs - 40 * MS);
        }
    }

    @Test
    void answersThatWaitInAStandingQueueDoNotLowerTheFloor() {
        floor.onBounds(-MS, MS, 0);
        for (int second = 1; second < SECONDS_PER_HOUR; second++) {
            floor.onBounds(-500 * MS, MS, second * SECOND);
        }

        assertThat(floor.ns()).isEqualTo(-MS);
    }

    @Test
    void floorFromASlowQuestionSinksNoFasterThanClocksDrift() {
        floor.onBounds(-MS, 300 * MS, 0);
        floor.onBounds(-500 * MS, MS, SECOND);

        assertThat(floor.ns()).isEqualTo(-2 * MS);
    }

    @Test
    void boundThatIsUnknownLimitsNothing() {
        floor.onBounds(OffsetFloor.UNKNOWN, 5, 0);
        assertThat(floor.ns()).isEqualTo(OffsetFloor.UNKNOWN);

        floor.onBounds(7, OffsetFloor.UNKNOWN, SECOND);
        assertThat(floor.ns()).isEqualTo(7);

        floor.onBounds(OffsetFloor.UNKNOWN, 5, 2 * SECOND);
        assertThat(floor.ns()).isEqualTo(5);
    }
}
