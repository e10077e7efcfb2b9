package io.kestrel.server.ownership;

import io.kestrel.archive.Segments;
import io.kestrel.archive.cold.StoreIdentity;
import io.kestrel.archive.cold.StoreProbe;
import io.kestrel.consensus.Membership;
import io.kestrel.log.Memory;
import io.kestrel.server.retention.ArchiveStatus;
import io.kestrel.server.runtime.NodeContext;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLongArray;
import org.agrona.concurrent.UnsafeBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives a store its {@link StoreIdentity}: a cluster's first store, or one that an operator has claimed. What one host sees may be
 * its own bare mount point, so this waits until a majority of the nodes has read the same {@link StoreProbe} there.
 *
 * <p>A claim gets the generation after the latest that this majority knows. So claims are ordered without a clock, and
 * {@code claim-store} works while the nodes are down.
 */
final class StoreAdoption {
    private static final Logger LOG = LoggerFactory.getLogger(StoreAdoption.class);
    private static final int TICKS_FOR_PEERS = 20;
    private static final long WARNING_GAP_NS = TimeUnit.MINUTES.toNanos(1);
    private static final long NOT_WAITING = Long.MAX_VALUE;

    private final NodeContext node;
    private final StoreGuard guard;
    private final StoreRecord record;
    private final Segments segments;
    private final List<GuardedStore> stores;
    private final long patienceNs;
    private final long startedNs;
    private final UnsafeBuffer probeBuffer;

    private final AtomicLongArray peersProbes;

    private long dueNs = Long.MIN_VALUE;
    private long warningDueNs = NOT_WAITING;

    private volatile long probe;
    private volatile long furthestPeerStart;
    private final AtomicInteger heardPeers = new AtomicInteger();

    StoreAdoption(
            NodeContext node, StoreGuard guard, StoreRecord record, Segments segments, List<GuardedStore> stores) {
        this.node = node;
        this.guard = guard;
        this.record = record;
        this.segments = segments;
        this.stores = stores;
        this.patienceNs = TICKS_FOR_PEERS * node.settings().backgroundTickNs();
        this.startedNs = node.nowNs();
        this.probeBuffer = node.host().memory().allocate(StoreProbe.BYTES);
        this.peersProbes = new AtomicLongArray(Membership.SLOTS);
    }

    /** For any thread: the sum of the probes that this node has just read from the stores that it would adopt. */
    long probe() {
        return probe;
    }

    /** For the digest worker's thread. */
    void onAccount(ArchiveStatus peer) {
        furthestPeerStart = Math.max(furthestPeerStart, peer.oldest());
        peersProbes.set(peer.slot(), peer.storeProbe());
        heardPeers.updateAndGet(heard -> heard | Membership.setOf(peer.slot()));
    }

    /**
     * For one thread, which may wait for the store.
     *
     * @param hasCommitted only then does this node know which stream it is of
     */
    void review(boolean hasCommitted) {
        boolean isSettled = probe == StoreProbe.NONE
                && node.members().allVoters(slot -> peersProbes.get(slot) == StoreProbe.NONE)
                && stores.stream().allMatch(store -> store.identity() != null && store.pendingClaim() == null);
        if (isSettled || node.nowNs() < dueNs) {
            return;
        }
        dueNs = node.nowNs() + node.settings().backgroundTickNs();
        // Read before the stores are, so that nodes which complete one claim at the same time give it the same
        // generation.
        long knownGeneration = record.generation();
        List<GuardedStore> waiting = storesThatWait();
        clearIfAdoptedByOwnProbe();
        probe = readProbes(waiting);
        if (waiting.isEmpty()) {
            warningDueNs = NOT_WAITING;
        } else if (hasCommitted && hasHeardPeers()) {
            if (probe != StoreProbe.NONE
                    && node.members().hasMajorityThat(slot -> slot == node.slot() || peersProbes.get(slot) == probe)) {
                // A peer's account may have brought a later generation while the stores were being read.
                if (record.generation() == knownGeneration) {
                    adopt(waiting, knownGeneration);
                }
            } else {
                warnIfDue();
            }
        }
    }

