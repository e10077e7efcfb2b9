package io.kestrel.server.replica;

import io.kestrel.archive.DiskWriter;
import io.kestrel.client.KestrelException;
import io.kestrel.transport.Network;
import io.kestrel.transport.Worker;
import java.io.UncheckedIOException;
import java.util.concurrent.TimeUnit;

/** The thread that writes the log. After a failure nobody knows what the disk holds, so the witness is withdrawn. */
public record DiskWriterWorker(DiskWriter writer, DurabilityMark witness, Network network) implements Worker {
    @Override
    public String name() {
        return "disk-writer";
    }

    @Override
    public int doWork() {
        try {
            return writer.doWork();
        } catch (UncheckedIOException e) {
            witness.onDiskFailure();
            throw new KestrelException(
                    "The disk failed (" + e.getMessage()
                            + "); free space on it or replace it, then start the node again.",
                    e);
        }
    }

    @Override
    public long patienceNs() {
        return writer.awaitsRoom() ? TimeUnit.MILLISECONDS.toNanos(10) : TimeUnit.SECONDS.toNanos(1);
    }
}
