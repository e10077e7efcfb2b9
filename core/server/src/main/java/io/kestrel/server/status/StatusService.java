package io.kestrel.server.status;

import io.kestrel.client.KestrelException;
import io.kestrel.client.status.NodeState;
import io.kestrel.consensus.ReplicatedState;
import io.kestrel.log.MemberChange;
import io.kestrel.log.MemberChange.Verdict;
import io.kestrel.log.MemberList;
import io.kestrel.server.peer.PeerChannel;
import io.kestrel.server.runtime.NodeContext;
import io.kestrel.transport.Address;
import io.kestrel.transport.Grant;
import io.kestrel.transport.ReadLimit;
import io.kestrel.transport.Rejection;
import io.kestrel.transport.SharedKey;
import io.kestrel.transport.TokenBucket;
import io.kestrel.transport.Wire;
import io.kestrel.transport.WriteLimit;
import io.kestrel.transport.wire.ChangeMembersDecoder;
import io.kestrel.transport.wire.InquiryDecoder;
import io.kestrel.transport.wire.RejectEncoder;
import io.kestrel.transport.wire.StateEncoder;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;

/**
 * Answers requests for the node's state. A leader first waits for a majority to answer a heartbeat that left after the
 * request came, so that one that has been deposed without knowing it cannot pass off an old commit position as the end.
 */
public final class StatusService {
    private static final int MAX_WAITING = 64;
    /** Checking a key costs the consensus thread some microseconds, and anyone can make it do so. */
    private static final int CHECKS_PER_SECOND = 4000;

    /** How a leader proves that its answer is current, as with Raft's read index. */
    public interface ReadIndex {
        /** A majority followed this leader at or after the time returned, and its own marker is committed. */
        long confirmedNs(long nowNs);

        /** Whether its own marker is committed. That may take as long as a copy of the whole log, so no answer waits for it. */
        boolean hasCommitted();

        /** Brings the next heartbeat forward. */
        void seekConfirmation();

        /** A position before which is every message that will ever be stamped before that time; or -1 if that is not settled yet. */
        long stampedEnd(long stampNs);
    }

    /** What only a leader can do about the members. */
    public interface MemberAdmin {
        Verdict change(MemberChange change, long keyId, long nowNs);

        /** For how long the member in that slot has lacked something that is committed. */
        long lagNs(int slot, long nowNs);
    }

    private record Waiting(
            long from,
            long nonce,
            SharedKey sharedKey,
            long sinceNs,
            int requestBytes,
            long stampNs,
            int firstCounter) {}

    private final NodeContext node;
    private final PeerChannel peers;
    private final NodeStatus nodeStatus;
    private final ReplicatedState replicatedState;
    private final long patienceNs;
    private final TokenBucket checks;
    private final Queue<Waiting> waiting = new ArrayDeque<>();
    private final InquiryDecoder inquiry = new InquiryDecoder();

    public StatusService(NodeContext node, PeerChannel peers, NodeStatus nodeStatus, ReplicatedState replicatedState) {
        this.node = node;
        this.peers = peers;
        this.nodeStatus = nodeStatus;
        this.replicatedState = replicatedState;
        this.checks = new TokenBucket(CHECKS_PER_SECOND, MAX_WAITING, node.nowNs());
        this.patienceNs = 8 * node.settings().backgroundTickNs();
    }

    public boolean isEmpty() {
        return waiting.isEmpty();
    }

    /** Takes the open datagram. Returns false if it is malformed or forged. */
    public boolean onInquiry(long from, long nowNs) {
        Grant grant = peers.wire.read(inquiry)
                        && inquiry.clusterId() == node.cluster().id()
                ? Grant.decode(
                        inquiry.keyId(),
                        inquiry.role(),
                        inquiry.firstClient(),
                        inquiry.lastClient(),
                        ReadLimit.decode(inquiry.firstTopic(), inquiry.endTopic(), inquiry.readFlags()),
                        WriteLimit.decode(
                                inquiry.isWriteLimited(), inquiry.firstWriteTopic(), inquiry.lastWriteTopic()))
                : null;
        if (grant != null && replicatedState.isRevokedForGood(grant.keyId())) {
            return ifTagged(grant, nowNs, sharedKey -> {
                peers.wire.begin(new RejectEncoder()).session(inquiry.nonce()).reason(Rejection.REVOKED.ordinal());
                peers.wire.send(peers.socket, from, sharedKey);
            });
        }
        return ifAuthentic(grant, nowNs, sharedKey -> {
            if (inquiry.membersVersion() < node.directory().committed().version()) {
                // The asker asks again at once, and then knows every node.
                node.directory().beginDatagram(peers.wire, inquiry.nonce());
                peers.wire.send(peers.socket, from, sharedKey);
            } else if (waiting.size() < MAX_WAITING) {
                waiting.add(new Waiting(
                        from,
                        inquiry.nonce(),
                        sharedKey,
                        nowNs,
                        peers.wire.receivedBytes(),
                        inquiry.stampNs(),
                        Math.max(0, inquiry.firstCounter())));
            }
        });
    }

