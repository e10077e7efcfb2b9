package io.kestrel.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.consensus.FollowerProgress.State;
import org.junit.jupiter.api.Test;

class FollowerProgressTest {
    private final Quorum quorum = new Quorum(0, new Membership(4), null, 0);
    private final FollowerProgress progress = quorum.progress(1);

    @Test
    void aLateReportTakesNoProgressBack() {
        assertThat(progress.state()).isEqualTo(State.UNHEARD);
        quorum.onReport(1, 7, false, 100, 10, 10);
        assertThat(progress.state()).isEqualTo(State.RECOVERING);
        quorum.onReport(1, 7, true, 200, 20, 20);

        quorum.onReport(1, 7, false, 100, 10, 30);

        assertThat(progress.state()).isEqualTo(State.IN_STANDING);
        assertThat(progress.durable()).isEqualTo(200);
    }

    @Test
    void aRestartedNodeRecoversWhateverItsEarlierIncarnationReports() {
        quorum.onReport(1, 7, true, 200, 20, 20);

        quorum.onReport(1, 9, false, 0, 30, 30);
        quorum.onReport(1, 7, true, 300, 20, 40);

        assertThat(progress.state()).isEqualTo(State.RECOVERING);
        assertThat(progress.durable()).isZero();
    }

    @Test
    void aCommitNeedsThreeNodesOfFour() {
        quorum.onMarker(100);
        quorum.onOwnProgress(true, 300);
        quorum.onReport(1, 7, true, 300, 10, 10);
        assertThat(quorum.commit()).isNegative();

        quorum.onReport(2, 7, true, 200, 10, 10);

        assertThat(quorum.commit()).isEqualTo(200);
    }
}
