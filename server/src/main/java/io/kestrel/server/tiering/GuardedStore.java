package io.kestrel.server.tiering;

import io.kestrel.archive.Disk;
import io.kestrel.archive.Segments;
import io.kestrel.archive.Slots;
import io.kestrel.archive.cold.ColdReader;
import io.kestrel.archive.cold.HistoryStore;
import io.kestrel.archive.cold.Store;
import io.kestrel.archive.cold.StoreIdentity;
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
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's way to the store. Every call fails, as in an outage, unless the store has this cluster's {@link StoreIdentity}.
 *
 * <p>The identity is read at the first call, after a refusal, with each listing, and before each deletion. A mount can go at
 * any time, so there it is also read before each write, and after each answer that an object is absent. A read that finds
 * its object needs only the last check, as the object speaks for itself.
 *
 * <p>A cluster that has never had an identity, because an earlier build founded it or its cold tier came later, adopts its
 * store: if an index there has this node's seal, or at the first upload if nothing can have gone to a store yet.
 */
public final class GuardedStore implements Store {
    private static final Logger LOG = LoggerFactory.getLogger(GuardedStore.class);

    private static final int TIMEOUTS_FOR_PEERS = 20;

    /** In the file: no identity has been seen, but an earlier build may have uploaded from this folder. */
    private static final long MAY_HAVE_UPLOADED = -1;

    private final Context node;
    private final Store store;
    private final Segments segments;
    private final Supplier<History> history;
    private final Slots file;
    private final AtomicLong latestClaimNs = new AtomicLong();
    private final long startedNs;
    private final boolean mayHaveUploaded;
    private final Queue<UnsafeBuffer> buffers = new ConcurrentLinkedQueue<>();

    private final BitSet heard = new BitSet();

    /** What the file holds; negative until an identity is expected. */
    private long recordedClaimNs;

    private volatile boolean expectsIdentity;
    private volatile boolean passedLastCheck;
    private volatile StoreIdentity identity;
    private volatile long furthestPeerStart;
    private volatile int heardPeers;

    public GuardedStore(Context node, Store store, Disk disk, Segments segments, Supplier<History> history) {
        this.node = node;
        this.store = store;
        this.segments = segments;
        this.history = history;
        this.startedNs = node.nowNs();
        this.file = file(disk, node.host().memory());
        long[] recorded = file.read();
        this.recordedClaimNs = recorded == null ? -1 : recorded[0];
        this.expectsIdentity = recordedClaimNs >= 0;
        // Only this build records that nothing has expired, and it does so at its first start.
        boolean isOfThisBuild = segments.expiry().hasFile() && segments.expiry().end() == 0;
        this.mayHaveUploaded = !expectsIdentity
                && (recorded != null
                        || (!isOfThisBuild && disk.list().stream().anyMatch(name -> name.endsWith(".imprints"))));
        if (mayHaveUploaded && recorded == null) {
            file.write(MAY_HAVE_UPLOADED);
        }
        latestClaimNs.set(Math.max(0, recordedClaimNs));
    }

    /** Makes a new data folder remember that the cluster's store has an identity. */
    public static void expectIdentity(Disk disk, Memory memory) {
        file(disk, memory).write(0);
    }

    /** Whether this node or a peer has ever seen the store with an identity. From then on, only an operator can give a store one. */
    public boolean expectsIdentity() {
        return expectsIdentity;
    }

    /** The last that passed the check, or null. It changes when the store is claimed, or turns out to be another than before. */
    public StoreIdentity identity() {
        return identity;
    }

    /** For the notary's thread. */
    public void onAccount(Account peer) {
        if (peer.expectsStoreIdentity()) {
            expectsIdentity = true;
        }
        furthestPeerStart = Math.max(furthestPeerStart, peer.oldest());
        heard.set(peer.node());
        heardPeers = heard.cardinality();
    }

    /** For one thread, which may wait for the disk: makes {@link #expectsIdentity} and the latest claim outlast a restart. */
    public void record() {
        long claimNs = latestClaimNs.get();
        if (expectsIdentity && claimNs > recordedClaimNs) {
            file.write(claimNs);
            recordedClaimNs = claimNs;
        }
    }

    /** Throws if the store has neither this cluster's identity nor its objects. Empty folders remember nothing to hold it to. */
    public void requireKnown() {
        if (!check() && store.list(1).isEmpty()) {
            throw noIdentity();
        }
    }

    @Override
    public void put(String name, UnsafeBuffer from, int length) {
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
        if (!store.list(1).isEmpty() && hasOwnSeal()) {
            adopt();
        } else if (mayHaveUploaded || segments.oldest() > segments.expiry().end()) {
            // This node's segments went to a store, and this one shows no sign of them.
            throw noIdentity();
        }
        return names;
    }

    @Override
    public void delete(String name) {
        requireIdentity();
        store.delete(name);
    }

    private void requireIdentity() {
        if (check()) {
            return;
        }
        if (!mayStartEmpty() && (store.list(1).isEmpty() || !hasOwnSeal())) {
            throw noIdentity();
        }
        adopt();
    }

    /** A node on an empty folder remembers no identity, so it needs its peers' word that there never was one. */
    private boolean mayStartEmpty() {
        boolean hasWaited =
                node.nowNs() - startedNs > TIMEOUTS_FOR_PEERS * node.settings().electionTimeoutNs();
        return heardPeers
                        >= (hasWaited
                                ? node.cluster().size() / 2
                                : node.cluster().size() - 1)
                && !expectsIdentity
                && !mayHaveUploaded
                && Math.max(segments.oldest(), furthestPeerStart)
                        <= segments.expiry().end();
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
            throw noIdentity();
        }
        if (found != null) {
            requireOwn(found);
            if (found.claimedNs() < knownClaimNs) {
                throw refusal(
                        "has an identity from before the last `kestrel claim-store`, so it is a store that was given up;"
                                + " mount the present one");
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

    /** A node that joined late has no seals from the store's start, and the store may not reach this node's. */
    private boolean hasOwnSeal() {
        Memory memory = node.host().memory();
        ColdReader cold =
                new ColdReader(new HistoryStore(store, node.geometry(), memory, history), node.geometry(), memory);
        long oldest = segments.oldest();
        return LongStream.of(cold.first(), oldest - node.geometry().segmentBytes(), oldest)
                .filter(segment -> segment >= 0 && segment != Long.MAX_VALUE)
                .mapToObj(cold::index)
                .anyMatch(index -> index != null
                        && index.imprint()
                                .equals(segments.catalog(memory)
                                        .get(index.imprint().segment())));
    }

    private void adopt() {
        LOG.info("The cold store has no identity yet, and is adopted; `kestrel verify` names anything that it lacks");
        long nowNs = node.host().wallClock().nanoTime();
        new StoreIdentity(node.cluster().id(), node.cluster().membersChecksum(), nowNs, false)
                .writeTo(store, node.host().memory().allocate(StoreIdentity.BYTES));
        expectsIdentity = true;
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

    private static Slots file(Disk disk, Memory memory) {
        return new Slots(disk, memory, "store", 1);
    }
}
