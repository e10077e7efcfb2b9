package io.kestrel.cli.trial;

import io.kestrel.bench.Bench;
import io.kestrel.bench.Fault;
import io.kestrel.bench.Gallery;
import io.kestrel.bench.Plan;
import io.kestrel.bench.Result;
import io.kestrel.bench.Scorecard;
import io.kestrel.bench.Sketch;
import io.kestrel.cli.cluster.ClusterOption;
import io.kestrel.cli.process.Errors;
import io.kestrel.cli.process.Output;
import io.kestrel.cli.process.UsageException;
import io.kestrel.client.KestrelException;
import io.kestrel.client.Via;
import io.kestrel.client.os.KeyFile;
import io.kestrel.client.os.Quantities;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "bench",
        description = "Start a cluster, drive it open loop, check every answer, and report.",
        sortOptions = false,
        footer = {
            "",
            "Latency runs from the time a message was due. A fault's time counts from the end",
            "of the warm-up, and no fault outlasts the run. It exits 0 only if every message",
            "was acknowledged and every subscriber got exactly those messages.",
            "",
            "Examples:",
            "  kestrel bench --rate 100000 --seconds 10",
            "  kestrel bench --fault 10s:kill-leader:5s --report failover.html --json"
        })
public final class BenchCommand implements Callable<Integer> {
    @Option(names = "--nodes", paramLabel = "3|5", description = "How many nodes to start. Default: 3.")
    Integer nodes;

    @Option(
            names = "--node-cores",
            paramLabel = "N",
            description =
                    "Hold each node to N cores of its own, with such a host's defaults, and keep the load off them.")
    Integer nodeCores;

    @Option(
            names = "--dir",
            paramLabel = "D",
            description = "Where their data goes meanwhile. Default: a temporary folder on disk.")
    Path dir;

    @Option(
            names = "--fresh-dir",
            paramLabel = "D",
            description = "Where a wiped follower starts over, such as on another disk. Ignored with --cluster.")
    Path freshDir;

    @Option(
            names = "--cluster",
            paramLabel = "FILE",
            description = "Drive this running cluster instead of starting one.")
    Path clusterFile;

    @Option(names = "--key", paramLabel = "FILE", description = "For --cluster. Default: the operator's key beside it.")
    Path keyFile;

    @Mixin
    BenchLoad load;

    @Mixin
    BenchAudience audience;

    @Option(names = "--relays", paramLabel = "N", description = "How many relays to start for them. Default: 0.")
    int relays;

    @Option(
            names = "--relay-fan-out",
            paramLabel = "N",
            description =
                    "Make them a tree, in which N read from the nodes and from each relay. Ignored with --cluster.")
    Integer relayFanOut;

    @Option(
            names = "--relay-roots",
            paramLabel = "N",
            description = "Let only N of them read from the nodes, and the rest from relays. Ignored with --cluster.")
    Integer relayRoots;

    @Option(
            names = "--relay-threads",
            paramLabel = "N",
            description = "Each relay's sending threads. Default: a share of the cores. Ignored with --cluster.")
    Integer relayThreads;

    /**
     * Spreads the readers of one run over several hosts. Off, because another process must then publish. Turn it on
     * when one host cannot hold all the readers. See journal/capacity-history.md.
     */
    @Option(
            names = "--subscribers-only",
            description =
                    "With --cluster: publish nothing, and read for a run that is then started elsewhere, with the same --gateways. Compare the hashes that both print.")
    boolean subscribersOnly;

    @Option(
            names = "--service-copies",
            paramLabel = "N",
            description =
                    "Answer each message through that many copies of a service, and time the results. Default: 0.")
    int serviceCopies;

    @Option(
            names = "--results-each",
            paramLabel = "R",
            description = "The service's results for a message. Default: 1.")
    int resultsEach = 1;

    @Option(
            names = "--snapshot-every",
            paramLabel = "TIME",
            description = "One more copy saves the service's 64 MiB that often.")
    Duration snapshotGap;

    @Option(names = "--loss", paramLabel = "SHARE", description = "Lost on every link, such as 0.001 or 0.1%%.")
    String loss;

    @Option(names = "--delay", paramLabel = "TIME", description = "Added to every link, each way, such as 100us.")
    Duration delay;

    @Option(names = "--set", paramLabel = "NAME=VALUE", description = "A setting of the cluster file. Repeatable.")
    Map<String, String> settings = new HashMap<>();

    @Option(
            names = "--fault",
            paramLabel = "AT:WHAT[:FOR]",
            description =
                    "kill-leader, pause-leader, isolate-leader, step-down, kill-follower, pause-follower, wipe-follower,"
                            + " slow-follower-disk, kill-relay, pause-relays, kill-service, pause-readers, stall-subscriber, slow-subscriber, scatter-subscribers, drop-for-all-subscribers or nak-without-end. Repeatable.")
    List<String> faults = new ArrayList<>();

    @Option(names = "--report", paramLabel = "FILE.html", description = "Write charts of latency and rate.")
    Path report;

    @Option(
            names = "--svg",
            paramLabel = "PREFIX",
            description =
                    "Write PREFIX-curve.svg, and PREFIX-timeline.svg and PREFIX-rate.svg around the first fault. Ignored with --subscribers-only.")
    Path svgPrefix;

    @Option(
            names = "--redraw",
            paramLabel = "SKETCH",
            description = "Run nothing, and draw --svg from `sketch` in an earlier run's JSON.")
    String sketch;

    @Option(
            names = "--logs",
            paramLabel = "D",
            description = "Keep the nodes' and relays' logs there. Ignored with --cluster.")
    Path logs;

    @Mixin
    Output output;

