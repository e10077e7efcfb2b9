package io.kestrel.client.status;

import io.kestrel.client.Cluster;
import io.kestrel.client.members.MemberDirectory;
import io.kestrel.log.MemberChange;
import io.kestrel.log.MemberChange.Verdict;
import io.kestrel.log.MemberList;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Host;
import io.kestrel.transport.Key;
import io.kestrel.transport.Network;
import io.kestrel.transport.wire.ChangeMembersEncoder;
import io.kestrel.transport.wire.MembersDecoder;
import java.util.HashMap;
import java.util.Map;
import org.agrona.DirectBuffer;

/**
 * Asks for one change of the members, again and again until a committed list has it. It asks every node, and whichever leads acts. It needs an admin key.
 */
public final class MemberChangeClient extends ToolClient {
    private final MemberDirectory directory;
    private final MemberChange change;

    /** A node's ID is added to the nonce, so an answer shows whose it is. */
    private final Map<Long, Long> challengeByNonce = new HashMap<>();

    private Verdict verdict = Verdict.NONE;

    public MemberChangeClient(Host host, Network network, Cluster cluster, Key key, MemberChange change) {
        super(
                host,
                network,
                requireAdmin(key, "Only an admin key may change the members; pass one with --key."),
                cluster.settings().datagramBytes());
        this.directory = new MemberDirectory(host, cluster);
        this.change = change;
    }

    public boolean isDone() {
        return directory.committed().version() > 0 && change.isDoneIn(directory.committed());
    }

    /** The last that a leader has said of the change. */
    public Verdict verdict() {
        return verdict;
    }

    /** With the latest members that any node has told of. */
    public Cluster cluster() {
        return directory.cluster();
    }

    @Override
    void askAll(long nowNs) {
        if (!isDone()) {
            cluster().ids().forEach(this::ask);
        }
    }

    private void ask(int node) {
        Grant grant = key.grant();
        wire.begin(new ChangeMembersEncoder())
                .clusterId(key.clusterId())
                .nonce(nonce + node)
                .keyId(grant.keyId())
                .role(grant.role().ordinal())
                .firstClient(grant.firstClient())
                .lastClient(grant.lastClient())
                .member(change.id())
                .challenge(challengeByNonce.getOrDefault(nonce + node, 0L))
                .membersVersion(directory.committed().version())
                .kind((short) change.kind().ordinal())
                .endpointBytes((short) change.endpoint().length());
        int at = wire.extend(MemberList.MAX_BYTES);
        wire.out().setMemory(at, MemberList.MAX_BYTES, (byte) 0);
        wire.out().putStringWithoutLengthAscii(at, change.endpoint());
        wire.send(socket, cluster().peerAddress(node), sharedKey);
    }

    @Override
    void onDatagram(long from, DirectBuffer buffer, int offset, int length) {
        MembersDecoder in = new MembersDecoder();
        boolean isAnswer = wire.open(buffer, offset, length) == MembersDecoder.TEMPLATE_ID
                && cluster().ids().stream().anyMatch(node -> wire.session() == nonce + node)
                && wire.authenticate(sharedKey);
        MemberList list = isAnswer ? MemberDirectory.readDatagram(wire, in) : null;
        if (list != null) {
            boolean isFirstChallenge = challengeByNonce.put(in.session(), in.challenge()) == null;
            dueNs = directory.learn(list) || isFirstChallenge ? Long.MIN_VALUE : dueNs;
            verdict = in.verdict() > 0 && in.verdict() < Verdict.values().length
                    ? Verdict.values()[in.verdict()]
                    : verdict;
        }
    }
}
