package io.kestrel.server.replication;

import io.kestrel.server.runtime.NodeContext;

/** What a leader knows of the path to one follower, from the times in its reports. */
final class FollowerLink {
    /** Each sample moves the round trip by one part in this many, as in TCP. */
    private static final int SMOOTHING = 8;

    final LinkDelay delay;

    private long clockOffsetNs;
    private long reportTimeNs;
    private long echoNs = Long.MIN_VALUE;
    private long roundTripNs;

    FollowerLink(NodeContext node, int follower) {
        this.delay = new LinkDelay(node, follower);
    }

    void onReport(long timeNs, long newEchoNs, long nowNs) {
        if (newEchoNs > echoNs) {
            echoNs = newEchoNs;
            long sampleNs = nowNs - newEchoNs;
            roundTripNs += roundTripNs == 0 ? sampleNs : (sampleNs - roundTripNs) / SMOOTHING;
        }
        clockOffsetNs = timeNs - nowNs;
        reportTimeNs = timeNs;
        delay.onArrival(timeNs, nowNs);
    }

    /** The smoothed time from a heartbeat to the first report that echoes it; 0 until there has been one. */
    long roundTripNs() {
        return roundTripNs;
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
