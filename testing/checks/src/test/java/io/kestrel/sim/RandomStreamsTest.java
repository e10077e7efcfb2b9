package io.kestrel.sim;

import static io.kestrel.sim.world.World.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.sim.world.Program;
import io.kestrel.sim.world.World;
import io.kestrel.transport.Network;
import io.kestrel.transport.Worker;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Each part of the simulator has its own random numbers, so a seed keeps its meaning when the code grows. */
class RandomStreamsTest {
    private static final String NEW_WORKER = "new-worker";

    @Test
    void streamDependsOnlyOnTheSeedItsNameAndItsPlaceAmongNamesakes() {
        World busy = new World(1, null);
        busy.stream("other").nextLong();
        long first = busy.stream("drive").nextLong();

        assertThat(new World(1, null).stream("drive").nextLong()).isEqualTo(first);
        assertThat(new World(2, null).stream("drive").nextLong()).isNotEqualTo(first);
        assertThat(new World(1, null).stream("link").nextLong()).isNotEqualTo(first);
        assertThat(busy.stream("drive").nextLong()).isNotEqualTo(first);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void newWorkerThatOnlyDrawsNumbersChangesNoLineOfTheTrace(long seed) {
        List<String> trace =
                traceWithNewWorker(seed, node -> node.host().random().nextLong());

        assertThat(trace).filteredOn(line -> !line.contains(NEW_WORKER)).isEqualTo(trace(seed));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void newWorkerThatDelaysTheOthersChangesNeitherWhichFaultsAreDealtNorWhen(long seed) {
        List<String> usual = trace(seed);
        List<String> delayed = traceWithNewWorker(seed, node -> node.tasks().forEach(task -> task.hold(MS / 10)));

        assertThat(delayed).isNotEqualTo(usual);
        assertThat(faultSchedule(delayed)).isNotEmpty().isEqualTo(faultSchedule(usual));
    }

    static LongStream seeds() {
        return LongStream.rangeClosed(1, 30);
    }

    private static List<String> faultSchedule(List<String> trace) {
        return trace.stream()
                .filter(line -> line.contains(" faults: ") || line.contains(" deals "))
                .toList();
    }

    private static List<String> trace(long seed) {
        List<String> lines = new ArrayList<>();
        Simulation.run(seed, lines::add);
        return lines;
    }

    /** Also draws from the test's own stream, which must move nothing either. */
    private static List<String> traceWithNewWorker(long seed, Consumer<Program> work) {
        List<String> lines = new ArrayList<>();
        Simulation.Result result = Simulation.run(seed, lines::add, venue -> {
            venue.world.random().nextLong();
            keepAddingWorkers(venue, work);
        });
        assertThat(result.violation()).isNull();
        return lines;
    }

    private static void keepAddingWorkers(Venue venue, Consumer<Program> work) {
        venue.members.stream()
                .filter(Member::isRunning)
                .map(Member::program)
                .filter(node ->
                        node.tasks().stream().noneMatch(task -> task.name().equals(NEW_WORKER)))
                .forEach(node -> node.run(
                        new NewWorker(NEW_WORKER, node.host().networks().get(), () -> work.accept(node))));
        venue.world.after(MS, () -> keepAddingWorkers(venue, work));
    }

    private record NewWorker(String name, Network network, Runnable work) implements Worker {
        @Override
        public int doWork() {
            work.run();
            return 0;
        }

        @Override
        public long patienceNs() {
            return MS;
        }
    }
}
