package io.kestrel.server.tiering;

import io.kestrel.archive.Retention;
import io.kestrel.archive.SegmentDigest;
import io.kestrel.archive.SegmentDigester;
import io.kestrel.archive.SegmentStart;
import io.kestrel.archive.StreamReader;
import io.kestrel.archive.cold.ColdTier;
import io.kestrel.archive.cold.Store;
import io.kestrel.archive.cold.Tiers;
import io.kestrel.server.ownership.ColdAccess;
import io.kestrel.server.replay.ColdReaderPool;
import io.kestrel.server.replica.ColdTierCheck;
import io.kestrel.server.replica.NodeStorage;
import io.kestrel.server.retention.ArchiveStatus;
import io.kestrel.server.retention.ClusterExpiryRule;
import io.kestrel.server.retention.PeerArchives;
import io.kestrel.server.retention.StreamStart;
import io.kestrel.server.runtime.NodeContext;
import io.kestrel.transport.Network;
import io.kestrel.transport.Wire;
import io.kestrel.transport.wire.AccountEncoder;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongSupplier;

/**
 * What the threads that look after a node's cold tier share, and what the rest of the node asks of them. A node without
 * a cold tier has this too, and it then starts no thread.
 */
public final class ColdServices implements Retention.Custody {
    public final ColdTierCheck check;
    public final StoredRanges ranges;
    /** Null without a cold tier. */
    public final ColdReaderPool readers;

    final NodeContext node;
    final NodeStorage storage;
    final PeerArchives peers;
    final SegmentDigester digester;
    final ClusterExpiryRule expiryRule;
    final StreamStart start;
    /** Null without a cold tier. */
    final ColdTier tier;

    final ColdAccess access;
    final CatchUpSkip skip;
    final ScrubSchedule schedule;
    final ColdScrub scrub;
    final TailSchedule tail;
    final UploadWindow window;
    final UploadLease lease;
    /** True once this node is stopping and follows nobody. It then cannot wait for a holder of the lease that may have gone. */
    volatile boolean stopsAlone;
    /** As {@link #agreedEnd}, it is set before any thread starts. */
    Retention retention;

    private final List<Store> stores;
    private final StoredSeals seals = new StoredSeals();
    private LongSupplier agreedEnd;

    public ColdServices(
            NodeContext node,
            NodeStorage storage,
            PeerArchives peers,
            SegmentDigester digester,
            ClusterExpiryRule expiryRule,
            StreamStart start) {
        this.node = node;
        this.storage = storage;
        this.peers = peers;
        this.digester = digester;
        this.expiryRule = expiryRule;
        this.start = start;
        this.stores = storage.store == null ? List.of() : storage.store.copies();
        this.ranges = new StoredRanges(node, storage);
        this.check = new ColdTierCheck(node, storage);
        this.skip = new CatchUpSkip(node.geometry().segmentBytes());
        this.schedule = new ScrubSchedule(node, storage.segments.smallFiles());
        this.scrub = new ColdScrub(node, peers, schedule.damage);
        this.tail = new TailSchedule(node, peers, () -> storage.history().id(), Math.max(1, stores.size()));
        this.window = new UploadWindow(
                node.settings().cold().streams(), node.settings().backgroundTickNs());
        this.lease = new UploadLease(node, peers, () -> retention.isShort(), window::isUploading);
        this.access = new ColdAccess(
                node, storage.segments, storage.replicatedState::streamId, this::askPeersForSeal, schedule::want);
        this.tier = stores.isEmpty()
                ? null
                : new ColdTier(node.geometry(), node.counters(), node.host().clock());
        this.readers = stores.isEmpty() ? null : new ColdReaderPool(tier, start::expiredEnd);
    }

    /** The background tick, but so short that no {@code election_timeout} keeps a message out of the stores for a minute. */
    public static long tickNs(NodeContext node) {
        return Math.min(node.settings().backgroundTickNs(), PeerArchives.MAX_QUERY_GAP_NS);
    }

