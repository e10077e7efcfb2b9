package io.kestrel.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The setting allows 1,000 bytes in each period. */
class ReplayEffortTest {
    @Test
    void oneSlightlyShortPeriodAmongFullOnesIsAtTheLimit() {
        assertThat(isAtTheLimit(1000, 946, 1000)).isTrue();
    }

    @Test
    void totalBelowNineteenTwentiethsIsNotAtTheLimit() {
        assertThat(isAtTheLimit(950, 950, 949)).isFalse();
    }

    @Test
    void burstAboveTheSettingPaysForNoOtherPeriod() {
        assertThat(isAtTheLimit(5000, 910, 910)).isFalse();
    }

    @Test
    void stallIsNotHiddenByAGoodTotal() {
        assertThat(isAtTheLimit(1000, 1000, 899, 1000, 1000)).isFalse();
    }

    private static boolean isAtTheLimit(long... bytes) {
        ReplayEffort effort = new ReplayEffort(1000);
        LongStream.of(bytes).forEach(effort::onPeriod);
        return effort.isAtTheLimit();
    }
}
