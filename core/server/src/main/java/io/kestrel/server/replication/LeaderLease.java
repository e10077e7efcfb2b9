package io.kestrel.server.replication;

import io.kestrel.consensus.Quorum;
import io.kestrel.server.replica.Replica;
import io.kestrel.server.runtime.NodeContext;
import io.kestrel.server.runtime.SharedStream;
import io.kestrel.transport.wire.HeartbeatEncoder;

/** Issues the {@link io.kestrel.server.freshness.ReadLease}, to the leader's own readers and to its followers. */
final class LeaderLease {

    private final NodeContext node;
    private final Replica replica;
    private final Quorum quorum;

    private long confirmedNs;
    private long currentForNs;

    LeaderLease(NodeContext node, Replica replica, Quorum quorum) {
        this.node = node;
        this.replica = replica;
        this.quorum = quorum;
    }

    /** Before each round of heartbeats. The lease runs from the time at which a majority last confirmed the leader. */
    void renew(long newConfirmedNs, long nowNs) {
        confirmedNs = newConfirmedNs;
        currentForNs = Math.max(nowNs, confirmedNs + SharedStream.leaseNs(node.settings())) - nowNs;
        if (currentForNs > 0 && replica.mayServe()) {
            replica.terms.markConfirmed(replica.terms.commit() >= replica.commit() ? confirmedNs : Long.MIN_VALUE);
            replica.terms.markCurrentUntil(nowNs + currentForNs);
        }
    }

    void write(HeartbeatEncoder heartbeat, int follower, FollowerLink link, long nowNs) {
        // A follower whose reports are lost can confirm no live start, so its readers had better go elsewhere.
        boolean isHeard = quorum.isHeardSince(follower, nowNs - SharedStream.leaseNs(node.settings()));
        heartbeat
                .currentUntilNs(link.followersTimeNs(nowNs) + (isHeard ? currentForNs : 0))
                .reportEchoNs(link.reportTimeNs())
                .confirmedNs(confirmedNs);
    }
}
