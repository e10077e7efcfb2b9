package io.kestrel.server.ownership;

import io.kestrel.archive.Disk;
import io.kestrel.archive.Segments;
import io.kestrel.archive.cold.MirroredStore;
import io.kestrel.archive.cold.OwnObjectsStore;
import io.kestrel.archive.cold.StallBreaker;
import io.kestrel.archive.cold.Store;
import io.kestrel.archive.cold.StoreIdentity;
import io.kestrel.archive.cold.StoreProbe;
import io.kestrel.archive.cold.StoredHistories;
import io.kestrel.log.History;
import io.kestrel.log.StreamId;
import io.kestrel.server.retention.ArchiveStatus;
import io.kestrel.server.runtime.NodeContext;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Decides what a node may do in its cold stores. There are three rules:
 *
 * <ol>
 *   <li>A store is used only if its identity names this stream and these members ({@link GuardedStore}).
 *   <li>A history changes only its own objects until it is handed the store ({@link OwnObjectsStore}).
 *   <li>A process that may be a clone within one history only reads until it is cleared ({@link StoreInUseCheck}).
 * </ol>
 */
public final class StoreGuard {
    private static final long NO_HISTORY = -1;

    private final NodeContext node;
    private final Supplier<History> history;
    private final LongSupplier streamId;
    private final StoreRecord record;
    private final List<GuardedStore> stores;
    private final StoreAdoption adoption;
    private final DistinctStores distinct;
    private final Store store;

    private StoreInUseCheck inUseCheck;
    private long rollCallHistory = NO_HISTORY;

    private volatile long foundedHistory = NO_HISTORY;
    private volatile boolean isRunning;
    private volatile long confirmedEnd;

    public StoreGuard(
            NodeContext node,
            Store cold,
            Disk disk,
            Segments segments,
            Supplier<History> history,
            LongSupplier streamId) {
        this.node = node;
        this.history = history;
        this.streamId = streamId;
        this.record = new StoreRecord(disk, segments);
        this.stores = StallBreaker.aroundCopies(cold, node.host().clock()).stream()
                .map(copy -> new GuardedStore(node, copy, this, record, segments))
                .toList();
        this.distinct = new DistinctStores(node, stores);
        this.adoption = new StoreAdoption(node, this, record, segments, stores);
        this.store = MirroredStore.of(stores.stream()
                .<Store>map(guarded -> new OwnObjectsStore(
                        guarded,
                        node.geometry(),
                        node.host().memory(),
                        history,
                        guarded::owner,
                        segments.expiry()::recordedEnd))
                .toList());
    }

    /** As {@link #store}, with every history's objects under their own names, and nothing hidden. For reading only. */
    public Store unfiltered() {
        return MirroredStore.of(stores);
    }

    /** The cold stores, under those rules. */
    public Store store() {
        return store;
    }

    /** Null until every store has shown one. It changes when the store is claimed, or turns out to be another than before. */
    public StoreIdentity identity() {
        for (int i = 1; i < stores.size(); i++) {
            if (stores.get(i).identity() == null) {
                return null;
            }
        }
        return stores.getFirst().identity();
    }

    /** As {@link #identity()}, for one store of the list, whatever the others do. */
    public StoreIdentity identity(int storeNumber) {
        return stores.get(storeNumber).identity();
    }

    /** For any thread: the latest that this node or a peer has seen, or 0. A store with an earlier one has been given up. */
    public long generation() {
        return record.generation();
    }

    /** For any thread: whether that store of a list hangs, so that reads pass it by. */
    public boolean isStalled(int storeNumber) {
        return stores.get(storeNumber).store.isStalled();
    }

    /** For any thread. */
    public int stalledStores() {
        int count = 0;
        for (int i = 0; i < stores.size(); i++) {
            count += isStalled(i) ? 1 : 0;
        }
        return count;
    }

    /** For any thread: a store has been claimed for this cluster, and the nodes have yet to adopt it. */
    public boolean hasPendingClaim() {
        boolean found = false;
        for (int i = 0; i < stores.size(); i++) {
            found |= stores.get(i).pendingClaim() != null;
        }
        return found;
    }

    /** For any thread: see {@link StoreAdoption#probe}. */
    public long probe() {
        return adoption.probe();
    }

    /** For any thread. */
    public boolean mayWrite() {
        return inUseCheck().isCleared();
    }

    /**
     * For any thread. Only such a node is fit for the upload lease. A full store without an identity need take no call first, as
     * the release that wrote it would not answer.
     */
    public boolean mayExpire() {
        return mayWrite() || (identity() == null && inUseCheck().isUnopposed());
    }

    /** For any thread: another copy of the cluster may be using the store. One that has no identity, or takes no call, cannot be asked. */
    public boolean awaitsRollCall() {
        return identity() != null && !inUseCheck().isUnopposed();
    }

    /** No other copy of the cluster uses the store, as when this node's last process on this host was cleared to write. */
    public void resumeWriting() {
        inUseCheck().clear();
    }

    /** This node is a founder of that history, so no clone of it can exist yet. */
    public void onFounded(History founded) {
        foundedHistory = founded.id();
    }

    /** Before the node's threads start. Until then it writes only sealed segments that the store has lost, which harms nobody. */
    public void onRunning() {
        isRunning = true;
    }

    /** For one thread, which may wait for the store. */
    public void reviewRollCall(boolean hasLeader) {
        StoreIdentity identity = identity();
        boolean isSuperseded = identity != null && identity.owner() > history().id();
        if (!isSuperseded && (mayWrite() || stores.stream().allMatch(GuardedStore::isRecognised))) {
            inUseCheck().review(hasLeader);
        }
    }

