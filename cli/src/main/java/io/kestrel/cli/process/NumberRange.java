package io.kestrel.cli.process;

import io.kestrel.log.Filter;
import io.kestrel.log.Ranges;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;

/** A flag's value such as {@code 12} or {@code 100-199}. Both ends are included. */
public record NumberRange(long first, long last) {
    private static final Pattern FORM = Pattern.compile("(\\d+)(?:-(\\d+))?");

    public static NumberRange ofClients(String text) {
        return parse(text, Integer.MAX_VALUE, "a client ID");
    }

    public static NumberRange ofTopics(String text) {
        return parse(text, Long.MAX_VALUE, "a topic");
    }

    /** The union of a repeatable flag's values, each of which may be a list with commas. */
    public static Ranges setOf(List<String> values, Function<String, NumberRange> parser) {
        Ranges set = Ranges.ofBounds(values.stream()
                .flatMap(value -> Arrays.stream(value.split(",", -1)))
                .map(text -> parser.apply(text.strip()))
                .flatMapToLong(range -> LongStream.of(range.first, range.last))
                .toArray());
        if (set.count() > Filter.MAX_RANGES) {
            throw new UsageException("That names " + set.count() + " separate numbers or ranges, and the limit is "
                    + Filter.MAX_RANGES + "; join some into ranges.");
        }
        return set;
    }

    private static NumberRange parse(String text, long max, String what) {
        Matcher range = FORM.matcher(text);
        if (range.matches()) {
            BigInteger first = new BigInteger(range.group(1));
            BigInteger last = range.group(2) == null ? first : new BigInteger(range.group(2));
            if (first.compareTo(last) <= 0 && last.compareTo(BigInteger.valueOf(max)) <= 0) {
                return new NumberRange(first.longValue(), last.longValue());
            }
        }
        throw new UsageException("'" + text + "' is not " + what + "; write one such as 12, or 100-199.");
    }
}
