package io.kestrel.archive;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class StrideSetTest {
    private static final int STRIDE = 8;

    private final StrideSet set = new StrideSet(STRIDE);

    @Test
    void behavesLikeASortedSet() {
        SplittableRandom random = new SplittableRandom(1);
        TreeSet<Long> plain = new TreeSet<>();
        for (int step = 0; step < 5000; step++) {
            long stride = STRIDE * random.nextLong(20);
            int choice = random.nextInt(20);
            if (choice == 0) {
                set.removeBefore(stride);
                plain.headSet(stride).clear();
            } else if (choice < 7) {
                set.remove(stride);
                plain.remove(stride);
            } else {
                assertThat(set.add(stride)).isEqualTo(plain.add(stride));
            }
            long position = random.nextLong(-STRIDE, 21 * STRIDE);
            assertThat(set).containsExactlyElementsOf(plain);
            assertThat(set.ceiling(position)).isEqualTo(plain.ceiling(position));
            assertThat(set.contains(position)).isEqualTo(plain.contains(position));
        }
    }

    @Test
    void neighboursMakeOneRun() {
        set.add(3 * STRIDE);
        set.add(STRIDE);
        set.add(2 * STRIDE);

        assertThat(set.runAfter(2 * STRIDE)).isEqualTo(new StrideSet.Run(STRIDE, 4 * STRIDE));
    }
}
