package io.kestrel.server;

import io.kestrel.archive.DiskWriter;
import io.kestrel.archive.HashAhead;
import io.kestrel.archive.ReadGate;
import io.kestrel.archive.Retention;
import io.kestrel.archive.SegmentDigester;
import io.kestrel.archive.SegmentStart;
import io.kestrel.archive.StreamReader;
import io.kestrel.archive.cold.ColdTier;
import io.kestrel.archive.cold.Store;
import io.kestrel.archive.cold.Tiers;
import io.kestrel.consensus.LogClock;
import io.kestrel.log.Memory;
import io.kestrel.server.disk.ReadClass;
import io.kestrel.server.integrity.DigestQuorum;
import io.kestrel.server.integrity.DigestWorker;
import io.kestrel.server.integrity.DiskRereads;
import io.kestrel.server.integrity.ExpiryExchange;
import io.kestrel.server.replay.ColdReaderPool;
import io.kestrel.server.replica.ColdTierCheck;
import io.kestrel.server.replica.NodeStorage;
import io.kestrel.server.retention.ClusterExpiryRule;
import io.kestrel.server.retention.ExpiryProposer;
import io.kestrel.server.retention.MajorityRetention;
import io.kestrel.server.retention.PeerArchives;
import io.kestrel.server.retention.StreamStart;
import io.kestrel.server.runtime.BackgroundWorker;
import io.kestrel.server.runtime.NodeContext;
import io.kestrel.server.runtime.Resources;
import io.kestrel.server.tiering.CatchUpSkip;
import io.kestrel.server.tiering.ColdAccess;
import io.kestrel.server.tiering.ColdExpiry;
import io.kestrel.server.tiering.ColdScrub;
import io.kestrel.server.tiering.ListConfirmation;
import io.kestrel.server.tiering.RecyclingCheck;
import io.kestrel.server.tiering.RepairFromCold;
import io.kestrel.server.tiering.ScrubSchedule;
import io.kestrel.server.tiering.SetAsideRelease;
import io.kestrel.server.tiering.StartWithinReach;
import io.kestrel.server.tiering.StoreScrubber;
import io.kestrel.server.tiering.StoreSurvey;
import io.kestrel.server.tiering.StoredRanges;
import io.kestrel.server.tiering.StoredRevocations;
import io.kestrel.server.tiering.StoredSeals;
import io.kestrel.server.tiering.TailSchedule;
import io.kestrel.server.tiering.TailUploader;
import io.kestrel.server.tiering.TieringContext;
import io.kestrel.server.tiering.UploadAhead;
import io.kestrel.server.tiering.UploadLease;
import io.kestrel.server.tiering.UploadSpeedProbe;
import io.kestrel.server.tiering.UploadWindow;
import io.kestrel.server.tiering.Uploader;
import io.kestrel.transport.Network;
import io.kestrel.transport.Worker;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/** Puts together what looks after full segments: the seals on every node, and the cold tier if there is one. */
final class ArchiveServices implements Retention.Custody {
    final SegmentDigester digester;
    final ClusterExpiryRule expiryRule;
    final StreamStart start;
    final ExpiryProposer proposer;
    final ColdTierCheck coldTierCheck;
    final StoredRanges storedRanges;
    final DiskRereads rereads = new DiskRereads();
    /** Null without a cold tier. */
    final ColdReaderPool coldReaders;

    private final NodeContext node;
    private final Resources resources;
    private final NodeStorage storage;
    private final PeerArchives peers;
    private final BooleanSupplier leads;
    private final Store store;
    private final ColdTier tier;
    private final CatchUpSkip skip;
    private final ColdScrub scrub;
    private final ScrubSchedule schedule;
    private final ColdAccess access;
    private final StoredSeals storedSeals = new StoredSeals();
    private final TailSchedule tail;
    private final Network digestNetwork;
    private volatile boolean stopsAlone;

