package io.kestrel.server.replication;

import io.kestrel.archive.Retention;
import io.kestrel.consensus.Ballot;
import io.kestrel.consensus.Election;
import io.kestrel.consensus.FollowerProgress;
import io.kestrel.consensus.LeaderClock;
import io.kestrel.consensus.LogEnd;
import io.kestrel.consensus.MajorityClock;
import io.kestrel.consensus.Membership;
import io.kestrel.consensus.Quorum;
import io.kestrel.log.Appender;
import io.kestrel.log.Bottleneck;
import io.kestrel.log.ClusterVersion;
import io.kestrel.log.Counter;
import io.kestrel.log.Invariant;
import io.kestrel.log.MemberList;
import io.kestrel.log.StreamId;
import io.kestrel.server.ingress.ConnectedKeys;
import io.kestrel.server.ingress.SequencerPipe;
import io.kestrel.server.peer.PeerChannel;
import io.kestrel.server.replica.ColdTierCheck;
import io.kestrel.server.replica.Replica;
import io.kestrel.server.runtime.Leadership;
import io.kestrel.server.runtime.NodeContext;
import io.kestrel.server.sequencer.EventWriter;
import io.kestrel.server.sequencer.QuorumSpace;
import io.kestrel.server.sequencer.Sequencer;
import io.kestrel.server.status.StatusService;
import io.kestrel.transport.VersionRange;
import io.kestrel.transport.Wire;
import io.kestrel.transport.wire.HeartbeatEncoder;
import io.kestrel.transport.wire.ReportDecoder;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Drives the log while this node leads one epoch: it has requests sequenced, commits what a majority has synced, and sends
 * heartbeats. Each other matter that travels in heartbeats and reports has a class of its own, which reads and writes its fields.
 */
final class Leader implements StatusService.ReadIndex {
    private static final Logger LOG = LoggerFactory.getLogger(Leader.class);
    private static final int TIMEOUTS_WITHOUT_MAJORITY = 4;
    private static final int TIMEOUTS_WITHOUT_ADMISSION = 20;
    private static final long STAMP_GAP_NS = TimeUnit.MILLISECONDS.toNanos(200);
    private static final long IN_TOUCH_NS = TimeUnit.SECONDS.toNanos(2);
    final LeaderMembers members;
    final LeaderAdmin admin;
    final LeaderMatches matches;

    private final NodeContext node;
    private final Replica replica;
    private final ColdTierCheck coldTierCheck;
    private final PeerChannel peers;
    private final Election election;
    private final SequencerPipe[] sequencerPipes;
    private final MajorityClock clock;
    private final LeaderClock logClock;
    private final Leadership leadership;
    private final Quorum quorum;
    private final QuorumSpace room;
    private final Sequencer sequencer;
    private final EventWriter events;
    private final Replicator[] replicators;
    private final Runnable[] progressSignals;
    private final LeadershipTransfer handover;
    private final long timeoutNs;
    private final HeartbeatEncoder heartbeat = new HeartbeatEncoder();
    private final FollowerLink[] links;
    private final LeaderAdmissions admissions;
    private final HeartbeatPace pace;
    private final LeaderLease lease;
    private final LeaderClockSync clockSync;
    private final Retention retention;
    private final LeaderExpiry expiry;

    private long wantedStampNs = Long.MIN_VALUE;
    private long stampDueNs = Long.MIN_VALUE;
    private boolean isOpen;
    private long eventDueNs = Long.MAX_VALUE;