    /**
     * As {@link #onInquiry}. A change is made only to the version that it names, and only with a recent challenge of this process, so a
     * repeated or replayed one does nothing. {@code admin} is null unless this node leads.
     */
    public boolean onChangeMembers(MemberAdmin admin, long from, long nowNs) {
        Wire wire = peers.wire;
        ChangeMembersDecoder in = new ChangeMembersDecoder();
        boolean isWhole = wire.read(in) && wire.restBytes() >= MemberList.MAX_BYTES;
        Grant grant = isWhole && in.clusterId() == node.cluster().id()
                ? Grant.decode(in.keyId(), in.role(), in.firstClient(), in.lastClient())
                : null;
        return grant != null
                && grant.mayAdminister()
                && ifAuthentic(grant, nowNs, sharedKey -> {
                    if (!wire.read(in) || in.kind() >= MemberChange.Kind.values().length) {
                        return;
                    }
                    String endpoint = wire.in().getStringWithoutLengthAscii(wire.restOffset(), in.endpointBytes());
                    MemberChange change =
                            new MemberChange(MemberChange.Kind.values()[in.kind()], in.member(), endpoint);
                    Verdict verdict = Verdict.NONE;
                    if (admin != null
                            && peers.challenges.isCurrent(in.challenge(), nowNs)
                            && in.membersVersion()
                                    == node.directory().committed().version()) {
                        verdict = change.kind() != MemberChange.Kind.ADD || isAddress(endpoint)
                                ? admin.change(change, grant.keyId(), nowNs)
                                : Verdict.INVALID;
                    }
                    node.directory()
                            .beginDatagram(wire, in.nonce())
                            .challenge(peers.challenges.issue(nowNs))
                            .verdict((byte) verdict.ordinal());
                    wire.send(peers.socket, from, sharedKey);
                });
    }

    /** Every node and client will have to parse it. */
    private boolean isAddress(String endpoint) {
        try {
            return Address.port(node.host().locator().applyAsLong(endpoint)) > 0;
        } catch (KestrelException _) {
            return false;
        }
    }

    /** Acts on the open datagram if it bears that key's tag, unless too many have been checked lately. Returns false if it is forged. */
    boolean ifAuthentic(Grant grant, long nowNs, Consumer<SharedKey> action) {
        return grant != null && !replicatedState.isRevoked(grant.keyId()) && ifTagged(grant, nowNs, action);
    }

    private boolean ifTagged(Grant grant, long nowNs, Consumer<SharedKey> action) {
        if (checks.available(nowNs) == 0) {
            return true;
        }
        checks.spend(1);
        SharedKey sharedKey = new SharedKey(node.key().issue(grant).write());
        boolean isAuthentic = peers.wire.authenticate(sharedKey);
        if (isAuthentic) {
            action.accept(sharedKey);
        }
        return isAuthentic;
    }

    /** {@code leader} and {@code admin} are null unless this node leads. */
    public void answer(ReadIndex leader, MemberAdmin admin, long nowNs) {
        long confirmedNs = leader == null ? Long.MIN_VALUE : leader.confirmedNs(nowNs);
        while (!waiting.isEmpty()) {
            boolean confirmed = confirmedNs >= waiting.element().sinceNs;
            if (leader != null
                    && leader.hasCommitted()
                    && !confirmed
                    && nowNs - waiting.element().sinceNs < patienceNs) {
                leader.seekConfirmation();
                return;
            }
            Waiting asker = waiting.remove();
            send(
                    asker,
                    nodeStatus.state(confirmed && nodeStatus.leads()),
                    confirmed ? leader.stampedEnd(asker.stampNs) : -1,
                    slot -> admin == null ? 0 : admin.lagNs(slot, nowNs));
        }
    }

    private void send(Waiting asker, NodeState state, long stampedEnd, IntToLongFunction lagNs) {
        Wire wire = peers.wire;
        StateEncoder out = wire.begin(new StateEncoder())
                .nonce(asker.nonce)
                .stampedEnd(stampedEnd)
                .commit(state.commit())
                .durable(state.durable())
                .oldest(state.oldest())
                .behindBytes(state.behindBytes())
                .catchUpNs(state.catchUpNs())
                .node(state.node())
                .epoch(state.epoch())
                .leader(state.leader())
                .role(state.role().ordinal())
                .confirmed(Wire.flag(state.confirmed()))
                .disk((byte) state.disk().ordinal())
                .members(state.members())
                .streamId(state.streamId())
                .history(state.history())
                .firstCounter((short) asker.firstCounter)
                .counterCount((short) state.counters().size());
        for (int peer = 0; peer < StateEncoder.differencesLength(); peer++) {
            out.differences(peer, nodeStatus.differences(peer));
            out.lagMs(peer, Math.clamp(TimeUnit.NANOSECONDS.toMillis(lagNs.applyAsLong(peer)), 0, Integer.MAX_VALUE));
        }
        // An answer is never longer than its inquiry, so with a small MTU the asker takes the counters in several
        // answers.
        int roomBytes = wire.roomInAnswerTo(asker.requestBytes);
        state.counters().values().stream()
                .skip(asker.firstCounter)
                .limit(roomBytes / Long.BYTES)
                .forEach(value -> wire.out().putLong(wire.extend(Long.BYTES), value));
        wire.send(peers.socket, asker.from, asker.sharedKey);
    }
}
