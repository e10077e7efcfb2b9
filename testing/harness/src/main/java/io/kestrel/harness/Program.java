package io.kestrel.harness;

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
public final class Program {
    private static final LibcFunction KILL = LibcFunction.named("kill");
    private static final int SIGCONT = 18;
    private static final int SIGSTOP = 19;
    private static final String MARK = "KESTREL_THROW_AWAY_CLUSTER";
    private static final int LOG_LINES = 8;

    private final Path log;
    private final Process process;
    private volatile boolean endIsExpected;

    Program(Path log, List<String> arguments) {
        String launcher = System.getProperty("kestrel.launcher");
        if (launcher == null) {
            throw new KestrelException("There is no launcher with which to start nodes; run this through ./kestrel.");
        }
        List<String> command = new ArrayList<>(List.of(launcher));
        command.addAll(arguments);
        ProcessBuilder builder = new ProcessBuilder(command);
        // Its stdin is a pipe from this process, so it stops even if this one is killed outright.
        builder.environment().put("KESTREL_STOP_AT_EOF", "1");
        builder.environment().put(MARK, "1");
        this.log = log;
        try {
            process = builder.redirectErrorStream(true)
                    .redirectOutput(ProcessBuilder.Redirect.appendTo(log.toFile()))
                    .start();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot start " + launcher, e);
        }
    }

    /** Whether the present process was started as a part of a throw-away cluster. */
    public static boolean isThisProcessOne() {
        return System.getenv(MARK) != null;
    }

    public Path log() {
        return log;
    }

    public long pid() {
        return process.pid();
    }

    public boolean isAlive() {
        return process.isAlive();
    }

    /** Waits for it to end. */
    public boolean succeeds() {
        endIsExpected = true;
        awaitExit();
        return process.exitValue() == 0;
    }

    public void pause() {
        signal(SIGSTOP);
    }

    public void resume() {
        signal(SIGCONT);
    }

    /** Asks it to stop, without waiting. */
    public void terminate() {
        endIsExpected |= process.isAlive();
        process.destroy();
    }

    /** Does not wait, so that several can die at once. */
    public Program kill() {
        endIsExpected |= process.isAlive();
        process.destroyForcibly();
        return this;
    }

    /** Returns once it is gone, and its ports and locks with it. */
    public void awaitEnd() {
        awaitExit();
    }

    /** The end of its log. */
    public String lastWords() {
        try {
            List<String> lines = Files.readAllLines(log, StandardCharsets.ISO_8859_1);
            return String.join("\n    ", lines.subList(Math.max(0, lines.size() - LOG_LINES), lines.size()));
        } catch (IOException e) {
            return "(its log cannot be read)";
        }
    }

    boolean stoppedByItself() {
        return !process.isAlive() && !endIsExpected;
    }

    /** It may end at any moment, so a signal that finds nobody is no error. */
    private void signal(int signal) {
        if (process.isAlive()) {
            long _ = KILL.attempt(process.pid(), signal);
        }
    }

    /** For a process that ended long ago, {@code onExit} would wait for whichever has its pid now. */
    private void awaitExit() {
        if (process.isAlive()) {
            process.onExit().join();
        }
    }
}