    ArchiveServices(
            NodeContext node,
            Resources resources,
            NodeStorage storage,
            PeerArchives peers,
            LogClock clock,
            BooleanSupplier leads) {
        this.expiryRule =
                new ClusterExpiryRule(node, clock, new MajorityRetention(node, peers), storage.expiryOrders, false);
        this.start = new StreamStart(
                node,
                peers,
                storage.replicatedState.expiry(),
                storage.expiryOrders,
                storage.segments,
                storage::knownCommit);
        this.proposer = new ExpiryProposer(node, storage.replicatedState, storage.expiryOrders, start, leads);
        this.node = node;
        this.resources = resources;
        this.storage = storage;
        this.peers = peers;
        this.leads = leads;
        this.store = storage.store;
        this.storedRanges = new StoredRanges(node, store, storage::history);
        this.coldTierCheck = new ColdTierCheck(node, storage);
        this.skip = new CatchUpSkip(node.geometry().segmentBytes());
        this.schedule = new ScrubSchedule(node, storage.segments.smallFiles());
        this.scrub = new ColdScrub(node, peers, schedule.damage());
        this.tail = new TailSchedule(
                node,
                peers,
                () -> storage.history().id(),
                store == null ? 1 : store.copies().size());
        this.digestNetwork = resources.network();
        ReadGate gate = storage.scheduler.gate(ReadClass.RECLAIM, digestNetwork);
        StreamReader reader = storage.ownReader(gate);
        this.digester = new SegmentDigester(
                storage.segments, reader, node.host().memory(), node.counters(), digestNetwork::giveWay);
        this.access = new ColdAccess(
                node, storage.segments, storage.replicatedState::streamId, this::askPeersForSeal, schedule::want);
        this.tier = store == null
                ? null
                : new ColdTier(node.geometry(), node.counters(), node.host().clock());
        this.coldReaders = store == null ? null : new ColdReaderPool(tier, start::expiredEnd);
    }

    List<Worker> workers(DiskWriter writer, Retention retention) {
        DigestQuorum digestQuorum = new DigestQuorum(digester, node.slot(), node.members(), leads, writer::durable);
        UploadWindow window = new UploadWindow(
                node.settings().cold().streams(), node.settings().backgroundTickNs());
        UploadLease lease = new UploadLease(node, peers, retention::isShort, window::isUploading);

        DigestWorker.Parts parts = new DigestWorker.Parts(
                storage,
                writer,
                digester,
                digestQuorum,
                peers,
                new ExpiryExchange(
                        node,
                        storage,
                        digester,
                        expiryRule.retention(),
                        start,
                        proposer,
                        this::oldestInAnyTier,
                        () -> retention.isFull(writer.durable())),
                lease,
                leads,
                tier,
                scrub,
                schedule,
                tail,
                rereads,
                storedSeals);
        List<Worker> workers = new ArrayList<>(List.of(new DigestWorker(node, digestNetwork, parts)));
        Memory memory = node.host().memory();
        workers.add(worker(
                "hash-ahead",
                network -> new HashAhead(
                                digester,
                                storage.terms,
                                storage::knownCommit,
                                node.geometry(),
                                memory,
                                network::giveWay)::advance));
        if (store != null) {
            workers.add(worker("disk-cold-check", network -> {
                coldTierCheck.wakeWith(network::wake);
                return coldTierCheck::advance;
            }));
            storage.guard.onRunning();
            workers.add(worker("disk-cold-roll", _ -> this::reviewRollCall));
            List<StoredRevocations> revocations = store.copies().stream()
                    .map(copy -> new StoredRevocations(
                            node, copy, storage.guard::identity, storage.replicatedState.revokedKeys()))
                    .toList();
            if (storage.mode.acceptsLoss()) {
                revocations.forEach(StoredRevocations::read);
            }
            for (int i = 0; i < revocations.size(); i++) {
                StoredRevocations ofOneStore = revocations.get(i);
                workers.add(worker("disk-cold-keys" + (i == 0 ? "" : "-" + i), _ -> ofOneStore::advance));
            }
            TieringContext tiering = new TieringContext(
                    storage::reclaimReader,
                    storage.terms,
                    storage.segments,
                    digester,
                    parts::agreedEnd,
                    retention,
                    expiryRule,
                    start,
                    store,
                    storage.guard,
                    tier,
                    peers,
                    lease,
                    skip,
                    scrub,
                    schedule,
                    access);
            for (int i = 0; i < store.copies().size(); i++) {
                TailSchedule.OfStore ofStore = tail.of(i);
                if (store.copies().size() > 1) {
                    workers.add(worker(
                            "disk-cold-ahead-" + i,
                            network -> new UploadAhead(node, network, tiering, ofStore)::advance));
                }
                workers.add(worker(
                        "disk-cold-tail" + (i == 0 ? "" : "-" + i),
                        network -> new TailUploader(node, network, tiering, ofStore, storage.witness::owesComparison)
                                ::advance));
            }
            if (store.copies().size() > 1) {
                workers.addAll(workersOfAList(tiering));
            }
            workers.add(worker("disk-cold-damage", _ -> tiering::reviewScrub));
            workers.add(worker("disk-cold-survey", network -> {
                StoreSurvey survey = new StoreSurvey(node, tiering);
                BooleanSupplier ranges = storedRanges.fetcher(network);
                return () -> ranges.getAsBoolean() || survey.advance();
            }));
            for (int i = 0; i < Math.ceilDiv(node.settings().cold().streams(), 2); i++) {
                workers.add(
                        worker("disk-cold-scrub-" + i, network -> new StoreScrubber(node, network, tiering)::advance));
            }
            workers.add(worker("disk-cold-trial", network -> new UploadSpeedProbe(node, network, tiering)::advance));
            workers.add(worker("disk-janitor", network -> {
                RecyclingCheck check = new RecyclingCheck(node, network, tiering);
                RepairFromCold repair = new RepairFromCold(node, network, tiering);
                return () -> Boolean.logicalOr(check.advance(), repair.advance());
            }));
            workers.add(worker("disk-cold-expiry", network -> new ColdExpiry(node, network, tiering)::advance));
            workers.add(worker("disk-cold-aside", network -> {
                SetAsideRelease release = new SetAsideRelease(node, network, tiering);
                BooleanSupplier seals = storedSeals.fetcher(node, tiering);
                return () -> Boolean.logicalOr(release.advance(), seals.getAsBoolean());
            }));
            for (int i = 0; i < node.settings().cold().streams(); i++) {
                workers.add(worker("disk-cold-" + i, this::addColdReader));
                workers.add(worker(
                        "disk-uploader-" + i,
                        network -> new Uploader(node, network, tiering, window, () -> stopsAlone)::advance));
            }
        }
        return workers;
    }

