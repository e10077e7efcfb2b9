package io.kestrel.server.replica;

import io.kestrel.transport.Key;
import org.agrona.collections.Hashing;

/**
 * Gives an old ID's {@link Key#hashedSuccessorOf} while the nodes' key is being changed, for any thread. That takes keyed hashes, so a direct-mapped cache
 * keeps them off a message's path. Entries are immutable, so a race only repeats the work.
 */
final class RenewalCache {
    private static final int SLOTS = 1 << 18;

    private record Entry(long keyId, long renewal) {}

    private final Key nodeKey;

    /** Empty unless the node accepts two roots. */
    private final Entry[] entries;

    RenewalCache(Key nodeKey) {
        this.nodeKey = nodeKey;
        this.entries = new Entry[nodeKey.roots().accepted().size() > 1 ? SLOTS : 0];
    }

    /** The ID itself if it has no renewal. */
    long renewalOf(long keyId) {
        if (entries.length == 0 || Key.isNodesId(keyId)) {
            return keyId;
        }
        int slot = Hashing.hash(keyId, SLOTS - 1);
        Entry entry = entries[slot];
        if (entry == null || entry.keyId != keyId) {
            entry = new Entry(keyId, nodeKey.givesSuccessorTo(keyId) ? nodeKey.hashedSuccessorOf(keyId) : keyId);
            entries[slot] = entry;
        }
        return entry.renewal;
    }
}
