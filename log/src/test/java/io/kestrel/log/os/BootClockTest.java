package io.kestrel.log.os;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

class BootClockTest {
    @Test
    void bootClockKeepsPaceWithTheMonotonicClockWhileTheHostIsAwake() {
        BootClock clock = new BootClock();
        long outerStartNs = System.nanoTime();
        long startNs = clock.nanoTime();
        long innerStartNs = System.nanoTime();
        LockSupport.parkNanos(20_000_000);
        long innerNs = System.nanoTime() - innerStartNs;
        long elapsedNs = clock.nanoTime() - startNs;

        assertThat(elapsedNs).isBetween(innerNs, System.nanoTime() - outerStartNs);
    }
}
