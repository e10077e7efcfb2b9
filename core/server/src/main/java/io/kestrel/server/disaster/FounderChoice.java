package io.kestrel.server.disaster;

import io.kestrel.client.status.NodeState;
import io.kestrel.consensus.LogEnd;
import io.kestrel.log.History;
import io.kestrel.server.peer.PeerHandshake;
import io.kestrel.server.replica.ForkCheck;
import io.kestrel.server.replica.MemberTracker;
import io.kestrel.server.replica.Replica;
import io.kestrel.server.replica.StartMode;
import io.kestrel.server.runtime.NodeContext;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Once it is clear that a loss must be accepted, waits for every copy that may be the longest, the cold tier's included, and says
 * whether this node has it. That node founds the new history.
 */
final class FounderChoice {
    /** An absent node may have the longest copy, and may only be slow to start. */
    static final long WAIT_FOR_ABSENT_NS = TimeUnit.SECONDS.toNanos(10);

    private static final Logger LOG = LoggerFactory.getLogger(FounderChoice.class);
    private static final long NOT_YET = Long.MAX_VALUE;

    private final NodeContext node;
    private final Replica replica;
    private final MemberTracker members;
    private final Announcer announcer;
    private final MemberSurvey survey;
    private final ForkCheck forkCheck;
    private final LossRefusals refusals;
    private final StartMode mode;
    /** The part of the wait for absent nodes that follows a copy from the cold tier, as the node must then hear its peers anew. */
    private final long waitAfterImportNs;

    /** By then, every member that runs has greeted this process. */
    private final long greetedByNs;

    private long stuckSinceNs = NOT_YET;
    private long chosenNs = NOT_YET;
    private boolean hasToldOfForkChecks;

    FounderChoice(
            NodeContext node,
            Replica replica,
            MemberTracker members,
            Announcer announcer,
            MemberSurvey survey,
            ForkCheck forkCheck,
            LossRefusals refusals,
            StartMode mode) {
        this.node = node;
        this.replica = replica;
        this.members = members;
        this.announcer = announcer;
        this.survey = survey;
        this.forkCheck = forkCheck;
        this.refusals = refusals;
        this.mode = mode;
        this.greetedByNs = node.nowNs() + 2 * PeerHandshake.renewalNs(node.settings());
        this.waitAfterImportNs = Math.min(WAIT_FOR_ABSENT_NS / 2, announcer.absentAfterNs());
    }

    /** There is no loss to accept for now, so any later wait starts afresh. */
    void cancel() {
        stuckSinceNs = NOT_YET;
        chosenNs = NOT_YET;
        forkCheck.request(LogEnd.EMPTY);
    }

    /** Throws if the node must first copy from the cold tier, or if it accepts the loss and the longest copy is unfit. */
    boolean fallsOnThisNode(Survivors survivors, boolean accepts, Supplier<Announcement> own, long nowNs) {
        if (survivors.areBehindTheStore() || survivors.awaitForkChecks()) {
            forkCheck.request(replica.committedEnd());
            if (!accepts && forkCheck.isOwed(replica.committedEnd())) {
                return false;
            }
        }
        if (survivors.commits().anyMatch(replica::tailContradicts)) {
            // It would otherwise pass for the longest copy. The peer has whatever of it was committed.
            replica.keepCopyOfTail(node.host().memory());
            replica.truncateTo(replica.commit());
            return false;
        }
        if (stuckSinceNs == NOT_YET && !absentMembers(survivors).isEmpty()) {
            LOG.warn("Waiting a moment for nodes {}, which may have a longer copy", absentMembers(survivors));
        }
        stuckSinceNs = Math.min(stuckSinceNs, nowNs);
        boolean isTime = hasHeardEveryMember(survivors, nowNs) || hasWaited(survivors, nowNs);
        if (survivors.areBehindTheStore()) {
            if (isTime && survivors.seesMoreInStore(own.get())) {
                LOG.warn(
                        "No node within reach has all that the cold tier has, so node {} starts again to copy it",
                        node.id());
                throw new ImportNeededException();
            }
            return false;
        }
        Optional<Integer> leftOut = leftOut(survivors);
        if (isTime && leftOut.isPresent() && accepts) {
            throw refusals.refusalToLeaveOut(leftOut.get());
        }
        if (survivors.awaitForkChecks()) {
            if (accepts && !hasToldOfForkChecks && nowNs - stuckSinceNs > announcer.absentAfterNs()) {
                hasToldOfForkChecks = true;
                LOG.warn(
                        "Waiting for a node whose log has not been found to agree with the cold tier; see the other nodes' logs");
            }
            return false;
        }
        Announcement longest = survivors.longest();
        Announcement damaged = survivors.damagedCopy().orElse(null);
        if (isTime && damaged != null && accepts) {
            throw refusals.refusalOf(damaged);
        }
        return isTime
                && damaged == null
                && leftOut.isEmpty()
                && longest.node() == node.id()
                && replica.durable() == replica.end();
    }

