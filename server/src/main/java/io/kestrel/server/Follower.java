package io.kestrel.server;

import io.kestrel.archive.Retention;
import io.kestrel.client.CausalClock;
import io.kestrel.consensus.Admissions;
import io.kestrel.consensus.Election;
import io.kestrel.consensus.LogClock;
import io.kestrel.consensus.LogEnd;
import io.kestrel.consensus.Quorum;
import io.kestrel.log.Chain;
import io.kestrel.log.Counter;
import io.kestrel.log.Ring;
import io.kestrel.server.egress.BaseDelay;
import io.kestrel.transport.Address;
import io.kestrel.transport.Inflow;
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
 * What the core does while it follows one leader. It first finds where the two logs part, and cuts its own there. From
 * then on its log is a prefix of the leader's, and grows from the leader's term buffers or, when it is too far behind
 * for those, from any node's feed.
 */
final class Follower {
    private static final Logger LOG = LoggerFactory.getLogger(Follower.class);

    private static final int MAX_WINDOW_BYTES = 8 << 20;
    private static final int WANT_BYTES = 128 << 10;
    private static final long WANT_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(1);
    private static final long FULL_PATIENCE_NS = TimeUnit.SECONDS.toNanos(1);
    private static final long WARNING_GAP_NS = TimeUnit.MINUTES.toNanos(1);
    private static final long NEVER = Long.MAX_VALUE;

    private enum Stage {
        MATCHING,
        CATCHING_UP,
        LIVE
    }

    private final Context node;
    private final Replica replica;
    private final Retention retention;
    private final Retention.Custody custody;
    private final ColdTierCheck coldTierCheck;
    private final Peers peers;
    private final Election election;
    private final Matching matching;
    private final CatchUp catchUp;
    private final IntSupplier peersHeard;
    private final Handoff[] handoffs;
    private final LeaderWatch watch;
    private final int leader;
    private final int epoch;
    private final int windowBytes;
    private final Inflow inflow = new Inflow();
    private final ReportEncoder report = new ReportEncoder();
    private final WantEncoder want = new WantEncoder();
    private final BaseDelay heartbeatDelay = new BaseDelay();

    private final CausalClock exchanges = new CausalClock();
    private final ReadLease lease = new ReadLease();

    private final long replicatorAddress;

    private Stage stage = Stage.MATCHING;
    private int flow;

    private long echoNs = Long.MIN_VALUE;
    private long bootEchoNs;
    private long heartbeatQueueNs = -1;
    private long leaderCommit;

    private long leaderFloor;
    private long offeredEnd;
    private long admitAt = Quorum.UNSET;
    /** The number of the admission that {@link #admitAt} is for. */
    private long admission;

    private boolean isProvisional;
    /** The latest admission of any node that this leader has told of. It is saved whenever the replica is settled. */
    private long latestAdmission;
    /** The last batch that did not verify. It is asked for again once in each heartbeat. */
    private long rejectedAt = -1;

    /** No majority can take the leader's log without this node, which therefore goes past its budget. */
    private boolean mayOverdraw;

    private long fullSinceNs = NEVER;
    private long warningDueNs = Long.MIN_VALUE;
    private boolean hasAskedForComparison;
    private boolean mayAskAgain;
    private boolean leaderIsAnchored;
    private boolean awaitsSeals;
    private boolean reportOwed;
    private boolean wantOwed;
    private long toldDurable;
    private long toldAdmission;
    private long toldReceived;
    private long toldNs;

    Follower(Context node, Core.Parts parts, Peers peers, Election election, CatchUp catchUp, IntSupplier peersHeard) {
        this.node = node;
        this.replica = parts.replica();
        this.retention = parts.retention();

        this.custody = parts.custody();
        this.coldTierCheck = parts.coldTierCheck();
        this.peers = peers;
        this.election = election;
        this.catchUp = catchUp;
        this.peersHeard = peersHeard;
        this.handoffs = parts.handoffs();
        this.watch = new LeaderWatch(node.settings().electionTimeoutNs());
        this.leader = election.leader();
        this.epoch = election.epoch();
        this.replicatorAddress = node.cluster().replicatorAddress(leader, node.id());
        this.windowBytes = Math.min(MAX_WINDOW_BYTES, node.geometry().segmentBytes() / 2);
        this.matching = new Matching(node, replica, peers, catchUp, leader, epoch);
        LOG.info("Node {} follows node {} in epoch {}", node.id(), leader, epoch);
    }

