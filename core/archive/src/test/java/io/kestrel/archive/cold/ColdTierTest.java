package io.kestrel.archive.cold;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.log.Counters;
import io.kestrel.log.Geometry;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ColdTierTest {
    private static final int SEGMENT = 1 << 20;

    private final ColdTier tier = new ColdTier(Geometry.of(SEGMENT), new Counters(), () -> 0);

    @Test
    void oldestSegmentGoesFirstThenThoseInMemoryThenTheRest() {
        tier.setStoredEnd(2L * SEGMENT);

        assertThat(takeAll(6, 8)).containsExactly(2L, 6L, 7L, 3L, 4L, 5L);
    }

    @Test
    void segmentsInMemoryWaitIfTheyAreBeyondTheWindow() {
        tier.setStoredEnd(0);

        assertThat(takeAll(40, 42))
                .isEqualTo(LongStream.range(0, ColdTier.WINDOW_SEGMENTS).boxed().toList());
    }

    @Test
    void nothingIsTakenBeforeTheStoresEndIsKnown() {
        assertThat(takeAll(0, 8)).isEmpty();
    }

    private List<Long> takeAll(long inMemory, long limit) {
        return LongStream.generate(() -> tier.take(inMemory * SEGMENT, limit * SEGMENT, _ -> true))
                .takeWhile(segment -> segment >= 0)
                .mapToObj(segment -> segment / SEGMENT)
                .toList();
    }
}
