package io.kestrel.server.integrity;

import io.kestrel.archive.DiskWriter;
import io.kestrel.archive.SegmentDigest;
import io.kestrel.archive.SegmentDigester;
import io.kestrel.log.ClusterVersion;
import io.kestrel.log.Counter;
import io.kestrel.log.StreamId;
import io.kestrel.server.peer.PeerChallenges;
import io.kestrel.server.replica.NodeStorage;
import io.kestrel.server.retention.ArchiveStatus;
import io.kestrel.server.retention.ExpiryOrder;
import io.kestrel.server.retention.LogPrefix;
import io.kestrel.server.retention.PeerArchives;
import io.kestrel.server.runtime.Identity;
import io.kestrel.server.runtime.NodeContext;
import io.kestrel.server.tiering.ColdServices;
import io.kestrel.transport.AbstractWorker;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Network;
import io.kestrel.transport.SharedKey;
import io.kestrel.transport.Socket;
import io.kestrel.transport.Wire;
import io.kestrel.transport.wire.AccountEncoder;
import io.kestrel.transport.wire.QueryDecoder;
import io.kestrel.transport.wire.RangeQueryDecoder;
import java.io.UncheckedIOException;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.agrona.DirectBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The thread that seals segments, compares the result with the peers, and gives an {@link ArchiveStatus} to whoever has a key.
 * It has a port of its own, so none of this ever passes through a thread that messages wait for.
 */
public final class DigestWorker extends AbstractWorker {
    private static final Logger LOG = LoggerFactory.getLogger(DigestWorker.class);
    private static final int TICKS_BETWEEN_QUERIES = 3;
    private static final int DOUBTS_PER_ROUND = 8;
    private static final long LOOK_NS = TimeUnit.MILLISECONDS.toNanos(10);
    private static final long RETRY_NS = TimeUnit.MILLISECONDS.toNanos(200);

    /** What it works with. */
    public record Parts(
            NodeStorage storage,
            DiskWriter writer,
            SegmentDigester digester,
            DigestQuorum digestQuorum,
            PeerArchives peers,
            ExpiryExchange expiry,
            PeerChallenges challenges,
            BooleanSupplier leads,
            ColdServices cold,
            DiskRereads rereads) {
        /** For any thread: this node has all before this, and a majority has sealed it alike. */
        public long agreedEnd() {
            long here = Math.min(writer.durable(), storage.knownCommit());
            return Math.min(storage.segments.geometry().segmentStart(here), digestQuorum.agreedEnd());
        }
    }

    private final NodeContext node;
    private final Parts parts;
    private final SegmentDigester digester;
    private final Socket socket;
    private final Wire wire;
    private final SharedKey peerKey;
    private final ArchiveStatusClient statusClient;
    private final PrefixCheck prefixes;
    private final RangeResponder ranges;

    private final RangeQueryDecoder rangeQuery = new RangeQueryDecoder();
    private final Socket.Listener receiver = this::onDatagram;
    private final QueryDecoder query = new QueryDecoder();
    private final AccountEncoder account = new AccountEncoder();

    private long queryDueNs = Long.MIN_VALUE;
    private long sealDueNs = Long.MIN_VALUE;
    private long askedFrontier;
    /** The history whose segments the chain is of. */
    private long history;

    private long askedOldest;
    private boolean failing;

    public DigestWorker(NodeContext node, Network network, Parts parts) {
        super("disk-notary", network);
        this.node = node;
        this.parts = parts;
        this.digester = parts.digester;
        this.history = parts.storage.history().id();
        this.socket = network.open(node.cluster().notaryAddress(node.id()));
        this.wire = new Wire(node.host(), node.settings().datagramBytes());
        this.peerKey = ArchiveStatusClient.sharedKey(node.key(), node.cluster());
        this.statusClient =
                new ArchiveStatusClient(node.host(), network, node.directory(), node.key(), this::onAccount);
        statusClient.includeStandbys();
        RangeHasher hasher = new RangeHasher(node, network, parts.storage, parts.writer::durable);
        this.prefixes = new PrefixCheck(hasher);
        this.ranges = new RangeResponder(node, parts.storage, hasher, prefixes);
    }

