package io.kestrel.server.replica;

import io.kestrel.archive.Disk;
import io.kestrel.archive.Hash;
import io.kestrel.archive.LogBreak;
import io.kestrel.archive.ReadGate;
import io.kestrel.archive.Segments;
import io.kestrel.archive.SmallFiles;
import io.kestrel.archive.StreamReader;
import io.kestrel.archive.StrideHashes;
import io.kestrel.archive.TwoSlotFile;
import io.kestrel.archive.cold.HistoryStore;
import io.kestrel.archive.cold.Store;
import io.kestrel.client.Settings;
import io.kestrel.consensus.HardState;
import io.kestrel.consensus.LogEnd;
import io.kestrel.consensus.LoggedExpiry;
import io.kestrel.consensus.ReplicatedState;
import io.kestrel.consensus.Vouching;
import io.kestrel.log.Chain;
import io.kestrel.log.History;
import io.kestrel.log.MarkerMac;
import io.kestrel.log.Memory;
import io.kestrel.log.TermBuffers;
import io.kestrel.server.disk.DiskScheduler;
import io.kestrel.server.disk.ReadClass;
import io.kestrel.server.ownership.StoreGuard;
import io.kestrel.server.retention.ExpiryOrders;
import io.kestrel.server.retention.HeldRanges;
import io.kestrel.server.runtime.NodeContext;
import io.kestrel.server.runtime.SharedStream;
import io.kestrel.transport.Key;
import io.kestrel.transport.Network;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's log, files and cold tier, which its workers share, and what its {@link Startup} found out about them. */
public final class NodeStorage implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(NodeStorage.class);

    public final HardStateFile identity;
    /** Who was there when the history began, so that a founder that is restarted can still take the others in. */
    public final TwoSlotFile<Founding.Saved> founders;

    public final Segments segments;
    public final DurabilityMark witness;
    public final TermBuffers terms;
    public final DiskScheduler scheduler;
    public final Chain chain;
    public final ReplicatedState replicatedState;
    final MarkerMac markerMac;
    /** Null without a cold tier. */
    public final HistoryStore store;

    /** What {@link #store} goes through; null without a cold tier. */
    public final StoreGuard guard;

    public final StartMode mode;
    public final MemberTracker members;
    public final ExpiryOrders expiryOrders;
    public final TailClearance clearance;
    /** What the start found in the cold tier, which it looks at only if a loss may be accepted. */
    public final ColdRestore.Findings cold;

    private final NodeContext node;
    private final SmallFiles files;
    public final SharedStream stream;
    private final AtomicLong knownCommit = new AtomicLong();
    private final Startup startup;

    private long firstStored = Long.MAX_VALUE;
    private long storedOrderEnd;
    private volatile long sealsErasedFrom;
    private volatile long lowestTruncation = Long.MAX_VALUE;
    private volatile History history = History.ORIGINAL;

    /** The store, which may be null, is touched only to accept a loss. */
    public NodeStorage(NodeContext node, Disk disk, Store coldStore, StartMode mode) {
        Memory memory = node.host().memory();
        this.node = node;
        this.mode = mode;
        this.files = new SmallFiles(disk, memory, node.cluster().id(), node.id());
        RestoreMark.requireAbsent(disk);
        Migration.run(node.cluster(), files);
        this.identity = new HardStateFile(node.cluster(), files);
        this.segments = new Segments(files, node.geometry(), node.counters());
        this.founders = files.open(Founding.Saved.TYPE);
        this.witness = new DurabilityMark(memory, node.cluster().id(), node.id());
        this.chain = new Chain(node.geometry());
        this.replicatedState = new ReplicatedState(node.cluster().id(), node.geometry());
        replicatedState.revokedKeys().followRenewals(Key::serialOf, new RenewalCache(node.key())::renewalOf);
        node.host().encryption().followClusterVersion(replicatedState.version()::inForce);
        this.markerMac = new AesMarkerMac(node);
        this.guard = coldStore == null
                ? null
                : new StoreGuard(node, coldStore, disk, segments, this::history, replicatedState::streamId);
        this.store = coldStore == null ? null : new HistoryStore(guard.store(), node.geometry(), memory, this::history);
        this.stream = new SharedStream(memory, node.settings(), node.cluster().feedAddress(node.id()));
        this.terms = stream.terms;
        this.scheduler = new DiskScheduler(node.host().clock(), node.settings(), terms::commit, node.counters());
        Hash secret = Hash.parse(node.key().root().derive("strides").toHex());
        segments.strideHashes()
                .setOwner(new StrideHashes.Owner(secret, at -> history.idAt(at), replicatedState::streamId));
        segments.checkEpochsWith(new EpochIndex(replicatedState.epochs(), segments, terms, this::knownCommit, memory));
        this.startup = new Startup(node, this);
        try {
            this.cold = open();
            this.members = new MemberTracker(node, this);
            MembersFile.save(node, files, members.committed());
            this.expiryOrders = new ExpiryOrders(node, replicatedState, segments, this::history);

        } catch (RuntimeException e) {
            close();
            throw e;
        }
        // The replica publishes its commit as soon as it is made, which is before there is a tail check.
        this.clearance = new TailClearance(segments.forgeries().loaded().provenEnd());
        LOG.info(
                "Node {} has the log up to position {}, and is {}",
                node.id(),
                chain.position(),
                hasStanding() ? "in good standing" : "recovering");
    }

    /** Completes the start, before any worker runs. */
    public void onRunning() {
        startup.onRunning();
    }

    /** As of the start. It is on disk before any worker runs. */
    public HardState state() {
        return startup.standing().state();
    }

    /** As of the start. */
    public boolean hasStanding() {
        return startup.standing().isGood();
    }

    /** As of the start. */
    public Vouching vouching() {
        return startup.standing().vouching();
    }

    /** As of the start. */
    LogBreak logBreak() {
        return startup.standing().logBreak();
    }

    /** How far a witness, the disk or the cold tier showed the stream to have reached, whatever is left of it. */
    public long knownEnd() {
        return Math.max(startup.standing().knownEnd(), cold.furthestEnd());
    }

    /** For the consensus thread: the furthest order to expire that this node knows of, in force or not. */
    public long knownOrderEnd() {
        LoggedExpiry.State logged = replicatedState.expiry().latest();
        return Math.max(logged == null ? 0 : logged.orderedEnd(), Math.max(expiryOrders.withheldEnd(), storedOrderEnd));
    }

    /** For the consensus thread: what this folder holds, and the cold tier too if a loss may be accepted. */
    public HeldRanges held() {
        HeldRanges inFolder = HeldRanges.of(segments, chain.position());
        return store == null
                ? inFolder
                : HeldRanges.withoutGaps(Math.min(firstStored, inFolder.first().from()));
    }

    /** What the start found recorded as committed in the present history; or empty. */
    LogEnd recordedCommit() {
        return startup.recordedCommit(history);
    }

    /** For any thread: the history that is on disk. */
    public History history() {
        return history;
    }

    /** For any thread: how far the log is committed, as a node knows even while it recovers once it has matched a leader's. */
    public long knownCommit() {
        return knownCommit.getAcquire();
    }

    void setKnownCommit(long commit) {
        knownCommit.setRelease(commit);
    }

    /** For any thread: whether the commit has passed bytes that must not leave the node before the tail check is done with them. */
    boolean isWithheld() {
        long servable = clearance.servableEnd();
        return knownCommit() > servable && loadedEnd() > servable;
    }

    /** For any thread: whether memory holds that range, and none of it came from the disk without a keyed hash. */
    public boolean isProvenInMemory(long from, long end) {
        return from >= Math.max(terms.floor(), segments.forgedInMemoryEnd())
                && Math.max(from, segments.forgeries().loaded().provenEnd()) >= Math.min(end, loadedEnd());
    }

    /** For any thread: where the bytes end that the start has loaded and no truncation has dropped since. */
    public long loadedEnd() {
        return Math.min(segments.forgeries().loaded().end(), lowestTruncation);
    }

    /** For the consensus thread. */
    void onTruncated(long position) {
        if (position < lowestTruncation) {
            lowestTruncation = position;
        }
    }

    /** For the node's care of its own disk, which must not wait for standing: it may need room to gain that. */
    public StreamReader ownReader(ReadGate gate) {
        return new StreamReader(terms, segments, node.geometry(), gate, this::knownCommit);
    }

    /** For a thread whose work frees room, and which may sleep until the disk is its to read. */
    public StreamReader reclaimReader(Network network) {
        return ownReader(scheduler.blockingGate(ReadClass.RECLAIM, network)).provenOnly();
    }

    /** For the disk's writer, before it saves a history in which the log may hold other bytes from that position on. */
    void eraseSealsFrom(long position) {
        sealsErasedFrom = node.geometry().segmentStart(position);
        segments.catalog(node.host().memory()).eraseFrom(sealsErasedFrom);
        segments.forgetGivenUpFrom(sealsErasedFrom);
    }

    /** For any thread: where the seals were last erased. */
    public long sealsErasedFrom() {
        return sealsErasedFrom;
    }

    /** For one thread, which may wait for the store. */
    public void reviewRollCall() {
        guard.reviewRollCall(terms.isCurrent(node.nowNs()));
        witness.setClearedStore(guard.mayWrite() ? storeHash() : 0);
    }

    /** For any thread. */
    public boolean awaitsRollCall() {
        return guard != null && guard.awaitsRollCall();
    }

    void setHistory(History saved) {
        history = saved;
        terms.setHistory(saved);
    }

    @Override
    public void close() {
        segments.commitRecord().close();
        witness.close();
        stream.close();
        startup.onStop();
    }

    private int storeHash() {
        Settings.Cold cold = node.settings().cold();
        return Objects.hash(cold.store(), cold.endpoint(), node.cluster().membersChecksum()) | 1;
    }

    private ColdRestore.Findings open() {
        if (store == null) {
            segments.setUnexpiredAside();
        }
        startup.begin();
        identity.adoptFounders();
        if (guard != null && startup.standing().isWitnessed() && witness.clearedStore() == storeHash()) {
            guard.resumeWriting();
        }
        ColdRestore.Findings findings = ColdRestore.Findings.NONE;
        if (mode.acceptsLoss() && store != null) {
            ColdRestore restore = new ColdRestore(node, this, startup);
            findings = restore.run();
            firstStored = restore.firstStored();
            storedOrderEnd = StoredOrder.readFrom(store, history.id(), node).end();
        }
        startup.finish();
        return findings;
    }
}
