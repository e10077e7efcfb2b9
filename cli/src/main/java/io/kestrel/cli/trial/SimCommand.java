package io.kestrel.cli.trial;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.kestrel.cli.process.Output;
import io.kestrel.cli.process.UsageException;
import io.kestrel.client.KestrelException;
import io.kestrel.sim.Campaign;
import io.kestrel.sim.Simulation;
import io.kestrel.sim.world.TraceLogging;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "sim",
        description = "Run real nodes, relays and clients under simulated faults, and check every promise.",
        footer = {
            "",
            "A seed repeats exactly on the same build. From 1,000 seeds on, a rare path that none reached fails the run.",
            "",
            "Examples:",
            "  kestrel sim --seeds 10000",
            "  kestrel sim --seed 42 --trace"
        })
public final class SimCommand implements Runnable {
    private static final long PROGRESS_GAP_NS = TimeUnit.SECONDS.toNanos(10);
    private static final int MAX_SEEDS = 100_000_000;

    @Option(
            names = "--seeds",
            paramLabel = "N",
            description = "How many seeds to run (default: 1000, or 1 with --seed).")
    Integer seeds;

    @Option(names = "--seed", paramLabel = "S", description = "The seed to run, or to start from (default: 1).")
    Long seed;

    @Option(names = "--threads", paramLabel = "N", description = "How many seeds run at once (default: one a core).")
    int threads = Runtime.getRuntime().availableProcessors();

    /**
     * Shows what happened in a run. Off, because the lines would bury a sweep's results. Turn it on to study a seed that failed. See
     * journal/switches.md.
     */
    @Option(names = "--trace", description = "Print one seed's faults and node logs, with virtual time, on stderr.")
    boolean trace;

    @Mixin
    Output output;

    private long done;
    private long reportedNs = System.nanoTime();

    @Override
    public void run() {
        TraceLogging.install();
        int count = seeds != null ? seeds : seed != null ? 1 : Campaign.LONG_RUN_SEEDS;
        long first = seed != null ? seed : 1;
        if (count < 1 || count > MAX_SEEDS || threads < 1) {
            throw new UsageException("--seeds takes 1 to " + MAX_SEEDS + ", and --threads at least 1.");
        }
        if (trace && count > 1) {
            throw new UsageException("--trace follows one run; name it with --seed.");
        }
        long startNs = System.nanoTime();
        Campaign campaign = Campaign.run(
                LongStream.range(0, count).map(i -> first + i),
                Math.min(threads, count),
                trace ? System.err::println : null,
                result -> onResult(result, count));
        double seconds = (System.nanoTime() - startNs) / 1e9;
        output.print(text(campaign, seconds), json(campaign, seconds));
        if (!campaign.failures().isEmpty()) {
            throw new KestrelException("A promise was broken; repeat it with `"
                    + repeat(campaign.failures().getFirst()) + "`.");
        }
        if (!campaign.missedPaths().isEmpty()) {
            throw new KestrelException("No seed reached " + String.join(", ", campaign.missedPaths())
                    + "; give the simulator a fault that does.");
        }
    }

    private void onResult(Simulation.Result result, int count) {
        done++;
        if (result.violation() != null && trace) {
            result.violation().printStackTrace(System.err);
        } else if (result.violation() != null) {
            System.err.println(
                    "seed " + result.seed() + ": " + result.violation().getMessage());
        }
        if (System.nanoTime() - reportedNs >= PROGRESS_GAP_NS) {
            reportedNs = System.nanoTime();
            System.err.printf(Locale.ROOT, "%,d of %,d seeds%n", done, count);
        }
    }

    private static String text(Campaign campaign, double seconds) {
        StringBuilder text = new StringBuilder(String.format("%-30s %14s %10s%n", "path", "times", "seeds"));
        campaign.paths()
                .forEach((path, reach) -> text.append(
                        String.format(Locale.ROOT, "%-30s %,14d %,10d%n", path, reach.times(), reach.seeds())));
        return text.append(String.format(
                        Locale.ROOT,
                        "%n%,d seeds, %,.0f s of virtual time in %,.1f s: %,d broke a promise.",
                        campaign.seeds(),
                        campaign.virtualNs() / 1e9,
                        seconds,
                        campaign.failures().size()))
                .toString();
    }

    private static ObjectNode json(Campaign campaign, double seconds) {
        ObjectNode json = Output.object()
                .put("seeds", campaign.seeds())
                .put("seconds", seconds)
                .put("virtual_seconds", campaign.virtualNs() / 1e9)
                .put("violations", campaign.failures().size());
        ArrayNode failures = json.putArray("failures");
        campaign.failures()
                .forEach(result -> failures.addObject()
                        .put("seed", result.seed())
                        .put("violation", result.violation().getMessage())
                        .put("repeat", repeat(result)));
        campaign.missedPaths().forEach(json.putArray("missed_paths")::add);
        ObjectNode paths = json.putObject("paths");
        campaign.paths()
                .forEach((path, reach) ->
                        paths.putObject(path).put("times", reach.times()).put("seeds", reach.seeds()));
        return json;
    }

    private static String repeat(Simulation.Result result) {
        return "./kestrel sim --seed " + result.seed() + " --trace";
    }
}
