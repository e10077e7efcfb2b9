package io.kestrel.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.checks.KnownIssue;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
@Order(0)
class SimulationTest {
    private static final int SHORT_SHARE = 500;
    private static final int STRICT_SEEDS = 100;

    @Test
    void theFirstSeedsKeepEveryPromise() {
        assertThat(failuresOf(LongStream.rangeClosed(1, SHORT_SHARE))).isEmpty();
    }

    @Test
    void seedsThatOnceFailedKeepEveryPromise() throws IOException {
        assertThat(failuresOf(listedSeeds(false))).isEmpty();
    }

    @Test
    @KnownIssue(value = "other-843", mayPass = true)
    void seedsWhoseFailureIsNotMendedKeepEveryPromise() throws IOException {
        assertThat(failuresOf(listedSeeds(true))).isEmpty();
    }

    /** The other random runs excuse a notice that is early by no more than the network's delay and the clocks' drift. */
    @Test
    @KnownIssue(value = "wrong-870", mayPass = true)
    void noSubscriberIsToldEarlyThatItFellBehind() {
        for (long seed = 1; seed <= STRICT_SEEDS; seed++) {
            Simulation.Result result = Simulation.run(seed, null, venue -> venue.commits.excuseNoEarlyNotice());

            assertThat(String.valueOf(result.violation()))
                    .as("seed %d", seed)
                    .doesNotContain("was told that it fell behind");
        }
    }

    @Test
    void aSeedRepeatsExactlyWhetherOrNotItIsTraced() {
        for (long seed = 1; seed <= 10; seed++) {
            List<String> first = new ArrayList<>();
            List<String> second = new ArrayList<>();
            long hash = Simulation.run(seed, null).hash();

            assertThat(Simulation.run(seed, first::add).hash()).isEqualTo(hash);
            assertThat(Simulation.run(seed, second::add).hash()).isEqualTo(hash);
            assertThat(second).isNotEmpty().isEqualTo(first);
            assertThat(Simulation.run(seed + 1, null).hash()).isNotEqualTo(hash);
        }
    }

    private static LongStream listedSeeds(boolean areOpen) throws IOException {
        try (InputStream file = SimulationTest.class.getResourceAsStream("/failed-seeds.txt")) {
            return new String(file.readAllBytes(), StandardCharsets.UTF_8)
                    .lines()
                    .filter(line -> !line.isBlank() && !line.startsWith("#"))
                    .filter(line -> line.contains(" open: ") == areOpen)
                    .mapToLong(line -> Long.parseLong(line.split(" ")[0]));
        }
    }

    private static List<String> failuresOf(LongStream seeds) {
        int threads = Runtime.getRuntime().availableProcessors();
        return Campaign.run(seeds, threads, null, result -> {}).failures().stream()
                .map(result -> "./kestrel sim --seed " + result.seed() + " --trace: " + result.violation())
                .toList();
    }
}
