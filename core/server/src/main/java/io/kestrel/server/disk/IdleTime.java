package io.kestrel.server.disk;

/** A clock that runs only while no read is at the disk. Readers start and stop it under their lock, and the log's writer looks without one. */
final class IdleTime {
    /** Twice the clock's reading, less the present time if it runs. The lowest bit says whether it does. */
    private volatile long state = 1;

    long ns(long nowNs) {
        long seen = state;
        return (seen >> 1) + (seen & 1) * nowNs;
    }

    void set(boolean isIdle, long nowNs) {
        state = isIdle ? (ns(nowNs) - nowNs) << 1 | 1 : ns(nowNs) << 1;
    }
}
