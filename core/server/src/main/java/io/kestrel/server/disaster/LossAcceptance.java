package io.kestrel.server.disaster;

import io.kestrel.archive.Retention;
import io.kestrel.client.KestrelException;
import io.kestrel.client.status.NodeState;
import io.kestrel.consensus.Election;
import io.kestrel.consensus.LogEnd;
import io.kestrel.consensus.Membership;
import io.kestrel.consensus.RevokedKeys;
import io.kestrel.log.DiskState;
import io.kestrel.log.History;
import io.kestrel.log.MemberList;
import io.kestrel.server.peer.PeerChannel;
import io.kestrel.server.replica.ForkCheck;
import io.kestrel.server.replica.Founding;
import io.kestrel.server.replica.MemberTracker;
import io.kestrel.server.replica.NodeStorage;
import io.kestrel.server.replica.Replica;
import io.kestrel.server.replica.StartMode;
import io.kestrel.server.retention.HeldRanges;
import io.kestrel.server.runtime.NodeContext;
import io.kestrel.transport.wire.ExpiryAnnouncementDecoder;
import io.kestrel.transport.wire.RevocationsDecoder;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts a new {@link History} when the operator has accepted a loss, and joins or refuses one that a peer announces.
 *
 * <p>The node with the longest log founds it, and names those that are present as its fellow founders. They are in good
 * standing at once, as none has promised anything in that history yet, and only a log that reaches its start may stand
 * for election. Later, only an empty disk may join: any other could hold messages that were given up for lost.
 *
 * <p>Until it is clear that the cluster cannot go on, the flag changes nothing on the disk. Only then, and only if no
 * node has as much, is the cold tier's end copied.
 *
 * <p>A founder may die before anyone has joined it, so a history binds others only once it has a leader. A node that has a
 * leader of its own gives way to nobody.
 *
 * <p>The operator may name other voters for the new history, as when standbys take over from a lost site. Then those nodes take
 * the voters' place in all of this, and each of them must be present and have been given the same names.
 */
public final class LossAcceptance {
    private static final Logger LOG = LoggerFactory.getLogger(LossAcceptance.class);

    private final NodeContext node;
    private final Replica replica;
    private final Election election;
    private final PeerChannel peers;
    private final Announcer announcer;
    private final MemberSurvey survey;
    private final LossRefusals refusals;
    private final OtherHistories otherHistories;
    private final FounderChoice founderChoice;
    private final RollbackCheck rollbackCheck;
    private final NodeStorage storage;
    private final StartMode mode;
    private final MemberTracker members;
    private final ForkCheck forkCheck;
    private final long highestHistory;

    private final Consumer<String> stop;

    private boolean accepts;
    /** Whether it tells its peers so, which with nodes absent takes more than a flag that may have been forgotten. */
    private boolean offersToAccept;

    private String lastReasonToWait;
    /** Its ballot file was missing or damaged, so nothing says which history its log is of. */
    private boolean hasLostBallot;

    /** An invitation names this, so it is void once the node has had a leader, under whom its log may have grown. */
    private long nonce;

    private boolean hasHadLeader = true;
    /** Of the history that it has joined, with the flag, to give it a majority. */
    private Founding completing = Founding.UNSEEN;

    private LogEnd stored;
    private long knownEnd;
    private Founding founding;
    private boolean awaitsStanding;
    private boolean announcedLeader;
    /** Whether two announcements in a row had a leader. */
    private boolean hasKeptLeader;

    /** {@code stop} marks the disk as lost, and ends the node with that message. */
    public LossAcceptance(
            NodeContext node,
            NodeStorage storage,
            Replica replica,
            Election election,
            PeerChannel peers,
            StartMode mode,
            ForkCheck forkCheck,
            Consumer<String> stop) {
        this.node = node;
        this.replica = replica;
        this.election = election;
        this.peers = peers;
        this.announcer = new Announcer(node, peers);
        this.storage = storage;
        this.mode = mode;
        this.members = storage.members;
        this.forkCheck = forkCheck;
        this.highestHistory =
                Math.max(storage.cold.highestHistory(), mode.lastLoss().id());
        this.refusals = new LossRefusals(node, storage, replica, mode);
        this.otherHistories = new OtherHistories(node, replica, election, announcer);
        this.survey = new MemberSurvey(node, peers.network, replica, members, announcer.absentAfterNs());
        this.founderChoice = new FounderChoice(node, replica, members, announcer, survey, forkCheck, refusals, mode);
        this.rollbackCheck = new RollbackCheck(node, replica, election, announcer.absentAfterNs());

        this.stop = stop;
        this.hasLostBallot = storage.identity.found() == null;
        this.knownEnd = storage.knownEnd();
        this.stored = storage.cold.ahead();
        this.founding = Founding.of(storage.founders.read(), storage.history());
        storage.expiryOrders.onFounding(storage.history().id(), founding.expiry(), founding.absent());
        if (mode.acceptsLoss()) {
            LOG.warn(
                    "Node {} will start a new history if the cluster cannot go on otherwise; looking for its peers",
                    node.id());
            setAccepts(true);
        }
    }