    Leader(
            NodeContext node,
            ConsensusWorker.Parts parts,
            PeerChannel peers,
            Election election,
            long[] unanimous,
            MajorityClock clock,
            LeaderClock logClock,
            long nowNs) {
        this.clock = clock;
        this.logClock = logClock;
        this.links = new FollowerLink[Membership.SLOTS];
        Arrays.setAll(links, peer -> new FollowerLink(node, peer));
        this.node = node;
        this.replica = parts.replica();
        replica.dater.onElected(replica.end(), logClock.owedGapNs());
        this.retention = parts.retention();
        this.sequencerPipes = parts.sequencerPipes();
        this.replicators = parts.replicators();
        this.progressSignals = new Runnable[replicators.length];
        Arrays.setAll(progressSignals, i -> replicators[i].progressSignal);
        this.coldTierCheck = parts.coldTierCheck();
        this.peers = peers;
        this.election = election;
        this.timeoutNs = node.settings().electionTimeoutNs();
        int epoch = election.epoch();
        if (replica.end() == 0) {
            boolean isFounding = replica.history().id() == 0;
            replica.replicatedState.foundStream(
                    isFounding ? StreamId.draw(node.host().random()) : StreamId.UNKNOWN);
            replica.replicatedState.version().found(foundingVersion());
            if (isFounding && node.settings().expireBySize()) {
                replica.replicatedState.expiry().found(node.members());
            }
        }
        this.leadership = new Leadership(
                epoch,
                replica.replicatedState.loggedStreamId(),
                replica.history(),
                replica.replicatedState.version()::inForce,
                replica.end());
        // The lanes call the gateways while the rest is built. What those resend waits in the pipes.
        announce(leadership);
        this.quorum = new Quorum(node.slot(), node.members(), unanimous, nowNs + 2 * election.patienceNs());
        this.pace = new HeartbeatPace(node, quorum, leadership);
        this.handover = new LeadershipTransfer(node, parts, peers, quorum, epoch);
        this.room = new QuorumSpace(node, parts.retention(), quorum);
        this.sequencer = new Sequencer(
                node,
                new Sequencer.Parts(replica, sequencerPipes, parts.retryLookups(), retention),
                room,
                leadership,
                clock,
                logClock,
                handover::onOperatorsRequest);
        this.events = new EventWriter(node, replica, sequencerPipes, sequencer, leadership.gateways, quorum, clock);
        this.admissions = new LeaderAdmissions(node, replica, election, quorum, this::seekConfirmation);
        this.expiry = new LeaderExpiry(node, parts, quorum, this::appendForOperator);
        this.members = new LeaderMembers(node, parts.members(), election, quorum, leadership, expiry::appendMembers);
        this.admin = new LeaderAdmin(node, replica.replicatedState, quorum, this, this::appendForOperator);
        this.matches = new LeaderMatches(node, parts, peers, epoch);
        this.lease = new LeaderLease(node, replica, quorum);
        this.clockSync = new LeaderClockSync(node, replica, clock, logClock, nowNs);
        clock.compare(replica.chain.timeNs());
        replica.commitTo(replica.commit());
        sequencer.setTimestampsUncertain(!clock.isBorneOut(replica.chain.timeNs()));
    }

    /** The newest version that every member is known to speak. */
    private int foundingVersion() {
        int version = ClusterVersion.NEWEST;
        for (int peer = 0; peer < Membership.SLOTS; peer++) {
            version = peers.isPeer(peer) ? Math.min(version, peers.versionWith(peer)) : version;
        }
        return Math.min(
                Math.max(version, VersionRange.CURRENT.oldest()),
                node.settings().impairment().foundingVersion());
    }

    void onWonOnTrust() {
        quorum.onWonOnTrust();
    }

    void resign() {
        replica.dater.onRoleEnded();
        node.counters().set(Counter.CLOCK_SKEW_MILLISECONDS, 0);
        node.counters().set(Counter.TIMESTAMPS_UNCERTAIN, 0);
        node.counters().set(Counter.BOTTLENECK, Bottleneck.NONE.ordinal());
        node.counters().set(Counter.AWAITING_COLD_CHECK, 0);
        node.counters().set(Counter.STANDBY_LAG_MILLISECONDS, 0);
        retention.holdForCopyFrom(Long.MAX_VALUE);
        sequencer.close();
        announce(null);
        pace.onResigned();
    }

    void handOver(long nowNs) {
        handover.start(Ballot.NOBODY, "it is stopping", nowNs);
    }

    void onStall(long stallNs) {
        quorum.onStall(stallNs);
        pace.onStall(stallNs);
    }

    @Override
    public long confirmedNs(long nowNs) {
        return hasCommitted() ? quorum.confirmedNs(nowNs) : Long.MIN_VALUE;
    }

    @Override
    public boolean hasCommitted() {
        return leadership.commit() >= 0;
    }

    @Override
    public void seekConfirmation() {
        pace.beatSoonAfter(Long.MAX_VALUE);
    }

    /** The end is settled once a later stamp is committed, as stamps never go back. A quiet stream gets a marker for that. */
    @Override
    public long stampedEnd(long stampNs) {
        if (replica.chain.timeNs() < stampNs) {
            wantedStampNs = clock.nanoTime() >= stampNs ? Math.max(wantedStampNs, stampNs) : wantedStampNs;
            return -1;
        }
        return leadership.commit() == replica.end() ? replica.history().positionOf(replica.end()) : -1;
    }

