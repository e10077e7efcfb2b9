package io.kestrel.archive;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.NavigableSet;
import java.util.SplittableRandom;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class SegmentSetTest {
    private static final int SEGMENT_BYTES = 1 << 20;

    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void answersAsATreeSetDoesAtTheEdgesOfItsPagesAndFarApart() {
        SegmentSet set = new SegmentSet(SEGMENT_BYTES);
        NavigableSet<Long> model = new TreeSet<>();
        for (int step = 0; step < 20_000; step++) {
            long segment = anySegment();
            if (random.nextInt(3) == 0) {
                set.add(segment);
                model.add(segment);
            } else {
                set.remove(segment);
                model.remove(segment);
            }
            long position = anySegment() + random.nextInt(-1, 2);

            assertThat(set.contains(position)).isEqualTo(model.contains(position));
            assertThat(set.ceiling(position)).isEqualTo(model.ceiling(position));
            assertThat(set.floor(position)).isEqualTo(model.floor(position));
            assertThat(set.floor(Long.MAX_VALUE)).isEqualTo(model.floor(Long.MAX_VALUE));
            assertThat(set.size()).isEqualTo(model.size());
        }
        assertThat(set).isNotEmpty().containsExactlyElementsOf(model);
    }

    private long anySegment() {
        long page = random.nextInt(5) == 0 ? 1L << 25 : random.nextInt(4);
        return Math.max(0, page * 4096 + random.nextInt(-2, 2)) * SEGMENT_BYTES;
    }
}
