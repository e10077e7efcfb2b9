package io.kestrel.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Node 0 leads three, and its marker ends at 100. A follower's first life is its number, and later ones are higher. */
class QuorumTest {
    private Quorum quorum = lead(null);
    private long clockNs;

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
    void unanimousVotersAreAdmittedAtTheFirstMarkerButOnlyInTheLifeThatVoted() {
        quorum = lead(new long[] {0, 1, 2});
        report(1, 1, false, 0);
        report(2, 22, false, 0);

        assertThat(IntStream.range(0, 3).mapToLong(quorum::admitAt)).containsExactly(100L, 100L, Quorum.UNSET);
    }

    @Test
    void leaderIsConfirmedOnlyAsOfTheHeartbeatThatAMajorityInGoodStandingEchoed() {
        quorum.onOwnProgress(true, 100);
        quorum.onReport(1, 1, true, 100, 40, 90);
        quorum.onReport(2, 2, false, 100, 80, 90);

        assertThat(quorum.confirmedNs(90)).isEqualTo(40);
    }

    private static Quorum lead(long[] unanimous) {
        Quorum fresh = new Quorum(0, 3, unanimous, 0);
        fresh.onMarker(100);
        return fresh;
    }

    private void report(int node, long incarnation, boolean standing, long durable) {
        clockNs++;
        quorum.onReport(node, incarnation, standing, durable, clockNs, clockNs);
    }
}
