package io.kestrel.transport;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A queue that is kept as full as it may be, up to its capacity. A span is a hundred steps. */
class DepthTest {
    private static final int SPAN = 100;
    private static final int CAPACITY = 1 << 20;
    private static final int SLOW = 500;

    private final Depth depth = new Depth(0);
    private long head;
    private long tail;
    private long now;

    @Test
    void slowQueueHoldsWhatLeavesInASpanOrTwo() {
        run(40 * SPAN, SLOW);

        assertThat(tail - head).isBetween((long) SPAN * SLOW / 2, 2L * SPAN * SLOW + SLOW);
    }

    @Test
    void queueThatStandsStillKeepsItsDepth() {
        run(SPAN, CAPACITY);
        run(10 * SPAN, 0);

        assertThat(depth.roomBytes(tail + CAPACITY)).isPositive();
    }

    @Test
    void oneBurstDoesNotFillASlowQueueAgain() {
        run(40 * SPAN, SLOW);

        for (long end = head + CAPACITY / 2; head < end; ) {
            run(1, CAPACITY);
        }

        for (int step = 0; step < 10 * SPAN; step++) {
            run(1, SLOW);
            assertThat(tail - head).isLessThan(CAPACITY / 4);
        }
    }

    @Test
    void queueThatIsQuickAgainSoonHasAllItsDepth() {
        run(40 * SPAN, SLOW);

        run(SPAN, CAPACITY);

        assertThat(tail - head).isEqualTo(CAPACITY);
    }

    private void run(int steps, int bytesPerStep) {
        for (int step = 0; step < steps; step++) {
            head = Math.min(tail, head + bytesPerStep);
            depth.update(head, tail, SPAN, ++now);
            tail += Math.clamp(depth.roomBytes(tail), 0, CAPACITY - (tail - head));
        }
    }
}
