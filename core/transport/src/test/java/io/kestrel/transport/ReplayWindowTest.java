package io.kestrel.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplayWindowTest {
    private final ReplayWindow window = new ReplayWindow();

    @ParameterizedTest
    @ValueSource(longs = {0, -100_000, Long.MAX_VALUE - 100_000})
    void eachNumberInTheWindowIsAcceptedExactlyOnce(long start) {
        SplittableRandom random = new SplittableRandom(1);
        Set<Long> accepted = new HashSet<>();
        long highest = 0;
        for (int i = 0; i < 200_000; i++) {
            int reach = 1 << random.nextInt(19);
            long offset = i == 0 ? 0 : highest + random.nextInt(-reach, i % 500 == 0 ? reach : 3);
            boolean isNew = offset > highest - ReplayWindow.NUMBERS && accepted.add(offset);
            highest = Math.max(highest, offset);

            assertThat(window.accept(start + offset, 7)).isEqualTo(isNew);
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {1L << 50, -1L << 50})
    void anotherProcessNeedsALaterChallengeAndNeverReopensTheWindowToWhatWasAccepted(long other) {
        assertThat(window.accept(1, 10)).isTrue();
        assertThat(window.accept(other, 10)).isFalse();
        assertThat(window.accept(other, 11)).isTrue();
        assertThat(window.accept(1, 10)).isFalse();

        assertThat(window.accept(2, 12))
                .as("the first process's, held up until now")
                .isTrue();
        assertThat(window.accept(1, 10)).isFalse();
        assertThat(window.accept(other, 11)).isFalse();
        assertThat(window.accept(other + 1, 13)).isTrue();
        assertThat(window.accept(other, 11)).isFalse();
    }
}
