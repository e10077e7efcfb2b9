package io.kestrel.archive;

import io.kestrel.log.Geometry;
import io.kestrel.log.Memory;
import java.io.UncheckedIOException;
import org.agrona.DirectBuffer;

/**
 * Hashes the strides that the scrub or the prover reads, and so finds what checksums cannot: a segment that is well formed but is not
 * the one that was sealed. It belongs to one thread.
 */
public final class DigestVerifier {
    private final Segments segments;
    private final StrideHashes known;
    private final Geometry geometry;
    private final SegmentDigester digester;
    private final DigestCatalog catalog;
    private final Hasher hasher;
    private final StrideMac mac;
    private final long[] strideHashes;

    private long expected = -1;
    private int resets;
    private int version;
    private long history;

    public DigestVerifier(Segments segments, SegmentDigester digester, Memory memory, Runnable giveWay) {
        this.hasher = new Hasher(giveWay);
        this.segments = segments;
        this.known = segments.strideHashes();
        this.geometry = segments.geometry();
        this.digester = digester;
        this.mac = known.newMac();
        this.strideHashes = known.newHashes();
        this.catalog = new DigestCatalog(segments.disk(), memory, geometry);
    }

    /** A segment is judged only if all its strides come here, in order. */
    public void onIntact(long stride, DirectBuffer bytes, int resetsBeforeRead) {
        long segment = geometry.segmentStart(stride);
        long end = segment + geometry.segmentBytes();
        if (stride == segment) {
            // Whoever rewrote the segment may have rewritten its imprint too.
            digester.doubt(segment);
            hasher.reset();
            resets = resetsBeforeRead;
            version = known.version();
            history = known.historyAt(end - 1);
        } else if (stride != expected) {
            expected = -1;
            return;
        }
        hasher.add(bytes, geometry.strideBytes());
        strideHashes[known.index(stride)] = mac.of(stride, bytes, 0, geometry.strideBytes());
        expected = stride + geometry.strideBytes();
        if (expected == end) {
            judge(segment, hasher.finish());
        }
    }

    private void judge(long segment, Hash digest) {
        SegmentDigest seal;
        try {
            seal = catalog.read(segment);
        } catch (UncheckedIOException _) {
            // The next pass judges the segment.
            return;
        }
        if (seal != null && !seal.digest().equals(digest)) {
            segments.forgeries().condemn(segment, resets);
            return;
        }
        digester.onHashed(segment, digest);
        segments.unproven()
                .onHashed(new HashedSegment(segment, history, digest, seal != null, strideHashes.clone(), version));
    }
}
