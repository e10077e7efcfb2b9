package io.kestrel.archive;

import io.kestrel.log.Geometry;
import io.kestrel.log.Memory;
import io.kestrel.log.TermBuffers;
import java.util.function.LongSupplier;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * While the {@link SegmentDigester} is behind, hashes later segments before they leave memory. So what the digester must read from
 * the disk is a fixed amount, and it catches up however slowly it reads. The digester takes over an unfinished segment
 * where this has got to, so no stride is hashed twice, and the two seal at twice one thread's speed. One thread drives it, and never waits for a disk.
 */
public final class HashAhead {
    private final SegmentDigester digester;
    private final TermBuffers terms;
    private final LongSupplier commit;
    private final Geometry geometry;
    private final StreamReader reader;
    private final UnsafeBuffer stride;
    private final Hasher hasher;
    /** Those of the history whose bytes the hasher has been given. */
    private DigestOffers offers;

    private long hashedEnd;

    /** @param commit how far the term buffers are committed, which a node that is recovering knows but does not publish */
    public HashAhead(
            SegmentDigester digester,
            TermBuffers terms,
            LongSupplier commit,
            Geometry geometry,
            Memory memory,
            Runnable giveWay) {
        this.digester = digester;
        this.terms = terms;
        this.commit = commit;
        this.geometry = geometry;
        this.reader = new StreamReader(terms, StrideSource.NONE, geometry);
        this.stride = memory.allocate(geometry.strideBytes());
        this.hasher = new Hasher(giveWay);
    }

    /** Takes a step, and returns whether there was one. */
    public boolean advance() {
        DigestOffers present = digester.offers();
        long afterDigester = digester.sealedEnd() + geometry.segmentBytes();
        long first = Math.max(afterDigester, terms.floor());
        if (hashedEnd < first || offers != present) {
            offers = present;
            hashedEnd = first;
            hasher.reset();
        }
        long end = commit.getAsLong();
        boolean isBehind = afterDigester + geometry.segmentBytes() <= end;
        if (!isBehind
                || hashedEnd + stride.capacity() > end
                || !terms.copy(hashedEnd, stride, 0, stride.capacity())
                || !reader.verifies(hashedEnd, stride, stride.capacity())) {
            return false;
        }
        hasher.add(stride, stride.capacity());
        hashedEnd += stride.capacity();
        if (hashedEnd == geometry.segmentStart(hashedEnd)) {
            offers.offer(hashedEnd - geometry.segmentBytes(), hasher.finish());
        } else {
            offers.offer(new DigestOffers.PartialDigest(hashedEnd, hasher.save()));
        }
        return true;
    }
}
