package io.kestrel.server;

import java.util.concurrent.TimeUnit;

/**
 * The rate that a follower's stragglers may insist on, together: a little more than one live reader takes, or none of
 * them could catch up. It outlasts a burst by some seconds, as they still have that burst to read.
 */
final class Share {
    private static final double OF_THE_STREAM = 1.5;
    private static final long RISE_NS = TimeUnit.MILLISECONDS.toNanos(200);
    private static final long FALL_NS = TimeUnit.SECONDS.toNanos(8);

    private boolean wasDue;
    private long lastCommit;
    private long lastNs;
    private double streamBytesPerNs;

    /** Returns bytes a nanosecond. Nothing is due from a leader, nor from a node that is itself catching up. */
    double measure(boolean isDue, long commit, long nowNs) {
        if (isDue && wasDue) {
            double spanNs = (double) (nowNs - lastNs);
            double excess = (commit - lastCommit) / spanNs - streamBytesPerNs;
            streamBytesPerNs += excess * Math.min(1, spanNs / (excess > 0 ? RISE_NS : FALL_NS));
        }
        wasDue = isDue;
        lastCommit = commit;
        lastNs = nowNs;
        return isDue ? OF_THE_STREAM * streamBytesPerNs : 0;
    }
}
