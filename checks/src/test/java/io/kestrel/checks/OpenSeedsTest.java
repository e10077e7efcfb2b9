package io.kestrel.checks;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.sim.Simulation;
import org.junit.jupiter.api.Test;

/** Failures that only a seed shows so far. Any change to the random draws may hide them. */
class OpenSeedsTest {
    @KnownIssue("hang-141")
    @Test
    void followerThatCopiesAfreshCatchesUp() {
        assertThat(Simulation.run(963024204, null).violation()).isNull();
    }
}
