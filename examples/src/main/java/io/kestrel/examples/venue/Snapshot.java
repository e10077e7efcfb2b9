package io.kestrel.examples.venue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;

/**
 * An engine's whole state.
 *
 * @param position where in the orders it resumes; 0 before the first
 * @param results how many results came before that, all of which are sequenced
 */
record Snapshot(long position, long results, List<Result> resting) {
    static Snapshot read(Path file) throws IOException {
        if (Files.notExists(file)) {
            return new Snapshot(0, 0, List.of());
        }
        List<String> lines = Files.readAllLines(file);
        return new Snapshot(
                Long.parseLong(lines.get(0)),
                Long.parseLong(lines.get(1)),
                lines.stream().skip(2).map(Result::parse).toList());
    }

    /** Whenever the engine dies, the file is this snapshot or the one before. */
    void write(Path file) throws IOException {
        List<String> lines = new ArrayList<>(List.of(String.valueOf(position), String.valueOf(results)));
        resting.forEach(order -> lines.add(order.text()));
        Path draft = file.resolveSibling(file.getFileName() + ".new");
        Files.write(
                draft, lines, StandardOpenOption.CREATE, StandardOpenOption.TRUNCATE_EXISTING, StandardOpenOption.SYNC);
        Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    }
}
