package io.kestrel.server.replication;

import io.kestrel.consensus.CrashVector;
import io.kestrel.consensus.Election;
import io.kestrel.log.Chain;
import io.kestrel.log.Counter;
import io.kestrel.log.Invariant;
import io.kestrel.server.peer.PeerChannel;
import io.kestrel.server.replica.ColdTierCheck;
import io.kestrel.server.replica.Replica;
import io.kestrel.server.runtime.NodeContext;
import io.kestrel.transport.LongPath;
import io.kestrel.transport.SharedKey;
import io.kestrel.transport.Wire;
import io.kestrel.transport.wire.HeartbeatDecoder;
import io.kestrel.transport.wire.MatchDecoder;
import io.kestrel.transport.wire.ReplicateDecoder;
import io.kestrel.transport.wire.ReportEncoder;
import io.kestrel.transport.wire.WantEncoder;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What the consensus thread does while it follows one leader. It first finds where the two logs part, and cuts its own there. From
 * then on its log is a prefix of the leader's, and grows from the leader's term buffers or, when it is too far behind
 * for those, from any node's feed.
 *
 * <p>Each other matter that travels in heartbeats and reports has a class of its own, which reads and writes its fields.
 */
final class Follower {
    private static final Logger LOG = LoggerFactory.getLogger(Follower.class);

    private static final int MAX_WINDOW_BYTES = 8 << 20;
    private static final int WANT_BYTES = 128 << 10;
    private static final long WANT_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(1);
    private static final long NEVER = Long.MAX_VALUE;

    private enum Stage {
        MATCHING,
        CATCHING_UP,
        LIVE
    }

    private final NodeContext node;
    private final Replica replica;
    private final ColdTierCheck coldTierCheck;
    private final PeerChannel peers;
    private final Election election;
    private final LogMatcher matcher;
    private final CatchUp catchUp;
    private final IntSupplier peersHeard;
    private final LeaderHealth watch;
    private final DeathNoticeCheck deathNotice;
    private final LinkDelay linkDelay;
    private final FollowerRoom room;
    private final FollowerColdCheck coldCheck;
    private final FollowerAdmission admission;
    private final FollowerClockSync clockSync;
    private final FollowerLease lease;
    private final int leader;
    private final int epoch;
    private final int windowBytes;
    private final Inflow inflow;
    private final InflowLoad load;
    private final Replicator[] replicators;
    private final ReportEncoder report = new ReportEncoder();
    private final WantEncoder want = new WantEncoder();
    private final long replicatorAddress;

    private Stage stage = Stage.MATCHING;
    private int flow;
    private boolean hasSecondReceiver;
    /** How far the load has been counted. */
    private long countedEnd;

    private long echoNs = Long.MIN_VALUE;
    private long leaderCommit;

    private long leaderFloor;
    private long offeredEnd;
    /** The last batch that did not verify. It is asked for again once in each heartbeat. */
    private long rejectedAt = -1;

    private boolean hasArrivals;
    private boolean mayAskAgain;
    private boolean reportOwed;
    private boolean wantOwed;
    private long acknowledgmentLimit = Long.MAX_VALUE;
    private long toldDurable;
    private long toldAdmission;
    private long toldReceived;
    private long toldNs;

