package io.kestrel.bench;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.kestrel.client.status.NodeState;
import io.kestrel.harness.Program;
import io.kestrel.log.Counter;
import io.kestrel.transport.Address;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;

/** What the measured time cost the processes, and what the nodes counted. The leader is the one that led at its start. */
final class Meters {
    private static final long CENSUS_NS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long LAST_CENSUS_NS = TimeUnit.SECONDS.toNanos(1);
    private static final Pattern COUNTER = Pattern.compile("(\\w+)_total");

    private final Rig rig;
    private final LocalCluster local;
    private final Subscribers subscribers;
    private final Census before;
    private final List<Program> firstProcesses;
    private final List<Usage> nodes;
    private final List<Usage> relays;
    private final List<Usage> readers;
    private final Usage own;
    private final long deliveriesBefore;
    private final long startNs;
    private final long collectionsBefore;
    private final List<MetricsPage> firstPages;
    private List<MetricsPage> lastPages;
    private long collections;
    private double deliveriesPerSecond;

    /** Waits for the end of the warm-up. {@code local} is null if the nodes are not the run's own. */
    Meters(Rig rig, LocalCluster local, Subscribers subscribers, Census atStart) throws InterruptedException {
        this.rig = rig;
        this.local = local;
        this.subscribers = subscribers;
        rig.clock().sleepUntil(-2 * CENSUS_NS);
        Census fresh = rig.clock().nowNs() > -CENSUS_NS
                ? atStart
                : Census.take(
                        rig,
                        CENSUS_NS,
                        census -> census.hasLeaderAnd(atStart.nodes().size()));
        before = fresh.hasLeaderAnd(atStart.nodes().size()) ? fresh : atStart;
        firstProcesses = local == null ? List.of() : local.nodes();
        firstPages = readPages(rig);
        collectionsBefore = collectionsSoFar();
        rig.clock().sleepUntil(0);
        deliveriesBefore = subscribers.deliveries();
        startNs = rig.clock().nowNs();
        nodes = usages(firstProcesses);
        relays = usages(local == null ? List.of() : local.relays());
        readers = usages(subscribers.programs());
        own = new Usage(ProcessHandle.current().pid());
    }

    void sample() {
        deliveriesPerSecond = (subscribers.deliveries() - deliveriesBefore)
                * 1e9
                / (rig.clock().nowNs() - startNs);
        nodes.forEach(Usage::sample);
        relays.forEach(Usage::sample);
        own.sample();
        collections = collectionsSoFar() - collectionsBefore;
    }

    /** At the end of the measured time, before sessions close. */
    void stop() {
        // Only now, as there may be hundreds, and no fault kills them.
        readers.forEach(Usage::sample);
        lastPages = readPages(rig);
    }

    /** Only of the run's own nodes: another's pages may be behind a firewall, and the run cannot wait for that. */
    static List<MetricsPage> readPages(Rig rig) {
        boolean own = rig.plan().target() instanceof Plan.Own;
        return rig.cluster().nodes().stream()
                .map(node -> own ? MetricsPage.read(node) : MetricsPage.NONE)
                .toList();
    }

    /** Asks the nodes once more. */
    void writeTo(ObjectNode json) {
        int running = local == null
                ? before.nodes().size()
                : (int) local.nodes().stream().filter(Program::isAlive).count();
        Census after = Census.take(rig, LAST_CENSUS_NS, census -> census.hasLeaderAnd(running));
        int leader = before.leader().orElseThrow().node();
        List<Usage> followers = new ArrayList<>(nodes);
        Usage leading = nodes.isEmpty() ? null : followers.remove(leader);
        json.put("deliveries_per_s", Math.round(deliveriesPerSecond));
        json.put("elections", Math.max(0, after.epoch() - before.epoch()));
        json.put("leader_cores", Scorecard.rounded(leading == null ? Double.NaN : leading.cores(), 2));
        json.put("leader_rss_mb", Scorecard.rounded(leading == null ? Double.NaN : leading.peakResidentMb(), 0));
        json.put("follower_cores", Scorecard.rounded(busiest(followers), 2));
        json.put(
                "follower_rss_mb",
                Scorecard.rounded(
                        followers.stream()
                                .mapToDouble(Usage::peakResidentMb)
                                .max()
                                .orElse(Double.NaN),
                        0));
        json.put("relay_cores", Scorecard.rounded(busiest(relays), 2));
        json.put(
                "reader_cores",
                Scorecard.rounded(
                        readers.isEmpty()
                                ? Double.NaN
                                : readers.stream().mapToDouble(Usage::cores).sum(),
                        2));
        json.put("bench_cores", Scorecard.rounded(own.cores(), 2));
        json.put("bench_rss_mb", Scorecard.rounded(own.peakResidentMb(), 0));
        json.put("bench_collections", collections);
        json.put("first_leader", leader);
        ArrayNode list = json.putArray("nodes");
        after.nodes().forEach(node -> describe(node, list.addObject()));
        ArrayNode relayList = json.putArray("relays");
        rig.cluster().relays().forEach(relay -> describeRelay(relay, relayList.addObject()));
    }

    /** Its counters run from the start of its process. */
    private static void describeRelay(long relay, ObjectNode json) {
        json.put("address", Address.toString(relay));
        MetricsPage page = MetricsPage.read(relay);
        if (page.samples().isEmpty()) {
            json.putNull("counters");
        } else {
            page.growth(COUNTER, MetricsPage.NONE).forEach(json.putObject("counters")::put);
        }
    }

    private void describe(NodeState node, ObjectNode json) {
        boolean restarted = local != null && local.nodes().get(node.node()) != firstProcesses.get(node.node());
        json.put("id", node.node()).put("role", node.role().name().toLowerCase(Locale.ROOT));
        json.put("readers_at_start", before.count(node.node(), Counter.SUBSCRIBERS));
        if (local != null && !restarted) {
            Usage usage = nodes.get(node.node());
            json.putObject("rss_mb")
                    .put("start", Scorecard.rounded(usage.firstResidentMb(), 0))
                    .put("end", Scorecard.rounded(usage.residentMb(), 0));
            new Upkeep(firstPages.get(node.node()), lastPages.get(node.node()))
                    .writeTo(json, rig.cluster().settings().cold().exists());
        }
        ObjectNode counters = json.putObject("counters");
        node.counters().forEach((counter, value) -> {
            long change = value - (restarted ? 0 : before.count(node.node(), counter));
            if (change != 0) {
                counters.put(counter.name().toLowerCase(Locale.ROOT), change);
            }
        });
    }

    private static List<Usage> usages(List<Program> programs) {
        return programs.stream().map(program -> new Usage(program.pid())).toList();
    }

    private static double busiest(List<Usage> usages) {
        return usages.stream()
                .mapToDouble(Usage::cores)
                .filter(Double::isFinite)
                .max()
                .orElse(Double.NaN);
    }

    private static long collectionsSoFar() {
        return ManagementFactory.getGarbageCollectorMXBeans().stream()
                .mapToLong(GarbageCollectorMXBean::getCollectionCount)
                .sum();
    }
}
