package io.kestrel.client.os;

import io.kestrel.client.KestrelException;
import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Durations, sizes and shares as people write them. Text that cannot be read, or that people use for two different
 * amounts, is a {@link KestrelException}.
 */
public final class Quantities {
    private static final long DAY_NS = 86_400_000_000_000L;
    private static final Pattern NUMBER_AND_UNIT = Pattern.compile("(\\d+(?:\\.\\d+)?)\\h*(\\p{L}*)");
    private static final List<Unit> WRITTEN_TIMES = List.of(
            new Unit("d", DAY_NS, "d|days?"),
            new Unit("h", 3_600_000_000_000L, "h|hrs?|hours?"),
            new Unit("min", 60_000_000_000L, "m|mins?|minutes?"),
            new Unit("s", 1_000_000_000L, "s|secs?|seconds?"),
            new Unit("ms", 1_000_000, "ms|milliseconds?"),
            new Unit("us", 1000, "us|µs|microseconds?"),
            new Unit("ns", 1, "ns|nanoseconds?"));
    /** A year is a leap year, so that a retention in years never ends before as many calendar years have. */
    private static final List<Unit> READ_TIMES = Stream.concat(
                    Stream.of(new Unit("y", 366 * DAY_NS, "y|yrs?|years?"), new Unit("w", 7 * DAY_NS, "w|weeks?")),
                    WRITTEN_TIMES.stream())
            .toList();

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

    /** {@code spellings} is a regular expression, which is matched in any case. */
    private record Unit(String symbol, long scale, String spellings) {
        Unit(String symbol, long scale) {
            this(symbol, scale, symbol);
        }
    }

    private Quantities() {}

    /** Reads {@code 300ms}, {@code 1.5s}, {@code 30 days} or {@code 7y}. Only zero needs no unit. */
    public static long durationNs(String text) {
        refuseMinutesOrMonths(text, "M");
        refuse(text, "(?i)mos?|mon|months?", "has no fixed length; write it in days, such as 31d");
        return text.strip().equals("0") ? 0 : parse(text, READ_TIMES, "a duration; write one such as 300ms, 5s or 30d");
    }

    /** As {@link #durationNs}, for a duration that may well be months long, so that even {@code 6m} is ambiguous. */
    static long longDurationNs(String text) {
        refuseMinutesOrMonths(text, "m");
        return durationNs(text);
    }

    /** Reads {@code 64MiB}, {@code 30GB} or a number of bytes. */
    public static long bytes(String text) {
        refuse(text, "[KMGT]i?b", "may mean bits or bytes; write it in bytes, with a capital B");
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
        return format(durationNs, WRITTEN_TIMES);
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

    private static void refuseMinutesOrMonths(String text, String unit) {
        refuse(text, unit, "may mean minutes or months; write minutes as 5min, and months in days, such as 31d");
    }

    private static void refuse(String text, String unitPattern, String complaint) {
        Matcher parts = NUMBER_AND_UNIT.matcher(text.strip());
        if (parts.matches() && parts.group(2).matches(unitPattern)) {
            throw new KestrelException("'" + text + "' " + complaint + ".");
        }
    }

    private static long parse(String text, List<Unit> units, String expected) {
        Matcher parts = NUMBER_AND_UNIT.matcher(text.strip());
        for (Unit unit : units) {
            if (parts.matches() && parts.group(2).matches("(?iu)" + unit.spellings())) {
                BigDecimal value = new BigDecimal(parts.group(1)).multiply(BigDecimal.valueOf(unit.scale()));
                // Nobody means a fraction of a byte or a nanosecond, so that point separates thousands.
                boolean hasSeparator = unit.scale() == 1 && value.scale() > 0;
                if (!hasSeparator && value.compareTo(BigDecimal.valueOf(Long.MAX_VALUE)) <= 0) {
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
