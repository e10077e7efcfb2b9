package io.kestrel.archive.cold;

import io.kestrel.archive.SegmentDigest;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;
import org.agrona.concurrent.NanoClock;

/**
 * Decides which seal a segment in the cold tier must match. Whoever can change an object can change the seal in its index too, so
 * that seal is believed only on other evidence: this node's own record of it, a signature, or the hash chain from it to a later
 * seal that has either. It belongs to one thread.
 */
public final class SealCheck {
    /** A walk along the chain remembers its first links and every such link after them, so that no later walk is longer. */
    private static final int MILESTONE_LINKS = 256;

    private static final long PEERS_PATIENCE_NS = TimeUnit.MILLISECONDS.toNanos(500);

    final IndexSigner signer;
    final ProvenObjects proven;
    final Runnable pause;

    private final LongFunction<SegmentDigest> ownSeals;
    private final LongPredicate askPeers;
    private final NanoClock clock;

    /**
     * @param ownSeals gives null for a segment whose seal this node lacks, as it does all from before its folder was made
     * @param askPeers has a seal fetched from the peers, or compared with theirs, in the background; false if none can be asked
     * @param pause lets this thread sleep for up to a millisecond while another checks an object for it
     */
    public SealCheck(
            IndexSigner signer,
            ProvenObjects proven,
            LongFunction<SegmentDigest> ownSeals,
            LongPredicate askPeers,
            NanoClock clock,
            Runnable pause) {
        this.pause = pause;
        this.signer = signer;
        this.proven = proven;
        this.ownSeals = ownSeals;
        this.askPeers = askPeers;
        this.clock = clock;
    }

    /** Seals that are chained to each other. They are anchored if the last leads to one that is known to be true. */
    private record Walk(List<SegmentDigest> links, boolean isAnchored) {}

    /** Whether this node has another seal for the index's segment, or another stream. It may be the node that is wrong, so the peers are asked. */
    boolean contradicts(Index index) {
        SegmentDigest own = ownSeals.apply(index.imprint().segment());
        boolean differs = own != null && !own.equals(index.imprint());
        if (differs) {
            boolean _ = askPeers.test(own.segment());
        }
        return own == null ? signer.isOfOtherStream(index) : differs;
    }

    /** Whether the index, which one of those stores has just supplied, bears its segment's true seal. */
    boolean admits(Index index, List<StoreReader> stores) {
        return !contradicts(index)
                && (signer.isNamedBy(index)
                        || index.imprint().equals(trueSeal(index.imprint().segment(), stores)));
    }

    /**
     * Null if the stores have none that can be believed. A chain that ends at a hole, or with the store, proves nothing. Its seal is
     * taken only if no peer supplies one and no other store differs, as an earlier release's store could otherwise not be restored.
     */
    SegmentDigest trueSeal(long segment, List<StoreReader> stores) {
        SegmentDigest known = known(segment);
        if (known != null) {
            return known;
        }
        List<Walk> loose = new ArrayList<>();
        Walk anchored = new Failover<>(stores).first(store -> {
            Walk walk = follow(segment, store);
            if (walk != null && !walk.isAnchored) {
                loose.add(walk);
            }
            return walk != null && walk.isAnchored ? walk : null;
        });
        if (anchored != null) {
            return remember(anchored);
        }
        if (loose.stream().map(walk -> walk.links.getFirst()).distinct().count() != 1) {
            return null;
        }
        awaitPeers(segment);
        return remember(loose.getFirst());
    }

    /** Null if the store lacks the segment, or its chain from there is broken. */
    private Walk follow(long segment, StoreReader store) {
        List<SegmentDigest> links = new ArrayList<>();
        Index index = store.index(segment);
        for (long count = 0; index != null; count++) {
            if (signer.isOfOtherStream(index)) {
                return null;
            }
            SegmentDigest link = index.imprint();
            if (count < MILESTONE_LINKS || count % MILESTONE_LINKS == 0) {
                links.add(link);
            }
            if (signer.isNamedBy(index)) {
                return new Walk(links, true);
            }
            // A peer that has the seal spares this node a walk that may be millions of links long.
            SegmentDigest fetched = ownSeals.apply(segment);
            if (fetched != null) {
                return new Walk(List.of(fetched), true);
            }
            boolean _ = askPeers.test(segment);
            SegmentDigest anchor = known(link.end());
            if (anchor != null) {
                return anchor.previous().equals(link.head()) ? new Walk(links, true) : null;
            }
            index = store.index(link.end());
            if (index != null && !index.imprint().previous().equals(link.head())) {
                return null;
            }
        }
        return links.isEmpty() ? null : new Walk(links, false);
    }

    private SegmentDigest known(long segment) {
        SegmentDigest own = ownSeals.apply(segment);
        return own != null ? own : proven.seals.get(segment);
    }

    private SegmentDigest remember(Walk walk) {
        walk.links.forEach(link -> proven.seals.put(link.segment(), link));
        return walk.links.getFirst();
    }

    /** Fails as a store that is down does, so that the caller tries again. */
    private void awaitPeers(long segment) {
        long nowNs = clock.nanoTime();
        if (askPeers.test(segment) && nowNs - proven.askedNs.computeIfAbsent(segment, _ -> nowNs) < PEERS_PATIENCE_NS) {
            throw Store.failure("the peers are being asked for the seal of the segment at position " + segment);
        }
    }
}
