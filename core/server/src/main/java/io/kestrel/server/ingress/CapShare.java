package io.kestrel.server.ingress;

import io.kestrel.transport.Request;
import java.util.Map;

/**
 * The most credit that a key's cap leaves one session. The {@link FairQueue} sees only the sessions that have sent something to this
 * leader, but all of them may burst at once, and what they then accept must pass within their timeout.
 */
final class CapShare {
    /** A client accepts four times its credit, so all sessions together accept two seconds' worth. */
    private static final double SECONDS_FOR_ALL = 0.5;

    private static final double SECONDS_FOR_ONE = 0.1;

    /** Boxed once, so that an update allocates nothing. */
    private final Long newestKeyId;

    private int creditBytes = SessionAccount.UNLIMITED;

    CapShare(long newestKeyId) {
        this.newestKeyId = newestKeyId;
    }

    int creditBytes() {
        return creditBytes;
    }

    /** A lane knows only its own sessions, and takes it that the other lanes have as many, less one. */
    void update(Map<Long, Long> caps, long sessionsOnLane, int lanes) {
        Long cap = caps.get(newestKeyId);
        double seconds = Math.min(SECONDS_FOR_ONE, SECONDS_FOR_ALL / Math.max(1, 1 + (sessionsOnLane - 1) * lanes));
        creditBytes = cap == null
                ? SessionAccount.UNLIMITED
                : Math.clamp((long) (cap * seconds), Request.costBytes(1), SessionAccount.UNLIMITED);
    }
}
