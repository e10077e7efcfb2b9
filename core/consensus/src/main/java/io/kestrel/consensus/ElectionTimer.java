package io.kestrel.consensus;

import java.util.random.RandomGenerator;

/** When a node should stand, or stand again. It decides how soon there is a leader; no promise of safety rests on it. */
final class ElectionTimer {
    private static final int MAX_BACKOFF_SHIFT = 6;

    /** Each near miss is held against the leader for this many timeouts, one after another. */
    private static final int NEAR_MISS_TIMEOUTS = 100;

    private static final int NEAR_MISSES_FORGIVEN = 2;
    private static final int NEAR_MISSES_REMEMBERED = 5;
    private static final int ERRATIC_EXTRA_TIMEOUTS = 2;

    private final int id;
    private final Membership members;
    private final long timeoutNs;
    private final RandomGenerator random;
    private final FailureDetector detector;

    private int lastLeader;
    private int epochsWithoutLeader;
    private long deadlineNs;
    private long nearMissesEndNs = Long.MIN_VALUE;
    private long stalledNs = Long.MIN_VALUE;
    private boolean hasYielded;
    private boolean hasWithdrawn;

    ElectionTimer(int id, Membership members, long timeoutNs, FailureDetector detector, RandomGenerator random) {
        this.detector = detector;
        this.id = id;
        this.members = members;
        this.timeoutNs = timeoutNs;
        this.random = random;
    }

    long deadlineNs() {
        return deadlineNs;
    }

    /** Longer with each epoch that has failed, as on a slow link. */
    long patienceNs() {
        return timeoutNs << Math.clamp(epochsWithoutLeader - 1, 0, MAX_BACKOFF_SHIFT);
    }

    /** How long the leader may be silent; or, in an epoch that has none yet, how long one may take to appear. */
    long silenceLimitNs(long nowNs) {
        return epochsWithoutLeader == 0 ? detector.limitNs(nowNs) : patienceNs();
    }

    void onNewEpoch() {
        detector.reset();
        epochsWithoutLeader++;
    }

    void onLeader(int leader) {
        lastLeader = leader;
    }

    /** This epoch's leader has a following. */
    void onEstablished() {
        epochsWithoutLeader = 0;
    }

    void onStall(long stallNs, long nowNs) {
        deadlineNs += stallNs;
        stalledNs = nowNs;
    }

    /** The leader has gone on after a silence of over half a timeout. */
    void onNearMiss(long nowNs) {
        long eachNs = NEAR_MISS_TIMEOUTS * timeoutNs;
        nearMissesEndNs = Math.min(Math.max(nearMissesEndNs, nowNs) + eachNs, nowNs + NEAR_MISSES_REMEMBERED * eachNs);
    }

    /**
     * Where heartbeats have lately often been late and this node has been held up too, as on an overloaded host, an election
     * would not help. Neither sign is enough alone: a leader may be alone in its trouble, and a node stalls as it starts.
     */
    long leniencyNs(long nowNs) {
        boolean isErratic = nearMissesEndNs > nowNs + NEAR_MISSES_FORGIVEN * NEAR_MISS_TIMEOUTS * timeoutNs;
        boolean sharesTrouble = stalledNs > nowNs - NEAR_MISSES_REMEMBERED * NEAR_MISS_TIMEOUTS * timeoutNs;
        return isErratic && sharesTrouble && !detector.isSuspected(nowNs) ? ERRATIC_EXTRA_TIMEOUTS * timeoutNs : 0;
    }

    /** Followers fall silent together, so they stand in turn, starting after the leader that they lost. */
    void waitForLeader(long nowNs) {
        long limitNs = silenceLimitNs(nowNs);
        deadlineNs = nowNs + leniencyNs(nowNs) + limitNs + turnOf(id) * limitNs / 8 + random.nextLong(limitNs / 16 + 1);
        hasYielded = false;
        hasWithdrawn = false;
    }

    /** The node with the lowest turn stands first. */
    int turnOf(int node) {
        return Math.floorMod(members.rankOf(node) - members.rankOf(lastLeader + 1), members.voterCount());
    }

    void waitForVotes(long nowNs) {
        deadlineNs = nowNs + patienceNs() / 2 + random.nextLong(patienceNs() / 2 + 1);
    }

    /** For a node that cannot stand at present. */
    void postpone(long nowNs) {
        deadlineNs = nowNs + timeoutNs;
    }

    /**
     * Makes way for a candidate that can win, or steps in for one that cannot; but only once, or a node that can send
     * but not receive would hold everybody back.
     */
    void onRival(boolean canWin, long nowNs) {
        if (!hasYielded) {
            hasYielded = true;
            deadlineNs = canWin ? Math.max(deadlineNs, nowNs + timeoutNs / 8) : nowNs;
        }
    }

    /** Returns whether this node calls its own trial off for a better rival's. As with {@link #onRival}, it does so only once. */
    boolean withdraw(long nowNs) {
        if (hasWithdrawn) {
            return false;
        }
        hasWithdrawn = true;
        hasYielded = true;
        deadlineNs = nowNs + timeoutNs / 4;
        return true;
    }
}
