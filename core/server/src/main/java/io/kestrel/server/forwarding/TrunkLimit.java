package io.kestrel.server.forwarding;

import java.util.concurrent.TimeUnit;

/**
 * Keeps a trunk's queue short while the link to the lane is the bottleneck, as Linux's byte queue limits do for a device. A trunk is first in, first
 * out, so a light gateway waits for all that is in it. Once a backlog has stood for an interval, the trunk holds only what the link carries in a round trip and
 * a few milliseconds, and the rest waits in the gateways' own rings, where they take turns.
 *
 * <p>The link's rate is measured only while acknowledgments keep coming. A silence means that the relay or the lane waited for a core. Counting it
 * would lower the limit, and with that the next rate, until hardly anything got through: see journal/crowded-relays.md.
 */
final class TrunkLimit {
    private static final long INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long TARGET_NS = TimeUnit.MILLISECONDS.toNanos(4);
    /** A silence counts as no longer than this. So a limit that is delivered all at once, after each silence, doubles. */
    private static final long MAX_SILENCE_NS = TARGET_NS / 2;

    private static final int MIN_BYTES = 32 << 10;
    private static final long NO_BACKLOG = Long.MAX_VALUE;

    private int bytes = Integer.MAX_VALUE;
    private long backlogSinceNs = NO_BACKLOG;
    private long lastBacklogNs;
    private long deliveredAtStart;
    private long lastDelivered;
    private long lastDeliveryNs;
    /** For how much of the present interval the link has been delivering. */
    private long deliveringNs;

    /** How much the trunk may hold that the lane has not acknowledged. */
    int bytes() {
        return bytes;
    }

    /** Called after each sweep of the gateways. {@code delivered} is how much of the trunk the lane has acknowledged so far. */
    void onSweep(boolean hasBacklog, long delivered, long leastRoundTripNs, long nowNs) {
        if (delivered != lastDelivered) {
            deliveringNs += Math.clamp(nowNs - lastDeliveryNs, 0, MAX_SILENCE_NS);
            lastDelivered = delivered;
            lastDeliveryNs = nowNs;
        }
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
                    (delivered - deliveredAtStart) * allowedNs / Math.max(1, deliveringNs),
                    MIN_BYTES,
                    Integer.MAX_VALUE);
        }
        backlogSinceNs = nowNs;
        deliveredAtStart = delivered;
        deliveringNs = 0;
    }
}
