package io.kestrel.client;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;

/**
 * A publisher's messages that were sent and then reported as unknown, until they are in the stream. If the cluster turns
 * them down, they go again before any other, so that none loses its number or its place.
 */
final class ResendQueue {
    static final long PAUSE_NS = TimeUnit.MILLISECONDS.toNanos(100);

    /** Nothing holds back a twin that is ahead of a gap, so it keeps only its latest messages. */
    private static final int MAX_AHEAD_BYTES = 4 << 20;

    private final NavigableMap<Long, Content> bySeq = new TreeMap<>();
    private long weightBytes;
    private long lastOffered;
    /** It goes alone, as the rest would only be turned down with it. */
    private long turnedDown;

    /** Every number from this one up to, but without, {@link #runEnd} is in the queue. */
    private long runStart;

    private long runEnd;

    private long pausedUntilNs = Long.MIN_VALUE;
    private long probeDueNs = Long.MIN_VALUE;

    /** The first message to be kept under a number has it. */
    void add(long seq, Content content) {
        if (bySeq.putIfAbsent(seq, content) == null) {
            weightBytes += content.weightBytes();
        }
    }

    /** For when another twin must first send the number after that one. What is dropped counts as never offered. */
    void limitAheadOf(long lastSeq, UncomparedMessages uncompared) {
        while (weightBytes > MAX_AHEAD_BYTES && bySeq.firstKey() > lastSeq + 1) {
            uncompared.removeThrough(bySeq.firstKey());
            removeFirst();
        }
    }

    boolean isEmpty() {
        return bySeq.isEmpty();
    }

    boolean has(long seq) {
        return weightBytes > 0 && bySeq.containsKey(seq);
    }

    /** The first number from that one on which none of them has. Each offer asks, so the last run that was walked is remembered. */
    long firstFreeFrom(long seq) {
        if (!has(seq)) {
            return seq;
        }
        if (seq < runStart || seq > runEnd) {
            runStart = seq;
            runEnd = seq;
        }
        while (has(runEnd)) {
            runEnd++;
        }
        return runEnd;
    }

    /** Whether one of them has that number, and another topic or other bytes. */
    boolean hasOther(long seq, long topic, DirectBuffer buffer, int offset, int length) {
        Content kept = has(seq) ? bySeq.get(seq) : null;
        boolean differs = kept != null && (kept.topic != topic || kept.bytes.length != length);
        for (int i = 0; kept != null && !differs && i < length; i++) {
            differs = kept.bytes[i] != buffer.getByte(offset + i);
        }
        return differs;
    }

    /** Whether that message is one of them, or one of them needs it to fill its number. */
    boolean needs(long seq, Content content) {
        return has(seq) ? bySeq.get(seq).equals(content) : bySeq.higherKey(seq) != null;
    }

    /** Whether the cluster has just said that it has no room for them. */
    boolean isPaused(long nowNs) {
        return nowNs < pausedUntilNs;
    }

    void onOffered(long seq) {
        lastOffered = Math.max(lastOffered, seq);
    }

    void update(Publisher publisher, long nowNs) {
        boolean hasEnded = publisher.state() != Publisher.State.OPEN;
        while (!bySeq.isEmpty() && (hasEnded || bySeq.firstKey() <= publisher.lastSequenced())) {
            removeFirst();
        }
        if (publisher.firstUnsent() <= lastOffered && isNext(publisher)) {
            turnedDown = publisher.firstUnsent();
            lastOffered = turnedDown - 1;
            pausedUntilNs = nowNs + PAUSE_NS;
        }
    }

    boolean isNext(Publisher publisher) {
        return has(publisher.firstUnsent());
    }

    /** What to send now, or null. A twin sends its first now and then, to learn whether the gap before it has been filled. */
    Map.Entry<Long, Content> due(Publisher publisher, long nowNs) {
        long next = publisher.firstUnsent();
        if (has(next)) {
            boolean mayGo = next == turnedDown || publisher.lastSequenced() >= turnedDown;
            return mayGo && !isPaused(nowNs) ? bySeq.ceilingEntry(next) : null;
        }
        if (!publisher.twin || publisher.awaitsAnswer() || nowNs < probeDueNs) {
            return null;
        }
        probeDueNs = nowNs + PAUSE_NS;
        return bySeq.firstEntry();
    }

    private void removeFirst() {
        runStart = Math.max(runStart, bySeq.firstKey() + 1);
        weightBytes -= bySeq.pollFirstEntry().getValue().weightBytes();
    }
}