    Follower(
            NodeContext node,
            ConsensusWorker.Parts parts,
            PeerChannel peers,
            Election election,
            CatchUp catchUp,
            IntSupplier peersHeard) {
        this.node = node;
        this.replica = parts.replica();
        this.coldTierCheck = parts.coldTierCheck();
        this.peers = peers;
        this.election = election;
        this.catchUp = catchUp;
        this.peersHeard = peersHeard;
        this.leader = election.leader();
        this.epoch = election.epoch();
        this.watch = new LeaderHealth(node, election, parts.sequencerPipes());
        this.deathNotice = new DeathNoticeCheck(election, node.counters());
        this.linkDelay = new LinkDelay(node, leader);
        this.room = new FollowerRoom(node, replica, parts.retention(), parts.custody());
        this.coldCheck = new FollowerColdCheck(replica, coldTierCheck);
        this.admission = new FollowerAdmission(node, replica, election, parts.custody());
        this.clockSync = new FollowerClockSync(node, replica);
        this.lease = new FollowerLease(replica);
        this.replicatorAddress = node.cluster().replicatorAddress(leader, node.id());
        this.windowBytes = !node.isVoter()
                ? LongPath.receiveWindowBytes(
                        node.settings().terms(), node.geometry().segmentBytes())
                : Math.min(MAX_WINDOW_BYTES, node.geometry().segmentBytes() / 2);
        this.inflow = new Inflow(replica.terms.ring());
        this.load = new InflowLoad(Math.min(MAX_WINDOW_BYTES, windowBytes));
        this.replicators = parts.replicators();
        this.matcher = new LogMatcher(node, replica, peers, catchUp, election);
        LOG.info(
                "Node {} follows node {} in epoch {}", node.id(), node.members().idAt(leader), epoch);
    }

    long behindBytes() {
        return Math.max(0, leaderCommit - replica.end());
    }

    /** Returns how far it acknowledges at most. It first helps a new leader to commit, as that may not know how far the last one had. */
    long stopAcknowledging() {
        if (replica.replicatedState.epochs().before(replica.commit()) == epoch) {
            acknowledgmentLimit = acknowledgeable();
        }
        return acknowledgmentLimit;
    }

    private long acknowledgeable() {
        return Math.min(replica.durable(), acknowledgmentLimit);
    }

    void onHeartbeat(HeartbeatDecoder heartbeat, CrashVector admissions, long nowNs) {
        if (heartbeat.timeNs() <= echoNs) {
            return;
        }
        election.onHeartbeatGap(echoNs == Long.MIN_VALUE ? 0 : heartbeat.timeNs() - echoNs, nowNs);
        boolean isHeldUp = !replica.isSettled() || acknowledgeable() < replica.end() || received() >= room.end();
        deathNotice.onHeartbeat(heartbeat);
        watch.onHeartbeat(heartbeat, received(), isHeldUp, nowNs);
        echoNs = heartbeat.timeNs();
        followLog(heartbeat);

        linkDelay.onArrival(heartbeat.timeNs(), nowNs);
        linkDelay.onFeedback(heartbeat.reportQueueNs(), nowNs);
        room.onHeartbeat(heartbeat, behindBytes() > 0, nowNs);
        coldCheck.onHeartbeat(heartbeat);
        admission.onHeartbeat(heartbeat, admissions, nowNs);
        // The admission numbers may just have shown that this node is superseded, which gives it a new incarnation.
        long incarnation = election.voter().incarnation();
        clockSync.onHeartbeat(heartbeat, heartbeat.clockIncarnation() == incarnation);
        if (heartbeat.incarnation() == incarnation) {
            lease.onHeartbeat(heartbeat);
        }
    }

    void onDeathNotice(long nowNs) {
        reportOwed |= deathNotice.onNotice(nowNs);
    }

    private void followLog(HeartbeatDecoder heartbeat) {
        leaderCommit = Math.max(leaderCommit, heartbeat.commit());
        leaderFloor = heartbeat.floor();
        inflow.setRoundTrip(node.isVoter() ? 0 : heartbeat.roundTripNs());
        mayAskAgain = true;
        reportOwed = true;
        wantOwed = true;
        matcher.onHeartbeat();
    }

    /** The bytes are next in the wire. */
    void onReplicate(ReplicateDecoder data, long nowNs) {
        leaderCommit = Math.max(leaderCommit, data.commit());
        Wire wire = peers.wire;
        if (stage == Stage.LIVE) {
            long limit = limit();
            if (wire.restBytes() > 0) {
                replica.terms.reserve(Math.min(limit, data.position() + wire.restBytes()));
            }
            inflow.accept(data, wire, limit, nowNs);
            hasArrivals = true;
        }
    }