    /** A store that hangs may keep every reading thread, so each such store brings as many spare ones into use. */
    private List<Worker> workersOfAList(TieringContext tiering) {
        List<Worker> workers = new ArrayList<>();
        workers.add(worker("disk-cold-alias", _ -> new ListConfirmation(node, tiering, tail)::advance));
        workers.add(worker("disk-cold-start", _ -> new StartWithinReach(node, tiering)::advance));
        int streams = node.settings().cold().streams();
        for (int i = streams; i < streams * store.copies().size(); i++) {
            int stalled = i / streams;
            workers.add(worker("disk-cold-" + i, network -> {
                BooleanSupplier reader = addColdReader(network);
                return () -> storage.guard.stalledStores() >= stalled && reader.getAsBoolean();
            }));
        }
        return workers;
    }

    private long oldestInAnyTier() {
        return Math.min(storage.segments.oldest(), tier == null ? Long.MAX_VALUE : tier.start());
    }

    /** See {@link Node#flushToColdTier}. */
    boolean flush(long acknowledgedEnd) {
        if (tier == null || !node.isVoter()) {
            return true;
        }
        stopsAlone = acknowledgedEnd < 0;
        return tail.flush(acknowledgedEnd, storage.terms.commit(), tier.storedEnd());
    }

    private boolean askPeersForSeal(long segment) {
        digester.doubt(segment);
        return true;
    }

    /** The start of the segment after the oldest one in any tier, or null. */
    SegmentStart secondSegmentStart(Retention retention) {
        return tier == null ? retention.secondSegmentStart() : tier.secondSegmentStart();
    }

    private boolean reviewRollCall() {
        storage.reviewRollCall();
        return false;
    }

    private BooleanSupplier addColdReader(Network network) {
        Memory memory = node.host().memory();
        Tiers tiers = new Tiers(
                storage.segments,
                storage.segments.expiry(),
                tier,
                access.newReplayReader(store, network),
                node.counters());
        return coldReaders.addThread(network, new StreamReader(storage.terms, tiers, node.geometry()), memory);
    }

    private BackgroundWorker worker(String name, Function<Network, BooleanSupplier> steps) {
        Network network = resources.network();
        return new BackgroundWorker(name, network, TieringContext.tickNs(node), steps.apply(network));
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
        long oldest = peers.oldest();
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
