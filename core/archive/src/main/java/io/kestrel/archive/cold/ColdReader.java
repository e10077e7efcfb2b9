package io.kestrel.archive.cold;

import io.kestrel.archive.SegmentDigest;
import io.kestrel.log.Geometry;
import io.kestrel.log.Memory;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Reads indexes and single strides from whichever store of the cold tier has a sound copy. It throws what a store does, unless
 * another has the answer. It belongs to one thread.
 */
public final class ColdReader implements ColdSource {
    private static final int FIRST_NAMES = 16;
    private static final int NAMES_PER_PAGE = 64;

    private final Store store;
    private final Geometry geometry;
    private final List<StoreReader> copies;
    private final Failover<StoreReader> failover;
    private final SealCheck seals;
    private final LongConsumer onUnsound;
    private final UnsafeBuffer buffer;

    /** A reader that goes by checksums alone. What it reads must not be served. */
    public ColdReader(Store store, Geometry geometry, Memory memory) {
        this(store, geometry, memory, null, _ -> {});
    }

    /** @param onUnsound is told each segment of which some store has failed to supply a stride */
    public ColdReader(Store store, Geometry geometry, Memory memory, SealCheck seals, LongConsumer onUnsound) {
        this.store = store;
        this.geometry = geometry;
        this.copies = StoreReader.ofCopies(store, geometry, memory, seals);
        this.failover = new Failover<>(copies);
        this.seals = seals;
        this.onUnsound = onUnsound;
        this.buffer = memory.allocate(SegmentDigest.BYTES);
    }

    /** A reader for each store by itself. */
    public List<StoreReader> copies() {
        return copies;
    }

    public Store store() {
        return store;
    }

    /**
     * The oldest segment that has an index; {@link Long#MAX_VALUE} if there is none. An object alone does not count: its
     * upload was cut short, and what follows it may have aged off every disk without ever being uploaded.
     */
    public long first() {
        return firstIn(oldestNames(FIRST_NAMES));
    }

    /** As {@link #first}, among the stores that answer. It says where a reader can start, and not what the others lack. */
    public long firstWithinReach(IntPredicate isStalled) {
        long first = Long.MAX_VALUE;
        for (int i = 0; i < copies.size(); i++) {
            try {
                if (!isStalled.test(i)) {
                    first = Math.min(first, firstIn(oldestNames(copies.get(i).store(), FIRST_NAMES)));
                }
            } catch (UncheckedIOException _) {
                // The caller has met that failure already.
            }
        }
        return first;
    }

    /** As {@link #first}, from what {@link #oldestNames} returned. */
    public static long firstIn(List<String> names) {
        return names.stream()
                .filter(Index::isName)
                .mapToLong(Index::segmentOf)
                .findFirst()
                .orElse(Long.MAX_VALUE);
    }

    /** Our names among the first {@code wanted} in the store, or among as many as it takes to reach an index. */
    public List<String> oldestNames(int wanted) {
        return oldestNames(store, wanted);
    }

    private static List<String> oldestNames(Store store, int wanted) {
        for (int limit = wanted; ; limit *= 2) {
            List<String> names = store.list(limit);
            if (names.size() < limit || names.stream().anyMatch(Index::isName)) {
                return names.stream()
                        .filter(name -> Index.segmentOf(name) >= 0)
                        .sorted()
                        .toList();
            }
        }
    }

    /** As {@link StoreReader#recordedExpiry()}, from the first store that has such a record. */
    public long recordedExpiry() {
        return StoreReader.recordedExpiry(store, buffer, StoreReader.START_BYTES);
    }

    /** The size of the store's oldest segment, whatever this reader's geometry; 0 if there is none, or its imprint is damaged. */
    public long storedSegmentBytes() {
        long first = first();
        SegmentDigest imprint = first == Long.MAX_VALUE ? null : bareImprint(first);
        return imprint == null ? 0 : imprint.end() - imprint.segment();
    }

