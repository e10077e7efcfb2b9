package io.kestrel.archive.cold;

import io.kestrel.archive.Hash;
import io.kestrel.archive.Imprint;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;

/** What a node's threads have found out about objects whose indexes bear no signature of the present key. It is only a cache. */
public final class ProvenObjects {
    /** Room for {@link SealCheck}'s milestones along 10 million segments, in some 12 MB. */
    private static final int MAX_SEALS = 1 << 16;

    /** Some 4 MB with segments of the usual size. */
    private static final int MAX_OBJECTS = 1 << 10;

    private static final long PATIENCE_SECONDS = 10;

    /** Seals to which the chain has been followed, by their segments. */
    final Map<Long, Imprint> seals = leastRecentlyUsed(MAX_SEALS);

    /** When the peers were first asked for a segment's seal. */
    final Map<Long, Long> askedNs = leastRecentlyUsed(MAX_OBJECTS);

    private final Map<ObjectId, Proof> proofs = leastRecentlyUsed(MAX_OBJECTS);

    /** @param layout a hash of the pieces' checksums, as two versions of zstd may compress a segment differently */
    record ObjectId(Imprint seal, int layout) {}

    private record Proof(Lock lock, AtomicReference<List<Hash>> pieceHashes) {}

    /**
     * The hashes of the pieces of an object that has been seen to match its seal; null if it does not. A replay reads several strides
     * at once, so one thread checks the object while the others wait for it, unless its store seems to hang.
     */
    List<Hash> pieceHashes(ObjectId id, Supplier<List<Hash>> check) {
        Proof proof = proofs.computeIfAbsent(id, _ -> new Proof(new ReentrantLock(), new AtomicReference<>()));
        boolean isLocked = proof.pieceHashes.get() == null && tryLock(proof.lock);
        try {
            if (proof.pieceHashes.get() == null) {
                proof.pieceHashes.compareAndSet(null, check.get());
            }
            return proof.pieceHashes.get();
        } finally {
            if (isLocked) {
                proof.lock.unlock();
            }
        }
    }

    private static boolean tryLock(Lock lock) {
        try {
            return lock.tryLock(PATIENCE_SECONDS, TimeUnit.SECONDS);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            return false;
        }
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