    /** Takes the open datagram. Returns false if it is malformed. */
    public boolean onAnnouncement(int type, long nowNs) {
        if (type == RevocationsDecoder.TEMPLATE_ID) {
            replica.replicatedState.revokedKeys().remember(announcer.readRevoked());
            return true;
        }
        return type == ExpiryAnnouncementDecoder.TEMPLATE_ID ? announcer.onExpiryPart() : announcer.onDatagram(nowNs);
    }

    /** A leader of this node's history has committed that far. */
    public void onLeader(long commit) {
        members.onLeader();
        hasLostBallot = false;
        hasHadLeader = true;
        knownEnd = Math.max(knownEnd, commit);
    }

    /** A bit for each peer that has lately announced that it is in good standing in this history. */
    public int peersInStanding(long nowNs) {
        return announcer.inStanding(replica.history(), nowNs);
    }

    /** See {@link RollbackCheck}. */
    public boolean mayBeRolledBack(LogEnd log) {
        return rollbackCheck.objectsTo(log);
    }

    public void poll(long nowNs) {
        if (election.phase() == Election.Phase.LEADER) {
            members.onLeader();
            hasHadLeader = true;
        }
        if (accepts) {
            survey.poll(nowNs);
        }
        if (!replica.isSettled()) {
            return;
        }
        if (awaitsStanding
                && election.voter().state().admissions().of(node.slot()) == 0
                && election.voter().gainStandingOnceSaved()) {
            replica.gainStanding();
        }
        awaitsStanding = false;
        if (announcer.isDue(election.hasLiveLeader(nowNs), nowNs)) {
            nonce = hasHadLeader ? node.host().random().nextLong() | 1 : nonce;
            hasHadLeader = false;
            Announcement own = announcement(nowNs);
            hasKeptLeader = announcedLeader && own.hasLeader();
            announcedLeader = own.hasLeader();
            announceRevoked(own, nowNs);
            announcer.announce(own, peer -> !refusals.holdsWhatWasGivenUp(peer), nowNs);
            refusals.requireUsableCopy(nowNs);
            List<Announcement> answering = announcer.present(own, nowNs);
            rollbackCheck.review(answering, nowNs);
            Survivors survivors =
                    Survivors.of(answering, node.id(), nextVoters(), it -> it.namedVoters() == own.namedVoters());
            if (own.hasLeader() || !meet(announcer.ofOtherHistories(own.history(), nowNs), survivors, nowNs)) {
                boolean canGoOn = Survivors.of(answering, node.id(), node.members(), _ -> true)
                        .canGoOn();
                review(survivors, canGoOn, nowNs);
            }
        }
    }

    private Membership nextVoters() {
        return members.proposed() == null ? node.members() : new Membership(members.proposed());
    }

    private boolean namesVoters() {
        return members.proposed() != null;
    }

    /** A log of another history may lack any of them, even one that this node does not know to be committed. */
    private void announceRevoked(Announcement own, long nowNs) {
        RevokedKeys revoked = replica.replicatedState.revokedKeys();
        boolean isOfOne = announcer.ofOtherHistories(own.history(), nowNs).isEmpty();
        announcer.announceRevoked(isOfOne ? revoked.unlogged() : revoked.all());
    }

    private Announcement announcement(long nowNs) {
        return new Announcement(
                node.id(),
                nonce,
                replica.logEnd(),
                replica.committedEnd(),
                knownEnd,
                replica.logBreak(),
                node.host().wallClock().nanoTime(),
                election.voter().state().disk(),
                replica.hasStanding(),
                election.hasLiveLeader(nowNs),
                offersToAccept,
                election.voter().state().history(),
                founding,
                accepts ? stored : LogEnd.EMPTY,
                forkCheck.isOwed(replica.committedEnd()),
                highestHistory,
                namesVoters() ? nextVoters().voters() : 0,
                replica.replicatedState.streamId(),
                rollbackCheck.provenEndToPassOn(),
                new UndoneOrder(
                        storage.knownOrderEnd(),
                        election.hasLiveLeader(nowNs) ? HeldRanges.NONE : storage.held(),
                        accepts ? mode.expired() : StartMode.Expired.UNSTATED));
    }

