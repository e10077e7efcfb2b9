package io.kestrel.server.replication;

import io.kestrel.archive.Retention;
import io.kestrel.client.KestrelException;
import io.kestrel.consensus.CrashVector;
import io.kestrel.consensus.Election;
import io.kestrel.consensus.HardState;
import io.kestrel.consensus.LeaderClock;
import io.kestrel.consensus.LogEnd;
import io.kestrel.consensus.MajorityClock;
import io.kestrel.consensus.Vote;
import io.kestrel.consensus.VoteRequest;
import io.kestrel.consensus.VoterClocks;
import io.kestrel.consensus.Vouching;
import io.kestrel.log.Counter;
import io.kestrel.log.DiskState;
import io.kestrel.server.dedup.RetryLookups;
import io.kestrel.server.disaster.LossAcceptance;
import io.kestrel.server.ingress.SequencerPipe;
import io.kestrel.server.peer.PeerChannel;
import io.kestrel.server.peer.PeerHandshake;
import io.kestrel.server.replay.ArchiveReader;
import io.kestrel.server.replica.ColdTierCheck;
import io.kestrel.server.replica.NodeStorage;
import io.kestrel.server.replica.Replica;
import io.kestrel.server.replica.StartMode;
import io.kestrel.server.retention.PeerArchives;
import io.kestrel.server.runtime.NodeContext;
import io.kestrel.server.status.NodeStatus;
import io.kestrel.server.status.StatusService;
import io.kestrel.transport.Network;
import io.kestrel.transport.Socket;
import io.kestrel.transport.Wire;
import io.kestrel.transport.Worker;
import io.kestrel.transport.wire.AnnouncementDecoder;
import io.kestrel.transport.wire.CanvassDecoder;
import io.kestrel.transport.wire.GreetingDecoder;
import io.kestrel.transport.wire.HeartbeatDecoder;
import io.kestrel.transport.wire.InquiryDecoder;
import io.kestrel.transport.wire.MatchDecoder;
import io.kestrel.transport.wire.ProbeDecoder;
import io.kestrel.transport.wire.ReplicateDecoder;
import io.kestrel.transport.wire.ReportDecoder;
import io.kestrel.transport.wire.RevocationsDecoder;
import io.kestrel.transport.wire.TakeOverDecoder;
import io.kestrel.transport.wire.VoteDecoder;
import io.kestrel.transport.wire.WantDecoder;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.agrona.DirectBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The one thread that owns the log: it talks to the other nodes, and is in turn their follower and their leader. */
public final class ConsensusWorker implements Worker, Election.Member {
    private static final Logger LOG = LoggerFactory.getLogger(ConsensusWorker.class);
    private static final long VITALS_GAP_NS = TimeUnit.MILLISECONDS.toNanos(1);

    /** What the core works with besides its socket. */
    public record Parts(
            Replica replica,
            SequencerPipe[] sequencerPipes,
            Replicator[] replicators,
            ArchiveReader archive,
            RetryLookups retryLookups,
            Retention retention,
            Retention.Custody custody,
            ColdTierCheck coldTierCheck,
            NodeStatus nodeStatus) {}

    private final NodeContext node;
    private final Network network;
    private final Parts parts;
    private final Replica replica;
    private final PeerChannel peers;
    private final Wire wire;
    private final PeerHandshake peerHandshake;
    private final Election election;
    private final MajorityClock clock;
    private final VoterClocks voterClocks;
    private final LossAcceptance lossAcceptance;
    private final CatchUp catchUp;
    private final StatusService statusService;
    private final long timeoutNs;
    private final Socket.Listener receiver = this::onDatagram;
    private final ReplicateDecoder replicate = new ReplicateDecoder();
    private final HeartbeatDecoder heartbeat = new HeartbeatDecoder();
    private final ReportDecoder report = new ReportDecoder();

    private volatile boolean retiring;
    private Leader leader;
    private Follower follower;
    /** Why the node stops as soon as its state is saved; null unless it must. */
    private String stopping;

    private long nowNs;
    /** When the cycle before this one began. What is read in this one has come since. */
    private long previousNs;

    private long leaderlessSinceNs;
    private long vitalsDueNs = Long.MIN_VALUE;
    private int dataReceived;
    /** The latest in which this process has granted a vote. */
    private int votedEpoch;

