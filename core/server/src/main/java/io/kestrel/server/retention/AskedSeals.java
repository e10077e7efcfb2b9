package io.kestrel.server.retention;

import io.kestrel.archive.Hash;
import io.kestrel.archive.SegmentDigest;
import java.util.Map;
import java.util.NavigableSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;

/**
 * Fetches the present log's seals of segments whose files this node has set aside. Its own seals of those may be of
 * the log that it has given up. For any thread.
 */
public final class AskedSeals {
    private final NavigableSet<Long> wanted = new ConcurrentSkipListSet<>();
    private final NavigableSet<Long> asked = new ConcurrentSkipListSet<>();
    private final Map<Long, Hash> heard = new ConcurrentHashMap<>();

    /** Null until a peer has answered. An answer is given out once. */
    Hash take(long segment) {
        Hash digest = heard.remove(segment);
        if (digest == null) {
            want(segment);
        }
        return digest;
    }

    public void want(long segment) {
        if (!asked.contains(segment)) {
            wanted.add(segment);
        }
    }

    /** Whatever is still wanted is then asked for again. */
    public void forgetQuestions() {
        asked.clear();
    }

    /** The next segment to ask the peers for, or null. */
    public Long nextToAsk() {
        Long segment = wanted.pollFirst();
        if (segment != null) {
            asked.add(segment);
        }
        return segment;
    }

    public boolean wasAskedFor(long segment) {
        return asked.contains(segment);
    }

    public void onHeard(SegmentDigest seal) {
        if (asked.remove(seal.segment())) {
            heard.put(seal.segment(), seal.digest());
        }
    }
}
