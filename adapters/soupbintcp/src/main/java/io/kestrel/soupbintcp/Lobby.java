package io.kestrel.soupbintcp;

import java.util.LinkedHashSet;
import java.util.SequencedSet;

/** The connections that have not logged in. The oldest makes room for a new one, so idle strangers lock nobody out. */
final class Lobby {
    static final int PLACES = 64;

    private final SequencedSet<Link> waiting = new LinkedHashSet<>();

    synchronized void enter(Link link) {
        if (waiting.size() == PLACES) {
            waiting.removeFirst().close();
        }
        waiting.add(link);
    }

    synchronized void leave(Link link) {
        waiting.remove(link);
    }
}
