package io.kestrel.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TopicsTest {
    private static final int DRAWS = 2_000_000;

    private final Topics topics = new Topics(5000, 10);
    private final SplittableRandom random = new SplittableRandom(1);
    private final double[] shares = new double[5000];

    TopicsTest() {
        random.longs(DRAWS).forEach(bits -> shares[(int) topics.draw(bits)] += 1.0 / DRAWS);
    }

    @Test
    void everyTopicIsUsedAndTheBusiestHasItsShare() {
        assertThat(Arrays.stream(shares).min().orElseThrow()).isPositive();
        assertThat(Arrays.stream(shares).max().orElseThrow()).isCloseTo(0.015, withinPercentage(5));
    }

    @Test
    void interestsAreDrawnByPopularity() {
        double meanShare = IntStream.range(0, 2000)
                .mapToDouble(_ -> Arrays.stream(topics.interests(10, random))
                        .mapToDouble(topic -> shares[topic])
                        .sum())
                .average()
                .orElseThrow();
        assertThat(meanShare).isCloseTo(0.024, withinPercentage(5)).isCloseTo(topics.shareOf(10), withinPercentage(10));
        assertThat(new Topics(7, 0).interests(7, random)).containsExactlyInAnyOrder(0, 1, 2, 3, 4, 5, 6);
    }
}