    @Override
    public int doWork() {
        long nowNs = node.nowNs();
        boolean advanced = false;
        try {
            if (nowNs >= sealDueNs) {
                followHistory();
                advanced = digester.advance(parts.writer.durable());
            }
            failing &= digester.frontier() == askedFrontier;
        } catch (UncheckedIOException e) {
            sealDueNs = nowNs + RETRY_NS;
            complain(e);
        }
        if (parts.expiry.poll()) {
            // A restore from the store must learn of the order, though no disk is left.
            parts.cold.request(parts.storage.knownCommit());
        }
        socket.receive(receiver);
        socket.flush();
        statusClient.poll();
        parts.cold.review(parts.leads.getAsBoolean());
        // Readers are not told of this node's new start until the peers have said that they keep no more.
        if (nowNs >= queryDueNs
                || digester.frontier() != askedFrontier
                || parts.storage.segments.oldest() != askedOldest) {
            ask(nowNs);
        }
        for (Long aside; (aside = parts.storage.expiryOrders.seals.nextToAsk()) != null; ) {
            statusClient.ask(aside, node.id(), parts.storage.replicatedState.streamId());
        }
        return advanced ? 1 : 0;
    }

    @Override
    public long patienceNs() {
        return LOOK_NS;
    }

    @Override
    public boolean worksInBulk() {
        return true;
    }

    /** The catalog was cut before the history was saved. It is cut again, as this thread may have been writing to it then. */
    private void followHistory() {
        long latest = parts.storage.history().id();
        if (latest != history) {
            long changed = parts.storage.sealsErasedFrom();
            digester.forgetFrom(changed);
            parts.digestQuorum.forgetFrom(changed);
            history = latest;
        }
    }

    private void ask(long nowNs) {
        queryDueNs = nowNs
                + Math.min(
                        PeerArchives.MAX_QUERY_GAP_NS,
                        TICKS_BETWEEN_QUERIES * node.settings().backgroundTickNs());
        askedFrontier = digester.frontier();
        askedOldest = parts.storage.segments.oldest();
        // A prefix costs each peer a read, so it is asked for only while some seal or claim needs one.
        statusClient.askForPrefix(
                Boolean.logicalOr(parts.digestQuorum.takeNeedForPrefixes(), parts.expiry.takeNeedForProof())
                        ? parts.writer.durable()
                        : 0);
        statusClient.ask(askedFrontier, node.id(), parts.storage.replicatedState.streamId());
        try {
            digester.review(nowNs);
        } catch (UncheckedIOException e) {
            complain(e);
        }
        parts.storage.expiryOrders.seals.forgetQuestions();
        Long doubted;
        for (int i = 0; i < DOUBTS_PER_ROUND && (doubted = digester.nextDoubt()) != null; i++) {
            statusClient.ask(doubted, node.id(), parts.storage.replicatedState.streamId());
        }
    }

    private void onAccount(ArchiveStatus heard) {
        Identity.Match match = node.greetedBy().contains(heard.node())
                ? node.identity(parts.storage.replicatedState.streamId(), history)
                        .compare(node.identity(heard.expiryOrder().streamId(), heard.history()))
                : Identity.Match.OTHER_FOUNDERS;
        if (match != Identity.Match.SAME && match != Identity.Match.NOT_YET_KNOWN) {
            return;
        }
        parts.peers.onAccount(heard, parts.storage.knownCommit());
        parts.expiry.onHolder(heard, this::hasThisLog);
        if (!node.members().isVoter(heard.slot())) {
            // A standby's word counts only for what it keeps, and as a reason to look into the store.
            if (heard.referredEnd() > 0 && node.isVoter()) {
                parts.cold.onReferred(node.geometry().segmentStart(heard.referredEnd() - 1));
            }
            return;
        }
        if (parts.storage.guard != null) {
            parts.storage.guard.onAccount(heard, match == Identity.Match.SAME);
        }
        parts.expiry.onAccount(heard, this::hasThisLog);
        try {
            parts.digestQuorum.onAccount(heard, prefixes::isSharedThrough);
        } catch (UncheckedIOException e) {
            complain(e);
        }
    }

    private boolean hasThisLog(ArchiveStatus peer) {
        return prefixes.isSharedThrough(1, peer.prefix());
    }

    private void complain(UncheckedIOException e) {
        if (!failing) {
            LOG.warn("Cannot record a segment's hash, so nothing more can expire for now: {}", e.getMessage());
        }
        failing = true;
    }