    private int firstHeardEpoch;
    /** By the clock of that epoch's leader. */
    private long firstHeartbeatNs;
    /** Of this epoch's voters in good standing: whether any has yet to hear that the log was compared with the cold tier. */
    private boolean voterOwesComparison;
    /** And whether such a one has only the operator's word for its disk. */
    private boolean vouchedVoterOwesComparison;

    private boolean hasUnconfirmedVoter;

    public ConsensusWorker(
            NodeContext node,
            Network network,
            PeerChannel peers,
            Parts parts,
            NodeStorage storage,
            PeerArchives archives,
            StartMode mode) {
        this.node = node;
        this.network = network;
        this.parts = parts;
        this.replica = parts.replica;
        this.peers = peers;
        this.wire = peers.wire;
        this.peerHandshake =
                new PeerHandshake(node, peers, parts.nodeStatus::setDifferences, replica.replicatedState::streamId);
        this.timeoutNs = node.settings().electionTimeoutNs();
        this.catchUp = new CatchUp(node, replica, archives, network);
        this.statusService = new StatusService(node, peers, parts.nodeStatus, replica.replicatedState);
        this.nowNs = node.nowNs();
        RandomGenerator random = node.host().random();
        Election.Start start = new Election.Start(
                node.id(),
                node.members(),
                random.nextLong() | 1,
                storage.state(),
                storage.hasStanding(),
                storage.vouching());
        this.election =
                new Election(start, timeoutNs, new SplittableRandom(random.nextLong()), this, node.counters(), nowNs);
        this.clock = new MajorityClock(
                node.id(), node.members(), node.host().wallClock(), node.host().clock());
        this.voterClocks = new VoterClocks(node.id(), node.members(), replica.logClock, timeoutNs);
        this.lossAcceptance = new LossAcceptance(
                node,
                storage,
                replica,
                election,
                peers,
                mode,
                parts.coldTierCheck.forkCheck,
                why -> stop(DiskState.LOST, why));

        parts.nodeStatus.update(election, replica, 0, 0);
    }

    public void retire() {
        retiring = true;
        network.wake();
    }

    @Override
    public String name() {
        return "core";
    }

    @Override
    public Network network() {
        return network;
    }

    @Override
    public int doWork() {
        readClock();
        dataReceived = 0;
        int datagrams = peers.socket.receive(receiver);
        if (replica.poll()) {
            election.onSaved(nowNs);
        }
        if (election.isSaved()) {
            replica.setVouching(election.vouching());
        }
        if (leader != null) {
            requireLogReachesColdTier();
        }
        if (stopping != null) {
            if (replica.isSettled()) {
                throw new KestrelException(stopping);
            }
            return 0;
        }
        peerHandshake.poll(nowNs);
        lossAcceptance.poll(nowNs);
        int work = leader != null ? leader.doWork(nowNs) : follower != null ? follower.doWork(nowNs) : 0;
        election.tick(nowNs);
        if (nowNs >= vitalsDueNs || !statusService.isEmpty()) {
            attendToOperator();
        }
        peers.socket.flush();
        return work + Math.min(datagrams, dataReceived);
    }

    @Override
    public long patienceNs() {
        long roleDueNs = leader != null ? leader.dueNs() : follower != null ? follower.dueNs() : Long.MAX_VALUE;
        long dueNs = Math.min(Math.min(roleDueNs, election.dueNs()), nowNs + timeoutNs / 4);
        return dueNs <= nowNs ? 0 : dueNs - nowNs;
    }

    @Override
    public LogEnd logEnd() {
        return replica.logEnd();
    }

    @Override
    public boolean hasCommitted() {
        return replica.commit() > 0 || replica.chain.messages() > 0;
    }

    @Override
    public long missingCommit() {
        return replica.cut().statedCommit();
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
        votedEpoch = vote.granted() && vote.round() != VoteRequest.Round.TRIAL ? vote.epoch() : votedEpoch;
        peers.send(to, vote, parts.coldTierCheck.isOwed(), election.vouching() != Vouching.NONE, replica.logClock);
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
        parts.coldTierCheck.forgetComparison();
        leaderlessSinceNs = nowNs;
        voterOwesComparison = false;
        vouchedVoterOwesComparison = false;
        hasUnconfirmedVoter = false;
        clock.forget();
        voterClocks.forget();
    }