    @Override
    public Integer call() throws IOException, InterruptedException {
        require(
                svgPrefix == null
                        || Files.isDirectory(svgPrefix.toAbsolutePath().getParent()),
                "The folder for --svg is missing; create it.");
        if (sketch != null) {
            require(svgPrefix != null, "--redraw needs a place to draw; add --svg PREFIX.");
            draw(new Sketch(sketch));
            return 0;
        }
        Plan.Existing existing = clusterFile == null ? null : existingCluster();
        if (subscribersOnly) {
            require(
                    existing != null && audience.subscribers >= 1 && faults.isEmpty() && report == null,
                    "--subscribers-only needs --cluster and a subscriber, and takes no --fault or --report.");
            warnIfGiven(svgPrefix, "--svg", "--subscribers-only measures no latency to draw");
            return print(Gallery.watch(plan(existing), existing, System.err::println));
        }
        Result result = Bench.run(plan(existing), System.err::println);
        int exitCode = print(result.scorecard());
        if (report != null) {
            Files.writeString(report, result.html());
        }
        if (svgPrefix != null) {
            draw(result.sketch());
        }
        return exitCode;
    }

    /** Returns the exit code. */
    private int print(Scorecard scorecard) {
        output.print(scorecard.summary(), scorecard.json());
        scorecard.complaints().forEach(Errors::say);
        return scorecard.passed() ? 0 : Errors.FAILURE;
    }

    private void draw(Sketch drawn) throws IOException {
        for (Map.Entry<String, String> chart : drawn.charts().entrySet()) {
            Files.writeString(Path.of(svgPrefix + "-" + chart.getKey() + ".svg"), chart.getValue());
        }
    }

    /** Whatever is wrong here is bad usage. {@code existing} is null if the run is to start a cluster. */
    private Plan plan(Plan.Existing existing) {
        try {
            List<Fault> parsed = faults.stream().map(Fault::parse).toList();
            boolean drops = parsed.stream().anyMatch(fault -> fault.kind() == Fault.Kind.DROP_FOR_ALL_SUBSCRIBERS);
            require(load.sockets >= 1, "Give --sockets 1 or more.");
            require(
                    report == null || Files.isDirectory(report.toAbsolutePath().getParent()),
                    "The folder for --report is missing; create it.");
            Plan.Load offered = load.plan();
            return new Plan(
                    existing == null ? ownCluster() : existing,
                    offered,
                    audience.plan(drops ? Via.UDP : Via.SHM),
                    parsed,
                    new Plan.Services(serviceCopies, resultsEach, snapshotGap));
        } catch (KestrelException e) {
            throw new UsageException(e.getMessage());
        }
    }

    private Plan.Own ownCluster() {
        int count = Objects.requireNonNullElse(nodes, 3);
        require(count == 3 || count == 5, "Give --nodes 3 or 5.");
        int cores = Runtime.getRuntime().availableProcessors();
        require(
                nodeCores == null || (nodeCores >= 1 && nodeCores <= (cores - 1) / count),
                "Give --node-cores 1 or more, and so few that " + count + " nodes leave one of the " + cores
                        + " cores for the load.");
        require(freshDir == null || Files.isDirectory(freshDir), "The folder for --fresh-dir is missing; create it.");
        Map<String, String> all = new HashMap<>(settings);
        if (loss != null) {
            all.put("loss", BigDecimal.valueOf(Quantities.share(loss)).toPlainString());
        }
        if (delay != null) {
            all.put("delay", Quantities.formatDuration(delay.toNanos()));
        }
        return new Plan.Own(count, relayTree(), dir, freshDir, all, logs, Objects.requireNonNullElse(nodeCores, 0));
    }

    private Plan.Relays relayTree() {
        require(relays >= 0 && relays <= 200, "Give --relays from 0 to 200.");
        int fanOut = Objects.requireNonNullElse(relayFanOut, Integer.MAX_VALUE);
        require(fanOut >= 1, "Give --relay-fan-out 1 or more.");
        int roots = Objects.requireNonNullElse(relayRoots, fanOut);
        require(roots >= 1, "Give --relay-roots 1 or more.");
        require(relayThreads == null || relayThreads >= 1, "Give --relay-threads 1 or more.");
        return new Plan.Relays(relays, roots, fanOut, Objects.requireNonNullElse(relayThreads, 0));
    }

    private Plan.Existing existingCluster() {
        require(
                nodes == null
                        && nodeCores == null
                        && dir == null
                        && relays == 0
                        && loss == null
                        && delay == null
                        && settings.isEmpty(),
                "With --cluster, its file decides the nodes, relays and settings; leave those flags out.");
        warnIfGiven(logs, "--logs", "the nodes of --cluster keep their own logs");
        warnIfGiven(freshDir, "--fresh-dir", "no node of --cluster is wiped");
        warnIfGiven(relayRoots, "--relay-roots", "no relay is started for --cluster");
        warnIfGiven(relayThreads, "--relay-threads", "no relay is started for --cluster");
        warnIfGiven(relayFanOut, "--relay-fan-out", "no relay is started for --cluster");
        ClusterOption option = new ClusterOption();
        option.given = clusterFile;
        return new Plan.Existing(option.cluster(), option.key(keyFile, KeyFile.OPERATOR));
    }

    /** Not refused, since a script may pass the same flags to every kind of run. */
    private static void warnIfGiven(Object value, String flag, String reason) {
        if (value != null) {
            Errors.say("Ignoring " + flag + ", as " + reason);
        }
    }

    static void require(boolean condition, String complaint) {
        if (!condition) {
            throw new UsageException(complaint);
        }
    }
}
