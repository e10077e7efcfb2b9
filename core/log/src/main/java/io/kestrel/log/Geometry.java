package io.kestrel.log;

import java.util.stream.LongStream;

/**
 * Where the stream's boundaries lie. No batch crosses the end of a stride, so every stride starts with a batch and
 * seeking needs no index. Every segment starts with a checkpoint, so reading can start at any of them.
 */
public record Geometry(int segmentBytes, int strideBytes) {
    public static final int MAX_PAYLOAD_BYTES = 64 << 10;
    /** From version 10, the most that a new message may have beside its topic. A SoupBinTCP packet holds that and a time. */
    public static final int MAX_NEW_BYTES = 0xFFFF - 1 - Long.BYTES;

    static final int MAX_STRIDE_BYTES = 1 << 20;

    public static Geometry of(int segmentBytes) {
        return new Geometry(segmentBytes, strideBytesOf(segmentBytes));
    }

    public static int strideBytesOf(int segmentBytes) {
        return Math.min(MAX_STRIDE_BYTES, segmentBytes / 4);
    }

    /** 64 KiB, except with the tiny segments of a simulation. */
    public int maxPayloadBytes() {
        return Math.min(MAX_PAYLOAD_BYTES, strideBytes / 4);
    }

    public long segmentStart(long position) {
        return position & -segmentBytes;
    }

    /** The length of that many segments. */
    public long bytesOf(int segmentCount) {
        return (long) segmentCount * segmentBytes;
    }

    /** The segments from the one that starts at {@code from}, for as long as they start before {@code end}. */
    public LongStream segments(long from, long end) {
        return LongStream.iterate(from, at -> at < end, at -> at + segmentBytes);
    }

    public LongStream stridesOf(long segment) {
        return LongStream.iterate(segment, at -> at < segment + segmentBytes, at -> at + strideBytes);
    }

    public long strideStart(long position) {
        return position & -strideBytes;
    }

    public long strideEnd(long position) {
        return strideStart(position) + strideBytes;
    }
}
