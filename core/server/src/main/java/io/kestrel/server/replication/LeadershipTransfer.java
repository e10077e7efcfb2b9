package io.kestrel.server.replication;

import io.kestrel.archive.Retention;
import io.kestrel.consensus.Ballot;
import io.kestrel.consensus.Membership;
import io.kestrel.consensus.Quorum;
import io.kestrel.log.Counter;
import io.kestrel.server.peer.PeerChannel;
import io.kestrel.server.replica.Replica;
import io.kestrel.server.runtime.NodeContext;
import io.kestrel.transport.wire.TakeOverEncoder;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes leadership on: when the operator asks, when the node is stopping, or when its own disk stays behind the others'
 * or fills up first. The leader stops taking requests, lets its successor sync the rest of the log, and tells it to
 * stand at once.
 */
final class LeadershipTransfer {
    private static final Logger LOG = LoggerFactory.getLogger(LeadershipTransfer.class);
    private static final long SAMPLE_NS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final int SLOW_SAMPLES = 10;
    private static final long REPEAT_NS = TimeUnit.MILLISECONDS.toNanos(2);
    private static final long RETRY_NS = TimeUnit.MILLISECONDS.toNanos(500);
    /** Room changes by the segment, and comparing it in every cycle would hold up the messages. */
    private static final long ROOM_LOOK_GAP_NS = TimeUnit.MILLISECONDS.toNanos(1);

    private static final int TICKS_TO_LEARN_OF_ROOM = 20;
    /** Longer than nodes usually differ in freeing a segment, and shorter than a publisher's timeout. */
    private static final long FULL_PATIENCE_NS = TimeUnit.SECONDS.toNanos(3);

    private final NodeContext node;
    private final Replica replica;
    private final Retention retention;
    private final boolean hasColdTier;
    /** How often each node has not taken over. One whose disk hangs still answers, so the others get their turn first. */
    private final int[] failures;

    private final PeerChannel peers;
    private final Quorum quorum;

    private final int epoch;
    private final long timeoutNs;

    private int successor = Ballot.NOBODY;
    private long deadlineNs;
    private long askDueNs;
    private long retryDueNs = Long.MIN_VALUE;
    private long sampleDueNs = Long.MIN_VALUE;
    private long roomLookDueNs = Long.MIN_VALUE;
    /** When the others last had no room to go on without it. */
    private long othersShortNs;
    /** When it was last not full, or no successor could have done better. */
    private long wasNoWorseNs;

    private long sampledCommit;
    private int slowSamples;

    LeadershipTransfer(NodeContext node, ConsensusWorker.Parts parts, PeerChannel peers, Quorum quorum, int epoch) {
        this.node = node;
        this.replica = parts.replica();
        this.retention = parts.retention();
        this.hasColdTier = parts.custody().heldEnd() >= 0;
        this.failures = new int[Membership.SLOTS];
        this.peers = peers;
        this.quorum = quorum;

        this.epoch = epoch;
        this.othersShortNs = node.nowNs();
        this.wasNoWorseNs = node.nowNs();
        this.timeoutNs = node.settings().electionTimeoutNs();
    }

    boolean isUnderWay() {
        return successor != Ballot.NOBODY;
    }

    /** To the member with that ID, or to the best if it is negative. */
    void onOperatorsRequest(int id) {
        int slot = node.members().slotOfId(id);
        if (id < 0 || slot >= 0) {
            start(slot, "the operator asked", node.nowNs());
        }
    }

    /** To that node, or to the best if it is negative. */
    void start(int wanted, String reason, long nowNs) {
        int chosen = wanted >= 0 ? wanted : bestSuccessor(nowNs);
        if (!isUnderWay() && chosen != node.slot() && node.members().isVoter(chosen)) {
            LOG.info(
                    "Node {} hands over to node {}, as {}",
                    node.id(),
                    node.members().idAt(chosen),
                    reason);
            node.counters().increment(Counter.HANDOVERS);
            successor = chosen;
            deadlineNs = nowNs + 2 * timeoutNs;
            retryDueNs = deadlineNs + RETRY_NS;
            askDueNs = nowNs;
        }
    }

    void poll(long nowNs) {
        if (diskIsSlow(nowNs) && nowNs >= retryDueNs) {
            start(Ballot.NOBODY, "its disk is the slowest", nowNs);
        }
        if (nowNs >= roomLookDueNs) {
            roomLookDueNs = nowNs + ROOM_LOOK_GAP_NS;
            makeWayForRoom(nowNs);
            makeWayIfStuck(nowNs);
        }
        if (!isUnderWay()) {
            return;
        }
        if (nowNs >= deadlineNs) {
            LOG.warn(
                    "Node {} did not take over; node {} goes on leading",
                    node.members().idAt(successor),
                    node.id());
            failures[successor]++;
            successor = Ballot.NOBODY;
        } else if (nowNs >= askDueNs && quorum.durable(successor) >= replica.end()) {
            askDueNs = nowNs + REPEAT_NS;
            peers.wire
                    .begin(new TakeOverEncoder())
                    .sender(node.id())
                    .epoch(epoch)
                    .successor(successor);
            peers.send(successor);
        }
    }

