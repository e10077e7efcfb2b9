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

    @Test
    void copiesAreVerifiedTogetherAsFarAsTheyAreWholeAndAreLeftUnchanged() {
        long[] starts = {stream.addBatch(1, 8), stream.addBatch(2, 21), stream.addBatch(3, 100), stream.chain.position()
        };
        UnsafeBuffer copy = copyOfStream();
        int second = (int) starts[1];
        for (int end = second; end <= copy.capacity(); end++) {
            long whole = end == starts[3] ? starts[3] : end >= starts[2] ? starts[2] : second;
            assertThat(afterFirstBatch().extendWithCopies(copy, second, end - second))
                    .isEqualTo(whole - second);
            assertThat(copy.byteArray()).isEqualTo(copyOfStream().byteArray());
        }
    }

    @Test
    void everyFlippedBitKeepsItsCopyOutOfThoseVerifiedTogether() {
        long[] starts = {stream.addBatch(1, 8), stream.addBatch(2, 21), stream.addBatch(3, 8), stream.addBatch(4, 40)};
        int second = (int) starts[1];
        for (int bit = second * Byte.SIZE; bit < stream.chain.position() * Byte.SIZE; bit++) {
            int at = bit / 8;
            UnsafeBuffer copy = copyOfStream();
            copy.putByte(at, (byte) (copy.getByte(at) ^ 1 << bit % 8));
            long damaged = at >= starts[3] ? starts[3] : at >= starts[2] ? starts[2] : second;
            assertThat(afterFirstBatch().extendWithCopies(copy, second, copy.capacity() - second))
                    .as("bit %d", bit)
                    .isLessThanOrEqualTo((int) damaged - second);
        }
    }

    @Test
    void copyOfARewrittenTailIsNotVerifiedTogetherWithTheRemainsOfTheOldOne() {
        stream.addBatch(1, 8);
        long second = stream.addBatch(2, 8);
        long third = stream.addBatch(3, 8);
        int end = (int) stream.chain.position();

        stream.chain.rewindTo(stream.batchAt(second));
        stream.appender = stream.appender(2);
        stream.addBatch(2, 8);

        assertThat(afterFirstBatch().extendWithCopies(stream.appender.buffer(), (int) second, end - (int) second))
                .isEqualTo(third - second);
    }

    private Chain afterFirstBatch() {
        Chain reader = new Chain(Stream.GEOMETRY);
        assertThat(reader.extendWithCopy(stream.appender.buffer(), 0, Long.MAX_VALUE))
                .isEqualTo(Chain.Link.JOINED);
        return reader;
    }

    private UnsafeBuffer copyOfStream() {
        byte[] bytes = new byte[(int) stream.chain.position()];
        stream.appender.buffer().getBytes(0, bytes);
        return new UnsafeBuffer(bytes);
    }
}