    void onReport(ReportDecoder report, long nowNs) {
        int sender = MemberList.slotOf(report.sender());
        FollowerProgress progress = quorum.progress(sender);
        FollowerLink link = links[sender];
        long earlierIncarnation = progress.incarnation();
        quorum.onReport(
                sender,
                report.incarnation(),
                admissions.showsStanding(report),
                // A log that is longer than this one is no copy of it, as when this node has come back on a fork.
                report.durable() <= replica.end() ? report.durable() : 0,
                report.echoNs(),
                nowNs);
        if (progress.incarnation() != earlierIncarnation) {
            link.delay.onRestart();
        }
        boolean isOfPresentIncarnation = report.incarnation() == progress.incarnation();
        if (isOfPresentIncarnation) {
            link.onReport(report.timeNs(), report.echoNs(), nowNs);
            admin.onReport(sender, peers.wire.commonVersion());
        }
        if (report.wantsHeartbeat() != 0) {
            pace.beatBy(nowNs);
        }
        clockSync.onReport(report, isOfPresentIncarnation);
        if (replica.dater.followed.awaitsAnswer()) {
            replica.dater.followed.onAnswered(confirmedNs(nowNs));
        }
        admissions.onReport(report);
        if (report.waivesComparison() != 0) {
            coldTierCheck.setOwed(false);
        }
        progress.setPeersHeard(report.peersHeard());
        room.onReport(sender, report.roomEnd(), replica.end(), nowNs);
        link.delay.onFeedback(report.heartbeatQueueNs(), nowNs);
    }

    /**
     * The epoch's first cycle. It calls the followers before it takes any request, because nothing can be committed until one has
     * asked for the log. It also answers the probe that most of them would send, which saves them a round trip.
     */
    private void openEpoch(long nowNs) {
        isOpen = true;
        LogEnd inherited = new LogEnd(replica.replicatedState.epochs().last(), replica.end());
        Invariant.requireAtMost(inherited.epoch(), leadership.epoch - 1L, "a leader's epoch is new to its log");
        appendMarkerIfNeeded();
        leadership.onAppended(replica.end());
        beat(nowNs);
        for (int peer = 0; peer < Membership.SLOTS; peer++) {
            if (peer != node.slot() && node.members().isMember(peer)) {
                matches.send(peer, LogMatcher.UNASKED, inherited.epoch());
            }
        }
        peers.socket.flush();
        LOG.info("Node {} leads epoch {} from position {}", node.id(), leadership.epoch, inherited.position());
    }

    private boolean appendForOperator(Consumer<Appender> record) {
        return !handover.isUnderWay()
                && coldTierCheck.letsClientsIn(replica.end())
                && sequencer.appendForOperator(record);
    }

    private void appendMarkerIfNeeded() {
        if (quorum.needsMarker() && sequencer.appendMarker()) {
            quorum.onMarker(replica.end());
        } else if (logClock.owesGap() && !quorum.needsMarker() && !handover.isUnderWay()) {
            sequencer.appendMarker();
        }
    }

    /** Answers come first, as they have waited longest. */
    int doWork(long nowNs) {
        int work = advanceCommit(nowNs);
        if (!isOpen) {
            openEpoch(nowNs);
            return 1;
        }
        boolean committed = work > 0;
        eventDueNs = Long.MAX_VALUE;
        appendMarkerIfNeeded();
        if (!handover.isUnderWay() && replica.replicatedState.epochs().last() == leadership.epoch) {
            if (coldTierCheck.letsClientsIn(replica.end())) {
                work += sequencer.restoreRevocation();
                work += sequencer.sequence(nowNs);
                work += events.poll(nowNs);
                eventDueNs = events.dueNs();
            } else {
                sequencer.restate(nowNs);
            }
            stampIfWanted(nowNs);
        }
        if (committed || replica.end() != leadership.end()) {
            leadership.onAppended(replica.end());
            for (Runnable signal : progressSignals) {
                signal.run();
            }
        }
        confirmDenials(nowNs);
        handover.poll(nowNs);
        if (nowNs >= pace.dueNs()) {
            beat(nowNs);
            peers.socket.flush();
            pace.warnIfHeldUp(nowNs);
        }
        return work;
    }

    long dueNs() {
        return Math.min(pace.dueNs(), eventDueNs);
    }

    /** A denial waits for a majority's answers to a heartbeat that is later than its ruling. */
    private void confirmDenials(long nowNs) {
        long deniedNs = sequencer.unconfirmedDenialNs();
        if (deniedNs != Long.MIN_VALUE) {
            sequencer.onConfirmed(confirmedNs(nowNs));
            pace.beatSoonAfter(deniedNs);
        }
    }

    /** Any subscriber can ask for these markers, so they are rare, and take little of the room that is kept for the node's own. */
    private void stampIfWanted(long nowNs) {
        if (replica.chain.timeNs() < wantedStampNs
                && nowNs >= stampDueNs
                && replica.end() < retention.room().end() + node.geometry().strideBytes()
                && sequencer.appendMarker()) {
            stampDueNs = nowNs + STAMP_GAP_NS;
            wantedStampNs = Long.MIN_VALUE;
        }
    }

