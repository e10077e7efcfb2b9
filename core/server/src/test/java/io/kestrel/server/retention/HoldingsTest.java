package io.kestrel.server.retention;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HoldingsTest {
    @Test
    void rangeCountsIfOthersJoinItToTheStreamInWhateverOrderTheyCome() {
        assertThat(new Holdings().add(0, 20).add(20, 35).add(30, 60).start(50)).isZero();
        assertThat(new Holdings().add(30, 60).add(20, 35).add(0, 20).start(50)).isZero();
    }

    @Test
    void rangesThatJoinOnlyEachOtherAreNoStart() {
        assertThat(new Holdings().add(0, 20).add(10, 29).add(30, 60).start(50)).isEqualTo(30);
        assertThat(new Holdings().add(0, 20).add(10, 29).start(50)).isEqualTo(Holdings.NO_BOUND);
    }

    @Test
    void anyNumberOfRangesIsJoined() {
        Holdings held = new Holdings();
        for (int from = 0; from < 100; from++) {
            held.add(from, from + 1);
        }

        assertThat(held.start(100)).isZero();
        assertThat(held.clear().start(100)).isEqualTo(Holdings.NO_BOUND);
    }
}
