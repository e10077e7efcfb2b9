package io.kestrel.consensus;

import io.kestrel.log.DiskState;
import java.util.Arrays;

/**
 * The votes granted in one round, besides the candidate's own.
 *
 * <p>A node that is not in good standing may have lost entries that it acknowledged, or a vote that it cast, so its
 * vote counts toward no majority. A candidate wins with a majority in good standing, or with every node: then no log
 * was ahead of its own when that node voted. That is not enough if most disks are known to be lost, as what those
 * held may have survived nowhere.
 *
 * <p>Votes are cast at different times, and an early voter may have gone on to follow another leader together with a late
 * one, which then forgot. So each voter is asked again after the last has voted. If each still grants, in the life that
 * voted, there was a moment at which all the votes held.
 */
final class Tally {
    private final int candidate;
    private final Membership members;
    private final Vote[] grants;
    private final boolean[] confirmed;
    private boolean insistsOnEveryone;
    private boolean confirming;

    Tally(int candidate, Membership members) {
        this.candidate = candidate;
        this.members = members;
        this.grants = new Vote[Membership.SLOTS];
        this.confirmed = new boolean[Membership.SLOTS];
    }

    void clear() {
        insistsOnEveryone = false;
        confirming = false;
        Arrays.fill(grants, null);
        Arrays.fill(confirmed, false);
    }

    /** For the rest of this round, no majority is enough. */
    void insistOnEveryone() {
        insistsOnEveryone = true;
    }

    /** Every node has granted. From here on, only their confirmations are taken. */
    void beginConfirming() {
        confirming = true;
    }

    boolean isConfirming() {
        return confirming;
    }

    void add(Vote grant) {
        int voter = grant.voter();
        if (confirming) {
            confirmed[voter] |= grants[voter] != null && grants[voter].incarnation() == grant.incarnation();
        } else {
            grants[voter] = grant;
        }
    }

    /** Whether that node has answered the present round. */
    boolean has(int node) {
        return confirming ? confirmed[node] : grants[node] != null;
    }

    boolean isConfirmed() {
        return Membership.all(members.electorate(), node -> node == candidate || confirmed[node]);
    }

    /** @param known the admissions of the candidate and of all its voters, merged */
    boolean hasMajority(boolean candidateHasStanding, CrashVector known) {
        return candidateHasStanding && !insistsOnEveryone && isVouchedFor(true, known);
    }

    /** Whether those in good standing are a majority, so that the winner has all that was committed, whatever the other disks are. */
    boolean isVouchedFor(boolean candidateHasStanding, CrashVector known) {
        return members.hasMajorityThat(
                node -> node == candidate ? candidateHasStanding : hasStanding(grants[node], known));
    }

    private static boolean hasStanding(Vote grant, CrashVector known) {
        return grant != null && grant.standing() && grant.admissions().of(grant.voter()) >= known.of(grant.voter());
    }

    /** Whether every node has granted, and a majority of their disks are not known to be lost. */
    boolean isUnanimous(DiskState candidatesDisk, boolean hasCommitted) {
        return Membership.all(members.electorate(), node -> node == candidate || grants[node] != null)
                && members.hasMajorityThat(
                        node -> (node == candidate ? candidatesDisk : grants[node].disk()).isCredible(hasCommitted));
    }

    /** The incarnation in which each voter voted. */
    long[] incarnations() {
        return Arrays.stream(grants)
                .mapToLong(grant -> grant == null ? 0 : grant.incarnation())
                .toArray();
    }
}
