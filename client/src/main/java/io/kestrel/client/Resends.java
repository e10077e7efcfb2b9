package io.kestrel.client;

import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * A gateway's messages that were sent and then reported as unknown, until they are in the stream. If the cluster turns
 * them down for lack of room, they go again before any other, so that none loses its number or its place.
 */
final class Resends {
    static final long PAUSE_NS = TimeUnit.MILLISECONDS.toNanos(100);

    private final NavigableMap<Long, byte[]> bySeq = new TreeMap<>();
    private long lastOffered;
    /** It goes alone, as the rest would only be turned down with it. */
    private long turnedDown;

    private long pausedUntilNs = Long.MIN_VALUE;

    void add(long seq, byte[] bytes) {
        bySeq.putIfAbsent(seq, bytes);
    }

    boolean isEmpty() {
        return bySeq.isEmpty();
    }

    boolean hasAnyFrom(long seq) {
        return !bySeq.isEmpty() && bySeq.lastKey() >= seq;
    }

    /** Whether the cluster has just said that it has no room for them. */
    boolean isPaused(long nowNs) {
        return nowNs < pausedUntilNs;
    }

    void onOffered(long seq) {
        lastOffered = Math.max(lastOffered, seq);
    }

    void update(Publisher publisher, long nowNs) {
        if (publisher.state() != Publisher.State.OPEN) {
            bySeq.clear();
        }
        while (!bySeq.isEmpty() && bySeq.firstKey() <= publisher.lastSequenced()) {
            bySeq.pollFirstEntry();
        }
        if (publisher.nextSeq() <= lastOffered && isNext(publisher)) {
            turnedDown = publisher.nextSeq();
            lastOffered = turnedDown - 1;
            pausedUntilNs = nowNs + PAUSE_NS;
        }
    }

    boolean isNext(Publisher publisher) {
        return !bySeq.isEmpty() && bySeq.containsKey(publisher.nextSeq());
    }

    /** What to offer now under the publisher's next number, or null. */
    byte[] due(Publisher publisher, long nowNs) {
        boolean mayGo = publisher.nextSeq() == turnedDown || publisher.lastSequenced() >= turnedDown;
        return mayGo && !isPaused(nowNs) ? bySeq.get(publisher.nextSeq()) : null;
    }
}
