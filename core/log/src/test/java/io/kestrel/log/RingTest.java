package io.kestrel.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class RingTest {
    private final UnsafeBuffer memory = new UnsafeBuffer(new byte[256]);
    private final Ring ring = new Ring(new UnsafeBuffer(memory, 64, 128));

    @Test
    void wordsOfAnyLapLieInTheRingsOwnPartOfTheMemory() {
        ring.putLong(3 * 128 + 120, 7);
        ring.putInt(4 * 128, 9);

        assertThat(memory.getLong(64 + 120)).isEqualTo(7);
        assertThat(memory.getInt(64)).isEqualTo(9);
        assertThat(ring.getLong(120)).isEqualTo(7);
        assertThat(ring.getInt(0)).isEqualTo(9);
    }

    @Test
    void wordThatWouldCrossTheRingsEndIsRefused() {
        assertThatThrownBy(() -> ring.putLong(121, -1)).isInstanceOf(IndexOutOfBoundsException.class);
        assertThatThrownBy(() -> ring.putInt(125, -1)).isInstanceOf(IndexOutOfBoundsException.class);
        assertThatThrownBy(() -> ring.getLong(121)).isInstanceOf(IndexOutOfBoundsException.class);
        assertThatThrownBy(() -> ring.getInt(125)).isInstanceOf(IndexOutOfBoundsException.class);

        assertThat(memory.byteArray()).containsOnly(0);
    }
}
