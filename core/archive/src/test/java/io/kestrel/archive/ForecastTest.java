package io.kestrel.archive;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ForecastTest {
    private static final long MINUTE_NS = TimeUnit.MINUTES.toNanos(1);
    private static final long USABLE = 100 * 60;

    private final Forecast forecast = new Forecast();

    @Test
    void diskThatFillsInAHundredHoursIsWarnedOfADayAheadWithTheTimeLeft() {
        int minute = 0;
        while (!forecast.update(USABLE - minute, USABLE, minute * MINUTE_NS)) {
            minute++;
        }

        assertThat(USABLE - minute).isEqualTo(24 * 60 - 1);
        assertThat(forecast.describe()).isEqualTo("in about 23 hours at this rate");
        assertThat(forecast.update(USABLE - minute, USABLE, minute * MINUTE_NS + 1))
                .isFalse();
    }

    @Test
    void speedOfACatchUpIsNotTakenForTheStreams() {
        forecast.update(USABLE, USABLE, 0);
        forecast.restart();
        assertThat(forecast.update(USABLE / 4, USABLE, MINUTE_NS)).isFalse();
        assertThat(forecast.timeLeftNs()).isEqualTo(Forecast.NEVER);
    }

    @Test
    void roomThatExpiryKeepsGivingBackIsNoCauseForWarning() {
        for (int minute = 0; minute < 1000; minute++) {
            assertThat(forecast.update(USABLE * 3 / 4 - minute % 7 * 100L, USABLE, minute * MINUTE_NS))
                    .isFalse();
        }
    }
}