    /** For a node without a leader. Returns whether it has joined another history, or must stop because of one. */
    private boolean meet(List<Announcement> others, Survivors survivors, long nowNs) {
        OtherHistories.Decision decision = otherHistories.meet(others, survivors, nonce, accepts, hasLostBallot, nowNs);
        Announcement peer = decision.peer();
        switch (decision.action()) {
            case STAY -> {}
            case TAKE_INVITATION -> joinAsFounder(peer.history(), peer.founding(), survivors, nowNs);
            case JOIN -> joinUninvited(peer.history(), false, nowNs);
            case COMPLETE_FOUNDING -> {
                completing = peer.founding();
                joinUninvited(peer.history(), false, nowNs);
            }
            case SUPPLY_FOUNDING_LOG -> joinUninvited(peer.history(), true, nowNs);
            case STOP ->
                stop.accept(
                        "The cluster has gone on without this disk, in a new history or past one that only this node began; keep this folder"
                                + " aside, as it may hold messages that were lost, and start the node on an empty one.");
        }
        return decision.action() != OtherHistories.Action.STAY;
    }

    private void review(Survivors survivors, boolean canGoOn, long nowNs) {
        // One heartbeat alone shows no leader: it may have been on its way since before the loss.
        boolean isNeedless = (canGoOn && (survivors.present().size() > 1 || hasKeptLeader))
                || survey.ofThisHistory().anyMatch(NodeState::confirmed);
        if (accepts && isNeedless) {
            LOG.warn(
                    "The cluster can go on as it is, so --accept-loss changes nothing; leave it out of the next start");
            setAccepts(false);
            if (election.voter().state().disk() == DiskState.RESTORED) {
                election.startOver(election.voter().state().with(DiskState.LOST), nowNs);
            }
        }
        if (accepts && !canGoOn) {
            survivors.present().forEach(refusals::requireNothingGivenUp);
        }
        boolean isForbidden = !canGoOn && survey.forbidsLoss();
        UndoneOrder undone = UndoneOrder.of(survivors);
        if (accepts && !canGoOn && !isForbidden && survivors.areAMajority()) {
            undone.requireAnswer(replica.history());
        }
        boolean isWilling = accepts && !isForbidden && !storage.awaitsRollCall() && mayGiveUpAbsent(survivors);
        offersToAccept = isWilling && founderChoice.hasCountedForPeers(survivors, nowNs);
        boolean areEnough = survivors.members().isVoter(node.slot())
                && (namesVoters() ? survivors.areEveryone() : survivors.areAMajority());
        if (canGoOn
                || isForbidden
                || !(isWilling || survivors.anyAcceptsLoss())
                || !areEnough
                || undone.lacksAnswer()
                || otherHistories.hearsOfLaterHistory(nowNs)) {
            founderChoice.cancel();
            return;
        }
        if (founderChoice.fallsOnThisNode(survivors, accepts, () -> announcement(nowNs), nowNs)
                && founderChoice.isStillOffered(survivors, nowNs)) {
            if (otherHistories.hasForgottenItsHistory()) {
                throw new KestrelException(
                        "This log goes on past an earlier loss, and without its own file named ballot its"
                                + " positions are unknown; put that file back, or start the node on an empty folder.");
            }
            survivors.present().forEach(refusals::requireNoEndInAHole);
            History next = HistoryStart.after(replica, survivors, node);
            Founding how = new Founding(
                    survivors.nonces(),
                    survivors.longest().disk() == DiskState.RESTORED,
                    null,
                    undone.choice(Retention.expirableEnd(node.geometry(), next.start())));
            joinAsFounder(next, how, survivors, nowNs);
        }
    }

    private boolean mayGiveUpAbsent(Survivors survivors) {
        List<Integer> absent = founderChoice.absentMembers(survivors);
        String reason =
                absent.isEmpty() || completesAnUnusedHistory(survivors) ? null : reasonToWaitFor(absent, survivors);
        if (reason != null && survivors.areAMajority() && !reason.equals(lastReasonToWait)) {
            lastReasonToWait = reason;
            LOG.warn("{}", reason);
        }
        return reason == null;
    }

    /**
     * Then the absent nodes were given up at that founding, and cannot have gained anything since. A history's first commit takes a
     * majority of founders, so too few may be left beside those whose intact logs have nothing of it.
     */
    private boolean completesAnUnusedHistory(Survivors survivors) {
        LogEnd start = LogEnd.founding(replica.history());
        IntPredicate hasNothingOfIt = slot -> survivors.present().stream()
                .anyMatch(it -> it.slot() == slot && it.disk() == DiskState.INTACT && !start.isBehind(it.log()));
        return completing.founders().stream().anyMatch(founder -> founder != 0)
                && !survivors
                        .members()
                        .hasMajorityThat(slot -> completing.founder(slot) != 0 && !hasNothingOfIt.test(slot))
                && founderChoice.absent(completing.founders()).containsAll(founderChoice.absent(survivors.nonces()));
    }

