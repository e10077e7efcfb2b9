package io.kestrel.consensus;

import io.kestrel.log.DiskState;
import java.util.Arrays;

/**
 * The votes granted in one round, besides the candidate's own.
 *
 * <p>A node that is not in good standing may have lost entries that it acknowledged, or a vote that it cast, so its
 * vote counts toward no majority. A candidate wins with a majority in good standing, or with every node: then no log
 * was ahead of its own when that node voted. The votes were cast at different times, though, so {@link Quorum} confirms
 * them before anything rests on them. Nor are they enough if most disks are known to be lost, as what those held may
 * have survived nowhere.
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

    /** @param known the admissions of the candidate and of all its voters, merged */
    boolean hasMajority(boolean candidateHasStanding, Admissions known) {
        int inStanding = 1;
        for (Vote grant : grants) {
            boolean counts = grant != null
                    && grant.standing()
                    && grant.admissions().of(grant.voter()) >= known.of(grant.voter());
            inStanding += counts ? 1 : 0;
        }
        return candidateHasStanding && inStanding > grants.length / 2 && !insistsOnEveryone;
    }

    /** Whether every node has granted, and a majority of their disks are not known to be lost. */
    boolean isUnanimous(DiskState candidatesDisk, boolean logHasMessages) {
        int all = 1;
        int credible = candidatesDisk.isCredible(logHasMessages) ? 1 : 0;
        for (Vote grant : grants) {
            all += grant != null ? 1 : 0;
            credible += grant != null && grant.disk().isCredible(logHasMessages) ? 1 : 0;
        }
        return all == grants.length && credible > grants.length / 2;
    }

    /** The incarnation in which each voter voted. */
    long[] incarnations() {
        return Arrays.stream(grants)
                .mapToLong(grant -> grant == null ? 0 : grant.incarnation())
                .toArray();
    }
}
