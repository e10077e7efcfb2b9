package io.kestrel.archive.os;

import io.kestrel.archive.cold.ColdReader;
import io.kestrel.archive.cold.ColdSource;
import io.kestrel.archive.cold.Index;
import io.kestrel.archive.cold.Store;
import io.kestrel.archive.cold.StoreReader;
import io.kestrel.log.Geometry;
import io.kestrel.log.Memory;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Reads one cold store for a caller that goes through it in order, and keeps a window of later indexes and strides in flight. Only
 * successes are used: what failed or was absent is read again when its turn comes, so a finding never rests on an old answer. It belongs to one thread.
 */
public final class ColdReadAhead implements ColdSource {
    private final Store store;
    private final Geometry geometry;
    private final Memory memory;
    private final long end;
    private final Executor threads;
    private final int depth;
    private final StoreReader direct;
    private final Map<Long, Slot<Index>> indexes = new HashMap<>();
    private final Map<Long, Slot<UnsafeBuffer>> strides = new HashMap<>();

    /** One place in a window. Its fetches run one after another, so they can share a reader and a buffer. */
    private final class Slot<T> {
        final StoreReader reader = newReader();
        UnsafeBuffer buffer;
        long position = -1;

        /** Gives null if the fetch has failed. */
        CompletableFuture<T> result = CompletableFuture.completedFuture(null);

        void fetch(long newPosition, Supplier<T> read) {
            position = newPosition;
            result = result.thenApplyAsync(_ -> read.get(), threads).exceptionally(_ -> null);
        }
    }

    /**
     * @param end nothing from here on is read ahead
     * @param depth how many strides are fetched at once, each with up to three buffers of its size
     */
    public ColdReadAhead(Store store, Geometry geometry, Memory memory, long end, Executor threads, int depth) {
        this.store = store;
        this.geometry = geometry;
        this.memory = memory;
        this.end = end;
        this.threads = threads;
        this.depth = depth;
        this.direct = newReader();
    }

    @Override
    public Index index(long segment) {
        Slot<Index> wanted = fetchIndex(segment);
        for (long i = 1; i < depth && segment + i * geometry.segmentBytes() < end; i++) {
            fetchIndex(segment + i * geometry.segmentBytes());
        }
        Index index = wanted.result.join();
        return index != null ? index : direct.index(segment);
    }

    @Override
    public boolean read(long stride, UnsafeBuffer into) {
        Slot<UnsafeBuffer> wanted = fetchStride(stride);
        for (long i = 1; i < depth && stride + i * geometry.strideBytes() < end; i++) {
            fetchStride(stride + i * geometry.strideBytes());
        }
        UnsafeBuffer bytes = wanted.result.join();
        if (bytes == null) {
            return direct.read(null, stride, into);
        }
        into.putBytes(0, bytes, 0, geometry.strideBytes());
        return true;
    }

    private Slot<Index> fetchIndex(long segment) {
        Slot<Index> slot = indexes.computeIfAbsent(segment / geometry.segmentBytes() % depth, _ -> new Slot<>());
        if (slot.position != segment) {
            slot.fetch(segment, () -> slot.reader.index(segment));
        }
        return slot;
    }

    private Slot<UnsafeBuffer> fetchStride(long stride) {
        Slot<UnsafeBuffer> slot = strides.computeIfAbsent(stride / geometry.strideBytes() % depth, _ -> new Slot<>());
        if (slot.buffer == null) {
            slot.buffer = memory.allocate(geometry.strideBytes());
        }
        if (slot.position != stride) {
            CompletableFuture<Index> index = fetchIndex(geometry.segmentStart(stride)).result;
            slot.fetch(stride, () -> slot.reader.read(index.join(), stride, slot.buffer) ? slot.buffer : null);
        }
        return slot;
    }

    private StoreReader newReader() {
        return new ColdReader(store, geometry, memory).copies().getFirst();
    }
}
