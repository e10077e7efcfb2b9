package io.kestrel.server.retention;

import io.kestrel.archive.Hash;
import io.kestrel.archive.SegmentDigest;
import io.kestrel.consensus.Membership;
import java.util.Map;
import java.util.NavigableSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.IntPredicate;

/**
 * Fetches the present log's seals of segments whose files this node has set aside. Its own seals of those may be of
 * the log that it has given up. For any thread.
 */
public final class AskedSeals {
    private record Bearers(int voters, boolean anyHasPresentLog) {
        Bearers and(Bearers other) {
            return new Bearers(voters | other.voters, anyHasPresentLog || other.anyHasPresentLog);
        }
    }

    private final Map<SegmentDigest, Bearers> bearers = new ConcurrentHashMap<>();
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
        bearers.clear();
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

    /**
     * Another node may have given up the same log as this one, and still have its seals. Such nodes are a minority, so
     * a seal counts once those that bear it make a majority with this node. One of them must be known to have the
     * present log.
     *
     * @param isMajority whether this node and that set of voters are one
     */
    public void onHeard(SegmentDigest seal, int slot, boolean hasPresentLog, IntPredicate isMajority) {
        Bearers all = bearers.merge(seal, new Bearers(Membership.setOf(slot), hasPresentLog), Bearers::and);
        if (all.anyHasPresentLog && isMajority.test(all.voters) && asked.remove(seal.segment())) {
            heard.put(seal.segment(), seal.digest());
        }
    }
}
