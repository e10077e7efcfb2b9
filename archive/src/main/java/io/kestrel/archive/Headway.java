package io.kestrel.archive;

/** Tells how long a position has not advanced. */
final class Headway {
    private long last;
    private long advancedNs;

    Headway(long first) {
        this.last = first;
    }

    long stalledNs(long position, long nowNs) {
        advancedNs = position > last ? nowNs : advancedNs;
        last = position;
        return nowNs - advancedNs;
    }
}
