package io.kestrel.archive;

import java.util.concurrent.TimeUnit;

/**
 * Lets expiry by age wait for a member that is copying the oldest segments. A fresh copy starts at the next segment to go, and over
 * a long link it takes longer to get up to speed than that segment has left. The wait is bounded, so a slow member fills no disk.
 */
final class CopyHold {
    /** A copy that is a fifth faster than the stream makes up for a start of well over a second in this time. */
    private static final long LONGEST_NS = TimeUnit.SECONDS.toNanos(10);

    private static final long NEVER = Long.MAX_VALUE;

    private volatile long neededFrom = NEVER;
    private long lateSinceNs = NEVER;

    /** For any thread. */
    void setNeededFrom(long position) {
        neededFrom = position;
    }

    /** Whether the oldest segment, which ends there, must stay although it may be too old. */
    boolean holds(long end, boolean isTooOld, long nowNs) {
        lateSinceNs = isTooOld ? Math.min(lateSinceNs, nowNs) : NEVER;
        return isTooOld && neededFrom < end && nowNs - lateSinceNs < LONGEST_NS;
    }
}
