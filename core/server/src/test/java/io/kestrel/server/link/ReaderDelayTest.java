package io.kestrel.server.link;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReaderDelayTest {
    private static final long MS = 1_000_000;

    /** The reader is next door, and answers at once in every other sample, so each round trip but its first millisecond is a queue. */
    @ParameterizedTest
    @ValueSource(longs = {20, 300, 1500})
    void boundOnTheQueueCoversTheLastHalfSecondAndForgetsWhatIsTwoSecondsOld(long longestGapMs) {
        SplittableRandom random = new SplittableRandom(longestGapMs);
        ReaderDelay delay = new ReaderDelay(new Jitter());
        ReaderDelay.Path path = new ReaderDelay.Path();
        NavigableMap<Long, Long> queuesNs = new TreeMap<>();
        long nowNs = -10_000 * MS;
        for (int sample = 0; sample < 20_000; sample++) {
            long queueNs = random.nextLong(200 * MS) >> random.nextInt(12);
            delay.onRoundTrip(path, 0, 0, nowNs);
            delay.onRoundTrip(path, MS + queueNs, 0, nowNs);
            queuesNs.put(nowNs, queueNs);
            long sampledNs = nowNs;
            nowNs += random.nextLong(1, longestGapMs * MS);

            long boundNs = delay.mostQueueNs(nowNs);
            if (boundNs == Long.MAX_VALUE) {
                assertThat(nowNs - sampledNs)
                        .as("the silence after which there is no bound")
                        .isGreaterThan(500 * MS);
            } else {
                assertThat(boundNs)
                        .isBetween(
                                Collections.max(queuesNs.tailMap(sampledNs - 500 * MS, false)
                                        .values()),
                                Collections.max(
                                        queuesNs.tailMap(nowNs - 2000 * MS).values()));
            }
        }
    }
}
