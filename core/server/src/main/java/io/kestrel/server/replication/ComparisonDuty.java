package io.kestrel.server.replication;

import io.kestrel.consensus.Election;
import io.kestrel.consensus.Vote;
import io.kestrel.consensus.VoteRequest;
import io.kestrel.consensus.Vouching;
import io.kestrel.server.replica.ColdTierCheck;
import io.kestrel.transport.wire.HeartbeatDecoder;

/**
 * Decides at elections who must compare the log with the cold tier. That comparison is the only sign that every disk is an old
 * copy, so the duty must not be lost when the leader changes. {@link ColdTierCheck} makes the comparison.
 */
final class ComparisonDuty {
    private final ColdTierCheck coldTierCheck;
    private final Election election;

    /** The latest epoch in which this process has granted a vote. */
    private int votedEpoch;

    private int firstHeardEpoch;
    /** By the clock of that epoch's leader. */
    private long firstHeartbeatNs;
    /** Whether one of this epoch's voters in good standing has yet to hear that the comparison was made. */
    private boolean voterOwesComparison;
    /** Whether such a voter has only the operator's word for its disk. */
    private boolean vouchedVoterOwesComparison;

    ComparisonDuty(ColdTierCheck coldTierCheck, Election election) {
        this.coldTierCheck = coldTierCheck;
        this.election = election;
    }

    void onVoteSent(Vote vote) {
        votedEpoch = vote.granted() && vote.round() != VoteRequest.Round.TRIAL ? vote.epoch() : votedEpoch;
    }

    /** A node in good standing has voted for this one, in this epoch. */
    void onVoteReceived(boolean owesComparison, boolean isVouchedFor) {
        voterOwesComparison |= owesComparison;
        vouchedVoterOwesComparison |= owesComparison && isVouchedFor;
    }

    void onLeaderless() {
        coldTierCheck.forgetComparison();
        voterOwesComparison = false;
        vouchedVoterOwesComparison = false;
    }

    /** This node has won. It takes the duty from its voters, and starts the comparison if one is owed. */
    void onElected(boolean hasStanding, long logEnd) {
        if (!election.hadMajorityInStanding() || vouchedVoterOwesComparison) {
            coldTierCheck.setOwed(true);
        } else if (!hasStanding) {
            coldTierCheck.setOwed(voterOwesComparison);
        }
        coldTierCheck.compare(logEnd);
    }

    /**
     * A node that has only the operator's word for its disk could give a deposed leader a majority again, and with no election
     * nobody would compare with the cold tier. So it follows a leader that it has voted for, that owes the comparison, or that a
     * majority has confirmed since this node first heard it. Any other soon gives up, and an election follows.
     */
    boolean mayFollow(HeartbeatDecoder heartbeat) {
        if (firstHeardEpoch != election.epoch()) {
            firstHeardEpoch = election.epoch();
            firstHeartbeatNs = heartbeat.timeNs();
        }
        return election.voter().vouching() != Vouching.UNNUMBERED
                || !coldTierCheck.isOwed()
                || votedEpoch == election.epoch()
                || heartbeat.owesComparison() != 0
                || heartbeat.confirmedNs() > firstHeartbeatNs;
    }
}
