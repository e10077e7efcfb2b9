package io.kestrel.client.publish;

/**
 * Limits what a connection has unanswered to what its own link carries in a small part of the timeout. The leader's credit
 * cannot, as the leader does not see a queue that stands in front of it. As in CoDel, a queue counts only if it stands:
 * bytes have waited for a whole interval, twice running, though others were delivered. A stall is no such thing.
 */
public final class UplinkLimit {
    private static final long NONE = 1 << 30;
    private static final long MIN_BYTES = 2 << 10;
    private static final int INTERVALS_PER_TIMEOUT = 4;
    /** A connection may learn of a delivery only by a probe, some 50 ms later. */
    private static final long MIN_INTERVAL_NS = 100_000_000;
    /** A gateway's waiting room is three times the limit, so all that it has accepted takes a third of the timeout. */
    private static final int LIMITS_PER_INTERVAL = 3;

    /** While bytes wait, more credit probably only lengthens a queue. But they may just have far to go, so it still grows a little. */
    private static final int BUSY_GROWTH_DIVISOR = 64;

    private static final int IDLE_GROWTH_DIVISOR = 4;

    private final long intervalNs;

    private long bytes = NONE;
    /** The quickest answer so far. What is on its way for that long is in no queue. */
    private long roundTripNs;

    private boolean isMeasuring;
    private long startedNs;
    private long deliveredAtStart;
    private long waitingAtStart;
    private boolean queueStood;

    public UplinkLimit(long timeoutNs) {
        this.intervalNs = Math.max(MIN_INTERVAL_NS, timeoutNs / INTERVALS_PER_TIMEOUT);
        this.roundTripNs = intervalNs;
    }

    public long bytes() {
        return bytes;
    }

    public long roundTripNs() {
        return roundTripNs;
    }

    public void onAnswer(long waitedNs) {
        roundTripNs = Math.clamp(waitedNs, 0, roundTripNs);
    }

    /** The counts that {@link #poll} is given start afresh. */
    public void restart() {
        isMeasuring = false;
        queueStood = false;
    }

    /** @param delivered how many bytes have reached the leader so far, while {@code waiting} have yet to */
    public void poll(long delivered, long waiting, long nowNs) {
        if (isMeasuring && nowNs - startedNs < intervalNs) {
            return;
        }
        if (isMeasuring) {
            long moved = delivered - deliveredAtStart;
            long allowedNs = roundTripNs + intervalNs / LIMITS_PER_INTERVAL;
            long carried = (long) ((double) moved * allowedNs / (nowNs - startedNs + 1));
            boolean queueStands = moved > 0 && moved < waitingAtStart;
            long growth = bytes / (2 * waiting > carried ? BUSY_GROWTH_DIVISOR : IDLE_GROWTH_DIVISOR);
            // A limit that was not used shows nothing about the link (RFC 7661).
            long grown = bytes + (2 * moved >= bytes ? growth : 0);
            long wanted = queueStands && queueStood ? carried : Math.max(carried, grown);
            bytes = Math.clamp(wanted, MIN_BYTES, NONE);
            queueStood = queueStands;
        }
        isMeasuring = true;
        startedNs = nowNs;
        deliveredAtStart = delivered;
        waitingAtStart = waiting;
    }
}
