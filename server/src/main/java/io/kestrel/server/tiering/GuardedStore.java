package io.kestrel.server.tiering;

import io.kestrel.archive.Disk;
import io.kestrel.archive.RecordType;
import io.kestrel.archive.Segments;
import io.kestrel.archive.Slots;
import io.kestrel.archive.SmallFiles;
import io.kestrel.archive.cold.ColdReader;
import io.kestrel.archive.cold.HistoryStore;
import io.kestrel.archive.cold.Store;
import io.kestrel.archive.cold.StoreIdentity;
import io.kestrel.archive.cold.StoreProbe;
import io.kestrel.log.History;
import io.kestrel.log.Memory;
import io.kestrel.server.Account;
import io.kestrel.server.Context;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.BitSet;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's way to the store. Every call fails, as in an outage, unless the store has this cluster's {@link StoreIdentity}.
 *
 * <p>The identity is read at the first call, after a refusal, with each listing, and before each deletion. A mount can go at
 * any time, so there it is also read before each write, and after each answer that an object is absent. A read that finds
 * its object needs only the last check, as the object speaks for itself; but no local copy goes for it before a {@link #confirm}.
 *
 * <p>What one host sees may be its own bare mount point, so no node writes an identity on its own view of an empty store. A cluster that
 * has never had one adopts its store once a majority has read the same {@link StoreProbe} from it, if nothing can have gone to a store yet. An index
 * with this node's seal speaks for itself: such a store is adopted too, and gets its identity back if that is deleted.
 *
 * <p>Once the node runs, it changes nothing in the store until its {@link RollCall} has cleared it.
 */
public final class GuardedStore implements Store {
    private static final Logger LOG = LoggerFactory.getLogger(GuardedStore.class);

    private static final RecordType<Long> RECORD = RecordType.ofLong("store");
    private static final int TIMEOUTS_FOR_PEERS = 20;
    private static final long WARNING_GAP_NS = TimeUnit.MINUTES.toNanos(1);

    /** In the file: no identity has been seen, but an earlier build may have uploaded from this folder. */
    private static final long MAY_HAVE_UPLOADED = -1;

    /** In the file: no identity has been seen, but {@code format} has left a probe in the store, so one without it is another. */
    private static final long FORMATTED = -2;

    private static final long NO_RECORD = Long.MIN_VALUE;

    private final Context node;
    private final Store store;
    private final Segments segments;
    private final Supplier<History> history;
    private final Slots<Long> file;
    private final RollCall rollCall;
    private final AtomicLong latestClaimNs = new AtomicLong();
    private final long startedNs;
    private final boolean mayHaveUploaded;
    private final Queue<UnsafeBuffer> buffers = new ConcurrentLinkedQueue<>();

    private final boolean isFormatted;
    private final UnsafeBuffer probeBuffer;

    private final BitSet heard = new BitSet();
    private final AtomicLongArray peersProbes;

    /** What the file holds; negative until an identity is expected. */
    private long recordedClaimNs;

    private long probeDueNs = Long.MIN_VALUE;
    private long warningDueNs = Long.MAX_VALUE;

    private volatile boolean isRunning;
    private volatile boolean hasShownOwnSeal;
    private volatile long probe;
    private volatile boolean expectsIdentity;
    private volatile boolean passedLastCheck;
    private volatile StoreIdentity identity;
    private volatile long confirmedEnd;
    private volatile long furthestPeerStart;
    private volatile int heardPeers;

    public GuardedStore(Context node, Store store, Disk disk, Segments segments, Supplier<History> history) {
        this.node = node;
        this.store = store;
        this.segments = segments;
        this.history = history;
        this.startedNs = node.nowNs();
        this.rollCall = new RollCall(node, this);
        this.file = segments.smallFiles().open(RECORD);
        Long recorded = file.read();
        this.recordedClaimNs = recorded == null ? NO_RECORD : recorded;
        this.expectsIdentity = recordedClaimNs >= 0;
        // Only this build records that nothing has expired, and it does so at its first start.
        boolean isOfThisBuild = segments.expiry().hasFile() && segments.expiry().end() == 0;
        this.isFormatted = recordedClaimNs == FORMATTED;
        this.probeBuffer = node.host().memory().allocate(StoreProbe.BYTES);
        this.peersProbes = new AtomicLongArray(node.cluster().size());
        this.mayHaveUploaded = !expectsIdentity
                && !isFormatted
                && (recorded != null
                        || (!isOfThisBuild && disk.list().stream().anyMatch(name -> name.endsWith(".imprints"))));
        latestClaimNs.set(Math.max(0, recordedClaimNs));
        record();
    }

    /** Makes a new data folder remember that the cluster's store has a probe. */
    public static void expectProbe(SmallFiles files) {
        files.open(RECORD).write(FORMATTED);
    }

    /** Whether this node or a peer has ever seen the store with an identity. From then on, only an operator can give a store one. */
    public boolean expectsIdentity() {
        return expectsIdentity;
    }

    /** The last that passed the check, or null. It changes when the store is claimed, or turns out to be another than before. */
    public StoreIdentity identity() {
        return identity;
    }

    /** For any thread: a store whose identity is older than this has been given up. */
    public long latestClaimNs() {
        return latestClaimNs.get();
    }

    /** For any thread. */
    public boolean mayWrite() {
        return rollCall.isCleared();
    }

    /**
     * For any thread. Only such a node is fit for the upload lease. A full store without an identity need take no call first, as it is an earlier
     * build's, which would not answer.
     */
    public boolean mayExpire() {
        return mayWrite() || (identity == null && rollCall.isUnopposed());
    }

    /** For any thread: another copy of the cluster may be using the store. One that has no identity, or takes no call, cannot be asked. */
    public boolean awaitsRollCall() {
        return identity != null && !rollCall.isUnopposed();
    }

    /** The node's last process on this host, with this folder and this store, was cleared to write. */
    public void resumeWriting() {
        rollCall.clear();
    }

    /** Before the node's threads start. Until then it writes only sealed segments that the store has lost, which harms nobody. */
    public void onRunning() {
        isRunning = true;
    }

    /** For one thread, which may wait for the store. */
    public void reviewRollCall(boolean hasLeader) {
        if (identity != null || hasShownOwnSeal) {
            rollCall.review(hasLeader);
        }
    }

    /** The probe that this node has just read from a store that it would adopt. */
    public long probe() {
        return expectsIdentity ? StoreProbe.NONE : probe;
    }

    /** For the notary's thread. */
    public void onAccount(Account peer) {
        if (peer.expectsStoreIdentity()) {
            expectsIdentity = true;
        }
        if (peer.fitToUpload()) {
            rollCall.clear();
        }
        furthestPeerStart = Math.max(furthestPeerStart, peer.oldest());
        peersProbes.set(peer.node(), peer.storeProbe());
        heard.set(peer.node());
        heardPeers = heard.cardinality();
    }

    /**
     * For the housekeeping thread: makes what this node knows of the store outlast a restart. This goes before the first record of
     * expiry, whose absence is what shows a folder to be an earlier build's.
     */
    public void record() {
        long known = expectsIdentity ? latestClaimNs.get() : mayHaveUploaded ? MAY_HAVE_UPLOADED : NO_RECORD;
        try {
            if (known > recordedClaimNs && file.writeIfRoom(known)) {
                recordedClaimNs = known;
            }
        } catch (UncheckedIOException e) {
            LOG.debug("The file store will be written later: {}", e.getMessage());
        }
    }

    /** For one thread, which may wait for the store: adopts a new store once a majority sees it. */
    public void review() {
        if (identity == null && node.nowNs() >= probeDueNs) {
            probeDueNs = node.nowNs() + node.settings().electionTimeoutNs();
            if (!check()) {
                compareProbes();
            }
        }
    }

    /** Throws if the store has neither this cluster's identity nor its objects. Empty folders remember nothing to hold it to. */
    public void requireKnown() {
        if (!check() && !StoreIdentity.holdsStream(store)) {
            throw noIdentity();
        }
    }

    /**
     * Throws unless the store that has just answered is the cluster's. A server may come back with an empty bucket, and uploads go
     * into that until it is noticed.
     */
    void confirm() {
        check();
    }

    /** This node's segments before that have been found in the store, and the identity after them. */
    void setConfirmedEnd(long position) {
        confirmedEnd = position;
    }

    @Override
    public void put(String name, UnsafeBuffer from, int length) {
        requireClearance(name, mayWrite());
        if (store.isMounted() || !passedLastCheck || !expectsIdentity) {
            requireIdentity();
        }
        store.put(name, from, length);
    }

    @Override
    public int get(String name, long offset, UnsafeBuffer into, int length) {
        if (!passedLastCheck) {
            check();
        }
        int count = store.get(name, offset, into, length);
        if (count == MISSING && store.isMounted()) {
            check();
        }
        return count;
    }

    @Override
    public List<String> list(String after, int limit) {
        if (!passedLastCheck) {
            check();
        }
        List<String> names = store.list(after, limit);
        if (check()) {
            return names;
        }
        if (hasOwnSeal(true)) {
            adoptBySealIfRoom();
        } else if (mayHaveUploaded || segments.oldest() > segments.expiry().end()) {
            // This node's segments went to a store, and this one shows no sign of them.
            throw noIdentity();
        }
        return names;
    }

    @Override
    public void delete(String name) {
        requireClearance(name, mayExpire());
        if (!check()) {
            requireOwnSeal();
            adoptBySealIfRoom();
        }
        store.delete(name);
    }

    private void requireClearance(String name, boolean isCleared) {
        if (isRunning && !isCleared && !name.equals(RollCall.NAME)) {
            String message =
                    "this node only reads the cold store until it knows that no other copy of the cluster uses it";
            throw new UncheckedIOException(message, new IOException(message));
        }
    }

    private void requireIdentity() {
        if (!check()) {
            requireOwnSeal();
            adoptBySeal();
        }
    }

    private void requireOwnSeal() {
        if (!hasOwnSeal(true)) {
            throw noIdentity();
        }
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

    private void compareProbes() {
        if (mayHaveUploaded
                || Math.max(segments.oldest(), furthestPeerStart)
                        > segments.expiry().end()) {
            probe = StoreProbe.NONE;
            return;
        }
        // A node on an empty folder remembers no identity, so it needs its peers' word that there never was one.
        long patienceNs = TIMEOUTS_FOR_PEERS * node.settings().electionTimeoutNs();
        int size = node.cluster().size();
        boolean hasHeardPeers = heardPeers >= (node.nowNs() - startedNs > patienceNs ? size / 2 : size - 1);
        if (hasHeardPeers && !isFormatted && !expectsIdentity) {
            StoreProbe.writeIfAbsent(store, probeBuffer, node.host().random());
        }
        long found = StoreProbe.read(store, probeBuffer);
        probe = found;
        if (!hasHeardPeers || expectsIdentity) {
            return;
        }
        long peersAlike = IntStream.range(0, size)
                .filter(id -> peersProbes.get(id) == found)
                .count();
        warningDueNs = warningDueNs == Long.MAX_VALUE ? node.nowNs() + patienceNs : warningDueNs;
        if (found != StoreProbe.NONE && peersAlike >= size / 2) {
            adopt();
            // No earlier copy of the cluster uses a store that had no identity. The peers learn that from this node.
            rollCall.clear();
            store.delete(StoreProbe.NAME);
        } else if (node.nowNs() >= warningDueNs) {
            warningDueNs = node.nowNs() + WARNING_GAP_NS;
            LOG.warn(
                    "The cold store {} is not used, as no majority of the nodes sees the same new store there; mount it on"
                            + " every host, and if it was not mounted for `format`, run `kestrel claim-store --empty`",
                    node.settings().cold().store());
        }
    }

    /** Only what this process has read is put back, so a copy of the cluster cannot take over a store that has lost its identity. */
    private StoreIdentity restoreIdentity() {
        StoreIdentity lost = identity;
        if (lost == null || !hasOwnSeal(false)) {
            throw noIdentity();
        }
        LOG.warn(
                "The cold store's object named identity has been deleted, and is put back; see that nothing else deletes objects");
        lost.writeTo(store, node.host().memory().allocate(StoreIdentity.BYTES));
        return lost;
    }

    /** Returns false if the store has no identity and none is expected yet. Throws if it is not this cluster's. */
    private boolean check() {
        // Read first, or another thread's adoption between the two would make the store seem to have lost its identity.
        boolean wasExpected = expectsIdentity;
        long knownClaimNs = latestClaimNs.get();
        UnsafeBuffer buffer = buffers.poll();
        buffer = buffer != null ? buffer : node.host().memory().allocate(StoreIdentity.BYTES);
        StoreIdentity found;
        try {
            found = StoreIdentity.readFrom(store, buffer);
        } finally {
            buffers.add(buffer);
        }
        if (found == null && wasExpected) {
            found = restoreIdentity();
        }
        if (found != null) {
            requireOwn(found);
            if (found.claimedNs() < knownClaimNs) {
                throw refusal(
                        "has an identity from before the last `kestrel claim-store`, so it is a store that was given up;"
                                + " mount the present one. If this is the present one, a clock was wrong at a claim; run `kestrel"
                                + " claim-store --after " + knownClaimNs + "`");
            }
            latestClaimNs.accumulateAndGet(found.claimedNs(), Math::max);
            identity = found;
            expectsIdentity = true;
        }
        passedLastCheck = true;
        return found != null;
    }

    private void requireOwn(StoreIdentity found) {
        if (found.clusterId() != node.cluster().id()) {
            throw refusal("has an object named identity that is damaged or another cluster's; if it is the right store,"
                    + " run `kestrel claim-store`");
        }
        if (found.members() != node.cluster().membersChecksum()) {
            throw refusal("belongs to another list of members; if the cluster's own list has changed, run `kestrel"
                    + " claim-store`, but give a copy of the cluster, as for a drill, a copy of the store");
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
        Memory memory = node.host().memory();
        ColdReader cold = newReader();
        long oldest = segments.oldest();
        return LongStream.of(
                        isAdopting ? cold.first() : -1,
                        oldest - node.geometry().segmentBytes(),
                        isAdopting || oldest < confirmedEnd ? oldest : -1)
                .filter(segment -> segment >= 0 && segment != Long.MAX_VALUE)
                .mapToObj(cold::index)
                .anyMatch(index -> index != null
                        && index.imprint()
                                .equals(segments.catalog(memory)
                                        .get(index.imprint().segment())));
    }

    /** An earlier build called all before the store's first segment expired, and kept no record if that came before the cold tier. */
    private void adoptBySeal() {
        long start = Math.min(newReader().first(), segments.oldest());
        if (mayHaveUploaded && start > segments.expiry().end()) {
            LOG.warn(
                    "The cold store starts at position {}; as before the upgrade, all before that counts as expired",
                    start);
            segments.expiry().extendTo(start);
        }
        adopt();
    }

    private ColdReader newReader() {
        Memory memory = node.host().memory();
        return new ColdReader(new HistoryStore(store, node.geometry(), memory, history), node.geometry(), memory);
    }

    private void adopt() {
        long nowNs = node.host().wallClock().nanoTime();
        new StoreIdentity(node.cluster().id(), node.cluster().membersChecksum(), nowNs, false)
                .writeTo(store, node.host().memory().allocate(StoreIdentity.BYTES));
        LOG.info("The cold store has no identity yet, and is adopted; `kestrel verify` names anything that it lacks");
        check();
    }

    private UncheckedIOException noIdentity() {
        return refusal("is not this cluster's, as it has no object named identity; mount it or correct cold_store, and"
                + " if it is meant to be a new store, run `kestrel claim-store`");
    }

    private UncheckedIOException refusal(String why) {
        passedLastCheck = false;
        String message = "the cold store " + node.settings().cold().store() + " " + why;
        return new UncheckedIOException(message, new IOException(message));
    }
}
