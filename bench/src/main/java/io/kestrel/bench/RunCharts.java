package io.kestrel.bench;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Arrays;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.HdrHistogram.AbstractHistogram;

/** A run's charts: the percentile curve, and latency and rate over time with the faults marked. */
final class RunCharts {
    private static final String BLUE = "#1f63b5";
    private static final String PALE_BLUE = "#8db8e8";
    private static final String ORANGE = "#d9822b";
    private static final String GREY = "#a0a6ad";
    private static final double BAR_WIDTH = 0.42;
    private static final double SLOT_SECONDS = Latencies.SLOT_NS / 1e9;

    /** Microseconds at even steps from the 0th percentile to that many nines. */
    record Curves(int nines, double[] acks, double[] deliveries) {
        static Curves of(Result result, int stepsPerNine) {
            AbstractHistogram acks = result.tally.latencies.measured();
            AbstractHistogram deliveries = result.deliveries.measured();
            int nines = Math.clamp((long) Math.log10((double) acks.getTotalCount()), 2, 6);
            IntToDoubleFunction percentile = step -> 100 - 100 / Math.pow(10, (double) step / stepsPerNine);
            int points = nines * stepsPerNine + 1;
            return new Curves(
                    nines,
                    each(0, points, step -> microseconds(acks, percentile.applyAsDouble(step))),
                    each(0, points, step -> microseconds(deliveries, percentile.applyAsDouble(step))));
        }
    }

    /** A fault, in seconds of the measured time. */
    record Mark(String label, double from, double to) {}

    /** Microseconds and messages a second, for each slot from the first. Only {@code acknowledged} may run further. */
    record Timeline(
            int firstSlot,
            List<Mark> marks,
            double[] p50,
            double[] p99,
            double[] max,
            double[] deliveryP99,
            double[] due,
            double[] acknowledged) {
        /** As much of that stretch as was measured, and any whole slots that a backlog took beyond it. */
        static Timeline of(Result result, int from, int to) {
            Tally tally = result.tally;
            Latencies acks = tally.latencies;
            int measured = Math.min(to, acks.measuredSlots());
            long busy = Math.min(to, Math.min(tally.lastSequencedNs / Latencies.SLOT_NS, tally.sequencedBySlot.length));
            List<Mark> marks = result.strikes.stream()
                    .filter(strike -> strike.atNs() < to * Latencies.SLOT_NS)
                    .map(strike -> new Mark(
                            strike.fault().kind().word(),
                            strike.atNs() / 1e9,
                            (strike.atNs() + Math.max(0, strike.fault().forNs())) / 1e9))
                    .toList();
            return new Timeline(
                    from,
                    marks,
                    each(from, measured, slot -> microseconds(acks.slot(slot), 50)),
                    each(from, measured, slot -> microseconds(acks.slot(slot), 99)),
                    each(from, measured, slot -> microseconds(acks.slot(slot), 100)),
                    each(from, measured, slot -> microseconds(result.deliveries.slot(slot), 99)),
                    each(from, measured, slot -> acks.slot(slot).getTotalCount() / SLOT_SECONDS),
                    each(from, (int) Math.max(measured, busy), slot -> tally.sequencedBySlot[slot] / SLOT_SECONDS));
        }
    }

    private RunCharts() {}

    static Chart percentiles(Curves curves) {
        int points = curves.acks.length;
        double[] x = each(0, points, step -> (double) step * curves.nines / (points - 1));
        List<Chart.Series> series = List.of(
                new Chart.Series("delivery", ORANGE, x, curves.deliveries),
                new Chart.Series("acknowledgment", BLUE, x, curves.acks));
        Chart.Axis across = new Chart.Axis(
                each(0, curves.nines + 1, n -> n),
                curves.nines,
                false,
                n -> (n < 2 ? "" + (int) (90 * n) : n == 2 ? "99" : "99." + "9".repeat((int) n - 2)) + "%");
        Chart chart = new Chart("Latency by percentile, from the time a message was due", across, latencyAxis(series));
        series.forEach(chart::plot);
        return chart;
    }

