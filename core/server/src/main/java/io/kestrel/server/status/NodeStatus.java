package io.kestrel.server.status;

import io.kestrel.archive.StrideSource;
import io.kestrel.client.status.NodeState;
import io.kestrel.consensus.Ballot;
import io.kestrel.consensus.Election;
import io.kestrel.consensus.Membership;
import io.kestrel.consensus.Vouching;
import io.kestrel.log.ClusterVersion;
import io.kestrel.log.Counter;
import io.kestrel.log.DiskState;
import io.kestrel.log.History;
import io.kestrel.server.replica.Replica;
import io.kestrel.server.runtime.NodeContext;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLongArray;

/** What the consensus thread tells the other threads, and the operator, of the node's state. */
public final class NodeStatus {
    private final NodeContext node;
    private final StrideSource strideSource;
    private final long members;
    /** By peer, a bit for each {@link io.kestrel.client.Setting} in which it differs from this node. */
    private final AtomicLongArray differences;

    private volatile NodeState.Role role = NodeState.Role.RECOVERING;
    private volatile DiskState disk;
    private volatile long streamId;
    private volatile History history;
    private volatile int epoch;
    private volatile int leader = Ballot.NOBODY;
    private volatile long commit;
    private volatile long durable;
    private volatile long behindBytes;
    private volatile long catchUpNs;
    private volatile boolean hasMetMajority;

    public NodeStatus(NodeContext node, StrideSource strideSource) {
        this.node = node;
        this.strideSource = strideSource;
        this.members = node.cluster().membersChecksum();
        this.differences = new AtomicLongArray(Membership.SLOTS);
        node.counters().set(Counter.NODE_VERSION, ClusterVersion.NEWEST);
    }

    public void update(Election election, Replica replica, long newBehindBytes, long newCatchUpNs) {
        leader = election.hasLiveLeader(node.nowNs()) ? node.members().idAt(election.leader()) : Ballot.NOBODY;
        NodeState.Role current = switch (election.phase()) {
            case LEADER -> NodeState.Role.LEADER;
            case FOLLOWER -> NodeState.Role.FOLLOWER;
            case TRIAL, CANDIDATE -> leader == Ballot.NOBODY ? NodeState.Role.CANDIDATE : NodeState.Role.FOLLOWER;
        };
        role = !replica.hasStanding() ? NodeState.Role.RECOVERING : node.isVoter() ? current : NodeState.Role.STANDBY;
        epoch = election.epoch();
        disk = election.voter().state().disk();
        streamId = replica.replicatedState.streamId();
        history = replica.history();
        commit = history.positionOf(replica.commit());
        durable = history.positionOf(replica.durable());
        behindBytes = newBehindBytes;
        catchUpNs = newCatchUpNs;

        node.counters()
                .set(Counter.CLUSTER_VERSION, replica.replicatedState.version().inForce());
        node.counters()
                .set(Counter.CLIENT_IDS, replica.replicatedState.clients().size());
        node.counters()
                .set(Counter.CLIENT_IDS_LEFT, replica.replicatedState.clients().idsLeft());
        node.counters().set(Counter.VOUCHED_UNCONFIRMED, election.voter().vouching() == Vouching.NONE ? 0 : 1);
        node.counters()
                .set(Counter.CUT_OFF_BYTES, Math.max(0, replica.logBreak().statedCommit() - replica.durable()));
    }

    /** Returns whether that is a change. */
    public boolean setDifferences(int peer, long bits) {
        return differences.getAndSet(peer, bits) != bits;
    }

    long differences(int peer) {
        return peer < differences.length() ? differences.get(peer) : 0;
    }

    public boolean leads() {
        return role == NodeState.Role.LEADER;
    }

    /** The ID of this node if it leads, or of the leader that it hears; otherwise {@link Ballot#NOBODY}. */
    public int leader() {
        return leader;
    }

    /** Whether the node has had a leader since its start, or has heard a majority in good standing in its own stream and history. */
    public boolean hasMetMajority() {
        return hasMetMajority;
    }

    public void onMetMajority() {
        hasMetMajority = true;
    }

    public History history() {
        return history;
    }

    public History begunHistory() {
        History latest = history;
        return commit > latest.positionOf(latest.end()) ? latest : null;
    }

    public NodeState state(boolean confirmed) {
        Map<Counter, Long> counters = new EnumMap<>(Counter.class);
        for (Counter counter : Counter.values()) {
            counters.put(counter, node.counters().get(counter));
        }
        return new NodeState(
                node.id(),
                role,
                epoch,
                leader,
                commit,
                durable,
                history.positionOf(strideSource.oldest()),
                behindBytes,
                catchUpNs,
                confirmed,
                disk,
                members,
                streamId,
                history.id(),
                NodeState.differences(Membership.SLOTS, this::differences),
                counters);
    }
}
