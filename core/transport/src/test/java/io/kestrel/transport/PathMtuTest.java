package io.kestrel.transport;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PathMtuTest {
    private final SendWindow window = new SendWindow();

    @ParameterizedTest
    @CsvSource({"1400, 1300", "1400, 1392", "1400, 470", "8900, 1400"})
    void narrowPathIsUsedAtItsSizeAndAtFullSizeOnceItIsMended(int fullBytes, int carriedBytes) {
        window.setDatagramBytes(fullBytes);

        meanBytesDelivered(fullBytes, carriedBytes);
        assertThat(meanBytesDelivered(fullBytes, carriedBytes)).isBetween(carriedBytes - 16L, (long) carriedBytes);

        meanBytesDelivered(fullBytes, fullBytes);
        assertThat(meanBytesDelivered(fullBytes, fullBytes)).isEqualTo(fullBytes);
    }

    /** Delivers 5,000 datagrams, one at a time. */
    private long meanBytesDelivered(int fullBytes, int carriedBytes) {
        long start = window.acknowledged();
        int delivered = 0;
        for (int tries = 0; delivered < 5000; tries++) {
            assertThat(tries).isLessThan(5050);
            long at = window.acknowledged();
            SendWindow.Source one = (position, bytes) -> position == at ? Math.min(bytes, fullBytes) : 0;
            window.onStatus(at, 1 << 20);
            window.onGap(at, window.sent());
            int bytes = at < window.sent() ? window.repair(64_000, one) : window.advance(Long.MAX_VALUE, 64_000, one);
            if (bytes <= carriedBytes) {
                window.onStatus(at + bytes, 1 << 20);
                delivered++;
            }
        }
        return (window.acknowledged() - start) / delivered;
    }
}
