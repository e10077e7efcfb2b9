package io.kestrel.log.trace;

import org.agrona.collections.Hashing;

/** The times at which one range of the log passed along a {@link Route}, by the node's monotonic clock. A collector reuses the object. */
public final class Sample {
    public final Route route;
    /** When the route began, and then when each of its stages ended. The times never decrease. */
    public final long[] timesNs;

    public long start;
    public long end;

    public Sample(Route route) {
        this.route = route;
        this.timesNs = new long[route.stages().size() + 1];
    }

    /** How many <i>marks</i>, the multiples of {@link StageTrace#SPACING_BYTES}, lie after {@code start} and not after {@code end}. */
    static long marks(long start, long end) {
        return end / StageTrace.SPACING_BYTES - start / StageTrace.SPACING_BYTES;
    }

    /**
     * The last mark in that range of those that are kept when there is to be one for each {@code meanSpacingBytes}; or -1. A hash chooses
     * them, because every nth mark would always be at the same place in a stride, and no message reaches a stride's end.
     */
    public static long lastKeptMark(long start, long end, long meanSpacingBytes) {
        for (long mark = end & -StageTrace.SPACING_BYTES; mark > start; mark -= StageTrace.SPACING_BYTES) {
            if (Hashing.hash(mark) % (meanSpacingBytes / StageTrace.SPACING_BYTES) == 0) {
                return mark;
            }
        }
        return -1;
    }

    /** How many samples this one stands for. A long range counts several times, or a backlog would weigh too little. */
    public long weight() {
        return Math.max(1, marks(start, end));
    }

    /** The length of the route's stage with that index. */
    public long stageNs(int index) {
        return timesNs[index + 1] - timesNs[index];
    }

    public long totalNs() {
        return timesNs[timesNs.length - 1] - timesNs[0];
    }
}
