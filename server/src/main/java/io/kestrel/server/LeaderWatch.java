package io.kestrel.server;

import io.kestrel.transport.wire.HeartbeatDecoder;
import java.util.concurrent.TimeUnit;

/**
 * A follower's judgment of a leader that is alive: whether it serves. It does not while its log waits to be committed and it
 * gives this follower nothing to do, or while most of the publishers that reach this follower do not reach it.
 *
 * <p>A follower that finds so only starts and grants trials (pre-votes), and goes on following. So the leader is replaced just if
 * a majority finds the same and can talk without it. Slow disks or links, a catch-up or a lack of room keep the followers busy,
 * and so unseat nobody. Times are the leader's, as heartbeats may have waited through a pause.
 */
final class LeaderWatch {
    private static final long MIN_PATIENCE_NS = TimeUnit.SECONDS.toNanos(2);
    private static final int PATIENCE_TIMEOUTS = 10;
    private static final long NEVER = Long.MAX_VALUE;

    private final long patienceNs;

    private long commit = -1;
    private long received = -1;
    private long idleSinceNs = NEVER;
    private boolean isFailing;

    LeaderWatch(long timeoutNs) {
        this.patienceNs = Math.max(MIN_PATIENCE_NS, PATIENCE_TIMEOUTS * timeoutNs);
    }

    boolean isFailing() {
        return isFailing;
    }

    /**
     * @param isHeldUp whether this follower waits for its own disk, or for room
     * @param keys how many publishers' keys are in touch with this follower; by counting keys, no single one outweighs another
     */
    void onHeartbeat(HeartbeatDecoder heartbeat, long nowReceived, boolean isHeldUp, int keys) {
        boolean hasMoved = heartbeat.commit() != commit || nowReceived != received;
        boolean isStuck = heartbeat.end() > heartbeat.commit() && !hasMoved && !isHeldUp;
        boolean isDeserted = keys > 2 * heartbeat.keysInTouch();
        commit = heartbeat.commit();
        received = nowReceived;
        idleSinceNs = isStuck || isDeserted ? Math.min(idleSinceNs, heartbeat.timeNs()) : NEVER;
        isFailing = idleSinceNs <= heartbeat.timeNs() - patienceNs;
    }
}
