package io.kestrel.server.replay;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedMap;

/**
 * Requests that are taken from each owner in turn, so that one who asks for several at once gets no more. Sweeps together have three turns in
 * four, or the readers that one has yet to reach would slow it to their own pace. For any thread.
 */
final class TurnQueue {
    private static final int TURNS_PER_ROUND = 4;

    private final SequencedMap<Object, Queue<ReadRequest<?>>> ofSweeps = new LinkedHashMap<>();
    private final SequencedMap<Object, Queue<ReadRequest<?>>> ofOthers = new LinkedHashMap<>();
    private int turn;

    synchronized void add(Object owner, ReadRequest<?> request) {
        (owner instanceof Sweep.Supply ? ofSweeps : ofOthers)
                .computeIfAbsent(owner, _ -> new ArrayDeque<>())
                .add(request);
    }

    /** There must be a request. */
    synchronized ReadRequest<?> remove() {
        turn = (turn + 1) % TURNS_PER_ROUND;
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
