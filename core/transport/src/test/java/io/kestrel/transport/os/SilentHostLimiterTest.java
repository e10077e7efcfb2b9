package io.kestrel.transport.os;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.transport.Address;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SilentHostLimiterTest {
    private static final long LIVE = Address.parse("192.0.2.1:1");
    private static final long SILENT = Address.parse("192.0.2.2:1");
    private static final int BURST = 100;

    private long nowNs;
    private int usedPercent = SilentHostLimiter.CROWDED_PERCENT;
    private int queries;
    private final SilentHostLimiter limiter = new SilentHostLimiter(() -> nowNs, () -> {
        queries++;
        return usedPercent;
    });

    @Test
    void silentHostIsOnlyProbedWhileTheBufferIsCrowded() {
        talkToLiveHost();
        assertThat(sent(SILENT)).isOne();
        nowNs += SilentHostLimiter.PROBE_GAP_NS;
        assertThat(sent(SILENT)).isOne();

        usedPercent--;

        assertThat(sent(SILENT)).isEqualTo(BURST);
    }

    @Test
    void hostIsUnlimitedFromItsFirstDatagramUntilItHasBeenSilentForAPeriod() {
        usedPercent = 99;
        talkToLiveHost();
        assertThat(sent(SILENT)).isZero();

        hear(Address.withPort(SILENT, 2));

        for (int expected : new int[] {BURST, BURST, 0}) {
            assertThat(sent(SILENT)).isEqualTo(expected);
            nowNs += SilentHostLimiter.PERIOD_NS;
            talkToLiveHost();
        }
    }

    @Test
    void soleDestinationHeardHostAndGroupCostNoSystemCall() {
        assertThat(sent(SILENT)).isEqualTo(BURST);
        talkToLiveHost();
        assertThat(sent(Address.parse("239.1.1.1:1"))).isEqualTo(BURST);

        assertThat(queries).isZero();
    }

    @Test
    void hostThatEndsALongQuietTimeIsUnlimitedAtOnce() {
        usedPercent = 99;
        talkToLiveHost();
        nowNs += 60 * SilentHostLimiter.PERIOD_NS;

        hear(LIVE);

        assertThat(sent(SILENT)).isLessThan(BURST);
        assertThat(sent(LIVE)).isEqualTo(BURST);
    }

    private void talkToLiveHost() {
        hear(LIVE);
        assertThat(sent(LIVE)).isEqualTo(BURST);
    }

    private void hear(long from) {
        limiter.onBatch();
        limiter.onReceived(from);
    }

    private long sent(long to) {
        return IntStream.range(0, BURST).filter(_ -> limiter.maySend(to)).count();
    }
}
