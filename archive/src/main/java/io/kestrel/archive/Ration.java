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

    private final Headway storing = new Headway(-1, SLOW_NS);
    /** The stream passes the ration by a request or so, which the next must make up for. Only a follower is further past. */
    private final int maxDebtBytes;

    private long end = NONE;
    private long updatedNs;
    /** Over twice the longest wait for the store, fading with each upload: more would hold publishers below the store's pace. */
    private long spreadNs;

    Ration(int maxDebtBytes) {
        this.maxDebtBytes = maxDebtBytes;
    }

    /** Returns how far the stream may go for now. Once begun, rationing lasts for as long as room is short. */
    long update(boolean isShort, long storedEnd, long durable, long roomEnd, long nowNs) {
        boolean isSlow = !storing.goesOn(storedEnd, nowNs);
        long waitedNs = nowNs - storing.advancedNs();
        spreadNs = waitedNs == 0 ? spreadNs - spreadNs / 8 : Math.max(spreadNs, waitedNs * 5 / 2);
        if (!isShort) {
            end = NONE;
            spreadNs = 0;
        } else if (end != NONE) {
            end = Math.max(end, durable - maxDebtBytes);
            double share = (double) (nowNs - updatedNs) / (double) Math.clamp(spreadNs, 1, MAX_SPREAD_NS);
            end += (long) ((double) (roomEnd - end) * Math.min(1, share));
        } else if (isSlow) {
            end = durable;
        }
        updatedNs = nowNs;
        return end;
    }
}
