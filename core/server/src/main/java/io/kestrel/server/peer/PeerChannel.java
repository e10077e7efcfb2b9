package io.kestrel.server.peer;

import io.kestrel.client.Cluster;
import io.kestrel.consensus.CrashVector;
import io.kestrel.consensus.LogClock;
import io.kestrel.consensus.LogEnd;
import io.kestrel.consensus.Membership;
import io.kestrel.consensus.Vote;
import io.kestrel.consensus.VoteRequest;
import io.kestrel.log.DiskState;
import io.kestrel.log.History;
import io.kestrel.log.MemberList;
import io.kestrel.server.runtime.NodeContext;
import io.kestrel.server.runtime.VersionMismatchLog;
import io.kestrel.transport.Network;
import io.kestrel.transport.ReplayWindow;
import io.kestrel.transport.SharedKey;
import io.kestrel.transport.Socket;
import io.kestrel.transport.Wire;
import io.kestrel.transport.wire.CanvassDecoder;
import io.kestrel.transport.wire.CanvassEncoder;
import io.kestrel.transport.wire.VoteDecoder;
import io.kestrel.transport.wire.VoteEncoder;
import java.util.Arrays;

/**
 * The consensus thread's socket, and the encrypted datagrams that it exchanges with the other nodes. Each is numbered, and echoes one of its
 * receiver's {@link PeerChallenges}, so that a replayed one is dropped before any message is read from it.
 */
public final class PeerChannel {
    public final Network network;
    public final Socket socket;
    public final Wire wire;
    public final PeerChallenges challenges;
    public final SharedKey announcementKey;
    public final VersionMismatchLog mismatches;
    /** Changes with the history. */
    public SharedKey key;

    private final NodeContext node;

    private final int id;

    /** By peer, for what its core sends and for what its replicator does: each thread numbers its own datagrams. */
    private final ReplayWindow[] fromCores;

    private final ReplayWindow[] fromReplicators;

    public PeerChannel(NodeContext node, Network network) {
        Cluster cluster = node.cluster();
        this.node = node;
        this.id = node.id();

        this.network = network;
        this.socket = node.open(network, cluster.peerAddress(node.id()));
        this.wire = new Wire(
                node.host(), node.settings().datagramBytes(), node.settings().replicationDatagramBytes());
        this.challenges = new PeerChallenges(node);
        this.announcementKey = key(node, "announcements", 0);
        this.mismatches = new VersionMismatchLog(cluster.nodes(), node.host()::current);
        this.fromCores = new ReplayWindow[Membership.SLOTS];
        this.fromReplicators = new ReplayWindow[Membership.SLOTS];
        Arrays.setAll(fromCores, _ -> new ReplayWindow());
        Arrays.setAll(fromReplicators, _ -> new ReplayWindow());
        wire.renumber(node.host().random());
    }

    /** Nodes that differ in their lists of members, in {@code segment} or in their histories have different keys, so they can never elect together. */
    public static SharedKey key(NodeContext node, History history) {
        return key(node, "peers", history.id());
    }

    private static SharedKey key(NodeContext node, String purpose, long history) {
        Cluster cluster = node.cluster();
        int segmentBytes = cluster.settings().segmentBytes();
        return node.key()
                .roots()
                .sharedKey(
                        root -> root.derive(purpose, cluster.id(), cluster.membersChecksum(), segmentBytes, history));
    }

    public void enter(History history) {
        key = key(node, history);
    }

    /** Sends the datagram that has been begun. */
    public void send(int to) {
        send(to, node.cluster().peerAddress(to), key);
    }

    public void send(int to, long address, SharedKey under) {
        challenges.send(wire, socket, to, address, under);
    }

    /** The newest wire version that this node and that peer both speak; 0 until they have greeted each other. */
    public int versionWith(int peer) {
        return challenges.versionWith(peer);
    }

    public boolean isPeer(int sender) {
        return node.members().isMember(sender) && sender != node.slot();
    }

    /** For the open datagram from a peer's core, once its tag has been checked and its trailer read. */
    public boolean isFresh(int sender, long nowNs) {
        return challenges.isFresh(wire, fromCores[sender], nowNs);
    }

    public boolean isFreshFromReplicator(int sender, long nowNs) {
        return challenges.isFresh(wire, fromReplicators[sender], nowNs);
    }

    public void send(int to, VoteRequest voteRequest) {
        wire.begin(new CanvassEncoder())
                .sender(id)
                .epoch(voteRequest.epoch())
                .incarnation(voteRequest.incarnation())
                .logEnd(voteRequest.log().position())
                .lastEpoch(voteRequest.log().epoch())
                .round((byte) voteRequest.round().ordinal());
        send(to);
    }

    public void send(int to, Vote vote, boolean owesComparison, boolean isVouchedFor, LogClock logClock) {
        LogClock.View view = logClock.view();
        VoteEncoder out = wire.begin(new VoteEncoder())
                .sender(id)
                .epoch(vote.epoch())
                .incarnation(vote.incarnation())
                .candidateIncarnation(vote.candidateIncarnation())
                .askedEpoch(vote.askedEpoch())
                .round((byte) vote.round().ordinal())
                .granted(Wire.flag(vote.granted()))
                .standing(Wire.flag(vote.standing()))
                .owesComparison(Wire.flag(owesComparison))
                .isVouchedFor(Wire.flag(isVouchedFor))
                .disk((byte) vote.disk().ordinal())
                .clockTimeline(view.timeline())
                .clockGapNs(view.gapNs())
                .clockReadingNs(view.minReadingNs())
                .clockMaxReadingNs(view.maxReadingNs())
                .clockEpoch(view.epoch())
                .bootNs(view.bootNs())
                .clockConfirmedNs(view.confirmedNs())
                .wallTimeNs(node.host().wallClock().nanoTime());
        for (int peer = 0; peer < Membership.SLOTS; peer++) {
            out.admissions(peer, vote.admissions().of(peer));
        }
        send(to);
    }

    /** From the open datagram; null if that is too short. */
    public VoteRequest readVoteRequest() {
        CanvassDecoder in = new CanvassDecoder();
        if (!wire.read(in)) {
            return null;
        }
        LogEnd log = new LogEnd(in.lastEpoch(), in.logEnd());
        return new VoteRequest(
                MemberList.slotOf(in.sender()), in.incarnation(), in.epoch(), log, VoteRequest.Round.of(in.round()));
    }

    /** What follows the open heartbeat, whose block has been read; null if the datagram is too short. */
    public CrashVector readAdmissions() {
        int members = wire.restBytes() / Long.BYTES;
        if (members < node.cluster().size()) {
            return null;
        }
        return CrashVector.from(
                member -> member < members ? wire.in().getLong(wire.restOffset() + member * Long.BYTES) : 0);
    }

    public static LogClock.View clockOf(VoteDecoder vote) {
        return new LogClock.View(
                vote.clockEpoch(),
                vote.clockTimeline(),
                vote.clockGapNs(),
                vote.clockConfirmedNs(),
                vote.clockReadingNs(),
                vote.clockMaxReadingNs(),
                vote.bootNs());
    }

    public static Vote voteOf(VoteDecoder in) {
        return new Vote(
                MemberList.slotOf(in.sender()),
                in.incarnation(),
                in.epoch(),
                in.standing() != 0,
                in.candidateIncarnation(),
                in.askedEpoch(),
                VoteRequest.Round.of(in.round()),
                in.granted() != 0,
                CrashVector.from(in::admissions),
                DiskState.of(in.disk()));
    }
}
