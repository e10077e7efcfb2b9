package io.kestrel.archive.cold;

import io.kestrel.archive.Hash;
import io.kestrel.archive.SegmentDigest;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;

/** What a node's threads have found out about objects whose indexes bear no signature of the present key. It is only a cache. */
public final class ProvenObjects {
    /** Room for {@link SealCheck}'s milestones along 10 million segments, in some 12 MB. */
    private static final int MAX_SEALS = 1 << 16;

    /** Some 4 MB with segments of the usual size. */
    private static final int MAX_OBJECTS = 1 << 10;

    /** A pause lasts up to a millisecond. */
    private static final int MAX_PAUSES = 10_000;

    /** Seals to which the chain has been followed, by their segments. */
    final Map<Long, SegmentDigest> seals = leastRecentlyUsed(MAX_SEALS);

    /** When the peers were first asked for a segment's seal. */
    final Map<Long, Long> askedNs = leastRecentlyUsed(MAX_OBJECTS);

    private final Map<ObjectId, Proof> proofs = leastRecentlyUsed(MAX_OBJECTS);

    /** @param layout a hash of the pieces' checksums, as two versions of zstd may compress a segment differently */
    record ObjectId(SegmentDigest seal, int layout) {}

    private record Proof(AtomicBoolean isBeingChecked, AtomicReference<List<Hash>> pieceHashes) {}

    /**
     * The hashes of the pieces of an object that has been seen to match its seal; null if it does not. A replay reads several strides
     * at once, so one thread checks the object while the others wait for it, unless its store seems to hang.
     */
    List<Hash> pieceHashes(ObjectId id, Supplier<List<Hash>> check, Runnable pause) {
        Proof proof = proofs.computeIfAbsent(id, _ -> new Proof(new AtomicBoolean(), new AtomicReference<>()));
        for (int pauses = 0; proof.pieceHashes.get() == null; pauses++) {
            if (proof.isBeingChecked.compareAndSet(false, true) || pauses == MAX_PAUSES) {
                try {
                    return proof.pieceHashes.updateAndGet(known -> known != null ? known : check.get());
                } finally {
                    proof.isBeingChecked.set(false);
                }
            }
            pause.run();
        }
        return proof.pieceHashes.get();
    }

    private static <K, V> Map<K, V> leastRecentlyUsed(int capacity) {
        return Collections.synchronizedMap(new LinkedHashMap<>(16, 0.75f, true) {
            @Override
            protected boolean removeEldestEntry(Map.Entry<K, V> eldest) {
                return size() > capacity;
            }
        });
    }
}
