package io.kestrel.sim.check;

import io.kestrel.sim.world.Violation;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Follows the stream's records about twins, and checks that no message of a twin comes after its shut-out. */
final class ShutOuts {
    private static final int FENCE = 3;
    private static final int TWIN = 6;
    private static final int SHUT_OUT = 7;

    /** By client, the generation of the twin whose copies its messages now are. */
    private final Map<Integer, Integer> authors = new HashMap<>();

    private final Map<Integer, Set<Integer>> shutOut = new HashMap<>();

    /** How many of that client's twins the stream has shut out. */
    int count(int client) {
        return shutOut.getOrDefault(client, Set.of()).size();
    }

    void onFrame(StoredBatch.Frame frame) {
        int client = frame.client();
        if (frame.type() == FENCE) {
            authors.remove(client);
        } else if (frame.type() == TWIN) {
            authors.put(client, (int) frame.seq());
        } else if (frame.type() == SHUT_OUT) {
            shutOut.computeIfAbsent(client, _ -> new HashSet<>()).add((int) frame.seq());
        } else if (frame.isMessage() && count(client) > 0 && shutOut.get(client).contains(authors.get(client))) {
            throw new Violation("the message at %d is from a twin that had been shut out", frame.position());
        }
    }
}
