package io.kestrel.cli.monitor;

import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.log.trace.Route;
import java.nio.charset.Charset;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The table of percentiles in {@code top}, with a sparkline of each p99 over the last views. It fits 80 columns. */
final class LatencyHistory {
    private static final int VIEWS = 30;
    private static final String ROW = "%-4s %-11s %9s %9s %9s  %s";
    /** The first stands for a view without a sample. */
    private static final String BARS = " ▁▂▃▄▅▆▇█";

    private static final String ASCII_BARS = " _.-=+*#@";

    private final Map<String, Deque<Long>> p99sByRow = new HashMap<>();
    private final String bars;

    LatencyHistory(Charset terminal) {
        this.bars = terminal.newEncoder().canEncode(BARS) ? BARS : ASCII_BARS;
    }

    /** Adds the JSON of an {@link Activity}, and returns the table. A row is left out once its history holds no sample. */
    String add(JsonNode view) {
        List<String> lines = new ArrayList<>();
        lines.add(ROW.formatted(
                "node", "time of", "p50 us", "p99 us", "worst p99", "p99 in the last " + VIEWS + " views"));
        for (JsonNode node : view.get("nodes")) {
            for (Route route : Route.values()) {
                long p99 = node.path(route.label() + "_p99_us").asLong();
                Deque<Long> p99s = p99sByRow.computeIfAbsent(route.label() + node.get("id"), _ -> new ArrayDeque<>());
                p99s.add(p99);
                if (p99s.size() > VIEWS) {
                    p99s.remove();
                }
                long worst = Collections.max(p99s);
                if (worst > 0) {
                    long p50 = node.path(route.label() + "_p50_us").asLong();
                    lines.add(ROW.formatted(
                            node.get("id"), route.label(), time(p50), time(p99), time(worst), sparkline(p99s, worst)));
                }
            }
        }
        return String.join("\n", lines);
    }

    private String sparkline(Deque<Long> values, long highest) {
        StringBuilder line = new StringBuilder();
        values.forEach(value -> line.append(bars.charAt((int) Math.ceilDiv(value * (bars.length() - 1), highest))));
        return line.toString();
    }

    private static String time(long us) {
        return Activity.number(us == 0 ? null : us);
    }
}