    long behindBytes() {
        return Math.max(0, leaderCommit - replica.end());
    }

    void onHeartbeat(HeartbeatDecoder heartbeat, long nowNs) {
        if (heartbeat.timeNs() <= echoNs) {
            return;
        }
        election.onHeartbeatGap(echoNs == Long.MIN_VALUE ? 0 : heartbeat.timeNs() - echoNs, nowNs);
        judge(heartbeat, nowNs);
        echoNs = heartbeat.timeNs();
        heartbeatQueueNs = heartbeatDelay.queueNs(nowNs - echoNs, nowNs);
        if (heartbeat.reportQueueNs() >= 0) {
            node.onQueueTo(leader, heartbeat.reportQueueNs(), nowNs);
        }
        leaderCommit = Math.max(leaderCommit, heartbeat.commit());
        leaderFloor = heartbeat.floor();
        mayOverdraw = heartbeat.mayOverdraw() != 0;
        warnIfFull(nowNs);
        reportOwed = true;
        wantOwed = true;
        matching.onHeartbeat();
        // On a quiet stream no batch comes to join. Old copies would have had to end on this very byte, in this epoch.
        if (stage == Stage.LIVE && replica.logEnd().equals(new LogEnd(epoch, heartbeat.end()))) {
            replica.onJoined();
        }
        coldTierCheck.setOwed(heartbeat.owesComparison() != 0);
        // The leader may be the one node that cannot reach the store.
        if (!hasAskedForComparison && replica.ledger.epochs().last() == epoch && coldTierCheck.mayCompareForLeader()) {
            hasAskedForComparison = true;
            coldTierCheck.compare(replica.end());
        }
        mayAskAgain = true;
        Admissions admissions = Admissions.from(heartbeat::admissions);
        if (heartbeat.incarnation() == election.incarnation()) {
            election.onOwnNumber(admissions, heartbeat.admitAt() != Quorum.UNSET && heartbeat.isProvisional() == 0);
        }
        election.onHeartbeat(admissions, heartbeat.commit(), nowNs);
        latestAdmission = admissions.latest();
        if (heartbeat.incarnation() == election.incarnation() && heartbeat.admitAt() != Quorum.UNSET) {
            admitAt = heartbeat.admitAt();
            admission = admissions.of(node.id());
            isProvisional = heartbeat.isProvisional() != 0;
        }
        followClock(heartbeat);
        renewLease(heartbeat);
        replica.dater.onHeartbeat(
                heartbeat.commit(), heartbeat.clockReadingNs(), heartbeat.confirmedNs() != Long.MIN_VALUE);
    }

    private void followClock(HeartbeatDecoder heartbeat) {
        bootEchoNs = heartbeat.bootNs();
        boolean isForThisProcess = heartbeat.incarnation() == election.incarnation();

        replica.logClock.onHeartbeat(
                epoch,
                heartbeat.clockTimeline(),
                heartbeat.clockGapNs(),
                heartbeat.clockReadingNs(),
                heartbeat.clockConfirmedNs(),
                isForThisProcess ? heartbeat.clockMaxOffsetNs() : LogClock.UNKNOWN);
    }

    private void judge(HeartbeatDecoder heartbeat, long nowNs) {
        boolean wasFailing = watch.isFailing();
        boolean isHeldUp = !replica.isSettled() || replica.durable() < replica.end() || lacksRoom();
        int keys = KeysInTouch.count(handoffs, nowNs);
        watch.onHeartbeat(heartbeat, received(), isHeldUp, keys);
        if (watch.isFailing() && !wasFailing) {
            LOG.warn(
                    "Node {} is alive but does not serve, so node {} asks for another leader: {} bytes of its log wait to be"
                            + " committed, and publishers with {} keys reach it, against {} here; check its disk and its links",
                    leader,
                    node.id(),
                    heartbeat.end() - heartbeat.commit(),
                    heartbeat.keysInTouch(),
                    keys);
        }
        heedLeader(nowNs);
    }

    private void heedLeader(long nowNs) {
        if (watch.isFailing()) {
            election.onFailingLeader(nowNs);
        } else {
            election.onLeader(leader, nowNs);
        }
    }

