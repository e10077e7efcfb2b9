package io.kestrel.sim;

import io.kestrel.sim.world.Violation;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Many seeds, run side by side, and what they reached between them. */
public final class Campaign {
    /** From this many seeds on, a path that none of them took is a failure. */
    public static final int LONG_RUN_SEEDS = 1000;

    /** A thousand times what a seed takes. */
    private static final long HANG_SECONDS = 100;

    private final List<Simulation.Result> failures = new ArrayList<>();
    private final Map<String, Reach> paths = new LinkedHashMap<>();
    private long seeds;
    private long virtualNs;

    /** How often a path was taken in all, and in how many seeds. */
    public record Reach(long times, long seeds) {}

    private Campaign() {}

    /** The listener is told of each result, one at a time and in any order. */
    public static Campaign run(
            LongStream seeds, int threads, Consumer<String> trace, Consumer<Simulation.Result> listener) {
        Campaign campaign = new Campaign();
        long[] all = seeds.toArray();
        AtomicInteger next = new AtomicInteger();
        Runnable share = () -> {
            for (int i = next.getAndIncrement(); i < all.length; i = next.getAndIncrement()) {
                campaign.add(runWatched(all[i], trace), listener);
            }
        };
        IntStream.range(0, threads)
                .mapToObj(i ->
                        CompletableFuture.runAsync(share, Thread.ofPlatform().daemon()::start))
                .toList()
                .forEach(CompletableFuture::join);
        campaign.failures.sort(Comparator.comparingLong(Simulation.Result::seed));
        return campaign;
    }

    public long seeds() {
        return seeds;
    }

    public long virtualNs() {
        return virtualNs;
    }

    public List<Simulation.Result> failures() {
        return failures;
    }

    public Map<String, Reach> paths() {
        return paths;
    }

    /** The paths that a run of this length should have taken, but did not. */
    public List<String> missedPaths() {
        return paths.keySet().stream()
                .filter(path -> seeds >= LONG_RUN_SEEDS && paths.get(path).times == 0)
                .toList();
    }

    /** Virtual time cannot catch a worker that never returns, so the real clock must. Its thread is left spinning. */
    private static Simulation.Result runWatched(long seed, Consumer<String> trace) {
        CompletableFuture<Simulation.Result> result = new CompletableFuture<>();
        Thread thread = Thread.ofPlatform()
                .daemon()
                .uncaughtExceptionHandler((_, failure) -> result.completeExceptionally(failure))
                .start(() -> result.complete(Simulation.run(seed, trace)));
        watch(thread, result, -1, 0);
        return result.exceptionally(failure -> {
                    StackTraceElement[] stack = thread.getStackTrace();
                    Violation violation = stack.length == 0 || !(failure instanceof TimeoutException)
                            ? new Violation(failure, "the run")
                            : new Violation("the run hangs in %s", stack[0]);
                    return new Simulation.Result(seed, violation, 0, 0, Map.of());
                })
                .join();
    }

    /** A run hangs once its thread has computed for that long, or not at all for that long, or is twice found asleep. Waiting for a core is none of those. */
    private static void watch(Thread thread, CompletableFuture<Simulation.Result> result, long earlierNs, int sleeps) {
        CompletableFuture<?> _ = result.copy()
                .orTimeout(HANG_SECONDS, TimeUnit.SECONDS)
                .exceptionally(_ -> {
                    long usedNs = ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId());
                    int slept = sleeps + (thread.getState() == Thread.State.TIMED_WAITING ? 1 : 0);
                    if (slept > 1 || usedNs <= earlierNs || usedNs >= TimeUnit.SECONDS.toNanos(HANG_SECONDS)) {
                        result.completeExceptionally(new TimeoutException());
                    } else if (!result.isDone()) {
                        watch(thread, result, usedNs, slept);
                    }
                    return null;
                });
    }

    private synchronized void add(Simulation.Result result, Consumer<Simulation.Result> listener) {
        seeds++;
        virtualNs += result.virtualNs();
        if (result.violation() != null) {
            failures.add(result);
        }
        result.paths()
                .forEach((path, times) -> paths.merge(
                        path,
                        new Reach(times, Long.signum(times)),
                        (a, b) -> new Reach(a.times + b.times, a.seeds + b.seeds)));
        listener.accept(result);
    }
}
