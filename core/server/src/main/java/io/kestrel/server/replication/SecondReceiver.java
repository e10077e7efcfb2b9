package io.kestrel.server.replication;

import io.kestrel.log.Counter;
import io.kestrel.server.peer.PeerChallenges;
import io.kestrel.server.runtime.NodeContext;
import io.kestrel.transport.Network;
import io.kestrel.transport.ReplayWindow;
import io.kestrel.transport.SharedKey;
import io.kestrel.transport.Wire;
import io.kestrel.transport.wire.ReplicateDecoder;

/**
 * What a follower's {@link Replicator} for its leader does, as it has nothing to send: it receives and decrypts the log for a
 * consensus thread that is short of time. That is over half of a follower's work (journal/a-second-receiver.md). It changes
 * nothing but the {@link Inflow}, and ignores every other epoch.
 */
final class SecondReceiver {
    /** The consensus thread can then verify these bytes while they are in a cache, and while the next are decrypted. */
    private static final int BYTES_PER_PUBLISH = 64 << 10;

    /** @param key is for the second receiver's thread alone */
    record Task(Inflow inflow, int leaderId, int epoch, SharedKey key, Network consensus) {}

    private final NodeContext node;
    private final Wire wire;
    private final PeerChallenges challenges;
    private final ReplicateDecoder data = new ReplicateDecoder();
    private final ReplayWindow fromLeader = new ReplayWindow();

    private volatile Task assigned;
    /** The task that has had datagrams since its last publish, or null. */
    private Task unpublished;

    private int unpublishedBytes;

    SecondReceiver(NodeContext node, Wire wire, PeerChallenges challenges) {
        this.node = node;
        this.wire = wire;
        this.challenges = challenges;
    }

    /** For the consensus thread. An earlier task's inflow has been closed. */
    void assign(Task task) {
        assigned = task;
    }

    /** Takes the wire's open datagram, and returns whether it was for the present task. */
    boolean onReplicate(long nowNs) {
        Task task = assigned;
        if (task == null || !wire.authenticate(task.key) || !wire.readTrailer() || !wire.read(data)) {
            node.counters().increment(Counter.MALFORMED_DATAGRAMS);
            return false;
        }
        if (data.sender() != task.leaderId
                || data.epoch() != task.epoch
                || !challenges.isFresh(wire, fromLeader, nowNs)) {
            return false;
        }
        task.inflow.accept(data, wire, nowNs);
        unpublished = task;
        unpublishedBytes += wire.restBytes();
        if (unpublishedBytes >= BYTES_PER_PUBLISH) {
            publish();
        }
        return true;
    }

    /** After each batch of datagrams. */
    void publish() {
        if (unpublished != null) {
            unpublished.inflow.publish();
            unpublished.consensus.wake();
            unpublished = null;
            unpublishedBytes = 0;
        }
    }
}
