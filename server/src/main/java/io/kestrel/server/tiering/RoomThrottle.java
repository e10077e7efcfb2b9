package io.kestrel.server.tiering;

import io.kestrel.archive.Retention;
import io.kestrel.log.Counter;
import io.kestrel.log.Counters;
import java.util.concurrent.TimeUnit;

/**
 * A write throttle with two watermarks, as Linux has for dirty pages. Below the first watermark, a token bucket lets the
 * leader append at a rate that shrinks with the room that is left. The second is the end of the room.
 *
 * <p>The rate depends on nothing but the room, so it settles at the speed at which the cold store frees room without
 * measuring that, and a new leader goes on at the rate of the last. It belongs to the core's thread.
 */
public final class RoomThrottle {
    /** The last of the room is spread over this time. It is long, so that the rate sags little between slow uploads. */
    private static final double SPREAD_NS = TimeUnit.SECONDS.toNanos(20);

    /** Unused tokens are kept for this long, which covers the longest sleep of the core's thread. */
    private static final long BURST_NS = TimeUnit.MILLISECONDS.toNanos(50);

    private final Counters counters;

    /** The last limit, or the end of the room if that was lower. */
    private long heldFrom = Long.MAX_VALUE;

    /** How far the log may grow, which may be negative after a large request. */
    private double tokenBytes;

    private long lastPosition;
    private long lastNs;

    public RoomThrottle(Counters counters) {
        this.counters = counters;
    }

    /** Returns the position from which requests must wait, for a log that now ends at {@code position}. */
    public long limit(Retention.Room room, long position, long nowNs) {
        long elapsedNs = nowNs - lastNs;
        if (position >= heldFrom) {
            counters.add(Counter.ROOM_LIMITED_NS, elapsedNs);
        }
        long limit = room.isBeingFreed() ? room.end() : Long.MAX_VALUE;
        if (room.isBeingFreed() && room.isShortAt(position)) {
            double bytesPerNs = bytesPerNs(Math.max(0, room.expectedEnd() - position), room.watermarkBytes());
            tokenBytes += bytesPerNs * elapsedNs - (position - lastPosition);
            tokenBytes = lastPosition == 0 ? 0 : Math.min(tokenBytes, bytesPerNs * BURST_NS);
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
     * The rate is in proportion to the room while little is left. It grows without bound towards the watermark, so that the
     * throttle sets in gradually, and no store is too fast for it.
     */
    private static double bytesPerNs(long roomBytes, long watermarkBytes) {
        return roomBytes / SPREAD_NS * watermarkBytes / (watermarkBytes - roomBytes);
    }
}
