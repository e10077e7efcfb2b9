package io.kestrel.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.TreeMap;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class TermBuffersTest {
    @Property(tries = 50)
    void copyIsRefusedOrRightHoweverFarTheWriterHasGone(@ForAll @IntRange(min = 1, max = 300) int batches) {
        Stream stream = new Stream();
        Map<Long, Integer> numbers = new TreeMap<>();
        for (int seq = 1; seq <= batches; seq++) {
            numbers.put(stream.add(seq, 200), seq);
            stream.appender.flush();
        }

        UnsafeBuffer copy = new UnsafeBuffer(new byte[Frame.HEADER_BYTES]);
        long surelyKept = stream.chain.position() - (Stream.TERMS - 1L) * Stream.GEOMETRY.segmentBytes();
        numbers.forEach((position, seq) -> {
            if (stream.terms.copy(position, copy, 0, copy.capacity())) {
                assertThat(Frame.seq(copy, 0)).isEqualTo((long) seq);
            } else {
                assertThat(position).isLessThan(surelyKept);
            }
        });
    }

    @Property(tries = 100)
    void writerThatStopsAtItsLimitKeepsWhatIsNeeded(@ForAll @IntRange(max = 100_000) int needed) {
        TermBuffers terms = new Stream().terms;

        terms.reserve(terms.limit(needed));
        assertThat(terms.floor()).isLessThanOrEqualTo(needed);

        terms.reserve(terms.limit(needed) + 1);
        assertThat(terms.floor()).isGreaterThan(needed);
    }

    @Test
    void restartedBuffersOfferNothingAndAreNotCurrent() {
        TermBuffers terms = new Stream().terms;
        terms.publish(800);
        terms.markCurrentUntil(Long.MAX_VALUE);

        terms.restartAt(1 << 20);

        assertThat(terms.commit()).isZero();
        assertThat(terms.isCurrent(0)).isFalse();
        assertThat(terms.copy(0, new UnsafeBuffer(new byte[8]), 0, 8)).isFalse();
    }

    @Test
    void readerDoesNotAttachToARegionThatNoWriterHasSetUp() {
        assertThat(TermBuffers.attach(new UnsafeBuffer(new byte[TermBuffers.regionBytes(4096, 4)])))
                .isNull();
    }
}
