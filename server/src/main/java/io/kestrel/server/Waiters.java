package io.kestrel.server;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.IntArrayQueue;
import org.agrona.collections.Long2LongHashMap;

/**
 * The clients that wait for a search, each for the number that it last asked for. Keys take turns (round robin), so that one with many
 * clients holds up no other. Within a key it is first come, first served, or the same few would always win. A client asks again once a round trip, so one that has missed a few of its turns is taken to be gone.
 */
final class Waiters {
    /** From {@link #next}. */
    static final int NOBODY = -1;

    private static final long NO_SEQ = 0;
    private static final long NEVER = Long.MIN_VALUE;
    private static final int GAPS_OF_PATIENCE = 3;
    private static final long MIN_PATIENCE_NS = TimeUnit.MILLISECONDS.toNanos(100);
    /** After a longer silence, a client's next request is a new one, and says nothing of its round trip. */
    private static final long MAX_GAP_NS = TimeUnit.SECONDS.toNanos(1);

    /** A client that has asked only once may be far away. */
    private static final long UNKNOWN_GAP_NS = MAX_GAP_NS / GAPS_OF_PATIENCE;

    /** The keys that have a client waiting, in the order of their turns. */
    private final SequencedMap<Long, IntArrayQueue> byKey = new LinkedHashMap<>();

    private final Long2LongHashMap wanted = new Long2LongHashMap(NO_SEQ);
    private final Long2LongHashMap askedNs = new Long2LongHashMap(NEVER);
    private final Long2LongHashMap gapsNs = new Long2LongHashMap(NEVER);

    private long seq;

    /** @param needsSearch false if one is under way for it already */
    void onAsked(long keyId, int client, long wantedSeq, boolean needsSearch, long nowNs) {
        long beforeNs = askedNs.put(client, nowNs);
        gapsNs.put(client, beforeNs == NEVER || nowNs - beforeNs > MAX_GAP_NS ? UNKNOWN_GAP_NS : nowNs - beforeNs);
        if (needsSearch && wanted.put(client, wantedSeq) == NO_SEQ) {
            byKey.computeIfAbsent(keyId, _ -> new IntArrayQueue()).addInt(client);
        }
    }

    /** Takes the next client that is still there, or returns {@link #NOBODY}. */
    int next(long nowNs) {
        while (!byKey.isEmpty()) {
            Map.Entry<Long, IntArrayQueue> turn = byKey.pollFirstEntry();
            int client = turn.getValue().pollInt();
            if (!turn.getValue().isEmpty()) {
                byKey.putLast(turn.getKey(), turn.getValue());
            }
            seq = wanted.remove(client);
            if (nowNs < goneNs(client)) {
                return client;
            }
        }
        return NOBODY;
    }

    /** What the client that {@link #next} returned wants. */
    long seq() {
        return seq;
    }

    boolean isEmpty() {
        return byKey.isEmpty();
    }

    /** When a client that has asked is taken to be gone, unless it asks again. */
    long goneNs(int client) {
        return askedNs.get(client) + Math.max(MIN_PATIENCE_NS, GAPS_OF_PATIENCE * gapsNs.get(client));
    }
}
