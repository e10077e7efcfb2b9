package io.kestrel.client.feed;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SourceClockTest {
    private static final long MS = 1_000_000;
    private static final long HOUR = 3_600_000 * MS;

    private final SourceClock clock = new SourceClock();

    @Test
    void readingIsDatedAsIfTheLatestQuestionHadArrivedAtOnceAlsoAfterDriftAndAReboot() {
        exchange(0, 7001 * MS);
        assertThat(clock.toLocalNs(8000 * MS)).isEqualTo(999 * MS);

        exchange(10_000 * MS, 16_995 * MS);
        assertThat(clock.toLocalNs(16_995 * MS)).isEqualTo(10_000 * MS);

        exchange(11_000 * MS, 18_050 * MS);
        assertThat(clock.toLocalNs(18_050 * MS)).isEqualTo(11_000 * MS);

        clock.forget();
        exchange(20_000 * MS, 5 * MS);
        assertThat(clock.toLocalNs(5 * MS)).isEqualTo(20_000 * MS);
    }

    @Test
    void questionThatWasOvertakenOrRepeatedChangesNothing() {
        exchange(20 * MS, 7020 * MS);

        clock.onAnswer(0, 9000 * MS);
        clock.onAnswer(20 * MS, 9000 * MS);

        assertThat(clock.toLocalNs(9000 * MS)).isEqualTo(2000 * MS);
    }

    @Test
    void questionIsNotUsedOnceItsHostHasSleptHoweverOften() {
        clock.onAsked(0, 0);
        assertThat(clock.canDate(0, HOUR)).isFalse();

        clock.onAsked(20 * MS, HOUR);
        clock.onAsked(40 * MS, 2 * HOUR);

        assertThat(clock.canDate(0, 2 * HOUR)).isFalse();
        assertThat(clock.canDate(20 * MS, 2 * HOUR)).isFalse();
        assertThat(clock.canDate(40 * MS, 2 * HOUR)).isTrue();
        clock.onAnswer(40 * MS, 5 * HOUR);
        assertThat(clock.toLocalNs(5 * HOUR)).isEqualTo(2 * HOUR + 40 * MS);
    }

    private void exchange(long askedNs, long heardNs) {
        clock.onAsked(askedNs, 0);
        clock.onAnswer(askedNs, heardNs);
    }
}
