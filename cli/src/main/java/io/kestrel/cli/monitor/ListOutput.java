package io.kestrel.cli.monitor;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.kestrel.cli.process.Output;
import io.kestrel.cli.process.UsageException;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The mixin for a verb that prints a ranked list: as a table for people, or as a line of JSON for each row. */
final class ListOutput {
    private static final int ROWS_FOR_PEOPLE = 20;

    record Column(String heading, boolean isNumber, Function<JsonNode, String> cell) {
        static Column text(String heading, String field) {
            return new Column(heading, false, row -> row.path(field).asText("-"));
        }

        static Column number(String heading, String field) {
            return new Column(
                    heading,
                    true,
                    row -> Activity.number(
                            row.hasNonNull(field) ? row.get(field).asLong() : null));
        }
    }

    @Option(
            names = "--limit",
            paramLabel = "N",
            description = "Print only the first N. Default: " + ROWS_FOR_PEOPLE + ", or all with --json.")
    Integer limit;

    @Mixin
    Output output;

    static Comparator<JsonNode> largestFirst(String field) {
        return Comparator.<JsonNode>comparingLong(row -> row.path(field).asLong())
                .reversed();
    }

    void requireValid() {
        if (limit != null && limit < 1) {
            throw new UsageException("--limit must be at least 1.");
        }
    }

    void print(String summary, List<Column> columns, List<ObjectNode> rows) {
        int count = Math.min(rows.size(), limit != null ? limit : output.json ? Integer.MAX_VALUE : ROWS_FOR_PEOPLE);
        List<ObjectNode> shown = rows.subList(0, count);
        if (output.json) {
            shown.forEach(System.out::println);
            return;
        }
        System.out.println(summary);
        if (count > 0) {
            String format =
                    columns.stream().map(column -> formatOf(column, shown)).collect(Collectors.joining("  "));
            System.out.println("\n"
                    + format.formatted(columns.stream().map(Column::heading).toArray())
                            .stripTrailing());
            for (ObjectNode row : shown) {
                System.out.println(format.formatted(columns.stream()
                                .map(column -> column.cell.apply(row))
                                .toArray())
                        .stripTrailing());
            }
        }
        if (count < rows.size()) {
            System.out.println("... and " + (rows.size() - count) + " more; use --limit or --json to see them.");
        }
    }

    private static String formatOf(Column column, List<ObjectNode> rows) {
        int width = rows.stream()
                .mapToInt(row -> column.cell.apply(row).length())
                .reduce(column.heading.length(), Math::max);
        return (column.isNumber ? "%" : "%-") + width + "s";
    }
}
