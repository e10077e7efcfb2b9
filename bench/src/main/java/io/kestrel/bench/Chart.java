package io.kestrel.bench;

import java.text.DecimalFormat;
import java.text.DecimalFormatSymbols;
import java.util.Arrays;
import java.util.Locale;
import java.util.function.DoubleFunction;
import java.util.stream.IntStream;

/** A line chart as SVG, which can stand alone or in a page. */
final class Chart {
    private static final int WIDTH = 960;
    private static final int HEIGHT = 350;
    private static final int LEFT = 76;
    private static final int RIGHT = WIDTH - 30;
    private static final int TOP = 76;
    private static final int BOTTOM = HEIGHT - 28;
    private static final int LEGEND_Y = 42;
    private static final int LETTER_WIDTH = 7;

    private static final String FRAME = """
            <svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 %d %d' role='img' aria-label='%s'><style>
            text { font: 12px system-ui, sans-serif; fill: #59626e } .title { font-size: 16px; font-weight: 600; fill: #1d2530 }
            .grid { stroke: #e3e6ea } polyline { fill: none; stroke-width: 1.7; stroke-linejoin: round }
            .fault { fill: #b3261e } rect.fault { fill-opacity: .08; stroke: #b3261e; stroke-opacity: .3 }
            </style><rect width='100%%' height='100%%' fill='#fff'/><text class='title' x='8' y='20'>%3$s</text>
            %s</svg>
            """;

    /** A point whose {@code y} is NaN is left out. */
    record Series(String name, String colour, double[] x, double[] y) {}

    /** Runs from its first tick to {@code max}. */
    record Axis(double[] ticks, double max, boolean logarithmic, DoubleFunction<String> label) {
        static Axis linear(double max, DoubleFunction<String> label) {
            double decade = Math.pow(10, Math.floor(Math.log10(max / 8)));
            double step = decade * (max / decade > 50 ? 10 : max / decade > 20 ? 5 : 2);
            double[] ticks = IntStream.rangeClosed(0, (int) (max / step + 1e-9))
                    .mapToDouble(i -> i * step)
                    .toArray();
            return new Axis(ticks, max, false, label);
        }

        static Axis decades(double min, double max, DoubleFunction<String> label) {
            int first = (int) Math.floor(Math.log10(min));
            int last = Math.max(first + 1, (int) Math.ceil(Math.log10(max)));
            double[] ticks = IntStream.rangeClosed(first, last)
                    .mapToDouble(i -> Math.pow(10, i))
                    .toArray();
            return new Axis(ticks, Math.pow(10, last), true, label);
        }

        double share(double value) {
            return logarithmic ? Math.log(value / ticks[0]) / Math.log(max / ticks[0]) : value / max;
        }
    }

    private final String title;
    private final Axis across;
    private final Axis up;
    private final StringBuilder svg = new StringBuilder();
    private int legendX = 8;
    private int marks;

    Chart(String title, Axis across, Axis up) {
        this.title = title;
        this.across = across;
        this.up = up;
        for (double tick : across.ticks()) {
            draw("<path class='grid' d='M%.1f %dV%d'/>", x(tick), TOP, BOTTOM);
            draw(
                    "<text x='%.1f' y='%d' text-anchor='middle'>%s</text>",
                    x(tick), BOTTOM + 18, across.label().apply(tick));
        }
        for (double tick : up.ticks()) {
            draw("<path class='grid' d='M%d %.1fH%d'/>", LEFT, y(tick), RIGHT);
            draw(
                    "<text x='%d' y='%.1f' text-anchor='end'>%s</text>",
                    LEFT - 8, y(tick) + 4, up.label().apply(tick));
        }
    }

    static String number(double value) {
        return new DecimalFormat(value >= 100 ? "#,##0" : "0.###", DecimalFormatSymbols.getInstance(Locale.ROOT))
                .format(value);
    }

    void plot(Series series) {
        if (Arrays.stream(series.y()).allMatch(Double::isNaN)) {
            return;
        }
        draw("<polyline stroke='%s' points='", series.colour());
        for (int i = 0; i < series.x().length; i++) {
            if (!Double.isNaN(series.y()[i])) {
                draw("%.1f,%.1f ", x(series.x()[i]), y(series.y()[i]));
            }
        }
        svg.append("'/>");
        addToLegend(series);
    }

    /** Draws a bar for each point, from its {@code x} to {@code x + width}, with the value above it. */
    void bars(Series series, double width) {
        for (int i = 0; i < series.x().length; i++) {
            double left = x(series.x()[i]);
            double right = x(series.x()[i] + width);
            double top = y(series.y()[i]);
            draw(
                    "<rect x='%.1f' y='%.1f' width='%.1f' height='%.1f' fill='%s'/>",
                    left, top, right - left, BOTTOM - top, series.colour());
            draw(
                    "<text x='%.1f' y='%.1f' text-anchor='middle'>%s</text>",
                    (left + right) / 2, top - 4, number(Math.rint(series.y()[i])));
        }
        addToLegend(series);
    }

    private void addToLegend(Series series) {
        draw("<rect x='%d' y='%d' width='18' height='3' fill='%s'/>", legendX, LEGEND_Y - 6, series.colour());
        draw("<text x='%d' y='%d'>%s</text>", legendX + 24, LEGEND_Y, series.name());
        legendX += 40 + LETTER_WIDTH * series.name().length();
    }

    /** Shades a stretch of the horizontal axis. Labels take turns on two lines, so that neighbours stay readable. */
    void mark(double from, double to, String label) {
        double width = Math.max(1.5, x(Math.min(to, across.max())) - x(from));
        String anchor = across.share(from) > 0.8 ? "end" : "start";
        draw("<rect class='fault' x='%.1f' y='%d' width='%.1f' height='%d'/>", x(from), TOP, width, BOTTOM - TOP);
        draw(
                "<text class='fault' x='%.1f' y='%d' text-anchor='%s'>%s</text>",
                x(from), TOP - 4 - marks++ % 2 * 12, anchor, label);
    }

    String svg() {
        return FRAME.formatted(WIDTH, HEIGHT, title, svg);
    }

    private double x(double value) {
        return LEFT + across.share(value) * (RIGHT - LEFT);
    }

    private double y(double value) {
        return BOTTOM - up.share(value) * (BOTTOM - TOP);
    }

    @SuppressWarnings("AnnotateFormatMethod")
    private void draw(String format, Object... values) {
        svg.append(String.format(Locale.ROOT, format, values));
    }
}
