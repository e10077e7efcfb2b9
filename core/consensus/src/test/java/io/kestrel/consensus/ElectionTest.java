package io.kestrel.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.log.DiskState;
import io.kestrel.log.History;
import io.kestrel.log.Invariant;
import io.kestrel.log.MemberList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ElectionTest {
    private static final LogEnd LOG = new LogEnd(4, 800);

    private final Hall hall = new Hall(3);

    @Test
    void majorityInGoodStandingElectsAfterATrial() {
        Hall.Seat first = hall.seat(true, LOG);
        hall.seat(true, LOG);

        assertThat(hall.timeOut(first)).isEqualTo("""
                1 would grant 0 in epoch 5
                0 saves epoch 5, vote for 0
                1 saves epoch 5, vote for 0
                1 grants 0 in epoch 5
                0 leads epoch 5
                """);
    }

    @Test
    void voteLeavesAndCandidateLeadsOnlyOnceEachBallotIsOnDisk() {
        Hall.Seat candidate = hall.seat(true, LOG);
        Hall.Seat voter = hall.seat(true, LOG);
        candidate.diskHangs = true;
        voter.diskHangs = true;
        assertThat(hall.timeOut(candidate)).isEqualTo("1 would grant 0 in epoch 5\n");

        voter.finishSaving();
        assertThat(hall.settle()).isEqualTo("""
                1 saves epoch 5, vote for 0
                1 grants 0 in epoch 5
                """);

        candidate.finishSaving();
        assertThat(hall.settle()).isEqualTo("""
                0 saves epoch 5, vote for 0
                0 leads epoch 5
                """);
    }

    @Test
    void ballotThatBreaksAnEarlierPromiseIsNotSaved() {
        VoterState voter =
                hall.seat(true, LOG, new Ballot(5, 1, 7), false).election.voter();

        for (Ballot broken : List.of(Ballot.blank(4), Ballot.blank(5), new Ballot(5, 2, 7))) {
            assertThatThrownBy(() -> voter.save(voter.state().with(broken)))
                    .isInstanceOf(Invariant.BrokenException.class);
        }
        assertThat(voter.state().ballot()).isEqualTo(new Ballot(5, 1, 7));
    }

    @Test
    void peerThatNamesTheLastEpochBreaksNoInvariant() {
        Hall.Seat first = hall.seat(true, LOG);
        Hall.Seat second = hall.seat(true, LOG);
        List.of(first, second).forEach(seat -> seat.election.onEpoch(Integer.MAX_VALUE, hall.nowNs));
        hall.settle();

        assertThat(hall.timeOut(first)).isEmpty();
        assertThat(first.election.epoch()).isEqualTo(Integer.MAX_VALUE);
    }

    @Test
    void ofTwoTrialsThatCrossOnlyOneBecomesAVote() {
        Hall.Seat later = hall.seat(true, LOG);
        Hall.Seat earlier = hall.seat(true, LOG);
        hall.nowNs = 2 * Hall.TIMEOUT_NS;
        later.election.tick(hall.nowNs);
        earlier.election.tick(hall.nowNs);
        assertThat(hall.settle()).doesNotContain("vote for 0").endsWith("1 leads epoch 5\n");
    }

    @Test
    void longerLogOfAnEarlierEpochLosesAndChangesNothing() {
        Hall.Seat behind = hall.seat(true, new LogEnd(3, 9000), Ballot.blank(4), false);
        hall.seat(true, LOG);

        assertThat(hall.timeOut(behind)).isEqualTo("1 would deny 0 in epoch 5\n");
        assertThat(behind.election.epoch()).isEqualTo(4);
    }

    @Test
    void nodeThatHearsItsLeaderDoesNotHelpToUnseatIt() {
        Hall.Seat flapping = hall.seat(true, LOG);
        Hall.Seat content = hall.seat(true, LOG);
        hall.nowNs = flapping.election.dueNs();
        content.election.onLeader(2, hall.nowNs);

        assertThat(hall.timeOut(flapping)).isEqualTo("1 would deny 0 in epoch 5\n");
    }

    @Test
    void voterThatWasHeldUpDoesNotTakeThatForItsLeadersSilence() {
        Hall.Seat flapping = hall.seat(true, LOG);
        Hall.Seat heldUp = hall.seat(true, LOG);
        heldUp.election.onLeader(2, hall.nowNs);
        hall.nowNs += 5 * Hall.TIMEOUT_NS;
        heldUp.election.onStall(5 * Hall.TIMEOUT_NS, hall.nowNs);

        assertThat(hall.timeOut(flapping)).isEqualTo("1 would deny 0 in epoch 5\n");

        hall.nowNs += Hall.TIMEOUT_NS;
        assertThat(hall.timeOut(flapping)).endsWith("0 leads epoch 5\n");
    }

    @Test
    void nodeThatWakesFromALongPauseStillWaitsForItsLeader() {
        Hall.Seat woken = hall.seat(true, LOG);
        hall.seat(true, LOG);
        woken.election.onLeader(2, hall.nowNs);
        hall.nowNs += 5 * Hall.TIMEOUT_NS;
        woken.election.onStall(5 * Hall.TIMEOUT_NS, hall.nowNs);

        woken.election.tick(hall.nowNs);
        assertThat(hall.settle()).isEmpty();

        assertThat(hall.timeOut(woken)).endsWith("0 leads epoch 5\n");
    }

    @Test
    void wipedNodeMakesNoMajorityWhileTheOtherHolderIsAway() {
        Hall.Seat stale = hall.seat(true, LOG);
        hall.seat(false, LogEnd.EMPTY);

        assertThat(hall.timeOut(stale)).isEqualTo("1 would grant 0 in epoch 5\n");
    }

    @Test
    void afterATotalPowerLossEveryNodeMustGrant() {
        Hall.Seat first = hall.seat(false, LOG);
        hall.seat(false, LOG);
        assertThat(hall.timeOut(first)).isEqualTo("1 would grant 0 in epoch 5\n");

        hall.seat(false, new LogEnd(4, 400));
        assertThat(hall.timeOut(first)).isEqualTo("""
                2 would grant 0 in epoch 5
                0 saves epoch 5, vote for 0
                1 saves epoch 5, vote for 0
                1 grants 0 in epoch 5
                2 saves epoch 5, vote for 0
                2 grants 0 in epoch 5
                1 still grants 0 in epoch 5
                2 still grants 0 in epoch 5
                0 leads epoch 5 unanimously
                """);
    }

    @Test
    void onlyAFounderStandsWithAnEmptyLog() {
        Hall.Seat unformatted = hall.seat(false, LogEnd.EMPTY);
        Hall.Seat founder = hall.seat(false, LogEnd.EMPTY, Ballot.blank(0), true);
        hall.seat(false, LogEnd.EMPTY, Ballot.blank(0), true);

        assertThat(hall.timeOut(unformatted)).isEmpty();
        assertThat(hall.timeOut(founder)).contains("1 leads epoch 1 unanimously\n");
    }

    @Test
    void savedVoteBindsToOneLifeOfOneCandidate() {
        Hall.Seat voter = hall.seat(true, LOG, new Ballot(5, 1, 101), false);

        voter.election.onVoteRequest(new VoteRequest(2, 102, 5, LOG, VoteRequest.Round.VOTE), 0);
        voter.election.onVoteRequest(new VoteRequest(1, 999, 5, LOG, VoteRequest.Round.VOTE), 0);
        voter.election.onVoteRequest(new VoteRequest(1, 101, 5, LOG, VoteRequest.Round.VOTE), 0);

        assertThat(hall.settle()).isEqualTo("""
                0 denies 2 in epoch 5
                0 denies 1 in epoch 5
                0 grants 1 in epoch 5
                """);
    }

    @Test
    void votesForAnEarlierLifeOrEpochOrForTheTrialDoNotElect() {
        Hall.Seat candidate = hall.seat(true, LOG);
        candidate.election.onTakeOver(0);

        candidate.election.onVote(grant(1, 101, 5, 999, 5, false), 0);
        candidate.election.onVote(grant(1, 101, 4, 100, 4, false), 0);
        candidate.election.onVote(grant(1, 101, 4, 100, 5, true), 0);
        assertThat(hall.settle()).isEqualTo("0 saves epoch 5, vote for 0\n");

        candidate.election.onVote(grant(1, 101, 5, 100, 5, false), 0);
        assertThat(hall.settle()).isEqualTo("0 leads epoch 5\n");
    }

    @Test
    void loneFounderAmongEmptyDisksStartsNothing() {
        Hall.Seat founder = hall.seat(false, LogEnd.EMPTY, Ballot.blank(0), true);
        hall.seat(false, LogEnd.EMPTY);
        hall.seat(false, LogEnd.EMPTY);

        assertThat(hall.timeOut(founder)).isEqualTo("1 would grant 0 in epoch 1\n2 would grant 0 in epoch 1\n");
    }

    @Test
    void everyVoteIsNotEnoughWhenMostDisksAreEmptyOrFormattedAgain() {
        Hall.Seat stale = hall.seat(true, LOG);
        hall.seat(false, LogEnd.EMPTY);
        hall.seat(false, LogEnd.EMPTY, Ballot.blank(0), true);

        assertThat(hall.timeOut(stale)).isEqualTo("1 would grant 0 in epoch 5\n2 would grant 0 in epoch 5\n");
    }

    @Test
    void voteOfAHostThatHasBeenReplacedMakesNoMajority() {
        Hall.Seat informed = hall.seat(true, LOG, afterAdmissionOf(1));
        hall.seat(true, LOG);

        assertThat(hall.timeOut(informed)).isEqualTo("1 would grant 0 in epoch 5\n");
    }

    @Test
    void hostThatHasBeenReplacedLearnsOfItFromTheVoteThatWouldHaveElectedIt() {
        Hall.Seat replaced = hall.seat(true, LOG);
        hall.seat(true, LOG, afterAdmissionOf(0));

        assertThat(hall.timeOut(replaced)).isEqualTo("1 would grant 0 in epoch 5\n0 is superseded\n0 saves epoch 4\n");
        assertThat(replaced.election.voter().state().disk()).isEqualTo(DiskState.LOST);
        assertThat(hall.timeOut(replaced)).isEqualTo("1 would grant 0 in epoch 5\n");
    }

    @Test
    void moveThatWasRolledBackBeforeItCountedLeavesNoMarkOnTheDiskThatWentOn() {
        LogEnd underLaterLeader = new LogEnd(5, 900);
        Hall.Seat kept = hall.seat(true, underLaterLeader);
        hall.seat(true, underLaterLeader, afterAdmissionOf(0).with(Ballot.blank(5)));

        assertThat(hall.timeOut(kept)).contains("0 is superseded");
        assertThat(kept.election.voter().state().disk()).isEqualTo(DiskState.INTACT);
    }

    @Test
    void markOfALogThatBrokeOffBecomesFinalOnceALeaderIsHeard() {
        Hall.Seat voter = hall.seat(
                false,
                LOG,
                HardState.blank(DiskState.LOST).with(new Ballot(5, 1, 0)).withUnreadableEnd(900));

        voter.election.onLeader(1, 0);
        voter.election.onHeartbeat(CrashVector.NONE, 800, 0);

        assertThat(voter.election.voter().state().unreadableEnd()).isZero();
    }

    @Test
    void recoveringNodeThatFollowsALeaderCastsNoFurtherVoteInThatEpoch() {
        Hall.Seat voter = hall.seat(false, LogEnd.EMPTY, new Ballot(5, 2, 102), false);
        voter.election.onLeader(1, 0);
        voter.election.onHeartbeat(CrashVector.NONE, 800, 0);
        hall.settle();

        Hall.Seat restarted =
                hall.seat(true, LogEnd.EMPTY, voter.election.voter().state());
        restarted.election.onVoteRequest(new VoteRequest(2, 102, 5, LOG, VoteRequest.Round.VOTE), 0);

        assertThat(hall.settle()).isEqualTo("1 denies 2 in epoch 5\n");
    }

    @Test
    void onlyALogThatReachesTheStartOfItsHistoryStands() {
        History history =
                new History(List.of(new History.Jump(LOG.position(), 3, 1L << 44)), LOG.epoch(), LOG.position());
        HardState founded =
                HardState.blank(DiskState.INTACT).with(Ballot.blank(4)).in(history, DiskState.INTACT);
        Hall.Seat shorter = hall.seat(true, new LogEnd(4, 400), founded);
        hall.seat(true, LogEnd.EMPTY, founded);
        assertThat(hall.timeOut(shorter)).isEmpty();

        assertThat(hall.timeOut(hall.seat(true, LOG, founded))).endsWith("2 leads epoch 100000001\n");
    }

    @Test
    void earlyVoterThatHasSinceFollowedAnotherSpoilsAUnanimousElection() {
        Hall.Seat candidate = hall.seat(true, LOG);
        Hall.Seat early = hall.seat(false, LOG);
        candidate.election.onTakeOver(0);
        assertThat(hall.settle()).endsWith("1 grants 0 in epoch 5\n");
        early.election.onLeader(2, 0);

        hall.seat(false, LogEnd.EMPTY);

        assertThat(hall.timeOut(candidate))
                .contains("2 grants 0 in epoch 5", "1 now denies 0")
                .doesNotContain("leads");
    }

    @Test
    void onlyTheLifeThatVotedCanConfirm() {
        Hall.Seat candidate = hall.seat(true, LOG);
        candidate.election.onTakeOver(0);
        hall.settle();
        recoveringVoterGrants(candidate, 1, 101, VoteRequest.Round.VOTE);
        recoveringVoterGrants(candidate, 2, 102, VoteRequest.Round.VOTE);
        recoveringVoterGrants(candidate, 1, 101, VoteRequest.Round.CONFIRMATION);

        recoveringVoterGrants(candidate, 2, 102, VoteRequest.Round.VOTE);
        recoveringVoterGrants(candidate, 2, 999, VoteRequest.Round.CONFIRMATION);
        assertThat(hall.settle()).isEmpty();

        recoveringVoterGrants(candidate, 2, 102, VoteRequest.Round.CONFIRMATION);
        assertThat(hall.settle()).isEqualTo("0 leads epoch 5 unanimously\n");
    }

    private static void recoveringVoterGrants(Hall.Seat candidate, int voter, long life, VoteRequest.Round round) {
        candidate.election.onVote(
                new Vote(voter, life, 5, false, 100, 5, round, true, CrashVector.NONE, DiskState.INTACT), 0);
    }

    private static HardState afterAdmissionOf(int node) {
        return HardState.blank(DiskState.INTACT).with(Ballot.blank(4)).with(CrashVector.NONE.withNext(node, 4));
    }

    private static Vote grant(int voter, long incarnation, int epoch, long candidate, int askedEpoch, boolean trial) {
        return new Vote(
                voter,
                incarnation,
                epoch,
                true,
                candidate,
                askedEpoch,
                trial ? VoteRequest.Round.TRIAL : VoteRequest.Round.VOTE,
                true,
                CrashVector.NONE,
                DiskState.INTACT);
    }

    @Test
    void standbyWithTheLatestLogDoesNotBlockAUnanimousElectionThatItCannotWin() {
        Hall.Seat candidate = hall.seat(false, LOG);
        hall.seat(false, LOG);
        seatStandbyThatIsAheadAndLacksItsPromotion();

        assertThat(hall.timeOut(candidate)).contains("0 leads epoch 5");
    }

    @Test
    void standbyThatYieldsToAnEarlierLogMakesNoMajority() {
        Hall.Seat candidate = hall.seat(true, LOG);
        hall.seat(true, new LogEnd(LOG.epoch(), LOG.position() + 8));
        seatStandbyThatIsAheadAndLacksItsPromotion();

        assertThat(hall.timeOut(candidate)).isEqualTo("1 would deny 0 in epoch 5\n2 would grant 0 in epoch 5\n");
    }

    private void seatStandbyThatIsAheadAndLacksItsPromotion() {
        MemberList list = MemberList.ofFounders(3).with(new MemberList.Member(2, false, ""));
        HardState state = HardState.blank(DiskState.INTACT).with(Ballot.blank(LOG.epoch()));
        hall.seat(true, new LogEnd(LOG.epoch(), LOG.position() + 8), state, new Membership(list));
    }
}
