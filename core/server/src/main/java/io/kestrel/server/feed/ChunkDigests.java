package io.kestrel.server.feed;

import io.kestrel.log.Memory;
import io.kestrel.log.Ring;
import io.kestrel.transport.DigestTag;
import io.kestrel.transport.Wire;
import io.kestrel.transport.wire.SupplyEncoder;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The digests for {@link DigestTag} that all of a relay's readers share. A chunk is as much of the stream as fills a datagram, and starts at a
 * multiple of that size. The thread that fills the term buffers writes here, and any feed reads. A digest is overwritten only after its chunk,
 * so a feed copies the digest first, and the term buffers' check for lapping then covers both.
 */
public final class ChunkDigests {
    private static final long NONE = Long.MAX_VALUE;

    final int chunkBytes;

    private final Ring ring;
    private final int slots;
    private final UnsafeBuffer digests;
    private final UnsafeBuffer chunk;
    private final DigestTag hasher = new DigestTag();

    /** The chunks between these two positions have digests. */
    private volatile long start = NONE;

    private volatile long end;

    public ChunkDigests(Memory memory, Ring ring, int datagramBytes) {
        Wire wire = new Wire(datagramBytes);
        wire.begin(new SupplyEncoder());
        this.chunkBytes = wire.room();
        this.ring = ring;
        this.slots = ring.capacity() / chunkBytes + 1;
        this.digests = memory.allocate(slots * DigestTag.DIGEST_BYTES);
        this.chunk = new UnsafeBuffer(new byte[chunkBytes]);
    }

    /** The ring has grown by that range, which follows the last call's unless there has been a {@link #clear}. */
    public void extend(long from, long to) {
        long first = start == NONE ? chunkStart(from + chunkBytes - 1) : end;
        long position = first;
        for (; position + chunkBytes <= to; position += chunkBytes) {
            ring.get(position, chunk, 0, chunkBytes);
            hasher.putDigest(chunk.byteArray(), chunkBytes, digests, offsetOf(position));
        }
        if (position > first) {
            start = Math.min(start, first);
            end = position;
        }
    }

    public void clear() {
        if (start != NONE) {
            start = NONE;
            end = 0;
        }
    }

    long chunkStart(long position) {
        return position - position % chunkBytes;
    }

    /** Whether each chunk in that range has a digest, unless it has been lapped. */
    boolean covers(long from, long to) {
        return to <= end && from >= start;
    }

    void copyDigest(long chunkStart, MutableDirectBuffer into, int offset) {
        into.putBytes(offset, digests, offsetOf(chunkStart), DigestTag.DIGEST_BYTES);
    }

    private int offsetOf(long chunkStart) {
        return (int) (chunkStart / chunkBytes % slots) * DigestTag.DIGEST_BYTES;
    }
}
