package io.kestrel.service;

import io.kestrel.transport.os.WorkerThread;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.agrona.CloseHelper;

/** Runs the copy that takes snapshots. A dead mount can hold it for good, so it keeps neither its runner from closing nor the program from exiting. */
final class SnapshotThread implements AutoCloseable {
    private static final long CLOSE_PATIENCE_S = 5;

    private final ServiceCopy saver;
    private final WorkerThread thread;

    SnapshotThread(ServiceCopy saver, Consumer<Throwable> onFailure) {
        this.saver = saver;
        this.thread = WorkerThread.startDaemon(saver, onFailure);
    }

    /** Closes the copy too, in the background if that takes long. */
    @Override
    public void close() {
        CompletableFuture.runAsync(
                        () -> CloseHelper.closeAll(thread, saver),
                        Thread.ofPlatform().name("snapshot-close").daemon()::start)
                .completeOnTimeout(null, CLOSE_PATIENCE_S, TimeUnit.SECONDS)
                .join();
    }
}