    /** Null if it is missing or damaged in every store. One that this node's own seal contradicts is returned only if there is no other. */
    @Override
    public Index index(long segment) {
        List<Index> contradicted = new ArrayList<>();
        Index found = failover.first(copy -> {
            Index index = copy.index(segment);
            if (index != null && copies.size() > 1 && seals != null && seals.contradicts(index)) {
                contradicted.add(index);
                return null;
            }
            return index;
        });
        return found != null || contradicted.isEmpty() ? found : contradicted.getFirst();
    }

    /** The seal against which reads of that segment are held; null if none can be believed. Not for a reader that goes by checksums. */
    public SegmentDigest seal(long segment) {
        return seals.trueSeal(segment, copies);
    }

    /**
     * The first intact index at or after that segment, however wide a hole lies before it; null if there is none. It throws
     * if the store's segments are of another size, as none of its indexes would then seem intact.
     */
    public Index nextFrom(long segment) {
        for (long at = nextListed(segment); at >= 0; at = nextListed(at + 1)) {
            Index index = index(at);
            SegmentDigest imprint = index != null ? index.imprint() : bareImprint(at);
            if (imprint != null && imprint.end() - imprint.segment() != geometry.segmentBytes()) {
                throw Store.failure("the cold tier has segments of " + (imprint.end() - imprint.segment())
                        + " bytes; put that size back in the cluster file, as it cannot change");
            }
            if (index != null) {
                return index;
            }
        }
        return null;
    }

    /** The first segment at or after that position that has an index, intact or not; -1 if there is none. */
    public long nextListed(long position) {
        return nextListed(position, Index::isName);
    }

    /** No whole segment lies between that position's and this one, which is {@link Long#MAX_VALUE} if none follows. */
    long endOfHole(long position) {
        long index = nextListed(position + 1);
        long object = index < 0
                ? -1
                : nextListed(index, name -> Index.segmentOf(name) >= 0 && name.endsWith(Index.OBJECT_SUFFIX));
        return object < 0 ? Long.MAX_VALUE : object;
    }

    private long nextListed(long position, Predicate<String> isWanted) {
        for (String after = Index.stem(position); ; ) {
            List<String> names = store.list(after, NAMES_PER_PAGE);
            for (String name : names) {
                if (isWanted.test(name)) {
                    return Index.segmentOf(name);
                }
            }
            if (names.size() < NAMES_PER_PAGE) {
                return -1;
            }
            after = names.getLast();
        }
    }

    /** The index of some store that has the object too, at its full length; or null. */
    public Index stored(long segment) {
        return failover.first(copy -> copy.stored(segment));
    }

    /** Whether a node with the present key wrote that index. Not for a reader that goes by checksums. */
    public boolean isSigned(Index index) {
        return seals.signer.isNamedBy(index);
    }

    /**
     * Whether some store has an index of that segment which one of those has signed. If so, its seal counts as the true one from now
     * on. Not for a reader that goes by checksums.
     */
    boolean proveSeal(long segment, List<IndexSigner> signers) {
        return proveSeal(segment, index -> signers.stream().anyMatch(signer -> signer.hasSigned(index)));
    }

    /** As the other {@link #proveSeal}, by that test. */
    boolean proveSeal(long segment, Predicate<Index> isTrue) {
        Index signed = failover.first(copy -> {
            Index index = copy.index(segment);
            return index != null && isTrue.test(index) ? index : null;
        });
        if (signed != null) {
            seals.proven.seals.put(segment, signed.imprint());
        }
        return signed != null;
    }

    /** Fills the buffer with a whole stride. False if every store lacks it, or has something else than was sealed. */
    @Override
    public boolean read(long stride, UnsafeBuffer into) {
        return null
                != failover.first(copy -> {
                    if (copy.read(stride, into)) {
                        return copy;
                    }
                    onUnsound.accept(geometry.segmentStart(stride));
                    return null;
                });
    }

    /** An index starts with an imprint, which can be read whatever the size of the store's segments. */
    private SegmentDigest bareImprint(long segment) {
        return store.get(Index.name(segment), 0, buffer, SegmentDigest.BYTES) == SegmentDigest.BYTES
                ? SegmentDigest.read(buffer, 0)
                : null;
    }
}
