package io.kestrel.server.replication;

import io.kestrel.consensus.CrashVector;
import io.kestrel.consensus.Election;
import io.kestrel.consensus.Vote;
import io.kestrel.consensus.VoteRequest;
import io.kestrel.log.Counter;
import io.kestrel.log.DiskState;
import io.kestrel.server.peer.PeerChannel;
import io.kestrel.server.peer.PeerHandshake;
import io.kestrel.server.runtime.NodeContext;
import io.kestrel.server.status.AdminService;
import io.kestrel.server.status.StatusService;
import io.kestrel.transport.Socket;
import io.kestrel.transport.Wire;
import io.kestrel.transport.wire.AdminRequestDecoder;
import io.kestrel.transport.wire.AnnouncementDecoder;
import io.kestrel.transport.wire.CanvassDecoder;
import io.kestrel.transport.wire.ChangeMembersDecoder;
import io.kestrel.transport.wire.ExpiryAnnouncementDecoder;
import io.kestrel.transport.wire.GreetingDecoder;
import io.kestrel.transport.wire.HeartbeatDecoder;
import io.kestrel.transport.wire.InquiryDecoder;
import io.kestrel.transport.wire.MatchDecoder;
import io.kestrel.transport.wire.MembersDecoder;
import io.kestrel.transport.wire.ProbeDecoder;
import io.kestrel.transport.wire.ReplicateDecoder;
import io.kestrel.transport.wire.ReportDecoder;
import io.kestrel.transport.wire.RevocationsDecoder;
import io.kestrel.transport.wire.TakeOverDecoder;
import io.kestrel.transport.wire.VoteDecoder;
import io.kestrel.transport.wire.WantDecoder;
import org.agrona.DirectBuffer;

/**
 * Reads the datagrams on the {@link ConsensusWorker}'s socket. It drops what is forged, replayed or of an earlier epoch, and hands each
 * other message to the part that it is for.
 */
final class PeerDispatcher implements Socket.Listener {
    private final NodeContext node;
    private final PeerChannel peers;
    private final Wire wire;
    private final PeerHandshake peerHandshake;
    private final StatusService statusService;
    private final AdminService adminService;
    private final RoleSwitch roles;
    private final Election election;
    private final ReplicateDecoder replicate = new ReplicateDecoder();
    private final HeartbeatDecoder heartbeat = new HeartbeatDecoder();
    private final ReportDecoder report = new ReportDecoder();

    private long nowNs;
    private int dataReceived;

    PeerDispatcher(
            NodeContext node,
            PeerChannel peers,
            PeerHandshake peerHandshake,
            StatusService statusService,
            AdminService adminService,
            RoleSwitch roles) {
        this.node = node;
        this.peers = peers;
        this.wire = peers.wire;
        this.peerHandshake = peerHandshake;
        this.statusService = statusService;
        this.adminService = adminService;
        this.roles = roles;
        this.election = roles.election;
    }

    /** Handles the datagrams that are waiting, and returns how many of them carried a part of the log. */
    int poll(long atNs) {
        nowNs = atNs;
        dataReceived = 0;
        int datagrams = peers.socket.receive(this);
        return Math.min(datagrams, dataReceived);
    }

    @Override
    public void onDatagram(long from, DirectBuffer buffer, int offset, int length) {
        int type = wire.open(buffer, offset, length);
        if (type == Wire.MALFORMED) {
            peers.mismatches.onRefused(from, buffer, offset, length, nowNs);
        }
        boolean understood = roles.whyStopping() != null
                || switch (type) {
                    case Wire.MALFORMED, WantDecoder.TEMPLATE_ID -> false;
                    case InquiryDecoder.TEMPLATE_ID -> statusService.onInquiry(from, nowNs);
                    case ChangeMembersDecoder.TEMPLATE_ID ->
                        statusService.onChangeMembers(roles.memberAdmin(), from, nowNs);
                    case AdminRequestDecoder.TEMPLATE_ID ->
                        adminService.onRequest(roles.leader() == null ? null : roles.leader().admin, from, nowNs);
                    case MembersDecoder.TEMPLATE_ID -> peerHandshake.onMembers(nowNs);
                    case GreetingDecoder.TEMPLATE_ID -> peerHandshake.onDatagram(from, nowNs);
                    default -> onPeer(type);
                };
        if (!understood) {
            node.counters().increment(Counter.MALFORMED_DATAGRAMS);
        }
    }

    /** Every peer's message starts with its sender and an epoch. Nothing is read from one that is not fresh. */
    private boolean onPeer(int type) {
        int sender = node.members().slotOfId((int) wire.session());
        int epoch = (int) (wire.session() >>> Integer.SIZE);
        boolean isAnnouncement = type == AnnouncementDecoder.TEMPLATE_ID
                || type == ExpiryAnnouncementDecoder.TEMPLATE_ID
                || type == RevocationsDecoder.TEMPLATE_ID;
        if (!peers.isPeer(sender)
                || !wire.authenticate(isAnnouncement ? peers.announcementKey : peers.key)
                || !wire.readTrailer()) {
            return false;
        }
        boolean isData = type == ReplicateDecoder.TEMPLATE_ID;
        if (!(isData ? peers.isFreshFromReplicator(sender, nowNs) : peers.isFresh(sender, nowNs))) {
            return true;
        }
        if (isAnnouncement) {
            return roles.lossAcceptance.onAnnouncement(type, nowNs);
        }
        if (type == CanvassDecoder.TEMPLATE_ID || type == VoteDecoder.TEMPLATE_ID) {
            return type == CanvassDecoder.TEMPLATE_ID ? onVoteRequest() : onVote();
        }
        election.onEpoch(epoch, nowNs);
        if (epoch < election.epoch()) {
            if (type == HeartbeatDecoder.TEMPLATE_ID) {
                roles.send(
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
        return roles.leader() != null ? onFollowerMessage(type) : onLeaderMessage(type, sender);
    }

    private boolean onFollowerMessage(int type) {
        if (type == ReportDecoder.TEMPLATE_ID && wire.read(report)) {
            roles.leader().onReport(report, nowNs);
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
            roles.leader().matches.onProbe(probe);
        }
        return understood;
    }

    private boolean onLeaderMessage(int type, int sender) {
        if (type == HeartbeatDecoder.TEMPLATE_ID && wire.read(heartbeat)) {
            CrashVector admissions = peers.readAdmissions();
            if (admissions == null) {
                return false;
            }
            roles.onHeartbeat(sender, heartbeat, admissions);
        } else if (!roles.follows(sender)) {
            return true;
        } else if (type == ReplicateDecoder.TEMPLATE_ID && wire.read(replicate)) {
            roles.follower().onReplicate(replicate, nowNs);
            dataReceived++;
        } else if (type == MatchDecoder.TEMPLATE_ID) {
            MatchDecoder match = new MatchDecoder();
            if (wire.read(match)) {
                roles.follower().onMatch(match, nowNs);
            }
        } else if (type == TakeOverDecoder.TEMPLATE_ID) {
            TakeOverDecoder takeOver = new TakeOverDecoder();
            if (wire.read(takeOver) && takeOver.successor() == node.slot()) {
                election.onTakeOver(nowNs);
            }
        }
        return true;
    }

    private boolean onVoteRequest() {
        VoteRequest voteRequest = peers.readVoteRequest();
        if (voteRequest != null) {
            election.onVoteRequest(voteRequest, nowNs);
        }
        return voteRequest != null;
    }

    private boolean onVote() {
        VoteDecoder vote = new VoteDecoder();
        if (!wire.read(vote)) {
            return false;
        }
        roles.onVote(vote);
        return true;
    }
}
