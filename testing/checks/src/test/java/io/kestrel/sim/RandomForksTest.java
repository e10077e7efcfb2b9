package io.kestrel.sim;

import io.kestrel.checks.KnownIssue;
import io.kestrel.sim.world.TraceLogging;
import io.kestrel.sim.world.World;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Plays {@link Forks} without the run before it. {@code -Dfork.seeds} sets how many, and {@code -Dfork.seed} traces
 * one.
 */
@Tag("slow")
class RandomForksTest {
    private static final Long ONLY_SEED = Long.getLong("fork.seed");
    /** In these, a survivor that had set its log aside was out of room, and took the fork's order. */
    private static final List<Long> LOSS_883 = List.of(7_100_091L, 7_100_800L, 7_100_916L);

    static LongStream seeds() {
        return ONLY_SEED != null
                ? LongStream.of(ONLY_SEED)
                : LongStream.concat(
                        LongStream.rangeClosed(1, Long.getLong("fork.seeds", 100)),
                        LOSS_883.stream().mapToLong(seed -> seed));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void survivorsOfAForkDestroyNoneOfTheirCommittedBytes(long seed) {
        Forks.play(worldOf(seed));
    }

    /** About one fork in a thousand fails this. {@code ExpiryBesideForkTest} shows the bug in every run. */
    @Test
    @KnownIssue(value = "loss-883", mayPass = true)
    void forksOrderDeletesNothingThatASurvivorHasLeftToTheColdTier() {
        seeds().forEach(seed -> Forks.playStrictly(worldOf(seed)));
    }

    private static World worldOf(long seed) {
        World world = new World(seed, ONLY_SEED != null ? System.err::println : null);
        TraceLogging.sendTo(world);
        return world;
    }
}
