package io.kestrel.server.replication;

import io.kestrel.server.runtime.NodeContext;

/** What a leader knows of the path to one follower, from the times in its reports. */
final class FollowerLink {
    final LinkDelay delay;

    private long clockOffsetNs;
    private long reportTimeNs;

    FollowerLink(NodeContext node, int follower) {
        this.delay = new LinkDelay(node, follower);
    }

    void onReport(long timeNs, long nowNs) {
        clockOffsetNs = timeNs - nowNs;
        reportTimeNs = timeNs;
        delay.onArrival(timeNs, nowNs);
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
