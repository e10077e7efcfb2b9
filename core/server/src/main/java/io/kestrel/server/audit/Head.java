package io.kestrel.server.audit;

import io.kestrel.archive.Hash;
import io.kestrel.archive.Hasher;
import io.kestrel.archive.SegmentDigest;
import io.kestrel.archive.Strides;
import io.kestrel.client.KestrelException;
import io.kestrel.log.Geometry;
import org.agrona.concurrent.UnsafeBuffer;

/** What an auditor keeps: one hash that stands for every byte of the stream before a position. */
public record Head(long position, Hash hash) {

    /**
     * The hash of a head at any offset. Within a segment, it is the head that the segment would have if it ended there.
     *
     * @param previous the head at the start of that offset's segment
     * @return null if the bytes cannot all be read
     */
    public static Hash hashAt(long offset, Hash previous, Geometry geometry, UnsafeBuffer stride, Strides strides) {
        long segment = geometry.segmentStart(offset);
        Hash digest = new Hasher().hash(strides, segment, offset, stride);
        return digest == null
                ? null
                : offset == segment ? previous : new SegmentDigest(segment, offset, previous, digest).head();
    }

    /** Reads what {@link #toString} writes. */
    public static Head parse(String text) {
        if (!text.matches("\\d{1,18}:\\p{XDigit}{64}")) {
            throw new KestrelException("'" + text
                    + "' is not a head; pass the POSITION:HASH that `kestrel verify` or `kestrel seal` printed.");
        }
        int colon = text.indexOf(':');
        return new Head(Long.parseLong(text.substring(0, colon)), Hash.parse(text.substring(colon + 1)));
    }

    @Override
    public String toString() {
        return position + ":" + hash;
    }
}
