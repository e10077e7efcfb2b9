package io.kestrel.server.replication;

import io.kestrel.consensus.Membership;
import io.kestrel.consensus.Quorum;
import io.kestrel.server.runtime.Leadership;
import io.kestrel.server.runtime.NodeContext;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** When a leader's heartbeats are due. It also reports what has made them late. */
final class HeartbeatPace {
    private static final Logger LOG = LoggerFactory.getLogger(Leader.class);
    private static final int HEARTBEATS_PER_TIMEOUT = 6;
    private static final long MIN_HEARTBEAT_GAP_NS = TimeUnit.MILLISECONDS.toNanos(1);
    /** A live subscriber's start waits for about three heartbeats, however long the election timeout is. */
    private static final long MAX_HEARTBEAT_GAP_NS = TimeUnit.MILLISECONDS.toNanos(50);

    private static final long WARNING_GAP_NS = TimeUnit.SECONDS.toNanos(1);

    private final NodeContext node;
    private final Quorum quorum;
    private final Leadership leadership;
    private final long timeoutNs;

    private long beatNs;
    private long dueNs = Long.MIN_VALUE;
    private long heldUpNs;
    private long warningDueNs = Long.MIN_VALUE;

    HeartbeatPace(NodeContext node, Quorum quorum, Leadership leadership) {
        this.node = node;
        this.quorum = quorum;
        this.leadership = leadership;
        this.timeoutNs = node.settings().electionTimeoutNs();
    }

    long dueNs() {
        return dueNs;
    }

    void beatBy(long nowNs) {
        dueNs = Math.min(dueNs, nowNs);
    }

    /** Has a heartbeat follow that time soon, unless one has. */
    void beatSoonAfter(long timeNs) {
        dueNs = beatNs <= timeNs ? Math.min(dueNs, beatNs + MIN_HEARTBEAT_GAP_NS) : dueNs;
    }

    void onStall(long stallNs) {
        heldUpNs = Math.max(heldUpNs, stallNs);
    }

    void onBeat(long nowNs) {
        long gapNs = Math.min(MAX_HEARTBEAT_GAP_NS, timeoutNs / HEARTBEATS_PER_TIMEOUT);
        // A heartbeat that was brought forward may have been due in the past, so lateness goes by the regular gap.
        node.counters().traces().commitWaits().onHeartbeat(beatNs + gapNs, nowNs, leadership.commit(), awaitedNodes());
        beatNs = nowNs;
        dueNs = nowNs + gapNs;
    }

    void onResigned() {
        warningDueNs = Long.MIN_VALUE;
        warnIfHeldUp(node.nowNs());
    }

    /** After the heartbeat has left, and seldom, as writing to the log may itself hold this thread up. */
    void warnIfHeldUp(long nowNs) {
        if (heldUpNs >= timeoutNs && nowNs >= warningDueNs) {
            warningDueNs = nowNs + WARNING_GAP_NS;
            LOG.warn(
                    "Node {} was held up for {} ms while it led, which may cost it the lead",
                    node.id(),
                    TimeUnit.NANOSECONDS.toMillis(heldUpNs));
        }
        heldUpNs = 0;
    }

    /** A bit for each voter that has synced nothing beyond the commit position. The next commit waits for one of them. */
    private long awaitedNodes() {
        long awaited = 0;
        for (int id = 0; id < Membership.SLOTS; id++) {
            awaited |= node.members().isVoter(id) && quorum.durable(id) <= leadership.commit() ? 1L << id : 0;
        }
        return awaited;
    }
}
