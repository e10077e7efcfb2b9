package io.kestrel.server;

import io.kestrel.server.egress.BaseDelay;

/** What a leader knows of the path to one follower, from the times in its reports. */
final class FollowerLink {
    private BaseDelay baseDelay = new BaseDelay();
    private long leastQueueNs;
    private long clockOffsetNs;
    private long reportTimeNs;

    /** The node may be on another host now, with another clock. */
    void onRestart() {
        baseDelay = new BaseDelay();
    }

    void onReport(long timeNs, long nowNs) {
        clockOffsetNs = timeNs - nowNs;
        reportTimeNs = timeNs;
        long queueNs = baseDelay.queueNs(nowNs - timeNs, nowNs);
        leastQueueNs = leastQueueNs < 0 ? queueNs : Math.min(leastQueueNs, queueNs);
    }

    /** The least queueing delay of the reports since the last call, or -1 if none came. */
    long takeQueueNs() {
        long queueNs = leastQueueNs;
        leastQueueNs = -1;
        return queueNs;
    }

    /** The least that the follower's clock can show at that time. */
    long followersTimeNs(long nowNs) {
        return nowNs + clockOffsetNs;
    }

    /** The time in the last report, by the follower's clock. */
    long reportTimeNs() {
        return reportTimeNs;
    }
}