    private void onDatagram(long from, DirectBuffer buffer, int offset, int length) {
        int type = wire.open(buffer, offset, length);
        if (type == RangeQueryDecoder.TEMPLATE_ID && wire.authenticate(peerKey) && wire.read(rangeQuery)) {
            if (ranges.answer(rangeQuery, wire)) {
                wire.send(socket, from, peerKey);
                socket.flush();
            }
            return;
        }
        if (type != Wire.MALFORMED && type != QueryDecoder.TEMPLATE_ID && wire.isFromLaterVersion()) {
            return;
        }
        boolean wellFormed = type == QueryDecoder.TEMPLATE_ID
                && wire.read(query)
                && query.clusterId() == node.cluster().id();
        Grant grant =
                wellFormed ? Grant.decode(query.keyId(), query.role(), query.firstClient(), query.lastClient()) : null;
        SharedKey sharedKey = grant == null ? null : keyOf(grant);
        if (sharedKey == null || !wire.authenticate(sharedKey) || !wire.read(query)) {
            node.counters().increment(Counter.MALFORMED_DATAGRAMS);

        } else if ((!isRecovering() || (sharedKey == peerKey && query.wantsOnlySeal() > 0))
                && !StreamId.differ(query.streamId(), parts.storage.terms.streamId())) {
            takeOrder(grant);
            if (!DiskRereads.isTicket(query.segment())
                    || (grant.mayReadEverything() && parts.rereads.redeem(query.segment()))) {
                answer(from, sharedKey);
            }
        }
    }

    private boolean isRecovering() {
        return parts.storage.terms.commit() <= 0;
    }

    private void takeOrder(Grant grant) {
        if (grant.mayAdminister()
                && query.orderedHistory() == history
                && query.storeBefore() > 0
                && query.storeBefore() <= parts.storage.terms.commit()) {
            parts.cold.request(query.storeBefore());
        }

        if (grant.mayAdminister() && query.orderedEnd() > 0) {
            ExpiryOrder order = new ExpiryOrder(
                    query.streamId(), query.orderedHistory(), node.geometry().segmentStart(query.orderedEnd()));
            parts.expiry.onOrder(grant.keyId(), order, orderLapsesNs());
        }
    }

    /** A tool of 0.3.0 shows no challenge. Until the raise its order counts all the same, as it would under a leader of that release. */
    private long orderLapsesNs() {
        boolean isExcused = query.actingVersion() < ClusterVersion.RELEASE_0_4
                && parts.storage.replicatedState.version().inForce() < ClusterVersion.RELEASE_0_4;
        long nowNs = node.nowNs();
        return parts.challenges.lapsesNs(isExcused ? parts.challenges.issue(nowNs) : query.challenge(), nowNs);
    }

    private SharedKey keyOf(Grant grant) {
        if (grant.role() == Grant.Role.NODE) {
            return peerKey;
        }
        boolean allowed = grant.maySubscribe() && !parts.storage.replicatedState.isRevoked(grant.keyId());
        return allowed ? new SharedKey(node.key().issue(grant).write()) : null;
    }

    /** Peers choose where to copy from by this, so a node that has lost its first files must not claim them. */
    private long firstHeld() {
        long first = parts.storage.segments.firstFile();
        return first == Long.MAX_VALUE ? parts.storage.segments.oldest() : first;
    }

    private void answer(long to, SharedKey sharedKey) {

        SegmentDigest imprint = query.segment() > digester.frontier() ? null : digester.get(query.segment());
        if (imprint == null && sharedKey != peerKey) {
            imprint = parts.cold.takeSeal(query.segment());
        }
        imprint = imprint == null ? digester.last() : imprint;
        // A seal that lies ahead of the log may be left from a fork that was set aside.
        imprint = imprint != null && isRecovering() && imprint.end() > parts.writer.durable() ? null : imprint;

        LogPrefix prefix = prefixes.upTo(sharedKey == peerKey ? query.prefixEnd() : 0);
        boolean leads = parts.leads.getAsBoolean();
        wire.begin(account)
                .prefixEnd(prefix.end())
                .prefixChecksum(prefix.checksum())
                .nonce(query.nonce())
                .challenge(parts.challenges.issue(node.nowNs()))
                .asked(query.segment())
                .oldest(sharedKey == peerKey ? firstHeld() : parts.storage.segments.oldest())
                .commit(parts.storage.terms.commit())
                .agreedEnd(parts.agreedEnd())
                .history(history)
                .damageCount(node.counters().get(Counter.DAMAGED_STRIDES))
                .lastDamaged(parts.storage.segments.damage().lastDamaged())
                .node(node.id())
                .soleHolders(
                        (short) (leads && sharedKey != peerKey ? parts.expiry.soleHolders(parts.cold.storedEnd()) : 0))
                .leads(Wire.flag(leads));
        parts.expiry.describe(account, history);
        parts.cold.describe(account);
        if (imprint != null) {
            imprint.write(account.buffer(), account.offset() + AccountEncoder.imprintEncodingOffset());
        }
        wire.send(socket, to, sharedKey);
    }
}
