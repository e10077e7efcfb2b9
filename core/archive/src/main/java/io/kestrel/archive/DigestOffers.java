package io.kestrel.archive;

import java.security.MessageDigest;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicReference;

/**
 * What {@link HashAhead} has hashed for the {@link SegmentDigester}, which runs on another thread. Each history has its own instance,
 * so a hash of lost bytes reaches nobody, even if it is offered after the loss.
 */
final class DigestOffers {
    /** Over four hours at peak, in some 8 MB. */
    private static final int MAX_SEGMENTS_AHEAD = 1 << 16;

    /** The state of SHA-256 over a segment's bytes before {@code end}, which is inside that segment. */
    record PartialDigest(long end, MessageDigest state) {}

    private final NavigableMap<Long, Hash> digests = new ConcurrentSkipListMap<>();
    private final AtomicReference<PartialDigest> partial = new AtomicReference<>();

    /** The digest of a committed segment that the chain has yet to reach. */
    void offer(long segment, Hash digest) {
        if (digests.size() < MAX_SEGMENTS_AHEAD) {
            digests.put(segment, digest);
        }
    }

    /** The start of a committed segment that the chain has yet to reach. It replaces the last such offer. */
    void offer(PartialDigest part) {
        partial.set(part);
    }

    /** Null if none was offered. */
    Hash digestOf(long segment) {
        return digests.isEmpty() ? null : digests.get(segment);
    }

    /** Null if none was offered since the last call. */
    PartialDigest takePart() {
        return partial.getAndSet(null);
    }

    void dropBefore(long segment) {
        digests.headMap(segment).clear();
    }
}
