package io.kestrel.consensus;

import java.util.concurrent.TimeUnit;

/**
 * Says how long the present leader may be silent before a follower takes it for dead. That is the election timeout, but less for a
 * leader that has lately been steady, and much less after a death notice. No promise of safety rests on it.
 * journal/death-notices.md, journal/learned-silence.md and journal/fail-over-by-stage.md have the measurements.
 */
final class FailureDetector {
    /** The shortest limit that is learned. It leaves room for a stall of the host that comes too seldom to be learned. */
    private static final long MIN_LEARNED_NS = TimeUnit.MILLISECONDS.toNanos(10);

    /** A longer timeout was chosen to sit out rare stalls, so a steady leader does not shorten it. */
    private static final long MAX_ADAPTIVE_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(30);

    /** The limit is this many times the longest recent silence. */
    private static final int MARGIN = 3;

    /** The longest silence is forgotten at about a millisecond each second. */
    private static final int DECAY_SHIFT = 10;

    private static final long NEVER = Long.MIN_VALUE;

    private final long timeoutNs;
    private final long minLimitNs;

    private long heardNs;
    private long longestSilenceNs;
    private long suspectedUntilNs;
    private long answerWithinNs;

    FailureDetector(long timeoutNs) {
        this.timeoutNs = timeoutNs;
        this.minLimitNs = timeoutNs > MAX_ADAPTIVE_TIMEOUT_NS ? timeoutNs : Math.min(timeoutNs, MIN_LEARNED_NS);
        reset();
    }

    /** Forgets the last leader. The next one starts with the whole timeout. */
    void reset() {
        heardNs = NEVER;
        longestSilenceNs = Math.ceilDiv(timeoutNs, MARGIN);
        suspectedUntilNs = NEVER;
    }

    long limitNs(long nowNs) {
        long learnedNs = Math.clamp(MARGIN * longestSilenceNs, minLimitNs, timeoutNs);
        return isSuspected(nowNs) ? Math.min(learnedNs, answerWithinNs) : learnedNs;
    }

    /** A heartbeat or a part of the log has arrived. */
    void onSignOfLife(long nowNs) {
        if (heardNs != NEVER) {
            long silenceNs = Math.min(nowNs - heardNs, timeoutNs);
            longestSilenceNs = Math.max(silenceNs, longestSilenceNs - (silenceNs >> DECAY_SHIFT));
        }
        heardNs = nowNs;
    }

    /** The leader is said to be dead. The suspicion lapses after one timeout, by when silence alone has decided. */
    void suspect(long withinNs, long nowNs) {
        answerWithinNs = withinNs;
        suspectedUntilNs = nowNs + timeoutNs;
    }

    void clearSuspicion() {
        suspectedUntilNs = NEVER;
    }

    boolean isSuspected(long nowNs) {
        return nowNs < suspectedUntilNs;
    }
}