    /**
     * For the node on which the choice has fallen: whether an offer to accept the loss has come since. An operator may take the offer back
     * during the wait by stopping its node, which then still counts as present for a while.
     */
    boolean isStillOffered(Survivors survivors, long nowNs) {
        chosenNs = Math.min(chosenNs, nowNs);
        return survivors.present().stream()
                .anyMatch(
                        it -> it.acceptsLoss() && (it.node() == node.id() || announcer.heardNs(it.slot()) > chosenNs));
    }

    /** Whether this node may let a peer found the history. That peer does not wait for members that only this node knows of, or hear them. */
    boolean hasCountedForPeers(Survivors survivors, long nowNs) {
        return (survey.silent().stream().allMatch(members::isKnownToPeers) || hasWaited(survivors, nowNs))
                && leftOut(survivors).isEmpty();
    }

    private boolean hasWaited(Survivors survivors, long nowNs) {
        long waitNs = mode.has(StartMode.Flag.IMPORTS)
                ? waitAfterImportNs
                : WAIT_FOR_ABSENT_NS - (survivors.areBehindTheStore() ? waitAfterImportNs : 0);
        return stuckSinceNs != NOT_YET && nowNs - stuckSinceNs >= waitNs;
    }

    /**
     * The ID of a node that is none of the next voters, and may hold more than they do. A survey's answer has no epochs, so an
     * uncommitted tail is no proof that a voter has what that node has committed.
     */
    private Optional<Integer> leftOut(Survivors survivors) {
        History history = replica.history();
        long committed = history.positionOf(survivors.committedEnd());
        long end = history.positionOf(survivors.longest().log().position());
        return survivors
                .uncountedWithMore()
                .map(Announcement::node)
                .or(() -> survey.ofThisHistory()
                        .filter(state -> !survivors.accountsFor(state.node())
                                && (state.commit() > committed || state.durable() > end))
                        .map(NodeState::node)
                        .findFirst());
    }

    /** Voters that have lost their disks know of no standby until it greets them, and it may hold all that they have lost. */
    private boolean hasHeardEveryMember(Survivors survivors, long nowNs) {
        return survivors.present().size() + survivors.others().size()
                        >= members.latest().members().size()
                && survey.silent().isEmpty()
                && nowNs >= greetedByNs;
    }

    /** The IDs of the absent voters, and of every other node that is silent though a log or the cluster file names it. */
    List<Integer> absentMembers(Survivors survivors) {
        return Stream.concat(
                        absent(survivors.nonces()).stream(),
                        survey.silent().stream().filter(id -> !survivors.accountsFor(id)))
                .distinct()
                .toList();
    }

    /** The IDs of the voters whose slots have no nonce. */
    List<Integer> absent(List<Long> nonces) {
        return IntStream.range(0, nonces.size())
                .filter(slot -> node.members().isVoter(slot) && nonces.get(slot) == 0)
                .mapToObj(node.members()::idAt)
                .toList();
    }
}
