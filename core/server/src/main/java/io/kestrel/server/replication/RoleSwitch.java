package io.kestrel.server.replication;

import io.kestrel.consensus.CrashVector;
import io.kestrel.consensus.Election;
import io.kestrel.consensus.HardState;
import io.kestrel.consensus.LeaderClock;
import io.kestrel.consensus.LogEnd;
import io.kestrel.consensus.MajorityClock;
import io.kestrel.consensus.Membership;
import io.kestrel.consensus.Vote;
import io.kestrel.consensus.VoteRequest;
import io.kestrel.consensus.VoterClocks;
import io.kestrel.consensus.Vouching;
import io.kestrel.log.Counter;
import io.kestrel.log.DiskState;
import io.kestrel.log.MemberList;
import io.kestrel.server.disaster.LossAcceptance;
import io.kestrel.server.peer.PeerChannel;
import io.kestrel.server.replica.ColdTierCheck;
import io.kestrel.server.replica.NodeStorage;
import io.kestrel.server.replica.Replica;
import io.kestrel.server.replica.StartMode;
import io.kestrel.server.runtime.NodeContext;
import io.kestrel.transport.wire.HeartbeatDecoder;
import io.kestrel.transport.wire.VoteDecoder;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the node a {@link Leader}, a {@link Follower} or neither, as its {@link Election} decides. It also gives the election
 * the node's log, disk and peers. For the {@link ConsensusWorker}'s thread only.
 */
final class RoleSwitch implements Election.Member {
    private static final Logger LOG = LoggerFactory.getLogger(ConsensusWorker.class);

    final Election election;
    final LossAcceptance lossAcceptance;

    private final NodeContext node;
    private final ConsensusWorker.Parts parts;
    private final Replica replica;
    private final PeerChannel peers;
    private final CatchUp catchUp;
    private final ComparisonDuty comparisonDuty;
    private final MajorityClock clock;
    private final VoterClocks voterClocks;

    private Leader leader;
    private Follower follower;
    /** Why the node stops as soon as its state is saved; null unless it must. */
    private String stopping;

    private long nowNs;
    /** When the cycle before this one began. What is read in this one has come since. */
    private long previousNs;

    private long leaderlessSinceNs;
    /** Whether one of this epoch's voters in good standing has only the operator's word for its disk. */
    private boolean hasUnconfirmedVoter;

    private boolean hasGivenWay;

    RoleSwitch(
            NodeContext node,
            PeerChannel peers,
            ConsensusWorker.Parts parts,
            NodeStorage storage,
            CatchUp catchUp,
            StartMode mode,
            long nowNs) {
        this.node = node;
        this.parts = parts;
        this.replica = parts.replica();
        this.peers = peers;
        this.catchUp = catchUp;
        long timeoutNs = node.settings().electionTimeoutNs();
        this.nowNs = nowNs;
        RandomGenerator random = node.host().random();
        Election.Start start = new Election.Start(
                node.slot(),
                node.members(),
                random.nextLong() | 1,
                storage.state(),
                storage.hasStanding(),
                storage.vouching());
        this.election =
                new Election(start, timeoutNs, new SplittableRandom(random.nextLong()), this, node.counters(), nowNs);
        this.clock = new MajorityClock(
                node.slot(),
                node.members(),
                node.host().wallClock(),
                node.host().clock(),
                node.host().bootClock());
        this.voterClocks = new VoterClocks(node.slot(), node.members(), replica.logClock, timeoutNs);
        this.lossAcceptance = new LossAcceptance(
                node,
                storage,
                replica,
                election,
                peers,
                mode,
                parts.coldTierCheck().forkCheck,
                why -> stop(DiskState.LOST, why));
        this.comparisonDuty = new ComparisonDuty(parts.coldTierCheck(), election);
    }

    /** Null unless the node leads. */
    Leader leader() {
        return leader;
    }

    /** Null unless the node leads. */
    LeaderMembers memberAdmin() {
        return leader == null ? null : leader.members;
    }

    /** Null unless the node follows. */
    Follower follower() {
        return follower;
    }

