package io.kestrel.client.os;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.ToIntFunction;

/** One host name, and the address that it last had. Any thread may use it, and none but the executor's ever blocks. */
final class HostName {
    final String name;

    private final ToIntFunction<String> resolver;
    private final Executor executor;

    private volatile int ip = HostNames.NO_IP;
    private volatile boolean isInUse;
    private CompletableFuture<Void> lookup = CompletableFuture.completedFuture(null);

    HostName(String name, ToIntFunction<String> resolver, Executor executor) {
        this.name = name;
        this.resolver = resolver;
        this.executor = executor;
    }

    int ip() {
        return ip;
    }

    /** As {@link #ip}, and has the name looked up again at the next {@link #refresh}. */
    int use() {
        // Read first, so that the threads which send do not take the cache line from each other.
        if (!isInUse) {
            isInUse = true;
        }
        return ip;
    }

    /** Starts a look-up, unless one is under way. The future ends with the look-up, whatever that finds. */
    synchronized CompletableFuture<Void> lookUp() {
        if (lookup.isDone()) {
            lookup = CompletableFuture.runAsync(this::resolve, executor);
        }
        return lookup;
    }

    /** If the host has no thread to spare just now, the next call tries again. */
    void refresh() {
        if (isInUse) {
            isInUse = false;
            try {
                var _ = lookUp();
            } catch (OutOfMemoryError noThread) {
                isInUse = true;
            }
        }
    }

    /** A name that has stopped resolving keeps its address, so that an outage of DNS does not become the cluster's. */
    private void resolve() {
        int found = resolver.applyAsInt(name);
        if (found != HostNames.NO_IP) {
            ip = found;
        }
    }
}
