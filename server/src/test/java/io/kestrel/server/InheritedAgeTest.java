package io.kestrel.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.log.CommitTimes;
import org.junit.jupiter.api.Test;

class InheritedAgeTest {
    private static final long SECOND = 1_000_000_000;

    @Test
    void whatALeaderAppendedWithoutEverCommittingIsNotDatedByWhatItHadReceived() {
        InheritedAge age = new InheritedAge(0, 0, 0);
        CommitTimes times = new CommitTimes();
        age.onReceived(1000, true, SECOND);
        age.onElected(1000);
        age.onElected(2000);

        age.date(times, 0, 5 * SECOND);

        assertThat(times.end()).isEqualTo(1000);
        assertThat(times.newestNs()).isEqualTo(SECOND);
    }
}
