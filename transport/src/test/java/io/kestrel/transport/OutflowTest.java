package io.kestrel.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class OutflowTest {
    @Test
    void burstThatAShortQueueDropsWholeIsRepairedInSmallerParts() {
        int queueBytes = 3000;
        Outflow outflow = new Outflow();
        outflow.onStatus(0, 100_000);
        outflow.advance(64_000, 64_000, (_, bytes) -> bytes);

        for (int ask = 0; ask < 200; ask++) {
            outflow.onGap(outflow.acknowledged(), 64_000);
            int burstBytes = outflow.repair(64_000, (_, bytes) -> bytes);
            outflow.onStatus(outflow.acknowledged() + (burstBytes <= queueBytes ? burstBytes : 0), 100_000);
        }

        assertThat(outflow.acknowledged()).isEqualTo(64_000);
    }

    @Test
    void noRepairTricklesThroughAPathThatLosesFullJumboDatagrams() {
        Outflow outflow = new Outflow();
        outflow.setDatagramBytes(8900);
        outflow.onStatus(0, 100_000);
        outflow.advance(64_000, 64_000, (_, bytes) -> bytes);

        for (int ask = 0; ask < 50; ask++) {
            outflow.onGap(0, 64_000);
            assertThat(outflow.repair(64_000, (_, bytes) -> bytes)).isGreaterThanOrEqualTo(8900);
        }
    }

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
