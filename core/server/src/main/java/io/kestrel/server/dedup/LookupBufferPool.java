package io.kestrel.server.dedup;

import io.kestrel.log.Frame;
import io.kestrel.log.Geometry;
import io.kestrel.log.Memory;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A pool of the buffers that searches fill, for any thread. They are outside the heap and used again, because arrays of this
 * size would go to the old generation, and emptying that stops a leader for longer than an election timeout.
 */
public final class LookupBufferPool {
    private static final int MAX_RUN_BYTES = 256 << 10;

    final Geometry geometry;
    /** A search stops once it has collected this much. */
    final int runBytes;
    /** Where a buffer's frames start, after the index of as many as a run can have. */
    final int framesAt;

    final int bufferBytes;

    private final Memory memory;
    private final Queue<UnsafeBuffer> spare = new ConcurrentLinkedQueue<>();

    public LookupBufferPool(Geometry geometry, Memory memory) {
        this.geometry = geometry;
        this.memory = memory;
        this.runBytes = Math.min(MAX_RUN_BYTES, geometry.segmentBytes());
        this.framesAt = Math.ceilDiv(runBytes, Frame.bytes(1)) * RetryLookup.ENTRY_BYTES;
        this.bufferBytes = framesAt + runBytes + Frame.bytes(geometry.maxPayloadBytes());
    }

    UnsafeBuffer take() {
        UnsafeBuffer buffer = spare.poll();
        return buffer != null ? buffer : memory.allocate(bufferBytes);
    }

    void giveBack(UnsafeBuffer buffer) {
        spare.add(buffer);
    }
}
