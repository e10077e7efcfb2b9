package io.kestrel.client;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * A twin's messages that were reported as unknown without having been sent, as in an outage. Another twin may take their numbers
 * meanwhile, so they are sent ahead of this twin's next message with a higher number. Otherwise that one could get in behind a conflict
 * which no leader has seen.
 */
final class UnsentMessages {
    /** Nothing holds a twin back during an outage, so only its latest messages are kept. */
    private static final int MAX_BYTES = 4 << 20;

    private final NavigableMap<Long, Content> bySeq = new TreeMap<>();
    private long weightBytes;

    void add(long seq, Content content) {
        remove(seq);
        bySeq.put(seq, content);
        weightBytes += content.weightBytes();
        while (weightBytes > MAX_BYTES) {
            remove(bySeq.firstKey());
        }
    }

    void remove(long seq) {
        Content removed = bySeq.isEmpty() ? null : bySeq.remove(seq);
        weightBytes -= removed == null ? 0 : removed.weightBytes();
    }

    /** The message with the lowest number, if that is below the given one; otherwise null. */
    Map.Entry<Long, Content> firstBefore(long seq) {
        return bySeq.isEmpty() || bySeq.firstKey() >= seq ? null : bySeq.firstEntry();
    }
}
