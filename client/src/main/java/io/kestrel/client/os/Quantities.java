package io.kestrel.client.os;

import io.kestrel.client.KestrelException;
import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Durations, sizes and shares as people write them. What cannot be read is a {@link KestrelException}. */
public final class Quantities {
    private static final Pattern NUMBER_AND_UNIT = Pattern.compile("(\\d+(?:\\.\\d+)?) ?([A-Za-zµ]*)");
    private static final List<Unit> TIMES = List.of(
            new Unit("d", 86_400_000_000_000L),
            new Unit("h", 3_600_000_000_000L),
            new Unit("m", 60_000_000_000L),
            new Unit("s", 1_000_000_000L),
            new Unit("ms", 1_000_000),
            new Unit("us", 1000),
            new Unit("µs", 1000),
            new Unit("ns", 1));
    private static final List<Unit> SIZES = List.of(
            new Unit("TiB", 1L << 40),
            new Unit("TB", 1_000_000_000_000L),
            new Unit("GiB", 1L << 30),
            new Unit("GB", 1_000_000_000),
            new Unit("MiB", 1L << 20),
            new Unit("MB", 1_000_000),
            new Unit("KiB", 1L << 10),
            new Unit("KB", 1000),
            new Unit("B", 1),
            new Unit("", 1));

    private record Unit(String symbol, long scale) {}

    private Quantities() {}

    /** Reads {@code 300ms}, {@code 1.5s} or {@code 30d}. Only zero needs no unit. */
    public static long durationNs(String text) {
        return text.strip().equals("0") ? 0 : parse(text, TIMES, "a duration; write one such as 300ms, 5s or 30d");
    }

    /** Reads {@code 64MiB}, {@code 30GB} or a number of bytes. */
    public static long bytes(String text) {
        return parse(text, SIZES, "a size; write one such as 64MiB or 30GB");
    }

    /** Reads {@code 0.01} or {@code 1%}. */
    public static double share(String text) {
        String number = text.strip();
        String complaint = "'" + text + "' is not a share; write one from 0 to 1, such as 0.01 or 1%.";
        try {
            double share = number.endsWith("%")
                    ? new BigDecimal(number.substring(0, number.length() - 1))
                            .movePointLeft(2)
                            .doubleValue()
                    : new BigDecimal(number).doubleValue();
            if (share < 0 || share > 1) {
                throw new KestrelException(complaint);
            }
            return share;
        } catch (NumberFormatException e) {
            throw new KestrelException(complaint, e);
        }
    }

    /** Writes a duration exactly, in the largest unit that divides it. */
    public static String formatDuration(long durationNs) {
        return format(durationNs, TIMES);
    }

    /** Writes a size exactly, in the largest unit that divides it. */
    public static String formatBytes(long bytes) {
        return format(bytes, SIZES);
    }

    /** Writes a size for the eye, to about three digits. */
    public static String roughBytes(long bytes) {
        Unit unit = SIZES.stream()
                .filter(u -> u.symbol().matches("(.i)?B") && Math.max(bytes, 1) >= u.scale())
                .findFirst()
                .orElseThrow();
        double value = (double) bytes / unit.scale();
        return String.format(Locale.ROOT, value < 10 && unit.scale() > 1 ? "%.1f%s" : "%.0f%s", value, unit.symbol());
    }

    private static long parse(String text, List<Unit> units, String expected) {
        Matcher parts = NUMBER_AND_UNIT.matcher(text.strip());
        for (Unit unit : units) {
            if (parts.matches() && unit.symbol().equalsIgnoreCase(parts.group(2))) {
                BigDecimal value = new BigDecimal(parts.group(1)).multiply(BigDecimal.valueOf(unit.scale()));
                if (value.compareTo(BigDecimal.valueOf(Long.MAX_VALUE)) <= 0) {
                    return value.longValue();
                }
            }
        }
        throw new KestrelException("'" + text + "' is not " + expected + ".");
    }

    private static String format(long value, List<Unit> units) {
        Unit unit =
                units.stream().filter(u -> value % u.scale() == 0).findFirst().orElseThrow();
        return value == 0 ? "0" : value / unit.scale() + unit.symbol();
    }
}
