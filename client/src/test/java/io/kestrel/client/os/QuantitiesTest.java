package io.kestrel.client.os;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.client.KestrelException;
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
}
