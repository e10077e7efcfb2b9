package io.kestrel.server.replication;

import io.kestrel.consensus.Election;
import io.kestrel.consensus.LogEnd;
import io.kestrel.consensus.VoterState;
import io.kestrel.server.peer.PeerChannel;
import io.kestrel.server.replica.Replica;
import io.kestrel.server.runtime.NodeContext;
import io.kestrel.transport.wire.MatchDecoder;
import io.kestrel.transport.wire.ProbeEncoder;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes a follower's log a prefix of its leader's, by asking where the two part. Only the latest answer counts. */
final class LogMatcher {
    /** The token of the answer that a new leader sends without a probe, for a log that ends in the same epoch as its own did. */
    static final long UNASKED = 0;

    private static final Logger LOG = LoggerFactory.getLogger(LogMatcher.class);
    /** Time for a leader whose own copy is damaged to find that out, and for other sources to be tried. */
    private static final long UNJOINED_NS = TimeUnit.SECONDS.toNanos(2);

    private final NodeContext node;
    private final Replica replica;
    private final PeerChannel peers;
    private final CatchUp catchUp;
    private final VoterState voter;
    private final int leader;
    private final int epoch;

    private long token;
    private boolean probeOwed = true;
    private boolean hasTakenAnswer;
    /** Where the log ended when it was taken to match without the leader's word; negative if it was not. */
    private long assumedEnd = -1;

    private long refutedEnd = -1;
    /** Where the log ended when a batch last failed to join it, and since when batches have failed there. */
    private long unjoinedEnd = -1;

    private long unjoinedSinceNs;
    private boolean hasWarned;
    private boolean hasRefused;

    LogMatcher(NodeContext node, Replica replica, PeerChannel peers, CatchUp catchUp, Election election) {
        this.catchUp = catchUp;
        this.node = node;
        this.replica = replica;
        this.peers = peers;
        this.voter = election.voter();
        this.leader = election.leader();
        this.epoch = election.epoch();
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
                    .lastEpoch(replica.replicatedState.epochs().last());
            peers.send(leader);
        }
    }

    /**
     * Each round drops the epochs that the leader lacks. Returns true once both logs end in one that they share.
     *
     * @param leaderMayBeOld its log has yet to be compared with the cold tier, so nothing committed is given up on its word
     */
    boolean cutTo(MatchDecoder match, boolean leaderMayBeOld, long nowNs) {
        if (!replica.isSettled() || !isCurrent(match)) {
            return false;
        }
        catchUp.keepToStream(match.streamId());
        LogEnd own = replica.replicatedState.epochs().through(match.sharedEpoch(), replica.end());
        // The leader has forgotten the epochs in which this log ends, so only the checksum chain can show that the two
        // join. What this node knows to be committed is in every leader's log.
        boolean isForgotten = match.sharedEpoch() == 0
                && replica.commit() <= match.sharedEnd()
                && replica.commit() > replica.oldest()
                && replica.commit() >= replica.terms.floor()
                && replica.end() != refutedEnd;
        own = isForgotten ? replica.committedEnd() : own;
        long shared = Math.min(own.position(), match.sharedEnd());
        if (leaderMayBeOld && shared < replica.commit() && replica.commit() > replica.oldest()) {
            if (!hasWarned) {
                LOG.warn(
                        "Node {} has more committed than its leader shows, which may be an old copy; it keeps its log, and"
                                + " waits until the leader's has been compared with the cold tier",
                        node.id());
            }
            hasWarned = true;
            return false;
        }
        if (match.sharedEpoch() != 0 && shared < replica.provenCommit()) {
            refuse(shared);
            return false;
        }
        boolean empty = replica.logEnd().equals(LogEnd.EMPTY);
        // Recovery believes its first segment to be committed, which is wrong if the disk lost the writes to it.
        boolean wasMisled = !replica.hasStanding() && shared < replica.commit();
        boolean isOfUse = !empty && !own.equals(LogEnd.EMPTY) && !wasMisled;
        long oldest = catchUp.leaderSuppliesFrom(match);
        long start = isOfUse && shared >= oldest ? oldest : catchUp.freshStart(match, nowNs);
        if (start == CatchUp.UNDECIDED) {
            return false;
        }
        long supplied = Math.min(start, oldest);
        boolean startsAfresh =
                empty ? replica.end() < supplied || replica.end() > start : !isOfUse || shared < supplied;
        if (startsAfresh && replica.replicatedState.members().latest() != null && !voter.mayDropLogOnceSaved()) {
            probeOwed = true;
            return false;
        }
        if (!startsAfresh && !empty && shared < replica.commit()) {
            refuse(shared);
            return false;
        }
        take(match);
        if (startsAfresh) {
            replica.restartAt(start);
        } else if (!empty && shared < replica.end()) {
            // The leader's end is a batch's end in this log too only if both mean the same epoch.
            replica.truncateTo(own.epoch() == match.sharedEpoch() ? shared : own.position());
            return false;
        }
        assumedEnd = isForgotten ? replica.end() : -1;
        return true;
    }

    /** What came next does not join the log. Returns true if the match rested on that, and so must be made again. */
    boolean isRefuted() {
        boolean isRefuted = replica.end() == assumedEnd && !replica.logEnd().equals(LogEnd.EMPTY);
        refutedEnd = isRefuted ? assumedEnd : refutedEnd;
        probeOwed |= isRefuted;
        if (replica.end() != unjoinedEnd) {
            unjoinedEnd = replica.end();
            unjoinedSinceNs = node.nowNs();
        } else if (!isRefuted && replica.provenCommit() > 0 && node.nowNs() - unjoinedSinceNs >= UNJOINED_NS) {
            refuse(replica.end());
        }
        return isRefuted;
    }

    /** Whether no peer has what this log needs next. */
    boolean isOvertaken(MatchDecoder match, long nowNs) {
        return catchUp.leaderSuppliesFrom(match) > replica.end()
                && catchUp.freshStart(match, nowNs) > replica.end()
                && take(match);
    }

    private void refuse(long differsFrom) {
        if (!hasRefused) {
            LOG.error(
                    "Node {} has the stream committed up to position {}, and its leader's differs from position {} at the latest. Either the"
                            + " others run on old copies, or somebody has changed a folder. It keeps its log, and does not join them."
                            + " Only if their folders are old, stop them, keep those aside, and"
                            + " accept the loss with this folder and empty ones; or, to give this folder's messages up, start it on an empty one",
                    node.id(),
                    replica.history().positionOf(replica.hasStanding() ? replica.commit() : replica.provenCommit()),
                    replica.history().positionOf(differsFrom));
        }
        hasRefused = true;
    }

    /** An answer that was not asked for counts only if it is the one that the first probe would get. */
    private boolean isCurrent(MatchDecoder match) {
        int lastEpoch = replica.replicatedState.epochs().last();
        return match.token() == token
                || (match.token() == UNASKED && !hasTakenAnswer && lastEpoch != 0 && match.sharedEpoch() == lastEpoch);
    }

    private boolean take(MatchDecoder match) {
        if (!isCurrent(match)) {
            return false;
        }
        hasTakenAnswer = true;
        token++;
        probeOwed = true;
        return true;
    }
}
