package io.kestrel.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;

/** Readers take all that they may, over a made-up link with an endless queue. */
class AllowanceTest {
    private static final long MS = 1_000_000;
    private static final long SECOND = 1000 * MS;
    private static final long LINK_BYTES_PER_SECOND = 100_000_000;

    private record Answer(long sentNs, long dueNs) {}

    private final Allowance allowance = new Allowance(0);
    private final Queue<Answer> answers = new PriorityQueue<>(Comparator.comparingLong(Answer::dueNs));
    private long nowNs;
    private long turns;
    private long busyUntilNs;
    private long sentBytes;
    private long mostQueuedBytes;

    @Test
    void itUsesMostOfTheLinkAndKeepsItsQueueShort() {
        run(1, _ -> MS);
        run(5, _ -> MS);
        assertThat(sentBytes).isGreaterThan(5 * LINK_BYTES_PER_SECOND * 2 / 3);
        assertThat(mostQueuedBytes).isLessThan(LINK_BYTES_PER_SECOND / 100);
    }

    @Test
    void readersThatAnswerLateOrNeverDoNotSlowTheOthers() {
        run(5, turn -> turn % 3 == 0 ? MS : turn % 3 == 1 ? 7 * MS : 1000 * SECOND);
        assertThat(sentBytes).isGreaterThan(5 * LINK_BYTES_PER_SECOND / 2);
    }

    @Test
    void readersThatAreAllOftenLateDoNotSinkIt() {
        run(5, _ -> nowNs / (15 * MS) % 2 == 0 ? MS : 6 * MS);
        assertThat(sentBytes).isGreaterThan(5 * LINK_BYTES_PER_SECOND / 10);
    }

    @Test
    void farReadersGetTheLinkOnceTheNearOnesHaveLeft() {
        run(1, _ -> MS);
        run(8, _ -> 40 * MS);
        run(5, _ -> 40 * MS);
        assertThat(sentBytes).isGreaterThan(5 * LINK_BYTES_PER_SECOND / 2);
    }

    @Test
    void lossesFromBeforeACutDoNotCutAgain() {
        run(1, _ -> MS);
        int before = allowance.turnBytes(nowNs + SECOND);
        for (int i = 0; i < 100; i++) {
            allowance.onLost(16 << 10, nowNs - MS, nowNs);
        }
        assertThat(allowance.turnBytes(nowNs + SECOND)).isBetween(before / 3, before - 1);
    }

    @Test
    void aFewGetMostOfTheirShareFromTheStartThoughOthersKeepAQueue() {
        nowNs = SECOND;
        allowance.setShare(0.05, 1, 0, nowNs);
        assertThat(allowance.turnBytes(nowNs)).isGreaterThan(20_000);

        run(5, _ -> nowNs % SECOND < 20 * MS ? MS : 15 * MS);
        assertThat(sentBytes).isGreaterThan(5 * 45_000_000);
    }

    private void run(int seconds, LongUnaryOperator roundTripNsOfTurn) {
        sentBytes = 0;
        mostQueuedBytes = 0;
        for (long endNs = nowNs + seconds * SECOND; nowNs < endNs; nowNs += MS / 10) {
            while (!answers.isEmpty() && answers.peek().dueNs <= nowNs) {
                allowance.onAnswer(answers.remove().sentNs, 0, nowNs);
            }
            int bytes = allowance.turnBytes(nowNs);
            if (bytes > 0) {
                allowance.onSent(bytes, nowNs);
                long leavesNs = Math.max(busyUntilNs, nowNs);
                answers.add(new Answer(nowNs, leavesNs + roundTripNsOfTurn.applyAsLong(turns++)));
                busyUntilNs = leavesNs + bytes * SECOND / LINK_BYTES_PER_SECOND;
                sentBytes += bytes;
                mostQueuedBytes = Math.max(mostQueuedBytes, (leavesNs - nowNs) * LINK_BYTES_PER_SECOND / SECOND);
            }
        }
    }
}
