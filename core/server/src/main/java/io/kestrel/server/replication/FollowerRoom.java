package io.kestrel.server.replication;

import io.kestrel.archive.Retention;
import io.kestrel.server.replica.Replica;
import io.kestrel.server.runtime.NodeContext;
import io.kestrel.transport.wire.HeartbeatDecoder;
import io.kestrel.transport.wire.ReportEncoder;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** How far a follower may take the log without going past its disk budget. {@link io.kestrel.server.sequencer.QuorumSpace} is the leader's side. */
final class FollowerRoom {
    private static final Logger LOG = LoggerFactory.getLogger(FollowerRoom.class);
    private static final long FULL_PATIENCE_NS = TimeUnit.SECONDS.toNanos(1);
    private static final long WARNING_GAP_NS = TimeUnit.MINUTES.toNanos(1);
    private static final long NEVER = Long.MAX_VALUE;

    private final NodeContext node;
    private final Replica replica;
    private final Retention retention;
    private final Retention.Custody custody;

    /** No majority can take the leader's log without this node, which therefore goes past its budget. */
    private boolean mayOverdraw;

    private long fullSinceNs = NEVER;
    private long warningDueNs = Long.MIN_VALUE;

    FollowerRoom(NodeContext node, Replica replica, Retention retention, Retention.Custody custody) {
        this.node = node;
        this.replica = replica;
        this.retention = retention;
        this.custody = custody;
    }

    /** The follower may take the log up to here. */
    long end() {
        return mayOverdraw ? Long.MAX_VALUE : retention.copyEnd();
    }

    /** @param isBehind whether the leader has committed more than this node has */
    void onHeartbeat(HeartbeatDecoder heartbeat, boolean isBehind, long nowNs) {
        mayOverdraw = heartbeat.mayOverdraw() != 0;
        boolean isFull = isBehind && replica.end() >= end();
        fullSinceNs = isFull ? Math.min(fullSinceNs, nowNs) : NEVER;
        if (isFull && nowNs - fullSinceNs >= FULL_PATIENCE_NS && nowNs >= warningDueNs) {
            warningDueNs = nowNs + WARNING_GAP_NS;
            LOG.warn(
                    "Node {} has no room for the stream from position {} on, and waits; {}{}",
                    node.id(),
                    replica.end(),
                    custody.heldEnd() < 0 ? "add space, or set cold_store" : "check that it reaches the cold tier",
                    retention.hasFilesAside()
                            ? "; its files *.aside take room too, and may be moved to another disk"
                            : "");
        }
    }

    void write(ReportEncoder report) {
        report.roomEnd(retention.room().end());
    }
}
