package io.kestrel.bench;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.fasterxml.jackson.core.JacksonException;
import io.kestrel.client.KestrelException;
import io.kestrel.log.Geometry;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * A schedule's rows, streamed once into a mapped temporary file in which each row points to its gateway's next. So no
 * text is parsed during the run, no row is on the heap, and a gateway that is held back delays no other.
 */
final class ScheduleRows {
    static final long NONE = -1;

    private static final List<String> COLUMNS = List.of("at_us", "gateway", "count", "bytes", "over_us");
    private static final long MAX_US = TimeUnit.DAYS.toMicros(1);
    private static final int AT = 0;
    private static final int OVER = 8;
    private static final int COUNT = 16;
    private static final int BYTES = 20;
    /** The row's gateway, until {@link #link} replaces it with the next row. */
    private static final int NEXT = 24;

    private static final int ROW_BYTES = 32;

    /** One gateway's totals. */
    static final class Sender {
        long firstRow = NONE;
        long messages;
        long bytes;
    }

    private final List<Sender> senders = new ArrayList<>();
    private final Map<Long, Integer> senderIndexes = new HashMap<>();
    private MemorySegment rows;
    private long messages;
    private long lastAtNs;
    private long endNs;

    private ScheduleRows() {}

    static ScheduleRows read(Path file) {
        ScheduleRows read = new ScheduleRows();
        try (BufferedReader lines =
                        new BufferedReader(new InputStreamReader(Files.newInputStream(file), StandardCharsets.UTF_8));
                FileChannel copy = FileChannel.open(
                        Files.createTempFile("kestrel-schedule", null),
                        StandardOpenOption.READ,
                        StandardOpenOption.WRITE,
                        StandardOpenOption.DELETE_ON_CLOSE)) {
            read.copy(file, lines, copy);
            if (read.messages == 0) {
                throw new KestrelException(file + " has no messages; add rows under its header.");
            }
            read.link(copy.map(FileChannel.MapMode.READ_WRITE, 0, copy.size(), Arena.ofAuto()));
            return read;
        } catch (JacksonException e) {
            throw new KestrelException(
                    file + " is not valid CSV (" + e.getOriginalMessage() + "); correct its quotes.", e);
        } catch (IOException e) {
            throw new KestrelException("Cannot read " + file + "; check its name, and the temporary folder's room.", e);
        }
    }

    List<Sender> senders() {
        return senders;
    }

    long messages() {
        return messages;
    }

    /** Every message is due before this. */
    long endNs() {
        return endNs;
    }

    long atNs(long row) {
        return rows.get(JAVA_LONG, row + AT);
    }

    long overNs(long row) {
        return rows.get(JAVA_LONG, row + OVER);
    }

    int count(long row) {
        return rows.get(JAVA_INT, row + COUNT);
    }

    int bytes(long row) {
        return rows.get(JAVA_INT, row + BYTES);
    }

    long next(long row) {
        return rows.get(JAVA_LONG, row + NEXT);
    }

    private void copy(Path file, BufferedReader lines, FileChannel to) throws IOException {
        CsvTable table = CsvTable.open(file, lines, COLUMNS);
        ByteBuffer pending = ByteBuffer.allocate(4096 * ROW_BYTES).order(ByteOrder.nativeOrder());
        while (table.next()) {
            add(table, pending);
            if (!pending.hasRemaining()) {
                flush(pending, to);
            }
        }
        flush(pending, to);
    }

    private void add(CsvTable row, ByteBuffer to) {
        long atNs = nanoseconds(row, "at_us");
        long gateway = row.whole("gateway", Long.MIN_VALUE, Long.MAX_VALUE);
        int count = (int) row.whole("count", 0, Integer.MAX_VALUE);
        int bytes = (int) row.whole("bytes", 1, Geometry.MAX_NEW_BYTES);
        long overNs = nanoseconds(row, "over_us");
        if (atNs < lastAtNs) {
            throw row.complaint("at_us", "sort the rows by at_us");
        }
        lastAtNs = atNs;
        endNs = Math.max(endNs, atNs + Math.max(1, overNs));
        if (count > 0) {
            to.putLong(atNs).putLong(overNs).putInt(count).putInt(bytes).putLong(charge(gateway, count, bytes));
        }
    }

    /** Adds a row to its gateway's totals, and returns that gateway's index. */
    private int charge(long gateway, int count, int bytes) {
        int index = senderIndexes.computeIfAbsent(gateway, _ -> senders.size());
        if (index == senders.size()) {
            senders.add(new Sender());
        }
        senders.get(index).messages += count;
        senders.get(index).bytes += (long) count * bytes;
        messages += count;
        return index;
    }

    private void link(MemorySegment mapped) {
        rows = mapped;
        for (long row = rows.byteSize() - ROW_BYTES; row >= 0; row -= ROW_BYTES) {
            Sender sender = senders.get((int) next(row));
            rows.set(JAVA_LONG, row + NEXT, sender.firstRow);
            sender.firstRow = row;
        }
        // Otherwise the write-back would compete with the nodes' syncs.
        rows.force();
    }

    private static long nanoseconds(CsvTable row, String column) {
        return Math.round(row.number(column, 0, MAX_US).doubleValue() * 1000);
    }

    private static void flush(ByteBuffer pending, FileChannel to) throws IOException {
        pending.flip();
        while (pending.hasRemaining()) {
            to.write(pending);
        }
        pending.clear();
    }
}
