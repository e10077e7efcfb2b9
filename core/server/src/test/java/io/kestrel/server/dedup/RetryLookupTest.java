package io.kestrel.server.dedup;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.kestrel.archive.StreamReader;
import io.kestrel.archive.StrideSource;
import io.kestrel.consensus.ClientRecord;
import io.kestrel.consensus.ReplicatedState;
import io.kestrel.log.Appender;
import io.kestrel.log.Chain;
import io.kestrel.log.Frame;
import io.kestrel.log.Geometry;
import io.kestrel.log.TermBuffers;
import io.kestrel.log.os.HostMemory;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class RetryLookupTest {
    private static final int CLIENT = 7;
    private static final Geometry GEOMETRY = new Geometry(16 << 10, 4 << 10);

    private final TermBuffers terms = TermBuffers.create(
            new UnsafeBuffer(new byte[TermBuffers.regionBytes(GEOMETRY.segmentBytes(), 4)]), GEOMETRY.segmentBytes());
    private final StreamReader reader = new StreamReader(terms, StrideSource.NONE, GEOMETRY);
    private final LookupBufferPool pool = new LookupBufferPool(GEOMETRY, new HostMemory(Path.of("unused")));
    private final Chain chain = new Chain(GEOMETRY);
    /** Each message is a batch. By number, less one: its position, and its batch's end. */
    private final List<Long> positions = new ArrayList<>();

    private final List<Long> ends = new ArrayList<>();

    @Test
    void commitThatMovesOnDuringASearchShiftsNoNumberOntoAnotherMessage() {
        appendUntil(3L * GEOMETRY.strideBytes());
        int committed = (int) ends.stream()
                .filter(end -> end < 3L * GEOMETRY.strideBytes() / 2)
                .count();
        terms.publish(ends.get(committed - 1));
        UnsafeBuffer racing = new UnsafeBuffer(new byte[GEOMETRY.strideBytes()]) {
            @Override
            public void putBytes(int index, DirectBuffer from, int fromIndex, int length) {
                super.putBytes(index, from, fromIndex, length);
                if (length < capacity()) {
                    terms.publish(ends.getLast());
                }
            }
        };

        RetryLookup retryLookup = RetryLookup.search(pool, reader, racing, CLIENT, 1, null);

        assertThat(terms.commit()).isEqualTo(ends.getLast());
        assertThat(retryLookup.covers(CLIENT, committed, 0)).isTrue();
        for (int seq = 1; retryLookup.covers(CLIENT, seq, 0); seq++) {
            assertThat(retryLookup.positionOf(seq)).isEqualTo(positions.get(seq - 1));
        }
    }

    @Test
    void thatANumberIsTooOldIsForgottenOnceTheArchiveReachesFurtherBack() {
        appendUntil(6L * GEOMETRY.segmentBytes());
        terms.publish(ends.getLast());

        RetryLookup retryLookup =
                RetryLookup.search(pool, reader, new UnsafeBuffer(new byte[GEOMETRY.strideBytes()]), CLIENT, 1, null);

        assertThat(retryLookup.lacks(1)).isTrue();
        assertThat(retryLookup.covers(CLIENT, 1, reader.oldest())).isTrue();
        assertThat(retryLookup.covers(CLIENT, 1, 0)).isFalse();
    }

    @Test
    void searchThatGoesOnFromTheLastReadsNothingBeforeThat() {
        appendUntil(3L * GEOMETRY.segmentBytes());
        terms.publish(ends.getLast());
        int seq = (int) positions.stream()
                .filter(at -> at < 7L * GEOMETRY.strideBytes() + 500)
                .count();
        int[] reads = {0};
        UnsafeBuffer stride = new UnsafeBuffer(new byte[GEOMETRY.strideBytes()]) {
            @Override
            public void putBytes(int index, DirectBuffer from, int fromIndex, int length) {
                super.putBytes(index, from, fromIndex, length);
                reads[0]++;
            }
        };

        RetryLookup retryLookup = RetryLookup.search(
                pool, reader, stride, CLIENT, seq + 1, new RetryLookup.Last(positions.get(seq - 1), 5));

        assertThat(reads[0]).isOne();
        assertThat(retryLookup.positionOf(seq + 1)).isEqualTo(positions.get(seq));
        assertThat(retryLookup.twinOf(seq + 1)).isEqualTo(5);
    }

    @Test
    void searchLeavesNoCopiesOfMessagesOnTheHeap() {
        appendUntil(2L * GEOMETRY.segmentBytes());
        terms.publish(ends.getLast());
        UnsafeBuffer stride = new UnsafeBuffer(new byte[GEOMETRY.strideBytes()]);
        UnsafeBuffer kept = new UnsafeBuffer(new byte[2 * GEOMETRY.segmentBytes()]);
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        RetryLookup.search(pool, reader, stride, CLIENT, 1, null).moveTo(kept, 0);

        long before = threads.getCurrentThreadAllocatedBytes();
        RetryLookup retryLookup = RetryLookup.search(pool, reader, stride, CLIENT, 1, null);
        retryLookup.moveTo(kept, 8);
        long allocatedBytes = threads.getCurrentThreadAllocatedBytes() - before;

        assertThat(allocatedBytes).isLessThan(GEOMETRY.segmentBytes() / 4);
        assertThat(retryLookup.positionOf(90)).isEqualTo(positions.get(89));
        assertThat(Frame.seq(retryLookup.frames(), retryLookup.offsetOf(90))).isEqualTo(90);
    }

    private void appendUntil(long end) {
        ReplicatedState replicatedState = new ReplicatedState(42, GEOMETRY);
        Appender appender = new Appender(GEOMETRY, terms, chain, replicatedState, () -> 0, 1);
        replicatedState.appendMarker(appender, 1, (_, _) -> 0);
        ClientRecord client = replicatedState.clients().appendFence(appender, CLIENT, -1, 0, 0, 0);
        for (long seq = 1; chain.position() < end; seq++) {
            positions.add(appender.claim(Frame.MESSAGE, CLIENT, seq, 100));
            replicatedState.clients().onMessage(client, seq, positions.getLast());
            appender.flush();
            ends.add(chain.position());
        }
    }
}
