package io.kestrel.client.os;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.time.Instant;
import java.time.InstantSource;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WallClockTest {
    private long monotonicNs = -77;
    private long wallNs = 1_799_070_000_123_456_789L;

    @ParameterizedTest
    @CsvSource({"0", "2000000", "-2000000", "3600000000001", "-3600000000001"})
    void wallClockKeepsNanosecondsAndFollowsAStep(long stepNs) {
        WallClock clock = new WallClock(() -> monotonicNs, () -> Instant.ofEpochSecond(0, wallNs));
        monotonicNs += 1234;
        wallNs += 1234 + stepNs;
        assertThat(clock.nanoTime()).isEqualTo(wallNs);
    }

    @Test
    void readingTheRealClockAllocatesNothing() {
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        WallClock clock = new WallClock(System::nanoTime, InstantSource.system());
        long bytes = Long.MAX_VALUE;
        for (int round = 0; round < 20 && bytes > 0; round++) {
            long before = threads.getCurrentThreadAllocatedBytes();
            for (int i = 0; i < 1000; i++) {
                clock.nanoTime();
            }
            bytes = threads.getCurrentThreadAllocatedBytes() - before;
        }
        assertThat(bytes).isZero();
    }
}
