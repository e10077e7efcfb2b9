package io.kestrel.log;

/**
 * A lower bound of another host's clock less this host's, from exchanges that each bound it on both sides, as in Cristian's algorithm.
 * The best lower bound so far is kept, so an answer that waited in a queue does not spoil it.
 *
 * <p>If the other clock loses time, an old bound comes to be too high, and would end at the upper bound. So it sinks as fast as clocks
 * may drift apart, but only until it lies the quickest round trip below the upper bound. A standing queue thus cannot pass for drift.
 */
public final class OffsetFloor {
    public static final long UNKNOWN = Long.MIN_VALUE;

    /** Clocks drift apart by less than one part in this many. */
    public static final int DRIFT_DIVISOR = 1000;

    private long floorNs = UNKNOWN;
    private long leastRoundTripNs = Long.MAX_VALUE;
    private long boundedNs;

    public long ns() {
        return floorNs;
    }

    /** Starts afresh from that bound, which may be {@link #UNKNOWN}. */
    public void reset(long newFloorNs, long nowNs) {
        floorNs = newFloorNs;
        leastRoundTripNs = Long.MAX_VALUE;
        boundedNs = nowNs;
    }

    /** Either bound may be {@link #UNKNOWN}. */
    public void onBounds(long leastNs, long mostNs, long nowNs) {
        if (leastNs != UNKNOWN && mostNs != UNKNOWN) {
            leastRoundTripNs = Math.clamp(mostNs - leastNs, 0, leastRoundTripNs);
            if (floorNs > mostNs - leastRoundTripNs) {
                floorNs = Math.max(mostNs - leastRoundTripNs, floorNs - Math.max(0, nowNs - boundedNs) / DRIFT_DIVISOR);
            }
        }
        floorNs = Math.max(leastNs, mostNs == UNKNOWN ? floorNs : Math.min(floorNs, mostNs));
        boundedNs = nowNs;
    }
}
