package io.kestrel.log.trace;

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

    /** How many multiples of {@code spacingBytes}, a power of two, lie after {@code start} and not after {@code end}. */
    public static long crossings(long start, long end, long spacingBytes) {
        int shift = Long.numberOfTrailingZeros(spacingBytes);
        return (end >> shift) - (start >> shift);
    }

    /** How many samples this one stands for. A long range counts several times, or a backlog would weigh too little. */
    public long weight() {
        return Math.max(1, crossings(start, end, StageTrace.SPACING_BYTES));
    }

    /** The length of the route's stage with that index. */
    public long stageNs(int index) {
        return timesNs[index + 1] - timesNs[index];
    }

    public long totalNs() {
        return timesNs[timesNs.length - 1] - timesNs[0];
    }
}
