package io.kestrel.client.feed;

import java.util.concurrent.TimeUnit;

/**
 * Turns a reading of a source's boot clock into the earliest time by this host's that it can stand for. The source
 * heard a question no sooner than that was sent, and the latest question is taken to have arrived at once. So an age
 * is too high by that question's delay, and an answer that waited hides nothing. See journal/never-late.md.
 *
 * <p>A question bears this host's monotonic time, which leaves out sleep. The two boot clocks keep their offset when
 * either host sleeps, so a question that a sleep has followed is simply not used.
 */
final class SourceClock {
    /** This host's two clocks are not read at one instant. */
    private static final long JITTER_NS = TimeUnit.MILLISECONDS.toNanos(5);

    /** This host's boot clock less its monotonic one, for every question from {@link #awakeSinceNs} on. */
    private long sleptNs = Long.MAX_VALUE;

    private long awakeSinceNs = Long.MIN_VALUE;
    private long usedQuestionNs = Long.MIN_VALUE;

    /** The source's boot clock less this host's. */
    private long offsetNs;

    void onAsked(long nowNs, long nowSleptNs) {
        awakeSinceNs = hasSlept(nowSleptNs) ? nowNs : awakeSinceNs;
        sleptNs = nowSleptNs;
    }

    /** The source may have another clock from now on. */
    void forget() {
        usedQuestionNs = Long.MIN_VALUE;
    }

    /** Whether an answer to the question of that time can be dated. If not, it must be treated as lost. */
    boolean canDate(long askedNs, long nowSleptNs) {
        return askedNs <= usedQuestionNs || (askedNs >= awakeSinceNs && !hasSlept(nowSleptNs));
    }

    /**
     * A question that was overtaken or repeated on its way would only make things look older, and changes nothing.
     *
     * @param heardNs the source's boot clock when the question came
     */
    void onAnswer(long askedNs, long heardNs) {
        if (askedNs > usedQuestionNs) {
            usedQuestionNs = askedNs;
            offsetNs = heardNs - (askedNs + sleptNs);
        }
    }

    /** Only after an answer. */
    long toLocalNs(long remoteNs) {
        return remoteNs - offsetNs;
    }

    private boolean hasSlept(long nowSleptNs) {
        return nowSleptNs - JITTER_NS > sleptNs;
    }
}