    /**
     * A leader that is throttled compares the others' room with what its own will be, as theirs may be no larger. Nodes learn
     * at different times of room that the cold tier has freed, so room that the others have only just got is no reason to go.
     */
    private void makeWayForRoom(long nowNs) {
        Retention.Room room = retention.room();
        boolean isFull = room.end() < fullBefore();
        boolean isThrottled = room.isBeingFreed() && room.isShortAt(replica.end());
        long neededEnd = isThrottled && !isFull ? room.expectedEnd() : replica.end();
        int roomier = successorWithRoom(neededEnd + 2L * node.geometry().segmentBytes(), false, nowNs);
        if (roomier == Ballot.NOBODY) {
            othersShortNs = nowNs;
        } else if ((isFull || isThrottled)
                && nowNs >= retryDueNs
                && (!hasColdTier
                        || nowNs - othersShortNs
                                > TICKS_TO_LEARN_OF_ROOM * node.settings().backgroundTickNs())) {
            start(roomier, "its archive is short of room", nowNs);
        }
    }

    /**
     * A leader that stays full has nothing to lose, so it asks only that its successor is not full. Small budgets never leave
     * much more room than that, and the room of a node that only the successor hears is not known. The lead comes back only
     * if that one stays full in its turn.
     */
    private void makeWayIfStuck(long nowNs) {
        boolean isFull = retention.room().end() < fullBefore();
        int notFull = isFull ? successorWithRoom(fullBefore(), true, nowNs) : Ballot.NOBODY;
        if (notFull == Ballot.NOBODY) {
            wasNoWorseNs = nowNs;
        } else if (nowNs - wasNoWorseNs > FULL_PATIENCE_NS && nowNs >= retryDueNs) {
            start(notFull, "its archive stays full", nowNs);
        }
    }

    /** A node whose room ends before this is full. */
    private long fullBefore() {
        return replica.end() + node.geometry().segmentBytes() / 2;
    }

    /** Only if a majority without this node may have that much room, as the successor would otherwise wait too. */
    private int successorWithRoom(long enough, boolean unheardMayHaveRoom, long nowNs) {
        int withRoom = 0;
        int unheard = 0;
        for (int peer = 0; peer < Membership.SLOTS; peer++) {
            if (roomEnd(peer) >= enough && quorum.isFit(peer, nowNs - timeoutNs)) {
                withRoom |= Membership.setOf(peer);
            } else if (unheardMayHaveRoom && peer != node.slot() && !quorum.isHeardSince(peer, nowNs - timeoutNs)) {
                unheard |= Membership.setOf(peer);
            }
        }
        int best = Ballot.NOBODY;
        for (int peer = 0; peer < Membership.SLOTS; peer++) {
            boolean hasMajority = node.members()
                    .hasMajorityIn(withRoom | (unheard & quorum.progress(peer).peersHeard()));
            if ((withRoom & Membership.setOf(peer)) != 0 && hasMajority) {
                best = best == Ballot.NOBODY || isBetter(peer, best, roomEnd(peer) > roomEnd(best)) ? peer : best;
            }
        }
        return best;
    }

    private long roomEnd(int follower) {
        return quorum.progress(follower).roomEnd();
    }

    /** The fit follower that has synced most. */
    private int bestSuccessor(long nowNs) {
        int best = Ballot.NOBODY;
        for (int peer = 0; peer < failures.length; peer++) {
            if (quorum.isFit(peer, nowNs - timeoutNs)
                    && (best == Ballot.NOBODY || isBetter(peer, best, quorum.durable(peer) > quorum.durable(best)))) {
                best = peer;
            }
        }
        return best;
    }

    private boolean isBetter(int peer, int other, boolean hasMore) {
        return failures[peer] == failures[other] ? hasMore : failures[peer] < failures[other];
    }

    private boolean diskIsSlow(long nowNs) {
        if (nowNs >= sampleDueNs) {
            slowSamples = replica.durable() < sampledCommit ? slowSamples + 1 : 0;
            sampledCommit = replica.commit();
            sampleDueNs = nowNs + SAMPLE_NS;
        }
        return slowSamples >= SLOW_SAMPLES
                || replica.commit() - replica.durable() > replica.terms.ring().capacity() / 2;
    }
}
