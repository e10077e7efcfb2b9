package io.kestrel.archive;

/**
 * How much one thread asks of the disk at a time. A write that messages wait for may have to queue behind one read, so
 * reads are small. But a busy disk serves each request in turn, and small ones then get too small a share to gain on the
 * stream. So they grow while the stream gets too far in the time that a stride takes to read.
 */
public final class ReadSize {
    public static final int GENTLE_BYTES = 128 << 10;

    /** The most that a reader which takes several strides at once asks for. */
    static final int MAX_STRIDES = 8;

    /** How much faster than the stream the disk should deliver. Checking and sending take the rest down to twice. */
    private static final int LEAD = 3;

    private final int strideBytes;
    private final int toleratedGrowthBytes;
    private int bytes = GENTLE_BYTES;

    /** For one of that many threads that share a job. */
    ReadSize(int strideBytes, int threads) {
        this.strideBytes = strideBytes;
        this.toleratedGrowthBytes = strideBytes * threads / LEAD;
    }

    /** For a reader of one stride at a time. */
    int bytes() {
        return Math.min(bytes, strideBytes);
    }

    /** For a reader that can take several. */
    int strides() {
        return Math.clamp(bytes / strideBytes, 1, MAX_STRIDES);
    }

    /** A stream that stands still may be waiting for this reader, so that is no reason to go slower. */
    void onStrideRead(long streamGrowthBytes) {
        if (streamGrowthBytes > toleratedGrowthBytes && bytes < MAX_STRIDES * strideBytes) {
            bytes *= 2;
        } else if (streamGrowthBytes > 0 && streamGrowthBytes < toleratedGrowthBytes / 2 && bytes > GENTLE_BYTES) {
            bytes /= 2;
        }
    }
}
