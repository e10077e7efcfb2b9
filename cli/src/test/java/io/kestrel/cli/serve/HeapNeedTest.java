package io.kestrel.cli.serve;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.client.Settings;
import io.kestrel.log.Budget;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HeapNeedTest {
    @ParameterizedTest
    @CsvSource({"NODE, 528, 13312", "NODE, 298, 4096", "RELAY, 528, 38912"})
    void mostSessionsThatAHeapHoldsLeaveRoomForLargeFilters(HeapNeed need, long heapMib, int sessions) {
        assertThat(start(need, heapMib, sessions).unreservedBytes()).isEqualTo(32 << 20);
    }

    @ParameterizedTest
    @CsvSource({"NODE, 665, 22080", "NODE, 2048, 110592", "RELAY, 528, 42598"})
    void mostSessionsThatTheReleaseBeforeAcceptedStillStartButNoMore(HeapNeed need, long heapMib, int sessions) {
        assertThat(start(need, heapMib, sessions).unreservedBytes()).isPositive();
        assertThatThrownBy(() -> start(need, heapMib, sessions + 1)).hasMessageContaining("-Xmx");
    }

    private static Budget start(HeapNeed need, long heapMib, int sessions) {
        Budget budget = new Budget(heapMib << 20);
        need.reserve(Settings.defaults(1).toBuilder().maxSessions(sessions).build(), budget);
        return budget;
    }
}
