package io.kestrel.archive;

import io.kestrel.log.Geometry;
import io.kestrel.log.Memory;
import io.kestrel.log.TermBuffers;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * While the {@link Sealer} is behind, hashes later segments before they leave memory. So what the sealer must read from
 * the disk is a fixed amount, and it catches up however slowly it reads. One thread drives it, and never waits for a disk.
 */
public final class HashAhead {
    private final Sealer sealer;
    private final TermBuffers terms;
    private final Geometry geometry;
    private final StreamReader reader;
    private final UnsafeBuffer stride;
    private final Hasher hasher;
    private long hashedEnd;

    public HashAhead(Sealer sealer, TermBuffers terms, Geometry geometry, Memory memory, Runnable giveWay) {
        this.sealer = sealer;
        this.terms = terms;
        this.geometry = geometry;
        this.reader = new StreamReader(terms, Shelf.NONE, geometry);
        this.stride = memory.allocate(geometry.strideBytes());
        this.hasher = new Hasher(giveWay);
    }

    /** Takes a step, and returns whether there was one. */
    public boolean advance() {
        long afterSealer = sealer.sealedEnd() + geometry.segmentBytes();
        long first = Math.max(afterSealer, terms.floor());
        if (hashedEnd < first) {
            hashedEnd = first;
            hasher.reset();
        }
        boolean isBehind = afterSealer + geometry.segmentBytes() <= terms.commit();
        if (!isBehind
                || hashedEnd + stride.capacity() > terms.commit()
                || reader.read(hashedEnd, stride) != stride.capacity()) {
            return false;
        }
        hasher.add(stride, stride.capacity());
        hashedEnd += stride.capacity();
        if (hashedEnd == geometry.segmentStart(hashedEnd)) {
            sealer.offer(hashedEnd - geometry.segmentBytes(), hasher.finish());
        }
        return true;
    }
}