    void onMatch(MatchDecoder match, long nowNs) {
        if (stage == Stage.CATCHING_UP && matcher.isOvertaken(match, nowNs)) {
            enter(Stage.MATCHING, nowNs);
        } else if (stage == Stage.MATCHING && matcher.cutTo(match, coldTierCheck.isOwed(), nowNs)) {
            admission.setLeaderIsAnchored(match.anchored() != 0);
            enter(Stage.LIVE, nowNs);
        }
    }

    int doWork(long nowNs) {
        reportOwed |= nowNs >= watch.repeatDueNs();
        if (hasArrivals) {
            hasArrivals = false;
            inflow.publish();
        }
        leaderCommit = Math.max(leaderCommit, inflow.commit());
        if (!replica.isSettled()) {
            // The leader must not take a slow disk for silence. It hears only what was true before the write began.
            if (reportOwed && replica.savedState().ballot().epoch() == epoch) {
                report();
            }
            return 0;
        }
        long before = replica.end();
        switch (stage) {
            case MATCHING -> matcher.probe();
            case CATCHING_UP -> pull(nowNs);
            case LIVE -> absorb(nowNs);
        }
        if (replica.replicatedState.epochs().last() > epoch) {
            // A feed has supplied a later leader's batches, so this log is no longer a prefix of this leader's.
            election.onEpoch(replica.replicatedState.epochs().last(), nowNs);
            return 1;
        }
        long committed = replica.commit();
        if (stage != Stage.MATCHING) {
            replica.commitTo(leaderCommit);
            reportOwed |= admission.seekStanding();
            lease.passOn(nowNs);
        }
        boolean synced = stage != Stage.MATCHING && acknowledgeable() != toldDurable;
        if (reportOwed || synced || toldAdmission != admission.latestNumber()) {
            report();
        }
        if (stage != Stage.MATCHING && (wantOwed || received() - toldReceived >= WANT_BYTES || nowNs >= wantDueNs())) {
            want(nowNs);
        }
        return replica.end() > before || synced || replica.commit() > committed ? 1 : 0;
    }

    long dueNs() {
        return Math.min(watch.repeatDueNs(), replica.isSettled() ? Math.min(wantDueNs(), catchUp.dueNs()) : NEVER);
    }

    void resign() {
        inflow.close();
        replica.dater.onRoleEnded();
        catchUp.stop();
    }

    private void absorb(long nowNs) {
        long before = replica.end();
        long received = inflow.received();
        if (load.onCycle(received - countedEnd, nowNs)) {
            moveFlow();
        }
        countedEnd = received;
        if (replica.absorb(received) == Chain.Link.BROKEN) {
            if (matcher.isRefuted()) {
                enter(Stage.MATCHING, nowNs);
                return;
            }
            reject(nowNs);
        }
        if (replica.end() > before) {
            watch.onSignOfLife(nowNs);
        } else if (inflow.received() < leaderFloor) {
            enter(Stage.CATCHING_UP, nowNs);
        }
    }

    /** The leader starts a new flow from what has been received, so neither port sees a gap. Both still take what is under way. */
    private void moveFlow() {
        for (Replicator replicator : replicators) {
            if (replicator.peer() == leader) {
                hasSecondReceiver = load.needsHelp();
                flow++;
                wantOwed = true;
                if (hasSecondReceiver) {
                    node.counters().increment(Counter.SECOND_RECEIVER_STARTS);
                    SharedKey key = PeerChannel.key(node, replica.history());
                    replicator.secondReceiver.assign(
                            new SecondReceiver.Task(inflow, node.members().idAt(leader), epoch, key, peers.network));
                }
            }
        }
    }

