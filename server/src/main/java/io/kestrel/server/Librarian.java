package io.kestrel.server;

import io.kestrel.archive.Seeker;
import io.kestrel.archive.StreamReader;
import io.kestrel.log.From;
import io.kestrel.log.Place;
import io.kestrel.transport.Host;
import io.kestrel.transport.Network;
import io.kestrel.transport.Worker;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.agrona.concurrent.UnsafeBuffer;

/** The thread that reads the archive for those that may not wait. Each caller bounds what it has outstanding. */
final class Librarian implements Worker {
    private final Network network;
    private final StreamReader reader;
    private final Seeker seeker;
    private final UnsafeBuffer stride;
    private final Queue<Runnable> errands = new ConcurrentLinkedQueue<>();

    Librarian(Host host, Network network, StreamReader reader) {
        this.network = network;
        this.reader = reader;
        this.seeker = new Seeker(reader, host.memory());
        this.stride = host.memory().allocate(reader.geometry().strideBytes());
    }

    CompletableFuture<Place> find(From from, Network asker) {
        return submit(() -> seeker.find(from), asker);
    }

    /** Completes as {@link StreamReader#read} returns. */
    CompletableFuture<Integer> read(long start, UnsafeBuffer into, Network asker) {
        return submit(() -> reader.read(start, into), asker);
    }

    CompletableFuture<Recall> recall(int client, long seq) {
        return submit(() -> Recall.search(reader, stride, client, seq), null);
    }

    @Override
    public String name() {
        return "disk-reader";
    }

    @Override
    public int doWork() {
        Runnable errand = errands.poll();
        if (errand == null) {
            return 0;
        }
        errand.run();
        return 1;
    }

    @Override
    public Network network() {
        return network;
    }

    @Override
    public long patienceNs() {
        return TimeUnit.SECONDS.toNanos(1);
    }

    @Override
    public boolean latencyMatters() {
        return false;
    }

    private <T> CompletableFuture<T> submit(Supplier<T> errand, Network asker) {
        CompletableFuture<T> result = new CompletableFuture<>();
        errands.add(() -> {
            result.complete(errand.get());
            if (asker != null) {
                asker.wake();
            }
        });
        network.wake();
        return result;
    }
}
