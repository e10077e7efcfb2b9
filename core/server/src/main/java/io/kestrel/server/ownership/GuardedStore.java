package io.kestrel.server.ownership;

import io.kestrel.archive.DigestCatalog;
import io.kestrel.archive.Segments;
import io.kestrel.archive.cold.ColdReader;
import io.kestrel.archive.cold.HistoryStore;
import io.kestrel.archive.cold.Store;
import io.kestrel.archive.cold.StoreIdentity;
import io.kestrel.archive.cold.StoreProbe;
import io.kestrel.archive.cold.StoredHistories;
import io.kestrel.log.History;
import io.kestrel.log.Memory;
import io.kestrel.log.StreamId;
import io.kestrel.server.runtime.NodeContext;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BiFunction;
import java.util.stream.LongStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's way to one store. Every call fails, as in an outage, unless the store has this stream's {@link StoreIdentity}.
 *
 * <p>The identity is read at the first call, after a refusal, with each listing, and before each batch of deletions. A mount can go at
 * any time, so there it is also read before each write or deletion, and after each answer that an object is absent. A call and its
 * check are {@linkplain Store#pinned pinned} to one folder. A read that finds
 * its object needs only the last check, as the object speaks for itself; but no local copy goes for it before another {@link #check}.
 *
 * <p>An index with this node's seal shows whose store it is. Such a store gets an identity if it never had one, and gets it
 * back if it is deleted. For every other store, see {@link StoreAdoption}.
 */
final class GuardedStore implements Store {
    private static final Logger LOG = LoggerFactory.getLogger(GuardedStore.class);

    /** Without the checks. */
    final Store store;

    private final NodeContext node;
    private final StoreGuard guard;
    private final StoreRecord record;
    private final Segments segments;
    private final Memory memory;
    private final Queue<UnsafeBuffer> buffers = new ConcurrentLinkedQueue<>();

    /** Every thread repeats {@link #hasOwnSeal} for as long as the store has no identity, and these hold memory that only a collection frees. */
    private final Queue<SealReaders> sealReaders = new ConcurrentLinkedQueue<>();

    private record SealReaders(long history, ColdReader cold, DigestCatalog catalog) {}

    private volatile boolean hasShownOwnSeal;
    private volatile boolean passedLastCheck;
    private volatile StoreIdentity identity;
    private volatile StoreIdentity pendingClaim;
    private volatile long trustedClaim;
    private volatile String otherStream;
    private volatile String lastingObjection;
    private volatile long ownerForOtherFounders;

    GuardedStore(NodeContext node, Store store, StoreGuard guard, StoreRecord record, Segments segments) {
        this.node = node;
        this.store = store;
        this.guard = guard;
        this.record = record;
        this.segments = segments;
        this.memory = node.host().memory();
    }

    /** The last that passed the check, or null. */
    StoreIdentity identity() {
        return identity;
    }

    /** A claim for this cluster that the last check found, and that the nodes have yet to complete; or null. */
    StoreIdentity pendingClaim() {
        return pendingClaim;
    }

    /** Why the node must stop, if the store has turned out to hold another stream's segments; or null. */
    String otherStream() {
        return otherStream;
    }

    /** From now on every check fails, for that reason. */
    void refuseForGood(String objection) {
        lastingObjection = objection;
        passedLastCheck = false;
    }

    /** The history that owns the store, if that was last seen to be claimed for this stream on other hosts; otherwise 0. */
    long ownerForOtherFounders() {
        return ownerForOtherFounders;
    }

    /** The way to answer a roll call: without the checks, if the store has been claimed for this stream on other hosts. */
    Store forRollCall() {
        StoreIdentity found = passedLastCheck ? null : readIdentity();
        return found != null && isClaimedForOtherFounders(found) ? store : this;
    }

    boolean isRecognised() {
        return identity != null || hasShownOwnSeal;
    }

    /** The ID of the history that may change every object. */
    long owner() {
        if (!passedLastCheck) {
            check();
        }
        StoreIdentity known = identity;
        History own = guard.history();
        boolean isUnstated = known == null || known.owner() == StoreIdentity.UNSTATED;
        // The first history inherits nothing, so it is spared a read for each write. A later owner stops it: see
        // ColdTierCheck.
        return isUnstated && own.id() == 0 ? 0 : new StoredHistories(store, node.geometry(), memory).owner(known, own);
    }

    /** No majority can complete a claim before the loss is accepted, so its founders take the operator's word. */
    void requireKnown() {
        StoreIdentity found = StoreIdentity.readFrom(store, memory);
        trustedClaim = found == null ? 0 : found.claim();
        if (!check() && !StoreIdentity.holdsStream(store)) {
            throw noIdentity();
        }
    }

    /** Returns false if the store has no identity and none is expected yet. Throws if it is not this stream's present store. */
    boolean check() {
        return store.pinned(this::checkIdentity);
    }

    private boolean checkIdentity() {
        if (lastingObjection != null) {
            throw refusal(lastingObjection);
        }
        // Read first, or another thread's adoption between the two would make the store seem to have lost its identity.
        long knownGeneration = record.generation();
        StoreIdentity found = readIdentity();
        pendingClaim = found != null && found.isPending() && objection(found) == null ? found : null;
        if (found == null && knownGeneration > 0) {
            found = restoreIdentity();
        }
        if (found != null) {
            requireOwn(found, knownGeneration);
            record.onSeen(found.generation());
            identity = found;
        }
        passedLastCheck = true;
        return found != null;
    }

    @Override
    public void put(String name, UnsafeBuffer from, int length) {
        guard.requireClearance(name, guard.mayWrite());
        store.runPinned(() -> {
            if ((store.isMounted() || !passedLastCheck || identity == null) && !check()) {
                requireOwnSeal();
                adoptBySeal();
            }
            store.put(name, from, length);
        });
    }

    @Override
    public int get(String name, long offset, UnsafeBuffer into, int length) {
        return store.pinned(() -> {
            if (!passedLastCheck) {
                check();
            }
            int count = store.get(name, offset, into, length);
            if (count == MISSING && store.isMounted()) {
                check();
            }
            return count;
        });
    }

    @Override
    public List<String> list(String after, int limit) {
        return store.pinned(() -> listAndCheck(after, limit));
    }

    private List<String> listAndCheck(String after, int limit) {
        if (!passedLastCheck) {
            check();
        }
        List<String> names = store.list(after, limit);
        if (check()) {
            return names;
        }
        if (hasOwnSeal(true)) {
            adoptBySealIfRoom();
        } else if (record.mayHaveUploaded()
                || segments.oldest() > segments.expiry().end()) {
            // This node's segments went to a store, and this one shows no sign of them.
            throw noIdentity();
        }
        return names;
    }

    @Override
    public void delete(String name) {
        store.runPinned(() -> {
            requireMayDelete(name);
            store.delete(name);
        });
    }

    @Override
    public void requireUnlocked(String name) {
        store.requireUnlocked(name);
    }

    @Override
    public void deleteInOrder(List<String> names) {
        if (store.isMounted() || names.isEmpty()) {
            names.forEach(this::delete);
        } else {
            requireMayDelete(names.getFirst());
            store.deleteInOrder(names);
        }
    }

    @Override
    public String location() {
        return store.location();
    }

    private void requireMayDelete(String name) {
        guard.requireClearance(name, guard.mayExpire());
        if (!check()) {
            requireOwnSeal();
            adoptBySealIfRoom();
        }
    }

    private StoreIdentity readIdentity() {
        StoreIdentity found = read(StoreIdentity::readFrom);
        ownerForOtherFounders = found != null && isClaimedForOtherFounders(found) ? found.owner() : 0;
        return found;
    }

    private <T> T read(BiFunction<Store, UnsafeBuffer, T> reader) {
        UnsafeBuffer buffer = buffers.poll();
        buffer = buffer != null ? buffer : memory.allocate(StoreIdentity.BYTES);
        try {
            return reader.apply(store, buffer);
        } finally {
            buffers.add(buffer);
        }
    }

    private void requireOwn(StoreIdentity found, long knownGeneration) {
        String objection = objection(found);
        if (objection != null) {
            UncheckedIOException refusal = refusal(objection);
            if (isOfOtherStream(found) && StoreIdentity.holdsStream(store)) {
                otherStream = refusal.getMessage();
            }
            throw refusal;
        }
        boolean isPresent = found.generation() >= Math.max(knownGeneration, StoreIdentity.FIRST_GENERATION);
        if (!isPresent && !found.isPending()) {
            throw refusal(
                    "has an identity from before the last `kestrel claim-store`, so it is a store that was given up;"
                            + " mount the present one, or claim this one again");
        }
        if (!isPresent && found.claim() != trustedClaim) {
            throw refusal("has been claimed, and will be used once a majority of the nodes sees that claim there");
        }
    }

    /** Null if the identity names this cluster, these members and this stream. */
    private String objection(StoreIdentity found) {
        if (found.clusterId() != node.cluster().id()) {
            return "has an object named identity that is damaged or another cluster's; if it is the right store,"
                    + " run `kestrel claim-store`";
        }
        if (isOfOtherStream(found)) {
            return "belongs to stream " + StreamId.toString(found.streamId()) + ", and this node's folder to stream "
                    + StreamId.toString(guard.streamId())
                    + ", as each `kestrel format` founds a new one; to go on with the"
                    + " store's, keep the folders aside and accept the loss on empty ones, or else name a new cold_store"
                    + " and run `kestrel claim-store --empty`";
        }
        if (found.members() != node.cluster().membersChecksum()) {
            return "belongs to another list of members; if the cluster's own list has changed, run `kestrel"
                    + " claim-store`, but give a copy of the cluster, as for a drill, a copy of the store";
        }
        return null;
    }

    /** As when this stream is being restored on other hosts. */
    private boolean isClaimedForOtherFounders(StoreIdentity found) {
        return found.clusterId() == node.cluster().id()
                && found.members() != node.cluster().membersChecksum()
                && !isOfOtherStream(found);
    }

    private boolean isOfOtherStream(StoreIdentity found) {
        return found.clusterId() == node.cluster().id() && StreamId.differ(found.streamId(), guard.streamId());
    }

    /** {@link StoreProbe#NONE} if any of those stores has no probe. */
    static long sumOfProbes(List<GuardedStore> stores) {
        List<Long> probes =
                stores.stream().map(each -> each.read(StoreProbe::read)).toList();
        return probes.contains(StoreProbe.NONE)
                ? StoreProbe.NONE
                : probes.stream().reduce(0L, Long::sum);
    }

    /** Only what this process has read is put back, so a copy of the cluster cannot take over a store that has lost its identity. */
    private StoreIdentity restoreIdentity() {
        StoreIdentity first = guard.unfinishedFirstIdentity();
        if (first != null) {
            first.writeTo(store, memory);
            guard.resumeWriting();
            return first;
        }
        StoreIdentity lost = identity;
        if (lost == null || !hasOwnSeal(false)) {
            throw noIdentity();
        }
        LOG.warn(
                "The cold store's object named identity has been deleted, and is put back; see that nothing else deletes objects");
        lost.writeTo(store, memory);
        return lost;
    }

    private void requireOwnSeal() {
        if (!hasOwnSeal(true)) {
            throw noIdentity();
        }
    }

    /**
     * Looks around the start of this node's disk.
     *
     * @param isAdopting whether any index will do. A store that was given up long ago has the first segment too, and a bucket
     *     that has come back empty may have what was never seen beside the identity.
     */
    private boolean hasOwnSeal(boolean isAdopting) {
        if (!StoreIdentity.holdsStream(store)) {
            return false;
        }
        long history = guard.history().id();
        SealReaders readers = sealReaders.poll();
        if (readers == null || readers.history != history) {
            readers = new SealReaders(history, newReader(), segments.catalog(memory));
        }
        try {
            return hasOwnSeal(isAdopting, readers.cold, readers.catalog);
        } finally {
            sealReaders.add(readers);
        }
    }

    private boolean hasOwnSeal(boolean isAdopting, ColdReader cold, DigestCatalog catalog) {
        long oldest = segments.oldest();
        return LongStream.of(
                        isAdopting ? cold.first() : -1,
                        oldest - node.geometry().segmentBytes(),
                        isAdopting || oldest < guard.confirmedEnd() ? oldest : -1)
                .filter(segment -> segment >= 0 && segment != Long.MAX_VALUE)
                .mapToObj(cold::index)
                .anyMatch(index -> index != null
                        && index.imprint().equals(catalog.get(index.imprint().segment())));
    }

    /** A store that is full takes no identity until expiry has made room in it, and that must list and delete. */
    private void adoptBySealIfRoom() {
        hasShownOwnSeal = true;
        try {
            adoptBySeal();
        } catch (UncheckedIOException e) {
            LOG.debug("The cold store will be given its identity later: {}", e.getMessage());
            check();
        }
    }

    /** The first releases called all before the store's first segment expired, and kept no record if that came before the cold tier. */
    private void adoptBySeal() {
        long start = Math.min(newReader().first(), segments.oldest());
        if (record.mayHaveUploaded() && start > segments.expiry().end()) {
            LOG.warn(
                    "The cold store starts at position {}; as before the upgrade, all before that counts as expired",
                    start);
            segments.expiry().extendTo(start);
        }
        guard.firstIdentity(StoreIdentity.UNSTATED, StoreProbe.NONE).writeTo(store, memory);
        LOG.info("The cold store has no identity yet, and is adopted; `kestrel verify` names anything that it lacks");
        check();
    }

    private ColdReader newReader() {
        return HistoryStore.reader(store, node.geometry(), memory, guard.history());
    }

    private UncheckedIOException noIdentity() {
        return refusal("is not this cluster's, as it has no object named identity; mount it or correct cold_store, and"
                + " if it is meant to be a new store, run `kestrel claim-store`");
    }

    private UncheckedIOException refusal(String why) {
        passedLastCheck = false;
        return Store.failure("the cold store " + store.location() + " " + why);
    }
}
