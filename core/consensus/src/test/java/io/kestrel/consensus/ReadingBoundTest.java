package io.kestrel.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** The bound by which a follower dates commits. Here the leader's clock runs 1,000 ahead of the follower's boot clock. */
class ReadingBoundTest {
    private static final long BOOT_NS = 5_000;
    private static final long RUNNING_NS = BOOT_NS + 1_000;
    private static final long REPORT_DELAY_NS = 7;

    private final LogClock clock = new LogClock(() -> BOOT_NS, LogClock.State.NONE, () -> {});

    @Test
    void boundIsTooHighByTheDelayOfTheReport() {
        clock.onHeartbeat(1, 1, RUNNING_NS - 300, RUNNING_NS, 0, RUNNING_NS + REPORT_DELAY_NS - BOOT_NS);

        assertThat(clock.maxReadingAt(BOOT_NS)).isEqualTo(RUNNING_NS + REPORT_DELAY_NS);
    }

    @Test
    void standstillAfterASetBackAddsNothingToTheBound() {
        long standingNs = RUNNING_NS + 360;

        clock.onHeartbeat(1, 1, standingNs, RUNNING_NS, 0, standingNs + REPORT_DELAY_NS - BOOT_NS);

        assertThat(clock.maxReadingAt(BOOT_NS)).isEqualTo(RUNNING_NS + REPORT_DELAY_NS);
    }
}