    /** If the fault is the leader's, it finds that out when this node gets no further, and stops. */
    private void reject(long nowNs) {
        if (rejectedAt != replica.end()) {
            rejectedAt = replica.end();
            LOG.warn(
                    "The batch at position {} from node {} does not verify; asking for it again",
                    rejectedAt,
                    node.members().idAt(leader));
        }
        if (mayAskAgain) {
            mayAskAgain = false;
            node.counters().increment(Counter.BATCHES_REJECTED);
            enter(Stage.LIVE, nowNs);
        }
    }

    /** It goes on probing, to hear at once if the leader recycles what is needed next. */
    private void pull(long nowNs) {
        matcher.probe();
        if (!catchUp.poll(limit(), behindBytes(), nowNs) && matcher.isRefuted()) {
            enter(Stage.MATCHING, nowNs);
        } else if (replica.end() >= leaderFloor && behindBytes() <= windowBytes / 2) {
            enter(Stage.LIVE, nowNs);
        }
    }

    private void enter(Stage next, long nowNs) {
        stage = next;
        flow++;
        reportOwed = true;
        wantOwed = true;
        offeredEnd = replica.end();
        countedEnd = replica.end();
        if (next == Stage.LIVE) {
            inflow.openAt(replica.end());
        } else {
            inflow.close();
        }
        if (next == Stage.CATCHING_UP) {
            catchUp.start(nowNs);
        } else {
            catchUp.stop();
        }
    }

    /** Nothing may overwrite what the disk has yet to take. Room that has been offered in this flow is never taken back. */
    private long limit() {
        if (!replica.isSettled()) {
            return replica.end();
        }
        long inMemory = Math.min(replica.end() + windowBytes, replica.terms.limit(replica.durable()));
        offeredEnd = Math.min(inMemory, Math.max(offeredEnd, room.end()));
        return offeredEnd;
    }

    private long received() {
        return stage == Stage.LIVE ? inflow.received() : replica.end();
    }

    private long wantDueNs() {
        boolean hasNews = stage != Stage.MATCHING && received() > toldReceived;
        return Math.min(inflow.nakDueNs(), hasNews ? toldNs + WANT_DELAY_NS : NEVER);
    }

    private void report() {
        reportOwed = false;
        if (replica.isSettled()) {
            toldDurable = stage == Stage.MATCHING ? 0 : acknowledgeable();
            Invariant.requireEqual(
                    replica.savedState().ballot().epoch(),
                    epoch,
                    "a follower acknowledges only in the epoch that it has saved");
            toldAdmission = admission.latestNumber();
        }
        peers.wire
                .begin(report)
                .sender(node.id())
                .epoch(epoch)
                .incarnation(election.voter().incarnation())
                .durable(toldDurable)
                .echoNs(echoNs)
                .timeNs(node.nowNs())
                .admissionsSaved(toldAdmission)
                .heartbeatQueueNs(linkDelay.takeQueueNs())
                .peersHeard(peersHeard.getAsInt());
        room.write(report);
        deathNotice.write(report);
        coldCheck.write(report);
        admission.write(report);
        clockSync.write(report);
        watch.onReport(node.nowNs());
        peers.send(leader);
    }

    private void want(long nowNs) {
        wantOwed = false;
        toldReceived = received();
        toldNs = nowNs;
        long end = stage == Stage.LIVE ? limit() : toldReceived;
        if (hasSecondReceiver && stage == Stage.LIVE) {
            replica.terms.reserve(end);
            inflow.onReserved(end);
        }
        peers.wire
                .begin(want)
                .sender(node.id())
                .epoch(epoch)
                .incarnation(election.voter().incarnation())
                .received(toldReceived)
                .echoNs(echoNs)
                .window((int) (end - toldReceived))
                .flow(flow)
                .toSecondReceiver(Wire.flag(hasSecondReceiver))
                .datagramBytes(node.settings().replicationDatagramBytes());
        inflow.writeGaps(peers.wire, nowNs);
        peers.send(leader, replicatorAddress, peers.key);
    }
}
