package io.kestrel.server.replication;

import io.kestrel.server.freshness.ReadLease;
import io.kestrel.server.replica.Replica;
import io.kestrel.transport.CausalClock;
import io.kestrel.transport.wire.HeartbeatDecoder;

/** Takes the {@link ReadLease} from a leader's heartbeats, and passes it on to this node's readers. */
final class FollowerLease {

    private final Replica replica;
    private final CausalClock exchanges = new CausalClock();
    private final ReadLease lease = new ReadLease();

    FollowerLease(Replica replica) {
        this.replica = replica;
    }

    /**
     * Takes a heartbeat that names this incarnation. A heartbeat may have waited in the socket through a pause, so what it says
     * counts from when it was sent.
     */
    void onHeartbeat(HeartbeatDecoder heartbeat) {
        exchanges.onAnswer(heartbeat.reportEchoNs(), heartbeat.timeNs());
        lease.offer(heartbeat.commit(), heartbeat.currentUntilNs(), exchanges.localNsBefore(heartbeat.confirmedNs()));
    }

    void passOn(long nowNs) {
        if (replica.hasStanding()) {
            lease.passOn(replica.terms, nowNs);
        }
    }
}
