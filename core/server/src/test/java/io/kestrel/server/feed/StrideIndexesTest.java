package io.kestrel.server.feed;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Settings;
import io.kestrel.log.Appender;
import io.kestrel.log.Chain;
import io.kestrel.log.Checkpoint;
import io.kestrel.log.Filter;
import io.kestrel.log.Frame;
import io.kestrel.log.Geometry;
import io.kestrel.log.Memory;
import io.kestrel.log.TermBuffers;
import io.kestrel.transport.Grant;
import java.lang.reflect.Proxy;
import java.util.stream.IntStream;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class StrideIndexesTest implements Appender.Checkpoints {
    private static final int READERS = 4000;
    private static final int STRIDES = 12;
    private static final Settings SETTINGS =
            Settings.defaults(1).toBuilder().segmentBytes(16 << 20).build();
    private static final Geometry GEOMETRY = SETTINGS.geometry();

    private final TermBuffers terms = TermBuffers.create(
            new UnsafeBuffer(new byte[TermBuffers.regionBytes(GEOMETRY.segmentBytes(), 1)]), GEOMETRY.segmentBytes());

    private long allocatedBytes;

    /** A stride of such messages has 21 MiB of marks. Client N's messages are every 4,000th, from the Nth on. */
    @Test
    void marksOfACrowdStayWithinTheirBoundAndAreRightAfterTheirPagesHavePassedOn() {
        Appender appender = new Appender(GEOMETRY, terms, new Chain(GEOMETRY), this, () -> 1, 1);
        for (int seq = 0; appender.position() < (STRIDES + 1L) * GEOMETRY.strideBytes(); seq++) {
            appender.claim(Frame.MESSAGE, seq % READERS, seq, 8);
        }
        appender.flush();
        StrideIndexes indexes = new StrideIndexes(countingMemory(), SETTINGS, terms, 1);
        for (int client = 0; client < READERS; client++) {
            indexes.readers.add(Filter.client(client), new Grant(1, Grant.Role.SUBSCRIBE, 0, 0));
        }

        for (int visit = 0; visit < 2 * STRIDES; visit++) {
            StrideIndex index = indexOf(visit * 5 % STRIDES, indexes);
            int reader = visit * 161;
            index.markFor(reader);

            assertThat(IntStream.iterate(
                                    index.nextWanted(reader, 0),
                                    entry -> entry >= 0,
                                    entry -> index.nextWanted(reader, entry + 1))
                            .map(entry -> Frame.client(index.bytes, index.frameOffset(entry))))
                    .hasSizeBetween(10, 11)
                    .containsOnly(reader);
        }

        assertThat(allocatedBytes).isLessThan(StrideIndexes.MAX_BYTES + STRIDES * GEOMETRY.strideBytes());
        assertThat(distinctIndexesOfAllStrides(indexes)).isLessThan(5);

        IntStream.range(10, READERS).forEach(indexes.readers::remove);
        distinctIndexesOfAllStrides(indexes);
        long allocatedForTheCrowd = allocatedBytes;
        assertThat(distinctIndexesOfAllStrides(indexes)).isEqualTo(STRIDES);
        assertThat(allocatedBytes).isEqualTo(allocatedForTheCrowd);
    }

    private long distinctIndexesOfAllStrides(StrideIndexes indexes) {
        return IntStream.range(0, STRIDES)
                .mapToObj(stride -> indexOf(stride, indexes))
                .distinct()
                .count();
    }

    private StrideIndex indexOf(int stride, StrideIndexes indexes) {
        int start = stride * GEOMETRY.strideBytes();
        assertThat(indexes.mustWait(start)).isFalse();
        return indexes.fromArchive(start, new UnsafeBuffer(terms.ring().buffer(), start, GEOMETRY.strideBytes()));
    }

    /** The cache calls nothing but {@link Memory#allocate}. */
    private Memory countingMemory() {
        return (Memory) Proxy.newProxyInstance(
                Memory.class.getClassLoader(), new Class<?>[] {Memory.class}, (_, _, arguments) -> {
                    allocatedBytes += (int) arguments[0];
                    return new UnsafeBuffer(new byte[(int) arguments[0]]);
                });
    }

    @Override
    public int checkpointBytes() {
        return Checkpoint.HEAD_BYTES;
    }

    @Override
    public void writeCheckpoint(MutableDirectBuffer buffer, int offset) {
        Checkpoint.writeHead(buffer, offset, GEOMETRY.segmentBytes(), 42, 0);
    }
}
