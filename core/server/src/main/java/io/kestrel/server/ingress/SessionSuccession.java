package io.kestrel.server.ingress;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;

/**
 * For each connection, those of its sessions with this node from which a request may still be sequenced. A later session can have another
 * slot or lane than an earlier one, and so overtake it. All lanes share this.
 */
final class SessionSuccession {
    /** The key is part of it, so that no key can end another's session by using its ID. */
    private record ConnectionId(long keyId, long sessionId) {
        ConnectionId(PublisherSession of) {
            this(of.keyId(), of.session.id());
        }
    }

    /** A list is replaced, and never changed. */
    private final Map<ConnectionId, List<PublisherSession>> unfinished = new ConcurrentHashMap<>();

    /** Marks all but the connection's latest session as replaced, so that their lanes close them. */
    void add(PublisherSession added) {
        unfinished.compute(new ConnectionId(added), (_, others) -> {
            List<PublisherSession> all = new ArrayList<>(others == null ? List.of() : others);
            for (PublisherSession other : all) {
                if (precedes(other, added)) {
                    other.isReplaced = true;
                } else if (precedes(added, other)) {
                    added.isReplaced = true;
                }
            }
            all.add(added);
            return all;
        });
    }

    /** That session is closed, and the sequencer has finished with it. */
    void remove(PublisherSession finished) {
        unfinished.computeIfPresent(new ConnectionId(finished), (_, all) -> {
            List<PublisherSession> rest = new ArrayList<>(all);
            rest.remove(finished);
            return rest.isEmpty() ? null : rest;
        });
    }

    /** As {@link PublisherSession#stopForwarding}, but the result also waits for the connection's earlier sessions. */
    BooleanSupplier stopForwarding(PublisherSession last) {
        ConnectionId id = new ConnectionId(last);
        int attempt = last.session.attempt();
        BooleanSupplier isDrained = last.stopForwarding();
        return () -> isDrained.getAsBoolean()
                && unfinished.getOrDefault(id, List.of()).stream()
                        .noneMatch(other -> other.session.attempt() < attempt);
    }

    private static boolean precedes(PublisherSession one, PublisherSession other) {
        return one.session.attempt() < other.session.attempt();
    }
}
