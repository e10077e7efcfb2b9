package io.kestrel.server.replication;

import io.kestrel.consensus.LogClock;
import io.kestrel.server.replica.Replica;
import io.kestrel.server.runtime.NodeContext;
import io.kestrel.transport.wire.HeartbeatDecoder;
import io.kestrel.transport.wire.ReportEncoder;

/** Keeps a follower's {@link LogClock} in step with the leader's, and reports this host's clocks to the leader. */
final class FollowerClockSync {

    private final NodeContext node;
    private final Replica replica;

    private long bootEchoNs;

    FollowerClockSync(NodeContext node, Replica replica) {
        this.node = node;
        this.replica = replica;
    }

    /** @param isForThisProcess whether the leader has heard from this incarnation */
    void onHeartbeat(HeartbeatDecoder heartbeat, boolean isForThisProcess) {
        bootEchoNs = heartbeat.bootNs();
        replica.logClock.onHeartbeat(
                heartbeat.epoch(),
                heartbeat.clockTimeline(),
                heartbeat.clockGapNs(),
                heartbeat.clockReadingNs(),
                heartbeat.clockConfirmedNs(),
                isForThisProcess ? heartbeat.clockMaxOffsetNs() : LogClock.UNKNOWN);
        replica.dater.followed.onAnswered(heartbeat.confirmedNs());
        replica.dater.followed.onHeartbeat(heartbeat.timeNs(), heartbeat.clockReadingNs());
        replica.dater.onHeartbeat(
                heartbeat.commit(), heartbeat.clockReadingNs(), heartbeat.confirmedNs() != Long.MIN_VALUE);
    }

    void write(ReportEncoder report) {
        long bootNs = replica.logClock.bootNs();
        report.wallTimeNs(node.host().wallClock().nanoTime())
                .bootNs(bootNs)
                .bootEchoNs(bootEchoNs)
                .clockCountNs(replica.logClock.ownCountNs(bootNs));
    }
}
