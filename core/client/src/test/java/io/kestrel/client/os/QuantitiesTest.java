package io.kestrel.client.os;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.client.KestrelException;
import io.kestrel.client.Settings;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class QuantitiesTest {
    @Test
    void unitsMeanWhatPeopleExpect() {
        assertThat(Quantities.durationNs("1.5s")).isEqualTo(1_500_000_000);
        assertThat(Quantities.durationNs("30d")).isEqualTo(TimeUnit.DAYS.toNanos(30));
        assertThat(Quantities.bytes("64MiB")).isEqualTo(64 << 20);
        assertThat(Quantities.bytes("30GB")).isEqualTo(30_000_000_000L);
        assertThat(Quantities.share("0.5%")).isEqualTo(0.005);
    }

    @ParameterizedTest
    @CsvSource({"5", "-1s", "s", "5 parsecs", "999999999d"})
    void whatIsNotADurationIsRefused(String text) {
        assertThatThrownBy(() -> Quantities.durationNs(text)).isInstanceOf(KestrelException.class);
    }

    @Property
    void whatIsFormattedReadsBackExactly(@ForAll @IntRange int count, @ForAll @IntRange(max = 31) int shift) {
        long value = (long) count << shift;
        assertThat(Quantities.bytes(Quantities.formatBytes(value))).isEqualTo(value);
        assertThat(Quantities.durationNs(Quantities.formatDuration(value))).isEqualTo(value);
    }

    @ParameterizedTest
    @CsvSource({
        "30 days,P30D",
        "1 Day,P1D",
        "30\u00a0d,P30D",
        "7y,P2562D",
        "2 weeks,P14D",
        "5min,PT5M",
        "5m,PT5M",
        "12 hours,PT12H"
    })
    void durationsAreReadInWordsToo(String text, Duration meant) {
        assertThat(Quantities.durationNs(text)).isEqualTo(meant.toNanos());
    }

    @ParameterizedTest
    @CsvSource({
        "retention,1M,minutes or months",
        "retention,6m,minutes or months",
        "behind_after,1M,minutes or months",
        "retention,3 months,in days",
        "replay_per_second,800Mb,bits or bytes",
        "scrub_per_second,500.000,is not a size"
    })
    void settingThatMayMeanTwoAmountsIsRefused(String name, String text, String complaint) {
        assertThatThrownBy(() -> SettingsTable.parse(Map.of(name, text), Settings.defaults(4)))
                .hasMessageContainingAll(name, text, complaint);
    }
}
