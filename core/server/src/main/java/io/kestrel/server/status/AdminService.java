package io.kestrel.server.status;

import io.kestrel.client.status.AdminChange;
import io.kestrel.client.status.AdminChange.Verdict;
import io.kestrel.client.status.OutdatedClient;
import io.kestrel.consensus.KeyCaps;
import io.kestrel.consensus.ReplicatedState;
import io.kestrel.log.ClusterVersion;
import io.kestrel.server.peer.PeerChannel;
import io.kestrel.server.runtime.NodeContext;
import io.kestrel.server.runtime.SharedCaps;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Roots;
import io.kestrel.transport.Wire;
import io.kestrel.transport.wire.AdminRequestDecoder;
import io.kestrel.transport.wire.AdminStateEncoder;

/** Answers an {@link io.kestrel.client.status.AdminClient}, on the consensus thread. */
public final class AdminService {
    /** What only a leader can do. */
    public interface Authority {
        /**
         * @param capsRevision that of the caps which the asker last saw
         * @param askedNs a time, by this node's clock, at which the asker had begun to ask
         */
        Verdict decide(AdminChange change, long capsRevision, long askerKeyId, long askedNs, long nowNs);
    }

    private final NodeContext node;
    private final PeerChannel peers;
    private final StatusService statusService;
    private final ReplicatedState state;
    private final AdminRequestDecoder in = new AdminRequestDecoder();

    public AdminService(NodeContext node, PeerChannel peers, StatusService statusService, ReplicatedState state) {
        this.node = node;
        this.peers = peers;
        this.statusService = statusService;
        this.state = state;
    }

    /** Takes the open datagram, and returns false if it is malformed or forged. {@code leader} is null unless this node leads. */
    public boolean onRequest(Authority leader, long from, long nowNs) {
        Wire wire = peers.wire;
        boolean isWhole = wire.read(in)
                && wire.bodyBytes() >= AdminStateEncoder.BLOCK_LENGTH + OutdatedClient.BYTES + Wire.SALT_BYTES;
        Grant grant = isWhole && in.clusterId() == node.cluster().id()
                ? Grant.decode(in.keyId(), in.role(), in.firstClient(), in.lastClient())
                : null;
        return grant != null
                && grant.mayAdminister()
                && statusService.ifAuthentic(grant, nowNs, key -> {
                    if (wire.read(in) && in.kind() < AdminChange.Kind.values().length && in.amount() >= 0) {
                        beginAnswer(leader, nowNs);
                        wire.send(peers.socket, from, key);
                    }
                });
    }

    /** A challenge shows that a request is no old replay. It also says when it was issued, so the asker keeps its first for as long as that lasts. */
    private void beginAnswer(Authority leader, long nowNs) {
        Wire wire = peers.wire;
        AdminChange change = new AdminChange(AdminChange.Kind.values()[in.kind()], in.subjectKeyId(), in.amount());
        boolean isFresh = peers.challenges.isCurrent(in.challenge(), nowNs);
        Verdict verdict = leader != null && isFresh
                ? leader.decide(
                        change, in.capsRevision(), in.keyId(), peers.challenges.issuedByNs(in.challenge()), nowNs)
                : Verdict.NONE;
        KeyCaps.Table caps = state.keyCaps().inForce();
        SharedCaps shared = new SharedCaps(node.key(), caps);
        boolean rules = verdict != Verdict.NONE;
        Roots roots = node.key().roots();
        wire.begin(new AdminStateEncoder())
                .nonce(in.nonce())
                .challenge(isFresh ? in.challenge() : peers.challenges.issue(nowNs))
                .capsRevision(caps.revision())
                .currentRoot(Roots.label(roots.current()))
                .oldestRoot(Roots.label(roots.oldest()))
                .newestRoot(Roots.label(roots.newest()))
                .node(node.id())
                .clusterVersion(state.version().inForce())
                .nodeVersion(ClusterVersion.NEWEST)
                .skippedClients(in.skippedClients())
                .subjectCap(shared.of(change.keyId()))
                .sharedCap(rules ? shared.inLog(change.keyId()) : 0)
                .fileCap(rules ? shared.among(node.settings().keyBytesPerSecond(), change.keyId()) : 0)
                .hasFoundersRoot(Wire.flag(node.key().grant().keyId() == 0))
                .isSubjectRevoked(Wire.flag(state.isRevoked(change.keyId())))
                .verdict((short) verdict.ordinal());
        if (in.skippedClients() >= 0) {
            // An answer is never longer than its request.
            int most = wire.roomInAnswerTo(wire.receivedBytes()) / OutdatedClient.BYTES;
            node.outdatedClients()
                    .page(in.skippedClients(), most, nowNs)
                    .forEach(client -> client.write(wire.out(), wire.extend(OutdatedClient.BYTES)));
        }
    }
}
