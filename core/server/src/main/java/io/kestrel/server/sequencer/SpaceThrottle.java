package io.kestrel.server.sequencer;

import io.kestrel.archive.Retention;
import io.kestrel.log.Counter;
import io.kestrel.log.Counters;
import java.util.concurrent.TimeUnit;

/**
 * A write throttle with two watermarks, as Linux has for dirty pages. Below the first watermark, a token bucket lets the
 * leader append at a rate that shrinks with the room that is left. The second is the end of the room.
 *
 * <p>The rate depends on nothing but the room, so it settles at the speed at which the cold store frees room without
 * measuring that, and a new leader goes on at the rate of the last. It belongs to the consensus thread.
 */
public final class SpaceThrottle {
    /** The last of the room is spread over this time. It is long, so that the rate sags little between slow uploads. */
    private static final double SPREAD_NS = TimeUnit.SECONDS.toNanos(20);

    /** Unused tokens are kept for this long, which covers the longest sleep of the consensus thread. */
    private static final long BURST_NS = TimeUnit.MILLISECONDS.toNanos(50);

    /** A longer time would smooth more, but leaves that much of the store's work unused as room. */
    private static final double SMOOTHING_NS = TimeUnit.SECONDS.toNanos(3);

    /** Of the watermark, so that a fast store's room is not held back. */
    private static final double MAX_LAG_SHARE = 1.0 / 3;

    private final Counters counters;

    /** A large message may bring nearly as much padding. That costs the store nothing, so the next requests do not wait for it. */
    private final int maxDebtBytes;

    /** The last limit, or the end of the room if that was lower. */
    private long heldFrom = Long.MAX_VALUE;

    /** How far the log may grow, which may be negative after a large request. */
    private double tokenBytes;

    /** How much of the room that has lately been gained does not count yet. */
    private double lagBytes;

    private long lastEnd;
    private long lastPosition;
    private long lastNs;

    SpaceThrottle(Counters counters, int maxPayloadBytes) {
        this.maxDebtBytes = maxPayloadBytes;
        this.counters = counters;
    }

    /** Returns the position from which requests must wait, for a log that now ends at {@code position}. */
    public long limit(Retention.Room room, long position, long nowNs) {
        long elapsedNs = nowNs - lastNs;
        if (position >= heldFrom) {
            counters.add(Counter.ROOM_LIMITED_NS, elapsedNs);
        }
        long limit = room.isBeingFreed() ? room.end() : Long.MAX_VALUE;
        long roomBytes = Math.max(0, smoothEnd(room, elapsedNs) - position);
        if (room.isBeingFreed() && roomBytes < room.watermarkBytes()) {
            double bytesPerNs = bytesPerNs(roomBytes, room.watermarkBytes());
            tokenBytes += bytesPerNs * elapsedNs - (position - lastPosition);
            tokenBytes = lastPosition == 0 ? 0 : Math.clamp(tokenBytes, -maxDebtBytes, bytesPerNs * BURST_NS);
            limit = Math.min(limit, position + (long) Math.ceil(tokenBytes));
        } else {
            tokenBytes = 0;
        }
        heldFrom = Math.min(limit, room.end());
        lastPosition = position;
        lastNs = nowNs;
        return limit;
    }

    /**
     * Room comes in steps of several segments, as uploads end together or out of order, and the rate would sag before each.
     * So the throttle goes by an exponential moving average of the room's end, which is never past the true one.
     */
    private long smoothEnd(Retention.Room room, long elapsedNs) {
        long gainedBytes = lastPosition == 0 ? 0 : room.expectedEnd() - lastEnd;
        lastEnd = room.expectedEnd();
        lagBytes = lagBytes * SMOOTHING_NS / (SMOOTHING_NS + elapsedNs) + gainedBytes;
        lagBytes = Math.clamp(lagBytes, 0, room.watermarkBytes() * MAX_LAG_SHARE);
        return lastEnd - (long) lagBytes;
    }

    /**
     * The rate is in proportion to the room while little is left. It grows without bound towards the watermark, so that the
     * throttle sets in gradually, and no store is too fast for it.
     */
    private static double bytesPerNs(long roomBytes, long watermarkBytes) {
        return roomBytes / SPREAD_NS * watermarkBytes / (watermarkBytes - roomBytes);
    }
}
