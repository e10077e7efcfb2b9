package io.kestrel.server.ingress;

import java.util.LinkedHashMap;
import java.util.SequencedMap;

/** A lane's sessions that have lately ended. A {@code Bye} or a new {@code Hello} can precede the notice that their gateways have closed. They hold no place. */
final class DepartedSessions {
    private record Departure(PublisherSession session, long atNs) {}

    private final SequencedMap<Long, Departure> byId = new LinkedHashMap<>();
    private final int capacity;
    private final long keepNs;

    DepartedSessions(int capacity, long keepNs) {
        this.capacity = capacity;
        this.keepNs = keepNs;
    }

    void add(PublisherSession closed, long nowNs) {
        byId.putLast(closed.session.id(), new Departure(closed, nowNs));
        if (byId.size() > capacity) {
            byId.pollFirstEntry();
        }
    }

    /** Null if there is none. */
    PublisherSession get(long id) {
        Departure departure = byId.get(id);
        return departure == null ? null : departure.session;
    }

    void sweep(long nowNs) {
        while (!byId.isEmpty() && nowNs - byId.firstEntry().getValue().atNs > keepNs) {
            byId.pollFirstEntry();
        }
    }
}
