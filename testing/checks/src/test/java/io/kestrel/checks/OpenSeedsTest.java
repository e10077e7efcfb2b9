package io.kestrel.checks;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.sim.Simulation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Seeds whose failures are not yet traced. A change of timing can hide them, so script each before changing the system. */
class OpenSeedsTest {
    @ParameterizedTest
    @ValueSource(longs = {3001308, 3003752, 3004404})
    @KnownIssue("wrong-180")
    void subscriberIsToldBeforeItGetsAStaleMessage(long seed) {
        assertThat(Simulation.run(seed, null).violation()).isNull();
    }

    @Test
    @KnownIssue("wrong-181")
    void subscriberIsNotToldThatItFellBehindAtARecentMessage() {
        assertThat(Simulation.run(3007654, null).violation()).isNull();
    }
}
