package io.kestrel.cli.metrics;

import io.kestrel.log.Counter;
import io.kestrel.log.Counters;
import io.kestrel.log.trace.Route;
import io.kestrel.log.trace.Sample;
import io.kestrel.log.trace.TraceStage;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.HdrHistogram.Histogram;

/** A node's sampled times: as Prometheus histograms since its start, and as the last second's percentiles for {@code top}. Recording allocates nothing. */
final class StageHistograms implements Consumer<Sample> {
    private static final double[] BOUNDS_SECONDS = {
        1e-5,
        2e-5,
        5e-5,
        1e-4,
        2e-4,
        5e-4,
        1e-3,
        2e-3,
        5e-3,
        0.01,
        0.02,
        0.05,
        0.1,
        0.2,
        0.5,
        1,
        5,
        Double.POSITIVE_INFINITY
    };
    private static final long WINDOW_NS = TimeUnit.SECONDS.toNanos(1);
    private static final long MAX_NS = TimeUnit.MINUTES.toNanos(10);

    private final Counters counters;
    private final RouteTimes requests = new RouteTimes(Route.REQUEST);
    private final RouteTimes disk = new RouteTimes(Route.DISK);
    private long windowEndNs = Long.MIN_VALUE;

    StageHistograms(Counters counters) {
        this.counters = counters;
    }

    @Override
    public synchronized void accept(Sample sample) {
        (sample.route == Route.REQUEST ? requests : disk).record(sample);
    }

    /** Once a second, sets the counters that hold that second's percentiles. */
    synchronized void publishPercentiles(long nowNs) {
        if (nowNs >= windowEndNs) {
            windowEndNs = nowNs + WINDOW_NS;
            publish(requests.window, Counter.REQUEST_P50_NS, Counter.REQUEST_P99_NS);
            publish(disk.window, Counter.DISK_P50_NS, Counter.DISK_P99_NS);
        }
    }

    synchronized MetricSnapshots.Builder addTo(MetricSnapshots.Builder all) {
        HistogramSnapshot.Builder stages =
                named("stage", "The time that sampled messages spent in each stage on this node.");
        requests.addStagesTo(stages);
        disk.addStagesTo(stages);
        return all.metricSnapshot(stages.build())
                .metricSnapshot(requests.total(
                        "On a leader: the time from a sampled request's arrival until its answer was sent."))
                .metricSnapshot(disk.total("The time from a sampled append to this node's log until it was synced."));
    }

    private void publish(Histogram window, Counter p50, Counter p99) {
        counters.set(p50, window.getValueAtPercentile(50));
        counters.set(p99, window.getValueAtPercentile(99));
        window.reset();
    }

    private static HistogramSnapshot.Builder named(String subject, String help) {
        return HistogramSnapshot.builder()
                .name(Metrics.PREFIX + subject + "_duration_seconds")
                .help(help);
    }

    private static final class RouteTimes {
        final Histogram window = new Histogram(MAX_NS, 2);
        private final Route route;
        private final Buckets total = new Buckets();
        private final Buckets[] stages;

        RouteTimes(Route route) {
            this.route = route;
            this.stages = route.stages().stream().map(_ -> new Buckets()).toArray(Buckets[]::new);
        }

        void record(Sample sample) {
            window.recordValueWithCount(Math.min(sample.totalNs(), MAX_NS), sample.weight());
            total.record(sample.totalNs(), sample.weight());
            for (int i = 0; i < stages.length; i++) {
                stages[i].record(sample.stageNs(i), sample.weight());
            }
        }

        HistogramSnapshot total(String help) {
            return named(route.label(), help)
                    .dataPoint(total.snapshot(Labels.EMPTY))
                    .build();
        }

        void addStagesTo(HistogramSnapshot.Builder metric) {
            List<TraceStage> names = route.stages();
            for (int i = 0; i < stages.length; i++) {
                metric.dataPoint(
                        stages[i].snapshot(Labels.of("stage", names.get(i).label())));
            }
        }
    }

    private static final class Buckets {
        private final long[] counts = new long[BOUNDS_SECONDS.length];
        private double sumSeconds;

        void record(long timeNs, long weight) {
            double seconds = timeNs / 1e9;
            int found = Arrays.binarySearch(BOUNDS_SECONDS, seconds);
            counts[found < 0 ? ~found : found] += weight;
            sumSeconds += seconds * weight;
        }

        HistogramDataPointSnapshot snapshot(Labels labels) {
            return HistogramDataPointSnapshot.builder()
                    .labels(labels)
                    .classicHistogramBuckets(ClassicHistogramBuckets.of(BOUNDS_SECONDS, counts))
                    .sum(sumSeconds)
                    .build();
        }
    }
}
