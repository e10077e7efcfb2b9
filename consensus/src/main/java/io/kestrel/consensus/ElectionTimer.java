package io.kestrel.consensus;

import java.util.random.RandomGenerator;

/** When a node should stand, or stand again. It decides how soon there is a leader; no promise of safety rests on it. */
final class ElectionTimer {
    private static final int MAX_BACKOFF_SHIFT = 6;

    /** How long each stall is remembered, one after another. */
    private static final int TIMEOUTS_PER_STALL = 100;

    private static final int STALLS_FORGIVEN = 2;
    private static final int STALLS_REMEMBERED = 5;
    private static final int ERRATIC_EXTRA_TIMEOUTS = 2;

    private final int id;
    private final int size;
    private final long timeoutNs;
    private final RandomGenerator random;

    private int lastLeader;
    private int epochsWithoutLeader;
    private long deadlineNs;
    private long stallsEndNs = Long.MIN_VALUE;
    private boolean hasYielded;

    ElectionTimer(int id, int size, long timeoutNs, RandomGenerator random) {
        this.id = id;
        this.size = size;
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

    void onNewEpoch() {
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
        long eachNs = TIMEOUTS_PER_STALL * timeoutNs;
        stallsEndNs = Math.min(Math.max(stallsEndNs, nowNs) + eachNs, nowNs + STALLS_REMEMBERED * eachNs);
    }

    /** A node that is often held up would lead no better, and may share its trouble with the leader, so it waits longer. */
    long leniencyNs(long nowNs) {
        boolean isErratic = stallsEndNs > nowNs + STALLS_FORGIVEN * TIMEOUTS_PER_STALL * timeoutNs;
        return isErratic ? ERRATIC_EXTRA_TIMEOUTS * timeoutNs : 0;
    }

    /** Followers fall silent together, so they stand in turn, starting after the leader that they lost. */
    void waitForLeader(long nowNs) {
        int turn = Math.floorMod(id - lastLeader - 1, size);
        deadlineNs = nowNs
                + leniencyNs(nowNs)
                + patienceNs()
                + turn * patienceNs() / 8
                + random.nextLong(patienceNs() / 16 + 1);
        hasYielded = false;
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
}
