package io.kestrel.cli.trial;

import io.kestrel.cli.process.Errors;
import io.kestrel.cli.process.Launcher;
import io.kestrel.cli.process.Termination;
import io.kestrel.client.KestrelException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The node processes of {@code dev}. Each stops when its stdin ends, so none outlives even a killed parent. */
final class DevNodes implements AutoCloseable {
    private static final Duration STOP_PATIENCE = Duration.ofSeconds(3);
    private static final long WATCH_GAP_NS = TimeUnit.MILLISECONDS.toNanos(100);

    private final Path clusterFile;
    private final List<String> flags;
    private final List<Process> processes = new ArrayList<>();

    DevNodes(Path clusterFile, List<String> flags) {
        this.flags = flags;
        this.clusterFile = clusterFile;
    }

    static Path dataFolder(Path clusterFile, int id) {
        return clusterFile.resolveSibling("node-" + id);
    }

    /** Nodes are started in the order of their ids. */
    void start(int id) throws IOException {
        ProcessBuilder builder = new ProcessBuilder(
                        Stream.concat(Stream.of(Launcher.path().toString()), arguments(id))
                                .toList())
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(log(id).toFile()));
        builder.environment().put(Termination.STOP_AT_EOF, "1");
        processes.add(builder.start());
    }

    long pid(int id) {
        return processes.get(id).pid();
    }

    Path log(int id) {
        return clusterFile.resolveSibling("node-" + id + ".log");
    }

    void requireAllAlive() {
        for (int id = 0; id < processes.size(); id++) {
            if (!processes.get(id).isAlive() && !wasRemoved(id)) {
                throw new KestrelException("Node " + id + " did not start: " + lastWords(id));
            }
        }
    }

    void reportDeathsUntil(CompletableFuture<Void> stop) {
        Set<Integer> reported = new TreeSet<>();
        while (!stop.isDone()) {
            List<Integer> dead = IntStream.range(0, processes.size())
                    .filter(id -> !processes.get(id).isAlive())
                    .boxed()
                    .toList();
            // Looking first and telling later keeps quiet about nodes that merely acted on Ctrl-C sooner.
            LockSupport.parkNanos(WATCH_GAP_NS);
            for (int id : dead) {
                if (!stop.isDone() && reported.add(id)) {
                    reportDeath(id);
                }
            }
        }
    }

    @Override
    public void close() {
        processes.forEach(Process::destroy);
        for (Process process : processes) {
            process.onExit()
                    .completeOnTimeout(process, STOP_PATIENCE.toSeconds(), TimeUnit.SECONDS)
                    .join();
            process.destroyForcibly().onExit().join();
        }
    }

    /** Only the node itself can tell before the others answer. */
    private boolean wasRemoved(int id) {
        return lastWords(id).contains("has been removed from the cluster");
    }

    private void reportDeath(int id) {
        if (wasRemoved(id)) {
            System.err.printf("Node %d has stopped, as it is no member any more.%n", id);
            return;
        }
        String restart = arguments(id).map(Launcher::quote).collect(Collectors.joining(" "));
        System.err.printf(
                "Node %d (pid %d) ended with exit code %d. The others carry on. To restart it:%n  %s %s%n",
                id, pid(id), processes.get(id).exitValue(), Launcher.asTyped(), restart);
    }

    private Stream<String> arguments(int id) {
        String data = dataFolder(clusterFile, id).toString();
        return Stream.concat(
                Stream.of("node", "--cluster", clusterFile.toString(), "--id", String.valueOf(id), "--data", data),
                flags.stream());
    }

    private String lastWords(int id) {
        String fallback = "see " + log(id) + ".";
        try (Stream<String> lines = Files.lines(log(id))) {
            return lines.reduce((_, later) -> later)
                    .filter(line -> line.startsWith(Errors.PREFIX))
                    .map(line -> line.substring(Errors.PREFIX.length()))
                    .orElse(fallback);
        } catch (IOException | UncheckedIOException e) {
            return fallback;
        }
    }
}
