package io.kestrel.bench;

import io.kestrel.client.KestrelException;
import io.kestrel.log.os.LibcFunction;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** One process that was started through the launcher, which becomes the JVM and so keeps its pid. */
final class Program {
    private static final LibcFunction KILL = LibcFunction.named("kill");
    private static final int SIGCONT = 18;
    private static final int SIGSTOP = 19;
    private static final int LOG_LINES = 8;

    final String name;
    private final Process process;
    private final Path log;
    private volatile boolean killed;

    Program(String name, Path log, List<String> arguments) {
        String launcher = System.getProperty("kestrel.launcher");
        if (launcher == null) {
            throw new KestrelException("There is no launcher with which to start nodes; run this through ./kestrel.");
        }
        List<String> command = new ArrayList<>(List.of(launcher));
        command.addAll(arguments);
        this.name = name;
        this.log = log;
        try {
            ProcessBuilder builder = new ProcessBuilder(command);
            // Its stdin is a pipe from this process, so it stops even if this one is killed outright.
            builder.environment().put("KESTREL_STOP_AT_EOF", "1");
            process = builder.redirectErrorStream(true)
                    .redirectOutput(ProcessBuilder.Redirect.appendTo(log.toFile()))
                    .start();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot start " + name, e);
        }
    }

    long pid() {
        return process.pid();
    }

    boolean isAlive() {
        return process.isAlive();
    }

    boolean stoppedByItself() {
        return !process.isAlive() && !killed;
    }

    /** Waits for it to end. */
    boolean succeeds() {
        return process.onExit().join().exitValue() == 0;
    }

    void pause() {
        signal(SIGSTOP);
    }

    void resume() {
        signal(SIGCONT);
    }

    /** Returns once it is gone, and its ports and locks with it. */
    void kill() {
        killed |= process.isAlive();
        process.destroyForcibly().onExit().join();
    }

    String lastWords() {
        try {
            List<String> lines = Files.readAllLines(log, StandardCharsets.ISO_8859_1);
            return String.join("\n    ", lines.subList(Math.max(0, lines.size() - LOG_LINES), lines.size()));
        } catch (IOException e) {
            return "(its log cannot be read)";
        }
    }

    private void signal(int signal) {
        if (process.isAlive()) {
            LibcFunction.require(KILL.attempt(process.pid(), signal), "signal " + name);
        }
    }
}
