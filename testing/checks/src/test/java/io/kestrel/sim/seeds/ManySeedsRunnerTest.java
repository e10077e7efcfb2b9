package io.kestrel.sim.seeds;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.sim.world.Violation;
import io.kestrel.sim.world.World;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;

class ManySeedsRunnerTest {
    @OnManySeeds(seeds = 4, fastOn = 3)
    private interface ThreeOfFour {}

    private static final OnManySeeds RULE = ThreeOfFour.class.getAnnotation(OnManySeeds.class);

    private final Set<Long> seedsRun = ConcurrentHashMap.newKeySet();

    @Test
    void eachSeedGetsItsOwnWorld() {
        ManySeedsRunner.run(
                RULE,
                true,
                () -> assertThat(Seeds.newWorld(0).random().nextLong())
                        .isEqualTo(new World(seed(), null).random().nextLong()));

        assertThat(seedsRun).containsExactlyInAnyOrder(1L, 2L, 3L, 4L);
    }

    @Test
    void testFailsOnlyIfItIsSlowOnMoreSeedsThanStated() {
        assertThat(ManySeedsRunner.run(RULE, true, slowOn(2L))).containsExactly(2L);
        assertThatThrownBy(() -> ManySeedsRunner.run(RULE, true, slowOn(2L, 4L)))
                .hasMessageContaining("[2, 4]");
    }

    @Test
    void fixturesDefaultSeedIsNeverExcused() {
        Runnable test = () -> {
            Seeds.newWorld(2);
            slowOn(2L).run();
        };

        assertThatThrownBy(() -> ManySeedsRunner.run(RULE, true, test)).hasMessageContaining("[2]");
    }

    @Test
    void otherAssertionFailsTheTestOnOneSeedEvenAfterAMissedLimit() {
        Runnable test = () -> {
            slowOn(3L).run();
            assertThat(seed()).isNotEqualTo(3);
        };

        assertThatThrownBy(() -> ManySeedsRunner.run(RULE, true, test)).hasMessageContaining("-Drig.seed=3");
    }

    @Test
    void brokenPromiseNeverCountsAsSlowness() {
        Runnable test = () -> Seeds.speed(() -> {
            if (seed() == 3) {
                throw new Violation("a message is lost");
            }
        });

        assertThatThrownBy(() -> ManySeedsRunner.run(RULE, true, test)).hasMessageContaining("a message is lost");
    }

    @Test
    void quickRunTriesTheOtherSeedsOnlyIfTheFirstIsSlow() {
        assertThat(ManySeedsRunner.run(RULE, false, slowOn(2L))).isEmpty();
        assertThat(seedsRun).containsExactly(1L);

        assertThat(ManySeedsRunner.run(RULE, false, slowOn(1L))).containsExactly(1L);
        assertThat(seedsRun).hasSize(4);
    }

    private Runnable slowOn(Long... seeds) {
        return () -> Seeds.speed(() -> assertThat(seeds).doesNotContain(seed()));
    }

    private long seed() {
        seedsRun.add(Seeds.RUN.get().seed());
        return Seeds.RUN.get().seed();
    }
}
