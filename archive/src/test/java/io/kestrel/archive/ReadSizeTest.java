package io.kestrel.archive;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ReadSizeTest {
    private static final int STRIDE = 1 << 20;

    @Test
    void readsStayGentleOnADiskThatOutrunsTheStream() {
        assertThat(settle(new ReadSize(STRIDE, 3), STRIDE / 10)).isEqualTo(ReadSize.GENTLE_BYTES);
    }

    @Test
    void readsGrowOnlyAsFarAsABusyDiskRequires() {
        assertThat(settle(new ReadSize(STRIDE, 3), STRIDE / 5)).isEqualTo(STRIDE / 4);
        assertThat(settle(new ReadSize(STRIDE, 1), STRIDE / 8)).isEqualTo(STRIDE / 2);
        assertThat(settle(new ReadSize(STRIDE, 3), 10 * STRIDE)).isEqualTo(STRIDE);
    }

    @Test
    void readsShrinkOnceTheDiskIsFreeButNotWhileTheStreamStandsStill() {
        ReadSize size = new ReadSize(STRIDE, 3);
        int grown = settle(size, STRIDE);

        assertThat(settle(size, 0)).isEqualTo(grown).isEqualTo(STRIDE);
        assertThat(settle(size, STRIDE / 100)).isEqualTo(ReadSize.GENTLE_BYTES);
    }

    @Test
    void severalStridesAreReadAtOnceOnlyWhenWholeOnesAreTooSlow() {
        ReadSize size = new ReadSize(STRIDE, 1);
        settle(size, STRIDE / 8);
        assertThat(size.strides()).isOne();
        settle(size, 10 * STRIDE);
        assertThat(size.strides()).isEqualTo(ReadSize.MAX_STRIDES);
    }

    /** On a disk where each request waits its turn, for as long as the stream takes to grow by that much. */
    private static int settle(ReadSize size, long growthPerRequestBytes) {
        for (int stride = 0; stride < 10; stride++) {
            size.onStrideRead(STRIDE / size.bytes() * growthPerRequestBytes);
        }
        return size.bytes();
    }
}
