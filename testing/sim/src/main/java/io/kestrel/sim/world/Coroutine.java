package io.kestrel.sim.world;

import java.util.concurrent.Semaphore;

/**
 * Code that can stop in the middle of a call, and go on later. It needs a thread for its stack, but that thread runs only
 * while the simulator's own waits for it, so a seed still gives one history.
 */
final class Coroutine {
    private final Semaphore resumed = new Semaphore(0);
    private final Semaphore suspended = new Semaphore(0);

    private boolean finished;
    private Throwable failure;

    Coroutine(Runnable body) {
        Thread.startVirtualThread(() -> {
            resumed.acquireUninterruptibly();
            try {
                body.run();
            } catch (RuntimeException | Error e) {
                failure = e;
            }
            finished = true;
            suspended.release();
        });
    }

    /** Runs the body until it ends or suspends, and returns whether it has ended. It throws what the body threw. */
    boolean resume() {
        resumed.release();
        suspended.acquireUninterruptibly();
        return switch (failure) {
            case null -> finished;
            case RuntimeException e -> throw e;
            default -> throw (Error) failure;
        };
    }

    /** For the body. */
    void suspend() {
        suspended.release();
        resumed.acquireUninterruptibly();
    }
}