    @Override
    public void onElected(long[] everyone) {
        parts.coldTierCheck.lookFrom(replica.end());
        if (requireLogReachesColdTier()) {
            if (!election.hadMajorityInStanding() || vouchedVoterOwesComparison) {
                parts.coldTierCheck.setOwed(true);
            } else if (!replica.hasStanding()) {
                parts.coldTierCheck.setOwed(voterOwesComparison);
            }
            parts.coldTierCheck.compare(replica.end());
            LeaderClock logClock = voterClocks.lead(
                    election.epoch(),
                    replica.replicatedState.epochs().last(),
                    replica.replicatedState.time(),
                    node.host().random()::nextLong);
            clock.onLoggedPace(replica.replicatedState.time().stampAtNs(logClock.upperBoundNs()));
            leader = new Leader(node, parts, peers, election, everyone, clock, logClock, nowNs);
            if (hasUnconfirmedVoter || election.vouching() != Vouching.NONE) {
                leader.onWonOnTrust();
            }
        }
    }

    /**
     * For a leader; returns false if it no longer is one. An election's winner has all that was committed before it stood,
     * so what the store held by then proves a loss. What was seen later may be a newer leader's, which an election will show.
     */
    private boolean requireLogReachesColdTier() {
        ColdTierCheck.Evidence evidence = parts.coldTierCheck.beyond(replica.end());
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
        stopping = why;
        replica.loseStanding();
        election.startOver(election.state().with(disk), nowNs);
    }

    /**
     * This thread sleeps for a quarter of a timeout at most, so a much longer gap means that it was not allowed to run.
     * That quarter still counts, or a node that is held up in every cycle would never miss its leader.
     */
    private void readClock() {
        previousNs = nowNs;
        nowNs = node.nowNs();
        if (nowNs - previousNs > timeoutNs / 2) {
            election.onStall(nowNs - previousNs - timeoutNs / 4, nowNs);
            if (leader != null) {
                leader.onStall(nowNs - previousNs);
            }
        }
    }

    private void attendToOperator() {
        vitalsDueNs = nowNs + VITALS_GAP_NS;
        parts.nodeStatus.update(election, replica, follower == null ? 0 : follower.behindBytes(), catchUp.timeLeftNs());
        statusService.answer(leader, nowNs);
        if (retiring) {
            election.retire();
            if (leader != null) {
                leader.handOver(nowNs);
            }
        }
    }

    private void onDatagram(long from, DirectBuffer buffer, int offset, int length) {
        int type = wire.open(buffer, offset, length);
        if (type == Wire.MALFORMED) {
            peers.mismatches.onRefused(from, buffer, offset, length, nowNs);
        }
        boolean understood = stopping != null
                || switch (type) {
                    case Wire.MALFORMED, WantDecoder.TEMPLATE_ID -> false;
                    case InquiryDecoder.TEMPLATE_ID -> statusService.onInquiry(from, nowNs);
                    case GreetingDecoder.TEMPLATE_ID -> peerHandshake.onDatagram(from, nowNs);
                    default -> onPeer(type);
                };
        if (!understood) {
            node.counters().increment(Counter.MALFORMED_DATAGRAMS);
        }
    }

    /** Every peer's message starts with its sender and an epoch. Nothing is read from one that is not fresh. */
    private boolean onPeer(int type) {
        int sender = (int) wire.session();
        int epoch = (int) (wire.session() >>> Integer.SIZE);
        boolean isAnnouncement = type == AnnouncementDecoder.TEMPLATE_ID || type == RevocationsDecoder.TEMPLATE_ID;
        if (!peers.isPeer(sender)
                || !wire.bears(isAnnouncement ? peers.announcementSeal : peers.seal)
                || !wire.readTrailer()) {
            return false;
        }
        boolean isData = type == ReplicateDecoder.TEMPLATE_ID;
        if (!(isData ? peers.isFreshFromReplicator(sender, nowNs) : peers.isFresh(sender, nowNs))) {
            return true;
        }
        if (isAnnouncement) {
            return lossAcceptance.onAnnouncement(type, nowNs);
        }
        if (type == CanvassDecoder.TEMPLATE_ID || type == VoteDecoder.TEMPLATE_ID) {
            return type == CanvassDecoder.TEMPLATE_ID ? onCanvass() : onVote();
        }
        election.onEpoch(epoch, nowNs);
        if (epoch < election.epoch()) {
            if (type == HeartbeatDecoder.TEMPLATE_ID) {
                send(
                        sender,
                        new Vote(
                                node.id(),
                                0,
                                election.epoch(),
                                false,
                                0,
                                0,
                                VoteRequest.Round.VOTE,
                                false,
                                CrashVector.NONE,
                                DiskState.LOST));
            }
            return true;
        }
        return leader != null ? onFollowerMessage(type) : onLeaderMessage(type, sender);
    }

