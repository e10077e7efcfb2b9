package io.kestrel.server.integrity;

import io.kestrel.archive.SegmentDigest;
import io.kestrel.client.Cluster;
import io.kestrel.client.KestrelException;
import io.kestrel.client.feed.SourceDiagnosis;
import io.kestrel.client.members.MemberDirectory;
import io.kestrel.log.MemberList;
import io.kestrel.log.StreamId;
import io.kestrel.server.peer.PeerChallenges;
import io.kestrel.server.retention.ArchiveStatus;
import io.kestrel.server.retention.ExpiryOrder;
import io.kestrel.server.retention.LogPrefix;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Host;
import io.kestrel.transport.Key;
import io.kestrel.transport.Network;
import io.kestrel.transport.SharedKey;
import io.kestrel.transport.Socket;
import io.kestrel.transport.Wire;
import io.kestrel.transport.wire.AccountDecoder;
import io.kestrel.transport.wire.QueryEncoder;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.NanoClock;

/** Asks the voters for their {@link ArchiveStatus}s. An answer counts only if it is to a later query than that node's last, and to a recent one. */
public final class ArchiveStatusClient {
    private final MemberDirectory directory;
    private final Key key;
    private final SharedKey sharedKey;
    private final Socket socket;
    private final Wire wire;
    private final Consumer<ArchiveStatus> listener;
    private final Socket.Listener receiver = this::onDatagram;
    private final QueryEncoder query = new QueryEncoder();
    private final AccountDecoder account = new AccountDecoder();
    private final long[] answered;
    /** By slot, the latest that each node has issued. */
    private final long[] challenges = new long[MemberList.SLOTS];

    private final NanoClock clock;
    private final long lifeNs;

    private boolean asksStandbys;
    private boolean wantsOnlySeals;
    private long prefixEnd;
    private long nonce;
    /** Queries up to this one expire at that time. */
    private long expiringNonce;

    private long expiryNs;

    public ArchiveStatusClient(Host host, Network network, Cluster cluster, Key key, Consumer<ArchiveStatus> listener) {
        this(host, network, new MemberDirectory(host, cluster), key, listener);
    }

    public ArchiveStatusClient(
            Host host, Network network, MemberDirectory directory, Key key, Consumer<ArchiveStatus> listener) {
        // Neither a query nor a backup's manifest names that limit, so nobody could derive such a key's secret.
        if (key.grant().writeLimit().isLimited()) {
            throw new KestrelException("A key whose topics are limited by --write cannot verify or back up the stream;"
                    + " make one for that with `kestrel key add --role subscribe`.");
        }
        Cluster cluster = directory.cluster();
        this.directory = directory;
        this.key = key;
        this.sharedKey = sharedKey(key, cluster);
        this.socket = network.open(0);
        this.wire = new Wire(host, cluster.settings().datagramBytes());
        this.listener = listener;
        this.nonce = host.random().nextLong() >>> 2;
        this.answered = new long[MemberList.SLOTS];
        Arrays.fill(answered, nonce);
        this.clock = host.clock();
        this.lifeNs = PeerChallenges.lifeNs(cluster.settings().backgroundTickNs());
        this.expiringNonce = nonce;
        this.expiryNs = clock.nanoTime() + lifeNs;
    }

    /** The nodes' own depends on {@code segment}, so that none takes in the seals of segments of another size. */
    static SharedKey sharedKey(Key key, Cluster cluster) {
        return key.grant().role() == Grant.Role.NODE
                ? key.roots()
                        .sharedKey(root ->
                                root.derive("accounts", cluster.settings().segmentBytes()))
                : new SharedKey(key.write());
    }

    /** Asks every node but one, which may be -1. Nothing is sent again. */
    public void ask(long segment, int except) {
        ask(segment, except, StreamId.UNKNOWN);
    }

    /** As the other {@link #ask}, but a node of another stream than that does not answer. */
    public void ask(long segment, int except, long streamId) {
        send(segment, except, new ExpiryOrder(streamId, 0, 0), 0);
    }

    /** Asks every node, and gives it that order, which only an admin key can. It counts only at a node that has lately answered. */
    public void order(ExpiryOrder order) {
        send(-1, -1, order, 0);
    }

    /** Asks every voter, and has the cold tier given all of that history before that offset, which only an admin key can. */
    public void askToStore(long streamId, long history, long end) {
        send(-1, -1, new ExpiryOrder(streamId, history, 0), end);
    }

