package io.kestrel.bench;

import io.kestrel.log.trace.Route;
import io.kestrel.log.trace.Sample;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.LongUnaryOperator;
import java.util.regex.Pattern;

/** The samples that one node wrote with {@code --trace}, by position. */
final class NodeTrace {
    private final Map<Route, NavigableMap<Long, Sample>> byEnd = new EnumMap<>(Route.class);

    /**
     * Leaves out any line that the node has not finished, as when it was killed.
     *
     * @param toRunTime converts a reading of this host's monotonic clock
     */
    NodeTrace(String csv, LongUnaryOperator toRunTime) {
        for (Route route : Route.values()) {
            NavigableMap<Long, Sample> samples = new TreeMap<>();
            int times = route.stages().size() + 1;
            Pattern.compile(route + ",(\\d+),(\\d+)" + ",(-?\\d+)".repeat(times) + "\n")
                    .matcher(csv)
                    .results()
                    .forEach(line -> {
                        Sample sample = new Sample(route);
                        sample.start = Long.parseLong(line.group(1));
                        sample.end = Long.parseLong(line.group(2));
                        Arrays.setAll(sample.timesNs, i -> toRunTime.applyAsLong(Long.parseLong(line.group(3 + i))));
                        samples.put(sample.end, sample);
                    });
            byEnd.put(route, samples);
        }
    }

    /** The times of the sample that reaches that position. */
    Optional<long[]> timesNs(Route route, long mark) {
        return Optional.ofNullable(byEnd.get(route).ceilingEntry(mark))
                .map(Map.Entry::getValue)
                .filter(sample -> sample.start < mark)
                .map(sample -> sample.timesNs);
    }
}
