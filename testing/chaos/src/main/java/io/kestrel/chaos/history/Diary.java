package io.kestrel.chaos.history;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/** One file of a record. What has been flushed survives the death of the process. */
public final class Diary implements AutoCloseable {
    private static final String SUFFIX = ".events";

    private final Writer out;

    public Diary(Path folder, String name) {
        try {
            out = Files.newBufferedWriter(folder.resolve(name + SUFFIX), StandardOpenOption.CREATE_NEW);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot start a record in " + folder + "; name an empty folder", e);
        }
    }

    public static List<Path> filesIn(Path folder) throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            return files.filter(file -> file.toString().endsWith(SUFFIX))
                    .sorted()
                    .toList();
        }
    }

    /** Leaves out a last line that its writer did not live to finish. */
    public static void read(Path file, Consumer<Event> reader) throws IOException {
        try (BufferedReader in = Files.newBufferedReader(file)) {
            StringBuilder line = new StringBuilder();
            char[] chunk = new char[1 << 16];
            for (int count = in.read(chunk); count > 0; count = in.read(chunk)) {
                for (int i = 0; i < count; i++) {
                    if (chunk[i] == '\n') {
                        reader.accept(Lines.parse(line.toString()));
                        line.setLength(0);
                    } else {
                        line.append(chunk[i]);
                    }
                }
            }
        }
    }

    /** Stands for a run of bytes: its length, and its checksum. */
    public static long digest(byte[] bytes) {
        CRC32C crc = new CRC32C();
        crc.update(bytes);
        return (long) bytes.length << 32 | crc.getValue();
    }

    public void write(Event event) {
        try {
            out.write(Lines.format(event));
        } catch (IOException e) {
            throw failure(e);
        }
    }

    public void flush() {
        try {
            out.flush();
        } catch (IOException e) {
            throw failure(e);
        }
    }

    @Override
    public void close() {
        try {
            out.close();
        } catch (IOException e) {
            throw failure(e);
        }
    }

    private static UncheckedIOException failure(IOException e) {
        return new UncheckedIOException("cannot write the record; free some space", e);
    }
}
