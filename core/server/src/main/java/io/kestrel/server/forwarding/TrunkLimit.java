package io.kestrel.server.forwarding;

import java.util.concurrent.TimeUnit;

/**
 * Keeps a trunk's queue short while the link to the lane is the bottleneck, as Linux's byte queue limits do for a device. A trunk is first in, first
 * out, so a light gateway waits for all that is in it. Once a backlog has stood for an interval, the trunk holds only what the link carries in a round trip and
 * a few milliseconds, and the rest waits in the gateways' own rings, where they take turns.
 */
final class TrunkLimit {
    private static final long INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long TARGET_NS = TimeUnit.MILLISECONDS.toNanos(4);
    private static final int MIN_BYTES = 32 << 10;
    private static final long NO_BACKLOG = Long.MAX_VALUE;

    private int bytes = Integer.MAX_VALUE;
    private long backlogSinceNs = NO_BACKLOG;
    private long lastBacklogNs;
    private long deliveredAtStart;

    /** How much the trunk may hold that the lane has not acknowledged. */
    int bytes() {
        return bytes;
    }

    /** Called after each sweep of the gateways. {@code delivered} is how much of the trunk the lane has acknowledged so far. */
    void onSweep(boolean hasBacklog, long delivered, long leastRoundTripNs, long nowNs) {
        if (!hasBacklog) {
            backlogSinceNs = NO_BACKLOG;
            bytes = nowNs - lastBacklogNs > INTERVAL_NS ? Integer.MAX_VALUE : bytes;
            return;
        }
        lastBacklogNs = nowNs;
        if (backlogSinceNs != NO_BACKLOG) {
            if (nowNs - backlogSinceNs < INTERVAL_NS) {
                return;
            }
            long allowedNs = TARGET_NS + Math.min(leastRoundTripNs, LaneLink.TIMEOUT_NS);
            bytes = Math.clamp(
                    (delivered - deliveredAtStart) * allowedNs / (nowNs - backlogSinceNs),
                    MIN_BYTES,
                    Integer.MAX_VALUE);
        }
        backlogSinceNs = nowNs;
        deliveredAtStart = delivered;
    }
}
