package io.kestrel.bench;

import java.util.Arrays;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.function.IntToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.HdrHistogram.AbstractHistogram;

/** A result as one page with no scripts: the percentile curve, and latency and rate over time with the faults marked. */
record HtmlReport(Result result) {
    private static final String BLUE = "#1f63b5";
    private static final String PALE_BLUE = "#8db8e8";
    private static final String ORANGE = "#d9822b";
    private static final String GREY = "#a0a6ad";
    private static final double SLOT_SECONDS = Latencies.SLOT_NS / 1e9;
    private static final int CURVE_POINTS = 200;
    private static final String PAGE = """
            <!doctype html>
            <html lang="en"><meta charset="utf-8"><meta name="viewport" content="width=device-width">
            <title>Kestrel bench</title>
            <style>
            body { font: 15px/1.5 system-ui, sans-serif; color: #1d2530; max-width: 960px; margin: 2em auto; padding: 0 1em }
            h2 { font-size: 17px; margin: 1.6em 0 0 }
            th { text-align: left; padding-right: 1.5em; font-weight: 600; white-space: nowrap; vertical-align: top }
            pre { white-space: pre-wrap; overflow-wrap: anywhere; font-size: 12px }
            .complaint { color: #b3261e; white-space: pre-wrap }
            .legend { margin: 0; font-size: 13px } .legend span { margin-right: 1.5em }
            .legend i { display: inline-block; width: 18px; height: 3px; margin: 0 6px 3px 0 }
            text { font-size: 12px; fill: #59626e } .grid { stroke: #e3e6ea }
            polyline { fill: none; stroke-width: 1.7; stroke-linejoin: round }
            .fault { fill: #b3261e } rect.fault { fill-opacity: .08; stroke: #b3261e; stroke-opacity: .3 }
            </style>
            <h1>Kestrel bench: %s</h1>
            %s<table>%s</table>
            %s<details><summary>All figures</summary><pre>%s</pre></details>
            </html>
            """;

    String page() {
        String complaints = result.complaints().stream()
                .map(complaint -> "<p class='complaint'>" + escape(complaint) + "</p>")
                .collect(Collectors.joining());
        String rows = Summary.rows(result.json()).entrySet().stream()
                .map(row ->
                        "<tr><th>" + row.getKey() + "</th><td>" + row.getValue().replace(" us", " µs") + "</td></tr>")
                .collect(Collectors.joining());
        String charts = percentiles() + latencyOverTime() + rateOverTime();
        String figures = escape(result.json().toPrettyString());
        return PAGE.formatted(result.passed() ? "passed" : "failed", complaints, rows, charts, figures);
    }

    private String percentiles() {
        AbstractHistogram acks = result.tally.latencies.measured();
        int nines = Math.clamp((long) Math.log10((double) acks.getTotalCount()), 2, 6);
        List<Chart.Series> series = List.of(
                curve("delivery", ORANGE, result.deliveries.measured(), nines),
                curve("acknowledgment", BLUE, acks, nines));
        double[] ticks = IntStream.rangeClosed(0, nines).asDoubleStream().toArray();
        Chart.Axis across = new Chart.Axis(
                ticks,
                nines,
                false,
                n -> (n < 2 ? "" + (int) (90 * n) : n == 2 ? "99" : "99." + "9".repeat((int) n - 2)) + "%");
        Chart chart = new Chart(across, latencyAxis(series));
        series.forEach(chart::plot);
        return chart.html("Latency by percentile, from the time a message was due");
    }

    private String latencyOverTime() {
        Latencies acks = result.tally.latencies;
        int slots = acks.measuredSlots();
        List<Chart.Series> series = List.of(
                bySlot("delivery p99", ORANGE, slots, slot -> microseconds(result.deliveries.slot(slot), 99)),
                bySlot("acknowledgment max", GREY, slots, slot -> microseconds(acks.slot(slot), 100)),
                bySlot("acknowledgment p99", BLUE, slots, slot -> microseconds(acks.slot(slot), 99)),
                bySlot("acknowledgment p50", PALE_BLUE, slots, slot -> microseconds(acks.slot(slot), 50)));
        return overTime(series, latencyAxis(series)).html("Latency of the messages due in each 100 ms");
    }

    private String rateOverTime() {
        Tally tally = result.tally;
        int measured = tally.latencies.measuredSlots();
        List<Chart.Series> series = List.of(
                bySlot("due", GREY, measured, slot -> tally.latencies.slot(slot).getTotalCount() / SLOT_SECONDS),
                bySlot("acknowledged", BLUE, slots(), slot -> tally.sequencedBySlot[slot] / SLOT_SECONDS));
        Chart.Axis up = Chart.Axis.linear(Math.max(10, 1.1 * values(series).getMax()), Chart::number);
        return overTime(series, up).html("Messages a second");
    }

    private Chart overTime(List<Chart.Series> series, Chart.Axis up) {
        Chart chart = new Chart(Chart.Axis.linear(slots() * SLOT_SECONDS, seconds -> Chart.number(seconds) + " s"), up);
        for (Saboteur.Strike strike : result.strikes) {
            long endNs = strike.atNs() + Math.max(0, strike.fault().forNs());
            chart.mark(strike.atNs() / 1e9, endNs / 1e9, strike.fault().kind().word());
        }
        series.forEach(chart::plot);
        return chart;
    }

    /** The measured time, and any whole slots that a backlog took beyond it. */
    private int slots() {
        Tally tally = result.tally;
        int busy = (int) Math.min(tally.lastSequencedNs / Latencies.SLOT_NS, tally.sequencedBySlot.length);
        return Math.max(tally.latencies.measuredSlots(), busy);
    }

    private static Chart.Series curve(String name, String colour, AbstractHistogram histogram, int nines) {
        double[] x = IntStream.rangeClosed(0, CURVE_POINTS)
                .mapToDouble(i -> (double) i * nines / CURVE_POINTS)
                .toArray();
        double[] y = Arrays.stream(x)
                .map(n -> microseconds(histogram, 100 - 100 / Math.pow(10, n)))
                .toArray();
        return new Chart.Series(name, colour, x, y);
    }

    private static Chart.Series bySlot(String name, String colour, int slots, IntToDoubleFunction value) {
        double[] x = IntStream.range(0, slots)
                .mapToDouble(slot -> (slot + 0.5) * SLOT_SECONDS)
                .toArray();
        return new Chart.Series(
                name, colour, x, IntStream.range(0, slots).mapToDouble(value).toArray());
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

    private static String escape(String text) {
        return text.replace("&", "&amp;").replace("<", "&lt;");
    }
}
