package io.kestrel.server.runtime;

import org.agrona.collections.Long2LongCounterMap;

/** How many sessions each key has. Once every place is taken, they are shared max-min fairly: the key with the most gives way. */
public final class SessionCounts {
    private final Long2LongCounterMap byKey = new Long2LongCounterMap(0);
    private int total;

    public void add(long keyId) {
        byKey.incrementAndGet(keyId);
        total++;
    }

    public void remove(long keyId) {
        byKey.decrementAndGet(keyId);
        total--;
    }

    public long of(long keyId) {
        return byKey.get(keyId);
    }

    public int total() {
        return total;
    }

    /** Whether the key with the most would still have as many as this one, once it had given it a place. */
    public boolean isOwedAPlace(long keyId) {
        return total > 0 && byKey.get(keyId) + 1 < byKey.maxValue();
    }

    /** Of a key that has the most. There must be a session. */
    public long greediestKey() {
        long most = byKey.maxValue();
        long[] greediest = new long[1];
        byKey.forEach((keyId, count) -> greediest[0] = count == most ? keyId : greediest[0]);
        return greediest[0];
    }
}
