package io.kestrel.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Node 0 leads three, and its marker ends at 100. A follower's first life is its number, and later ones are higher. */
class QuorumTest {
    private Quorum quorum = lead(null);
    private long clockNs;
    private long latestNumber;

    @Test
    void earlierEpochsAreCommittedOnlyTogetherWithTheMarker() {
        quorum.onOwnProgress(true, 100);
        report(1, 1, true, 96);
        assertThat(quorum.commit()).isNegative();

        report(1, 1, true, 100);
        assertThat(quorum.commit()).isEqualTo(100);
    }

    @Test
    void followersCommitWithoutTheLeadersDisk() {
        quorum.onOwnProgress(true, 0);
        report(1, 1, true, 300);
        report(2, 2, true, 200);

        assertThat(quorum.commit()).isEqualTo(200);
    }

    @Test
    void recoveringNodeIsAdmittedOnlyAtAFreshMarkerThatCommitsWithoutIt() {
        quorum.onOwnProgress(true, 500);
        report(1, 1, true, 100);
        report(2, 2, false, 100);
        assertThat(quorum.needsMarker()).isTrue();

        quorum.onMarker(500);
        report(2, 2, false, 500);
        report(1, 1, true, 100);
        assertThat(quorum.commit()).isEqualTo(100);
        assertThat(quorum.admitAt(2)).isEqualTo(Quorum.UNSET);

        report(1, 1, true, 500);
        assertThat(quorum.commit()).isEqualTo(500);
        assertThat(quorum.admitAt(2)).isEqualTo(500);

        report(2, 22, false, 500);
        assertThat(quorum.admitAt(2)).as("restarted again").isEqualTo(Quorum.UNSET);
        assertThat(quorum.needsMarker()).isTrue();
    }

    @Test
    void restartForgetsWhatTheNodeHadReportedAndItsOldReportsAreIgnored() {
        report(1, 1, true, 300);
        long oldEchoNs = clockNs;
        report(1, 11, false, 0);

        quorum.onReport(1, 1, true, 300, oldEchoNs, clockNs);
        quorum.onOwnProgress(true, 300);
        assertThat(quorum.commit()).isNegative();
    }

    @Test
    void unanimousVotersAreAdmittedAtTheFirstMarkerOnlyOnceEveryLifeThatVotedHasAnswered() {
        quorum = lead(new long[] {0, 1, 2});
        number(0);
        report(1, 1, false, 100);
        report(1, 1, false, 100);
        assertThat(admissions()).as("node 2 may have gone on to a later epoch").containsOnly(Quorum.UNSET);

        report(2, 2, false, 0);
        report(2, 2, false, 0);
        report(1, 1, false, 100);
        assertThat(admissions()).containsExactly(100L, 100L, 100L);

        report(2, 22, false, 0);
        assertThat(admissions()).as("only in the life that voted").containsExactly(100L, 100L, Quorum.UNSET);
    }

    @Test
    void laterLifeOfAVoterConfirmsNoUnanimousElection() {
        quorum = lead(new long[] {0, 1, 2});
        number(0);
        for (int round = 0; round < 3; round++) {
            report(1, 1, false, 100);
            report(2, 22, false, 100);
        }

        assertThat(admissions()).containsOnly(Quorum.UNSET);
    }

    @Test
    void recoveringNodeIsNotAdmittedUntilAMajorityWithoutItHasSavedItsNumber() {
        quorum.onOwnProgress(true, 500);
        report(2, 2, false, 100);
        quorum.onMarker(500);
        report(2, 2, false, 500);
        quorum.onReport(1, 1, true, 500, ++clockNs, clockNs);
        assertThat(quorum.commit()).isEqualTo(500);
        assertThat(quorum.admitAt(2)).isEqualTo(Quorum.UNSET);

        quorum.onSaved(1, 1, latestNumber);
        assertThat(quorum.admitAt(2)).isEqualTo(500);
    }

    @Test
    void admissionThatNeedsAnUnconfirmedSaverIsProvisional() {
        quorum = new Quorum(0, new Membership(5), null, 0);
        quorum.onMarker(100);
        quorum.onOwnProgress(true, 500);
        report(3, 33, false, 100);
        quorum.onMarker(500);
        report(1, 1, true, 500);
        report(2, 2, true, 500);
        quorum.onVouching(2, 2, Vouching.UNCONFIRMED);
        assertThat(quorum.commit()).isEqualTo(500);

        assertThat(quorum.admitAt(3)).isEqualTo(500);
        assertThat(quorum.isProvisional(3)).isTrue();
    }

    @Test
    void leaderIsConfirmedOnlyAsOfTheHeartbeatThatAMajorityInGoodStandingEchoed() {
        quorum.onOwnProgress(true, 100);
        quorum.onReport(1, 1, true, 100, 40, 90);
        quorum.onReport(2, 2, false, 100, 80, 90);

        assertThat(quorum.confirmedNs(90)).isEqualTo(40);
    }

    private static Quorum lead(long[] unanimous) {
        Quorum fresh = new Quorum(0, new Membership(3), unanimous, 0);
        fresh.onMarker(100);
        return fresh;
    }

    private List<Long> admissions() {
        return IntStream.range(0, 3).mapToObj(quorum::admitAt).toList();
    }

    /** The leader numbers an admission, if one is needed, and saves the number. */
    private void number(int node) {
        if (quorum.needsNumber(node)) {
            quorum.onNumbered(node, ++latestNumber);
            quorum.onSaved(0, 0, latestNumber);
        }
    }

    /** The report answers a heartbeat that had every number so far. */
    private void report(int node, long incarnation, boolean standing, long durable) {
        clockNs++;
        quorum.onReport(node, incarnation, standing, durable, clockNs, clockNs);
        quorum.onSaved(node, incarnation, latestNumber);
        number(node);
    }
}
