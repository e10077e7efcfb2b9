package io.kestrel.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LoggedTimeTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void readingThatWasCutOffDoesNotOutlastTheNextGap(boolean cutMarkerFollowedAGap) {
        LoggedTime log = new LoggedTime();
        log.onMarker(0, 1, 100, true);
        log.onMarker(1000, 1, 514, cutMarkerFollowedAGap);
        log.truncate(1000);

        log.onMarker(1000, 3, 285, true);

        assertThat(log.lastNs()).isEqualTo(285);
    }
}
