package io.kestrel.client.publish;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class UplinkLimitTest {
    private static final long MS = 1_000_000;
    private static final long ROUND_TRIP_MS = 400;
    private static final long CREDIT_BYTES = 256 << 10;

    private final UplinkLimit limit = new UplinkLimit(3000 * MS);
    private long nowNs;
    private long delivered;

    @Test
    void limitOnADistantLinkEndsSoonAfterTheLinkIsWideAgain() {
        limit.onAnswer(ROUND_TRIP_MS * MS);
        send(60, 20_000);
        assertThat(limit.bytes()).isLessThan(60_000);

        send(10_000, 10_000);

        assertThat(limit.bytes()).isGreaterThan(CREDIT_BYTES);
    }

    @Test
    void limitDoesNotGrowWhileNothingIsSent() {
        send(60, 20_000);
        long learned = limit.bytes();

        for (int second = 0; second < 60; second++, nowNs += 1000 * MS) {
            limit.poll(delivered, 0, nowNs);
        }

        assertThat(limit.bytes()).isLessThan(2 * learned);
    }

    private void send(long linkBytesPerMs, int durationMs) {
        for (int ms = 0; ms < durationMs; ms++, nowNs += MS) {
            long waiting = Math.min(CREDIT_BYTES, limit.bytes());
            delivered += Math.min(linkBytesPerMs, waiting / ROUND_TRIP_MS);
            limit.poll(delivered, waiting, nowNs);
        }
    }
}
