package io.kestrel.server.replication;

import io.kestrel.server.replica.ColdTierCheck;
import io.kestrel.server.replica.Replica;
import io.kestrel.transport.Wire;
import io.kestrel.transport.wire.HeartbeatDecoder;
import io.kestrel.transport.wire.ReportEncoder;

/** Has a follower do the {@link ColdTierCheck} that its leader owes, as the leader may be the one node that cannot reach the store. */
final class FollowerColdCheck {

    private final Replica replica;
    private final ColdTierCheck check;

    private boolean hasAsked;

    FollowerColdCheck(Replica replica, ColdTierCheck check) {
        this.replica = replica;
        this.check = check;
    }

    void onHeartbeat(HeartbeatDecoder heartbeat) {
        check.setOwed(heartbeat.owesComparison() != 0);
        if (!hasAsked && replica.replicatedState.epochs().last() == heartbeat.epoch() && check.mayCompareForLeader()) {
            hasAsked = true;
            check.compare(replica.end());
        }
    }

    void write(ReportEncoder report) {
        report.waivesComparison(Wire.flag(check.clearsForLeader(replica.end())));
    }
}
