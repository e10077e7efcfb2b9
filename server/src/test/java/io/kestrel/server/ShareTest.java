package io.kestrel.server;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ShareTest {
    private static final long SWEEP_NS = 100_000_000;

    private final Share share = new Share();
    private long commit;
    private long nowNs;

    @Test
    void itRisesWithABurstAndOutlastsIt() {
        assertThat(run(5, true, 0.04)).isGreaterThan(0.05);
        assertThat(run(20, true, 0)).isGreaterThan(0.04);
        assertThat(run(600, true, 0)).isLessThan(0.001);
    }

    @Test
    void aNodesOwnCatchingUpIsNoBurst() {
        assertThat(run(10, false, 0.5)).isZero();
        assertThat(run(1, true, 0.5)).isZero();
        assertThat(run(10, true, 0.01)).isBetween(0.01, 0.02);
    }

    private double run(int sweeps, boolean isDue, double bytesPerNs) {
        double last = 0;
        for (int i = 0; i < sweeps; i++) {
            commit += (long) (bytesPerNs * SWEEP_NS);
            nowNs += SWEEP_NS;
            last = share.measure(isDue, commit, nowNs);
        }
        return last;
    }
}
