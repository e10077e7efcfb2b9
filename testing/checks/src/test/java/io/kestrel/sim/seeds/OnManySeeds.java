package io.kestrel.sim.seeds;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Runs a test, or each test of a class, on the seeds from 1 upward. Assertions inside {@link Seeds#speed} must hold on the
 * stated share of them, which must include the fixture's default seed. Everything else must hold on all. Each seed gets a new
 * instance of the class, which must set itself up in its constructor or in the test.
 *
 * <p>The full build sets {@code -Dsim.allSeeds=true}. Without that, the other seeds run only if the first one's speed is not
 * as expected. {@code -Drig.seed=N} runs that seed alone, and fails if it is slow.
 */
@Target({ElementType.TYPE, ElementType.METHOD})
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(ManySeedsRunner.class)
public @interface OnManySeeds {
    int seeds() default 16;

    /** On how many of the seeds every limit of speed must hold. */
    int fastOn() default 14;

    /** Only for a test that guards a known issue against further decline, beside one that is expected to fail. */
    boolean excusesDefaultSeed() default false;

    /** For the test of a known issue, whose first seed is expected to be slow. */
    boolean expectsSlow() default false;
}
