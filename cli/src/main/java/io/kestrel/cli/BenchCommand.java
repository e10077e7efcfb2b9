package io.kestrel.cli;

import io.kestrel.bench.Bench;
import io.kestrel.bench.Fault;
import io.kestrel.bench.Gallery;
import io.kestrel.bench.Plan;
import io.kestrel.bench.PoissonTraffic;
import io.kestrel.bench.Result;
import io.kestrel.bench.Schedule;
import io.kestrel.bench.Sketch;
import io.kestrel.bench.Traffic;
import io.kestrel.client.KestrelException;
import io.kestrel.client.Via;
import io.kestrel.client.os.KeyFile;
import io.kestrel.client.os.Quantities;
import io.kestrel.log.Geometry;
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
final class BenchCommand implements Callable<Integer> {
    private static final double RECYCLES_SOON_BYTES_PER_SECOND = 240e6;
    private static final double DEFAULT_SECONDS = 30;
    private static final double MAX_SECONDS = 6 * 3600;

    @Option(names = "--nodes", paramLabel = "3|5", description = "How many nodes to start. Default: 3.")
    Integer nodes;

    @Option(
            names = "--dir",
            paramLabel = "D",
            description = "Where their data goes meanwhile. Default: a temporary folder on disk.")
    Path dir;

    @Option(
            names = "--fresh-dir",
            paramLabel = "D",
            description = "Where a wiped follower starts over, such as on another disk.")
    Path freshDir;

    @Option(
            names = "--cluster",
            paramLabel = "FILE",
            description = "Drive this running cluster instead of starting one.")
    Path clusterFile;

    @Option(names = "--key", paramLabel = "FILE", description = "For --cluster. Default: the operator's key beside it.")
    Path keyFile;

    @Option(
            names = "--rate",
            paramLabel = "N",
            description = "Messages a second, as Poisson arrivals. Default: sized to the machine.")
    Double rate;

    @Option(
            names = "--seconds",
            paramLabel = "N",
            description = "The measured time. Default: 30, or the whole schedule.")
    Double seconds;

    @Option(
            names = "--warmup",
            paramLabel = "TIME",
            description = "Checked but unmeasured traffic beforehand. Default: 5s; from 240 MB/s, 10s, by when the"
                    + " bench's own cluster is recycling its segments.")
    Duration warmup;

    @Option(
            names = "--bytes",
            paramLabel = "SIZE",
            defaultValue = "120",
            converter = SizeConverter.class,
            description = "Of each message; under 8, deliveries are not timed. Default: ${DEFAULT-VALUE}.")
    long bytes;

    @Option(
            names = "--gateways",
            paramLabel = "N",
            defaultValue = "400",
            description = "Traffic is Zipf over them. Default: ${DEFAULT-VALUE}.")
    int gateways;

    @Option(
            names = "--sockets",
            paramLabel = "N",
            description = "Connections that the gateways share. Default: one each.")
    int sockets = Integer.MAX_VALUE;

    @Option(
            names = "--schedule",
            paramLabel = "FILE",
            description = "Traffic from CSV: at_us,gateway,count,bytes,over_us. --rate is then the warm-up's.")
    Path schedule;

    @Option(
            names = "--publish-via",
            paramLabel = "udp|shm",
            defaultValue = "udp",
            description = "How gateways reach the leader. Default: ${DEFAULT-VALUE}.")
    Via publishVia;

    @Option(
            names = "--first-client",
            paramLabel = "ID",
            defaultValue = "1000000",
            description = "The first gateway's client ID. Default: ${DEFAULT-VALUE}.")
    int firstClient;

    @Option(
            names = "--runaway",
            description = "One more gateway sends as fast as it can; the latencies are the others'.")
    boolean runaway;

    @Option(
            names = "--subscribers",
            paramLabel = "N",
            defaultValue = "4",
            description = "Each checks all that it gets. Default: ${DEFAULT-VALUE}.")
    int subscribers;

    @Option(
            names = "--via",
            paramLabel = "shm|udp",
            description = "How they read. Default: shm, unless a fault drops their datagrams.")
    Via via;

    @Option(names = "--relays", paramLabel = "N", description = "How many relays to start for them. Default: 0.")
    int relays;

    @Option(
            names = "--relay-fan-out",
            paramLabel = "N",
            description = "Make them a tree, in which N read from the nodes and from each relay.")
    int relayFanOut = Integer.MAX_VALUE;

    @Option(
            names = "--subscribers-only",
            description =
                    "With --cluster: publish nothing, and read for a run that is then started elsewhere, with the same --gateways. Compare the hashes that both print.")
    boolean subscribersOnly;

