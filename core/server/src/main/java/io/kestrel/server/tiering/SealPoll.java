package io.kestrel.server.tiering;

import io.kestrel.archive.SegmentDigest;
import io.kestrel.consensus.Membership;
import io.kestrel.server.retention.ArchiveStatus;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * Asks the voters whether some seals from the cold tier are of the present log. This node's own word is not enough: it has no seals from
 * before its folder was made, and keeps those of a log that it has set aside. For any thread.
 */
final class SealPoll {
    /** The sets of voters that have answered: with that seal, with another, and in all. */
    private static final class Tally {
        int bearers;
        int opponents;
        int answers;
    }

    private final Membership members;
    private final Map<SegmentDigest, Tally> tallies = new HashMap<>();

    SealPoll(Membership members) {
        this.members = members;
    }

    /** Ends the last poll. */
    synchronized void open(Set<SegmentDigest> seals) {
        tallies.clear();
        seals.forEach(seal -> tallies.put(seal, new Tally()));
    }

    void onAccount(ArchiveStatus voter) {
        onAnswer(voter.slot(), voter.asked(), voter.imprint());
    }

    /** @param theirs null, or another segment's, if that voter has no seal of the segment */
    synchronized void onAnswer(int slot, long segment, SegmentDigest theirs) {
        int voter = Membership.setOf(slot);
        boolean hasSeal = theirs != null && theirs.segment() == segment;
        tallies.forEach((seal, tally) -> {
            if (seal.segment() == segment) {
                tally.answers |= voter;
                tally.bearers |= seal.equals(theirs) ? voter : 0;
                tally.opponents |= hasSeal && !seal.equals(theirs) ? voter : 0;
            }
        });
    }

    /** A majority bears each seal; or, as after a restore, a majority has answered and in all that time no voter had another. */
    synchronized boolean hasPassed(boolean isOver) {
        return tallies.values().stream()
                .allMatch(t -> members.hasMajorityIn(isOver && t.opponents == 0 ? t.answers : t.bearers));
    }

    synchronized boolean isOpposed() {
        return tallies.values().stream().anyMatch(tally -> tally.opponents != 0);
    }
}