    static Chart latency(Timeline timeline) {
        List<Chart.Series> series = List.of(
                bySlot("delivery p99", ORANGE, timeline.deliveryP99),
                bySlot("acknowledgment max", GREY, timeline.max),
                bySlot("acknowledgment p99", BLUE, timeline.p99),
                bySlot("acknowledgment p50", PALE_BLUE, timeline.p50));
        return overTime("Latency of the messages due in each 100 ms", timeline, series, latencyAxis(series));
    }

    static Chart rate(Timeline timeline) {
        List<Chart.Series> series =
                List.of(bySlot("due", GREY, timeline.due), bySlot("acknowledged", BLUE, timeline.acknowledged));
        Chart.Axis up = Chart.Axis.linear(Math.max(10, 1.1 * values(series).getMax()), Chart::number);
        return overTime("Messages a second", timeline, series, up);
    }

    /** @param stages the result's {@code stages_us}, which must not be empty */
    static Chart stages(JsonNode stages) {
        List<String> names = stages.properties().stream().map(Map.Entry::getKey).toList();
        int count = names.size();
        List<Chart.Series> series = List.of(
                new Chart.Series(
                        "messages near p50",
                        PALE_BLUE,
                        each(0, count, i -> i + 0.5 - BAR_WIDTH),
                        each(
                                0,
                                count,
                                i -> stages.get(names.get(i)).get("in_p50").asDouble())),
                new Chart.Series(
                        "messages near p99",
                        BLUE,
                        each(0, count, i -> i + 0.5),
                        each(
                                0,
                                count,
                                i -> stages.get(names.get(i)).get("in_p99").asDouble())));
        Chart chart = new Chart(
                "Mean time in each stage, in µs",
                new Chart.Axis(each(0, count, i -> i + 0.5), count, false, x -> names.get((int) x)),
                Chart.Axis.linear(Math.max(10, 1.1 * values(series).getMax()), Chart::number));
        series.forEach(bars -> chart.bars(bars, BAR_WIDTH));
        return chart;
    }

    private static Chart overTime(String title, Timeline timeline, List<Chart.Series> series, Chart.Axis up) {
        double start = timeline.firstSlot * SLOT_SECONDS;
        Chart.Axis across = Chart.Axis.linear(
                timeline.acknowledged.length * SLOT_SECONDS, seconds -> Chart.number(start + seconds) + " s");
        Chart chart = new Chart(title, across, up);
        timeline.marks.forEach(mark -> chart.mark(mark.from - start, mark.to - start, mark.label));
        series.forEach(chart::plot);
        return chart;
    }

    private static Chart.Series bySlot(String name, String colour, double[] y) {
        return new Chart.Series(name, colour, each(0, y.length, slot -> (slot + 0.5) * SLOT_SECONDS), y);
    }

    private static double[] each(int from, int to, IntToDoubleFunction value) {
        return IntStream.range(from, to).mapToDouble(value).toArray();
    }

    private static double microseconds(AbstractHistogram histogram, double percentile) {
        return histogram.getTotalCount() == 0
                ? Double.NaN
                : Math.max(1, histogram.getValueAtPercentile(percentile) / 1e3);
    }

    private static Chart.Axis latencyAxis(List<Chart.Series> series) {
        DoubleSummaryStatistics values = values(series);
        return Chart.Axis.decades(
                Math.min(values.getMin(), 1e6),
                Math.max(values.getMax(), 1),
                us -> us >= 1e6
                        ? Chart.number(us / 1e6) + " s"
                        : us >= 1e3 ? Chart.number(us / 1e3) + " ms" : Chart.number(us) + " µs");
    }

    private static DoubleSummaryStatistics values(List<Chart.Series> series) {
        return series.stream()
                .flatMapToDouble(one -> Arrays.stream(one.y()))
                .filter(Double::isFinite)
                .summaryStatistics();
    }
}
