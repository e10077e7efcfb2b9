package io.kestrel.archive.cold;

import io.kestrel.archive.Hash;
import io.kestrel.archive.Imprint;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** What a node's threads have found out about objects whose indexes bear no signature of the present key. It is only a cache. */
public final class ProvenObjects {
    /** Room for {@link SealCheck}'s milestones along 10 million segments, in some 12 MB. */
    private static final int MAX_SEALS = 1 << 16;

    /** Some 4 MB with segments of the usual size. */
    private static final int MAX_OBJECTS = 1 << 10;

    /** Seals to which the chain has been followed, by their segments. */
    final Map<Long, Imprint> seals = leastRecentlyUsed(MAX_SEALS);

    /** When the peers were first asked for a segment's seal. */
    final Map<Long, Long> askedNs = leastRecentlyUsed(MAX_OBJECTS);

    /** The hashes of the pieces of objects that have been seen to match their seals. */
    final Map<ObjectId, List<Hash>> pieceHashes = leastRecentlyUsed(MAX_OBJECTS);

    /** @param layout a hash of the pieces' checksums, as two versions of zstd may compress a segment differently */
    record ObjectId(Imprint seal, int layout) {}

    private static <K, V> Map<K, V> leastRecentlyUsed(int capacity) {
        return Collections.synchronizedMap(new LinkedHashMap<>(16, 0.75f, true) {
            @Override
            protected boolean removeEldestEntry(Map.Entry<K, V> eldest) {
                return size() > capacity;
            }
        });
    }
}
