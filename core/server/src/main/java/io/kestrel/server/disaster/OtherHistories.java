package io.kestrel.server.disaster;

import io.kestrel.consensus.Election;
import io.kestrel.consensus.LogEnd;
import io.kestrel.log.DiskState;
import io.kestrel.log.History;
import io.kestrel.server.replica.Replica;
import io.kestrel.server.runtime.NodeContext;
import java.util.Comparator;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides for a {@link LossAcceptance} whether its node joins a history that peers announce, stays in its own, or must stop. */
final class OtherHistories {
    enum Action {
        STAY,
        /** Join as one of the founders. */
        TAKE_INVITATION,
        /** Join as a lost disk does. */
        JOIN,
        /** Likewise, to give a majority to a history that the peer has not seen begin. */
        COMPLETE_FOUNDING,
        /** Join as a lost disk does, but keep the log, on which that history was founded. An absent node may have gone on from it. */
        SUPPLY_FOUNDING_LOG,
        STOP
    }

    /** @param peer announced the other history; null if the node stays */
    record Decision(Action action, Announcement peer) {}

    private static final Logger LOG = LoggerFactory.getLogger(OtherHistories.class);
    private static final Decision STAY = new Decision(Action.STAY, null);
    private static final long NOT_YET = Long.MAX_VALUE;

    private final NodeContext node;
    private final Replica replica;
    private final Election election;
    private final Announcer announcer;

    private long splitSinceNs = NOT_YET;
    private boolean hasToldOfLaterHistory;

    OtherHistories(NodeContext node, Replica replica, Election election, Announcer announcer) {
        this.node = node;
        this.replica = replica;
        this.election = election;
        this.announcer = announcer;
    }

    /**
     * For a node without a leader.
     *
     * @param nonce an invitation to this node names it
     * @param accepts whether the node has been told to accept a loss
     */
    Decision meet(
            List<Announcement> others,
            Survivors survivors,
            long nonce,
            boolean accepts,
            boolean hasLostBallot,
            long nowNs) {
        Announcement invitation = others.stream()
                .filter(other -> invites(other, survivors, nonce))
                .findFirst()
                .orElse(null);
        Announcement foremost = others.stream()
                .filter(other -> other.hasLeader()
                        || other.history().id() > replica.history().id())
                .max(Comparator.comparing(Announcement::hasLeader)
                        .thenComparingLong(other -> other.history().id())
                        .thenComparing(other -> other.log().equals(LogEnd.founding(other.history()))))
                .orElse(null);
        if (invitation != null) {
            return new Decision(Action.TAKE_INVITATION, invitation);
        }
        if (foremost == null || announcer.hearsOfLeaderIn(replica.history(), nowNs)) {
            splitSinceNs = NOT_YET;
            return STAY;
        }
        long holders = others.stream()
                .filter(other -> other.history().equals(foremost.history()) && other.disk() == DiskState.INTACT)
                .count();
        boolean isNeedless = foremost.hasLeader() || holders >= node.members().majoritySize();
        if (holdsNothing() || (isNeedless && (hasLostBallot || hasForgottenItsHistory()))) {
            return new Decision(Action.JOIN, foremost);
        }
        // Two disks of the old history may come back and elect each other. That is no reason to give up a later one.
        boolean isOutdone = foremost.history().id() > replica.history().id()
                || !replica.history().isBegunBy(replica.commit());
        if (foremost.hasLeader() && isOutdone) {
            return new Decision(Action.STOP, foremost);
        }
        return endSplit(foremost, survivors, accepts, nowNs);
    }

    /** A fellow founder that restarts misses its invitation, and neither history may then have a majority. */
    private Decision endSplit(Announcement other, Survivors survivors, boolean accepts, long nowNs) {
        if (survivors.areAMajority()) {
            splitSinceNs = NOT_YET;
            return STAY;
        }
        if (splitSinceNs == NOT_YET) {
            LOG.warn(
                    "Node {} is of another history, and neither has a majority; if that lasts, see `kestrel status`",
                    other.node());
            splitSinceNs = nowNs;
        }
        LogEnd founding = LogEnd.founding(other.history());
        if (accepts && other.log().isBehind(founding) && hasFoundingLogOf(other.history())) {
            return new Decision(Action.SUPPLY_FOUNDING_LOG, other);
        }
        boolean losesNothing = other.log().equals(founding)
                && !other.log().isBehind(replica.logEnd())
                && replica.commit()
                        <= other.history()
                                .sharedEnd(replica.history(), replica.logEnd().epoch());
        boolean joins = accepts && losesNothing && nowNs - splitSinceNs >= FounderChoice.WAIT_FOR_ABSENT_NS;
        return joins ? new Decision(Action.COMPLETE_FOUNDING, other) : STAY;
    }

    /** As when the founder has lost its disk while the others copied from it, and has been restored from the same backup. */
    private boolean hasFoundingLogOf(History history) {
        return replica.logEnd().equals(LogEnd.founding(history))
                && history.sharedEnd(replica.history(), history.epoch()) == history.end();
    }

    /**
     * A founder that could not hear the longest copy is not followed by a node that can. Nor does a node go back to a history
     * that never began, whose other founders still name it until they have followed it into the next.
     */
    private boolean invites(Announcement other, Survivors survivors, long nonce) {
        return other.founding().founder(node.slot()) == nonce
                && (other.hasLeader()
                        || other.history().id() > replica.history().id())
                && survivors
                        .commits()
                        .allMatch(commit -> commit.position() <= other.history().end());
    }

    /** A node that runs in a later history is not absent, and has more than any log of this one. */
    boolean hearsOfLaterHistory(long nowNs) {
        List<Integer> later = announcer.ofOtherHistories(replica.history(), nowNs).stream()
                .filter(other -> other.history().id() > replica.history().id()
                        && other.history().isBegunBy(other.commit().position()))
                .map(Announcement::node)
                .toList();
        if (!later.isEmpty() && !hasToldOfLaterHistory) {
            hasToldOfLaterHistory = true;
            LOG.warn(
                    "Nodes {} have a later history than this folder, so no loss is accepted from it; keep it aside, and start"
                            + " this node on an empty one. To give those nodes up instead, stop them",
                    later);
        }
        return !later.isEmpty();
    }

    boolean holdsNothing() {
        return replica.logEnd().equals(LogEnd.EMPTY) && !replica.logBreak().hasRemains();
    }

    boolean hasForgottenItsHistory() {
        return election.voter().state().lacksHistoryOf(replica.logEnd());
    }
}