    boolean follows(int peer) {
        return follower != null && peer == election.leader();
    }

    /** Null unless the node must stop as soon as its state is saved. */
    String whyStopping() {
        return stopping;
    }

    /**
     * The worker sleeps for a quarter of the limit on the leader's silence at most, so a much longer gap means that it was not allowed to run.
     * That quarter still counts, or a node that is held up in every cycle would never miss its leader.
     */
    void beginCycle(long atNs) {
        previousNs = nowNs;
        nowNs = atNs;
        long limitNs = election.silenceLimitNs(previousNs);
        if (nowNs - previousNs > limitNs / 2) {
            election.onStall(nowNs - previousNs - limitNs / 4, nowNs);
            if (leader != null) {
                leader.onStall(nowNs - previousNs);
            }
        }
    }

    /** Takes the set of nodes whose processes are said to have died. Only the leader's death is urgent. */
    void onDeathNotices(int nodes) {
        if (follower != null && (nodes & Membership.setOf(election.leader())) != 0) {
            follower.onDeathNotice(nowNs);
        }
    }

    /** Takes in any change of the members. A leader that hears of a list which its log lacks has been replaced. */
    void followMembers() {
        parts.members().poll();
        if (parts.members().isRemoved() && stopping == null) {
            // The mark keeps the next process out. Until this one ends, its readers may still be sent what is
            // committed.
            stopAfterMarking(
                    DiskState.LOST,
                    "Node " + node.id() + " has been removed from the cluster, whose voters are now "
                            + parts.members().latest().voterIds()
                            + "; do not start it again. If a loss has been accepted without it, keep its folder, which may hold messages that were given up. To use this host, give it a new ID with `kestrel member add`, and an empty folder.");
        } else if (leader != null && !node.members().mayLead(node.slot())) {
            election.resign(nowNs);
        }
    }

    /** A node whose log is {@linkplain Replica#isOutweighed outweighed} takes part in elections as one with an emptied disk does. */
    void giveWayIfOutweighed() {
        boolean isOutweighed = replica.isOutweighed();
        if (isOutweighed && !hasGivenWay) {
            LOG.error(
                    "Node {} lets another node lead, as its peers have other bytes than its log, which was changed on this disk unless"
                            + " theirs are old copies; keep this folder aside, and start the node on an empty one",
                    node.id());
            replica.loseStanding();
            election.startOver(election.voter().state().with(DiskState.LOST), nowNs);
        }
        hasGivenWay = isOutweighed;
    }

    /** Runs the present role for one cycle. */
    int doWork() {
        return leader != null ? leader.doWork(nowNs) : follower != null ? follower.doWork(nowNs) : 0;
    }

    /** When the present role next has something to do. */
    long dueNs() {
        return leader != null ? leader.dueNs() : follower != null ? follower.dueNs() : Long.MAX_VALUE;
    }

    /** Takes a heartbeat of this epoch's leader, and begins to follow that leader if need be. */
    void onHeartbeat(int sender, HeartbeatDecoder heartbeat, CrashVector admissions) {
        if (!follows(sender)) {
            if (!comparisonDuty.mayFollow(heartbeat)) {
                return;
            }
            election.onLeader(sender, nowNs);
            follower = new Follower(node, parts, peers, election, catchUp, () -> lossAcceptance.peersInStanding(nowNs));
        }
        lossAcceptance.onLeader(heartbeat.commit());
        clock.onStamp(replica.chain.timeNs());
        follower.onHeartbeat(heartbeat, admissions, nowNs);
    }

    /** Counts a vote, and keeps what else it says that the node will need if it wins. */
    void onVote(VoteDecoder vote) {
        if (node.nowNs() - previousNs > MajorityClock.TOLERANCE_NS) {
            // The vote may have waited out a pause, and then says too little of its sender's clock. It is asked for
            // again.
            return;
        }
        int voter = MemberList.slotOf(vote.sender());
        clock.onPeerTime(voter, vote.wallTimeNs(), previousNs);
        voterClocks.onVote(voter, vote.incarnation(), PeerChannel.clockOf(vote));
        if (vote.standing() != 0 && vote.granted() != 0 && vote.epoch() == election.epoch()) {
            comparisonDuty.onVoteReceived(vote.owesComparison() != 0, vote.isVouchedFor() != 0);
            hasUnconfirmedVoter |= vote.isVouchedFor() != 0;
        }
        election.onVote(PeerChannel.voteOf(vote), nowNs);
    }