    private void send(long segment, int except, ExpiryOrder order, long storeBefore) {
        Grant grant = key.grant();
        wire.begin(query)
                .clusterId(key.clusterId())
                .nonce(++nonce)
                .streamId(order.streamId())
                .keyId(grant.keyId())
                .segment(segment)
                .orderedHistory(order.history())
                .orderedEnd(order.end())
                .storeBefore(storeBefore)
                .wantsOnlySeal(Wire.flag(wantsOnlySeals))
                .prefixEnd(prefixEnd)
                .role(grant.role().ordinal())
                .firstClient(grant.firstClient())
                .lastClient(grant.lastClient());
        Cluster cluster = directory.cluster();
        for (int node : storeBefore > 0 ? cluster.memberList().voterIds() : askedIds()) {
            if (node != except) {
                query.challenge(challenges[MemberList.slotOf(node)]);
                wire.send(socket, cluster.notaryAddress(node), sharedKey);
            }
        }
        socket.flush();
    }

    /** From now on, no answer to an earlier query counts. */
    public void forgetQueries() {
        Arrays.fill(answered, nonce);
    }

    public void includeStandbys() {
        asksStandbys = true;
    }

    /** Peers that are recovering answer too, although their seals are all that they can speak for. */
    void askOnlyForSeals() {
        wantsOnlySeals = true;
    }

    /** Later queries ask for the peer's {@link LogPrefix} up to that position, or for none if it is 0. */
    void askForPrefix(long end) {
        prefixEnd = end;
    }

    private List<Integer> askedIds() {
        MemberList members = directory.cluster().memberList();
        return asksStandbys ? members.ids() : members.voterIds();
    }

    public void poll() {
        if (clock.nanoTime() >= expiryNs) {
            Arrays.setAll(answered, node -> Math.max(answered[node], expiringNonce));
            expiringNonce = nonce;
            expiryNs = clock.nanoTime() + lifeNs;
        }
        socket.receive(receiver);
    }

    /** Throws if a tool's cluster file has another {@code segment} than the nodes, as all that it worked out would be wrong. */
    private SegmentDigest readImprint() {
        SegmentDigest imprint =
                SegmentDigest.read(account.buffer(), account.offset() + AccountDecoder.imprintEncodingOffset());
        int ownBytes = directory.cluster().settings().segmentBytes();
        if (imprint != null && key.grant().role() != Grant.Role.NODE && imprint.end() - imprint.segment() != ownBytes) {
            throw SourceDiagnosis.otherSegments(imprint.end() - imprint.segment(), ownBytes);
        }
        return imprint;
    }

    private void onDatagram(long from, DirectBuffer buffer, int offset, int length) {
        if (wire.open(buffer, offset, length) != AccountDecoder.TEMPLATE_ID
                || !wire.authenticate(sharedKey)
                || !wire.read(account)) {
            return;
        }
        int node = account.node();
        int slot = MemberList.slotOf(node);
        if (!askedIds().contains(node) || account.nonce() <= answered[slot] || account.nonce() > nonce) {
            return;
        }
        answered[slot] = account.nonce();
        challenges[slot] = account.challenge();
        listener.accept(new ArchiveStatus(
                node,
                account.leads() != 0,
                account.fitToUpload() != 0,
                account.isClearedToWrite() != 0,
                account.oldest(),
                account.commit(),
                account.agreedEnd(),
                account.expiredEnd(),
                account.storedEnd(),
                account.uploadLease(),
                new ExpiryOrder(account.streamId(), account.history(), account.orderedEnd()),
                account.storeProbe(),
                new ArchiveStatus.ExpiryClaims(
                        account.sizeLimits(slot),
                        Math.max(0, account.dueStart()),
                        Math.max(0, account.loggedOrder()),
                        Math.max(0, account.acceptedOrder()),
                        account.withheldEnd(),
                        Math.max(0, account.clusterVersion()),
                        account.isOldestUnexpired() > 0,
                        Math.max(0, account.soleHolders())),
                account.history(),
                account.damageCount(),
                account.lastDamaged(),
                account.asked(),
                readImprint(),
                account.storeGeneration(),
                new ArchiveStatus.Span(account.latelyReadFrom(), account.latelyReadEnd()),
                account.objectReadNs(),
                account.retentionNs(),
                account.tailEnd(),
                new ArchiveStatus.Confirmation(account.confirmedEnd(), account.confirmedAgeNs()),
                account.referredEnd(),
                new LogPrefix(Math.max(0, account.prefixEnd()), account.prefixChecksum())));
    }
}
