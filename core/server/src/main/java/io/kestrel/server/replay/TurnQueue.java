package io.kestrel.server.replay;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedMap;

/**
 * Requests that are taken from each owner in turn, so that one who asks for several at once gets no more. Sweeps together have every other
 * turn, or the readers that one has yet to reach would slow it to their own pace. One that gains too slowly on the stream has three in four. For any thread.
 */
final class TurnQueue {
    

    private final SequencedMap<Object, Queue<ReadRequest<?>>> ofSweeps = new LinkedHashMap<>();
    private final SequencedMap<Object, Queue<ReadRequest<?>>> ofOthers = new LinkedHashMap<>();
    private int turn;

    synchronized void add(Object owner, ReadRequest<?> request) {
        (owner instanceof ArchiveSupply ? ofSweeps : ofOthers)
                .computeIfAbsent(owner, _ -> new ArrayDeque<>())
                .add(request);
    }

    /** There must be a request. */
    synchronized ReadRequest<?> remove() {
        boolean isUrgent = !ofSweeps.isEmpty() && ((ArchiveSupply) ofSweeps.firstEntry().getKey()).gainsTooSlowly;
 turn = (turn + 1) % (isUrgent ? 4 : 2);
        SequencedMap<Object, Queue<ReadRequest<?>>> byOwner =
                ofOthers.isEmpty() || (turn > 0 && !ofSweeps.isEmpty()) ? ofSweeps : ofOthers;
        Map.Entry<Object, Queue<ReadRequest<?>>> next = byOwner.pollFirstEntry();
        ReadRequest<?> request = next.getValue().remove();
        if (!next.getValue().isEmpty()) {
            byOwner.put(next.getKey(), next.getValue());
        }
        return request;
    }

    synchronized boolean isEmpty() {
        return ofSweeps.isEmpty() && ofOthers.isEmpty();
    }
}