    @Override
    public LogEnd logEnd() {
        return hasGivenWay ? LogEnd.EMPTY : replica.logEnd();
    }

    @Override
    public boolean hasCommitted() {
        return replica.commit() > 0 || replica.chain.messages() > 0;
    }

    @Override
    public boolean objectsTo(LogEnd log) {
        return log.position() < replica.logBreak().statedCommit() || lossAcceptance.mayBeRolledBack(log);
    }

    @Override
    public void save(HardState state) {
        replica.save(state);
    }

    @Override
    public void onSuperseded() {
        LOG.warn(
                "Another host has been node {} since this disk was written, so it must catch up before it counts",
                node.id());
        node.counters().increment(Counter.SUPERSEDED);
        // A vote that was cast earlier in this cycle must not leave after the witness is withdrawn.
        peers.socket.flush();
        replica.loseStanding();
    }

    @Override
    public void send(int to, VoteRequest voteRequest) {
        peers.send(to, voteRequest);
    }

    @Override
    public void send(int to, Vote vote) {
        comparisonDuty.onVoteSent(vote);
        peers.send(
                to,
                vote,
                parts.coldTierCheck().isOwed(),
                election.voter().vouching() != Vouching.NONE,
                replica.logClock);
    }

    @Override
    public void onLeaderless() {
        if (leader != null) {
            leader.resign();
        }
        if (follower != null) {
            follower.resign();
        }
        leader = null;
        follower = null;
        comparisonDuty.onLeaderless();
        leaderlessSinceNs = nowNs;
        hasUnconfirmedVoter = false;
        clock.forget();
        voterClocks.forget();
    }

    @Override
    public void onElected(long[] everyone) {
        parts.coldTierCheck().lookFrom(replica.end());
        if (requireLogReachesColdTier()) {
            comparisonDuty.onElected(replica.hasStanding(), replica.end());
            LeaderClock logClock = voterClocks.lead(
                    election.epoch(),
                    replica.replicatedState.epochs().last(),
                    replica.replicatedState.time(),
                    node.host().random()::nextLong);
            clock.onLoggedPace(replica.replicatedState.time().stampAtNs(logClock.upperBoundNs()), logClock.owedGapNs());
            leader = new Leader(node, parts, peers, election, everyone, clock, logClock, nowNs);
            if (hasUnconfirmedVoter || election.voter().vouching() != Vouching.NONE) {
                leader.onWonOnTrust();
            }
        }
    }

    /**
     * For a leader; returns false if it no longer is one. An election's winner has all that was committed before it stood,
     * so what the store held by then proves a loss. What was seen later may be a newer leader's, which an election will show.
     */
    boolean requireLogReachesColdTier() {
        ColdTierCheck.Evidence evidence = parts.coldTierCheck().beyond(replica.end());
        if (evidence != null && evidence.atNs() < leaderlessSinceNs) {
            stop(
                    DiskState.RESTORED,
                    "The cold tier holds a part of the stream that no node has, so the disks are old copies, and"
                            + " going on would use positions again; bring back the current disks, or start every node again, one"
                            + " with --accept-loss.");
        } else if (evidence != null) {
            LOG.warn(
                    "Node {} gives up epoch {}: the cold tier holds what its log does not",
                    node.id(),
                    election.epoch());
            election.resign(nowNs);
        }
        return evidence == null;
    }

    /** The disk is marked first, so that a restart does not undo the refusal. */
    private void stop(DiskState disk, String why) {
        replica.loseStanding();
        stopAfterMarking(disk, why);
    }

    private void stopAfterMarking(DiskState disk, String why) {
        stopping = why;
        election.startOver(election.voter().state().with(disk), nowNs);
    }
}
