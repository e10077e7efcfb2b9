package io.kestrel.archive;

import io.kestrel.log.Geometry;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.agrona.DirectBuffer;

/**
 * A short keyed hash of each stride of the segments that this process has held against their seals. A seal covers a whole
 * segment, and these let one stride be checked by itself. They are only a cache, in memory. Any thread may use it.
 */
public final class StrideHashes {
    /** A terabyte of segments of the usual size, in some 6 MB. */
    private static final int MAX_SEGMENTS = 1 << 14;

    private final Geometry geometry;
    /** The least recently used comes first. */
    private final SequencedMap<Long, int[]> bySegment = new LinkedHashMap<>(16, 0.75f, true);

    private long key = 0x9E37_79B9_7F4A_7C15L;
    private int version;

    StrideHashes(Geometry geometry) {
        this.geometry = geometry;
    }

    /** Before any thread reads: a secret that is not in the data folder. */
    public void setKey(long secret) {
        key = secret;
    }

    /** Whether those are known not to be the bytes that were sealed there. */
    boolean contradicts(long stride, DirectBuffer bytes) {
        int[] hashes = get(geometry.segmentStart(stride));
        return hashes != null && hashes[index(stride)] != hash(bytes);
    }

    /** Whether the segment's bytes have been seen to match its present seal. */
    boolean has(long segment) {
        return get(segment) != null;
    }

    /** Room for one segment's hashes. */
    int[] newHashes() {
        return new int[geometry.segmentBytes() / geometry.strideBytes()];
    }

    void note(int[] hashes, long stride, DirectBuffer bytes) {
        hashes[index(stride)] = hash(bytes);
    }

    /** How often seals have been replaced. */
    synchronized int version() {
        return version;
    }

    /** Those hashes are of bytes that matched the segment's seal, as that was at the given {@link #version}. */
    synchronized void put(long segment, int[] hashes, int versionOfSeal) {
        if (version == versionOfSeal) {
            bySegment.put(segment, hashes.clone());
        }
        if (bySegment.size() > MAX_SEGMENTS) {
            bySegment.pollFirstEntry();
        }
    }

    /** The seals between those positions have been replaced or erased. */
    synchronized void forget(long start, long end) {
        version++;
        bySegment.keySet().removeIf(segment -> segment >= start && segment < end);
    }

    private synchronized int[] get(long segment) {
        return bySegment.get(segment);
    }

    private int index(long stride) {
        return (int) (stride - geometry.segmentStart(stride)) / geometry.strideBytes();
    }

    /** Multiply and fold, as in wyhash. Unlike a CRC it is not linear, so no change is known to leave it alone whatever the key. */
    private int hash(DirectBuffer bytes) {
        long hash = fold(key, ~key);
        for (int at = 0; at < geometry.strideBytes(); at += 2 * Long.BYTES) {
            hash = fold(bytes.getLong(at) ^ key, bytes.getLong(at + Long.BYTES) ^ hash);
        }
        return Long.hashCode(hash);
    }

    private static long fold(long first, long second) {
        return (first * second) ^ Math.multiplyHigh(first, second);
    }
}
