package io.kestrel.server;

import io.kestrel.archive.Shelf;
import io.kestrel.client.NodeState;
import io.kestrel.client.Setting;
import io.kestrel.consensus.Ballot;
import io.kestrel.consensus.Election;
import io.kestrel.consensus.Vouching;
import io.kestrel.log.Counter;
import io.kestrel.log.DiskState;
import io.kestrel.log.History;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLongArray;

/** What the core tells the other threads, and the operator, of the node's state. */
final class Vitals {
    private final Context node;
    private final Shelf shelf;
    private final long members;
    /** By peer, a bit for each {@link Setting} in which it differs from this node. */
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

    Vitals(Context node, Shelf shelf) {
        this.node = node;
        this.shelf = shelf;
        this.members = node.cluster().membersChecksum();
        this.differences = new AtomicLongArray(node.members().size());
    }

    void update(Election election, Replica replica, long newBehindBytes, long newCatchUpNs) {
        leader = election.hasLiveLeader(node.nowNs()) ? election.leader() : Ballot.NOBODY;
        NodeState.Role current = switch (election.phase()) {
            case LEADER -> NodeState.Role.LEADER;
            case FOLLOWER -> NodeState.Role.FOLLOWER;
            case TRIAL, CANDIDATE -> leader == Ballot.NOBODY ? NodeState.Role.CANDIDATE : NodeState.Role.FOLLOWER;
        };
        role = replica.hasStanding() ? current : NodeState.Role.RECOVERING;
        epoch = election.epoch();
        disk = election.state().disk();
        streamId = replica.ledger.streamId();
        history = replica.history();
        commit = history.positionOf(replica.commit());
        durable = history.positionOf(replica.durable());
        behindBytes = newBehindBytes;
        catchUpNs = newCatchUpNs;

        node.counters().set(Counter.VOUCHED_UNCONFIRMED, election.vouching() == Vouching.NONE ? 0 : 1);
        node.counters().set(Counter.CUT_OFF_BYTES, Math.max(0, replica.cut().statedCommit() - replica.durable()));
    }

    /** Returns whether that is a change. */
    boolean setDifferences(int peer, long bits) {
        return differences.getAndSet(peer, bits) != bits;
    }

    long differences(int peer) {
        return peer < differences.length() ? differences.get(peer) : 0;
    }

    boolean leads() {
        return role == NodeState.Role.LEADER;
    }

    History begunHistory() {
        History latest = history;
        return commit > latest.positionOf(latest.end()) ? latest : null;
    }

    NodeState state(boolean confirmed) {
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
                history.positionOf(shelf.oldest()),
                behindBytes,
                catchUpNs,
                confirmed,
                disk,
                members,
                streamId,
                history.id(),
                NodeState.differences(node.members().size(), this::differences),
                counters);
    }
}