    private List<GuardedStore> storesThatWait() {
        for (GuardedStore store : stores) {
            try {
                store.check();
            } catch (UncheckedIOException e) {
                if (store.pendingClaim() == null) {
                    throw e;
                }
            }
        }
        return stores.stream()
                .filter(store -> store.pendingClaim() != null || mayBeFirstStore())
                .toList();
    }

    /** No earlier copy of the cluster uses a store that had no identity a moment ago. The probe shows that this is that store. */
    private void clearIfAdoptedByOwnProbe() {
        StoreIdentity identity = guard.identity();
        if (probe != StoreProbe.NONE && identity != null && identity.claim() == probe) {
            guard.resumeWriting();
        }
    }

    /** A node may have stopped after it had completed the claim in only some of the stores. */
    private long generationOf(StoreIdentity claim, long knownGeneration) {
        return stores.stream()
                .map(GuardedStore::identity)
                .filter(other -> other != null && !other.isPending() && other.claim() == claim.claim())
                .mapToLong(StoreIdentity::generation)
                .findFirst()
                .orElse(Math.max(knownGeneration, claim.generation()) + 1);
    }

    /** Whether the cluster has never had an identity, and nothing can have gone to a store yet. */
    private boolean mayBeFirstStore() {
        return record.generation() == 0
                && !record.mayHaveUploaded()
                && Math.max(segments.oldest(), furthestPeerStart)
                        <= segments.expiry().end();
    }

    /** A node on an empty folder remembers no generation, so it needs its peers' word. */
    private boolean hasHeardPeers() {
        Membership members = node.members();
        int heard = heardPeers.get() | Membership.setOf(node.slot());
        return node.nowNs() - startedNs > patienceNs ? members.hasMajorityIn(heard) : (members.voters() & ~heard) == 0;
    }

    private long readProbes(List<GuardedStore> waiting) {
        for (GuardedStore guarded : waiting) {
            if (hasHeardPeers() && (guarded.pendingClaim() != null || !record.isFormatted())) {
                StoreProbe.writeIfAbsent(guarded.store, probeBuffer, node.host().random());
            }
        }
        return GuardedStore.sumOfProbes(waiting);
    }

    private void adopt(List<GuardedStore> waiting, long knownGeneration) {
        waiting.forEach(guarded -> guarded.store.runPinned(() -> writeIdentity(guarded, waiting, knownGeneration)));
        boolean isDone = stores.stream().allMatch(GuardedStore::check);
        clearIfAdoptedByOwnProbe();
        if (isDone) {
            waiting.forEach(guarded -> guarded.store.delete(StoreProbe.NAME));
        }
    }

    /** The probes are read again, to show that the pinned folder is the one that the majority has seen. */
    private void writeIdentity(GuardedStore guarded, List<GuardedStore> waiting, long knownGeneration) {
        Memory memory = node.host().memory();
        StoreIdentity claim = guarded.pendingClaim();
        // A peer may have come first, or an operator may have claimed the store again.
        boolean isUnchanged = GuardedStore.sumOfProbes(waiting) == probe
                && Objects.equals(claim, StoreIdentity.readFrom(guarded.store, memory));
        if (isUnchanged && (claim != null || knownGeneration == 0)) {
            StoreIdentity identity = claim == null
                    ? guard.firstIdentity(StoreIdentity.CLAIMANT, probe)
                    : claim.completed(guard.streamId(), guard.history().id(), generationOf(claim, knownGeneration));
            identity.writeTo(guarded.store, memory);
            LOG.info(
                    "The cold store {} is this cluster's, in generation {}", guarded.location(), identity.generation());
        }
    }

    private void warnIfDue() {
        warningDueNs = warningDueNs == NOT_WAITING ? node.nowNs() + patienceNs : warningDueNs;
        if (node.nowNs() >= warningDueNs) {
            warningDueNs = node.nowNs() + WARNING_GAP_NS;
            LOG.warn(
                    "The cold store {} is not used, as no majority of the nodes sees the same new store there; mount it on"
                            + " every host, and if it was not mounted for `format`, run `kestrel claim-store --empty`",
                    guard.store().location());
        }
    }
}
