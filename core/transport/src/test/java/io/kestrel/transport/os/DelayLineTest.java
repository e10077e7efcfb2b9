package io.kestrel.transport.os;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class DelayLineTest {
    @Test
    void aFullLineDropsNewDatagramsAndNeverDamagesOldOnes() {
        DelayLine line = new DelayLine(4096);
        UnsafeBuffer bytes = new UnsafeBuffer(new byte[1500]);
        SplittableRandom random = new SplittableRandom(1);
        List<Long> left = new ArrayList<>();
        DelayLine.Exit check = (expectedLength, number, buffer, offset, length) -> {
            assertThat(length).isEqualTo(expectedLength);
            assertThat(IntStream.range(0, length).allMatch(i -> buffer.getByte(offset + i) == (byte) number))
                    .isTrue();
            left.add(number);
        };
        for (long now = 0; now < 10_000; now++) {
            int length = random.nextInt(1500);
            bytes.setMemory(0, length, (byte) now);
            line.add(now + 6, length, now, bytes, 0, length);
            line.release(now, check);
        }
        assertThat(left).isSorted().hasSizeBetween(5000, 9500);
    }
}
