import io.kestrel.log.Filter;
import io.kestrel.log.Ranges;
import java.util.stream.LongStream;

/**
 * What a reader asks for. With neither topics nor clients, it asks for every message. A {@code numbered} reader, such
 * as that of a feed, learns only each message's sequence number and bytes.
 */
record Part(Steps topics, Steps clients, boolean events, boolean numbered) {
    /** A set of evenly spaced numbers. */
    record Steps(long first, long step, long count) {
        /** The text is FIRST/STEP/COUNT. */
        static Steps parse(String text) {
            String[] fields = text.split("/");
            return new Steps(Long.parseLong(fields[0]), Long.parseLong(fields[1]), Long.parseLong(fields[2]));
        }

        boolean has(long number) {
            return number >= first && number < first + step * count && (number - first) % step == 0;
        }

        Ranges toRanges() {
            return Ranges.ofBounds(
                    LongStream.range(0, 2 * count).map(i -> first + i / 2 * step).toArray());
        }
    }

    /** The text is TOPICS,CLIENTS,EVENTS,NUMBERED. */
    static Part parse(String text) {
        String[] fields = text.split(",");
        return new Part(
                Steps.parse(fields[0]),
                Steps.parse(fields[1]),
                Boolean.parseBoolean(fields[2]),
                Boolean.parseBoolean(fields[3]));
    }

    Filter toFilter() {
        Filter filter = isWhole() ? Filter.ALL : Filter.NONE.or(topics.toRanges(), clients.toRanges());
        return events ? filter.withEvents() : filter;
    }

    /** The check's own reading of docs/programming.md#topics, which does not rely on {@link Filter}. */
    boolean has(Rows stream, int row) {
        if (stream.kind(row) != Rows.Kind.MESSAGE) {
            return events;
        }
        return isWhole() || clients.has(stream.client(row)) || topics.has(stream.topic(row));
    }

    private boolean isWhole() {
        return topics.count == 0 && clients.count == 0;
    }
}
