package io.kestrel.checks;

import static io.kestrel.checks.Disaster.SEGMENT_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.archive.cold.ColdReader;
import io.kestrel.archive.cold.ColdSource;
import io.kestrel.archive.cold.Index;
import io.kestrel.archive.cold.Store;
import io.kestrel.archive.os.ColdReadAhead;
import io.kestrel.log.Geometry;
import io.kestrel.log.Memory;
import io.kestrel.sim.world.Program;
import io.kestrel.sim.world.World;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

/** The parallel reads of {@code verify}, on real threads, over the objects that a simulated cluster has stored. */
class ColdReadAheadTest {
    private static final int DEPTH = 16;
    private static final long END = 60L * SEGMENT_BYTES;

    private final AtomicInteger mostInFlight = new AtomicInteger();

    @Test
    void readsOverlapAndGiveWhatASerialReaderGetsThoughSomeFailAndObjectsAreDamaged() {
        Disaster cluster = new Disaster(1, 3, true);
        cluster.writer(1).publish(4000);
        cluster.world.runFor(World.SECOND);
        var objects = cluster.bucket.objects();
        objects.remove(Index.name(7L * SEGMENT_BYTES));
        objects.ceilingEntry(Index.stem(40L * SEGMENT_BYTES)).getValue()[20] ^= 1;
        Program tool = cluster.outside.start("verify");
        Memory memory = tool.host().memory();
        Geometry geometry = cluster.cluster.settings().geometry();
        ColdSource serial = new ColdReader(cluster.bucket.connect(tool), geometry, memory);
        ColdSource ahead =
                new ColdReadAhead(new FlakyStore(objects), geometry, memory, END, Thread::startVirtualThread, DEPTH);
        UnsafeBuffer expected = memory.allocate(geometry.strideBytes());
        UnsafeBuffer found = memory.allocate(geometry.strideBytes());
        Set<Long> unreadable = new HashSet<>();

        for (long stride = 0; stride < END; stride += geometry.strideBytes()) {
            if (stride % SEGMENT_BYTES == 0) {
                assertThat(ahead.index(stride)).usingRecursiveComparison().isEqualTo(serial.index(stride));
            }
            if (serial.read(stride, expected)) {
                assertThat(ahead.read(stride, found)).isTrue();
                assertThat(found).isEqualTo(expected);
            } else {
                assertThat(ahead.read(stride, found)).isFalse();
                unreadable.add(stride / SEGMENT_BYTES);
            }
        }

        assertThat(unreadable).containsExactlyInAnyOrder(7L, 40L);
        assertThat(mostInFlight.get())
                .as("reads of indexes and strides at once")
                .isBetween(DEPTH / 2, 2 * DEPTH + 1);
    }

    /** Every read takes 50 ms, and one in seven of those that are made ahead fails. */
    private final class FlakyStore implements Store {
        private final Map<String, byte[]> objects;
        private final AtomicInteger inFlight = new AtomicInteger();
        private final AtomicInteger readsAhead = new AtomicInteger();

        FlakyStore(Map<String, byte[]> objects) {
            this.objects = objects;
        }

        @Override
        public int get(String name, long offset, UnsafeBuffer into, int length) {
            mostInFlight.accumulateAndGet(inFlight.incrementAndGet(), Math::max);
            LockSupport.parkNanos(50 * World.MS);
            inFlight.decrementAndGet();
            if (Thread.currentThread().isVirtual() && readsAhead.incrementAndGet() % 7 == 0) {
                throw new UncheckedIOException(new IOException("the store is busy"));
            }
            byte[] bytes = objects.get(name);
            if (bytes == null) {
                return MISSING;
            }
            int count = Math.clamp(bytes.length - offset, 0, length);
            into.putBytes(0, bytes, (int) offset, count);
            return count;
        }

        @Override
        public void put(String name, UnsafeBuffer from, int length) {
            throw new UnsupportedOperationException();
        }

        @Override
        public List<String> list(String after, int limit) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void delete(String name) {
            throw new UnsupportedOperationException();
        }
    }
}
