package io.kestrel.bench;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.kestrel.client.KestrelException;
import io.kestrel.log.Geometry;
import java.io.BufferedReader;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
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

    private static final String HEADER = "at_us,gateway,count,bytes,over_us";
    private static final double MAX_US = TimeUnit.DAYS.toMicros(1);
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
        try (BufferedReader lines = Files.newBufferedReader(file);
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
        String header = lines.readLine();
        if (header == null || !header.replaceAll("[\\s\\uFEFF]", "").equals(HEADER)) {
            throw new KestrelException(file + " is not a schedule; start it with the line " + HEADER + ".");
        }
        ByteBuffer pending = ByteBuffer.allocate(4096 * ROW_BYTES).order(ByteOrder.nativeOrder());
        long number = 1;
        for (String line = lines.readLine(); line != null; line = lines.readLine()) {
            number++;
            if (!line.isBlank() && !add(line.split(","), pending)) {
                throw new KestrelException("Line " + number + " of " + file + " is not a row; write " + HEADER
                        + " as numbers, with 1 to " + Geometry.MAX_PAYLOAD_BYTES + " bytes, sorted by at_us.");
            }
            if (!pending.hasRemaining()) {
                flush(pending, to);
            }
        }
        flush(pending, to);
    }

    private boolean add(String[] fields, ByteBuffer to) {
        if (fields.length != 5) {
            return false;
        }
        try {
            long atNs = nanoseconds(fields[0]);
            long gateway = Long.parseLong(fields[1].strip());
            int count = Integer.parseInt(fields[2].strip());
            int bytes = Integer.parseInt(fields[3].strip());
            long overNs = nanoseconds(fields[4]);
            if (atNs < lastAtNs || overNs < 0 || count < 0 || bytes < 1 || bytes > Geometry.MAX_PAYLOAD_BYTES) {
                return false;
            }
            lastAtNs = atNs;
            endNs = Math.max(endNs, atNs + Math.max(1, overNs));
            if (count > 0) {
                to.putLong(atNs).putLong(overNs).putInt(count).putInt(bytes).putLong(charge(gateway, count, bytes));
            }
            return true;
        } catch (NumberFormatException e) {
            return false;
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

    /** Negative if it is out of range. */
    private static long nanoseconds(String microseconds) {
        double value = Double.parseDouble(microseconds);
        return value >= 0 && value <= MAX_US ? Math.round(value * 1000) : -1;
    }

    private static void flush(ByteBuffer pending, FileChannel to) throws IOException {
        pending.flip();
        while (pending.hasRemaining()) {
            to.write(pending);
        }
        pending.clear();
    }
}
