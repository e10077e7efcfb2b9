package io.kestrel.chaos;

import io.kestrel.chaos.check.Checker;
import io.kestrel.chaos.check.Verdict;
import io.kestrel.chaos.clients.Gateways;
import io.kestrel.chaos.clients.Venue;
import io.kestrel.chaos.clients.Watch;
import io.kestrel.client.Cluster;
import io.kestrel.log.Counter;
import io.kestrel.transport.Key;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.agrona.IoUtil;

/** The ways to run: on clusters of its own with faults, or on a given cluster with none. */
public final class Chaos {
    /** A long run is a series of rounds, each checked and removed in turn, which bounds its disk and memory. */
    public static final int ROUND_SECONDS = 120;

    private static final List<Counter> RARE_PATHS = List.of(
            Counter.UNANIMOUS_ELECTIONS,
            Counter.HANDOVERS,
            Counter.WITNESSED_STARTS,
            Counter.RECOVERIES,
            Counter.TRUNCATIONS,
            Counter.RESETS,
            Counter.CATCH_UPS,
            Counter.ARCHIVE_LOOKUPS,
            Counter.REPAIRED_STRIDES,
            Counter.MULTICAST_BYTES_SENT,
            Counter.SEGMENTS_RECYCLED);

    /** With {@code multicast}, three relays share one copy of the stream. */
    public record Plan(int nodes, int perSecond, List<Fault> faults, boolean multicast) {}

    private Chaos() {}

    /** Runs one round in an empty folder, which it removes unless a promise was broken or it is to be kept. */
    public static Verdict round(
            Plan plan, long seed, long seconds, Path folder, boolean keep, Consumer<String> progress)
            throws IOException {
        Verdict verdict = new Round(plan, seed, progress).run(folder, seconds);
        if (verdict.violations().isEmpty() && !keep) {
            IoUtil.delete(folder.toFile(), true);
        }
        return verdict;
    }

    /** Loads a running cluster under client IDs of its own. Every node must be back by the end. */
    public static Verdict observe(
            Cluster cluster, Key key, int perSecond, long seed, long seconds, Path folder, Consumer<String> progress)
            throws IOException {
        int firstClient = Gateways.CLIENTS * new SecureRandom().nextInt(10_000, 20_000_000);
        Trial trial = new Trial(new Venue(cluster, key, folder), firstClient, perSecond, seed, progress);
        try (trial) {
            narrate(trial, System.nanoTime() + TimeUnit.SECONDS.toNanos(seconds));
            trial.finish();
        } catch (Trial.Stuck _) {
            progress.accept("stuck");
        }
        Verdict verdict = Checker.check(folder);
        tallyRarePaths(trial.watch, verdict::count);
        return verdict;
    }

    static void tallyRarePaths(Watch watch, BiConsumer<String, Long> tally) {
        for (Counter path : RARE_PATHS) {
            String name = path.name().toLowerCase(Locale.ROOT).replace('_', ' ');
            tally.accept("paths: " + name, watch.totals().getOrDefault(path, 0L));
        }
    }

    /** Notes each change of roles or of service, for whoever causes the faults. */
    private static void narrate(Trial trial, long endNs) {
        for (String before = ""; System.nanoTime() < endNs; Venue.sleep(100)) {
            Watch.View view = trial.watch.latest();
            String now = view.nodes().stream()
                            .map(node ->
                                    node.map(s -> s.role() + " " + s.epoch()).orElse("silent"))
                            .toList()
                    + (trial.gateways.areServedSince(System.nanoTime() - Venue.TIMEOUT_NS)
                            ? ""
                            : ", not all are served");
            if (!now.equals(before)) {
                trial.note(now);
            }
            before = now;
        }
    }
}