    /** A heartbeat may have waited in the socket through a pause, so what it says counts from when it was sent. */
    private void renewLease(HeartbeatDecoder heartbeat) {
        if (heartbeat.incarnation() == election.incarnation()) {
            exchanges.onAnswer(heartbeat.reportEchoNs(), heartbeat.timeNs());
            lease.offer(
                    heartbeat.commit(),
                    heartbeat.receiversTimeNs() + heartbeat.currentForNs(),
                    exchanges.localNsBefore(heartbeat.confirmedNs()));
        }
    }

    /** The bytes are next in the wire. */
    void onReplicate(ReplicateDecoder data, long nowNs) {
        leaderCommit = Math.max(leaderCommit, data.commit());
        Wire wire = peers.wire;
        if (stage == Stage.LIVE && wire.restBytes() == 0) {
            inflow.onSent(Math.min(data.position(), limit()), nowNs);
        } else if (stage == Stage.LIVE) {
            long limit = limit();
            replica.terms.reserve(Math.min(limit, data.position() + wire.restBytes()));
            Ring ring = replica.terms.ring();
            inflow.accept(data.position(), wire.in(), wire.restOffset(), wire.restBytes(), ring, limit, nowNs);
        }
    }

    void onMatch(MatchDecoder match, long nowNs) {
        if (stage == Stage.CATCHING_UP && matching.isOvertaken(match, nowNs)) {
            enter(Stage.MATCHING, nowNs);
        } else if (stage == Stage.MATCHING && matching.cutTo(match, coldTierCheck.isOwed(), nowNs)) {
            leaderIsAnchored = match.anchored() != 0;
            enter(Stage.LIVE, nowNs);
        }
    }

    int doWork(long nowNs) {
        if (!replica.isSettled()) {
            // The leader must not take a slow disk for silence. It hears only what was true before the write began.
            if (reportOwed && replica.savedState().ballot().epoch() == epoch) {
                report();
            }
            return 0;
        }
        long before = replica.end();
        switch (stage) {
            case MATCHING -> matching.probe();
            case CATCHING_UP -> pull(nowNs);
            case LIVE -> absorb(nowNs);
        }
        if (replica.ledger.epochs().last() > epoch) {
            // A feed has supplied a later leader's batches, so this log is no longer a prefix of this leader's.
            election.onEpoch(replica.ledger.epochs().last(), nowNs);
            return 1;
        }
        long committed = replica.commit();
        if (stage != Stage.MATCHING) {
            replica.commitTo(leaderCommit);
            seekStanding();
            if (replica.hasStanding()) {
                lease.passOn(replica.terms, nowNs);
            }
        }
        boolean synced = stage != Stage.MATCHING && replica.durable() != toldDurable;
        if (reportOwed || synced || toldAdmission != latestAdmission) {
            report();
        }
        if (stage != Stage.MATCHING && (wantOwed || received() - toldReceived >= WANT_BYTES || nowNs >= wantDueNs())) {
            want(nowNs);
        }
        return replica.end() > before || synced || replica.commit() > committed ? 1 : 0;
    }

    long dueNs() {
        return replica.isSettled() ? Math.min(wantDueNs(), catchUp.dueNs()) : NEVER;
    }

    void resign() {
        replica.dater.onRoleEnded();
        catchUp.stop();
    }

    private void absorb(long nowNs) {
        long before = replica.end();
        if (replica.absorb(inflow.received()) == Chain.Link.BROKEN) {
            if (matching.isRefuted()) {
                enter(Stage.MATCHING, nowNs);
                return;
            }
            reject(nowNs);
        }
        if (replica.end() > before) {
            heedLeader(nowNs);
        } else if (inflow.received() < leaderFloor) {
            enter(Stage.CATCHING_UP, nowNs);
        }
    }

    /** If the fault is the leader's, it finds that out when this node gets no further, and stops. */
    private void reject(long nowNs) {
        if (rejectedAt != replica.end()) {
            rejectedAt = replica.end();
            LOG.warn("The batch at position {} from node {} does not verify; asking for it again", rejectedAt, leader);
        }
        if (mayAskAgain) {
            mayAskAgain = false;
            node.counters().increment(Counter.BATCHES_REJECTED);
            enter(Stage.LIVE, nowNs);
        }
    }

