package io.kestrel.cli;

import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Lets a long-running verb treat SIGTERM and Ctrl-C as a request, finish in order, and choose its own exit code. */
final class Termination {
    /** A process that has this in its environment also stops when its stdin ends, so it cannot outlive its parent. */
    static final String STOP_AT_EOF = "KESTREL_STOP_AT_EOF";

    private static final Duration GRACE = Duration.ofSeconds(20);
    private static final CompletableFuture<Void> REQUESTED = new CompletableFuture<>();
    private static final CompletableFuture<Integer> EXIT_CODE = new CompletableFuture<>();

    private Termination() {}

    /** From now on, the returned future completes instead of the process ending. Call it once. */
    static CompletableFuture<Void> intercept() {
        Runtime.getRuntime().addShutdownHook(new Thread(Termination::awaitExitCode, "termination"));
        if (System.getenv(STOP_AT_EOF) != null) {
            Thread.ofPlatform().name("stdin").daemon().start(Termination::awaitEndOfInput);
        }
        return REQUESTED;
    }

    static void exit(int code) {
        System.out.flush();
        EXIT_CODE.complete(code);
        System.exit(code);
    }

    private static void awaitExitCode() {
        REQUESTED.complete(null);
        Runtime.getRuntime()
                .halt(EXIT_CODE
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
