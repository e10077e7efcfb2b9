package io.kestrel.client;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.agrona.DirectBuffer;

/**
 * A connection's messages whose callers have been told that the outcome is unknown, and their positions once they are
 * in. Those callers will retry, and each retry is answered from here. After an outage the leader would otherwise have
 * to take the backlog twice, and look much of it up in its archive. The oldest messages are dropped first.
 */
final class LateAnswers {
    static final long NONE = -1;

    private record Key(SequenceWindow publisher, long seq) {}

    private record Late(MessageCopy message, long position) {}

    private final SequencedMap<Key, Late> answers = new LinkedHashMap<>();
    private final long maxBytes;
    private long weightBytes;

    LateAnswers(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    /** @param position {@link #NONE} for a message that has timed out, and has yet to be answered */
    void add(SequenceWindow publisher, MessageCopy message, long position) {
        Key key = new Key(publisher, message.seq);
        if (position != NONE || !answers.containsKey(key)) {
            forget(answers.put(key, new Late(message, position)));
            weightBytes += message.weightBytes();
        }
        while (weightBytes > maxBytes) {
            forget(answers.pollFirstEntry().getValue());
        }
    }

    /** Whether that very message is here, with or without its position. */
    boolean has(SequenceWindow publisher, long seq, long topic, DirectBuffer buffer, int offset, int length) {
        Late late = answers.isEmpty() ? null : answers.get(new Key(publisher, seq));
        return late != null && late.message.matches(topic, buffer, offset, length);
    }

    /** Forgets that very message, and returns its position or {@link #NONE}. */
    long take(SequenceWindow publisher, MessageCopy message) {
        Key key = new Key(publisher, message.seq);
        Late late = answers.get(key);
        if (late == null || MessageCopy.ORDER.compare(late.message, message) != 0) {
            return NONE;
        }
        forget(answers.remove(key));
        return late.position;
    }

    private void forget(Late late) {
        weightBytes -= late == null ? 0 : late.message.weightBytes();
    }
}
