package io.kestrel.cli;

import io.kestrel.client.Settings;
import io.kestrel.transport.Worker;
import io.kestrel.transport.os.WorkerThread;
import java.util.List;

/** The threads of a node or relay. If one fails, nothing that the others would do can be trusted, so all halt. */
final class Crew implements AutoCloseable {
    private final List<WorkerThread> threads;

    Crew(List<Worker> workers, Settings settings) {
        threads = workers.stream()
                .map(worker -> WorkerThread.start(worker, settings.spinNs(), Crew::halt))
                .toList();
    }

    @Override
    public void close() {
        threads.forEach(WorkerThread::close);
    }

    private static void halt(Throwable failure) {
        try {
            Errors.report(failure);
        } finally {
            Runtime.getRuntime().halt(Errors.FAILURE);
        }
    }
}
