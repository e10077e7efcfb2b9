package io.kestrel.client.feed;

import java.util.concurrent.TimeUnit;

/** For how long this host had slept when it asked a source, as it may sleep again before it reads the answer. A sleep is boot time less monotonic time. */
final class SleepLog {
    /** The two clocks are not read at one instant. */
    private static final long JITTER_NS = TimeUnit.MILLISECONDS.toNanos(5);

    private long latestNs = Long.MAX_VALUE;
    private long beforeWakingNs;
    /** The monotonic time of the first question after the last sleep. */
    private long wokeNs = Long.MIN_VALUE;

    void onAsked(long nowNs, long sleptNs) {
        if (sleptNs - JITTER_NS > latestNs) {
            beforeWakingNs = latestNs;
            wokeNs = nowNs;
        }
        latestNs = sleptNs;
    }

    long sleptNsAt(long askedNs) {
        return askedNs < wokeNs ? beforeWakingNs : latestNs;
    }
}
