package io.kestrel.sim;

import io.kestrel.sim.world.TraceLogging;
import io.kestrel.sim.world.World;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Plays {@link Forks} without the run before it. {@code -Dfork.seeds} sets how many, and {@code -Dfork.seed} traces
 * one.
 */
@Tag("slow")
class RandomForksTest {
    private static final Long ONLY_SEED = Long.getLong("fork.seed");

    static LongStream seeds() {
        return ONLY_SEED != null
                ? LongStream.of(ONLY_SEED)
                : LongStream.rangeClosed(1, Long.getLong("fork.seeds", 100));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void survivorsOfAForkDestroyNoneOfTheirCommittedBytes(long seed) {
        World world = new World(seed, ONLY_SEED != null ? System.err::println : null);
        TraceLogging.sendTo(world);

        Forks.play(world);
    }
}
