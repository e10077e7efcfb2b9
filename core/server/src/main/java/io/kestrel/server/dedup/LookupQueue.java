package io.kestrel.server.dedup;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.Int2IntHashMap;
import org.agrona.collections.IntArrayQueue;
import org.agrona.collections.Long2LongHashMap;

/**
 * The sessions that wait for a search, each for the client and number that it last asked for. Keys take turns (round robin), so that one with many
 * sessions holds up no other. Within a key it is first come, first served, or the same few would always win. A session asks again once a round trip, so one that has missed a few of its turns is taken to be gone.
 */
final class LookupQueue {
    /** From {@link #next}. */
    static final int NOBODY = -1;

    private static final long NO_SEQ = 0;
    private static final long NEVER = Long.MIN_VALUE;
    private static final int GAPS_OF_PATIENCE = 3;
    private static final long MIN_PATIENCE_NS = TimeUnit.MILLISECONDS.toNanos(100);
    /** After a longer silence, a session's next request is a new one, and says nothing of its round trip. */
    private static final long MAX_GAP_NS = TimeUnit.SECONDS.toNanos(1);

    /** A session that has asked only once may be far away. */
    private static final long UNKNOWN_GAP_NS = MAX_GAP_NS / GAPS_OF_PATIENCE;

    /** The keys that have a session waiting, in the order of their turns. */
    private final SequencedMap<Long, IntArrayQueue> byKey = new LinkedHashMap<>();

    private final Long2LongHashMap wanted = new Long2LongHashMap(NO_SEQ);
    private final Int2IntHashMap wantedClients = new Int2IntHashMap(NOBODY);
    private final Long2LongHashMap askedNs = new Long2LongHashMap(NEVER);
    private final Long2LongHashMap gapsNs = new Long2LongHashMap(NEVER);

    private int client;
    private long seq;

    /** @param needsSearch false if one is under way for it already */
    void onAsked(long keyId, int session, int wantedClient, long wantedSeq, boolean needsSearch, long nowNs) {
        long beforeNs = askedNs.put(session, nowNs);
        gapsNs.put(session, beforeNs == NEVER || nowNs - beforeNs > MAX_GAP_NS ? UNKNOWN_GAP_NS : nowNs - beforeNs);
        if (needsSearch) {
            wantedClients.put(session, wantedClient);
            if (wanted.put(session, wantedSeq) == NO_SEQ) {
                byKey.computeIfAbsent(keyId, _ -> new IntArrayQueue()).addInt(session);
            }
        }
    }

    /** Takes the next session that is still there, or returns {@link #NOBODY}. */
    int next(long nowNs) {
        while (!byKey.isEmpty()) {
            Map.Entry<Long, IntArrayQueue> turn = byKey.pollFirstEntry();
            int session = turn.getValue().pollInt();
            if (!turn.getValue().isEmpty()) {
                byKey.putLast(turn.getKey(), turn.getValue());
            }
            client = wantedClients.remove(session);
            seq = wanted.remove(session);
            if (nowNs < goneNs(session)) {
                return session;
            }
        }
        return NOBODY;
    }

    /** With {@link #seq}, what the session that {@link #next} returned wants. */
    int client() {
        return client;
    }

    long seq() {
        return seq;
    }

    boolean isEmpty() {
        return byKey.isEmpty();
    }

    /** When a session that has asked is taken to be gone, unless it asks again. */
    long goneNs(int session) {
        return askedNs.get(session) + Math.max(MIN_PATIENCE_NS, GAPS_OF_PATIENCE * gapsNs.get(session));
    }
}
