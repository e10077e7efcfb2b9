package io.kestrel.archive;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.Set;
import java.util.SplittableRandom;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class StrideMacTest {
    private static final int BYTES = 8 << 10;
    private static final Hash KEY = new Hash(1, 2, 3, 4);

    private final UnsafeBuffer stride = new UnsafeBuffer(new byte[BYTES]);
    private final StrideMac mac = new StrideMac(KEY, BYTES);

    @Test
    void codeDoesNotDependOnHowTheBytesAreDivided() {
        SplittableRandom random = new SplittableRandom(1);
        random.nextBytes(stride.byteArray());
        StrideMac inPieces = new StrideMac(KEY, BYTES);

        for (int at = 0; at < BYTES; ) {
            int bytes = Math.min(BYTES - at, Long.BYTES * random.nextInt(1, 20));
            inPieces.add(stride, at, bytes);
            at += bytes;
            assertThat(inPieces.value(0)).isEqualTo(mac.of(0, stride, 0, at));
        }
    }

    @Test
    void codeDependsOnEveryBitAndOnLengthPositionAndKey() {
        Set<Long> codes = new HashSet<>(Set.of(
                mac.of(0, stride, 0, BYTES),
                mac.of(0, stride, 0, BYTES - Long.BYTES),
                mac.of(BYTES, stride, 0, BYTES),
                new StrideMac(Hash.ORIGIN, BYTES).of(0, stride, 0, BYTES)));

        for (int bit = 0; bit < (BYTES - Long.BYTES) * Byte.SIZE; bit++) {
            stride.putByte(bit / Byte.SIZE, (byte) (1 << (bit % Byte.SIZE)));
            assertThat(codes.add(mac.of(0, stride, 0, BYTES - Long.BYTES))).isTrue();
            stride.putByte(bit / Byte.SIZE, (byte) 0);
        }
    }
}
