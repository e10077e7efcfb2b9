package io.kestrel.archive;

/** Tells for how long a position has not advanced, counting from the first call at the earliest. */
final class StallTimer {
    private long last = Long.MIN_VALUE;
    private long advancedNs;

    long stalledNs(long position, long nowNs) {
        advancedNs = position > last ? nowNs : advancedNs;
        last = position;
        return nowNs - advancedNs;
    }
}