    /** Null if those nodes may be given up. */
    private String reasonToWaitFor(List<Integer> absent, Survivors survivors) {
        // The voters that --voters leaves out may have no hosts left on which to be started.
        boolean takesOverFromStore = namesVoters() && !stored.equals(LogEnd.EMPTY);
        if (!survivors.knowTheirHistory() && !takesOverFromStore) {
            return "Every folder within reach was empty, so this waits for nodes " + absent
                    + "; if their disks are gone too, start them on empty folders";
        }
        long present = StartMode.historyToName(replica.history().id(), mode.lastLoss());
        if (mode.lostHistory() != present) {
            return "A loss has been accepted before, so this one waits for nodes " + absent
                    + "; to give them up, start with --accept-loss=" + present;
        }
        List<Integer> unlisted = absent.stream()
                .filter(id -> !namesVoters() && members.latest().isVoter(id) && members.isOnlyInLog(id))
                .toList();
        return unlisted.isEmpty()
                ? null
                : "This waits for the voters " + unlisted + ", whose addresses are only in the log, and may be another"
                        + " cluster's; name the next voters with --voters, or, to keep those, list them under `added`";
    }

    private void joinAsFounder(History next, Founding how, Survivors survivors, long nowNs) {
        LogEnd log = replica.logEnd();
        report(next, how, survivors.knownEnd());
        MemberList list = namesVoters() ? members.proposed().nextVersionIn(next.id()) : null;
        Founding withList = new Founding(how.founders(), how.fromStore(), list, how.expiry());
        members.onFounding(withList);
        setAccepts(false);
        replica.saveFounding(next, withList);
        boolean hasTheCopy =
                log.equals(LogEnd.founding(next)) && election.voter().state().disk() == DiskState.RESTORED;
        // An old copy that has held an election would outrank the founder's log.
        enter(
                next,
                how,
                (!how.fromStore() || hasTheCopy) && !LogEnd.founding(next).isBehind(log),
                nowNs);
    }

    private void joinUninvited(History next, boolean keepsLog, long nowNs) {
        members.onFounding(Founding.UNSEEN);
        LOG.info("Node {} joins the history that starts at position {}", node.id(), next.id());
        enter(next, Founding.UNSEEN, keepsLog, nowNs);
    }

    private void enter(History next, Founding how, boolean keepsLog, long nowNs) {
        LogEnd log = replica.logEnd();
        boolean isFounder = how.founder(node.slot()) == nonce;
        founderChoice.cancel();
        replica.loseStanding();
        replica.eraseSealsFrom(next.startAfter(replica.history()));
        if (!keepsLog && !otherHistories.holdsNothing()) {
            replica.giveUpLog();
        } else if (keepsLog && log.epoch() != next.epoch()) {
            replica.keepCopyOfTail(node.host().memory());
        }
        election.startOver(election.voter().state().in(next, isFounder ? DiskState.INTACT : DiskState.LOST), nowNs);
        peers.enter(next);
        // The node forgets its votes in the history that it leaves, so it must not take that invitation again.
        hasHadLeader |= founding.founder(node.slot()) == nonce;
        founding = how;
        storage.expiryOrders.onFounding(next.id(), how.expiry(), how.absent());
        awaitsStanding = isFounder;
        stored = LogEnd.EMPTY;
        offersToAccept = false;
        hasLostBallot = false;
        knownEnd = 0;
        announcer.announceSoon();
    }

    private void report(History next, Founding how, long endOnceReached) {
        History old = election.voter().state().history();
        List<Integer> absent = founderChoice.absent(how.founders());
        LOG.warn(
                "The loss is accepted. The longest copy within reach{} has {} messages that are known to be committed, up to position {}.{} Whatever else was"
                        + " sequenced after that is lost, as is any revocation of which no other record is left: {}.{} A new history goes on from"
                        + " position {}",
                how.fromStore() ? ", the cold tier's," : "",
                next.jumps().getLast().messages(),
                old.positionOf(next.start()),
                next.end() > next.start()
                        ? " Its last " + (next.end() - next.start()) + " bytes are kept too, under new positions."
                        : "",
                endOnceReached > next.end()
                        ? "the stream is known to have reached position " + old.positionOf(endOnceReached)
                        : "nothing within reach shows how much that was",
                absent.isEmpty()
                        ? ""
                        : " Nodes " + absent
                                + (namesVoters()
                                        ? " are members no longer."
                                        : " were absent, and can come back only with empty disks."),
                next.id());
    }

    /** Until it is clear whether there is a loss, no election may hide it. */
    private void setAccepts(boolean doesAccept) {
        accepts = doesAccept;
        election.voter().abstain(doesAccept);
        if (!doesAccept) {
            members.withdrawProposal();
            survey.close();
        }
    }
}
