package io.kestrel.transport;

import java.util.function.Consumer;

/** Gives a {@link Worker} a thread of its own, real or simulated. */
@FunctionalInterface
public interface Threads {
    /**
     * Returns what stops the thread, and waits for its cycle to end. The worker's network stays open.
     *
     * @param spinNs how long the thread keeps cycling after its last work before it sleeps
     * @param onFailure is told, on that thread, of whatever ended it
     */
    AutoCloseable start(Worker worker, long spinNs, Consumer<Throwable> onFailure);
}
