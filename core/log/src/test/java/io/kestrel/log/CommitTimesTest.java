package io.kestrel.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CommitTimesTest {
    private static final long MS = 1_000_000;

    private final CommitTimes times = new CommitTimes();
    private final CommitTimes.Sample sample = new CommitTimes.Sample();

    @Test
    void commitAfterALongQuietDoesNotMakeTheOneBeforeLookNew() {
        long lapNs = 1L << 39;
        times.record(100, 5 * MS);
        times.record(200, 5 * MS + lapNs);

        assertThat(times.find(50, sample)).isTrue();
        assertThat(sample.timeNs).isEqualTo(5 * MS);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, -900_000 * MS, Long.MIN_VALUE / 2})
    void anAgeIsNeverTooHighAndAtMostASeventhTooLowWhereverTheClockStarts(long startNs) {
        SplittableRandom random = new SplittableRandom(1);
        long[] committedNs = new long[30_000];
        long nowNs = startNs;
        for (int position = 0; position < committedNs.length; position++) {
            nowNs += random.nextLong(random.nextInt(1000) == 0 ? 10_000 * MS : 20 * MS);
            committedNs[position] = nowNs;
            times.record(position + 1, nowNs);
        }

        assertThat(nowNs - startNs).isBetween(TimeUnit.MINUTES.toNanos(5), TimeUnit.MINUTES.toNanos(8));
        for (int position = 0; position < committedNs.length; position++) {
            long errorNs = Math.max(CommitTimes.RESOLUTION_NS, (nowNs - committedNs[position]) / 7);
            assertThat(times.find(position, sample)).isTrue();
            assertThat(sample.timeNs - committedNs[position]).isBetween(0L, errorNs);
        }
    }

    @Test
    void aSampleThatComesLateStillCounts() {
        times.record(200, 5000 * MS);
        times.record(100, 1000 * MS);

        assertThat(times.find(99, sample)).isTrue();
        assertThat(sample.timeNs).isEqualTo(1000 * MS);
        assertThat(times.end()).isEqualTo(200);
        assertThat(times.find(200, sample)).isFalse();
    }
}