    /**
     * Any call to a store may hang, so whatever must go on meanwhile has a thread of its own.
     *
     * @param threads is given each thread's name, and what makes its step from the network on which it sleeps
     */
    public void addThreads(
            Retention room, LongSupplier agreed, BiConsumer<String, Function<Network, BooleanSupplier>> threads) {
        retention = room;
        agreedEnd = agreed;
        if (stores.isEmpty()) {
            return;
        }
        int streams = node.settings().cold().streams();
        threads.accept("disk-cold-check", network -> {
            check.wakeWith(network::wake);
            return check::advance;
        });
        storage.guard.onRunning();
        threads.accept("disk-cold-roll", _ -> watch(storage::reviewRollCall));
        for (int i = 0; i < stores.size(); i++) {
            TailSchedule.OfStore ofStore = tail.of(i);
            StoredRevocations revocations = new StoredRevocations(node, storage, stores.get(i));
            String suffix = i == 0 ? "" : "-" + i;
            threads.accept("disk-cold-keys" + suffix, _ -> revocations::advance);
            if (stores.size() > 1) {
                threads.accept("disk-cold-ahead-" + i, network -> new UploadAhead(this, network, ofStore)::advance);
            }
            threads.accept("disk-cold-tail" + suffix, network -> new TailUploader(this, network, ofStore)::advance);
        }
        if (stores.size() > 1) {
            threads.accept("disk-cold-alias", network -> tail.newListConfirmation(this, network)::advance);
            threads.accept("disk-cold-start", network -> new ColdStart(this, network)::advance);
        }
        threads.accept("disk-cold-damage", _ -> watch(() -> schedule.review(keptFrom(), storage.segments.oldest())));
        threads.accept(
                "disk-cold-survey", network -> both(ranges.newFetcher(this, network), new StoreSurvey(this, network)));
        for (int i = 0; i < Math.ceilDiv(streams, 2); i++) {
            threads.accept("disk-cold-scrub-" + i, network -> new StoreScrubber(this, network)::advance);
        }
        threads.accept("disk-cold-trial", network -> new UploadSpeedProbe(this, network)::advance);
        threads.accept(
                "disk-janitor", network -> both(new RecyclingCheck(this, network), new RepairFromCold(this, network)));
        threads.accept("disk-cold-expiry", network -> new ColdExpiry(this, network)::advance);
        threads.accept(
                "disk-cold-aside",
                network -> both(new SetAsideRelease(this, network), seals.newFetcher(this, network)));
        for (int i = 0; i < streams * stores.size(); i++) {
            int stalled = i / streams;
            threads.accept("disk-cold-" + i, network -> newReplayer(network, stalled));
            if (i < streams) {
                threads.accept("disk-uploader-" + i, network -> new Uploader(this, network)::advance);
            }
        }
    }

    private static BooleanSupplier both(ColdJob one, ColdJob other) {
        return () -> Boolean.logicalOr(one.advance(), other.advance());
    }

    /** A step after which there is never more to do at once. */
    private static BooleanSupplier watch(Runnable review) {
        return () -> {
            review.run();
            return false;
        };
    }

    /** A store that hangs may keep every reading thread, so each such store brings as many spare ones into use. */
    private BooleanSupplier newReplayer(Network network, int stalledStores) {
        Tiers tiers =
                new Tiers(storage.segments, tier, access.newReplayReader(storage.store, network), node.counters());
        BooleanSupplier step = readers.addThread(
                network,
                new StreamReader(storage.terms, tiers, node.geometry()),
                node.host().memory());
        return () -> storage.guard.stalledStores() >= stalledStores && step.getAsBoolean();
    }

    /** For the digest worker's thread, which never waits for the store. So is all down to {@link #describe}. */
    public void review(boolean leads) {
        if (tier != null) {
            lease.review(leads, agreedEnd(), storage.guard.mayExpire() ? tier.storedEnd() : -1, scrub.objectReadNs());
            tail.review(storage.terms.commit(), tier.storedEnd());
        }
    }

    /** Somebody waits until the cold tier has all before that offset. */
    public void request(long end) {
        tail.request(end);
    }

    /** A standby leaves that segment to the voters to store. */
    public void onReferred(long segment) {
        schedule.want(segment);
    }

    /** For a tool: see {@link StoredSeals}. Null unless the segment is only in the cold tier, and its seal has been fetched. */
    public SegmentDigest takeSeal(long segment) {
        return segment >= oldestInAnyTier() && segment < storage.segments.oldest() ? seals.take(segment) : null;
    }

