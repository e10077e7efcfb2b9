package io.kestrel.server.replication;

import io.kestrel.consensus.LogEnd;
import io.kestrel.log.MemberList;
import io.kestrel.server.peer.PeerChannel;
import io.kestrel.server.replica.Replica;
import io.kestrel.server.runtime.NodeContext;
import io.kestrel.transport.Wire;
import io.kestrel.transport.wire.MatchEncoder;
import io.kestrel.transport.wire.ProbeDecoder;

/** Answers the probes of the followers' {@link LogMatcher}s in one epoch. */
record LeaderMatches(NodeContext node, ConsensusWorker.Parts parts, PeerChannel peers, int epoch) {
    void onProbe(ProbeDecoder probe) {
        send(MemberList.slotOf(probe.sender()), probe.token(), probe.lastEpoch());
    }

    /**
     * Says where this log parts from one that ends in that epoch. The oldest segment is the next to be recycled, so a fresh copy
     * skips a few that the cold tier holds.
     */
    void send(int follower, long token, int lastEpoch) {
        Replica replica = parts.replica();
        long oldest = replica.oldest();
        long skippedEnd = Math.max(oldest, parts.retention().soonDueEnd());
        LogEnd shared = replica.replicatedState.epochs().through(lastEpoch, replica.end());
        long knownFrom = Math.min(replica.replicatedState.epochs().table().start(), replica.end());
        peers.wire
                .begin(new MatchEncoder())
                .streamId(replica.replicatedState.streamId())
                .sender(node.id())
                .epoch(epoch)
                .token(token)
                .sharedEnd(shared.epoch() == 0 ? knownFrom : shared.position())
                .oldest(oldest)
                .freshStart(oldest > 0 ? parts.custody().skippableEnd(oldest, skippedEnd) : 0)
                .sharedEpoch(shared.epoch())
                .anchored(Wire.flag(parts.custody().sealedEnd() >= oldest));
        peers.send(follower);
    }
}
