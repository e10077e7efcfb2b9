package io.kestrel.bench;

import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.dataformat.csv.CsvFactory;
import com.fasterxml.jackson.dataformat.csv.CsvParser;
import com.fasterxml.jackson.dataformat.csv.CsvSchema;
import io.kestrel.client.KestrelException;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.Reader;
import java.io.StringReader;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** Reads numbers by column name from CSV as spreadsheets save it. Titles above the header, empty rows and other columns are skipped. */
final class CsvTable {
    private static final CsvFactory FORMAT = new CsvFactory();
    private static final List<Character> SEPARATORS = List.of(',', ';', '\t', '|');
    private static final int MAX_TITLE_LINES = 20;

    private final Path file;
    private final List<String> header;
    private final int headerLine;
    private final CsvParser parser;
    private List<String> cells = List.of();
    private long line;

    private CsvTable(Path file, List<String> header, int headerLine, Reader rows, char separator) throws IOException {
        this.file = file;
        this.header = header;
        this.headerLine = headerLine;
        this.parser = FORMAT.createParser(rows);
        parser.setSchema(CsvSchema.emptySchema().withColumnSeparator(separator));
    }

    /** The header is the first line that names all those columns, and it decides the separator. */
    static CsvTable open(Path file, BufferedReader lines, List<String> columns) throws IOException {
        String text;
        for (int number = 1; number <= MAX_TITLE_LINES && (text = lines.readLine()) != null; number++) {
            String names = text.replace("\uFEFF", "").toLowerCase(Locale.ROOT);
            if (!columns.stream().allMatch(names::contains)) {
                continue;
            }
            for (char separator : SEPARATORS) {
                CsvTable header = new CsvTable(file, List.of(), 0, new StringReader(names), separator);
                if (header.next()
                        && header.cells.containsAll(columns)
                        && header.cells.stream().filter(columns::contains).count() == columns.size()) {
                    return new CsvTable(file, header.cells, number, lines, separator);
                }
            }
        }
        throw new KestrelException(
                file + " has no header that names each column once; save it in UTF-8, starting with the line "
                        + String.join(",", columns) + ".");
    }

    /** Moves to the next row that is not empty, and returns false if there is none. */
    boolean next() throws IOException {
        while (parser.nextToken() == JsonToken.START_ARRAY) {
            line = (long) headerLine + parser.currentLocation().getLineNr();
            cells = new ArrayList<>();
            while (parser.nextToken() == JsonToken.VALUE_STRING) {
                cells.add(parser.getText().replace('\u00A0', ' ').strip());
            }
            while (!cells.isEmpty() && cells.getLast().isEmpty()) {
                cells.removeLast();
            }
            if (!cells.isEmpty()) {
                return true;
            }
        }
        return false;
    }

    long whole(String column, long least, long most) {
        try {
            return number(column, least, most).longValueExact();
        } catch (ArithmeticException _) {
            throw complaint(column, "write a whole number");
        }
    }

    BigDecimal number(String column, long least, long most) {
        if (cells.size() > header.size()) {
            throw new KestrelException("Line " + line + " of " + file
                    + " has more cells than the header; name every column, and write numbers without commas.");
        }
        // Where cells are parted by semicolons, a point usually groups thousands.
        if (parser.getSchema().getColumnSeparator() == ';' && cell(column).matches("[1-9]\\d{0,2}\\.\\d{3}")) {
            throw complaint(
                    column,
                    "that could be thousands or a fraction, so write it without grouping, or with four decimals");
        }
        BigDecimal value;
        try {
            value = new BigDecimal(cell(column));
        } catch (NumberFormatException _) {
            throw complaint(column, "write a plain number, such as 1200");
        }
        if (value.compareTo(BigDecimal.valueOf(least)) < 0 || value.compareTo(BigDecimal.valueOf(most)) > 0) {
            throw complaint(column, "write a number from " + least + " to " + most);
        }
        return value;
    }

    KestrelException complaint(String column, String remedy) {
        return new KestrelException(
                "Line " + line + " of " + file + " has '" + cell(column) + "' as " + column + "; " + remedy + ".");
    }

    private String cell(String column) {
        int index = header.indexOf(column);
        return index < cells.size() ? cells.get(index) : "";
    }
}
