package io.kestrel.server.tiering;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class DelayedPositionTest {
    private static final long PERIOD_NS = 10;

    private final DelayedPosition delayedPosition = new DelayedPosition();

    @Test
    void staysOneToTwoPeriodsBehind() {
        for (long nowNs = 0; nowNs < 100; nowNs++) {
            delayedPosition.follow(nowNs, PERIOD_NS, nowNs);

            assertThat(delayedPosition.position()).isBetween(nowNs - 2 * PERIOD_NS, Math.max(0, nowNs - PERIOD_NS));
        }
    }

    @Test
    void nothingFromBeforeALongGapIsRecent() {
        delayedPosition.follow(0, PERIOD_NS, 0);
        delayedPosition.follow(500, PERIOD_NS, 1);

        delayedPosition.follow(500, PERIOD_NS, 100);

        assertThat(delayedPosition.position()).isEqualTo(500);
    }
}
