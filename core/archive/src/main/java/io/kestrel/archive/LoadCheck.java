package io.kestrel.archive;

import io.kestrel.log.Geometry;
import io.kestrel.log.Ring;
import io.kestrel.log.TermBuffers;
import java.util.stream.LongStream;

/** Holds the segments that a start loads into memory, in order, against this node's keyed hashes of them. */
final class LoadCheck {
    private final StrideHashes hashes;
    private final Geometry geometry;
    private final Ring ring;
    private final LogHasher hasher;
    private final TailHash tail;

    private long provenEnd;

    LoadCheck(Segments segments, TermBuffers terms, long firstSegment) {
        this.hashes = segments.strideHashes();
        this.geometry = segments.geometry();
        this.ring = terms.ring();
        this.hasher = new LogHasher(segments, terms);
        this.tail = segments.commitRecord().tailHash(hashes.historyAt(Long.MAX_VALUE));
        this.provenEnd = firstSegment;
    }

    /** Whether the segment, which is in memory up to that position, has been changed since it was committed. */
    boolean isForged(long segment, long end) {
        if (hashes.has(segment)) {
            long wholeEnd = geometry.strideStart(end);
            if (LongStream.iterate(segment, at -> at < wholeEnd, geometry::strideEnd)
                    .anyMatch(at -> hashes.contradicts(at, ring.buffer(), ring.offset(at)))) {
                return true;
            }
            onProven(segment, wholeEnd);
        }
        if (hasher.recognises(tail) && tail.end > segment && tail.end <= end) {
            if (!hasher.matches(tail)) {
                return true;
            }
            onProven(segment, tail.end);
        }
        return false;
    }

    LoadedLog result(long end) {
        return new LoadedLog(provenEnd, end);
    }

    private void onProven(long segment, long end) {
        if (provenEnd >= segment) {
            provenEnd = Math.max(provenEnd, end);
        }
    }
}
