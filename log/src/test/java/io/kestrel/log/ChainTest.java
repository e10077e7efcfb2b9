package io.kestrel.log;

import static org.assertj.core.api.Assertions.assertThat;

import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class ChainTest {
    private final Stream stream = new Stream();

    @Test
    void everyFlippedBitKeepsItsBatchOut() {
        stream.addBatch(1, 21);
        UnsafeBuffer bytes = stream.appender.buffer();
        for (int bit = 0; bit < stream.chain.position() * Byte.SIZE; bit++) {
            byte intact = bytes.getByte(bit / 8);
            bytes.putByte(bit / 8, (byte) (intact ^ 1 << bit % 8));
            assertThat(stream.read(0, _ -> {}).position()).as("bit %d", bit).isZero();
            bytes.putByte(bit / 8, intact);
        }
    }

    @Test
    void batchIsIncompleteUntilItsLastByteHasCome() {
        stream.addBatch(1, 100);
        Chain reader = new Chain(Stream.GEOMETRY);
        for (int available = 0; available < stream.chain.position(); available++) {
            assertThat(reader.extend(stream.appender.buffer(), 0, available)).isEqualTo(Chain.Link.INCOMPLETE);
        }
        assertThat(reader.extend(stream.appender.buffer(), 0, stream.chain.position()))
                .isEqualTo(Chain.Link.JOINED);
    }

    @Test
    void validBatchOfARecycledTermIsNotTakenForANewOne() {
        stream.addBatch(1, 8);
        long oneLapLater = stream.terms.ring().capacity();

        assertThat(stream.read(oneLapLater, _ -> {}).position()).isEqualTo(oneLapLater);
    }

    @Test
    void rewrittenTailIsNotJoinedToTheRemainsOfTheOldOne() {
        stream.addBatch(1, 8);
        long second = stream.addBatch(2, 8);
        long third = stream.addBatch(3, 8);

        stream.chain.rewindTo(stream.batchAt(second));
        stream.appender = stream.appender(2);
        stream.addBatch(2, 8);

        assertThat(stream.read(third, _ -> {}).position())
                .as("the remains are valid alone")
                .isGreaterThan(third);
        assertThat(stream.read(0, _ -> {}).position()).isEqualTo(third);
        assertThat(stream.chain.messages()).isEqualTo(2);
    }
}
