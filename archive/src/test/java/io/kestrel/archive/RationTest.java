package io.kestrel.archive;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RationTest {
    private static final long SECOND = 1_000_000_000L;
    private static final int DEBT = 100;
    private static final long ROOM_END = 21_000;
    private static final long RESERVE = 2000;

    private final Ration ration = new Ration(DEBT);

    @Test
    void storeThatKeepsTakingSegmentsHoldsBackOnlyTheReserve() {
        for (int step = 0; step < 100; step++) {
            assertThat(ration.update(true, step, 1000, ROOM_END, RESERVE, step * SECOND / 2))
                    .isEqualTo(ROOM_END - RESERVE);
        }
    }

    @Test
    void whatIsLeftIsSpreadOverTwoAndAHalfTimesTheWaitSoFar() {
        begin();

        assertThat(ration.update(true, 0, 1000, ROOM_END, 0, 2 * SECOND)).isEqualTo(1000 + 20_000 / 5);
        assertThat(ration.update(true, 0, 5000, ROOM_END, 0, 3 * SECOND)).isEqualTo(5000 + 16_000 * 2 / 15);
    }

    @Test
    void oneLateUploadWithNoRoomLeftDoesNotHoldPublishersFarBelowTheStoresPace() {
        ration.update(true, 0, 0, 0, 0, 0);
        long end = ration.update(true, 0, 0, 0, 0, SECOND);

        for (long tick = 1; tick <= 50; tick++) {
            end = ration.update(true, tick / 5, end, tick / 5 * 1000, 0, SECOND + tick * SECOND / 10);
        }

        assertThat(end).isBetween(7000L, 10_000L);
    }

    @Test
    void storeThatSlowsWhileTheDiskIsFullLeavesATrickle() {
        long end = ration.update(true, 0, 0, ROOM_END, RESERVE, 0);
        end = ration.update(true, 0, end, ROOM_END, RESERVE, SECOND);

        for (int second = 2; second < 40; second++) {
            long next = ration.update(true, 0, end, ROOM_END, RESERVE, second * SECOND);
            assertThat(next).isStrictlyBetween(end, ROOM_END);
            end = next;
        }
    }

    @Test
    void smallExcessIsMadeUpForAndALargeOneIsForgiven() {
        begin();

        assertThat(ration.update(true, 0, 1000 + DEBT, ROOM_END, 0, SECOND)).isEqualTo(1000);
        assertThat(ration.update(true, 0, 9000, ROOM_END, 0, SECOND)).isEqualTo(9000 - DEBT);
    }

    @Test
    void itEndsOnceRoomIsNoLongerShort() {
        begin();

        assertThat(ration.update(false, 0, 1000, ROOM_END, 0, 2 * SECOND)).isEqualTo(Ration.NONE);
    }

    private void begin() {
        ration.update(true, 0, 1000, ROOM_END, 0, 0);
        assertThat(ration.update(true, 0, 1000, ROOM_END, 0, SECOND)).isEqualTo(1000);
    }
}
