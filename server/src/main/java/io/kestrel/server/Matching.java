package io.kestrel.server;

import io.kestrel.consensus.LogEnd;
import io.kestrel.transport.wire.MatchDecoder;
import io.kestrel.transport.wire.ProbeEncoder;

/** Makes a follower's log a prefix of its leader's, by asking where the two part. Only the latest answer counts. */
final class Matching {
    private final Context node;
    private final Replica replica;
    private final Peers peers;
    private final int leader;
    private final int epoch;

    private long token;
    private boolean probeOwed = true;

    Matching(Context node, Replica replica, Peers peers, int leader, int epoch) {
        this.node = node;
        this.replica = replica;
        this.peers = peers;
        this.leader = leader;
        this.epoch = epoch;
        this.token = node.host().random().nextLong();
    }

    /** A probe that was lost is sent again. */
    void onHeartbeat() {
        probeOwed = true;
    }

    void probe() {
        if (probeOwed) {
            probeOwed = false;
            peers.wire
                    .begin(new ProbeEncoder())
                    .sender(node.id())
                    .epoch(epoch)
                    .token(token)
                    .lastEpoch(replica.ledger.epochs().last());
            peers.send(leader);
        }
    }

    /** Each round drops the epochs that the leader lacks. Returns true once both logs end in one that they share. */
    boolean cutTo(MatchDecoder match) {
        if (!replica.isSettled() || !take(match)) {
            return false;
        }
        LogEnd own = replica.ledger.epochs().through(match.sharedEpoch(), replica.end());
        long shared = Math.min(own.position(), match.sharedEnd());
        boolean empty = replica.logEnd().equals(LogEnd.EMPTY);
        boolean startsWell = replica.end() >= match.oldest() && replica.end() <= match.freshStart();
        // Recovery believes its first segment to be committed, which is wrong if the disk lost the writes to it.
        boolean wasMisled = !replica.hasStanding() && shared < replica.commit();
        if (empty ? !startsWell : own.equals(LogEnd.EMPTY) || shared < match.oldest() || wasMisled) {
            replica.restartAt(match.freshStart());
        } else if (!empty && shared < replica.end()) {
            // The leader's end is a batch's end in this log too only if both mean the same epoch.
            replica.truncateTo(own.epoch() == match.sharedEpoch() ? shared : own.position());
            return false;
        }
        return true;
    }

    /** Whether the leader has recycled what this log needs next. */
    boolean isOvertaken(MatchDecoder match) {
        return match.oldest() > replica.end() && take(match);
    }

    private boolean take(MatchDecoder match) {
        if (match.token() != token) {
            return false;
        }
        token++;
        probeOwed = true;
        return true;
    }
}
