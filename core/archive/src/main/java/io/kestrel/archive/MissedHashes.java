package io.kestrel.archive;

import io.kestrel.log.Geometry;
import org.agrona.DirectBuffer;

/**
 * Computes the {@link StrideHashes} of a segment that left memory before the {@link LogHasher} came to it, from the strides that the
 * {@link SegmentDigester} reads anyway. It belongs to the digester's thread.
 */
final class MissedHashes {
    private final StrideHashes known;
    private final Geometry geometry;
    private final StrideMac mac;
    private final long[] hashes;

    private boolean isMissed;
    private int version;

    MissedHashes(Segments segments) {
        this.known = segments.strideHashes();
        this.geometry = segments.geometry();
        this.mac = known.newMac();
        this.hashes = known.newHashes();
    }

    /** The next strides are of a segment whose start it has not been given. */
    void skipSegment() {
        isMissed = false;
    }

    /** Takes a segment's strides in order. One that is not full yet at its first stride is left to the log's hasher. */
    void onStride(long stride, DirectBuffer bytes, boolean isSegmentFull) {
        long segment = geometry.segmentStart(stride);
        if (stride == segment) {
            version = known.version();
            isMissed = isSegmentFull && known.isFresh(segment) && !known.isCached(segment);
        }
        if (isMissed) {
            hashes[known.index(stride)] = mac.of(stride, bytes, 0, geometry.strideBytes());
            if (geometry.strideEnd(stride) == segment + geometry.segmentBytes()) {
                known.put(segment, hashes, version);
            }
        }
    }
}
