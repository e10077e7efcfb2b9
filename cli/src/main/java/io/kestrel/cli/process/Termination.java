package io.kestrel.cli.process;

import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Lets a long-running verb treat SIGTERM and Ctrl-C as a request, finish in order, and choose its own exit code. */
public final class Termination {
    /**
     * A process that has this in its environment also stops when its stdin ends, so it cannot outlive its parent. Off,
     * because a service has no stdin and would stop at once. Set it for a child whose stdin is a pipe that you hold.
     * See journal/switches.md.
     */
    public static final String STOP_AT_EOF = "KESTREL_STOP_AT_EOF";

    /** Just under the 30 s after which the unit in ops/, or Kubernetes, kills a process. */
    private static final Duration GRACE = Duration.ofSeconds(29);

    private static final CompletableFuture<Void> REQUESTED = new CompletableFuture<>();
    private static final CompletableFuture<Integer> EXIT_CODE = new CompletableFuture<>();

    /** Null unless this process is a node or a relay. */
    private static volatile QueuedLog log;

    private static volatile Thread startingThread;

    private Termination() {}

    /** Null for the thread that starts the server. It has no deadline, and a rehearsal mutes it at {@code System.err}. */
    static QueuedLog logOfOtherThreads() {
        return Thread.currentThread() == startingThread ? null : log;
    }

    /** As {@link #intercept}, for a process whose threads must never wait for whoever reads its stderr. */
    public static CompletableFuture<Void> interceptInServer() {
        startingThread = Thread.currentThread();
        log = new QueuedLog(System.err);
        System.setErr(new PrintStream(log, true, System.err.charset()));
        return intercept();
    }

    public static long droppedLogLines() {
        return log == null ? 0 : log.droppedLines();
    }

    /** Ends the process without its shutdown hooks, once the log has been written or has been given up on. */
    public static void halt(int code) {
        try {
            if (log != null) {
                log.close();
            }
        } finally {
            Runtime.getRuntime().halt(code);
        }
    }

    /** From now on, the returned future completes instead of the process ending. Call it once. */
    public static CompletableFuture<Void> intercept() {
        Runtime.getRuntime().addShutdownHook(new Thread(Termination::awaitExitCode, "termination"));
        if (System.getenv(STOP_AT_EOF) != null) {
            Thread.ofPlatform().name("stdin").daemon().start(Termination::awaitEndOfInput);
        }
        return REQUESTED;
    }

    /** A command whose output could not be written has failed, unless the reader of its pipe simply left. */
    public static void exit(int code) {
        boolean isOutputLost = System.out.checkError() && code == 0 && !new StdoutReader().hasLeft();
        if (isOutputLost) {
            Errors.say("Cannot write the output, though the command has done its work; redirect it elsewhere.");
        }
        int outcome = isOutputLost ? Errors.FAILURE : code;
        EXIT_CODE.complete(outcome);
        System.exit(outcome);
    }

    private static void awaitExitCode() {
        REQUESTED.complete(null);
        halt(EXIT_CODE
                .completeOnTimeout(Errors.FAILURE, GRACE.toSeconds(), TimeUnit.SECONDS)
                .join());
    }

    private static void awaitEndOfInput() {
        try {
            System.in.transferTo(OutputStream.nullOutputStream());
        } catch (IOException e) {
            Errors.say("stdin failed (" + e.getMessage() + "), so this process stops");
        }
        REQUESTED.complete(null);
    }
}
