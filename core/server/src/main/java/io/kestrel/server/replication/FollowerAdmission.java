package io.kestrel.server.replication;

import io.kestrel.archive.Retention;
import io.kestrel.consensus.CrashVector;
import io.kestrel.consensus.Election;
import io.kestrel.consensus.Quorum;
import io.kestrel.log.Counter;
import io.kestrel.server.replica.Replica;
import io.kestrel.server.runtime.NodeContext;
import io.kestrel.transport.Address;
import io.kestrel.transport.Wire;
import io.kestrel.transport.wire.HeartbeatDecoder;
import io.kestrel.transport.wire.ReportEncoder;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A follower's part in admissions: it learns the leader's numbers, and gains good standing where the {@link Quorum} has ruled. */
final class FollowerAdmission {
    private static final Logger LOG = LoggerFactory.getLogger(FollowerAdmission.class);

    private final NodeContext node;
    private final Replica replica;
    private final Election election;
    private final Retention.Custody custody;

    private long admitAt = Quorum.UNSET;
    /** The number of the admission that {@link #admitAt} is for. */
    private long admission;

    private boolean isProvisional;
    private long latestNumber;
    private boolean leaderIsAnchored;
    private boolean awaitsSeals;

    FollowerAdmission(NodeContext node, Replica replica, Election election, Retention.Custody custody) {
        this.node = node;
        this.replica = replica;
        this.election = election;
        this.custody = custody;
    }

    /** The latest admission of any node that this leader has told of. It is saved whenever the replica is settled. */
    long latestNumber() {
        return latestNumber;
    }

    /** Takes whether the leader has the chain of seals up to the start of its log. */
    void setLeaderIsAnchored(boolean isAnchored) {
        leaderIsAnchored = isAnchored;
    }

    void onHeartbeat(HeartbeatDecoder heartbeat, CrashVector admissions, long nowNs) {
        if (heartbeat.incarnation() == election.voter().incarnation()) {
            election.voter()
                    .onOwnNumber(admissions, heartbeat.admitAt() != Quorum.UNSET && heartbeat.isProvisional() == 0);
        }
        election.onHeartbeat(admissions, heartbeat.commit(), nowNs);
        latestNumber = admissions.latest();
        if (heartbeat.incarnation() == election.voter().incarnation() && heartbeat.admitAt() != Quorum.UNSET) {
            admitAt = heartbeat.admitAt();
            admission = admissions.of(node.slot());
            isProvisional = heartbeat.isProvisional() != 0;
        }
    }

    /**
     * Returns whether the node has just gained its standing. The chain of seals is part of what it must have, or wiping one node
     * after another could lose that.
     */
    boolean seekStanding() {
        if (replica.hasStanding()
                || replica.durable() < admitAt
                || replica.durable() <= replica.oldest()
                || admission != election.voter().state().admissions().of(node.slot())) {
            return false;
        }
        if (!leaderIsAnchored || custody.sealedEnd() >= replica.oldest()) {
            if (!election.voter().gainStandingOnceSaved()) {
                return false;
            }
            if (isProvisional) {
                election.voter().onProvisionalAdmission();
                replica.setVouching(election.voter().vouching());
            }
            LOG.info("Node {} has caught up, and is in good standing", node.id());
            node.counters().increment(Counter.RECOVERIES);
            replica.gainStanding();
            return true;
        }
        if (!awaitsSeals) {
            awaitsSeals = true;
            LOG.info(
                    "Node {} has the log, and awaits the chain of seals from {}",
                    node.id(),
                    Address.toString(node.cluster().notaryAddress(election.leader())));
        }
        return false;
    }

    void write(ReportEncoder report) {
        report.standing(Wire.flag(replica.hasStanding()))
                .admission(replica.savedState().admissions().of(node.slot()))
                .vouching((byte) replica.vouching().ordinal());
    }
}
