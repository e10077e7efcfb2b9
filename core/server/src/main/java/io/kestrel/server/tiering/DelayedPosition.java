package io.kestrel.server.tiering;

/** Follows a rising position at a distance in time, so that all beyond the trail is known to be recent. */
final class DelayedPosition {
    private long position = Long.MAX_VALUE;
    private long next;
    private long markedNs;

    /** As of the last {@link #follow}: where the position stood between one and three periods ago, or later. */
    long position() {
        return position;
    }

    /** After a long gap, as when the caller has waited for a store that hung, nothing counts as recent. */
    void follow(long latest, long periodNs, long nowNs) {
        boolean isLost = position == Long.MAX_VALUE || nowNs - markedNs >= 2 * periodNs;
        if (isLost || nowNs - markedNs >= periodNs) {
            position = isLost ? latest : next;
            next = latest;
            markedNs = nowNs;
        }
    }

    void restart(long from) {
        position = from;
        next = from;
    }
}
