package io.kestrel.server.ingress;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.log.Counters;
import org.junit.jupiter.api.Test;

/** The controller in a closed loop with a queueing model of a lane, whose clients obey the pace. */
class CoalescingDelayTest {
    private static final long STEP_NS = 100_000;
    private static final double DEEP_QUEUE_EXCHANGES = 256;
    /** About what a socket of 4 MiB holds. */
    private static final double SOCKET_EXCHANGES = 8_000;

    private final CoalescingDelay delay = new CoalescingDelay(new Counters(), 0);
    private double exchangeNs = 6_000;
    private long nowNs;
    private double waiting;
    private double mostWaiting;

    @Test
    void lightLoadIsAskedForNoPace() {
        assertThat(run(200, 100_000, 0, 1000)).isZero();
    }

    @Test
    void suddenPeakIsPacedBeforeTheSocketOverflows() {
        run(200, 1_000, 0, 100);
        run(200, 1_000_000, 0, 1000);

        assertThat(mostWaiting).isLessThan(SOCKET_EXCHANGES);
        // 200 exchanges take 1.2 ms.
        assertThat(delay.micros()).isBetween(1_000, 1_400);
        assertThat(delay.isSaturated()).isFalse();
    }

    @Test
    void laneThatAShortPaceRelievesIsNotSaturated() {
        run(60, 400_000, 0, 1000);

        assertThat(delay.micros()).isBetween(200, 500);
        assertThat(delay.isSaturated()).isFalse();
    }

    /** As it is while its code is not yet compiled. */
    @Test
    void slowLaneWithABacklogAsksForAPaceHoweverFewItServes() {
        exchangeNs = 60_000;
        run(200, 1_000_000, 0, 100);

        assertThat(delay.micros()).isGreaterThan(5_000);
    }

    @Test
    void handOffsWaitOnlyUnderAPaceAndThenForASmallPartOfIt() {
        assertThat(delay.nextHandOffNs(12_345)).isEqualTo(12_345);

        run(200, 1_000_000, 0, 500);

        long firstNs = delay.nextHandOffNs(nowNs);
        assertThat(delay.nextHandOffNs(firstNs - 1)).isEqualTo(firstNs);
        assertThat(delay.nextHandOffNs(firstNs) - firstNs).isBetween(delay.micros() * 40L, delay.micros() * 100L);
    }

    @Test
    void tenTimesTheClientsGetTenTimesThePace() {
        run(2_000, 1_000_000, 0, 2000);

        assertThat(delay.micros()).isBetween(10_000, 14_000);
        assertThat(waiting).isLessThan(DEEP_QUEUE_EXCHANGES);
    }

    @Test
    void paceIsGoneSoonAfterThePeak() {
        run(200, 1_000_000, 0, 500);
        run(200, 10_000, 0, 20);

        assertThat(delay.micros()).isZero();
    }

    @Test
    void laneThatSleptAfterThePeakWakesWithoutAPace() {
        run(200, 1_000_000, 0, 500);
        delay.onCycle(0, true, true, nowNs + 100_000_000);

        assertThat(delay.micros()).isZero();
    }

    @Test
    void laneThatIsFullOfBytesReportsThatAndKeepsThePaceShort() {
        run(4, 5_000_000, 0.95, 500);

        assertThat(run(4, 5_000_000, 0.95, 500)).isLessThan(500);
        assertThat(delay.isSaturated()).isTrue();
    }

    @Test
    void oneStallHardlyChangesThePace() {
        run(200, 1_000_000, 0, 500);
        int before = delay.micros();
        delay.onCycle(0, true, true, nowNs);
        nowNs += 5_000_000;
        waiting += 700;

        run(200, 1_000_000, 0, 100);
        assertThat(delay.micros()).isBetween(before * 8 / 10, before * 12 / 10);
    }

    /** Returns the longest pace meanwhile. {@code otherLoad} is the share of the lane's time that no pace can save. */
    private int run(int clients, double messagesPerSecond, double otherLoad, int millis) {
        int longest = 0;
        double counted = 0;
        for (long endNs = nowNs + millis * 1_000_000L; nowNs < endNs; nowNs += STEP_NS) {
            double gapNs = clients * 1e9 / messagesPerSecond;
            double paceNs = delay.micros() * 1e3;
            waiting += clients * STEP_NS / (paceNs + gapNs * Math.exp(-paceNs / gapNs));
            mostWaiting = Math.max(mostWaiting, waiting);
            double served = Math.min(waiting, (1 - otherLoad) * STEP_NS / exchangeNs);
            waiting -= served;
            // Datagrams of one client that wait together make one exchange.
            waiting = otherLoad > 0 ? Math.min(waiting, clients) : waiting;
            for (counted += served; counted >= 1; counted--) {
                delay.onExchange();
            }
            boolean isEmptied = waiting < DEEP_QUEUE_EXCHANGES;
            delay.onCycle((int) served, isEmptied, true, nowNs);
            delay.onCycle(0, isEmptied, false, nowNs + (long) (served * exchangeNs + otherLoad * STEP_NS));
            longest = Math.max(longest, delay.micros());
        }
        return longest;
    }
}