    /** It goes on probing, to hear at once if the leader recycles what is needed next. */
    private void pull(long nowNs) {
        matching.probe();
        if (!catchUp.poll(limit(), behindBytes(), nowNs) && matching.isRefuted()) {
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
        inflow.restartAt(replica.end());
        if (next == Stage.CATCHING_UP) {
            catchUp.start(nowNs);
        } else {
            catchUp.stop();
        }
    }

    /** The chain of seals is part of what it must have, or wiping one node after another could lose that. */
    private void seekStanding() {
        if (replica.hasStanding()
                || replica.durable() < admitAt
                || replica.durable() <= replica.oldest()
                || admission != election.state().admissions().of(node.id())) {
            return;
        }
        if (!leaderIsAnchored || custody.sealedEnd() >= replica.oldest()) {
            if (!election.gainStandingOnceSaved()) {
                return;
            }
            if (isProvisional) {
                election.onProvisionalAdmission();
                replica.setVouching(election.vouching());
            }
            LOG.info("Node {} has caught up, and is in good standing", node.id());
            node.counters().increment(Counter.RECOVERIES);
            replica.gainStanding();

            reportOwed = true;
        } else if (!awaitsSeals) {
            awaitsSeals = true;
            LOG.info(
                    "Node {} has the log, and awaits the chain of seals from {}",
                    node.id(),
                    Address.toString(node.cluster().notaryAddress(leader)));
        }
    }

    /** Nothing may overwrite what the disk has yet to take. Room that has been offered in this flow is never taken back. */
    private long limit() {
        if (!replica.isSettled()) {
            return replica.end();
        }
        long inMemory = Math.min(replica.end() + windowBytes, replica.terms.limit(replica.durable()));
        offeredEnd = Math.min(inMemory, Math.max(offeredEnd, mayOverdraw ? NEVER : retention.copyEnd()));
        return offeredEnd;
    }

    private boolean lacksRoom() {
        return !mayOverdraw && received() >= retention.copyEnd();
    }

    private void warnIfFull(long nowNs) {
        boolean isFull = !mayOverdraw && behindBytes() > 0 && replica.end() >= retention.copyEnd();
        fullSinceNs = isFull ? Math.min(fullSinceNs, nowNs) : NEVER;
        if (isFull && nowNs - fullSinceNs >= FULL_PATIENCE_NS && nowNs >= warningDueNs) {
            warningDueNs = nowNs + WARNING_GAP_NS;
            LOG.warn(
                    "Node {} has no room for the stream from position {} on, and waits; {}{}",
                    node.id(),
                    replica.end(),
                    custody.heldEnd() < 0 ? "add space, or set cold_store" : "check that it reaches the cold tier",
                    retention.hasFilesAside()
                            ? "; its files *.aside take room too, and may be moved to another disk"
                            : "");
        }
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
            toldDurable = stage == Stage.MATCHING ? 0 : replica.durable();
            toldAdmission = latestAdmission;
        }
        long bootNs = replica.logClock.bootNs();
        peers.wire
                .begin(report)
                .sender(node.id())
                .epoch(epoch)
                .incarnation(election.incarnation())
                .durable(toldDurable)
                .echoNs(echoNs)
                .roomEnd(retention.room().end())
                .standing(Wire.flag(replica.hasStanding()))
                .admission(replica.savedState().admissions().of(node.id()))
                .admissionsSaved(toldAdmission)
                .wallTimeNs(node.host().wallClock().nanoTime())
                .timeNs(node.nowNs())
                .bootNs(bootNs)
                .bootEchoNs(bootEchoNs)
                .clockCountNs(replica.logClock.ownCountNs(bootNs))
                .heartbeatQueueNs(heartbeatQueueNs)
                .vouching((byte) replica.vouching().ordinal())
                .waivesComparison(Wire.flag(coldTierCheck.clearsForLeader(replica.end())))
                .peersHeard(peersHeard.getAsInt());
        heartbeatQueueNs = -1;
        peers.send(leader);
    }

    private void want(long nowNs) {
        wantOwed = false;
        toldReceived = received();
        toldNs = nowNs;
        peers.wire
                .begin(want)
                .sender(node.id())
                .epoch(epoch)
                .incarnation(election.incarnation())
                .received(toldReceived)
                .echoNs(echoNs)
                .window(stage == Stage.LIVE ? (int) (limit() - toldReceived) : 0)
                .flow(flow)
                .datagramBytes(peers.wire.datagramBytes());
        inflow.writeGaps(peers.wire, nowNs);
        peers.send(replicatorAddress, peers.seal, peers.challenges.of(leader));
    }
}
