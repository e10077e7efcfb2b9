package io.kestrel.server;

import io.kestrel.archive.Anchor;
import io.kestrel.archive.CommitRecord;
import io.kestrel.archive.Cut;
import io.kestrel.archive.Disk;
import io.kestrel.archive.ReadGate;
import io.kestrel.archive.Recovery;
import io.kestrel.archive.Segments;
import io.kestrel.archive.Slots;
import io.kestrel.archive.SmallFiles;
import io.kestrel.archive.StreamReader;
import io.kestrel.archive.cold.ColdImport;
import io.kestrel.archive.cold.ColdReader;
import io.kestrel.archive.cold.HistoryStore;
import io.kestrel.archive.cold.Index;
import io.kestrel.archive.cold.Store;
import io.kestrel.client.KestrelException;
import io.kestrel.client.Settings;
import io.kestrel.consensus.Ballot;
import io.kestrel.consensus.HardState;
import io.kestrel.consensus.Ledger;
import io.kestrel.consensus.LogEnd;
import io.kestrel.consensus.Vouching;
import io.kestrel.log.Batch;
import io.kestrel.log.Chain;
import io.kestrel.log.Counter;
import io.kestrel.log.DiskState;
import io.kestrel.log.History;
import io.kestrel.log.MarkerMac;
import io.kestrel.log.Memory;
import io.kestrel.log.TermBuffers;
import io.kestrel.server.storage.DiskScheduler;
import io.kestrel.server.storage.ReadClass;
import io.kestrel.server.tiering.ColdAccess;
import io.kestrel.server.tiering.HistoryToRestore;
import io.kestrel.server.tiering.StoreGuard;
import io.kestrel.transport.Network;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What a node finds when it starts: its log, its ballot, and whether they can be shown to be current. */
final class Storage implements Recovery.Listener, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Storage.class);
    /** Listing a whole store could take half an hour. */
    private static final int SEGMENTS_SEARCHED_FOR_HISTORIES = 16_384;

    final Identity identity;
    /** Who was there when the history began, so that a founder that is restarted can still take the others in. */
    final Slots<Announcement.Founding.Saved> founders;

    final Segments segments;
    final Witness witness;
    final TermBuffers terms;
    final DiskScheduler scheduler;
    final Chain chain;
    final Ledger ledger;
    final MarkerMac markerMac;
    /** Null without a cold tier. */
    final HistoryStore store;

    /** What {@link #store} goes through; null without a cold tier. */
    final StoreGuard guard;

    final StartMode mode;

    private final Context node;
    private final SharedStream stream;
    private final AtomicLong knownCommit = new AtomicLong();

    private Anchor anchor;
    private HardState state;
    private boolean witnessed;
    private Vouching vouching = Vouching.NONE;
    private Cut cut = Cut.NONE;
    private LogEnd stored = LogEnd.EMPTY;
    private Set<Long> holes = Set.of();
    private LogEnd recordedCommit = LogEnd.EMPTY;
    private long recordedHistory;
    private long knownEnd;
    private long highestStoredHistory;
    private volatile long sealsErasedFrom;
    private volatile boolean hasJoined;
    private volatile History history = History.ORIGINAL;

    /** The store, which may be null, is touched only to accept a loss. */
    Storage(Context node, Disk disk, Store coldStore, StartMode mode) {
        Memory memory = node.host().memory();
        this.node = node;
        this.mode = mode;
        SmallFiles files = new SmallFiles(disk, memory, node.cluster().id(), node.id());
        Migration.run(node.cluster(), files);
        this.identity = new Identity(node.cluster(), files);
        this.segments = new Segments(files, node.geometry(), node.counters());
        this.founders = files.open(Announcement.Founding.Saved.TYPE);
        this.witness = new Witness(memory, node.cluster().id(), node.id());
        this.chain = new Chain(node.geometry());
        this.ledger = new Ledger(node.cluster().id(), node.geometry());
        this.markerMac = new AesMarkerMac(node);
        this.guard = coldStore == null
                ? null
                : new StoreGuard(node, coldStore, disk, segments, this::history, ledger::streamId);
        this.store = coldStore == null ? null : new HistoryStore(guard.store(), node.geometry(), memory, this::history);
        this.stream = new SharedStream(memory, node.settings(), node.cluster().feedAddress(node.id()));
        this.terms = stream.terms;
        this.scheduler = new DiskScheduler(node.host().clock(), node.settings(), terms::commit, node.counters());
        segments.strideHashes()
                .setKey(node.key().root().derive("strides", node.id()).firstWord());
        segments.checkEpochsWith(new EpochIndex(ledger.epochs(), segments, terms, this::knownCommit, memory));
        try {
            open();
        } catch (RuntimeException e) {
            close();
            throw e;
        }
        LOG.info(
                "Node {} has the log up to position {}, and is {}",
                node.id(),
                chain.position(),
                hasStanding() ? "in good standing" : "recovering");
    }

    /** As of the start. It is on disk. */
    HardState state() {
        return state;
    }

    /** As of the start. */
    boolean hasStanding() {
        return witnessed || vouching != Vouching.NONE;
    }

    /** As of the start. */
    Vouching vouching() {
        return vouching;
    }

    /** Of a log that was taken from the cold tier: recent segments that neither it nor the store has. */
    Set<Long> holes() {
        return holes;
    }

    /** Where the cold tier ends, if a loss may be accepted and the log lacks some of that; otherwise empty. */
    LogEnd stored() {
        return stored;
    }

    /** As of the start. */
    Cut cut() {
        return cut;
    }

    /** How far a witness, the disk or the cold tier showed the stream to have reached, whatever is left of it. */
    long knownEnd() {
        return knownEnd;
    }

    /** If a loss may be accepted: the highest ID of any history that has used the cold tier. Otherwise 0. */
    long highestStoredHistory() {
        return highestStoredHistory;
    }

    /** What the start found recorded as committed in the present history; or empty. */
    LogEnd recordedCommit() {
        return recordedHistory == history.id() ? recordedCommit : LogEnd.EMPTY;
    }

    /** For any thread: the history that is on disk. */
    History history() {
        return history;
    }

    /** For any thread: how far the log is committed, as a node knows even while it recovers once it has matched a leader's. */
    long knownCommit() {
        return knownCommit.getAcquire();
    }

    void setKnownCommit(long commit) {
        knownCommit.setRelease(commit);
    }

    /**
     * For any thread: since the start, a peer's batch has joined this log's chain of checksums, or a majority has taken one of its own.
     * Epochs and lengths alone do not show that the logs are of one stream, as old copies use both again.
     */
    boolean hasJoined() {
        return hasJoined;
    }

    void onJoined() {
        if (!hasJoined) {
            hasJoined = true;
        }
    }

    /** For the node's care of its own disk, which must not wait for standing: it may need room to gain that. */
    StreamReader ownReader(ReadGate gate) {
        return new StreamReader(terms, segments, node.geometry(), gate, this::knownCommit);
    }

    /** For a thread whose work frees room, and which may sleep until the disk is its to read. */
    StreamReader reclaimReader(Network network) {
        return ownReader(scheduler.blockingGate(ReadClass.RECLAIM, network));
    }

    /** For the disk's writer, before it saves a history in which the log may hold other bytes from that position on. */
    void eraseSealsFrom(long position) {
        sealsErasedFrom = node.geometry().segmentStart(position);
        segments.catalog(node.host().memory()).eraseFrom(sealsErasedFrom);
        segments.forgetGivenUpFrom(sealsErasedFrom);
    }

    /** For any thread: where the seals were last erased. */
    long sealsErasedFrom() {
        return sealsErasedFrom;
    }

    /** For one thread, which may wait for the store. */
    void reviewRollCall() {
        guard.reviewRollCall(terms.isCurrent(node.nowNs()));
        witness.setClearedStore(guard.mayWrite() ? storeHash() : 0);
    }

    /** For any thread. */
    boolean awaitsRollCall() {
        return guard != null && guard.awaitsRollCall();
    }

    void setHistory(History saved) {
        history = saved;
        terms.setHistory(saved);
    }

    @Override
    public void onStart(long segment) {
        ledger.clear(segment);
    }

    @Override
    public void onBatch(Batch batch) {
        ledger.apply(batch);
    }

    @Override
    public void close() {
        segments.commitRecord().close();
        witness.close();
        stream.close();
        try {
            if (anchor != null) {
                anchor.renew();
            }
        } catch (UncheckedIOException e) {
            LOG.debug("The anchor keeps its name: {}", e.getMessage());
        }
    }

    private int storeHash() {
        Settings.Cold cold = node.settings().cold();
        return Objects.hash(cold.store(), cold.endpoint(), node.cluster().membersChecksum()) | 1;
    }

    private void open() {
        if (store == null) {
            segments.setUnexpiredAside();
        }
        Recovery recovery = recover();
        Anchor found = new Anchor(segments.smallFiles().disk());
        List<Slots<?>> bound = List.of(identity.file(), segments.commitRecord().file());
        Standing verdict = judge(recovery, found.showsCopy() || bound.stream().anyMatch(Slots::isCopy));
        // The verdict is on disk, so the evidence for it may go.
        bound.forEach(Slots::adopt);
        found.dropCopies();
        found.renew();
        anchor = found;
        recovery.finish(cut);
        announce(verdict);
        takeRecordedCommit();
        if (mode.acceptsLoss() && store != null) {
            lookInColdTier();
        }
        int lastEpoch = ledger.epochs().last();
        state = state.ballot().epoch() >= lastEpoch ? state : state.with(Ballot.blank(lastEpoch));
        if (witnessed) {
            node.counters().increment(Counter.WITNESSED_STARTS);
        } else {
            save(identity.found());
        }
    }

    /** A disk that takes no write for lack of room need not stop a start that has nothing new to record. */
    private void save(HardState found) {
        try {
            identity.save(state);
        } catch (Disk.NoRoom e) {
            if (!state.equals(found)) {
                throw e;
            }
        }
    }

    /** Decides the node's standing, and saves any change to the mark against its disk. */
    private Standing judge(Recovery recovery, boolean isCopy) {
        HardState found = identity.found();
        setHistory(found != null ? found.history() : History.ORIGINAL);
        Standing verdict = Standing.decide(new Standing.Evidence(
                node.id(),
                found,
                logEnd(),
                ledger.epochs()::before,
                () -> recovery.findCut(history.id()),
                isCopy,
                witness.resume(),
                mode));
        state = verdict.state();
        witnessed = verdict.isWitnessed();
        vouching = verdict.vouching();
        cut = verdict.cut();
        knownEnd = verdict.knownEnd();
        if (!witnessed) {
            witness.withdraw();
            witness.setOwesComparison(true);
            witness.setClearedStore(0);
            if (found != null && found.disk() != state.disk()) {
                identity.save(state);
            }
            witness.setMayBeBackup(state.disk() == DiskState.INTACT || state.disk() == DiskState.COPIED);
        } else if (guard != null && witness.clearedStore() == storeHash()) {
            guard.resumeWriting();
        }
        return verdict;
    }

    private void announce(Standing verdict) {
        if (!cut.equals(Cut.NONE)) {
            LOG.warn(
                    "The log is {} at position {}, in {}; the stream was committed beyond that, and must be copied from a peer",
                    cut.isDamage() ? "damaged" : "torn or damaged",
                    cut.position(),
                    Segments.name(node.geometry().segmentStart(cut.position())));
        }
        for (Standing.Remark remark : verdict.remarks()) {
            if (remark.refusesStart()) {
                throw new KestrelException(remark.text);
            }
            LOG.warn(remark.text);
        }
    }

    /** The log's own markers may say less, and a log is sometimes cut back to what it knows to be committed. */
    private void takeRecordedCommit() {
        CommitRecord record = segments.commitRecord();
        long position = record.position(history.id());
        if (position <= chain.position() && ledger.epochs().before(position) == record.epoch(history.id())) {
            ledger.onCommit(position);
            recordedCommit = new LogEnd(record.epoch(history.id()), position);
            recordedHistory = history.id();
        }
    }

    private LogEnd logEnd() {
        return new LogEnd(ledger.epochs().last(), chain.position());
    }

    private Recovery recover() {
        try {
            Recovery recovery =
                    new Recovery(segments, node.host().memory(), node.cluster().id(), markerMac);
            recovery.run(terms, chain, this);
            return recovery;
        } catch (Recovery.ForeignData e) {
            throw new KestrelException(
                    "The data folder " + e.getMessage()
                            + "; do not empty it, as it may hold the only copy. Check the path, the release, and segment in the cluster file.");
        }
    }

    /** Takes the folder into a later history, if its log holds nothing that was given up, as with a backup that is restored again. */
    private void enter(History latest) {
        long sharedEnd = logEnd().epoch() == 0 ? 0 : latest.sharedEnd(history, logEnd().epoch());
        if (logEnd().epoch() != 0 && state.lacksHistoryOf(logEnd())) {
            throw new KestrelException(
                    "This log goes on past an earlier loss, and without its own file named ballot its"
                            + " positions are unknown; put that file back, or start the node on an empty folder.");
        }
        if (chain.position() > sharedEnd) {
            long segment = node.geometry().segmentStart(sharedEnd);
            throw new KestrelException("This disk holds messages that were given up when a loss was accepted earlier;"
                    + " keep a copy of the folder aside. Then cut " + Segments.name(segment) + " to "
                    + (sharedEnd - segment) + " bytes and move all later segments aside, which keeps what came before;"
                    + " or accept the loss on an empty folder, which gives up what the cold tier lacks of that.");
        }
        witnessed = false;
        vouching = Vouching.NONE;
        witness.withdraw();
        cut = cut.hasRemains() ? cut : Cut.NONE;
        eraseSealsFrom(sharedEnd);
        state = state.in(latest, DiskState.LOST);
        setHistory(latest);
    }

    /** Copies what the store has beyond the log only once the peers have been heard, as that costs the node its standing. */
    private void lookInColdTier() {
        LOG.info("Looking in the cold tier for more of the stream than this disk has");
        HistoryToRestore toRestore = new HistoryToRestore(node, guard);
        History latest = toRestore.choose(history, mode.trustsHistory());
        highestStoredHistory = toRestore.highestId();
        if (latest.id() > history.id()) {
            enter(latest);
        }
        long storedBytes = new ColdReader(store, node.geometry(), node.host().memory()).storedSegmentBytes();
        if (storedBytes != 0 && storedBytes != node.geometry().segmentBytes()) {
            throw new KestrelException(
                    "The cold tier has segments of " + storedBytes + " bytes; set segment to that size in every"
                            + " node's cluster file, as it cannot change, and use new data folders in place of any that were made with another.");
        }
        ColdAccess access = new ColdAccess(node, segments);
        ColdImport cold =
                new ColdImport(access.newReader(store), segments, node.host().memory(), ledger.commit());
        StreamReader own = new StreamReader(terms, segments, node.geometry(), ReadGate.OPEN, ledger::commit);
        if (cold.hasParted(own)) {
            throw new KestrelException(
                    "This disk and the cold tier hold different streams; keep the folder aside and accept"
                            + " the loss on an empty one, or move the cold tier's objects aside to keep this disk's stream.");
        }
        long searchedBytes =
                (long) SEGMENTS_SEARCHED_FOR_HISTORIES * node.geometry().segmentBytes();
        toRestore.requireNoUnrecordedHistory(
                history, Math.max(0, Math.max(cold.furthestEnd(), ledger.commit()) - searchedBytes));
        if (cold.uploadWhatOnlyTheDiskHas(access.newPacker(() -> {}), own)) {
            cold = new ColdImport(access.newReader(store), segments, node.host().memory(), ledger.commit());
        }
        knownEnd = Math.max(knownEnd, cold.furthestEnd());
        boolean hasIt = cold.end() == 0
                || (cold.end() <= chain.position() && ledger.epochs().before(cold.end()) == cold.lastEpoch());
        if (!hasIt) {
            long onlyHere = cold.firstOnlyOnDisk();
            if (onlyHere >= 0) {
                throw new KestrelException("This disk is behind the cold tier, but has messages in "
                        + Segments.name(onlyHere) + ", which the"
                        + " store lacks and copying would drop; put back " + Index.name(onlyHere) + " and its object."
                        + " Otherwise, to end the stream with this disk, move the store's later objects aside; or, to"
                        + " keep those, keep the folder aside, and accept the loss on an empty one.");
            }
            if (!mode.imports()) {
                stored = new LogEnd(cold.lastEpoch(), cold.end());
                return;
            }
            LOG.warn(
                    "The cold tier reaches position {}, and this disk is committed only to {}; copying",
                    cold.end(),
                    ledger.commit());
            witnessed = false;
            vouching = Vouching.NONE;
            witness.withdraw();
            state = state.with(DiskState.RESTORED);
            identity.save(state);
            segments.aside()
                    .copyFromLog(ledger.commit(), chain.position(), node.host().memory());
            cold.copy();
            Recovery recovery = recover();
            cut = recovery.findCut(history.id());
            recovery.finish(cut);
        }
        Set<Long> lacking = cold.holesBeforeTheLog();
        lacking.stream()
                .filter(segment -> segment >= segments.expiry().end())
                .min(Long::compare)
                .ifPresent(segment -> LOG.error(
                        "The cold tier lacks {}, and replays will fail there until it is put back; run `kestrel verify`",
                        Index.name(segment)));
        holes = state.disk() == DiskState.RESTORED ? lacking : holes;
        ledger.onCommit(Math.min(cold.end(), chain.position()));
    }
}
