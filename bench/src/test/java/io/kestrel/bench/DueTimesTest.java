package io.kestrel.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class DueTimesTest {
    @Test
    void earliestSlotIsTheOneThatAScanFinds() {
        SplittableRandom random = new SplittableRandom(1);
        DueTimes times = new DueTimes();
        long[] expected = new long[37];
        Arrays.fill(expected, Arrivals.NEVER);
        for (int step = 1; step < 5000; step++) {
            int slot = random.nextInt(Math.min(step, expected.length));
            expected[slot] = random.nextInt(4) == 0 ? Arrivals.NEVER : random.nextLong(-50, 50);
            times.set(slot, expected[slot]);

            long earliestNs = Arrays.stream(expected).min().orElseThrow();
            assertThat(times.earliestNs()).isEqualTo(earliestNs);
            assertThat(expected[times.earliestSlot()]).isEqualTo(earliestNs);
        }
    }
}
