package io.kestrel.server.replay;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedMap;

/** Requests that are taken from each owner in turn, so that one who asks for several at once gets no more. For any thread. */
final class TurnQueue {
    private final SequencedMap<Object, Queue<ReadRequest<?>>> byOwner = new LinkedHashMap<>();

    synchronized void add(Object owner, ReadRequest<?> request) {
        byOwner.computeIfAbsent(owner, _ -> new ArrayDeque<>()).add(request);
    }

    /** There must be a request. */
    synchronized ReadRequest<?> remove() {
        Map.Entry<Object, Queue<ReadRequest<?>>> next = byOwner.pollFirstEntry();
        ReadRequest<?> request = next.getValue().remove();
        if (!next.getValue().isEmpty()) {
            byOwner.put(next.getKey(), next.getValue());
        }
        return request;
    }

    synchronized boolean isEmpty() {
        return byOwner.isEmpty();
    }
}
