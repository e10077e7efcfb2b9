package io.kestrel.bench;

import io.kestrel.client.Cluster;
import io.kestrel.client.KestrelException;
import io.kestrel.client.os.Hosts;
import io.kestrel.harness.Program;
import io.kestrel.transport.Key;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.io.Serializable;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/**
 * Some of a run's subscribers, in a process of their own. The run leaves it a {@link Briefing} in a file, and watches it on the {@link Board}. When
 * asked to stop, it leaves its {@link Readers.Report} in a second file. Both lie in the run's folder, which only its user may open.
 */
public final class ReaderProcess {
    public static final String VERB = "bench-readers";

    final Program program;
    private final Path briefingFile;

    ReaderProcess(LocalCluster local, int number, Briefing briefing) throws IOException {
        this.briefingFile = local.clusterFile().resolveSibling("readers-" + number + ".briefing");
        write(briefingFile, briefing);
        this.program = local.launchReaders(number, briefingFile);
    }

    /** The body of that process. */
    public static void run(Cluster cluster, Key key, Path briefingFile, CompletableFuture<Void> stop)
            throws IOException {
        Briefing briefing = read(briefingFile, Briefing.class);
        Board board = Board.open(boardFile(briefingFile));
        Readers readers = new Readers(new Readers.Room(briefing, board, Hosts.of(cluster), cluster, key, null));
        // Starting left garbage, and reading makes next to none.
        System.gc();
        stop.join();
        write(reportFile(briefingFile), readers.finish());
    }

    /** Given any file in the run's folder. */
    static Path boardFile(Path neighbour) {
        return neighbour.resolveSibling("readers.board");
    }

    /** Does not wait, so that all can end at once. */
    void askToStop() {
        program.resume();
        program.terminate();
    }

    Readers.Report awaitReport() throws IOException {
        if (!program.succeeds()) {
            throw new IOException(program.log().getFileName() + " ends:\n    " + program.lastWords());
        }
        return read(reportFile(briefingFile), Readers.Report.class);
    }

    private static Path reportFile(Path briefingFile) {
        return Path.of(briefingFile + ".report");
    }

    /** Compressed, as histograms are mostly zeros. */
    private static void write(Path file, Serializable value) throws IOException {
        try (ObjectOutputStream out =
                new ObjectOutputStream(new BufferedOutputStream(new GZIPOutputStream(Files.newOutputStream(file))))) {
            out.writeObject(value);
        }
    }

    private static <T> T read(Path file, Class<T> type) throws IOException {
        try (ObjectInputStream in =
                new ObjectInputStream(new BufferedInputStream(new GZIPInputStream(Files.newInputStream(file))))) {
            return type.cast(in.readObject());
        } catch (ClassNotFoundException e) {
            throw new KestrelException("Another build wrote " + file + "; run the bench again.", e);
        }
    }
}