    /** Fills in the cold tier's part of this node's {@link ArchiveStatus}. */
    public void describe(AccountEncoder account) {
        account.storedEnd(-1);
        if (tier == null) {
            return;
        }
        ArchiveStatus.Confirmation confirmation = tail.confirmation();
        ArchiveStatus.Span read = scrub.latelyRead();
        account.storedEnd(tier.storedEnd())
                .tailEnd(tail.storedEnd())
                .confirmedEnd(confirmation.end())
                .confirmedAgeNs(confirmation.ageNs())
                .referredEnd(schedule.referredEnd())
                .uploadLease(lease.number())
                .storeProbe(storage.guard.probe())
                .fitToUpload(Wire.flag(lease.isFit() && storage.guard.mayWrite()))
                .isClearedToWrite(Wire.flag(storage.guard.mayWrite()))
                .storeGeneration(storage.guard.generation())
                .latelyReadFrom(read.from())
                .latelyReadEnd(read.end())
                .objectReadNs(scrub.objectReadNs());
    }

    public long oldestInAnyTier() {
        return Math.min(storage.segments.oldest(), tier == null ? Long.MAX_VALUE : tier.start());
    }

    /** The start of the segment after the oldest one in any tier, or null. */
    public SegmentStart secondSegmentStart(Retention onDisk) {
        return tier == null ? onDisk.secondSegmentStart() : tier.secondSegmentStart();
    }

    /** See {@link TailSchedule#flush}. */
    public boolean flush(long acknowledgedEnd) {
        if (tier == null || !node.isVoter()) {
            return true;
        }
        stopsAlone = acknowledgedEnd < 0;
        return tail.flush(acknowledgedEnd, storage.terms.commit(), tier.storedEnd());
    }

    /** This node has all before this, and a majority has sealed that alike. */
    long agreedEnd() {
        return agreedEnd.getAsLong();
    }

    /** Every store must have all from here on. No peer's word moves this. */
    long keptFrom() {
        long owedFrom = tier.stillOwedFrom();
        return Math.min(
                owedFrom < 0 ? Long.MAX_VALUE : owedFrom,
                storage.segments.expiry().end());
    }

    /** Publishers are held back, or will be, as uploads are far behind. */
    boolean isRoomWanting() {
        long windowBytes = node.geometry().bytesOf(ColdTier.WINDOW_SEGMENTS);
        return retention.isShort()
                || storedEnd() < Math.max(retention.dueEnd(), agreedEnd() - windowBytes)
                || storage.terms.commit() + node.geometry().segmentBytes()
                        >= retention.room().end();
    }

    private boolean askPeersForSeal(long segment) {
        digester.doubt(segment);
        return true;
    }

    @Override
    public long sealedEnd() {
        return digester.sealedEnd();
    }

    @Override
    public long heldEnd() {
        if (tier == null) {
            return -1;
        }
        int resets = storage.segments.resets();
        long from = Math.max(tier.heldEnd(resets), storage.segments.oldest());
        return Math.min(scrub.soundEnd(from), tier.checkedEnd(resets));
    }

    @Override
    public long checkedEnd() {
        return tier == null ? -1 : tier.checkedEnd(storage.segments.resets());
    }

    @Override
    public long skippableEnd(long oldest, long wanted) {
        return skip.ask(oldest, Math.clamp(checkedEnd(), oldest, wanted), node.nowNs());
    }

    @Override
    public long storedEnd() {
        return tier == null ? -1 : Math.max(tier.storedEnd(), peers.storedEnd());
    }

    @Override
    public boolean isAdoptingStore() {
        return tier != null && storage.guard.hasPendingClaim();
    }

    @Override
    public boolean hearsMajority() {
        return peers.majorityAnswers();
    }

    @Override
    public long peersOldest() {
        long oldest = peers.oldestOnVoters();
        return oldest == Long.MAX_VALUE ? -1 : oldest;
    }

    @Override
    public long smallestCopyStart() {
        return start.smallestCopyStart();
    }

    @Override
    public boolean isPeerUploading() {
        return peers.anyHoldsLease();
    }
}
