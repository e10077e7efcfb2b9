package io.kestrel.server;

import io.kestrel.log.Counter;
import io.kestrel.log.Counters;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/** Looks up retries that are too old for memory, off the core's thread, and remembers the latest answers. */
final class Recalls {
    private static final int MAX_KEPT = 256;
    private static final int MAX_KEPT_BYTES = 8 << 20;
    private static final int MAX_PENDING = 8;

    private final Librarian librarian;
    private final Counters counters;
    private final ArrayDeque<Recall> kept = new ArrayDeque<>();
    private final Map<Integer, Errand<Recall>> pending = new LinkedHashMap<>();

    /** Each client's number that has yet to be looked up. First come, first served, or the same few would always win. */
    private final SequencedMap<Integer, Long> waiting = new LinkedHashMap<>();

    private int keptBytes;

    Recalls(Librarian librarian, Counters counters) {
        this.librarian = librarian;
        this.counters = counters;
    }

    /** Null if the answer is not at hand; the caller asks again later. */
    Recall find(int client, long seq) {
        pending.values().removeIf(search -> search.isDone() && keep(search.result()));
        for (Recall recall : kept) {
            if (recall.covers(client, seq)) {
                return recall;
            }
        }
        if (!pending.containsKey(client)) {
            waiting.put(client, seq);
        }
        while (!waiting.isEmpty()
                && pending.values().stream().filter(search -> !search.isCold()).count() < MAX_PENDING) {
            Map.Entry<Integer, Long> next = waiting.pollFirstEntry();
            counters.increment(Counter.ARCHIVE_LOOKUPS);
            pending.put(next.getKey(), librarian.recall(next.getKey(), next.getValue()));
        }
        return null;
    }

    private boolean keep(Recall recall) {
        kept.addFirst(recall);
        keptBytes += recall.frames().capacity();
        while (kept.size() > MAX_KEPT || keptBytes > MAX_KEPT_BYTES) {
            keptBytes -= kept.removeLast().frames().capacity();
        }
        return true;
    }
}
