package io.kestrel.client;

import io.kestrel.transport.Network;
import java.util.Queue;

/** Passes items from any thread to a {@link GatewayWorker}'s, so that none is left in a queue when the worker ends. */
final class HandOver {
    /** Why the worker has ended, or null. The worker sets it before it empties its queues for the last time. */
    volatile String ended;

    private final Network network;

    HandOver(Network network) {
        this.network = network;
    }

    /** Returns false if the worker has ended, and the item is still the caller's. */
    <T> boolean offer(T item, Queue<T> queue) {
        if (ended != null) {
            return false;
        }
        queue.add(item);
        if (ended != null) {
            return !queue.remove(item);
        }
        network.wake();
        return true;
    }
}
