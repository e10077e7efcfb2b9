package io.kestrel.cli;

import com.sun.management.ThreadMXBean;
import io.kestrel.client.status.NodeState;
import io.kestrel.log.Bottleneck;
import io.kestrel.log.Counter;
import io.kestrel.log.Counters;
import io.kestrel.server.Node;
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
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntSupplier;

/** A node's or relay's counters and state in Prometheus's terms. They are read at each scrape, so they cost nothing. */
final class Metrics {
    private static final String PREFIX = "kestrel_";
    private static final double SECOND_NS = 1e9;
    private static final Set<Counter> GAUGES = EnumSet.of(
            Counter.SUBSCRIBERS,
            Counter.SUBSCRIBERS_BEHIND,
            Counter.ARCHIVE_ROOM_BYTES,
            Counter.ARCHIVE_ROOM_SECONDS,
            Counter.UPLOAD_LEASE_HELD,
            Counter.VOUCHED_UNCONFIRMED,
            Counter.CUT_OFF_BYTES,
            Counter.EXPIRY_DELAY_SECONDS,
            Counter.EXPIRY_OVERDUE_SECONDS,
            Counter.TIMESTAMPS_UNCERTAIN,
            Counter.AWAITING_COLD_CHECK,
            Counter.COLD_STORE_AWAITS_CLAIM,
            Counter.SEALED_END,
            Counter.COLD_START,
            Counter.COLD_END,
            Counter.COLD_DAMAGED_SEGMENTS,
            Counter.LINK_BYTES_PER_SECOND,
            Counter.LINK_QUEUE_MICROSECONDS,
            Counter.DISK_READ_WINDOW_BYTES,
            Counter.CLOCK_SKEW_MILLISECONDS);

    private Metrics() {}

    static MultiCollector of(Node node, Watchdog watchdog) {
        return () -> {
            NodeState state = node.state();
            Bottleneck bottleneck = Bottleneck.values()[(int) node.counters().get(Counter.BOTTLENECK)];
            return counters(node.counters(), watchdog)
                    .metricSnapshot(oneOf("role", "role", state.role(), !watchdog.isCoreStuck()))
                    .metricSnapshot(oneOf("bottleneck", "resource", bottleneck, !watchdog.isCoreStuck()))
                    .metricSnapshot(gauge("epoch", state.epoch()))
                    .metricSnapshot(gauge("leader", state.leader()))
                    .metricSnapshot(gauge("commit_position", (double) state.commit()))
                    .metricSnapshot(gauge("durable_position", (double) state.durable()))
                    .metricSnapshot(gauge("oldest_position", (double) state.oldest()))
                    .metricSnapshot(gauge("behind_bytes", (double) state.behindBytes()))
                    .metricSnapshot(gauge("catch_up_seconds", state.catchUpNs() / SECOND_NS))
                    .build();
        };
    }

    static MultiCollector of(Relay relay, Watchdog watchdog, IntSupplier soupSessions) {
        return () -> counters(relay.counters(), watchdog)
                .metricSnapshot(gauge("relay_current", relay.isCurrent() ? 1 : 0))
                .metricSnapshot(gauge("commit_position", (double) relay.commit()))
                .metricSnapshot(gauge("soup_sessions", soupSessions.getAsInt()))
                .build();
    }

    private static MetricSnapshots.Builder counters(Counters counters, Watchdog watchdog) {
        MetricSnapshots.Builder all = MetricSnapshots.builder()
                .metricSnapshot(gauge("stuck_threads", watchdog.stuckThreads()))
                .metricSnapshot(gauge(
                        "uptime_seconds",
                        (double) ManagementFactory.getRuntimeMXBean().getUptime() / 1e3));
        for (Counter counter : EnumSet.complementOf(EnumSet.of(Counter.BOTTLENECK))) {
            String name = counter.name().toLowerCase(Locale.ROOT);
            double value = (double) counters.get(counter);
            if (GAUGES.contains(counter)) {
                all.metricSnapshot(gauge(name, value));
            } else if (name.endsWith("_ns")) {
                all.metricSnapshot(total(name.replaceFirst("_ns$", "_seconds"), value / SECOND_NS));
            } else {
                all.metricSnapshot(total(name, value));
            }
        }
        return addGarbage(all);
    }

    /** Every collection is a pause, and the threads that a message passes through should never be its cause. */
    private static MetricSnapshots.Builder addGarbage(MetricSnapshots.Builder all) {
        long collections = 0;
        long collectionMs = 0;
        for (GarbageCollectorMXBean collector : ManagementFactory.getGarbageCollectorMXBeans()) {
            collections += collector.getCollectionCount();
            collectionMs += collector.getCollectionTime();
        }
        ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
        Map<String, Long> bytesByName = new TreeMap<>();
        for (ThreadInfo thread : threads.getThreadInfo(threads.getAllThreadIds())) {
            long bytes = thread == null ? 0 : threads.getThreadAllocatedBytes(thread.getThreadId());
            if (bytes > 0) {
                bytesByName.merge(thread.getThreadName(), bytes, Long::sum);
            }
        }
        CounterSnapshot.Builder allocated = CounterSnapshot.builder().name(PREFIX + "allocated_bytes");
        bytesByName.forEach((name, bytes) -> allocated.dataPoint(CounterDataPointSnapshot.builder()
                .labels(Labels.of("thread", name))
                .value((double) bytes)
                .build()));
        return all.metricSnapshot(total("collections", (double) collections))
                .metricSnapshot(total("collection_seconds", collectionMs / 1e3))
                .metricSnapshot(allocated.build());
    }

    /** A series for each value that there is, of which the present one is 1 if it still holds. */
    private static MetricSnapshot oneOf(String name, String label, Enum<?> present, boolean holds) {
        GaugeSnapshot.Builder all = GaugeSnapshot.builder().name(PREFIX + name);
        for (Enum<?> each : present.getDeclaringClass().getEnumConstants()) {
            all.dataPoint(GaugeDataPointSnapshot.builder()
                    .labels(Labels.of(label, each.name().toLowerCase(Locale.ROOT)))
                    .value(holds && each == present ? 1 : 0)
                    .build());
        }
        return all.build();
    }

    private static MetricSnapshot gauge(String name, double value) {
        return GaugeSnapshot.builder()
                .name(PREFIX + name)
                .dataPoint(GaugeDataPointSnapshot.builder().value(value).build())
                .build();
    }

    private static MetricSnapshot total(String name, double value) {
        return CounterSnapshot.builder()
                .name(PREFIX + name)
                .dataPoint(CounterDataPointSnapshot.builder().value(value).build())
                .build();
    }
}
