package io.kestrel.archive;

import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/**
 * What sealing a segment leaves. It follows from committed bytes alone, so it is the same on every node, and stays true
 * whatever then becomes of a node's log.
 *
 * @param previous the head of the chain before this segment
 * @param digest the SHA-256 of the segment's file
 */
public record SegmentDigest(long segment, long end, Hash previous, Hash digest) {
    /** Divides a sector, so that a record is never torn. */
    public static final int BYTES = 128;

    private static final long MAGIC_AND_VERSION = 0x4B45_5354_494D_0001L;
    private static final int SEGMENT = 8;
    private static final int END = 16;
    private static final int PREVIOUS = 24;
    private static final int DIGEST = PREVIOUS + Hash.BYTES;
    private static final int CRC = BYTES - Integer.BYTES;

    /** Null unless an intact record is there. */
    public static SegmentDigest read(DirectBuffer buffer, int at) {
        if (buffer.getLong(at) != MAGIC_AND_VERSION || !new Checksum().matches(buffer, at, CRC)) {
            return null;
        }
        return new SegmentDigest(
                buffer.getLong(at + SEGMENT),
                buffer.getLong(at + END),
                Hash.read(buffer, at + PREVIOUS),
                Hash.read(buffer, at + DIGEST));
    }

    /** Stands for every byte of the stream before {@link #end}. */
    public Hash head() {
        return Hasher.of(previous, digest);
    }

    public void write(MutableDirectBuffer buffer, int at) {
        buffer.setMemory(at, BYTES, (byte) 0);
        buffer.putLong(at, MAGIC_AND_VERSION);
        buffer.putLong(at + SEGMENT, segment);
        buffer.putLong(at + END, end);
        buffer.putBytes(at + PREVIOUS, previous.bytes());
        buffer.putBytes(at + DIGEST, digest.bytes());
        new Checksum().append(buffer, at, CRC);
    }
}
