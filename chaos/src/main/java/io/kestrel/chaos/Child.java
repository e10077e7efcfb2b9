package io.kestrel.chaos;

import io.kestrel.client.KestrelException;
import io.kestrel.log.os.LibcFunction;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.stream.Stream;

/** A process that was started through the launcher, which becomes the JVM and so keeps its pid. */
final class Child {
    private static final LibcFunction KILL = LibcFunction.named("kill");
    private static final int SIGCONT = 18;
    private static final int SIGSTOP = 19;

    final Path log;
    private final Process process;
    private volatile boolean ended;

    Child(Path log, Object... arguments) {
        String launcher = System.getProperty("kestrel.launcher");
        if (launcher == null) {
            throw new KestrelException("There is no launcher with which to start nodes; run this through ./kestrel.");
        }
        ProcessBuilder builder = new ProcessBuilder(Stream.concat(Stream.of(launcher), Stream.of(arguments))
                .map(String::valueOf)
                .toList());
        // Its stdin is a pipe from this process, so it stops even if this one is killed outright.
        builder.environment().put("KESTREL_STOP_AT_EOF", "1");
        this.log = log;
        try {
            process = builder.redirectErrorStream(true)
                    .redirectOutput(ProcessBuilder.Redirect.appendTo(log.toFile()))
                    .start();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot start " + launcher, e);
        }
    }

    long pid() {
        return process.pid();
    }

    boolean isAlive() {
        return process.isAlive();
    }

    boolean stoppedByItself() {
        return !process.isAlive() && !ended;
    }

    /** Waits for it to end. */
    boolean succeeds() {
        ended = true;
        return process.onExit().join().exitValue() == 0;
    }

    void pause() {
        signal(SIGSTOP);
    }

    void resume() {
        signal(SIGCONT);
    }

    /** Asks it to stop, without waiting. */
    void terminate() {
        ended |= process.isAlive();
        process.destroy();
    }

    /** Does not wait, so that several can die at once. */
    void kill() {
        ended |= process.isAlive();
        process.destroyForcibly();
    }

    /** Returns once it is gone, and its ports and locks with it. */
    void awaitEnd() {
        process.onExit().join();
    }

    private void signal(int signal) {
        if (process.isAlive()) {
            long _ = KILL.attempt(process.pid(), signal);
        }
    }
}