    private int advanceCommit(long nowNs) {
        admissions.advanceOwn();
        long previous = leadership.commit();
        long commit = quorum.commit();
        if (commit == previous) {
            return 0;
        }
        Invariant.requireAtMost(commit, replica.end(), "a leader commits only what it has appended");
        Invariant.requireAtLeast(commit, replica.commit(), "a leader keeps what its predecessors committed");
        Invariant.requireEqual(
                replica.replicatedState.epochs().before(commit),
                leadership.epoch,
                "a leader commits by counting only a batch of its own epoch");
        replica.dater.beforeCommit(commit);
        leadership.onCommitted(commit);
        sequencer.onCommit(previous, commit, nowNs);
        replica.commitTo(commit);
        if (previous < 0) {
            election.onEstablished();
            seekConfirmation();
        }

        return 1;
    }

    private void beat(long nowNs) {
        pace.onBeat(nowNs);
        if (quorum.heardNs(nowNs) < nowNs - TIMEOUTS_WITHOUT_MAJORITY * timeoutNs) {
            LOG.warn("Node {} gives up epoch {}: no majority in good standing answers", node.id(), leadership.epoch);
            node.counters().increment(Counter.QUORUMS_LOST);
            election.resign(nowNs);
            return;
        }
        if (quorum.needsEveryone(nowNs - TIMEOUTS_WITHOUT_ADMISSION * timeoutNs, nowNs - timeoutNs)) {
            LOG.warn("Node {} cannot get a recovering node admitted, so it asks every node to vote", node.id());
            election.askEveryone(nowNs);
            return;
        }

        quorum.onHeartbeat(nowNs);
        members.review(nowNs);
        if (hasCommitted()) {
            expiry.appendIfDue(nowNs);
        }
        lease.renew(confirmedNs(nowNs), nowNs);
        clockSync.review(nowNs);
        sequencer.setTimestampsUncertain(clockSync.areTimestampsUncertain());
        node.counters().set(Counter.AWAITING_COLD_CHECK, coldTierCheck.isOwed() ? 1 : 0);
        room.review(replica.end(), nowNs);
        int keysInTouch = ConnectedKeys.count(sequencerPipes, nowNs);
        node.counters().set(Counter.BOTTLENECK, sequencer.bottleneck(nowNs).ordinal());
        long neededFrom = Long.MAX_VALUE;
        for (int peer = 0; peer < Membership.SLOTS; peer++) {
            if (peer != node.slot() && node.members().isMember(peer)) {
                checkWhatIsAwaitedBy(peer, nowNs);
                sendHeartbeat(peer, keysInTouch, nowNs);
                FollowerProgress progress = quorum.progress(peer);
                neededFrom =
                        progress.echoNs() > nowNs - IN_TOUCH_NS ? Math.min(neededFrom, progress.durable()) : neededFrom;
            }
        }
        retention.holdForCopyFrom(neededFrom);
    }

    private void sendHeartbeat(int follower, int keysInTouch, long nowNs) {
        peers.wire
                .begin(heartbeat)
                .sender(node.id())
                .epoch(leadership.epoch)
                .timeNs(nowNs)
                .commit(replica.commit())
                .floor(replica.terms.floor())
                .end(replica.end())
                .incarnation(quorum.incarnation(follower))
                .keysInTouch((short) keysInTouch)
                .roundTripNs(links[follower].roundTripNs())
                .reportQueueNs(links[follower].delay.takeQueueNs())
                .mayOverdraw(Wire.flag(room.mustOverdraw(follower, replica.end())))
                .owesComparison(Wire.flag(coldTierCheck.isOwed()));
        admissions.write(heartbeat, peers.wire, follower);
        lease.write(heartbeat, follower, links[follower], nowNs);
        clockSync.write(heartbeat, follower, quorum.incarnation(follower));
        peers.send(follower);
    }

    /**
     * A follower that answers but gets no further may be refusing a batch that has changed in this node's memory. It cannot
     * tell whose fault that is. This node can, and must then stop, or it would win again with a log that nobody can take.
     */
    private void checkWhatIsAwaitedBy(int peer, long nowNs) {
        FollowerProgress follower = quorum.progress(peer);
        if (follower.checkStalled() && quorum.isHeardSince(peer, nowNs - timeoutNs)) {
            replica.requireIntactAt(follower.durable());
        }
    }

    private void announce(Leadership current) {
        for (Replicator replicator : replicators) {
            replicator.announce(current);
        }
        for (SequencerPipe sequencerPipe : sequencerPipes) {
            sequencerPipe.leadership = current;
            sequencerPipe.laneNetwork.wake();
        }
    }
}
