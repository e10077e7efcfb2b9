package io.kestrel.server.integrity;

import io.kestrel.archive.Retention;
import io.kestrel.archive.SegmentDigest;
import io.kestrel.archive.SegmentDigester;
import io.kestrel.archive.SetAside;
import io.kestrel.consensus.Membership;
import io.kestrel.server.replica.NodeStorage;
import io.kestrel.server.retention.ArchiveStatus;
import io.kestrel.server.retention.ExpiryOrder;
import io.kestrel.server.retention.ExpiryOrders;
import io.kestrel.server.retention.ExpiryProposer;
import io.kestrel.server.retention.MajorityRetention;
import io.kestrel.server.retention.StreamStart;
import io.kestrel.server.retention.UnconfirmedOrders;
import io.kestrel.server.runtime.NodeContext;
import io.kestrel.transport.Wire;
import io.kestrel.transport.wire.AccountEncoder;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What the {@link DigestWorker} hears and says of expiry, on its thread. */
public final class ExpiryExchange {
    private static final Logger LOG = LoggerFactory.getLogger(ExpiryExchange.class);

    private final NodeContext node;
    private final NodeStorage storage;
    private final SegmentDigester digester;
    private final ExpiryOrders orders;
    private final MajorityRetention retention;
    private final StreamStart start;
    private final ExpiryProposer proposer;
    private final LongSupplier oldest;
    private final BooleanSupplier isFull;
    private final UnconfirmedOrders unconfirmed;
    private boolean needsProof;
    private long seenOrderEnd;

    /**
     * @param oldest the oldest position that this node has in any tier
     * @param isFull whether its disk has no room for more of the log
     */
    public ExpiryExchange(
            NodeContext node,
            NodeStorage storage,
            SegmentDigester digester,
            MajorityRetention retention,
            StreamStart start,
            ExpiryProposer proposer,
            LongSupplier oldest,
            BooleanSupplier isFull) {
        this.node = node;
        this.storage = storage;
        this.digester = digester;
        this.orders = storage.expiryOrders;
        this.retention = retention;
        this.start = start;
        this.proposer = proposer;
        this.oldest = oldest;
        this.isFull = isFull;
        this.unconfirmed = new UnconfirmedOrders(storage.terms, storage.replicatedState::isRevoked, proposer::accept);
    }

    /** Returns whether a further order has come into force. */
    boolean poll() {
        unconfirmed.poll(node.nowNs());
        start.followLog();
        proposer.review(oldest.getAsLong(), expirableEnd());
        long acceptedEnd = proposer.acceptedEnd();
        if (acceptedEnd > orders.ownDiskEnd() && isFull.getAsBoolean()) {
            orders.takeDirectly(new ExpiryOrder(orders.streamId(), orders.history(), acceptedEnd));
        }
        long before = seenOrderEnd;
        seenOrderEnd = orders.logged().orderedEnd();
        if (seenOrderEnd > before) {
            LOG.info(
                    "An operator has ordered that all before position {} expires",
                    storage.history().positionOf(seenOrderEnd));
        }
        return seenOrderEnd > before;
    }

    /** From a key that may administer. Only a leader takes it. */
    void onOrder(long keyId, ExpiryOrder order, long lapsesNs) {
        if (proposer.takesOrders() && order.end() <= storage.terms.commit()) {
            unconfirmed.add(keyId, order, node.nowNs(), lapsesNs);
        }
    }

    /** Whether the next query is to ask for a proof that each peer has this log. */
    boolean takeNeedForProof() {
        boolean needed = needsProof;
        needsProof = false;
        return needed;
    }

    /** From any member of this stream and history. A proof that it has this log also shows that no gap follows what it holds. */
    void onHolder(ArchiveStatus heard, Predicate<ArchiveStatus> hasThisLog) {
        if (proposer.wouldMendStartFor(heard)) {
            needsProof = true;
            if (hasThisLog.test(heard)) {
                proposer.onProvenHolder(heard);
            }
        }
    }

    /** From a voter of this stream and history, which may yet be an old copy that has gone on by itself. */
    void onAccount(ArchiveStatus heard, Predicate<ArchiveStatus> hasThisLog) {
        if (retention.wantsProofOf(heard) || proposer.wantsProofOf(heard)) {
            needsProof = true;
            if (hasThisLog.test(heard)) {
                retention.onProven(heard);
                proposer.onProven(heard);
            }
        }
        if (heard.imprint() != null && orders.seals.wasAskedFor(heard.imprint().segment())) {
            needsProof = true;
            orders.seals.onHeard(
                    heard.imprint(), heard.slot(), heard.leads() || hasThisLog.test(heard), this::makesMajority);
        }
        long withheldEnd = Math.min(heard.expiry().withheldEnd(), expirableEnd());
        if (withheldEnd > Math.max(orders.withheldEnd(), orders.end())) {
            needsProof = true;
            if (hasThisLog.test(heard)) {
                orders.withhold(new ExpiryOrder(orders.streamId(), heard.history(), withheldEnd), heard.node());
            }
        }
        if (heard.expiry().withheldEnd() <= Math.max(orders.withheldEnd(), orders.end())) {
            orders.comparisons.onCompared(heard.slot());
        }
        if (heard.leads()) {
            long streamId = heard.expiryOrder().streamId();
            orders.onLeadersStream(streamId);
            if (heard.expiry().acceptedOrder() > orders.ownDiskEnd() && isFull.getAsBoolean()) {
                long end = Math.min(heard.expiry().acceptedOrder(), sharedEnd(heard.imprint()));
                orders.takeDirectly(new ExpiryOrder(streamId, heard.history(), end));
                String aside = storage.segments.aside().firstFrom(orders.ownDiskEnd());
                if (aside != null) {
                    orders.seals.want(SetAside.segmentOf(aside));
                }
            }
        }
    }

    void describe(AccountEncoder account, long history) {
        boolean isPresent = orders.history() == history;
        account.streamId(orders.streamId())
                .retentionNs(retention.ownNs())
                .expiredEnd(storage.segments.expiry().end())
                .orderedEnd(isPresent ? orders.ownDiskEnd() : 0)
                .loggedOrder(isPresent ? orders.logged().orderedEnd() : 0)
                .acceptedOrder(isPresent ? proposer.acceptedEnd() : 0)
                .withheldEnd(isPresent ? orders.withheldEnd() : 0)
                .dueStart(isPresent ? start.due(oldest.getAsLong()) : 0)
                .isOldestUnexpired(Wire.flag(isPresent && start.unexpiredFrom() == storage.segments.oldest()))
                .clusterVersion(storage.replicatedState.version().inForce());
        int segments = start.sizeLimitOf(node.slot());
        account.sizeLimits(
                node.slot(),
                segments == StreamStart.NO_LIMIT
                        ? Long.MAX_VALUE
                        : node.geometry().bytesOf(segments));
    }

    /** @param storedEnd as for {@link StreamStart#soleHolders} */
    int soleHolders(long storedEnd) {
        return start.soleHolders(oldest.getAsLong(), storedEnd);
    }

    /**
     * How far a peer's seal shows the same chain as this node's, which takes no seal from a fork. So old copies could
     * have it delete only what both hold.
     */
    private long sharedEnd(SegmentDigest theirs) {
        return theirs != null && theirs.equals(digester.get(theirs.segment())) ? theirs.end() : 0;
    }

    private long expirableEnd() {
        return Retention.expirableEnd(node.geometry(), storage.knownCommit());
    }

    private boolean makesMajority(int peers) {
        return node.members().hasMajorityThat(slot -> slot == node.slot() || Membership.contains(peers, slot));
    }
}
