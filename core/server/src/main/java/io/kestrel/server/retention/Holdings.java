package io.kestrel.server.retention;

import java.util.Arrays;

/**
 * The ranges of the stream that several copies hold, and where their union starts. Whoever needs to know how far back the stream
 * reaches asks this: expiry, a fresh copy of the log, the undoing of an order, and the removal of a member.
 *
 * <p>A range counts only if it is joined to the stream's end, by itself or through other ranges. What lies before a gap that no copy
 * covers cannot be replayed up to the present, and so is no start. The answer does not depend on who asks, or on the order of the ranges.
 */
public final class Holdings {
    /** As the end of a range, it says that the copy is level. As a start, it says that nothing is held. */
    public static final long NO_BOUND = Long.MAX_VALUE;

    private long[] froms = new long[16];
    private long[] ends = new long[16];
    private int count;

    /** Lets a caller that must not allocate use this again. */
    public Holdings clear() {
        count = 0;
        return this;
    }

    public Holdings add(long from, long end) {
        if (count == froms.length) {
            froms = Arrays.copyOf(froms, 2 * count);
            ends = Arrays.copyOf(ends, 2 * count);
        }
        froms[count] = from;
        ends[count++] = end;
        return this;
    }

    /**
     * The least start of the ranges that are joined to the stream; {@link #NO_BOUND} if none is.
     *
     * @param joinedFrom the caller knows that the stream is whole from here to its end
     */
    public long start(long joinedFrom) {
        long start = NO_BOUND;
        long before;
        do {
            before = start;
            for (int i = 0; i < count; i++) {
                start = ends[i] >= Math.min(joinedFrom, start) ? Math.min(start, froms[i]) : start;
            }
        } while (start < before);
        return start;
    }
}
