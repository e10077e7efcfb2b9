package io.kestrel.server.replication;

import io.kestrel.archive.Retention;
import io.kestrel.consensus.Ballot;
import io.kestrel.consensus.Election;
import io.kestrel.consensus.FollowerProgress;
import io.kestrel.consensus.LeaderClock;
import io.kestrel.consensus.LogEnd;
import io.kestrel.consensus.LoggedExpiry;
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
import io.kestrel.server.retention.ExpiryProposer;
import io.kestrel.server.runtime.Leadership;
import io.kestrel.server.runtime.NodeContext;
import io.kestrel.server.sequencer.EventWriter;
import io.kestrel.server.sequencer.QuorumSpace;
import io.kestrel.server.sequencer.Sequencer;
import io.kestrel.server.status.StatusService;
import io.kestrel.transport.VersionRange;
import io.kestrel.transport.Wire;
import io.kestrel.transport.wire.HeartbeatEncoder;
import io.kestrel.transport.wire.MatchEncoder;
import io.kestrel.transport.wire.ProbeDecoder;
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
    private static final int HEARTBEATS_PER_TIMEOUT = 6;
    private static final int TIMEOUTS_WITHOUT_MAJORITY = 4;
    private static final int TIMEOUTS_WITHOUT_ADMISSION = 20;
    private static final long MIN_HEARTBEAT_GAP_NS = TimeUnit.MILLISECONDS.toNanos(1);
    /** A live subscriber's start waits for about three heartbeats, however long the election timeout is. */
    private static final long MAX_HEARTBEAT_GAP_NS = TimeUnit.MILLISECONDS.toNanos(50);

    private static final long STAMP_GAP_NS = TimeUnit.MILLISECONDS.toNanos(200);
    private static final long IN_TOUCH_NS = TimeUnit.SECONDS.toNanos(2);
    /** Several rounds of the questions by which a member's size limit is learned. */
    private static final long LIMIT_OVERDUE_NS = TimeUnit.SECONDS.toNanos(2);

    private static final long WARNING_GAP_NS = TimeUnit.SECONDS.toNanos(1);

    final LeaderMembers members;
    final LeaderAdmin admin;

    private final NodeContext node;
    private final Replica replica;
    private final Retention.Custody custody;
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
    private final long electedNs;
    private final HeartbeatEncoder heartbeat = new HeartbeatEncoder();
    private final FollowerLink[] links;
    private final LeaderAdmissions admissions;
    private final LeaderLease lease;
    private final LeaderClockSync clockSync;
    private final Retention retention;
    private final ExpiryProposer expiry;

    private long wantedStampNs = Long.MIN_VALUE;
    private long stampDueNs = Long.MIN_VALUE;
    private boolean isOpen;
    private long heartbeatNs;
    private long heartbeatDueNs = Long.MIN_VALUE;
    private long eventDueNs = Long.MAX_VALUE;
    private long heldUpNs;
    private long warningDueNs = Long.MIN_VALUE;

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
        this.custody = parts.custody();
        this.expiry = parts.expiry();
        this.sequencerPipes = parts.sequencerPipes();
        this.replicators = parts.replicators();
        this.progressSignals = new Runnable[replicators.length];
        for (int i = 0; i < replicators.length; i++) {
            progressSignals[i] = replicators[i].progressSignal;
        }
        this.coldTierCheck = parts.coldTierCheck();
        this.peers = peers;
        this.election = election;
        this.timeoutNs = node.settings().electionTimeoutNs();
        this.electedNs = nowNs;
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
        this.leadership =
                new Leadership(epoch, replica.replicatedState.loggedStreamId(), replica.history(), replica.end());
        // The lanes call the gateways while the rest is built. What those resend waits in the pipes.
        announce(leadership);
        this.quorum = new Quorum(node.slot(), node.members(), unanimous, nowNs + 2 * election.patienceNs());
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
        this.members = new LeaderMembers(node, parts.members(), election, quorum, leadership, this::appendMembers);
        this.admin = new LeaderAdmin(node, replica.replicatedState, quorum, this, this::appendForOperator);
        this.lease = new LeaderLease(node, replica, quorum);
        this.clockSync = new LeaderClockSync(node, replica, clock, logClock, nowNs);
        clock.compare(replica.chain.timeNs());
        replica.commitTo(replica.commit());
        sequencer.setTimestampsUncertain(!clock.isBorneOut(replica.chain.timeNs()));
    }

    /** The newest version that every member is known to speak. */
    private int foundingVersion() {
        int version =
                Math.min(ClusterVersion.NEWEST, node.settings().impairment().foundingVersion());
        for (int peer = 0; peer < Membership.SLOTS; peer++) {
            version = peers.isPeer(peer) ? Math.min(version, peers.versionWith(peer)) : version;
        }
        return Math.max(version, VersionRange.CURRENT.oldest());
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
        warningDueNs = Long.MIN_VALUE;
        warnIfHeldUp(node.nowNs());
    }

    void handOver(long nowNs) {
        handover.start(Ballot.NOBODY, "it is stopping", nowNs);
    }

    void onStall(long stallNs) {
        quorum.onStall(stallNs);
        heldUpNs = Math.max(heldUpNs, stallNs);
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
        heartbeatDueNs = Math.min(heartbeatDueNs, heartbeatNs + MIN_HEARTBEAT_GAP_NS);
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
            heartbeatDueNs = Math.min(heartbeatDueNs, nowNs);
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

    void onProbe(ProbeDecoder probe) {
        sendMatch(MemberList.slotOf(probe.sender()), probe.token(), probe.lastEpoch());
    }

    /**
     * Says where this log parts from one that ends in that epoch. The oldest segment is the next to be recycled, so a fresh copy
     * skips a few that the cold tier holds.
     */
    private void sendMatch(int follower, long token, int lastEpoch) {
        long oldest = replica.oldest();
        long skippedEnd = Math.max(oldest, retention.soonDueEnd());
        LogEnd shared = replica.replicatedState.epochs().through(lastEpoch, replica.end());
        long knownFrom = Math.min(replica.replicatedState.epochs().table().start(), replica.end());
        peers.wire
                .begin(new MatchEncoder())
                .streamId(replica.replicatedState.streamId())
                .sender(node.id())
                .epoch(leadership.epoch)
                .token(token)
                .sharedEnd(shared.epoch() == 0 ? knownFrom : shared.position())
                .oldest(oldest)
                .freshStart(oldest > 0 ? custody.skippableEnd(oldest, skippedEnd) : 0)
                .sharedEpoch(shared.epoch())
                .anchored(Wire.flag(custody.sealedEnd() >= oldest));
        peers.send(follower);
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
                sendMatch(peer, LogMatcher.UNASKED, inherited.epoch());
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

    /** A new member keeps nothing until it says otherwise, so no reader waits for one that has never run. */
    private boolean appendMembers(MemberList list) {
        LoggedExpiry logged = replica.replicatedState.expiry();
        int newest = list.nextId() - 1;
        boolean adds = list.contains(newest) && node.members().slotOfId(newest) < 0;
        return !(adds && logged.isChanging())
                && appendForOperator(appender -> {
                    if (adds) {
                        logged.append(appender, logged.inForce().withSizeLimit(newest, 0));
                    }
                    replica.replicatedState.members().append(appender, list);
                });
    }

    private void appendExpiryIfDue(long nowNs) {
        LoggedExpiry logged = replica.replicatedState.expiry();
        if (!hasCommitted() || logged.isChanging()) {
            return;
        }
        LoggedExpiry.State proposed = expiry.take();
        LoggedExpiry.State next = proposed != null ? proposed : withoutOverdueLimit(logged.inForce(), nowNs);
        if (next != null) {
            appendForOperator(appender -> logged.append(appender, next));
        }
    }

    /** A new member that goes on taking the log, and does not say how much it keeps, may keep it all. Null if none does. */
    private LoggedExpiry.State withoutOverdueLimit(LoggedExpiry.State logged, long nowNs) {
        for (int slot = 0; slot < Membership.SLOTS; slot++) {
            if (node.members().isMember(slot)
                    && logged.keepsNothing(node.members().idAt(slot))) {
                FollowerProgress progress = quorum.progress(slot);
                long ranNs = slot == node.slot() ? nowNs - electedNs : progress.reportedForNs();
                if (progress.durable() > 0 && ranNs > LIMIT_OVERDUE_NS) {
                    return logged.withoutSizeLimit(node.members().idAt(slot));
                }
            }
        }
        return null;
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
        if (nowNs >= heartbeatDueNs) {
            beat(nowNs);
            warnIfHeldUp(nowNs);
        }
        return work;
    }

    long dueNs() {
        return Math.min(heartbeatDueNs, eventDueNs);
    }

    /** A denial waits for a majority's answers to a heartbeat that is later than its ruling. */
    private void confirmDenials(long nowNs) {
        long deniedNs = sequencer.unconfirmedDenialNs();
        if (deniedNs != Long.MIN_VALUE) {
            sequencer.onConfirmed(confirmedNs(nowNs));
            if (heartbeatNs <= deniedNs) {
                seekConfirmation();
            }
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

    /** A bit for each voter that has synced nothing beyond the commit position. The next commit waits for one of them. */
    private long awaitedNodes() {
        long awaited = 0;
        for (int id = 0; id < Membership.SLOTS; id++) {
            awaited |= node.members().isVoter(id) && quorum.durable(id) <= leadership.commit() ? 1L << id : 0;
        }
        return awaited;
    }

    private void beat(long nowNs) {
        long gapNs = Math.min(MAX_HEARTBEAT_GAP_NS, timeoutNs / HEARTBEATS_PER_TIMEOUT);
        // A heartbeat that was brought forward may have been due in the past, so lateness goes by the regular gap.
        node.counters()
                .traces()
                .commitWaits()
                .onHeartbeat(heartbeatNs + gapNs, nowNs, leadership.commit(), awaitedNodes());
        heartbeatNs = nowNs;
        heartbeatDueNs = nowNs + gapNs;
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
        appendExpiryIfDue(nowNs);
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

    /** After the heartbeat, and seldom, as writing to the log may itself hold this thread up. */
    private void warnIfHeldUp(long nowNs) {
        if (heldUpNs >= timeoutNs && nowNs >= warningDueNs) {
            warningDueNs = nowNs + WARNING_GAP_NS;
            peers.socket.flush();
            LOG.warn(
                    "Node {} was held up for {} ms while it led, which may cost it the lead",
                    node.id(),
                    TimeUnit.NANOSECONDS.toMillis(heldUpNs));
        }
        heldUpNs = 0;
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
