package io.kestrel.server.replica;

import io.kestrel.archive.TailCopy;
import io.kestrel.transport.Network;
import io.kestrel.transport.Worker;
import java.util.concurrent.TimeUnit;

/** The thread that writes the {@link TailCopy}, while the log's own write is under way. */
public record TailCopyWorker(TailCopy copy, Network network) implements Worker {
    @Override
    public String name() {
        return "disk-tail-copy";
    }

    @Override
    public int doWork() {
        return copy.doWork();
    }

    @Override
    public long patienceNs() {
        return TimeUnit.SECONDS.toNanos(1);
    }

    @Override
    public boolean latencyMatters() {
        return false;
    }
}
