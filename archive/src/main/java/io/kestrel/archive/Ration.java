package io.kestrel.archive;

import java.util.concurrent.TimeUnit;

/**
 * Hands out the last of the room gradually while the cold tier is slow. Uploads end in bunches, so publishers that used
 * up the room at once would then hear nothing for many seconds, and neither would an operator who revokes a key.
 */
final class Ration {
    static final long NONE = Long.MAX_VALUE;

    private static final long SLOW_NS = TimeUnit.SECONDS.toNanos(1);
    private static final long MAX_SPREAD_NS = TimeUnit.SECONDS.toNanos(20);

    /** The stream passes the ration by a request or so, which the next must make up for. Only a follower is further past. */
    private final int maxDebtBytes;

    private final Headway storing = new Headway(-1);

    private long end = NONE;
    private long updatedNs;
    /** Over twice the longest wait for the store, fading with each upload: more would hold publishers below the store's pace. */
    private long spreadNs;

    Ration(int maxDebtBytes) {
        this.maxDebtBytes = maxDebtBytes;
    }

    /**
     * Returns how far the stream may go for now. Once begun, rationing lasts for as long as room is short.
     *
     * @param reserveBytes the very last of the room, which only trickles out, so that a store that slows while the disk is
     *     full does not stop the stream dead
     */
    long update(boolean isShort, long storedEnd, long durable, long roomEnd, long reserveBytes, long nowNs) {
        long waitedNs = storing.stalledNs(storedEnd, nowNs);
        long elapsedNs = nowNs - updatedNs;
        updatedNs = nowNs;
        spreadNs = waitedNs == 0 ? spreadNs - spreadNs / 8 : Math.max(spreadNs, waitedNs * 5 / 2);
        if (!isShort) {
            end = NONE;
            spreadNs = 0;
            return NONE;
        }
        if (end != NONE) {
            end = Math.max(end, durable - maxDebtBytes);
            end += Math.max(
                    share(roomEnd - reserveBytes - end, elapsedNs, spreadNs),
                    share(roomEnd - end, elapsedNs, MAX_SPREAD_NS));
        } else if (waitedNs >= SLOW_NS) {
            end = durable;
        }
        return end == NONE ? roomEnd - reserveBytes : end;
    }

    private static long share(long bytes, long elapsedNs, long overNs) {
        return (long) (bytes * Math.min(1, (double) elapsedNs / Math.clamp(overNs, 1, MAX_SPREAD_NS)));
    }
}
