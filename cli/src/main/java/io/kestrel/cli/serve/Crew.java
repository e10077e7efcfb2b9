package io.kestrel.cli.serve;

import io.kestrel.cli.process.Errors;
import io.kestrel.cli.process.Termination;
import io.kestrel.client.Settings;
import io.kestrel.server.disaster.ImportNeededException;
import io.kestrel.transport.Worker;
import io.kestrel.transport.os.WorkerThread;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;

/** The threads of a node or relay. If one fails, nothing that the others would do can be trusted, so all halt. */
final class Crew implements AutoCloseable {
    private static final Duration PATIENCE = Duration.ofSeconds(2);

    private final List<WorkerThread> threads = new CopyOnWriteArrayList<>();
    private final Runnable onStuck;

    Crew(List<Worker> workers, Settings settings) {
        this(workers, settings, Crew::leave);
    }

    /** @param onStuck is run if a thread has not ended soon after {@link #close}, which otherwise goes on waiting */
    Crew(List<Worker> workers, Settings settings, Runnable onStuck) {
        this(workers, settings, onStuck, Crew::halt);
    }

    private Crew(List<Worker> workers, Settings settings, Runnable onStuck, Consumer<Throwable> onFailure) {
        this.onStuck = onStuck;
        Consumer<Throwable> stopAll = failure -> {
            try {
                // Halting may wait a moment for the log's reader, and the others must not carry on meanwhile.
                if (!(failure instanceof ImportNeededException)) {
                    threads.forEach(WorkerThread::stop);
                }
            } finally {
                onFailure.accept(failure);
            }
        };
        workers.forEach(worker -> threads.add(WorkerThread.startBeside(threads, worker, settings.spinNs(), stopAll)));
    }

    /** A node that is to start again waits for its threads however long they take, as it must wait for the store anyway. */
    static Crew ofNode(List<Worker> workers, Settings settings, CompletableFuture<ImportNeededException> importNeeded) {
        return ofNode(workers, settings, importNeeded, Crew::leave);
    }

    static Crew ofNode(
            List<Worker> workers,
            Settings settings,
            CompletableFuture<ImportNeededException> importNeeded,
            Runnable leave) {
        Runnable onStuck = () -> {
            if (importNeeded.isDone()) {
                Errors.say("waiting for a call to the disk or the cold tier to return");
            } else {
                leave.run();
            }
        };
        return new Crew(workers, settings, onStuck, failure -> {
            if (failure instanceof ImportNeededException needed) {
                importNeeded.complete(needed);
            } else {
                halt(failure);
            }
        });
    }

    List<WorkerThread> threads() {
        return threads;
    }

    /** All stop together, so that no thread goes on offering what another, which has stopped, would have to supply. */
    @Override
    public void close() {
        threads.forEach(WorkerThread::stop);
        long endNs = System.nanoTime() + PATIENCE.toNanos();
        try {
            for (WorkerThread thread : threads) {
                if (!thread.awaitEnd(Duration.ofNanos(endNs - System.nanoTime()))) {
                    onStuck.run();
                    break;
                }
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        threads.forEach(WorkerThread::close);
    }

    /** Nothing can be freed under a thread that still runs. A node is made to be killed, so it just goes. */
    private static void leave() {
        Errors.say("a call to the disk or the cold tier has not returned, and is not waited for");
        Termination.halt(0);
    }

    private static void halt(Throwable failure) {
        try {
            Errors.report(failure);
        } finally {
            Termination.halt(Errors.FAILURE);
        }
    }
}
