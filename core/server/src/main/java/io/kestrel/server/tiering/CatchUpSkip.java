package io.kestrel.server.tiering;

import java.util.concurrent.TimeUnit;

/**
 * How many of the leader's oldest segments a fresh copy may skip, so that the recycling does not overtake it. A segment that is
 * skipped has one copy fewer, just as one that is recycled, so it takes the same proof: the leader has just found it in the store.
 * The consensus thread asks, and the janitor looks.
 */
final class CatchUpSkip {
    /** From {@link #ask}: the janitor is still looking. */
    static final long UNDECIDED = -1;

    /** No copy waits longer than this for the looks, and they count only while no longer gap parts two requests. */
    private static final long PATIENCE_NS = TimeUnit.SECONDS.toNanos(1);

    private final int segmentBytes;

    private long lapsesNs = Long.MIN_VALUE;
    private long decidedNs;
    private long wantedEnd;
    private long foundEnd;

    CatchUpSkip(int segmentBytes) {
        this.segmentBytes = segmentBytes;
    }

    /** Returns where a copy may start, from {@code oldest} up to {@code wanted}, or {@link #UNDECIDED}. */
    synchronized long ask(long oldest, long wanted, long nowNs) {
        if (nowNs >= lapsesNs) {
            foundEnd = oldest;
            decidedNs = nowNs + PATIENCE_NS;
        }
        lapsesNs = nowNs + PATIENCE_NS;
        wantedEnd = wanted;
        foundEnd = Math.clamp(foundEnd, oldest, wanted);
        decidedNs = foundEnd == wanted ? Long.MIN_VALUE : decidedNs;
        return nowNs >= decidedNs ? foundEnd : UNDECIDED;
    }

    /** The segment to look for, or -1. */
    synchronized long next() {
        return foundEnd < wantedEnd ? foundEnd : -1;
    }

    synchronized void onLooked(long segment, boolean isStored) {
        if (segment == foundEnd) {
            foundEnd += isStored ? segmentBytes : 0;
            wantedEnd = isStored ? wantedEnd : foundEnd;
            decidedNs = foundEnd >= wantedEnd ? Long.MIN_VALUE : decidedNs;
        }
    }
}
