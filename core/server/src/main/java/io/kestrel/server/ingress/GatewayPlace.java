package io.kestrel.server.ingress;

import java.util.concurrent.TimeUnit;

/**
 * The place that a gateway holds in a lane. When the lane is full and the same gateway connects again, the holder is
 * probed, and loses the place unless it answers: it may be alive and carry other gateways too.
 */
final class GatewayPlace {
    enum Verdict {
        ALIVE,
        UNDECIDED,
        DEAD
    }

    /** Each of the newcomer's Hellos brings a probe. They come after 0, 10, 30 and 70 ms, so the fourth is let in. */
    private static final long PATIENCE_NS = TimeUnit.MILLISECONDS.toNanos(50);
    /** An answer counts for long enough to send the newcomer's next attempt to another lane. */
    private static final long PROOF_NS = TimeUnit.MILLISECONDS.toNanos(400);

    private static final long NOT_PROBING = Long.MAX_VALUE;

    final LaneDirectory.Gateway gateway;
    final int lane;
    /** Only for that lane's thread. */
    final PublisherSession holder;

    private long probingSinceNs = NOT_PROBING;
    private volatile long livesUntilNs = Long.MIN_VALUE;

    GatewayPlace(LaneDirectory.Gateway gateway, int lane, PublisherSession holder) {
        this.gateway = gateway;
        this.lane = lane;
        this.holder = holder;
    }

    /** For any thread. */
    boolean isKnownToLive(long nowNs) {
        return nowNs < livesUntilNs;
    }

    /** Called for each Hello that wants this place. While it is undecided, the caller probes the holder. */
    Verdict contest(long nowNs) {
        if (holder.heardNs > probingSinceNs) {
            // Counted from the probe, since the answer to an abandoned one says nothing of the present.
            livesUntilNs = probingSinceNs + PROOF_NS;
            probingSinceNs = NOT_PROBING;
        }
        if (isKnownToLive(nowNs)) {
            return Verdict.ALIVE;
        }
        probingSinceNs = Math.min(probingSinceNs, nowNs);
        return nowNs - probingSinceNs >= PATIENCE_NS ? Verdict.DEAD : Verdict.UNDECIDED;
    }
}
