package io.kestrel.server.replication;

import io.kestrel.archive.Retention;
import io.kestrel.client.KestrelException;
import io.kestrel.consensus.Election;
import io.kestrel.consensus.Membership;
import io.kestrel.server.dedup.RetryLookups;
import io.kestrel.server.ingress.SequencerPipe;
import io.kestrel.server.peer.MemberGossip;
import io.kestrel.server.peer.PeerChannel;
import io.kestrel.server.peer.PeerHandshake;
import io.kestrel.server.replay.ArchiveReader;
import io.kestrel.server.replica.ColdTierCheck;
import io.kestrel.server.replica.MemberTracker;
import io.kestrel.server.replica.NodeStorage;
import io.kestrel.server.replica.Replica;
import io.kestrel.server.replica.StartMode;
import io.kestrel.server.retention.ExpiryProposer;
import io.kestrel.server.retention.PeerArchives;
import io.kestrel.server.runtime.NodeContext;
import io.kestrel.server.runtime.SharedStream;
import io.kestrel.server.status.AdminService;
import io.kestrel.server.status.NodeStatus;
import io.kestrel.server.status.StatusService;
import io.kestrel.transport.AbstractWorker;
import io.kestrel.transport.Network;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The duty cycle of the one thread that owns the log. In each cycle the {@link PeerDispatcher} reads what the other nodes have sent, and
 * the {@link RoleSwitch} runs the node as their leader or follower.
 */
public final class ConsensusWorker extends AbstractWorker {
    private static final long STATUS_GAP_NS = TimeUnit.MILLISECONDS.toNanos(1);

    /** What the worker works with besides its socket. */
    public record Parts(
            Replica replica,
            SequencerPipe[] sequencerPipes,
            Replicator[] replicators,
            ArchiveReader archive,
            RetryLookups retryLookups,
            Retention retention,
            Retention.Custody custody,
            ColdTierCheck coldTierCheck,
            NodeStatus nodeStatus,
            MemberTracker members,
            ExpiryProposer expiry) {}

    private final NodeContext node;
    private final Parts parts;
    private final Replica replica;
    private final SharedStream stream;
    private final PeerChannel peers;
    private final PeerHandshake peerHandshake;
    private final PeerDispatcher dispatcher;
    private final RoleSwitch roles;
    private final Election election;
    private final CatchUp catchUp;
    private final StatusService statusService;
    /** The set of nodes for which a death notice waits. */
    private final AtomicInteger deathNotices = new AtomicInteger();

    private volatile boolean retiring;
    private volatile boolean stopsAcknowledging;
    private volatile long acknowledgedEnd = Long.MAX_VALUE;

    private long nowNs;

    private long statusDueNs = Long.MIN_VALUE;
    private int leaderInStatus;

    public ConsensusWorker(
            NodeContext node,
            Network network,
            PeerChannel peers,
            Parts parts,
            NodeStorage storage,
            PeerArchives archives,
            StartMode mode) {
        super("core", network);
        this.node = node;
        this.parts = parts;
        this.replica = parts.replica;
        this.stream = storage.stream;
        this.peers = peers;
        this.catchUp = new CatchUp(node, replica, archives, network);
        this.statusService = new StatusService(node, peers, parts.nodeStatus, replica.replicatedState);
        this.nowNs = node.nowNs();
        this.roles = new RoleSwitch(node, peers, parts, storage, catchUp, mode, nowNs);
        this.election = roles.election;
        this.peerHandshake = new PeerHandshake(
                node,
                peers,
                parts.nodeStatus::setDifferences,
                replica.replicatedState::streamId,
                new MemberGossip(node, parts.members, election, roles::followMembers));
        AdminService adminService = new AdminService(node, peers, statusService, replica.replicatedState);
        this.dispatcher = new PeerDispatcher(node, peers, peerHandshake, statusService, adminService, roles);

        parts.nodeStatus.update(election, replica, 0, 0);
    }

    public void retire() {
        retiring = true;
        network.wake();
    }

    /** For any thread. Returns how far this node acknowledges its leader's log at most, or -1 if it follows no live leader. */
    public long stopAcknowledging() {
        if (!stopsAcknowledging) {
            stopsAcknowledging = true;
            network.wake();
        }
        return acknowledgedEnd;
    }

    /** For any thread. */
    public void onDeathNotice(int peer) {
        int waiting;
        do {
            waiting = deathNotices.get();
            // Not getAndUpdate: linking its lambda at the first notice would take longer than the election.
        } while (!deathNotices.compareAndSet(waiting, waiting | Membership.setOf(peer)));
        network.wake();
    }

    @Override
    public int doWork() {
        nowNs = node.nowNs();
        roles.beginCycle(nowNs);
        int dataReceived = dispatcher.poll(nowNs);
        if (deathNotices.get() != 0) {
            roles.onDeathNotices(deathNotices.getAndSet(0));
        }
        if (replica.poll()) {
            election.onSaved(nowNs);
            // An election waits for the vote that this may have sent.
            peers.socket.flush();
        }
        if (election.voter().isSaved()) {
            replica.setVouching(election.voter().vouching());
        }
        if (roles.leader() != null) {
            roles.requireLogReachesColdTier();
        }
        if (roles.whyStopping() != null) {
            if (replica.isSettled()) {
                if (parts.members.isRemoved()) {
                    stream.unlink();
                }
                throw new KestrelException(roles.whyStopping());
            }
            return 0;
        }
        peerHandshake.poll(nowNs);
        roles.lossAcceptance.poll(nowNs);
        int work = roles.doWork();
        if (stopsAcknowledging) {
            acknowledgedEnd = roles.follower() == null || !election.hasLiveLeader(nowNs)
                    ? -1
                    : roles.follower().stopAcknowledging();
        }
        roles.followMembers();
        roles.giveWayIfOutweighed();
        election.tick(nowNs);
        if (nowNs >= statusDueNs || election.leader() != leaderInStatus || !statusService.isEmpty()) {
            attendToOperator();
        }
        peers.socket.flush();
        return work + dataReceived;
    }

    @Override
    public long patienceNs() {
        long dueNs = Math.min(Math.min(roles.dueNs(), election.dueNs()), nowNs + longestSleepNs());
        return dueNs <= nowNs ? 0 : dueNs - nowNs;
    }

    private long longestSleepNs() {
        return election.silenceLimitNs(nowNs) / 4;
    }

    private boolean hearsMajority() {
        int heard = roles.lossAcceptance.peersInStanding(nowNs) | Membership.setOf(node.slot());
        return election.hasLiveLeader(nowNs)
                || node.members().hasMajorityThat(slot -> (heard & Membership.setOf(slot)) != 0);
    }

    private void attendToOperator() {
        statusDueNs = nowNs + STATUS_GAP_NS;
        replica.terms.markNextPulse(statusDueNs + longestSleepNs());
        leaderInStatus = election.leader();
        Follower follower = roles.follower();
        parts.nodeStatus.update(election, replica, follower == null ? 0 : follower.behindBytes(), catchUp.timeLeftNs());
        if (!parts.nodeStatus.hasMetMajority() && hearsMajority()) {
            parts.nodeStatus.onMetMajority();
        }
        statusService.answer(roles.leader(), roles.memberAdmin(), nowNs);
        if (retiring) {
            election.voter().retire();
            if (roles.leader() != null) {
                roles.leader().handOver(nowNs);
            }
        }
    }
}
