package io.kestrel.service;

/**
 * Holds back what a copy wants to send while the unread part of the stream may already have it from another copy.
 *
 * <p>A candidate waits until the reader is near where the stream ended when that wait began. The goal does not move with the stream, so a copy that stays
 * behind for ever still sends. One candidate waits at a time, which delays each by at most twice the reader's lag.
 */
final class CatchUpGate {
    /** A reader with less than this unread counts as level, so a copy that keeps up never waits. */
    static final long LEVEL_BYTES = 1 << 20;

    private long admitted;
    /** Equal to {@link #admitted} if nothing waits. */
    private long waiting;

    private long goalPosition;

    /** @param none what {@link #admit} returns until a candidate has been admitted */
    CatchUpGate(long none) {
        this.admitted = none;
        this.waiting = none;
    }

    /** Takes the present candidate and the reader's progress, and returns the latest candidate that has waited long enough. */
    long admit(long candidate, long position, long lagBytes) {
        if (lagBytes < LEVEL_BYTES) {
            admitted = candidate;
        } else if (position > goalPosition) {
            admitted = waiting;
        } else if (waiting != admitted) {
            return admitted;
        }
        waiting = candidate;
        goalPosition = position + lagBytes - LEVEL_BYTES;
        return admitted;
    }
}
