package io.kestrel.consensus;

import java.util.Arrays;

/**
 * The votes granted in one round, besides the candidate's own.
 *
 * <p>A node that is not in good standing may have lost entries that it acknowledged, or a vote that it cast, so its
 * vote counts toward no majority. A candidate wins with a majority in good standing, or with every node: then no log
 * is ahead of its own and no node is in a later epoch, so it has whatever has survived anywhere.
 */
final class Tally {
    private final Vote[] grants;
    private boolean insistsOnEveryone;

    Tally(int size) {
        this.grants = new Vote[size];
    }

    void clear() {
        insistsOnEveryone = false;
        Arrays.fill(grants, null);
    }

    /** For the rest of this round, no majority is enough. */
    void insistOnEveryone() {
        insistsOnEveryone = true;
    }

    void add(Vote grant) {
        grants[grant.voter()] = grant;
    }

    boolean has(int node) {
        return grants[node] != null;
    }

    boolean hasMajority(boolean candidateHasStanding) {
        int inStanding = 1;
        for (Vote grant : grants) {
            inStanding += grant != null && grant.standing() ? 1 : 0;
        }
        return candidateHasStanding && inStanding > grants.length / 2 && !insistsOnEveryone;
    }

    boolean hasEveryone() {
        return votes() >= grants.length;
    }

    /** Each voter's incarnation if the vote was unanimous, and otherwise null. */
    long[] everyone() {
        if (votes() != grants.length) {
            return null;
        }
        long[] incarnations = new long[grants.length];
        for (Vote grant : grants) {
            if (grant != null) {
                incarnations[grant.voter()] = grant.incarnation();
            }
        }
        return incarnations;
    }

    private int votes() {
        int all = 1;
        for (Vote grant : grants) {
            all += grant != null ? 1 : 0;
        }
        return all;
    }
}
