package io.kestrel.transport;

/**
 * What a node knows of where expiry ends, in one word, as it is asked for too often to allocate. A word that is not negative is that
 * position itself: all before it has expired, and whatever else the node lacks is missing.
 */
public final class ExpiredEnd {
    /** For the moment, the node can tell nothing. */
    public static final long UNKNOWN = -1;

    private ExpiredEnd() {}

    /** All before that position has expired, and a silent member may keep what follows. */
    public static long atLeast(long position) {
        return UNKNOWN - 1 - position;
    }

    /** The same word with segments as its unit, as an offer has it. */
    public static int inSegments(long word, int segmentBytes) {
        long segments = Math.floorDiv(certain(word), segmentBytes);
        return (int) (word < UNKNOWN ? atLeast(segments) : segments);
    }

    /** All before the position returned has expired; or {@link #UNKNOWN}. */
    public static long certain(long word) {
        return word < UNKNOWN ? UNKNOWN - 1 - word : word;
    }
}
