package io.kestrel.checks;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.sim.Simulation;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Seeds whose failures are not yet traced. A change of timing can hide them, so script each before changing the system. */
class OpenSeedsTest {
    @ParameterizedTest
    @ValueSource(longs = {6003674, 6006693})
    @KnownIssue("hang-183")
    void clusterElectsALeaderOnceAllVotersHaveRestartedAfterAChangeOfMembers(long seed) {
        assertThat(Simulation.run(seed, null).violation()).isNull();
    }
}
