package io.kestrel.log.os;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class KernelTickTest {
    @Test
    void everyReadingBetweenTwoTicksEqualsWhatTheCLibrarySays() {
        KernelTick tick = new KernelTick();
        long wrongReadings = 0;
        long lastNs = 0;
        for (int ticks = 0; ticks < 100; ) {
            long beforeNs = tick.callNs();
            long readNs = tick.nanoTime();
            wrongReadings += tick.callNs() == beforeNs && readNs != beforeNs ? 1 : 0;
            ticks += beforeNs != lastNs ? 1 : 0;
            lastNs = beforeNs;
        }
        assertThat(wrongReadings).isZero();
    }
}
