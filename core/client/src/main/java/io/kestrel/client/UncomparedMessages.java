package io.kestrel.client;

import java.util.Comparator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * A twin's messages that no leader has taken or compared with the stream: they were ahead of a gap, found no room, or could not
 * be looked up. Any of them may turn out to conflict, so no later message of this twin may be taken first. A later one waits, or
 * is sent as a repeat, which a leader only compares.
 *
 * <p>A message leaves this set when it is sent again as an ordinary one, since the leader then rules on it before those behind it.
 */
final class UncomparedMessages {
    private record Copy(long seq, Content content) {}

    /** For each message, whether it is on its way as a repeat. */
    private final NavigableMap<Copy, Boolean> isOnItsWay =
            new TreeMap<>(Comparator.comparingLong(Copy::seq).thenComparing(Copy::content));

    /** The leader has lately failed to look a number up. Until it does so, one message goes now and then as a probe. */
    private boolean isStalled;

    private long probeDueNs;

    /** Every offer asks whether this is empty. For a publisher that is no twin, this flag saves a cache miss on the map. */
    private boolean wasUsed;

    boolean isEmpty() {
        return !wasUsed || isOnItsWay.isEmpty();
    }

    /** The lowest number, or {@link Long#MAX_VALUE} if there is none. */
    long first() {
        return isEmpty() ? Long.MAX_VALUE : isOnItsWay.firstKey().seq;
    }

    void add(long seq, Content content, boolean isSentAsRepeat) {
        wasUsed = true;
        isOnItsWay.put(new Copy(seq, content), isSentAsRepeat);
    }

    void remove(long seq, Content content) {
        isOnItsWay.remove(new Copy(seq, content));
    }

    void removeThrough(long seq) {
        while (first() <= seq && !isEmpty()) {
            isOnItsWay.pollFirstEntry();
        }
    }

    boolean isStalled() {
        return isStalled;
    }

    void onStalled(long nowNs) {
        isStalled = true;
        probeDueNs = nowNs + ResendQueue.PAUSE_NS;
    }

    void onCompared(long seq) {
        isStalled = isStalled && seq > first();
    }

    /** What to send for comparison now, or null. A message whose number is still free is for {@link ResendQueue} to send. */
    Map.Entry<Long, Content> due(Publisher publisher, long nowNs) {
        Map.Entry<Copy, Boolean> first = isOnItsWay.firstEntry();
        if (first == null || first.getValue() || !publisher.isInStream(first()) || (isStalled && nowNs < probeDueNs)) {
            return null;
        }
        probeDueNs = nowNs + ResendQueue.PAUSE_NS;
        return Map.entry(first(), first.getKey().content);
    }
}
