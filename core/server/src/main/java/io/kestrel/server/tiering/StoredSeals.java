package io.kestrel.server.tiering;

import io.kestrel.archive.SegmentDigest;
import io.kestrel.transport.Network;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.SequencedMap;
import java.util.SequencedSet;

/**
 * Fetches from the cold tier the seals that a tool asks for, and that are older than this node's folder. A node that serves a segment
 * can then supply its seal too. Peers are not given these, as they would count each as one more node's own word.
 */
final class StoredSeals {
    /** Several for each thread of a backup. */
    private static final int CAPACITY = 64;

    private final SequencedSet<Long> wanted = new LinkedHashSet<>();
    private final SequencedMap<Long, SegmentDigest> fetched = new LinkedHashMap<>();

    /** For any thread. Null until it has been fetched, so the tool must ask again. */
    synchronized SegmentDigest take(long segment) {
        SegmentDigest seal = fetched.remove(segment);
        if (seal == null && wanted.size() < CAPACITY) {
            wanted.add(segment);
        }
        return seal;
    }

    /** For a thread that may wait for the store. */
    ColdJob newFetcher(ColdServices services, Network network) {
        return new ColdJob(services, network) {
            @Override
            boolean step() {
                long segment = nextWanted();
                if (segment >= 0) {
                    onFetched(segment, cold.seal(segment));
                }
                return segment >= 0;
            }
        };
    }

    private synchronized long nextWanted() {
        return wanted.isEmpty() ? -1 : wanted.removeLast();
    }

    private synchronized void onFetched(long segment, SegmentDigest seal) {
        fetched.putLast(segment, seal);
        if (fetched.size() > CAPACITY) {
            fetched.pollFirstEntry();
        }
    }
}
