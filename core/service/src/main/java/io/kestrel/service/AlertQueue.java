package io.kestrel.service;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;

/** Calls the operator's listener on a thread of its own, so that a slow pager holds up no output, snapshot or upload. An alert that it cannot pass on is logged. */
final class AlertQueue implements Consumer<String> {
    private static final System.Logger LOG = System.getLogger(ServiceRunner.class.getName());
    private static final int MAX_WAITING = 100;
    private static final Duration FLUSH_PATIENCE = Duration.ofSeconds(5);

    private final Consumer<String> listener;
    /** The first is with the listener. */
    private final Queue<String> waiting = new ArrayDeque<>();
    /** Runs for as long as an alert waits, and is null otherwise. */
    private Thread caller;

    AlertQueue(Consumer<String> listener) {
        this.listener = listener;
    }

    @Override
    public synchronized void accept(String alert) {
        if (waiting.size() == MAX_WAITING) {
            logAsLate(alert);
            return;
        }
        waiting.add(alert);
        if (caller == null) {
            caller = Thread.ofPlatform().name("service-alerts").daemon().start(() -> passOnFrom(alert));
        }
    }

    /** Waits a while for the listener, as the program may be about to exit. */
    void flush() {
        Thread running;
        synchronized (this) {
            running = caller;
        }
        try {
            if (running == null || running.equals(Thread.currentThread()) || running.join(FLUSH_PATIENCE)) {
                return;
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
        synchronized (this) {
            waiting.forEach(AlertQueue::logAsLate);
        }
    }

    private void passOnFrom(String first) {
        for (String alert = first; alert != null; alert = next()) {
            try {
                listener.accept(alert);
            } catch (Throwable failure) {
                LOG.log(System.Logger.Level.WARNING, "onAlert has failed to pass this on: " + alert, failure);
            }
        }
    }

    private synchronized String next() {
        waiting.remove();
        caller = waiting.isEmpty() ? null : caller;
        return waiting.peek();
    }

    private static void logAsLate(String alert) {
        LOG.log(System.Logger.Level.WARNING, "onAlert is too slow to pass this on: " + alert);
    }
}
