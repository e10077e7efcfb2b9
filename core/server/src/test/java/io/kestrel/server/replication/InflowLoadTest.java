package io.kestrel.server.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class InflowLoadTest {
    private static final int MIB = 1 << 20;

    private final InflowLoad load = new InflowLoad(8 * MIB);
    private long nowNs;

    @Test
    void threadThatCatchesUpNowAndThenStaysAlone() {
        for (int burst = 0; burst < 100; burst++) {
            lag(7, MIB);
            keepUp(1, 1000);
        }

        assertThat(load.needsHelp()).isFalse();
    }

    @Test
    void helpLastsWhileTheStreamHasHalfOfWhatTheThreadDidAlone() {
        lag(8, MIB);
        keepUp(2000, MIB * 6 / 10);
        assertThat(load.needsHelp()).isTrue();

        keepUp(200, MIB * 4 / 10);

        assertThat(load.needsHelp()).isFalse();
    }

    @Test
    void threadThatWasSlowOnlyAtFirstEndsUpAlone() {
        lag(256, 32 << 10);
        assertThat(load.needsHelp()).isTrue();

        keepUp(5100, 256 << 10);

        assertThat(load.needsHelp()).isFalse();
    }

    private void lag(int durationMs, int bytesPerMs) {
        run(durationMs, bytesPerMs, 1);
    }

    private void keepUp(int durationMs, int bytesPerMs) {
        run(durationMs, bytesPerMs, 100);
    }

    private void run(int durationMs, int bytesPerMs, int cyclesPerMs) {
        for (int cycle = 0; cycle < durationMs * cyclesPerMs; cycle++) {
            nowNs += TimeUnit.MILLISECONDS.toNanos(1) / cyclesPerMs;
            load.onCycle(bytesPerMs / cyclesPerMs, nowNs);
        }
    }
}
