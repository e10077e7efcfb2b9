package io.kestrel.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.kestrel.client.Via;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The figures, from made-up histories whose answers are known. */
class MeasuresTest {
    private static final long MS = 1_000_000;

    private final Latencies latencies = new Latencies(new Plan(
            new Plan.Own(3, new Plan.Relays(0, 1, 1, 0), null, null, Map.of(), null),
            new Plan.Load(new PoissonTraffic(1000, 1, 120, 1000 * MS, 5000 * MS), 1, Via.UDP, 1, false),
            new Plan.Audience(0, Via.SHM, Plan.Sources.ANY),
            List.of(Fault.parse("2s:kill-leader"))));

    @Test
    void latenciesAreFiledByWhenTheyWereDueAndTheWarmupIsLeftOut() {
        record(-1000, 0, 900);
        record(0, 2000, 1);
        record(2000, 2250, 80);
        record(2250, 5000, 1);

        assertThat(latencies.measured().getTotalCount()).isEqualTo(5000);
        assertThat(latencies.measured().getMaxValue()).isCloseTo(80 * MS, withinPercentage(1));
        assertThat(latencies.beforeFault().getTotalCount()).isEqualTo(1000);
        assertThat(latencies.beforeFault().getMaxValue()).isCloseTo(MS, withinPercentage(1));
        assertThat(latencies.afterFault().getTotalCount()).isEqualTo(1000);
        assertThat(latencies.recoveredNs(2000 * MS)).hasValue(300 * MS);
    }

    @Test
    void worstWaitCoversWhatWaitedAtTheFaultOrWasDueInTheSecondAfter() {
        WorstWaits waits = new WorstWaits(-1000 * MS, 5000 * MS);
        waits.record(1000 * MS, 1990 * MS);
        waits.record(3010 * MS, 4000 * MS);
        waits.record(1950 * MS, 2010 * MS);
        assertThat(waits.aroundNs(2000 * MS)).isEqualTo(60 * MS);
        waits.record(2990 * MS, 3060 * MS);
        assertThat(waits.aroundNs(2000 * MS)).isEqualTo(70 * MS);
    }

    @Test
    void latencyThatStaysHighNeverRecovers() {
        record(0, 2100, 1);
        record(2100, 5000, 3);
        assertThat(latencies.recoveredNs(2000 * MS)).isEmpty();
    }

    @Test
    void gapNeedsAWaitingMessageAndEndsAtAnyThreadsAnswer() {
        Silences one = new Silences(-100 * MS, 1000 * MS);
        Silences other = new Silences(-100 * MS, 1000 * MS);
        answer(one, -100, 1);
        answer(one, 500, 570);
        assertThat(one.longestNs()).isEqualTo(70 * MS);

        answer(other, 525, 530);
        one.add(other);
        assertThat(one.longestNs()).isBetween(40 * MS - Silences.TICK_NS, 40 * MS);
    }

    private void record(long fromMs, long toMs, long latencyMs) {
        for (long dueMs = fromMs; dueMs < toMs; dueMs++) {
            latencies.record(dueMs * MS, (dueMs + latencyMs) * MS);
        }
    }

    private static void answer(Silences silences, long dueMs, long atMs) {
        silences.onWaited(dueMs * MS, atMs * MS);
        silences.onAnswered(atMs * MS);
    }
}
