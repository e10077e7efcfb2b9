package io.kestrel.server.peer;

import io.kestrel.consensus.Election;
import io.kestrel.log.DiskState;
import io.kestrel.log.History;
import io.kestrel.log.MemberList;
import io.kestrel.server.replica.MemberTracker;
import io.kestrel.server.runtime.NodeContext;
import io.kestrel.transport.Wire;
import io.kestrel.transport.wire.GreetingDecoder;
import io.kestrel.transport.wire.GreetingEncoder;
import java.util.HashSet;
import java.util.Set;

/**
 * Decides which peers are told of this node's list of members, and whose lists it believes. A node cannot lead while it knows a list that
 * its log lacks, so one from a stream or history that was given up must not spread, though its version may be the higher.
 */
public final class MemberGossip {
    private final NodeContext node;
    private final MemberTracker members;
    private final Election election;
    private final Runnable onLearned;
    /** The IDs of the nodes whose last greeting said that they have a leader. */
    private final Set<Integer> withLeader = new HashSet<>();

    public MemberGossip(NodeContext node, MemberTracker members, Election election, Runnable onLearned) {
        this.node = node;
        this.members = members;
        this.election = election;
        this.onLearned = onLearned;
    }

    void describeThisNode(GreetingEncoder greeting, long nowNs) {
        greeting.membersVersion(members.committed().version())
                .history(history().id())
                .hasLeader(Wire.flag(election.hasLiveLeader(nowNs)));
    }

    /** Takes a fresh greeting with this node's founders and no other stream. Returns the list to answer with, or null. */
    MemberList onGreeting(GreetingDecoder greeting, long nowNs) {
        if (greeting.hasLeader() > 0) {
            withLeader.add(greeting.sender());
        } else {
            withLeader.remove(greeting.sender());
        }
        boolean mayTell = election.hasLiveLeader(nowNs) || history().continues(greeting.history());
        return mayTell && greeting.membersVersion() < members.committed().version() ? members.committed() : null;
    }

    void onList(MemberList list, int senderId, long nowNs) {
        if (believes(list, senderId, nowNs)) {
            members.learn(list);
            onLearned.run();
        }
    }

    /**
     * A node that is no member may be of a restored copy of the cluster, so it is believed only while there is no leader to ask. Beside
     * a newly formatted founder, a node that is no founder is of an earlier stream, unless only some founders were formatted, in a
     * cluster that still runs.
     */
    private boolean believes(MemberList list, int senderId, long nowNs) {
        if (election.voter().state().disk() != DiskState.FORMATTED) {
            return node.members().slotOfId(senderId) >= 0 || !election.hasLiveLeader(nowNs);
        }
        int founders = node.cluster().size();
        boolean lacksAFounder =
                node.greetedBy().stream().filter(id -> id < founders).count() < founders - 1;
        return senderId < founders || (lacksAFounder && withLeader.contains(senderId) && list.contains(node.id()));
    }

    private History history() {
        return election.voter().state().history();
    }
}
