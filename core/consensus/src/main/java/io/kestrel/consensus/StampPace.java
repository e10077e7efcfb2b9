package io.kestrel.consensus;

import java.util.concurrent.TimeUnit;

/**
 * Keeps timestamps going at the pace of elapsed time when the majority's wall clocks step, as services' timers fire by
 * timestamps. It disciplines them as NTP does a clock: a step forward counts only once it has lasted (the stepout
 * interval), and timestamps that are ahead are slewed, since they can never go back. See journal/stepped-clocks.md.
 */
final class StampPace {
    /** Two leaders' timestamps may each be a tolerance from the majority's clocks, so less than this is no step. */
    private static final long STEP_NS = 3 * MajorityClock.TOLERANCE_NS;

    /** Longer than NTP's usual 64 s between two polls, the second of which would undo a wrong step. */
    private static final long STEPOUT_NS = TimeUnit.MINUTES.toNanos(2);

    /** At half speed, timers take twice their time until the clocks have caught up, which takes twice the error. */
    private static final int SLEW_DIVISOR = 2;

    private static final long NONE = Long.MIN_VALUE;

    /** The believed time less the boot clock, or {@link #NONE}. That clock counts sleep, so waking is no step. */
    private long believedOffsetNs = NONE;
    /** By the monotonic clock, like every timeout; {@link #NONE} unless the clocks are a step from the believed time. */
    private long steppedAtNs = NONE;

    private long slewFromNs = NONE;
    /** By the monotonic clock. A boot clock that leaps must not carry the timestamps with it. */
    private long slewStartNs;

    void forget() {
        believedOffsetNs = NONE;
        steppedAtNs = NONE;
    }

    /** Not during a step, which may be undone. Just after a sleep, the peers' last reports look like a step back. */
    void believe(long timeNs, long bootNs) {
        if (steppedAtNs == NONE) {
            believedOffsetNs = timeNs - bootNs;
        }
    }

    /** Takes the majority's time, and returns whether it has stepped ahead too recently to be believed. */
    boolean holds(long majorityTimeNs, long nowNs, long bootNs) {
        long aheadNs = believedOffsetNs == NONE ? 0 : majorityTimeNs - believedNs(bootNs);
        if (Math.abs(aheadNs) <= STEP_NS) {
            steppedAtNs = NONE;
        } else if (steppedAtNs == NONE) {
            steppedAtNs = nowNs;
        } else if (nowNs - steppedAtNs >= STEPOUT_NS) {
            forget();
        }
        return steppedAtNs != NONE && aheadNs > 0;
    }

    /** While a step is held: what the time would be without it. */
    long believedNs(long bootNs) {
        return bootNs + believedOffsetNs;
    }

    /** The log has that timestamp by now. */
    void onStamp(long stampNs, long nowNs) {
        if (stampNs > earliestNs(nowNs)) {
            slewFromNs = stampNs;
            slewStartNs = nowNs;
        }
    }

    /** No new timestamp is earlier than this. */
    long earliestNs(long nowNs) {
        return slewFromNs == NONE ? NONE : slewFromNs + (nowNs - slewStartNs) / SLEW_DIVISOR;
    }
}
