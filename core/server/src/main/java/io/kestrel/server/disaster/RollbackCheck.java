package io.kestrel.server.disaster;

import io.kestrel.consensus.Election;
import io.kestrel.consensus.LogEnd;
import io.kestrel.consensus.Membership;
import io.kestrel.consensus.Vouching;
import io.kestrel.log.DiskState;
import io.kestrel.log.StreamId;
import io.kestrel.server.peer.PeerHandshake;
import io.kestrel.server.replica.Replica;
import io.kestrel.server.runtime.Identity;
import io.kestrel.server.runtime.NodeContext;
import java.util.List;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds out from the standbys and the readers whether the voters' volumes have been rolled back, which to the voters themselves looks like a power loss.
 *
 * <p>The check lasts from a start that no witness bears out until a leader has admitted the node. The node first gives the others time
 * to speak, and then helps to elect no log that lacks what a standby has committed, or a reader has proven to be committed. That refuses no
 * rightful leader, which has all that is committed. If every voter lacks it, the node marks its disk as {@code --from-backup} would have.
 * While a voter is silent, the others may only lag, so they save a reader's proof instead: the reader may be gone by their next start.
 */
final class RollbackCheck {
    private static final Logger LOG = LoggerFactory.getLogger(RollbackCheck.class);
    private static final long NOT_YET = Long.MAX_VALUE;

    private final NodeContext node;
    private final Replica replica;
    private final Election election;
    private final long absentAfterNs;
    /** A reader, or a standby that is newer than this folder, is unknown until it greets the node. Whoever vouches for a disk says that there is none. */
    private final long waitForUnknownNs;

    private final long history;

    private long startNs = NOT_YET;
    private boolean isOwed;
    private boolean hasListened;
    /** The announcement of the standby that has committed the most; null if none has answered. */
    private Announcement furthest;

    private long lackingSinceNs = NOT_YET;
    private boolean hasReported;
    private long savedProof;

    RollbackCheck(NodeContext node, Replica replica, Election election, long absentAfterNs) {
        this.node = node;
        this.replica = replica;
        this.election = election;
        this.absentAfterNs = absentAfterNs;
        this.waitForUnknownNs = replica.hasStanding() ? 0 : PeerHandshake.renewalNs(node.settings());
        this.history = replica.history().id();
        // Beside a newly formatted folder, a standby is of an earlier stream.
        this.isOwed = (replica.replicatedState.streamId() != StreamId.UNKNOWN || history != 0) && !isSettled();
        this.savedProof = replica.savedProof();
        node.provenCommit().raise(identity(), savedProof);
    }

    /** Whether this node must not help to elect that log, at least for now. */
    boolean objectsTo(LogEnd log) {
        return isOwed && !isSettled() && (!hasListened || lacksCommits(log));
    }

    /** A reader may reach only one node, but a majority must mark their disks. A node that ignores proofs passes none on. */
    long provenEndToPassOn() {
        return isOwed && !isSettled() ? provenEnd() : 0;
    }

    /** Takes the nodes of this history that answer, this one included. */
    void review(List<Announcement> answering, long nowNs) {
        isOwed &= !isSettled();
        if (!isOwed) {
            return;
        }
        Identity identity = identity();
        answering.stream()
                .filter(it -> it.streamId() == identity.stream())
                .forEach(it -> node.provenCommit().raise(identity, it.provenEnd()));
        Membership members = node.members();
        List<Announcement> standbys =
                answering.stream().filter(it -> members.isStandby(it.slot())).toList();
        for (Announcement standby : standbys) {
            furthest = standby.committedEnd() > (furthest == null ? 0 : furthest.committedEnd()) ? standby : furthest;
        }
        boolean haveAllAnswered = standbys.size()
                == IntStream.range(0, Membership.SLOTS)
                        .filter(members::isStandby)
                        .count();
        startNs = Math.min(startNs, nowNs);
        hasListened |= nowNs - startNs >= (haveAllAnswered ? waitForUnknownNs : absentAfterNs);
        judge(answering.stream().filter(it -> members.isVoter(it.slot())).toList(), nowNs);
    }

    /** A voter's announcement may be older than the standby's, so the lack must outlast every announcement. */
    private void judge(List<Announcement> voters, long nowNs) {
        boolean isLacking = node.isVoter() && voters.stream().allMatch(it -> !it.hasLeader() && lacksCommits(it.log()));
        lackingSinceNs = isLacking ? Math.min(lackingSinceNs, nowNs) : NOT_YET;
        if (!isLacking || nowNs - lackingSinceNs < absentAfterNs) {
            return;
        }
        if (!hasReported) {
            hasReported = true;
            report(voters);
        }
        if (provenEnd() > Math.max(savedProof, replica.end())) {
            savedProof = provenEnd();
            replica.saveProof(savedProof);
        }
        // Any minority may lag, so the lack shows a rollback only if the disks that seem intact are a majority.
        long intact =
                voters.stream().filter(it -> it.disk() == DiskState.INTACT).count();
        DiskState disk = election.voter().state().disk();
        if (voters.size() == Integer.bitCount(node.members().voters())
                && intact >= node.members().majoritySize()
                && disk == DiskState.INTACT) {
            replica.loseStanding();
            election.startOver(election.voter().state().with(DiskState.LOST), nowNs);
        }
    }

    private void report(List<Announcement> voters) {
        if (voters.stream().allMatch(it -> lacksStandbysCommits(it.log()))) {
            LOG.warn(
                    "Standby {} has the stream committed up to position {}, and no voter that answers has, so none of them may lead. Start the"
                            + " voters that are down, on their latest folders. If there are none, accept the loss with --voters, and name that standby there",
                    furthest.node(),
                    replica.history().positionOf(furthest.committedEnd()));
        } else {
            LOG.warn(
                    "A relay or subscriber has proven that the stream was committed up to position {}, and no voter that answers has that much, so"
                            + " none of them may lead. Start the voters that are down, on their latest folders. If there are none, start"
                            + " each node with --from-backup, and accept the loss",
                    replica.history().positionOf(provenEnd()));
        }
    }

    private boolean lacksCommits(LogEnd log) {
        return lacksStandbysCommits(log) || log.position() < provenEnd();
    }

    private long provenEnd() {
        return node.provenCommit().endIn(identity());
    }

    private Identity identity() {
        return node.identity(replica.replicatedState.streamId(), history);
    }

    private boolean lacksStandbysCommits(LogEnd log) {
        return furthest != null
                && (log.position() < furthest.committedEnd()
                        || log.epoch() < furthest.commit().epoch());
    }

    private boolean isSettled() {
        return (replica.hasStanding() && replica.vouching() == Vouching.NONE)
                || replica.history().id() != history;
    }
}