    /** For any thread: the latest history of this stream that has been handed a store for other founders; or 0. */
    public long latestOwnerElsewhere() {
        long latest = 0;
        for (int i = 0; i < stores.size(); i++) {
            latest = Math.max(latest, stores.get(i).ownerForOtherFounders());
        }
        return latest;
    }

    /** For the digest worker's thread. Only clearance, which ends with the process, is taken from a peer that may be of another stream. */
    public void onAccount(ArchiveStatus peer, boolean isOfThisStream) {
        if (isOfThisStream) {
            record.onSeen(peer.storeGeneration());
            adoption.onAccount(peer);
        }
        if (peer.isClearedToWrite() && peer.history() == history().id()) {
            resumeWriting();
        } else if (peer.history() == history().id()) {
            inUseCheck().onUnclearedPeer(peer.slot());
        }
    }

    /** For the housekeeping thread: see {@link StoreRecord#save}. */
    public void record() {
        record.save();
    }

    /** For one thread, which may wait for the store: see {@link StoreAdoption#review}. */
    public void review(boolean hasCommitted) {
        adoption.review(hasCommitted);
    }

    /** For any thread: why the node must stop, if a store has turned out to hold another stream; or null. */
    public String otherStream() {
        String found = null;
        for (int i = 0; found == null && i < stores.size(); i++) {
            found = stores.get(i).otherStream();
        }
        return found;
    }

    /**
     * Waits for the stores, and returns whether this node's history owns them all. An owner by file format 1's record is
     * written into the identity, so that the record is never needed again.
     */
    boolean reviewOwnership() {
        long own = history().id();
        boolean ownsAll = true;
        for (GuardedStore guarded : stores) {
            boolean owns = guarded.owner() == own;
            StoreIdentity identity = guarded.identity();
            boolean isUnstated =
                    identity != null && !identity.isPending() && identity.owner() == StoreIdentity.UNSTATED;
            if (owns && own != 0 && isUnstated && mayWrite()) {
                guarded.store.runPinned(() -> {
                    if (guarded.check() && identity.equals(guarded.identity())) {
                        identity.ownedBy(own, own)
                                .writeTo(guarded.store, node.host().memory());
                    }
                });
            }
            ownsAll &= owns;
        }
        return ownsAll;
    }

    /** Throws if a store has neither this cluster's identity nor its objects. Empty folders remember nothing to hold it to. */
    public void requireKnown() {
        stores.forEach(GuardedStore::requireKnown);
    }

    /**
     * Throws unless the stores that have just answered are the cluster's, and are different places. A server may come back with an empty bucket, and uploads go
     * into that until it is noticed.
     */
    public void confirm() {
        stores.forEach(GuardedStore::check);
        distinct.require(node.isVoter() && identity() != null && mayWrite());
    }

    /** As {@link Store#runPinned}, for every store. So what is deleted is what was read, though a mount may change. */
    public void runPinned(Runnable calls) {
        Runnable pinned = calls;
        for (GuardedStore guarded : stores) {
            Runnable inner = pinned;
            pinned = () -> guarded.store.runPinned(inner);
        }
        pinned.run();
    }

    /** As {@link #confirm()}, for one store of the list. */
    public void confirm(int storeNumber) {
        stores.get(storeNumber).check();
    }

    /** This node's segments before that have been found in the store, and the identity after them. */
    public void setConfirmedEnd(long position) {
        confirmedEnd = position;
    }

    long confirmedEnd() {
        return confirmedEnd;
    }

    public History history() {
        return history.get();
    }

    long streamId() {
        return streamId.getAsLong();
    }

    /** For a store that no operator has claimed. */
    StoreIdentity firstIdentity(long owner, long probe) {
        return new StoreIdentity(
                        node.cluster().id(),
                        node.cluster().membersChecksum(),
                        StreamId.UNKNOWN,
                        owner,
                        0,
                        0,
                        probe,
                        true)
                .completed(streamId(), history().id(), StoreIdentity.FIRST_GENERATION);
    }

    /**
     * A node may stop, or lose a mount, before every store has its first identity. That holds the sum of the probes that a majority
     * read, and the probes stay until all have it. Null unless this process has read an identity that fits them.
     */
    StoreIdentity unfinishedFirstIdentity() {
        return stores.stream()
                .map(GuardedStore::identity)
                .filter(seen -> seen != null && seen.claim() != StoreProbe.NONE)
                .findFirst()
                .filter(seen -> seen.claim() == GuardedStore.sumOfProbes(stores))
                .orElse(null);
    }

    /** The call itself needs no clearance. Nor does a history's record, which every clone would write alike. */
    void requireClearance(String name, boolean isCleared) {
        if (isRunning
                && !isCleared
                && !name.startsWith(StoreInUseCheck.NAME)
                && !name.equals(StoredHistories.recordName(history().id()))) {
            throw Store.failure(
                    "this node only reads the cold store until it knows that no other copy of the cluster uses it");
        }
    }

    /** Each history has a call of its own, and clearance in one says nothing of the next. */
    private synchronized StoreInUseCheck inUseCheck() {
        long own = history().id();
        if (rollCallHistory != own) {
            rollCallHistory = own;
            inUseCheck = new StoreInUseCheck(node, stores, own);
            if (own == foundedHistory) {
                inUseCheck.clear();
            }
        }
        return inUseCheck;
    }
}
