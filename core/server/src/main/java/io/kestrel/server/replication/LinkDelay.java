package io.kestrel.server.replication;

import io.kestrel.server.link.BaseDelay;
import io.kestrel.server.runtime.NodeContext;

/**
 * Measures queues on the path between a leader and a follower. Each end times the other's datagrams and tells the other
 * the result, which the other's link scheduler then goes by.
 */
final class LinkDelay {
    private static final long NONE = -1;

    private final NodeContext node;
    private final int peer;

    private BaseDelay baseDelay = new BaseDelay();
    private long leastQueueNs = NONE;

    LinkDelay(NodeContext node, int peer) {
        this.node = node;
        this.peer = peer;
    }

    /** The peer has restarted, and may be on another host now, with another clock. */
    void onRestart() {
        baseDelay = new BaseDelay();
    }

    /** A datagram has come that left at {@code sentNs} by the peer's clock. */
    void onArrival(long sentNs, long nowNs) {
        long queueNs = baseDelay.queueNs(nowNs - sentNs, nowNs);
        leastQueueNs = leastQueueNs < 0 ? queueNs : Math.min(leastQueueNs, queueNs);
    }

    /** What to tell the peer: the least queueing delay since the last call, or a negative if nothing came. */
    long takeQueueNs() {
        long queueNs = leastQueueNs;
        leastQueueNs = NONE;
        return queueNs;
    }

    /** Takes the result of the peer's {@link #takeQueueNs}. */
    void onFeedback(long queueNs, long nowNs) {
        if (queueNs >= 0) {
            node.onQueueTo(peer, queueNs, nowNs);
        }
    }
}
