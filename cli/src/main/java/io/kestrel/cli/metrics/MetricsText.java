package io.kestrel.cli.metrics;

import io.prometheus.metrics.model.snapshots.ClassicHistogramBucket;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.DataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Writes Prometheus's text format. The library's writer would leave a large array in the old generation at each call. */
final class MetricsText {
    private static final Pattern NEEDS_ESCAPE = Pattern.compile("[\\\\\"\\n]");

    private MetricsText() {}

    static void write(MetricSnapshot metric, Consumer<String> out) {
        boolean isCounter = metric instanceof CounterSnapshot;
        String name = metric.getMetadata().getPrometheusName() + (isCounter ? "_total" : "");
        if (metric.getMetadata().getHelp() != null) {
            out.accept("# HELP " + name + " " + metric.getMetadata().getHelp() + "\n");
        }
        String type = isCounter ? "counter" : metric instanceof HistogramSnapshot ? "histogram" : "gauge";
        out.accept("# TYPE " + name + " " + type + "\n");
        for (DataPointSnapshot point : metric.getDataPoints()) {
            switch (point) {
                case CounterDataPointSnapshot counter -> out.accept(line(name, point.getLabels(), counter.getValue()));
                case GaugeDataPointSnapshot gauge -> out.accept(line(name, point.getLabels(), gauge.getValue()));
                default -> writeHistogram(name, (HistogramDataPointSnapshot) point, out);
            }
        }
    }

    private static void writeHistogram(String name, HistogramDataPointSnapshot point, Consumer<String> out) {
        double count = 0;
        for (ClassicHistogramBucket bucket : point.getClassicBuckets()) {
            count += (double) bucket.getCount();
            String bound = Double.isInfinite(bucket.getUpperBound()) ? "+Inf" : Double.toString(bucket.getUpperBound());
            out.accept(line(name + "_bucket", point.getLabels().add("le", bound), count));
        }
        out.accept(line(name + "_sum", point.getLabels(), point.getSum()));
        out.accept(line(name + "_count", point.getLabels(), count));
    }

    private static String line(String name, Labels labels, double value) {
        String pairs = labels.stream()
                .map(label -> label.getName() + "=\""
                        + NEEDS_ESCAPE.matcher(label.getValue()).replaceAll("_") + "\"")
                .collect(Collectors.joining(","));
        return name + (pairs.isEmpty() ? "" : "{" + pairs + "}") + " " + value + "\n";
    }
}
