package io.kestrel.client.feed;

import java.util.concurrent.TimeUnit;

/** Turns the monotonic time of a question into boot time, although this host may have slept between the question and its answer. */
final class SleepLog {
    /** The two clocks are not read at one instant. */
    private static final long JITTER_NS = TimeUnit.MILLISECONDS.toNanos(5);

    private long sleptNs = Long.MAX_VALUE;
    private long sleptBeforeNs;
    private long noticedNs = Long.MIN_VALUE;

    /** For each answer. The result is too early, and never too late, if the question may precede the last sleep. */
    long bootTimeOf(long askedNs, long nowNs, long bootNs) {
        if (bootNs - nowNs - JITTER_NS > sleptNs) {
            sleptBeforeNs = askedNs <= noticedNs ? sleptBeforeNs : sleptNs;
            noticedNs = nowNs;
        }
        sleptNs = bootNs - nowNs;
        return askedNs + (askedNs <= noticedNs ? Math.min(sleptBeforeNs, sleptNs) : sleptNs);
    }
}
