package io.kestrel.log;

import org.agrona.MutableDirectBuffer;

/**
 * The payload of a {@link Frame#MARKER}: what the log's clock showed when the marker was appended, and when the
 * commits since the last marker were made. The markers of file format 1 have
 * no payload. They read as 0, which is where the clock starts.
 *
 * <p>Each reader takes a batch whose current frame is a marker.
 */
public final class Marker {
    public static final int PAYLOAD_BYTES = 32;

    /** The length of a batch that holds nothing but a marker. */
    public static final int BATCH_BYTES = Batch.HEADER_BYTES + Frame.HEADER_BYTES + PAYLOAD_BYTES;

    /** A marker after a gap of bounded length has that bound too. */
    private static final int BOUNDED_GAP_PAYLOAD_BYTES = 40;

    public static final long UNBOUNDED = Long.MAX_VALUE;

    private static final int READING = 0;
    private static final int TIMELINE = 8;
    private static final int DATED_END = 16;
    private static final int COMMIT_AGE = 24;
    private static final int MAX_GAP = 32;

    /** Shares a word with the reading, which is never negative. */
    private static final long GAP_FLAG = Long.MIN_VALUE;

    private Marker() {}

    public static long readingNs(Batch marker) {
        return word(marker, READING) & ~GAP_FLAG;
    }

    /** Whether time that the clock did not count may have passed since the reading before this one. */
    public static boolean followsGap(Batch marker) {
        return (word(marker, READING) & GAP_FLAG) != 0;
    }

    /** The most time that can have gone uncounted just before this marker: 0 if it follows no gap, and perhaps {@link #UNBOUNDED}. */
    public static long maxGapNs(Batch marker) {
        if (!followsGap(marker)) {
            return 0;
        }
        return marker.payloadBytes() < BOUNDED_GAP_PAYLOAD_BYTES ? UNBOUNDED : word(marker, MAX_GAP);
    }

    /** A random ID, which changes whenever a leader has to restart the clock because no node has kept it running. */
    public static long timeline(Batch marker) {
        return word(marker, TIMELINE);
    }

    /** All before this position was committed when the clock had run to {@link #readingNs} less {@link #commitAgeNs}. */
    public static long datedEnd(Batch marker) {
        return marker.payloadBytes() < PAYLOAD_BYTES ? marker.seq() : word(marker, DATED_END);
    }

    public static long commitAgeNs(Batch marker) {
        return word(marker, COMMIT_AGE);
    }

    public static void writeCommitAge(MutableDirectBuffer buffer, int at, long datedEnd, long ageNs) {
        buffer.putLong(at + DATED_END, datedEnd);
        buffer.putLong(at + COMMIT_AGE, ageNs);
    }

    public static int payloadBytes(long maxGapNs) {
        return maxGapNs == 0 || maxGapNs == UNBOUNDED ? PAYLOAD_BYTES : BOUNDED_GAP_PAYLOAD_BYTES;
    }

    public static void write(MutableDirectBuffer buffer, int at, long timeline, long readingNs, long maxGapNs) {
        buffer.putLong(at + READING, maxGapNs != 0 ? readingNs | GAP_FLAG : readingNs);
        buffer.putLong(at + TIMELINE, timeline);
        if (payloadBytes(maxGapNs) == BOUNDED_GAP_PAYLOAD_BYTES) {
            buffer.putLong(at + MAX_GAP, maxGapNs);
        }
    }

    private static long word(Batch marker, int offset) {
        return marker.payloadBytes() < PAYLOAD_BYTES ? 0 : marker.buffer().getLong(marker.payloadOffset() + offset);
    }
}