    private boolean onFollowerMessage(int type) {
        if (type == ReportDecoder.TEMPLATE_ID && wire.read(report)) {
            leader.onReport(report, nowNs);
            return true;
        }
        if (type == HeartbeatDecoder.TEMPLATE_ID) {
            throw new IllegalStateException("epoch " + election.epoch() + " has two leaders");
        }
        if (type != ProbeDecoder.TEMPLATE_ID) {
            return wire.isFromLaterVersion();
        }
        ProbeDecoder probe = new ProbeDecoder();
        boolean understood = wire.read(probe);
        if (understood) {
            leader.onProbe(probe);
        }
        return understood;
    }

    private boolean onLeaderMessage(int type, int sender) {
        if (type == HeartbeatDecoder.TEMPLATE_ID && wire.read(heartbeat)) {
            CrashVector admissions = peers.readAdmissions();
            if (admissions == null) {
                return false;
            }
            if (follower == null || sender != election.leader()) {
                if (!mayFollow()) {
                    return true;
                }
                election.onLeader(sender, nowNs);
                follower = new Follower(
                        node, parts, peers, election, catchUp, () -> lossAcceptance.peersInStanding(nowNs));
            }
            lossAcceptance.onLeader(heartbeat.commit());
            clock.onStamp(replica.chain.timeNs());
            follower.onHeartbeat(heartbeat, admissions, nowNs);
        } else if (follower == null || sender != election.leader()) {
            return true;
        } else if (type == ReplicateDecoder.TEMPLATE_ID && wire.read(replicate)) {
            follower.onReplicate(replicate, nowNs);
            dataReceived++;
        } else if (type == MatchDecoder.TEMPLATE_ID) {
            MatchDecoder match = new MatchDecoder();
            if (wire.read(match)) {
                follower.onMatch(match, nowNs);
            }
        } else if (type == TakeOverDecoder.TEMPLATE_ID) {
            TakeOverDecoder takeOver = new TakeOverDecoder();
            if (wire.read(takeOver) && takeOver.successor() == node.id()) {
                election.onTakeOver(nowNs);
            }
        }
        return true;
    }

    /**
     * A node that has only the operator's word for its disk could give a deposed leader a majority again, and with no election
     * nobody would compare with the cold tier. So it follows a leader that it has voted for, that owes the comparison, or that a
     * majority has confirmed since this node first heard it. Any other soon gives up, and an election follows.
     */
    private boolean mayFollow() {
        if (firstHeardEpoch != election.epoch()) {
            firstHeardEpoch = election.epoch();
            firstHeartbeatNs = heartbeat.timeNs();
        }
        return election.vouching() != Vouching.UNNUMBERED
                || !parts.coldTierCheck.isOwed()
                || votedEpoch == election.epoch()
                || heartbeat.owesComparison() != 0
                || heartbeat.confirmedNs() > firstHeartbeatNs;
    }

    private boolean onCanvass() {
        VoteRequest voteRequest = peers.readVoteRequest();
        if (voteRequest != null) {
            election.onCanvass(voteRequest, nowNs);
        }
        return voteRequest != null;
    }

    private boolean onVote() {
        VoteDecoder vote = new VoteDecoder();
        if (!wire.read(vote)) {
            return false;
        }
        if (node.nowNs() - previousNs > MajorityClock.TOLERANCE_NS) {
            // The vote may have waited out a pause, and then says too little of its sender's clock. It is asked for
            // again.
            return true;
        }
        clock.onPeerTime(vote.sender(), vote.wallTimeNs(), previousNs);
        voterClocks.onVote(vote.sender(), PeerChannel.clockOf(vote));
        if (vote.standing() != 0 && vote.granted() != 0 && vote.epoch() == election.epoch()) {
            voterOwesComparison |= vote.owesComparison() != 0;
            vouchedVoterOwesComparison |= vote.owesComparison() != 0 && vote.isVouchedFor() != 0;
            hasUnconfirmedVoter |= vote.isVouchedFor() != 0;
        }
        election.onVote(PeerChannel.voteOf(vote), nowNs);
        return true;
    }
}
