package io.kestrel.sim.seeds;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.sim.world.Violation;
import io.kestrel.sim.world.World;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Gives a scripted test its world, and takes note of the limits of speed that the test misses on that world's seed. */
public final class Seeds {
    static final String SEED_PROPERTY = "rig.seed";
    static final ScopedValue<Run> RUN = ScopedValue.newInstance();

    /** One seed of a test that is {@link OnManySeeds}. */
    record Run(long seed, List<AssertionError> missedLimits, Set<Long> defaultSeeds) {
        Run(long seed) {
            this(seed, new ArrayList<>(), new HashSet<>());
        }

        /** Whether the test would have this seed if it ran on only one. */
        boolean isDefault() {
            return defaultSeeds.contains(seed);
        }

        boolean isSlow() {
            return !missedLimits.isEmpty();
        }
    }

    private Seeds() {}

    /** The default seed applies unless the test is {@link OnManySeeds} or {@code -Drig.seed} is set. {@code -Dsim.trace=true} prints the trace. */
    public static World newWorld(long defaultSeed) {
        long seed = Long.getLong(SEED_PROPERTY, defaultSeed);
        if (RUN.isBound()) {
            seed = RUN.get().seed;
            RUN.get().defaultSeeds.add(defaultSeed);
        }
        return new World(seed, Boolean.getBoolean("sim.trace") ? System.err::println : null);
    }

    /** Runs a test, which must make its own fixture, on that seed. For one that is too large for {@link OnManySeeds}. */
    public static void runOn(long seed, Runnable test) {
        Run run = new Run(seed);
        ScopedValue.where(RUN, run).run(test);
        if (run.isSlow()) {
            throw run.missedLimits().getFirst();
        }
    }

    /** Checks a limit of speed. Under {@link OnManySeeds} the test goes on after a miss, so that its later checks of safety still run. */
    public static void speed(Runnable assertion) {
        try {
            assertion.run();
        } catch (AssertionError missed) {
            if (missed instanceof Violation || !RUN.isBound()) {
                throw missed;
            }
            RUN.get().missedLimits.add(missed);
        }
    }

    /** Checks how much got done. Missing the aim is a matter of {@link #speed}, but no seed is excused for half of it or less. */
    public static void progress(long done, long aim) {
        assertThat(done).as("half of the aim of %d", aim).isGreaterThan(aim / 2);
        speed(() -> assertThat(done).isGreaterThan(aim));
    }
}
