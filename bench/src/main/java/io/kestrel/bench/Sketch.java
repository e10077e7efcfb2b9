package io.kestrel.bench;

import io.kestrel.client.KestrelException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * A run's percentile curve, and the three seconds around its first fault, as one short line from which the charts can be
 * drawn anywhere. Fields are parted by semicolons and numbers by commas. A number has two digits and then a count of zeros,
 * so that 232 is 2,300; one under 100 is written as it is, and a missing one is empty.
 */
public record Sketch(String line) {
    private static final int STEPS_PER_NINE = 6;
    private static final int SLOTS_BEFORE = 10;
    private static final int SLOTS = 30;
    private static final int CURVE_FIELDS = 3;

    static Sketch of(Result result) {
        RunCharts.Curves curves = RunCharts.Curves.of(result, STEPS_PER_NINE);
        List<String> fields =
                new ArrayList<>(List.of("" + curves.nines(), write(curves.acks()), write(curves.deliveries())));
        int struck =
                result.strikes.isEmpty() ? -1 : (int) (result.strikes.getFirst().atNs() / Latencies.SLOT_NS);
        if (struck >= 0 && struck < result.tally.latencies.measuredSlots()) {
            int from = Math.max(0, struck - SLOTS_BEFORE);
            RunCharts.Timeline timeline = RunCharts.Timeline.of(result, from, from + SLOTS);
            RunCharts.Mark mark = timeline.marks().getFirst();
            fields.add(String.format(Locale.ROOT, "%d,%s,%.3f,%.3f", from, mark.label(), mark.from(), mark.to()));
            for (double[] series : List.of(
                    timeline.p50(),
                    timeline.p99(),
                    timeline.max(),
                    timeline.deliveryP99(),
                    timeline.due(),
                    timeline.acknowledged())) {
                fields.add(write(series));
            }
        }
        return new Sketch(String.join(";", fields));
    }

    /** Each as the text of an SVG file: {@code curve}, and if there was a fault, {@code timeline} and {@code rate}. */
    public Map<String, String> charts() {
        try {
            String[] fields = line.strip().split(";", -1);
            RunCharts.Curves curves =
                    new RunCharts.Curves(Integer.parseInt(fields[0]), read(fields[1]), read(fields[2]));
            String curve = RunCharts.percentiles(curves).svg();
            if (fields.length == CURVE_FIELDS) {
                return Map.of("curve", curve);
            }
            String[] fault = fields[CURVE_FIELDS].split(",");
            RunCharts.Mark mark =
                    new RunCharts.Mark(fault[1], Double.parseDouble(fault[2]), Double.parseDouble(fault[3]));
            double[][] series = Arrays.stream(fields)
                    .skip(CURVE_FIELDS + 1)
                    .map(Sketch::read)
                    .toArray(double[][]::new);
            RunCharts.Timeline timeline = new RunCharts.Timeline(
                    Integer.parseInt(fault[0]),
                    List.of(mark),
                    series[0],
                    series[1],
                    series[2],
                    series[3],
                    series[4],
                    series[5]);
            return Map.of(
                    "curve",
                    curve,
                    "timeline",
                    RunCharts.latency(timeline).svg(),
                    "rate",
                    RunCharts.rate(timeline).svg());
        } catch (NumberFormatException | IndexOutOfBoundsException e) {
            throw new KestrelException("That is not a run's sketch; copy the whole of `sketch` from its JSON.", e);
        }
    }

    static String write(double[] values) {
        return Arrays.stream(values)
                .mapToObj(value -> Double.isNaN(value) ? "" : shorten(value))
                .collect(Collectors.joining(","));
    }

    static double[] read(String field) {
        return Arrays.stream(field.split(",", -1))
                .mapToDouble(text -> text.isEmpty() ? Double.NaN : lengthen(Integer.parseInt(text)))
                .toArray();
    }

    private static String shorten(double value) {
        int zeros = 0;
        for (; value >= 99.5; value /= 10) {
            zeros++;
        }
        return Math.round(value) + (zeros == 0 ? "" : "" + zeros);
    }

    private static double lengthen(int number) {
        return number < 100 ? number : Math.floorDiv(number, 10) * Math.pow(10, number % 10);
    }
}
