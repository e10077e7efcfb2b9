package io.kestrel.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class OutflowTest {
    @Test
    void theGapThatHoldsTheReceiverUpIsRepairedFirstHoweverManyWait() {
        Outflow outflow = new Outflow();
        outflow.restartAt(0);
        outflow.onStatus(0, 100_000);
        outflow.advance(100_000, 100_000, (_, bytes) -> bytes);
        for (int gap = 1; gap < 100; gap++) {
            outflow.onGap(gap * 1000L, gap * 1000L + 100);
        }
        outflow.onGap(0, 100);

        List<Long> repaired = new ArrayList<>();
        outflow.repair(300, (position, bytes) -> {
            repaired.add(position);
            return bytes;
        });

        assertThat(repaired).containsExactly(0L, 1000L, 2000L);
    }
}
