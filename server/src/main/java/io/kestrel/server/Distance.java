package io.kestrel.server;

import java.util.concurrent.TimeUnit;

/** How much of one reader's round trip is its distance, which the {@link Allowance} must not take for a queue. */
final class Distance {
    private static final long FAR_NS = TimeUnit.MILLISECONDS.toNanos(5);
    /** Until then its delay counts as a queue, so one that outlasts this has outlasted every cut. */
    private static final long PROBATION_NS = TimeUnit.SECONDS.toNanos(2);

    private long leastNs;
    private long knownFromNs;
    private long forgottenNs = Long.MIN_VALUE;

    /** Returns its shortest round trip if it is known to be far away, and otherwise 0. */
    long onAnswer(long sentNs, long nowNs) {
        if (nowNs >= forgottenNs) {
            leastNs = Long.MAX_VALUE;
            knownFromNs = nowNs + PROBATION_NS;
        }
        forgottenNs = nowNs + PROBATION_NS / 2;
        leastNs = Math.min(leastNs, nowNs - sentNs);
        return nowNs >= knownFromNs && leastNs >= FAR_NS ? leastNs : 0;
    }
}
