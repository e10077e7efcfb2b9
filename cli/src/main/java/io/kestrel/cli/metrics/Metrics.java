package io.kestrel.cli.metrics;

import com.sun.management.ThreadMXBean;
import io.kestrel.cli.process.Termination;
import io.kestrel.client.status.NodeState;
import io.kestrel.log.Bottleneck;
import io.kestrel.log.Counter;
import io.kestrel.log.Counters;
import io.kestrel.moldudp64.MoldCounter;
import io.kestrel.moldudp64.MoldServer;
import io.kestrel.server.Node;
import io.kestrel.server.census.ReaderCensus;
import io.kestrel.server.relay.Relay;
import io.prometheus.metrics.model.registry.MultiCollector;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.util.EnumSet;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntSupplier;

/** A node's or relay's counters and state in Prometheus's terms. They are read at each scrape, so they cost nothing. */
public final class Metrics {
    static final String PREFIX = "kestrel_";
    private static final double SECOND_NS = 1e9;
    private static final Set<Counter> GAUGES = EnumSet.of(
            Counter.SUBSCRIBERS,
            Counter.SUBSCRIBERS_BEHIND,
            Counter.ARCHIVE_ROOM_BYTES,
            Counter.ARCHIVE_ROOM_SECONDS,
            Counter.UPLOAD_LEASE_HELD,
            Counter.LIFELINES_CONNECTED,
            Counter.VOUCHED_UNCONFIRMED,
            Counter.CUT_OFF_BYTES,
            Counter.EXPIRY_DELAY_SECONDS,
            Counter.EXPIRY_OVERDUE_SECONDS,
            Counter.TIMESTAMPS_UNCERTAIN,
            Counter.CLUSTER_VERSION,
            Counter.NODE_VERSION,
            Counter.UNPROVEN_BYTES,
            Counter.RETENTION_NS,
            Counter.CLIENT_IDS,
            Counter.CLIENT_IDS_LEFT,
            Counter.VOTERS,
            Counter.VOTERS_LEAVING,
            Counter.STANDBYS,
            Counter.STANDBY_LAG_MILLISECONDS,
            Counter.AWAITING_COLD_CHECK,
            Counter.COLD_STORE_AWAITS_CLAIM,
            Counter.SEALED_END,
            Counter.COLD_START,
            Counter.COLD_END,
            Counter.COLD_TAIL_END,
            Counter.COLD_WAIT_NS,
            Counter.COLD_DAMAGED_SEGMENTS,
            Counter.LINK_BYTES_PER_SECOND,
            Counter.LINK_QUEUE_MICROSECONDS,
            Counter.DISK_READ_WINDOW_BYTES,
            Counter.CLOCK_SKEW_MILLISECONDS);

    /** These have another form here: a series for each resource, and the histograms. */
    private static final EnumSet<Counter> NOT_LISTED = EnumSet.of(
            Counter.BOTTLENECK,
            Counter.REQUEST_P50_NS,
            Counter.REQUEST_P99_NS,
            Counter.DISK_P50_NS,
            Counter.DISK_P99_NS);
    /** Prometheus wants every time in seconds. The keys are the last words of the counters that have another unit. */
    private static final Map<String, Double> UNITS_PER_SECOND =
            Map.of("ns", SECOND_NS, "microseconds", 1e6, "milliseconds", 1e3);

    private Metrics() {}

    public static MultiCollector of(Node node, Watchdog watchdog, StageHistograms stages) {
        return () -> {
            NodeState state = node.state();
            Bottleneck bottleneck = Bottleneck.values()[(int) node.counters().get(Counter.BOTTLENECK)];
            return stages.addTo(counters(node.counters(), node.readers(), watchdog))
                    .metricSnapshot(oneOf(
                            "role", "1 for the node's present role.", "role", state.role(), !watchdog.isCoreStuck()))
                    .metricSnapshot(oneOf(
                            "bottleneck", Counter.BOTTLENECK.help(), "resource", bottleneck, !watchdog.isCoreStuck()))
                    .metricSnapshot(gauge("epoch", "The latest epoch that this node knows of.", state.epoch()))
                    .metricSnapshot(
                            gauge("leader", "The ID of the node that this node follows, or -1.", state.leader()))
                    .metricSnapshot(commitPosition(state.commit()))
                    .metricSnapshot(gauge(
                            "durable_position", "How far this node has synced the log.", (double) state.durable()))
                    .metricSnapshot(gauge("oldest_position", "The oldest position that this node can serve.", (double)
                            state.oldest()))
                    .metricSnapshot(
                            gauge("behind_bytes", "How far this node trails the leader's commit position.", (double)
                                    state.behindBytes()))
                    .metricSnapshot(gauge(
                            "catch_up_seconds",
                            "How long catching up should still take; 0 if unknown or not needed.",
                            state.catchUpNs() / SECOND_NS))
                    .build();
        };
    }

    public static MultiCollector of(
            Relay relay, Watchdog watchdog, IntSupplier soupSessions, Optional<MoldServer> mold) {
        return () -> addLine(counters(relay.counters(), relay.readers(), watchdog), mold)
                .metricSnapshot(gauge(
                        "relay_current", "1 while the relay is in touch with a leader.", relay.isCurrent() ? 1 : 0))
                .metricSnapshot(commitPosition(relay.commit()))
                .metricSnapshot(gauge(
                        "relay_tunnels",
                        "Sessions of this host's gateways that the relay forwards. A connection has one with each node.",
                        relay.tunnels()))
                .metricSnapshot(gauge("soup_sessions", "Open SoupBinTCP sessions.", soupSessions.getAsInt()))
                .build();
    }

