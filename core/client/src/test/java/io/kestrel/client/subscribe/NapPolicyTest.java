package io.kestrel.client.subscribe;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class NapPolicyTest {
    private static final long US = 1000;
    private static final double PEAK_BYTES_PER_NS = 0.29;

    private final NapPolicy policy = new NapPolicy();
    private long nowNs;
    private long commit;

    @Test
    void napIsShortestJustAfterAMessageOfAQuietStream() {
        assertThat(napAfter(1000, PEAK_BYTES_PER_NS / 20, 60 * US)).isEqualTo(20 * US);
    }

    @Test
    void napGrowsWithTheStreamsRateAndShrinksWithItAgain() {
        assertThat(napAfter(100, PEAK_BYTES_PER_NS, 60 * US)).isBetween(180 * US, 200 * US);
        assertThat(napAfter(100, 10 * PEAK_BYTES_PER_NS, 60 * US)).isEqualTo(200 * US);
        assertThat(napAfter(200, 0, 60 * US)).isEqualTo(20 * US);
    }

    @Test
    void readerThatKeepsWaitingForACoreNapsLongerUntilItNoLongerDoes() {
        assertThat(napAfter(200, 0, 2000 * US)).isEqualTo(4000 * US);
        assertThat(napAfter(200, 0, 60 * US)).isEqualTo(20 * US);
    }

    @Test
    void onePauseOfTheReaderDoesNotLengthenItsNaps() {
        assertThat(napAfter(200, 0, 60 * US)).isEqualTo(20 * US);
        assertThat(napAfter(1, 0, 2_000_000 * US)).isEqualTo(20 * US);
    }

    private long napAfter(int naps, double bytesPerNs, long oversleepNs) {
        for (int i = 0; i < naps; i++) {
            long sleptNs = policy.napNs(commit, 0, nowNs) + oversleepNs;
            nowNs += sleptNs;
            commit += (long) (bytesPerNs * sleptNs);
            policy.onPoll(nowNs);
        }
        return policy.napNs(commit, 0, nowNs);
    }
}
