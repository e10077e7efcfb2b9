package io.kestrel.log;

import java.util.HexFormat;
import java.util.random.RandomGenerator;

/**
 * The random number that names one founding of a cluster. Every founding starts at position 0, so positions mean the same only
 * within one stream. The first leader draws the number, and every checkpoint repeats it. An accepted loss keeps it.
 */
public final class StreamId {
    /**
     * Differs from no stream. An empty log has this ID. So has, for good, a stream whose loss was accepted when not one byte
     * was left of it.
     */
    public static final long UNKNOWN = 0;

    /** Every stream that was founded in file format 1, which had no IDs. */
    public static final long OF_FORMAT_1 = 1;

    /** Release 0.2.0 drew from all positive numbers, so only one of its streams in 32,768 has an ID below this. */
    private static final long DRAWN_BELOW = 1L << 48;

    private StreamId() {}

    public static long draw(RandomGenerator random) {
        return random.nextLong(OF_FORMAT_1 + 1, DRAWN_BELOW);
    }

    /** Whether that ID cannot have been drawn after release 0.2.0. */
    public static boolean isFromEarlyRelease(long id) {
        return id <= OF_FORMAT_1 || id >= DRAWN_BELOW;
    }

    /** Whether both are known, and are not the same. */
    public static boolean differ(long one, long other) {
        return one != other && one != UNKNOWN && other != UNKNOWN;
    }

    public static String toString(long id) {
        return HexFormat.of().toHexDigits(id);
    }
}
