package io.kestrel.archive;

import io.kestrel.log.Geometry;
import io.kestrel.log.Memory;
import org.agrona.DirectBuffer;

/**
 * Hashes the strides that the scrub reads, and so finds what checksums cannot: a segment that is well formed but is not
 * the one that was sealed. It belongs to the scrub's thread.
 */
public final class Inspector {
    private final Segments segments;
    private final Geometry geometry;
    private final Sealer sealer;
    private final Catalog catalog;
    private final Hasher hasher;
    private final int[] strideHashes;

    private long expected = -1;
    private int resets;

    public Inspector(Segments segments, Sealer sealer, Memory memory, Runnable giveWay) {
        this.hasher = new Hasher(giveWay);
        this.segments = segments;
        this.geometry = segments.geometry();
        this.sealer = sealer;
        this.strideHashes = segments.strideHashes().newHashes();
        this.catalog = new Catalog(segments.disk(), memory, geometry);
    }

    /** A segment is judged only if all its strides come here, in order. */
    public void onIntact(long stride, DirectBuffer bytes, int resetsBeforeRead) {
        long segment = geometry.segmentStart(stride);
        if (stride == segment) {
            // Whoever rewrote the segment may have rewritten its imprint too.
            sealer.doubt(segment);
            hasher.reset();
            resets = resetsBeforeRead;
        } else if (stride != expected) {
            expected = -1;
            return;
        }
        hasher.add(bytes, geometry.strideBytes());
        segments.strideHashes().note(strideHashes, stride, bytes);
        expected = stride + geometry.strideBytes();
        if (expected == segment + geometry.segmentBytes()) {
            int version = segments.strideHashes().version();
            Imprint imprint = catalog.get(segment);
            if (imprint != null && imprint.digest().equals(hasher.finish())) {
                segments.strideHashes().put(segment, strideHashes, version);
            } else if (imprint != null) {
                segments.condemn(segment, resets);
            }
        }
    }
}