    private static MetricSnapshots.Builder addLine(MetricSnapshots.Builder all, Optional<MoldServer> mold) {
        for (MoldCounter counter : MoldCounter.values()) {
            long value = mold.map(server -> server.count(counter)).orElse(0L);
            all.metricSnapshot(total("mold_" + counter.name().toLowerCase(Locale.ROOT), counter.help, (double) value));
        }
        boolean isSending = mold.filter(MoldServer::isSending).isPresent();
        return all.metricSnapshot(
                gauge("mold_sending", "1 while the MoldUDP64 line has a session and a source.", isSending ? 1 : 0));
    }

    private static MetricSnapshot commitPosition(long commit) {
        return gauge("commit_position", "How far this process knows the stream to be committed.", (double) commit);
    }

    private static MetricSnapshots.Builder counters(Counters counters, ReaderCensus census, Watchdog watchdog) {
        ReaderCensus.Summary readers = census.summary();
        MetricSnapshots.Builder all = MetricSnapshots.builder()
                .metricSnapshot(gauge(
                        "readers",
                        "Subscribers and relays that read from this process, over UDP or shared memory.",
                        readers.count()))
                .metricSnapshot(gauge(
                        "slowest_reader_lag_seconds",
                        "For how long the slowest of those readers has had a message waiting. `kestrel readers` names it.",
                        readers.maxLagNs() / SECOND_NS))
                .metricSnapshot(gauge(
                        "stuck_threads",
                        "Threads on the messages' path that have been stuck for 2 s.",
                        watchdog.stuckThreads()))
                .metricSnapshot(gauge(
                        "log_lines_dropped",
                        "Lines of the log dropped since the start, because stderr was not being read.",
                        (double) Termination.droppedLogLines()))
                .metricSnapshot(gauge(
                        "uptime_seconds",
                        "Time since this process started.",
                        (double) ManagementFactory.getRuntimeMXBean().getUptime() / 1e3));
        for (Counter counter : EnumSet.complementOf(NOT_LISTED)) {
            String name = counter.name().toLowerCase(Locale.ROOT);
            double value = (double) counters.get(counter);
            int lastWord = name.lastIndexOf('_') + 1;
            Double unitsPerSecond = UNITS_PER_SECOND.get(name.substring(lastWord));
            if (unitsPerSecond != null) {
                name = name.substring(0, lastWord) + "seconds";
                value /= unitsPerSecond;
            }
            all.metricSnapshot(
                    GAUGES.contains(counter) ? gauge(name, counter.help(), value) : total(name, counter.help(), value));
        }
        return addGarbage(all);
    }

    /** The threads that a message passes through should never be the cause of a collection. */
    private static MetricSnapshots.Builder addGarbage(MetricSnapshots.Builder all) {
        long collections = 0;
        long collectionMs = 0;
        for (GarbageCollectorMXBean collector : ManagementFactory.getGarbageCollectorMXBeans()) {
            // ZGC reports its concurrent work too, which pauses nothing.
            if (!collector.getName().endsWith("Cycles")) {
                collections += collector.getCollectionCount();
                collectionMs += collector.getCollectionTime();
            }
        }
        ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
        Map<String, Long> bytesByName = new TreeMap<>();
        for (ThreadInfo thread : threads.getThreadInfo(threads.getAllThreadIds())) {
            long bytes = thread == null ? 0 : threads.getThreadAllocatedBytes(thread.getThreadId());
            if (bytes > 0) {
                bytesByName.merge(thread.getThreadName(), bytes, Long::sum);
            }
        }
        CounterSnapshot.Builder allocated = CounterSnapshot.builder()
                .name(PREFIX + "allocated_bytes")
                .help("Heap memory that each thread has allocated.");
        bytesByName.forEach((name, bytes) -> allocated.dataPoint(CounterDataPointSnapshot.builder()
                .labels(Labels.of("thread", name))
                .value((double) bytes)
                .build()));
        return all.metricSnapshot(total("collections", "Pauses for garbage collection.", (double) collections))
                .metricSnapshot(
                        total("collection_seconds", "Time spent in pauses for garbage collection.", collectionMs / 1e3))
                .metricSnapshot(allocated.build());
    }

    /** A series for each value that there is, of which the present one is 1 if it still holds. */
    private static MetricSnapshot oneOf(String name, String help, String label, Enum<?> present, boolean holds) {
        GaugeSnapshot.Builder all = GaugeSnapshot.builder().name(PREFIX + name).help(help);
        for (Enum<?> each : present.getDeclaringClass().getEnumConstants()) {
            all.dataPoint(GaugeDataPointSnapshot.builder()
                    .labels(Labels.of(label, each.name().toLowerCase(Locale.ROOT)))
                    .value(holds && each == present ? 1 : 0)
                    .build());
        }
        return all.build();
    }

    private static MetricSnapshot gauge(String name, String help, double value) {
        return GaugeSnapshot.builder()
                .name(PREFIX + name)
                .help(help)
                .dataPoint(GaugeDataPointSnapshot.builder().value(value).build())
                .build();
    }

    private static MetricSnapshot total(String name, String help, double value) {
        return CounterSnapshot.builder()
                .name(PREFIX + name)
                .help(help)
                .dataPoint(CounterDataPointSnapshot.builder().value(value).build())
                .build();
    }
}
