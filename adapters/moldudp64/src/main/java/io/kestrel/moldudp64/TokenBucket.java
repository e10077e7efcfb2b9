package io.kestrel.moldudp64;

import java.util.concurrent.TimeUnit;

/** A budget of packets, which starts full and may be overdrawn. */
final class TokenBucket {
    private final double capacity;
    private final double perNs;
    private double tokens;
    private long filledNs;

    TokenBucket(int capacity, int perSecond, long nowNs) {
        this.capacity = capacity;
        this.perNs = (double) perSecond / TimeUnit.SECONDS.toNanos(1);
        this.tokens = capacity;
        this.filledNs = nowNs;
    }

    /** Adds what time has earned, and so many more. */
    void fill(long nowNs, double extra) {
        tokens = Math.min(capacity, tokens + perNs * (double) (nowNs - filledNs) + extra);
        filledNs = nowNs;
    }

    boolean has(long packets) {
        return tokens >= (double) packets;
    }

    void take(long packets) {
        tokens -= (double) packets;
    }
}
