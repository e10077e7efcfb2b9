package io.kestrel.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;
import org.agrona.BitUtil;
import org.junit.jupiter.api.Test;

class AppenderTest {
    private static final Geometry GEOMETRY = Stream.GEOMETRY;

    private record Written(long position, long seq, int bytes) {}

    /** The buffers start full of rubbish, as recycled terms are. A size of 0 ends the batch. */
    @Property(tries = 300)
    void everyMessageIsReadBackAtItsPositionInBatchesThatRespectTheBoundaries(
            @ForAll @Size(max = 40) List<@IntRange(max = 256) Integer> sizes) {
        Stream stream = new Stream();
        stream.appender.buffer().setMemory(0, stream.terms.ring().capacity(), (byte) -1);
        List<Written> written = new ArrayList<>();
        for (int size : sizes) {
            if (size == 0) {
                stream.appender.flush();
            } else {
                written.add(new Written(stream.add(written.size() + 1, size), written.size() + 1, size));
            }
        }
        stream.appender.flush();

        List<Written> read = new ArrayList<>();
        Chain reader = stream.read(0, batch -> {
            assertThat(batch.end()).isLessThanOrEqualTo(GEOMETRY.strideEnd(batch.position()));
            assertThat(batch.messagesBefore()).isEqualTo(read.size());
            if (batch.position() == GEOMETRY.segmentStart(batch.position())) {
                assertThat(Checkpoint.of(batch).clusterId()).isEqualTo(42);
            }
            while (batch.nextFrame()) {
                read.add(new Written(batch.framePosition(), batch.seq(), batch.payloadBytes()));
                for (int i = 0; i < BitUtil.align(batch.payloadBytes(), Frame.ALIGNMENT); i++) {
                    assertThat(batch.buffer().getByte(batch.payloadOffset() + i))
                            .isEqualTo((byte) (i < batch.payloadBytes() ? batch.seq() : 0));
                }
            }
        });

        assertThat(read).isEqualTo(written);
        assertThat(reader.position()).isEqualTo(stream.chain.position());
    }

    @Test
    void batchIsPaddedWhenNoHeaderWouldFitAfterIt() {
        Stream stream = new Stream();
        IntStream.rangeClosed(1, 3).forEach(seq -> stream.add(seq, 256));
        long left = GEOMETRY.strideBytes() - stream.appender.position();

        stream.addBatch(4, (int) left - Frame.HEADER_BYTES - Batch.HEADER_BYTES + Frame.ALIGNMENT);

        assertThat(stream.chain.position()).isEqualTo(GEOMETRY.strideBytes());
    }

    @Test
    void timeDoesNotGoBackWithTheClockOrAfterATruncation() {
        Stream stream = new Stream();
        stream.addBatch(1, 8);
        stream.timeNs = 2000;
        long second = stream.addBatch(2, 8);

        stream.timeNs = 5;
        stream.chain.rewindTo(stream.batchAt(second));
        stream.appender = stream.appender(2);
        stream.addBatch(2, 8);

        assertThat(stream.batchAt(second).timeNs()).isEqualTo(2000);
    }
}
