package io.kestrel.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SendWindowTest {
    @Test
    void burstThatAShortQueueDropsWholeIsRepairedInSmallerParts() {
        int queueBytes = 3000;
        SendWindow sendWindow = new SendWindow();
        sendWindow.onStatus(0, 100_000);
        sendWindow.advance(64_000, 64_000, (_, bytes) -> bytes);

        for (int ask = 0; ask < 200; ask++) {
            sendWindow.onGap(sendWindow.acknowledged(), 64_000);
            int burstBytes = sendWindow.repair(64_000, (_, bytes) -> bytes);
            sendWindow.onStatus(sendWindow.acknowledged() + (burstBytes <= queueBytes ? burstBytes : 0), 100_000);
        }

        assertThat(sendWindow.acknowledged()).isEqualTo(64_000);
    }

    @Test
    void noRepairTricklesThroughAPathThatLosesFullJumboDatagrams() {
        SendWindow sendWindow = new SendWindow();
        sendWindow.setDatagramBytes(8900);
        sendWindow.onStatus(0, 100_000);
        sendWindow.advance(64_000, 64_000, (_, bytes) -> bytes);

        for (int ask = 0; ask < 50; ask++) {
            sendWindow.onGap(0, 64_000);
            assertThat(sendWindow.repair(64_000, (_, bytes) -> bytes)).isGreaterThanOrEqualTo(8900);
        }
    }

    @Test
    void theGapThatHoldsTheReceiverUpIsRepairedFirstHoweverManyWait() {
        SendWindow sendWindow = new SendWindow();
        sendWindow.restartAt(0);
        sendWindow.onStatus(0, 100_000);
        sendWindow.advance(100_000, 100_000, (_, bytes) -> bytes);
        for (int gap = 1; gap < 100; gap++) {
            sendWindow.onGap(gap * 1000L, gap * 1000L + 100);
        }
        sendWindow.onGap(0, 100);

        List<Long> repaired = new ArrayList<>();
        sendWindow.repair(300, (position, bytes) -> {
            repaired.add(position);
            return bytes;
        });

        assertThat(repaired).containsExactly(0L, 1000L, 2000L);
    }

    @Test
    void distantReceiverGetsTwiceThePeakAtEightyMillisecondsButNoBurstBeyondThePace() {
        long roundTripNs = 80_000_000;
        SendWindow sendWindow = new SendWindow();
        sendWindow.restartAt(0);
        List<Long> sentByTick = new ArrayList<>();
        for (int tick = 0; tick < 20_000; tick++) {
            sendWindow.pace(roundTripNs, tick * 50_000L);
            sendWindow.onStatus(tick < 1600 ? 0 : sentByTick.get(tick - 1600), LongPath.WINDOW_BYTES);
            sendWindow.advance(Long.MAX_VALUE, 62_000, (_, bytes) -> bytes);
            sentByTick.add(sendWindow.sent());
        }
        assertThat(sendWindow.sent() - sendWindow.acknowledged()).isBetween(2 * 22_000_000L, 64_000_000L + (1 << 20));

        sendWindow.onStatus(sendWindow.sent(), LongPath.WINDOW_BYTES);
        for (long nowNs = 1_000_000_000; nowNs < 1_010_000_000; nowNs += 10_000) {
            sendWindow.pace(roundTripNs, nowNs);
            sendWindow.advance(Long.MAX_VALUE, 62_000, (_, bytes) -> bytes);
        }
        long pacedBytes = sendWindow.sent() - sendWindow.acknowledged() - (4 << 20);
        assertThat(pacedBytes).isBetween(7_000_000L, 8_000_000L);
    }
}
