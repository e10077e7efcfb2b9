package io.kestrel.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class PayloadsTest {
    private final UnsafeBuffer buffer = new UnsafeBuffer(new byte[512]);

    @Test
    void digestCoversEveryBitOfAMessageOfAnyLengthAndNothingBeyond() {
        for (int length = 1; length <= 300; length++) {
            new Payloads(1).fill(buffer, length, 1, length, 0);
            long digest = Payloads.digest(buffer, 0, length);
            for (int bit = 0; bit < (length + Payloads.SLACK_BYTES) * Byte.SIZE; bit++) {
                flip(bit);
                assertThat(Payloads.digest(buffer, 0, length) != digest).isEqualTo(bit < length * Byte.SIZE);
                flip(bit);
            }
        }
    }

    @Test
    void digestChangesWhenAnyTwoWordsChangePlaces() {
        int length = 248;
        new Payloads(1).fill(buffer, length, 1, 1, 0);
        List<Long> digests = new ArrayList<>();
        for (int first = 0; first < length; first += Long.BYTES) {
            for (int second = 0; second < first; second += Long.BYTES) {
                swap(first, second);
                digests.add(Payloads.digest(buffer, 0, length));
                swap(first, second);
            }
        }
        assertThat(digests).doesNotContain(Payloads.digest(buffer, 0, length));
    }

    private void flip(int bit) {
        buffer.putByte(bit / Byte.SIZE, (byte) (buffer.getByte(bit / Byte.SIZE) ^ 1 << bit % Byte.SIZE));
    }

    private void swap(int first, int second) {
        buffer.putLong(first, buffer.getAndSetLong(second, buffer.getLong(first)));
    }
}
