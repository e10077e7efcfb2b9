package io.kestrel.archive;

/** Tells a position that is still advancing from one that has stopped. */
final class Headway {
    private final long patienceNs;
    private long last;
    private long advancedNs;

    Headway(long first, long patienceNs) {
        this.last = first;
        this.patienceNs = patienceNs;
    }

    boolean goesOn(long position, long nowNs) {
        advancedNs = position > last ? nowNs : advancedNs;
        last = position;
        return nowNs - advancedNs < patienceNs;
    }
}
