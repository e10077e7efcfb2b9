package io.kestrel.consensus;

import io.kestrel.log.Geometry;
import org.agrona.UnsafeApi;

/**
 * The positions of all clients' recent messages, in a ring of <em>chunks</em> of one cache line. A chunk has eight neighbouring numbers
 * of one client. Chunks are numbered and handed out in order, so the processor fetches the next before it is needed, and the newest
 * takes the place of the oldest. See journal/recent-positions.md.
 */
final class PositionPool {
    static final int CHUNK_SLOTS = 8;
    /** Is never {@linkplain #isKept kept}. */
    static final long NO_CHUNK = Long.MIN_VALUE;

    /** So the pool covers four segments of messages of 112 bytes. */
    private static final int SEGMENT_BYTES_PER_SLOT = 32;

    private static final int MIN_SLOTS = 1 << 14;
    private static final int MAX_SLOTS = 1 << 21;
    private static final long FIRST_SLOT = UnsafeApi.arrayBaseOffset(long[].class);

    private final long[] positions;
    private final int chunks;
    private long oldestChunk;

    PositionPool(Geometry geometry) {
        positions = new long[Math.clamp(geometry.segmentBytes() / SEGMENT_BYTES_PER_SLOT, MIN_SLOTS, MAX_SLOTS)];
        chunks = positions.length / CHUNK_SLOTS;
    }

    long newChunk() {
        return oldestChunk++ + chunks;
    }

    boolean isKept(long chunk) {
        return chunk >= oldestChunk;
    }

    long get(long chunk, long seq) {
        return positions[slot(chunk, seq)];
    }

    void put(long chunk, long seq, long position) {
        UnsafeApi.putLong(positions, FIRST_SLOT + (long) Long.BYTES * slot(chunk, seq), position);
    }

    private int slot(long chunk, long seq) {
        return ((int) chunk & chunks - 1) * CHUNK_SLOTS + ((int) seq & CHUNK_SLOTS - 1);
    }
}