    @Option(
            names = "--subscriber-sources",
            paramLabel = "WHICH",
            defaultValue = "any",
            description = "any (the default), or all on one leader, follower or relay.")
    Plan.Sources sources;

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
                            + " slow-follower-disk, kill-relay, stall-subscriber, slow-subscriber, drop-for-all-subscribers or nak-without-end. Repeatable.")
    List<String> faults = new ArrayList<>();

    @Option(names = "--report", paramLabel = "FILE.html", description = "Write charts of latency and rate.")
    Path report;

    @Option(
            names = "--svg",
            paramLabel = "PREFIX",
            description = "Write PREFIX-curve.svg, and PREFIX-timeline.svg and PREFIX-rate.svg around the first fault.")
    Path svgPrefix;

    @Option(
            names = "--redraw",
            paramLabel = "SKETCH",
            description = "Run nothing, and draw --svg from `sketch` in an earlier run's JSON.")
    String sketch;

    @Option(names = "--logs", paramLabel = "D", description = "Keep the nodes' and relays' logs there.")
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
        Plan.Target target = clusterFile == null ? null : existingCluster();
        if (subscribersOnly) {
            return watch(target);
        }
        Result result = Bench.run(plan(target), System.err::println);
        output.print(result.summary(), result.json());
        result.complaints().forEach(Errors::say);
        if (report != null) {
            Files.writeString(report, result.html());
        }
        if (svgPrefix != null) {
            draw(result.sketch());
        }
        return result.passed() ? 0 : Errors.FAILURE;
    }

    private void draw(Sketch drawn) throws IOException {
        for (Map.Entry<String, String> chart : drawn.charts().entrySet()) {
            Files.writeString(Path.of(svgPrefix + "-" + chart.getKey() + ".svg"), chart.getValue());
        }
    }

    private int watch(Plan.Target target) throws InterruptedException {
        if (!(target instanceof Plan.Existing existing) || subscribers < 1 || !faults.isEmpty() || report != null) {
            throw new UsageException(
                    "--subscribers-only needs --cluster and a subscriber, and takes no --fault or --report.");
        }
        Gallery gallery = new Gallery(plan(existing), existing, System.err::println);
        output.print(gallery.summary(), gallery.json());
        gallery.complaints().forEach(Errors::say);
        return gallery.complaints().isEmpty() ? 0 : Errors.FAILURE;
    }

    /** Whatever is wrong here is bad usage. */
    private Plan plan(Plan.Target existing) {
        try {
            List<Fault> parsed = faults.stream().map(Fault::parse).toList();
            boolean drops = parsed.stream().anyMatch(fault -> fault.kind() == Fault.Kind.DROP_FOR_ALL_SUBSCRIBERS);
            require(subscribers >= 0 && sockets >= 1, "Give --subscribers 0 or more, and --sockets 1 or more.");
            require(
                    report == null || Files.isDirectory(report.toAbsolutePath().getParent()),
                    "The folder for --report is missing; create it.");
            Traffic traffic = traffic();
            require(
                    firstClient >= 0 && firstClient + traffic.gateways() > 0,
                    "--first-client leaves no room for the gateways; choose another.");
            return new Plan(
                    existing == null ? ownCluster() : existing,
                    new Plan.Load(traffic, sockets, publishVia, firstClient, runaway),
                    new Plan.Audience(subscribers, via != null ? via : drops ? Via.UDP : Via.SHM, sources),
                    parsed);
        } catch (KestrelException e) {
            throw new UsageException(e.getMessage());
        }
    }

    private Traffic traffic() {
        require(rate == null || (rate > 0 && rate <= 1e9), "Give --rate as messages a second, such as 100000.");
        require(
                seconds == null || (seconds >= 0.001 && seconds <= MAX_SECONDS),
                "Give --seconds above 0, up to six hours.");
        if (schedule != null) {
            long limitNs = (long) (Objects.requireNonNullElse(seconds, MAX_SECONDS) * 1e9);
            return new Schedule(schedule, limitNs, warmupNs(0), Objects.requireNonNullElse(rate, 0.0));
        }
        require(gateways >= 1, "Give --gateways 1 or more.");
        require(bytes >= 1 && bytes <= Geometry.MAX_PAYLOAD_BYTES, "Give --bytes from 1 to 64KiB.");
        long durationNs = (long) (Objects.requireNonNullElse(seconds, DEFAULT_SECONDS) * 1e9);
        double perSecond = rate == null ? (double) Traffic.comfortableRate() : rate;
        return new PoissonTraffic(perSecond, gateways, (int) bytes, warmupNs(perSecond * bytes), durationNs);
    }

    private long warmupNs(double bytesPerSecond) {
        Duration usual = Duration.ofSeconds(bytesPerSecond >= RECYCLES_SOON_BYTES_PER_SECOND ? 10 : 5);
        return Objects.requireNonNullElse(warmup, usual).toNanos();
    }

    private Plan.Target ownCluster() {
        int count = Objects.requireNonNullElse(nodes, 3);
        require(count == 3 || count == 5, "Give --nodes 3 or 5.");
        require(relays >= 0 && relays <= 100, "Give --relays from 0 to 100.");
        require(relayFanOut >= 1, "Give --relay-fan-out 1 or more.");
        require(freshDir == null || Files.isDirectory(freshDir), "The folder for --fresh-dir is missing; create it.");
        Map<String, String> all = new HashMap<>(settings);
        if (loss != null) {
            all.put("loss", BigDecimal.valueOf(Quantities.share(loss)).toPlainString());
        }
        if (delay != null) {
            all.put("delay", Quantities.formatDuration(delay.toNanos()));
        }
        return new Plan.Own(count, relays, relayFanOut, dir, freshDir, all, logs);
    }

    private Plan.Target existingCluster() {
        require(
                nodes == null && dir == null && relays == 0 && loss == null && delay == null && settings.isEmpty(),
                "With --cluster, its file decides the nodes, relays and settings; leave those flags out.");
        ClusterOption option = new ClusterOption();
        option.given = clusterFile;
        return new Plan.Existing(option.cluster(), option.key(keyFile, KeyFile.OPERATOR));
    }

    private static void require(boolean condition, String complaint) {
        if (!condition) {
            throw new UsageException(complaint);
        }
    }
}
